#include "transcode/checkpoint_sender.h"

#include <utility>

#include "core/channel.h"
#include "log/link_delay.h"

namespace vmesh::transcode {
namespace {

constexpr int kRetryIntervalFactor = 4;  // Nothing waits for a checkpoint.
// Repeats the last checkpoint while no segment ends, which keeps the standbys' connections open.
constexpr Duration kRepeatInterval = 2500ms;
// An idle rendition has no keyframes, and needs the standbys' offers only for a planned move.
constexpr Duration kIdleRepeatInterval = 10s;

}  // namespace

void CheckpointSender::send_checkpoint(const pb::RenditionConfig& rendition,
                                       const pb::Checkpoint& checkpoint) {
  const bool is_new =
      std::exchange(next_sequence_, checkpoint.next_sequence()) != checkpoint.next_sequence();
  std::erase_if(standbys_, [&](const auto& entry) {
    return is_new || !contains_node(rendition.candidates(), entry.first);
  });
  const bool needs_offers = !checkpoint.has_resume_sequence() ||
                            checkpoint.idleness() == pb::IDLENESS_NONE || context_.is_draining() ||
                            !rendition.handover().successor().empty();
  const Duration repeat_interval = needs_offers ? kRepeatInterval : kIdleRepeatInterval;
  for (const NodeId& node_id : rendition.candidates()) {
    if (node_id == context_.get_node_id()) continue;
    Standby& standby = standbys_[node_id];
    const Duration interval =
        standby.has_replied ? repeat_interval
                            : kRetryIntervalFactor * log::get_retry_interval(context_, node_id);
    if (!standby.throttle.try_acquire(context_.get_time(), interval)) continue;
    standby.has_replied = false;
    pb::Message message = context_.create_message(log_id_);
    *message.mutable_log()->mutable_standby_checkpoint() = checkpoint;
    context_.send(node_id, std::move(message), Lane::kStream, Urgency::kAhead);
  }
}

void CheckpointSender::handle_reply(const NodeId& standby) {
  if (const auto entry = standbys_.find(standby); entry != standbys_.end()) {
    entry->second.has_replied = true;
  }
}

}  // namespace vmesh::transcode
