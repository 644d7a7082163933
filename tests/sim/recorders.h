#pragma once

#include <array>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "recording/recorder.h"
#include "sim/workload.h"
#include "support/memory_destination.h"

namespace vmesh::sim {

// Two recorders and their destination, if the scenario has them. They crash and lag, and the
// destination has outages and loses responses, on top of the faults of the mesh. Checks P33.
class Recorders {
 public:
  Recorders(Cluster& cluster, History& history, Workload& workload, std::uint64_t seed)
      : cluster_(cluster),
        environment_(cluster.get_environment()),
        history_(history),
        workload_(workload),
        random_(seed) {}

  void start_recorders();
  // Ends the recorders' faults and the broadcasts, and compares the recordings with the history.
  void check_recordings();

 private:
  struct Host {
    std::optional<recording::Recorder> core;
    std::uint64_t run_number = 0;
    MonotonicTime start_time;                   // Of the next run, while there is none.
    MonotonicTime lag_end_time = kDistantPast;  // Its storage requests wait until then.
    bool has_channel_list = false;
  };
  // Gives the first response to the host's current run, or `timeout_response` after a timeout.
  using Responder = std::function<void(recording::RecorderInput)>;

  void handle_tick();
  void inject_fault();
  void handle_input(Host& host, const recording::RecorderInput& input);
  [[nodiscard]] Responder create_responder(Host& host, recording::RecorderInput timeout_response);
  void execute_effect(Host& host, const recording::ChannelListRequest& request);
  void execute_effect(Host& host, const recording::MediaRequest& media);
  void execute_effect(Host& host, const recording::StorageRequest& request);
  void execute_effect(Host& host, const Event& event);
  // Adds the segments that were listed before `begin_time`, and are retained until `end_time`.
  void add_required_segments(MonotonicTime begin_time, MonotonicTime end_time);

  Cluster& cluster_;
  Environment& environment_;
  History& history_;
  Workload& workload_;
  Random random_;
  test::MemoryDestination destination_;
  std::array<Host, 2> hosts_;
  bool has_faults_ = true;
  MonotonicTime outage_end_time_ = kDistantPast;  // Of the destination.
  std::array<MonotonicTime, 2> fault_times_{};    // When each host last could not record.
  std::set<std::pair<RenditionKey, Sequence>> required_segments_;
};

}  // namespace vmesh::sim
