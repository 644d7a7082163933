#pragma once

#include <map>

#include "control/agent.h"
#include "events/channel_observer.h"
#include "log/replica_service.h"

namespace vmesh::events {

// Sends the events of a node's replicas to its controller, until that confirms them. It only reads
// the replicas, with the node's periodic work. Performs no I/O.
class EventReporter {
 public:
  EventReporter(Context& context, control::Agent& agent, log::ReplicaService& replicas)
      : context_(context), agent_(agent), replicas_(replicas) {}

  void handle_tick();  // At least every 250 ms.
  // Call before the replicas learn of the change, which may delete one.
  void handle_channel_change(ChannelId channel_id);
  void handle_refusal(ChannelId channel_id, const pb::IngestRefusal& refusal);
  void handle_confirmation(const pb::EventConfirmation& confirmation);
  // Sets `healthy` of each replica.
  void fill_report(pb::NodeReport& report) const;

 private:
  // Each returns null for a replica that has no events of its own.
  ChannelObserver* observe_channel(ChannelId channel_id);
  ChannelObserver* observe_replica(ChannelId channel_id, const log::ChannelReplica& replica);
  void send_reports();

  Context& context_;
  control::Agent& agent_;
  log::ReplicaService& replicas_;
  std::map<ChannelId, ChannelObserver> observers_;
  control::StoreEra era_ = 0;
  ChannelId next_channel_id_ = 0;  // The first one that the last report had no room for.
  Throttle retry_throttle_;
};

}  // namespace vmesh::events
