#include "control/channel_inspector.h"

#include "control/channel_update.h"
#include "core/channel.h"
#include "node/channel_description.h"

namespace vmesh::control {

std::optional<AdminReply> advance_inspection(ControllerContext& context, AdminOperation& operation,
                                             const pb::ChannelRecord* stored) {
  if (!is_established(stored)) return create_unknown_channel_reply(operation.request.channel);
  const pb::ChannelConfig& config = stored->config();
  const MonotonicTime now = context.get_time();
  if (operation.inspected_id != config.id()) operation.query_time = now;
  operation.query_statuses(context, config.id(), config.version(), config.membership());
  std::erase_if(operation.replies, [&](const auto& reply) {
    return static_cast<LogNumber>(reply.second.logs_size()) != get_log_count(config);
  });
  const Duration age = now - operation.query_time.value_or(now);
  if (node::has_enough_replies(config, operation.replies, age) ||
      age >= node::kStatusQuorumTimeout) {
    return AdminReply{
        200, node::format_channel_status(config, operation.replies, /*controller_answers=*/true),
        compute_etag(config)};
  }
  return std::nullopt;
}

}  // namespace vmesh::control
