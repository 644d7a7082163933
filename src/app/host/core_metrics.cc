#include "host/core_metrics.h"

#include <algorithm>
#include <functional>
#include <string>

#include "core/cause.h"

namespace vmesh::node {

void add_core_metrics(Metrics& metrics, const LogCore& core) {
  const auto add_gauge = [&](const char* name, const char* help, auto read_value) {
    metrics.add_gauge(name, help, [&core, read_value] {
      return static_cast<double>(std::invoke(read_value, core.create_report()));
    });
  };
  using Report = pb::NodeReport;
  metrics.add_gauge("vmesh_ready", "1 while /readyz answers 200.",
                    [&core] { return core.find_readiness_error() ? 0 : 1; });
  metrics.add_gauge("vmesh_controller_reachable", "1 if a controller has answered in the last 3 s.",
                    [&core] { return core.has_controller() ? 1 : 0; });
  add_gauge("vmesh_drained", "1 once a drain has finished.", &Report::drained);
  add_gauge("vmesh_replicas", "Channels of which the node is a replica.", &Report::replicas_size);
  add_gauge("vmesh_primaries", "Renditions whose lease the node holds.", &Report::primaries_size);
  add_gauge("vmesh_paused_renditions", "Primaries that are shed for lack of CPU.",
            [](const Report& report) {
              return std::ranges::count_if(report.primaries(), &pb::PrimaryReport::paused);
            });
  add_gauge("vmesh_cpu_overloaded", "1 while the encoders exceed the node's cores.",
            &Report::cpu_overloaded);
  add_gauge("vmesh_disk_unavailable", "1 while the disk is full or failing.",
            &Report::disk_unavailable);

  const Statistics& statistics = core.get_statistics();
  metrics.add_gauge("vmesh_stalled_renditions",
                    "Renditions of this node's replicas whose next segment is 4 s overdue.",
                    [&core] { return core.count_stalled_renditions(); });
  metrics.add_histogram("vmesh_segment_delay_seconds",
                        "From the arrival of a segment's last frame to the segment's commit.",
                        statistics.segment_delay);
  metrics.add_histogram("vmesh_takeover_duration_seconds",
                        "From a primary's last renewal or its release to this node's lease.",
                        statistics.takeover_duration);
  std::size_t index = 0;
  for (const pb::Cause cause : kTakeoverCauses) {
    metrics.add_labeled_counter(
        "vmesh_takeovers_total", "Rendition leases that the node acquired.", "cause",
        cause == kTakeoverCauses.back() ? "other" : get_cause_name(cause),
        [&count = statistics.takeover_counts.at(index++)] { return count; });
  }
  index = 0;
  for (const char* result : kSignalResultNames) {
    metrics.add_labeled_counter(
        "vmesh_input_signals_total", "SCTE-35 sections and ID3 tags of publishers on air.",
        "result", result, [&count = statistics.signal_counts.at(index++)] { return count; });
  }
  for (const char* name : {"invariant_violated", "segment_corrupt", "wal_corrupt"}) {
    metrics.declare_event(name);
  }
}

}  // namespace vmesh::node
