#include "events/event_format.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "core/digest.h"

namespace vmesh::events {
namespace {

constexpr std::int64_t kMaxUnixTimeMs = 253'402'300'799'999;  // The end of the year 9999.

}  // namespace

std::uint64_t compute_event_id(const pb::ChannelEvent& event) {
  std::string key = fmt::format("{} {}", static_cast<int>(event.type()), event.session_epoch());
  // A session has only one of each type with a number.
  if (event.number() == 0)
    key += fmt::format(" {} {} {}", event.unix_time_ms(), event.refusal_code(), event.node());
  return compute_hash(key, event.channel_id());
}

std::string format_event_id(const pb::ChannelEvent& event) {
  return fmt::format("evt_{:016x}", compute_event_id(event));
}

nlohmann::ordered_json describe_event(const pb::ChannelEvent& event) {
  nlohmann::ordered_json data = {{"channel", event.channel()}};
  if (event.type() == pb::ChannelEvent::TYPE_PUBLISHER_REFUSED) {
    data["code"] = event.refusal_code();
    data["node"] = event.node();
  } else {
    data["session_id"] = event.session_id();
    if (!event.cause().empty()) data["cause"] = event.cause();
    if (!event.refusal_code().empty()) data["refusal_code"] = event.refusal_code();
  }
  if (event.follows_gap()) data["follows_gap"] = true;
  return {{"id", format_event_id(event)},
          {"type", kTypeNames.at(event.type())},
          {"timestamp", format_timestamp(event.unix_time_ms())},
          {"data", std::move(data)}};
}

std::string format_webhook_id(std::uint64_t serial) { return fmt::format("wh_{:016x}", serial); }

std::string format_timestamp(std::int64_t unix_time_ms) {
  const std::int64_t time_ms = std::clamp<std::int64_t>(unix_time_ms, 0, kMaxUnixTimeMs);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(time_ms / 1000), time_ms % 1000);
}

}  // namespace vmesh::events
