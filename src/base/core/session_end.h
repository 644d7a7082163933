#pragma once

#include <nlohmann/json.hpp>

#include "proto/directory.pb.h"

namespace vmesh {

// Returns the value of "last_end" in the admin API.
[[nodiscard]] inline nlohmann::json describe_session_end(const pb::SessionEnd& end) {
  const char* cause = end.cause() == pb::SessionEnd::CAUSE_SILENT         ? "broadcaster_silent"
                      : end.cause() == pb::SessionEnd::CAUSE_DISCONNECTED ? "broadcaster_gone"
                      : end.cause() == pb::SessionEnd::CAUSE_OPERATOR     ? "operator_ended"
                      : end.cause() == pb::SessionEnd::CAUSE_KEY_ROTATED ? "key_rotated"
                      : end.cause() == pb::SessionEnd::CAUSE_INGEST_LOST ? "ingest_lost"
                                                                          : "broadcaster_ended";
  return {{"cause", cause}, {"unix_time_ms", end.unix_time_ms()}};
}

}  // namespace vmesh
