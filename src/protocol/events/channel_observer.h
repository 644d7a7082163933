#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string_view>
#include <vector>

#include "delivery/relay/token_bucket.h"
#include "events/event_types.h"
#include "log/channel_replica.h"

namespace vmesh::events {

// Queues the events that one replica sees, until a controller confirms them. It outlives the
// replica, so that a deletion loses none.
class ChannelObserver {
 public:
  ChannelObserver(Context& context, const pb::ChannelConfig& config);

  // Queues what has been committed, or has changed, since the last call.
  void observe_replica(const log::ChannelReplica& replica);
  void add_refusal(const pb::IngestRefusal& refusal);
  // Queues the confirmed events of `replica` again, because the store may have lost them.
  void repeat_history(const log::ChannelReplica& replica);

  // True if a session is open, and this replica sees no problem.
  [[nodiscard]] bool is_healthy() const {
    return is_open_session(last_event_) && !has_problem_ && !is_degraded_;
  }
  [[nodiscard]] bool has_events() const { return !events_.empty(); }
  // True if the last create_report lacked an event.
  [[nodiscard]] bool has_unsent_events() const { return has_unsent_events_; }
  [[nodiscard]] pb::ChannelEventReport create_report();
  void handle_confirmation(std::uint64_t end_index);
  // The store has the events with a number up to this one.
  [[nodiscard]] std::uint64_t get_stored_number() const { return stored_number_; }

 private:
  void observe_sessions(const log::RecordLog& frames);
  void observe_health(std::string_view problem);
  void add_event(pb::ChannelEvent event);
  [[nodiscard]] std::size_t count_notices() const;

  Context& context_;
  pb::ChannelEventReport header_;  // Without events and end_index.
  std::deque<pb::ChannelEvent> events_;
  std::uint64_t first_index_;  // Of `events_`. Random at first, so that no old confirmation fits.
  bool has_unsent_events_ = false;
  std::optional<log::Position> observed_commit_;
  bool is_open_ = false;         // At observed_commit_.
  pb::ChannelEvent last_event_;  // With a number.
  std::uint64_t stored_number_ = 0;
  // The open session's last confirmed degradation, and its recovery.
  std::vector<pb::ChannelEvent> stored_health_events_;
  bool is_degraded_ = false;  // As last queued for this session and era.
  bool has_problem_ = false;
  MonotonicTime problem_change_time_;
  delivery::TokenBucket refusal_budget_;
};

}  // namespace vmesh::events
