#pragma once

#include <map>
#include <string>

#include "sim/channel_updater.h"
#include "sim/fault_injector.h"

namespace vmesh::sim {

// Draws a scenario with Profile::kChannelLifecycle, and the settings of Profile::kChaos.
[[nodiscard]] Scenario draw_channel_lifecycle_scenario(Random& random, Topology topology);

// Draws a scenario with Profile::kChannelRecovery, one channel and the default retention.
[[nodiscard]] Scenario draw_channel_recovery_scenario(Random& random, Topology topology);

// Acts as an operator: ends broadcasts, and updates, deletes and recovers channels.
class ChannelLifecycle {
 public:
  ChannelLifecycle(Cluster& cluster, History& history, FaultInjector& faults)
      : cluster_(cluster),
        environment_(cluster.get_environment()),
        random_(environment_.get_plan_random()),
        history_(history),
        faults_(faults) {}

  // Mixes random ends and updates with random faults, and then heals everything.
  void end_broadcasts_with_faults();
  // Ends every broadcast. Each name that has listed a segment must then have an ended playlist.
  void check_ended_playlists();
  // Deletes every channel during a fault. Afterwards no node may serve or store its segments.
  void check_deletion();
  // Erases two replicas' disks, recovers the channel during faults, and restarts its broadcaster.
  void recover_channel(Workload& workload, Auditor& auditor);
  // Each segment that the surviving replica had stored must be served, and have three copies.
  void check_recovered_segments();

 private:
  using RequestKind = control::ControlRequest::Kind;

  // Probes skip a broadcast that begins and ends between two of their joins.
  void reload_open_playlists();
  void send_request(RequestKind kind, const std::string& channel,
                    const ControllerHost::ResponseCallback& callback);
  // Repeats the request until a controller has carried it out.
  void execute_request(RequestKind kind, const std::string& channel);
  // Repeats `request` at `node` until `is_expected` accepts a response.
  void wait_for_response(const char* promise, NodeHost& node, const ViewerRequest& request,
                         const std::function<bool(const ViewerResponse&)>& is_expected);
  [[nodiscard]] std::vector<std::string> list_channels() const;

  Cluster& cluster_;
  Environment& environment_;
  Random& random_;
  History& history_;
  FaultInjector& faults_;
  ChannelUpdater updater_{cluster_, history_};
  ViewerClient client_{cluster_, history_};
  std::map<SegmentKey, ViewerRequest> surviving_segments_;
};

}  // namespace vmesh::sim
