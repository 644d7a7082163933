#pragma once

#include <map>
#include <string>
#include <vector>

#include "events/event_store.h"

namespace vmesh::events {

// True if a node can have sent `report`.
[[nodiscard]] bool is_valid_report(const pb::ChannelEventReport& report);

// The events that would follow those of a store. Every replica reports each event, so it takes only
// the new ones. Starts and ends alternate in the result, and so do degradations and recoveries. A
// store with any prefix of the result yields the rest for the same calls.
class EventBatch {
 public:
  explicit EventBatch(const EventStore& store)
      : store_(store), refusal_limiter_(store.get_refusal_limiter()) {}

  // Requires is_valid_report. Returns true if it has added an event.
  bool add_report(const pb::ChannelEventReport& report);
  // Ends the open session of `channel_id`, if any, in place of its frame log.
  void end_session(ChannelId channel_id, std::string cause, std::int64_t unix_time_ms);

  [[nodiscard]] const std::vector<pb::ChannelEvent>& get_events() const { return events_; }

 private:
  [[nodiscard]] ChannelState& get_state(ChannelId channel_id);
  void add_session_event(pb::ChannelEvent event, std::uint64_t dropped_number);
  void add_notice(const pb::ChannelEvent& event);
  void append_end(const pb::ChannelEvent& end);
  void append_event(const pb::ChannelEvent& event);

  const EventStore& store_;
  RefusalLimiter refusal_limiter_;
  std::map<ChannelId, ChannelState> states_;
  std::vector<pb::ChannelEvent> events_;
};

}  // namespace vmesh::events
