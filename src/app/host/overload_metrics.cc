#include "host/overload_metrics.h"

namespace vmesh::node {
namespace {

using Status = delivery::OverloadManager::Status;

template <typename Names, typename Values>
Metrics::Family create_family(const Names& names, const Values& values) {
  Metrics::Family family;
  for (std::size_t index = 0; index < names.size(); ++index) {
    family[{std::string(names.at(index))}] = static_cast<double>(values.at(index));
  }
  return family;
}

}  // namespace

void add_overload_metrics(Metrics& metrics, const std::function<Status()>& get_status,
                          const http::ViewerServer& viewer_server) {
  const auto add_gauge = [&](const char* name, const char* help, auto Status::*field) {
    metrics.add_gauge(name, help, [get_status, field] { return get_status().*field; });
  };
  add_gauge("vmesh_overload_level",
            "The last action in force: 0 none, 1 rewind, 2 parts, 3 stream, 4 join, 5 rendition, "
            "6 viewer.",
            &Status::level);
  metrics.add_gauge_family(
      "vmesh_overload_pressure", "The load that each trigger measures. 1 is a full resource.",
      {"trigger"},
      [get_status] { return create_family(delivery::kTriggerNames, get_status().pressures); });
  metrics.add_counter_family(
      "vmesh_overload_shed_total", "Requests that each action has refused, or withdrawals.",
      {"action"}, [get_status, &viewer_server] {
        Metrics::Family family = create_family(delivery::kActionNames, get_status().shed_counts);
        const http::ViewerStatistics statistics = viewer_server.get_statistics();
        family[{"viewer"}] = static_cast<double>(statistics.shed_viewer_total);
        family[{"connection"}] = static_cast<double>(statistics.dropped_syn_total);
        family[{"handshake"}] = static_cast<double>(statistics.closed_handshake_total);
        return family;
      });
  add_gauge("vmesh_withdrawn_renditions",
            "Top renditions that the node withholds from the channels of the lowest priority.",
            &Status::withdrawn_count);
  add_gauge("vmesh_viewer_utilization",
            "Share of the uplink or of the viewer threads in use, whichever is larger.",
            &Status::utilization);
  add_gauge("vmesh_egress_limit_bits_per_second",
            "The measured rate of the uplink, at most uplink_mbps.", &Status::egress_limit_bps);
  add_gauge("vmesh_viewer_cpu_limit_cores",
            "CPU that the viewer threads may use without starving the node's two cores.",
            &Status::cpu_limit_cores);
}

}  // namespace vmesh::node
