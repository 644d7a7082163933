#include "sim/peer_links.h"

#include <algorithm>

namespace vmesh::sim {

link::Link& PeerLinks::use_link(Address peer) {
  entries_.resize(std::max<std::size_t>(entries_.size(), peer + 1));
  Entry& entry = entries_[peer];
  if (!entry.link) {
    entry.link =
        std::make_unique<link::Link>(static_cast<link::LinkId>(random_.draw_bits()), group_);
  }
  entry.deadline = kDistantPast;
  return *entry.link;
}

LinkEstimate PeerLinks::get_estimate(Address peer, MonotonicTime now) const {
  if (std::cmp_greater_equal(peer, entries_.size()) || !entries_[peer].link) {
    return group_.get_estimate(now);
  }
  return entries_[peer].link->get_estimate(now);
}

MonotonicTime PeerLinks::flush_links(
    MonotonicTime now, const std::function<void(Address, const std::string&)>& send_packet) {
  MonotonicTime deadline = MonotonicTime::max();
  for (Address peer = 0; std::cmp_less(peer, entries_.size()); ++peer) {
    Entry& entry = entries_[peer];
    if (entry.deadline <= now) {
      while (entry.link->write_packet(packet_, now)) send_packet(peer, packet_);
      entry.deadline = entry.link->get_deadline();
      require(entry.deadline > now, "interface", "the link to address={} is always due", peer);
    }
    deadline = std::min(deadline, entry.deadline);
  }
  return deadline;
}

}  // namespace vmesh::sim
