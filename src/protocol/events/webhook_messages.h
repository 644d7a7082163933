#pragma once

// What a ControllerCore and its host exchange to call a webhook.

#include <cstdint>
#include <string>

#include "core/ids.h"
#include "core/time.h"

namespace vmesh::events {

inline constexpr Duration kWebhookTimeout = 15s;
inline constexpr int kMaxWebhookConcurrency = 64;  // Requests to one webhook.

// The host signs and posts `body`, and answers with one WebhookResult within kWebhookTimeout.
struct WebhookRequest {
  RequestId request_id = 0;
  std::uint64_t serial = 0;  // Of the webhook.
  std::string url;
  std::string secret;
  std::string event_id;
  std::string body;
};

struct WebhookResult {
  RequestId request_id = 0;
  int status = 0;     // 0 without a response.
  std::string error;  // Only without a response. Has no part of the URL.
  Duration retry_after{};
};

}  // namespace vmesh::events
