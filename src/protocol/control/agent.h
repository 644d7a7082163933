#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/channel_lookup.h"
#include "control/controller_selector.h"
#include "control/directory_saver.h"
#include "control/directory_uploader.h"
#include "control/store.h"
#include "runtime/channel_resolver.h"
#include "runtime/context.h"
#include "runtime/host_delay.h"
#include "runtime/inputs.h"

namespace vmesh::control {

// A node's side of the control plane: it registers the node, reports its load, and keeps the
// directory current and persisted. Performs no I/O.
class Agent : public ChannelResolver {
 public:
  // Loads `directory_snapshot`, the last SaveDirectory, into the context's directory. This and
  // handle_message throw as check_protocol_level does.
  Agent(Context& context, const std::string& directory_snapshot,
        std::function<pb::NodeReport()> create_report);

  void resolve_channel(const std::string& name, std::function<void(Resolution)> callback) override;
  void confirm_channel(const std::string& name, std::function<void(Resolution)> callback) override;
  void handle_message(const NodeId& source, const pb::Message& message);
  // The host of `peer`, which may be any process, has accepted a new connection.
  void handle_handshake(const NodeId& peer);
  void handle_tick();  // At least every 250 ms.
  void handle_directory_saved(const DirectorySaved& saved);

  // Tells the controller that waits for this replica.
  void handle_replica_active(ChannelId channel_id);
  // Sends a report at the next tick, because a controller may be waiting for a change in it.
  void request_report();
  // True once the directory lists this node.
  [[nodiscard]] bool is_registered() const;
  // True if a controller has answered one of the last three reports.
  [[nodiscard]] bool has_controller() const;
  // The store of this era has every entry of the directory.
  [[nodiscard]] StoreEra get_era() const { return era_; }
  void send_to_controller(const pb::Message& message) { controllers_.send(message); }

 private:
  // An uninitialized channel with a replica here.
  struct Creation {
    NodeId controller_id;  // Empty until one has pushed it.
    bool is_active = false;
  };

  [[nodiscard]] bool is_being_created(ChannelId channel_id) const;
  [[nodiscard]] Creation* find_creation(ChannelId channel_id);
  void announce_activation(ChannelId channel_id, const Creation& creation);
  void handle_sync_request(const NodeId& source, const pb::DirectorySync& request);
  void load_snapshot(const std::string& directory_snapshot);
  // Returns false at the first malformed entry.
  [[nodiscard]] bool load_entries(const pb::DirectorySnapshot::Entries& entries);
  [[nodiscard]] pb::DirectorySnapshot create_snapshot_header() const;
  void apply_protocol_level(std::uint32_t level);
  [[nodiscard]] Duration get_response_timeout() const;
  // True if the store of `response` may lack a change that the directory has.
  [[nodiscard]] bool needs_upload(const pb::ReportResponse& response);
  void leave_degraded_controller();
  void apply_entries(const pb::DirectoryEntries& entries);
  void send_report();
  [[nodiscard]] StoreIds get_replaced_store_ids() const;
  [[nodiscard]] pb::Message create_probe() const;
  [[nodiscard]] pb::Message create_report_message(Revision revision) const;
  void handle_report_response(const NodeId& source, const pb::ReportResponse& response);

  Context& context_;
  std::function<pb::NodeReport()> create_report_;
  ControllerSelector controllers_;
  ChannelLookup lookup_;
  DirectoryUploader uploader_;
  DirectorySaver saver_;
  HostDelay queue_delay_;  // Of LinkEstimate::congestion_delay.
  std::map<ChannelId, Creation> creations_;

  StoreEra era_ = 0;       // The store of this era has every entry of the directory.
  Revision revision_ = 0;  // The directory has every change up to this revision of that store.
  std::vector<StoreId> store_ids_;  // The verified stores that it has followed, oldest first.
  MonotonicTime next_report_time_ = kDistantPast;
  std::optional<MonotonicTime> unanswered_since_;  // Of a report to the selected controller.
  std::size_t failover_count_ = 0;                 // Since the last response.
  MonotonicTime response_time_ = kDistantPast;     // From any controller.
  std::size_t degraded_count_ = 0;  // Consecutive controllers left for being degraded.
  MonotonicTime degraded_time_;     // When the last of them was left.
  // The controllers that have accepted a connection since the last response, and not answered.
  std::set<NodeId> slow_controllers_;
  Throttle probe_throttle_;
  int conflict_upload_count_ = 0;  // Since the directory last equaled the store.
  MonotonicTime next_conflict_upload_time_ = kDistantPast;
};

}  // namespace vmesh::control
