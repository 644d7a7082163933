#pragma once

// The admin requests for events and webhooks. See docs/events.md.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "control/admin_operation.h"
#include "events/webhook_status.h"

namespace vmesh::events {

// Returns the URL in the body of POST /v1/webhooks. Throws Error("bad_request").
[[nodiscard]] std::string parse_webhook_request(std::string_view body);

[[nodiscard]] std::vector<WebhookStatus> list_webhook_statuses(const control::StoreMirror& mirror);

// Each requires a verified mirror that has passed the request's barrier.
[[nodiscard]] control::AdminReply list_events(const control::StoreMirror& mirror,
                                              std::string_view query);
[[nodiscard]] control::AdminReply list_webhooks(const control::StoreMirror& mirror);
// These return nothing while the operation is unfinished.
[[nodiscard]] std::optional<control::AdminReply> advance_webhook_creation(
    control::ControllerContext& context, control::StoreMirror& mirror,
    control::AdminOperation& operation);
// The request's `body` is the webhook's id.
[[nodiscard]] std::optional<control::AdminReply> advance_webhook_deletion(
    control::ControllerContext& context, control::StoreMirror& mirror,
    control::AdminOperation& operation);

}  // namespace vmesh::events
