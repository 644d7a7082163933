#include "runtime/piggyback_queue.h"

#include <iterator>
#include <utility>

namespace vmesh {
namespace {

constexpr std::size_t kMaxMessageCount = 64;  // Per peer.

}  // namespace

void PiggybackQueue::push_message(SendMessage message, MonotonicTime deadline) {
  auto& [id, peer] = *peers_.try_emplace(message.destination, *this, message.destination).first;
  peer.messages.push_back(std::move(message));
  peer.timer.schedule_by(deadline);
  if (peer.messages.size() >= kMaxMessageCount) release_messages(id, effects_.size());
}

void PiggybackQueue::attach_messages() {
  for (std::size_t index = 0; index < effects_.size() && !peers_.empty(); ++index) {
    const auto* send = std::get_if<SendMessage>(&effects_[index]);
    if (send != nullptr) release_messages(send->destination, index);
  }
}

void PiggybackQueue::release_messages(const NodeId& peer, std::size_t effect_index) {
  const auto entry = peers_.extract(peer);
  if (entry.empty()) return;
  std::vector<SendMessage>& messages = entry.mapped().messages;
  effects_.insert(effects_.begin() + static_cast<std::ptrdiff_t>(effect_index),
                  std::make_move_iterator(messages.begin()),
                  std::make_move_iterator(messages.end()));
}

}  // namespace vmesh
