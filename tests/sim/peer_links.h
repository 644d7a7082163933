#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "link/inbox.h"
#include "link/link.h"
#include "sim/network.h"

namespace vmesh::sim {

// The links of one run of a process. They are the server's, without encryption and handshakes.
class PeerLinks {
 public:
  explicit PeerLinks(Random& random) : random_(random) {}

  // Creates the link on first use. The next flush_links visits it.
  [[nodiscard]] link::Link& use_link(Address peer);
  [[nodiscard]] LinkEstimate get_estimate(Address peer, MonotonicTime now) const;
  [[nodiscard]] link::Inbox<NodeId>& get_inbox() { return inbox_; }
  [[nodiscard]] link::ProcessingDelay& get_processing_delay() { return group_.processing_delay; }
  [[nodiscard]] const link::LinkStatistics& get_statistics() const { return group_.statistics; }
  // Sends the packets that are due. Returns when to call it again.
  MonotonicTime flush_links(MonotonicTime now,
                            const std::function<void(Address, const std::string&)>& send_packet);

 private:
  struct Entry {
    std::unique_ptr<link::Link> link;
    MonotonicTime deadline = MonotonicTime::max();
  };

  Random& random_;
  link::LinkGroup group_;
  link::Inbox<NodeId> inbox_{group_};
  std::vector<Entry> entries_;  // By address.
  std::string packet_;
};

}  // namespace vmesh::sim
