#include "runtime/piggyback_queue.h"

#include <utility>

namespace vmesh {
namespace {

constexpr std::size_t kMaxMessageCount = 64;  // Per peer.

}  // namespace

void PiggybackQueue::push_message(SendMessage message, MonotonicTime deadline) {
  auto& [id, peer] = *peers_.try_emplace(message.destination, *this, message.destination).first;
  peer.messages.push_back(std::move(message));
  peer.timer.schedule_by(deadline);
  if (peer.messages.size() >= kMaxMessageCount) release_messages(id);
}

void PiggybackQueue::attach_messages() {
  for (std::size_t index = 0; index < effects_.size() && !peers_.empty(); ++index) {
    const auto* send = std::get_if<SendMessage>(&effects_[index]);
    if (send != nullptr) release_messages(send->destination);
  }
}

void PiggybackQueue::release_messages(const NodeId& peer) {
  const auto entry = peers_.extract(peer);
  if (entry.empty()) return;
  for (SendMessage& message : entry.mapped().messages) effects_.emplace_back(std::move(message));
}

}  // namespace vmesh
