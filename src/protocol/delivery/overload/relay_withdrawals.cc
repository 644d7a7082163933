#include "delivery/overload/relay_withdrawals.h"

#include "delivery/serving/playlist.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kLifetime = 2 * kTargetDuration;

}  // namespace

bool RelayWithdrawals::handle_message(const NodeId& source, ChannelId channel_id,
                                      const pb::DeliveryMessage& message, MonotonicTime now) {
  const auto entry = entries_.find(channel_id);
  const bool is_known = entry != entries_.end();
  if (!message.has_push() && (!is_known || entry->second.source != source ||
                              (!message.has_notice() && !message.has_barrier_reply()))) {
    return false;
  }
  const bool has_risen = message.withdrawn_count() > (is_known ? entry->second.count : 0);
  if (message.withdrawn_count() > 0) {
    entries_[channel_id] = {source, message.withdrawn_count(), now};
  } else if (is_known) {
    entries_.erase(entry);
  }
  return has_risen;
}

void RelayWithdrawals::remove_expired(MonotonicTime now) {
  std::erase_if(entries_, [&](const auto& entry) { return now - entry.second.time >= kLifetime; });
}

std::size_t RelayWithdrawals::get_count(ChannelId channel_id) const {
  const auto entry = entries_.find(channel_id);
  return entry == entries_.end() ? 0 : entry->second.count;
}

}  // namespace vmesh::delivery
