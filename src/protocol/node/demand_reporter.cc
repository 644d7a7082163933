#include "node/demand_reporter.h"

#include "core/channel.h"
#include "delivery/serving/variants.h"

namespace vmesh::node {
namespace {

constexpr Duration kHeartbeatTimeout = 2s;

}  // namespace

void DemandReporter::fill_lease(const NodeId& holder, pb::Heartbeat::Lease& lease) {
  const LogId log_id{lease.channel_id(), lease.log_number()};
  if (log_id.number <= kSourceLog) return;
  if (pb::Demand demand = create_demand(log_id); demand.channel_audience() > 0) {
    *lease.mutable_demand() = std::move(demand);
  }
  const pb::LiveEdge* live_edge = replicas_.view_rendition(log_id).live_edge;
  if (live_edge == nullptr || live_edge->idleness() == pb::IDLENESS_NONE) return;
  IdlePrimary& primary = idle_primaries_[log_id];
  if (std::exchange(primary.holder, holder) != holder) primary.demand.Clear();
  primary.heartbeat_time = context_.get_time();
}

void DemandReporter::send_notices() {
  std::erase_if(idle_primaries_, [&](const auto& entry) {
    return context_.get_time() - entry.second.heartbeat_time >= kHeartbeatTimeout;
  });
  for (auto& [log_id, primary] : idle_primaries_) {
    const pb::Demand previous = std::exchange(primary.demand, create_demand(log_id));
    if (primary.demand.channel_audience() <= previous.channel_audience() &&
        primary.demand.audience() <= previous.audience()) {
      continue;
    }
    pb::Message message = context_.create_message(log_id);
    *message.mutable_log()->mutable_demand_notice() = primary.demand;
    context_.send(primary.holder, std::move(message));
  }
}

pb::Demand DemandReporter::create_demand(LogId log_id) const {
  pb::Demand demand;
  const pb::ChannelConfig* config = context_.get_directory().find_channel(log_id.channel_id);
  if (config == nullptr) return demand;
  demand.set_audience(exporter_.get_audience(log_id));
  for (LogNumber number = kSourceLog; number < get_log_count(*config); ++number) {
    demand.set_channel_audience(demand.channel_audience() +
                                exporter_.get_audience({log_id.channel_id, number}));
  }
  if (demand.channel_audience() == 0 || config->transcoding() != pb::TRANSCODING_ON_DEMAND ||
      log_id.number + 1 != get_log_count(*config)) {
    return demand;
  }
  // No join is answered before the source shows whether it is listed.
  const pb::LiveEdge* source = replicas_.view_rendition({log_id.channel_id, kSourceLog}).live_edge;
  demand.set_is_source_unlisted(
      source != nullptr && delivery::are_variants_known(*config, *source, /*is_rewind=*/false) &&
      delivery::find_unlisted_reason(*config, kSourceLog, *source));
  return demand;
}

}  // namespace vmesh::node
