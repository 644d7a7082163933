#pragma once

#include <optional>

#include "control/admin_operation.h"

namespace vmesh::control {

// Answers GET /v1/channels/NAME as a node does: from the statuses of the channel's replicas, which
// arrive in operation.replies. Without any, the reply still has the settings.
[[nodiscard]] std::optional<AdminReply> advance_inspection(ControllerContext& context,
                                                           AdminOperation& operation,
                                                           const pb::ChannelRecord* stored);

}  // namespace vmesh::control
