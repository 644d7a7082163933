#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "sim/fleet/fleet.h"

namespace vmesh::sim::fleet {

// Follows the stored channels through the loss of some cabinets, and their repair. Use it only
// while the fleet is not running.
class LossAudit {
 public:
  // Call right after the cabinets are lost.
  explicit LossAudit(const Fleet& fleet);

  // By channel index: it had a replica or a candidate there; it lost its quorum.
  [[nodiscard]] bool is_affected(std::size_t index) const { return channels_[index].is_affected; }
  [[nodiscard]] bool is_stalled(std::size_t index) const { return channels_[index].is_stalled; }
  [[nodiscard]] std::size_t count_stalled_channels() const;
  // Returns the effect of the loss, if each lease goes to the first candidate that runs.
  [[nodiscard]] const nlohmann::ordered_json& get_loss_report() const { return loss_report_; }

  // Returns true once no channel with a quorum has a role there, or a replica that still copies.
  bool update_repair();
  [[nodiscard]] nlohmann::ordered_json create_repair_report() const;

 private:
  struct Channel {
    bool is_affected = false;
    bool is_stalled = false;
    bool is_repaired = false;
    std::vector<NodeId> replicas;  // At the loss.
  };

  [[nodiscard]] bool has_lost_role(const pb::ChannelConfig& config) const;
  void describe_takeovers();

  const Fleet& fleet_;
  MonotonicTime loss_time_;
  std::vector<Channel> channels_;
  std::vector<double> repair_durations_s_;
  nlohmann::ordered_json loss_report_;
};

// The most of `total_count` takeovers that P17 allows on one of `cabinet_count` cabinets.
[[nodiscard]] std::size_t compute_takeover_bound(std::size_t total_count,
                                                 std::size_t cabinet_count);

}  // namespace vmesh::sim::fleet
