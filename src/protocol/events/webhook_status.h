#pragma once

#include <cstdint>
#include <string>

namespace vmesh::events {

// As of the webhook's stored progress, so that every controller knows it.
struct WebhookStatus {
  std::string id;
  std::string state;  // "active", "failing" or "disabled".
  std::uint64_t pending_event_count = 0;
  std::uint64_t expired_event_count = 0;
  std::string last_error;
  bool has_lost_store = false;
};

}  // namespace vmesh::events
