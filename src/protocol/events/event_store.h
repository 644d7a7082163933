#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "control/store.h"
#include "events/event_types.h"

namespace vmesh::events {

using Offset = std::uint64_t;  // Of an event in the store's log.

inline constexpr int kPageEventCount = 128;  // Of every page but the last.

// What decides whether a reported event is new for one channel id.
struct ChannelState {
  pb::ChannelEventState stored;
  std::vector<std::uint64_t> notice_ids;  // Of its last events without a number.

  void apply_event(const pb::ChannelEvent& event);
  [[nodiscard]] bool is_open() const { return is_open_session(stored.last_event()); }
};

// Limits the refusals of all channels, by their own timestamps, so that every controller decides
// alike. They can then fill only a quarter of the log in a day.
class RefusalLimiter {
 public:
  [[nodiscard]] bool accepts_refusal(std::int64_t unix_time_ms) const;
  void add_refusal(std::int64_t unix_time_ms);

 private:
  [[nodiscard]] std::int64_t get_debt_ms(std::int64_t unix_time_ms) const;

  std::int64_t refill_time_ms_ = 0;
};

// A controller's copy of the store's events and of the webhooks' progress. The events are one log,
// in a ring of `page_count` keys.
class EventStore {
 public:
  explicit EventStore(std::size_t page_count) : page_count_(page_count) {}

  // Returns false if the key is another kind's. Pages may arrive in any order, and take effect at
  // the next apply_pages.
  bool add_entry(const control::StoreEntry& entry);
  void apply_pages();

  [[nodiscard]] Offset get_begin_offset() const { return first_page_number_ * kPageEventCount; }
  [[nodiscard]] Offset get_end_offset() const { return end_offset_; }
  // Requires an offset in that range. The result is valid until the next call.
  [[nodiscard]] const pb::ChannelEvent& get_event(Offset offset) const;

  // Returns null for an id without events.
  [[nodiscard]] const ChannelState* find_state(ChannelId channel_id) const;
  [[nodiscard]] const std::set<ChannelId>& get_open_ids() const { return open_ids_; }
  [[nodiscard]] const RefusalLimiter& get_refusal_limiter() const { return refusal_limiter_; }

  // Returns the page for the next event. A new one has the states of the page that it overwrites.
  [[nodiscard]] pb::EventPage create_open_page() const;
  [[nodiscard]] std::string get_open_page_key() const;

  // By Webhook.serial.
  [[nodiscard]] const std::map<std::uint64_t, pb::WebhookProgress>& get_progress() const {
    return progress_;
  }
  [[nodiscard]] static std::string get_progress_key(std::uint64_t serial);

 private:
  struct TrackedState {
    ChannelState state;
    std::uint64_t page_number = 0;  // The state follows from this page and the later ones.
  };

  void apply_page(const pb::EventPage& page, std::string bytes);
  void remove_first_page();
  void update_open_ids(ChannelId channel_id);
  [[nodiscard]] const pb::EventPage& get_page(std::uint64_t number) const;
  // Returns the ids whose states follow from the first page.
  [[nodiscard]] std::set<ChannelId> list_expiring_ids() const;

  std::size_t page_count_;
  std::map<std::uint64_t, std::string> added_pages_;  // By number.
  std::deque<std::string> pages_;                     // Serialized.
  std::uint64_t first_page_number_ = 0;
  Offset end_offset_ = 0;
  mutable pb::EventPage parsed_page_;  // The last one that was used. Empty if there is none.
  std::unordered_map<ChannelId, TrackedState> states_;
  std::set<ChannelId> open_ids_;
  RefusalLimiter refusal_limiter_;
  std::map<std::uint64_t, pb::WebhookProgress> progress_;
};

}  // namespace vmesh::events
