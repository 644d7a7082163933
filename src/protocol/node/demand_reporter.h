#pragma once

#include <map>

#include "log/replica_service.h"
#include "node/replica_exporter.h"

namespace vmesh::node {

// Tells primaries the audience that this node's replicas supply: in each heartbeat's reply, and at
// once if that of an idle rendition grows.
class DemandReporter {
 public:
  DemandReporter(Context& context, const log::ReplicaService& replicas,
                 const ReplicaExporter& exporter)
      : context_(context), replicas_(replicas), exporter_(exporter) {}

  // `lease` is in a heartbeat of `holder`, and becomes its reply.
  void fill_lease(const NodeId& holder, pb::Heartbeat::Lease& lease);
  // Call after the audiences have changed.
  void send_notices();

 private:
  struct IdlePrimary {
    NodeId holder;
    MonotonicTime heartbeat_time;
    pb::Demand demand;  // At the last call of send_notices.
  };

  [[nodiscard]] pb::Demand create_demand(LogId log_id) const;

  Context& context_;
  const log::ReplicaService& replicas_;
  const ReplicaExporter& exporter_;
  std::map<LogId, IdlePrimary> idle_primaries_;
};

}  // namespace vmesh::node
