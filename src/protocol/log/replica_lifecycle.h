#pragma once

#include <optional>
#include <set>
#include <string>

#include "log/reconciler.h"
#include "proto/control.pb.h"

namespace vmesh::log {

// True if `node_id` is a member, or retiring.
[[nodiscard]] bool is_assigned(const pb::Membership& membership, const NodeId& node_id);

// Decides whether a replica votes, and persists what that depends on: its membership, the known
// incarnations and whether its disk is intact. Sets ReplicaEnvironment::active.
class ReplicaLifecycle {
 public:
  // Call handle_config next.
  ReplicaLifecycle(ReplicaEnvironment& environment, ReplicaLogs& logs, ChannelId channel_id,
                   const std::optional<pb::ChannelHeader>& header);

  // Returns true if the membership has changed. A stopped replica keeps its configuration.
  bool handle_config(const pb::ChannelConfig& config);
  // Each requires a `source` that is a member under the current membership.
  void handle_reconcile_request(const NodeId& source, const pb::ReconcileRequest& request);
  void handle_reconcile_reply(const NodeId& source, const pb::ReplicaStatus& status);
  void handle_peer_status(const pb::ReplicaStatus& status);
  void handle_copy_confirmation(const NodeId& source);
  // Returns true when the replica becomes active.
  [[nodiscard]] bool try_activate();
  [[nodiscard]] pb::ChannelHeader create_header() const;
  void write_header();

  [[nodiscard]] const pb::ChannelConfig& get_config() const { return config_; }
  [[nodiscard]] bool is_intact() const { return intact_; }
  // A stopped replica never votes or serves again. It only keeps its data, until it has expired.
  [[nodiscard]] bool is_stopped() const { return !environment_.stop_reason.empty(); }
  // Returns the merge of `config` that has continued without this replica's logs, or null.
  [[nodiscard]] const pb::Merge* find_excluding_merge(const pb::ChannelConfig& config) const;
  // Returns the merge that excluded this node's previous replica, until it has an outcome.
  [[nodiscard]] const pb::Merge* find_unverified_merge() const;
  // A former replica is neither a member nor retiring. It offers its segments to the members, and
  // expires once a quorum of them holds its data, or else after the retention period.
  [[nodiscard]] bool is_former() const { return !is_stopped() && expiry_time_.has_value(); }
  [[nodiscard]] bool has_expired() const;
  // True if neither the logs nor their commit indexes may change.
  [[nodiscard]] bool is_frozen() const { return is_stopped() || config_.membership().sealed(); }
  // A record that is copied under an outdated promise would later pass for an accepted one.
  [[nodiscard]] bool accepts_copies() const { return !reconciler_ || reconciler_->is_copying(); }
  void fill_report(pb::ReplicaReport& report) const;

 private:
  enum class State : std::uint8_t { kInactive, kReconciling, kActivating, kActive, kSealed };

  void enter_state(State state);
  void exclude(const pb::Merge& merge);
  [[nodiscard]] bool may_vote() const;
  [[nodiscard]] bool has_merged_tails() const;

  ReplicaEnvironment& environment_;
  Context& context_;
  ReplicaLogs& logs_;
  LogId log_id_;
  pb::ChannelConfig config_;
  bool intact_ = false;
  State state_ = State::kInactive;
  std::uint64_t state_entry_number_ = 0;  // Of the header that recorded state_.
  std::optional<Reconciler> reconciler_;  // Set in State::kReconciling.
  std::uint64_t reconciled_membership_number_ = 0;
  // Set for a former replica, and once the header records a stop.
  std::optional<MonotonicTime> expiry_time_;
  std::set<NodeId> confirming_members_;  // Those that hold the data of this former replica.
  std::uint32_t excluding_merge_number_ = 0;
};

}  // namespace vmesh::log
