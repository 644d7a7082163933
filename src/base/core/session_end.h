#pragma once

#include <nlohmann/json.hpp>

#include "proto/directory.pb.h"

namespace vmesh {

[[nodiscard]] inline const char* get_end_cause_name(pb::SessionEnd::Cause cause) {
  switch (cause) {
    case pb::SessionEnd::CAUSE_SILENT:
      return "broadcaster_silent";
    case pb::SessionEnd::CAUSE_DISCONNECTED:
      return "broadcaster_gone";
    case pb::SessionEnd::CAUSE_OPERATOR:
      return "operator_ended";
    case pb::SessionEnd::CAUSE_KEY_ROTATED:
      return "key_rotated";
    case pb::SessionEnd::CAUSE_SUSPENDED:
      return "suspended";
    case pb::SessionEnd::CAUSE_INGEST_LOST:
      return "ingest_lost";
    default:
      return "broadcaster_ended";
  }
}

// Returns the value of "last_end" in the admin API.
[[nodiscard]] inline nlohmann::json describe_session_end(const pb::SessionEnd& end) {
  nlohmann::json result = {{"cause", get_end_cause_name(end.cause())},
                           {"unix_time_ms", end.unix_time_ms()}};
  if (!end.refusal_code().empty()) result["refusal_code"] = end.refusal_code();
  return result;
}

}  // namespace vmesh
