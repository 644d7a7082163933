#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <unordered_map>
#include <vector>

#include "sim/fleet/fleet.h"

namespace vmesh::sim::fleet {

// The channels in which the nodes of one cabinet have a role.
struct CabinetDirectory {
  void update_channel(const pb::ChannelConfig& config);

  std::unordered_map<ChannelId, pb::ChannelConfig> channels;
  std::map<NodeId, std::set<ChannelId>> channel_ids;  // By node. May keep former roles.
  control::Revision revision = 0;
};

// A model of a node for the production controllers, which carries no media. A lease belongs to the
// first running candidate, while a quorum of replicas runs. New replicas share the node's default
// repair rate to copy a whole retention period at the production bitrates. Only the node in slot 0
// fetches the directory's changes, for its whole cabinet.
class StandIn : public Process {
 public:
  StandIn(ProcessContext& context, const pb::NodeInfo& info, const Fleet& fleet,
          std::shared_ptr<CabinetDirectory> directory);

 private:
  void handle_start() override;
  void handle_stop() override { epochs_.clear(); }
  void handle_peer_message(PeerMessage message, Thread thread) override;
  void send_control(const NodeId& destination, pb::ControlMessage message);
  void report_periodically();
  void send_report(const NodeId& destination, bool needs_changes);
  void copy_segments(Duration duration);
  [[nodiscard]] bool is_up(const NodeId& node_id) const;
  [[nodiscard]] bool is_live(const pb::ChannelConfig& config) const;
  void add_replica(const pb::ChannelConfig& config, pb::NodeReport& report);
  void add_primaries(const pb::ChannelConfig& config, pb::NodeReport& report);

  const Fleet& fleet_;
  std::shared_ptr<CabinetDirectory> directory_;
  std::vector<NodeId> controller_ids_;  // In the order of preference.
  std::uint64_t process_token_ = 0;
  std::map<ChannelId, double> missing_bytes_;  // Of the replicas that joined by a replacement.
  std::map<LogId, Epoch> epochs_;
};

// Each is in production: the cores of an encoder, and the bytes of one retention period.
[[nodiscard]] double compute_encoder_cores(const pb::RenditionConfig& rendition);
[[nodiscard]] std::uint64_t compute_retained_bytes(const pb::ChannelConfig& config);

}  // namespace vmesh::sim::fleet
