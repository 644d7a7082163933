#include "control/cluster_editor.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "control/upgrade.h"
#include "core/write_stamp.h"

namespace vmesh::control {
namespace {

// After this long, any controller finishes a lifecycle request that another one accepted.
constexpr Duration kLifecycleTakeoverDelay = 2s;

}  // namespace

void ClusterEditor::resume_lifecycle_change() {
  if (context_.get_time() - state_.get_mirror().get_lifecycle().update_time >=
      kLifecycleTakeoverDelay) {
    finish_lifecycle_change();
  }
}

// Without most cabinets no controller declares a failure, so the operator's decision does.
std::optional<AdminReply> ClusterEditor::advance_acceptance(const AdminOperation& operation) {
  StoreMirror& mirror = state_.get_mirror();
  if (!mirror.is_marked_complete()) {
    mirror.mark_complete("accept-store");
    return std::nullopt;
  }
  const FleetMonitor& monitor = state_.get_monitor();
  const Duration node_timeout =
      std::min(context_.get_settings().node_timeout, kOperationTimeout / 2);
  AdminReply reply{200, R"({"store_verified":true})"};
  if (!monitor.is_degraded()) return reply;
  // This controller may have just started, or may itself be cut off.
  const bool has_observed_nodes = context_.get_time() - operation.start_time >= node_timeout;
  if (has_observed_nodes && monitor.get_up_cabinet_count() == 0) {
    return create_no_node_reply();
  }
  bool is_complete = true;
  for (const auto& [node_id, node] : mirror.get_nodes()) {
    if (node.record.down() || monitor.get_report_age(node_id) < node_timeout) continue;
    is_complete = false;
    if (!has_observed_nodes || !mirror.can_write_node(node_id)) continue;
    pb::NodeRecord record = node.record;
    record.set_suspected(false);
    record.set_down(true);
    record.mutable_info()->set_suppressed(true);
    state_.write_node(std::move(record), {"node_down", "node=" + node_id + ", cause=accept-store"});
  }
  return is_complete ? std::optional(reply) : std::nullopt;
}

bool ClusterEditor::finish_lifecycle_change() {
  const StoreMirror& mirror = state_.get_mirror();
  if (mirror.get_lifecycle().revision == finished_lifecycle_revision_) return true;
  const pb::LifecycleRecord& change = mirror.get_lifecycle().record;
  // An earlier era may have had later requests, which only the nodes' records show.
  if (get_version_era(change.version()) != mirror.get_era()) return true;
  bool is_complete = true;
  for (const NodeId& node_id : change.node_ids()) {
    const auto* node = mirror.find_node(node_id);
    if (node == nullptr || get_lifecycle_stamp(node->record.info()).second >= change.version())
      continue;
    pb::NodeRecord record = node->record;
    std::optional<RepairStep> step = set_lifecycle(record, change.lifecycle());
    if (!step) continue;
    is_complete = false;
    if (!mirror.can_write_node(node_id)) continue;
    context_.set_unix_time_ms(std::max(context_.get_unix_time_ms(), change.unix_time_ms()));
    state_.write_node(std::move(record), *std::move(step));
  }
  if (is_complete) finished_lifecycle_revision_ = mirror.get_lifecycle().revision;
  return is_complete;
}

// The guard reads every node, so one key serializes the requests: its write accepts a whole
// request.
std::optional<AdminReply> ClusterEditor::advance_lifecycle_change(const AdminOperation& operation) {
  if (!finish_lifecycle_change()) return std::nullopt;
  const LifecycleChange& change = operation.lifecycle_change;
  StoreMirror& mirror = state_.get_mirror();
  const auto has_lifecycle = [&](const NodeId& node_id) {
    const auto* node = mirror.find_node(node_id);
    if (node == nullptr) return false;
    pb::NodeRecord record = node->record;
    return !set_lifecycle(record, change.lifecycle);
  };
  if (std::ranges::all_of(change.node_ids, has_lifecycle)) {
    return AdminReply{200, nlohmann::json{{"nodes", change.node_ids}}.dump()};
  }
  if (const std::optional<Error> error = check_lifecycle_change(change, mirror)) {
    return create_error_reply(error->get_code() == "unknown_node" ? 404 : 409, *error);
  }
  pb::LifecycleRecord record;
  record.mutable_node_ids()->Add(change.node_ids.begin(), change.node_ids.end());
  record.set_lifecycle(change.lifecycle);
  record.set_unix_time_ms(operation.request.unix_time_ms);
  mirror.write_lifecycle(std::move(record));
  return std::nullopt;
}

std::optional<AdminReply> ClusterEditor::advance_upgrade() {
  const std::uint32_t level = get_highest_protocol_level(state_);
  if (level == state_.get_mirror().get_protocol_level()) {
    return AdminReply{200, nlohmann::json{{"protocol_level", level}}.dump()};
  }
  if (const std::optional<Error> error = finalize_upgrade(state_)) {
    return create_error_reply(409, *error);
  }
  return std::nullopt;
}

std::optional<AdminReply> ClusterEditor::advance_restoration(Restoration& restoration) {
  try {
    std::optional<std::string> json =
        restoration.advance_writes(state_, verifier_, context_.get_time());
    if (!json) return std::nullopt;
    return AdminReply{200, *std::move(json)};
  } catch (const Error& error) {
    return create_error_reply(400, error);
  }
}

}  // namespace vmesh::control
