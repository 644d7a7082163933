#pragma once

#include <map>
#include <optional>
#include <string>
#include <unordered_map>

#include "delivery/overload/overload_manager.h"
#include "runtime/context.h"

namespace vmesh::delivery {

// What the requests and replies of joins have recently shown about other nodes. Entry nodes are a
// uniform sample of their cabinet, so a router knows its cabinet's mean load without asking.
class PeerTable {
 public:
  PeerTable(Context& context, const OverloadManager& overload)
      : context_(context), overload_(overload) {}

  // Each also ends the sender's silence.
  void record_request(const NodeId& source, const pb::AdmitRequest& request);
  void record_reply(const NodeId& source, const pb::AdmitReply& reply);
  void record_refusal(const NodeId& node_id);  // For lack of capacity.
  void record_silence(const NodeId& node_id);
  // The node has answered, but sent no variants. It counts as silent until it does.
  void record_stall(const NodeId& node_id);
  // At `time`, the log core got a heartbeat of a lease from `source`, or a reply to one.
  void record_heartbeat(const NodeId& source, MonotonicTime time, bool has_release);
  void remove_expired();

  [[nodiscard]] bool has_refused(const NodeId& node_id) const;
  [[nodiscard]] bool is_silent(const NodeId& node_id) const;
  // True if the cabinet's heartbeats have just stopped.
  [[nodiscard]] bool is_cabinet_silent(const std::string& cabinet) const;

  // A load is a utilization from 0 to 1 that includes the viewers just admitted.
  [[nodiscard]] double get_own_load() const;
  [[nodiscard]] bool is_cpu_bound() const { return overload_.is_cpu_bound(); }
  // Each is empty without a recent report of the node.
  [[nodiscard]] std::optional<double> find_load(const NodeId& node_id) const;
  [[nodiscard]] std::optional<double> find_cabinet_load(const NodeId& node_id) const;
  [[nodiscard]] double get_own_cabinet_load();
  // The load that a viewer could find elsewhere: the cabinet's mean, or less if the cabinet is busy
  // and another one has much more room.
  [[nodiscard]] double get_reference_load();

  // Returns a reply to `request` that states this node's loads, and refuses.
  [[nodiscard]] pb::AdmitReply create_reply(const pb::AdmitRequest& request);

 private:
  struct Peer {
    bool is_local = false;  // In this node's cabinet.
    double load = 0;
    std::optional<double> cabinet_load;
    MonotonicTime report_time = kDistantPast;
    MonotonicTime refusal_time = kDistantPast;
    MonotonicTime silence_time = kDistantPast;
    MonotonicTime stall_time = kDistantPast;
  };

  Peer& record_load(const NodeId& source, double load);
  // Returns null without a recent report.
  [[nodiscard]] const Peer* find_report(const NodeId& node_id) const;
  void update_means();

  Context& context_;
  const OverloadManager& overload_;
  std::unordered_map<NodeId, Peer> peers_;
  std::map<std::string, MonotonicTime> heartbeat_times_;  // The last of each cabinet.
  Throttle mean_throttle_;
  double cabinet_load_ = 0;
  double reference_load_ = 0;
};

}  // namespace vmesh::delivery
