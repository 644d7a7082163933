#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "proto/events.pb.h"

namespace vmesh::events {

// `last_event` is a channel's last one with a number, or has none.
[[nodiscard]] inline bool is_open_session(const pb::ChannelEvent& last_event) {
  return last_event.number() != 0 && last_event.type() == pb::ChannelEvent::TYPE_SESSION_STARTED;
}

[[nodiscard]] inline bool is_health_event(const pb::ChannelEvent& event) {
  return event.type() == pb::ChannelEvent::TYPE_CHANNEL_DEGRADED ||
         event.type() == pb::ChannelEvent::TYPE_CHANNEL_RECOVERED;
}

// Returns a degradation of the session of `start`, or a recovery if `problem` is empty.
[[nodiscard]] inline pb::ChannelEvent create_health_event(const pb::ChannelEvent& start,
                                                          std::string_view problem,
                                                          std::int64_t unix_time_ms) {
  pb::ChannelEvent event;
  event.set_type(problem.empty() ? pb::ChannelEvent::TYPE_CHANNEL_RECOVERED
                                 : pb::ChannelEvent::TYPE_CHANNEL_DEGRADED);
  event.set_unix_time_ms(unix_time_ms);
  event.set_session_epoch(start.session_epoch());
  event.set_session_id(start.session_id());
  event.set_cause(std::string(problem.empty() ? "resolved" : problem));
  return event;
}

}  // namespace vmesh::events
