#pragma once

// The public form of events and webhooks. See docs/events.md.

#include <array>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>

#include "proto/events.pb.h"

namespace vmesh::events {

// By ChannelEvent.Type.
inline constexpr std::array kTypeNames = {"session.started",  "session.ended",
                                          "broadcast.ended",  "publisher.refused",
                                          "channel.degraded", "channel.recovered"};

// Depends only on what happened, so every replica, controller and store gives an event one id.
[[nodiscard]] std::uint64_t compute_event_id(const pb::ChannelEvent& event);
[[nodiscard]] std::string format_event_id(const pb::ChannelEvent& event);
[[nodiscard]] nlohmann::ordered_json describe_event(const pb::ChannelEvent& event);

[[nodiscard]] std::string format_webhook_id(std::uint64_t serial);
[[nodiscard]] std::string format_timestamp(std::int64_t unix_time_ms);  // RFC 3339.

}  // namespace vmesh::events
