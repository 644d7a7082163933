#include "control/node_service.h"

#include <fmt/core.h>

#include <utility>

#include "control/admin_operation.h"
#include "control/store_import.h"
#include "control/upgrade.h"
#include "core/channel.h"

namespace vmesh::control {
namespace {

constexpr std::size_t kMaxPendingLookupCount = 16384;
constexpr int kMaxAwaitedControllerCount = 256;
constexpr Duration kLookupTimeout = 1s;
// Bounds the writes that two processes with one id can cause.
constexpr Duration kMinRegistrationInterval = 2s;

}  // namespace

void NodeService::handle_report(const NodeId& source, const pb::ReportRequest& request) {
  const pb::NodeInfo& node = request.node();
  const StoreMirror& mirror = state_.get_mirror();
  const bool is_known = mirror.find_node(source) != nullptr;
  if (node.id() != source || find_entry_error(node) ||
      (!is_known && mirror.get_nodes().size() >= kMaxNodeCount)) {
    if (rejection_throttle_.try_acquire(context_.get_time(), 1s)) {
      context_.emit(Event{.severity = Severity::kWarning,
                          .name = "registration_rejected",
                          .detail = fmt::format(
                              "source={}, id={}, cabinet={}, cores={}, node_count={}", source,
                              node.id(), node.cabinet(), node.cores(), mirror.get_nodes().size())});
    }
    return;
  }
  if (!is_known) context_.emit(UpdatePeer{node});
  const bool is_missing = !is_known && request.report().registered() &&
                          request.report().store_era() == mirror.get_era();
  if (is_missing) verifier_.report_missing_node(source);
  // A node that is ahead of the store may hold a newer record of itself.
  const bool is_ahead = is_missing || request.report().highest_version() > mirror.get_version();
  // A node that lacks the cluster's level learns it from the response, and stops.
  if (!is_ahead && supports_protocol_level(node, mirror.get_protocol_level())) {
    register_node(request);
  }
  if (is_known) restore_protocol_level(state_, request.report().protocol_level());
  state_.get_monitor().handle_report(source, request.report());
  if (is_known) route_channel_reports(source, request.report());

  pb::ControlMessage message;
  pb::ReportResponse& response = *message.mutable_report_response();
  if (mirror.is_fenced() || state_.get_monitor().is_store_replaced()) {
    response.set_degraded(true);
    return context_.send(source, std::move(message));
  }
  if (mirror.is_verified() && request.report().store_era() == mirror.get_era()) {
    response = mirror.create_delta(request.revision());
    if (!is_ahead) response.set_store_id(mirror.get_store_id());
  }
  response.set_store_era(mirror.get_era());
  // Before its registration commits, a node stays with any controller that can write it.
  response.set_degraded(is_known ? state_.get_monitor().is_degraded() : !mirror.is_fresh());
  context_.send(source, std::move(message));
}

void NodeService::handle_upload(const NodeId& source, const pb::DirectoryUpload& upload) {
  const StoreMirror& mirror = state_.get_mirror();
  if (upload.store_era() != mirror.get_era() || (mirror.get_era() == 0 && !mirror.is_verified())) {
    return;
  }
  uploads_.erase(source);
  if (!advance_upload(source, upload)) uploads_[source] = upload;
}

bool NodeService::advance_upload(const NodeId& source, const pb::DirectoryUpload& upload) {
  if (!import_entries(upload.entries(), state_.get_mirror())) return false;
  pb::ControlMessage message;
  message.mutable_upload_response()->set_store_era(upload.store_era());
  message.mutable_upload_response()->set_token(upload.token());
  context_.send(source, std::move(message));
  return true;
}

void NodeService::register_node(const pb::ReportRequest& request) {
  const pb::NodeInfo& node = request.node();
  StoreMirror& mirror = state_.get_mirror();
  pb::NodeRecord record;
  pb::NodeInfo info = node;
  if (const auto* stored = mirror.find_node(node.id())) {
    info.set_suppressed(stored->record.info().suppressed());
    info.set_delivery_unavailable(stored->record.info().delivery_unavailable());
    info.set_lifecycle(stored->record.info().lifecycle());
    if (stored->record.info().has_lifecycle_stamp()) {
      *info.mutable_lifecycle_stamp() = stored->record.info().lifecycle_stamp();
    }
    const bool has_moved = info.cabinet() != stored->record.info().cabinet();
    info.set_cabinet_version(has_moved ? mirror.get_version()
                                       : stored->record.info().cabinet_version());
    info.set_version(stored->record.info().version());
    if (info.SerializeAsString() == stored->record.info().SerializeAsString() ||
        context_.get_time() - stored->update_time < kMinRegistrationInterval) {
      return;
    }
    record = stored->record;
  } else if (mirror.get_channels().empty()) {
    for (const NodeId& id : request.controller_ids()) {
      if (record.awaited_controller_ids_size() == kMaxAwaitedControllerCount) break;
      if (is_valid_name(id) && !mirror.get_controllers().contains(id)) {
        record.add_awaited_controller_ids(id);
      }
    }
  }
  if (!mirror.can_write_node(node.id())) return;
  *record.mutable_info() = std::move(info);
  mirror.write_node(std::move(record), [this, node] {
    context_.emit(Event{.name = "node_registered",
                        .detail = fmt::format("node={}, cabinet={}, host={}", node.id(),
                                              node.cabinet(), node.host())});
  });
}

void NodeService::route_channel_reports(const NodeId& source, const pb::NodeReport& report) {
  const FleetMonitor& monitor = state_.get_monitor();
  const auto is_remote = [&](const NodeId& id) { return !id.empty() && id != context_.get_id(); };
  for (const pb::ReplicaReport& replica : report.replicas()) {
    state_.get_reports().add_replica(source, replica, context_.get_time());
    const NodeId& owner = monitor.get_channel_owner(replica.channel_id());
    if (is_remote(owner)) *get_forwarded_entry(owner, source).add_replicas() = replica;
  }
  for (const pb::PrimaryReport& primary : report.primaries()) {
    state_.get_reports().add_primary(source, primary, context_.get_time());
    const NodeId& owner = monitor.get_channel_owner(primary.channel_id());
    if (is_remote(owner)) *get_forwarded_entry(owner, source).add_primaries() = primary;
  }
}

pb::ForwardedReports::Entry& NodeService::get_forwarded_entry(const NodeId& controller_id,
                                                              const NodeId& node_id) {
  auto& entries = *forwarded_reports_[controller_id].mutable_forwarded_reports()->mutable_entries();
  if (entries.empty() || entries.rbegin()->node_id() != node_id) {
    entries.Add()->set_node_id(node_id);
  }
  return *entries.rbegin();
}

void NodeService::send_forwarded_reports() {
  for (auto& [controller_id, message] : std::exchange(forwarded_reports_, {})) {
    context_.send(controller_id, std::move(message));
  }
}

void NodeService::handle_forwarded_reports(const pb::ForwardedReports& forwarded) {
  for (const pb::ForwardedReports::Entry& entry : forwarded.entries()) {
    for (const pb::ReplicaReport& replica : entry.replicas()) {
      state_.get_reports().add_replica(entry.node_id(), replica, context_.get_time());
    }
    for (const pb::PrimaryReport& primary : entry.primaries()) {
      state_.get_reports().add_primary(entry.node_id(), primary, context_.get_time());
    }
  }
}

void NodeService::handle_probe(const NodeId& source, const pb::ControllerProbe& probe) {
  state_.get_monitor().record_replaced_stores(probe.replaced_store_ids());
  pb::ControlMessage message;
  message.mutable_report_response()->set_degraded(state_.get_monitor().is_degraded());
  context_.send(source, std::move(message));
}

void NodeService::handle_lookup(const NodeId& source, const pb::LookupRequest& request) {
  if (lookups_.size() >= kMaxPendingLookupCount || !is_valid_name(request.name())) return;
  lookups_.push_back({source, request, state_.get_mirror().request_barrier(),
                      context_.get_time() + kLookupTimeout});
}

void NodeService::answer_lookups() {
  const StoreMirror& mirror = state_.get_mirror();
  if (!mirror.is_verified() || verifier_.is_bootstrapping()) return;
  for (; !lookups_.empty() && mirror.has_passed(lookups_.front().barrier); lookups_.pop_front()) {
    const PendingLookup& lookup = lookups_.front();
    const pb::ChannelRecord* record = mirror.find_channel(lookup.request.name());
    // Without a response, the node's lookup ends as unavailable.
    if (!is_established(record) && !verifier_.is_store_complete()) continue;
    pb::ControlMessage message;
    pb::LookupResponse* response = message.mutable_lookup_response();
    response->set_token(lookup.request.token());
    response->set_name(lookup.request.name());
    if (record != nullptr) *response->mutable_entries() = state_.create_entries(record->config());
    context_.send(lookup.source, std::move(message));
  }
}

void NodeService::handle_tick() {
  // Reports share the packets and wakeups of the summaries.
  if (state_.get_monitor().get_summary_time() == context_.get_time()) send_forwarded_reports();
  std::erase_if(uploads_,
                [&](const auto& entry) { return advance_upload(entry.first, entry.second); });
  while (!lookups_.empty() && lookups_.front().deadline <= context_.get_time()) {
    lookups_.pop_front();
  }
}

}  // namespace vmesh::control
