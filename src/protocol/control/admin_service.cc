#include "control/admin_service.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "control/admin_json.h"
#include "control/channel_inspector.h"
#include "control/channel_request.h"
#include "control/playback_request.h"
#include "control/recorded_channels.h"
#include "core/channel.h"
#include "events/event_api.h"

namespace vmesh::control {
namespace {

using Kind = ControlRequest::Kind;

constexpr std::size_t kMaxOperationCount = 2048;
constexpr Duration kBarrierTimeout = 5s;
constexpr Duration kStatusBarrierTimeout = 300ms;
// A controller that has never read etcd knows no node, so it waits longer before it says so.
constexpr Duration kFirstReadTimeout = 2s;

// True if a success states that records do not exist: a list's others, or a new channel's name.
bool asserts_absence(const ControlRequest& request, const StoreMirror& mirror) {
  return request.kind == Kind::kListChannels || request.kind == Kind::kListPlaybackKeys ||
         request.kind == Kind::kListWebhooks ||
         (request.kind == Kind::kCreateChannel &&
          !is_established(mirror.find_channel(request.channel)));
}

std::optional<AdminReply> await_complete_store(Duration age) {
  return age < kBarrierTimeout ? std::nullopt : std::optional(create_incomplete_store_reply());
}

}  // namespace

void AdminService::handle_request(ControlRequest request) {
  AdminOperation operation{.request = std::move(request), .start_time = context_.get_time()};
  const auto reject = [&](int status, const Error& error) {
    context_.emit(AdminResponse{operation.request.request_id, status, format_error(error)});
  };
  const Kind kind = operation.request.kind;
  try {
    if (kind == Kind::kCreateChannel) {
      pb::ChannelConfig& config = *operation.target.emplace().mutable_config();
      config = parse_channel_request(operation.request.body);
      operation.key = {operation.request.stream_key, operation.request.body};
      operation.key.set_key(*operation.target);
      operation.request.channel = config.name();
    } else if (kind == Kind::kRotateKey) {
      check_name("channel", operation.request.channel);
      check_rotation_request(operation.request.body);
      operation.key = {operation.request.stream_key, operation.request.body};
    } else if (kind == Kind::kUpdateChannel) {
      check_name("channel", operation.request.channel);
      // The channel's codec may add conditions.
      std::ignore = parse_update_request(operation.request.body, pb::CODEC_SYNTHETIC);
    } else if (kind == Kind::kGetChannel || kind == Kind::kDeleteChannel ||
               kind == Kind::kRecoverChannel || kind == Kind::kEndBroadcast) {
      check_name("channel", operation.request.channel);
    } else if (kind == Kind::kListChannels || kind == Kind::kListPrimaries ||
               kind == Kind::kListRecordedChannels || kind == Kind::kGetBackup) {
      operation.page = parse_page_request(operation.request.query);
    } else if (kind == Kind::kRevokeViewers) {
      check_name("channel", operation.request.channel);
      operation.viewer_digests =
          parse_revocation_request(std::exchange(operation.request.body, {}));
    } else if (kind == Kind::kCreatePlaybackKey) {
      operation.playback_key = parse_key_request(operation.request.body);
    } else if (kind == Kind::kDeletePlaybackKey) {
      operation.playback_key.set_id(std::exchange(operation.request.channel, {}));
      check_key_id(operation.playback_key.id());
    } else if (kind == Kind::kDeleteWebhook) {
      operation.request.body = std::exchange(operation.request.channel, {});
    } else if (kind == Kind::kRestoreBackup) {
      operation.restoration.emplace(operation.request.body);
    } else if (kind == Kind::kSetLifecycle) {
      operation.lifecycle_change = parse_lifecycle_request(operation.request.body);
    }
  } catch (const Error& error) {
    return reject(400, error);
  }
  if (operations_.size() >= kMaxOperationCount) {
    return reject(503,
                  Error("overloaded", "{} admin requests are in progress", operations_.size()));
  }
  operation.barrier = state_.get_mirror().request_barrier();
  operations_.push_back(std::move(operation));
  if (can_place_early(operations_.back())) run_step(std::prev(operations_.end()));
}

bool AdminService::can_place_early(const AdminOperation& operation) const {
  const StoreMirror& mirror = state_.get_mirror();
  if (operation.request.kind != Kind::kCreateChannel || operation.placement_id != 0) return false;
  const pb::ChannelRecord* stored = mirror.find_channel(operation.request.channel);
  return mirror.can_write_channel(operation.request.channel) &&
         (stored == nullptr || stored->config().deleted());
}

void AdminService::resume_recovery(const std::string& name) {
  start_operation(Kind::kRecoverChannel, name);
}

void AdminService::start_ladder_change(const std::string& name) {
  start_operation(Kind::kChangeLadder, name);
}

void AdminService::start_operation(Kind kind, const std::string& name) {
  if (operations_.size() < kMaxOperationCount &&
      std::ranges::none_of(operations_, [&](const AdminOperation& operation) {
        return operation.request.channel == name && operation.request.kind != Kind::kGetChannel;
      })) {
    // With a target, a recovery never raises the generation again.
    operations_.push_back({.request = {.kind = kind, .channel = name},
                           .start_time = context_.get_time(),
                           .target = *state_.get_mirror().find_channel(name),
                           .placement_time = context_.get_time()});
  }
}

void AdminService::advance_operations() {
  cluster_.resume_lifecycle_change();
  revocations_.remove_expired();
  for (auto operation = operations_.begin(); operation != operations_.end();) {
    operation = run_step(operation);
  }
}

std::list<AdminOperation>::iterator AdminService::run_step(
    std::list<AdminOperation>::iterator operation) {
  std::optional<AdminReply> reply = advance_until_synced(*operation);
  if (!reply) return std::next(operation);
  if (operation->request.request_id != 0) {
    context_.emit(AdminResponse{operation->request.request_id, reply->status,
                                std::move(reply->json), std::move(reply->etag)});
  }
  return operations_.erase(operation);
}

void AdminService::handle_activation(const NodeId& source, ChannelId channel_id) {
  const auto operation = std::ranges::find(operations_, channel_id, &AdminOperation::placement_id);
  if (channel_id == 0 || operation == operations_.end()) return;
  operation->active_ids.insert(source);
  run_step(operation);
}

void AdminService::handle_status_reply(const NodeId& source, const pb::ReplicaStatus& status) {
  const auto operation =
      std::ranges::find(operations_, status.request_token(), &AdminOperation::status_token);
  if (operation == operations_.end() || operation->inspected_id == 0) return;
  operation->replies[source] = status;
  run_step(operation);
}

void AdminService::handle_sync_response(const NodeId& source, const pb::DirectorySync& response) {
  const auto operation = std::ranges::find_if(operations_, [&](AdminOperation& candidate) {
    return (candidate.sync && candidate.sync->handle_response(source, response)) ||
           (candidate.key_sync && candidate.key_sync->handle_response(source, response));
  });
  if (operation != operations_.end()) {
    run_step(operation);
  } else if (revocations_.handle_sync_response(source, response)) {
    advance_operations();
  }
}

void AdminService::abort_operations(AdminService& successor) {
  const std::string json = format_error(
      Error("unavailable", "etcd was restored or emptied; the request may still take effect"));
  for (AdminOperation& operation : std::exchange(operations_, {})) {
    if (operation.restoration || operation.request.kind == Kind::kGetCluster) {
      operation.barrier = successor.state_.get_mirror().request_barrier();
      successor.operations_.push_back(std::move(operation));
    } else if (operation.request.request_id != 0) {
      context_.emit(AdminResponse{operation.request.request_id, 503, json});
    }
  }
}

std::optional<pb::DirectoryEntries> AdminService::find_changed_entries(
    const AdminOperation& operation) const {
  const StoreMirror& mirror = state_.get_mirror();
  if (operation.request.kind == Kind::kGetChannel) return std::nullopt;
  if (const pb::ChannelRecord* record = mirror.find_channel(operation.request.channel)) {
    return state_.create_entries(record->config());
  }
  pb::DirectoryEntries entries;
  if (operation.request.kind == Kind::kFinalizeUpgrade) {
    entries.set_protocol_level(mirror.get_protocol_level());
    return entries;
  }
  if (operation.request.kind == Kind::kCreatePlaybackKey ||
      operation.request.kind == Kind::kDeletePlaybackKey ||
      operation.request.kind == Kind::kCreateWebhook ||
      operation.request.kind == Kind::kDeleteWebhook) {
    *entries.mutable_policy()->mutable_playback_keys() = mirror.get_playback_keys();
    return entries;
  }
  if (operation.request.kind != Kind::kSetLifecycle) return std::nullopt;
  for (const NodeId& node_id : operation.lifecycle_change.node_ids) {
    *entries.add_nodes() = mirror.find_node(node_id)->record.info();
  }
  return entries;
}

std::optional<AdminReply> AdminService::advance_until_synced(AdminOperation& operation) {
  if (!operation.sync) {
    std::optional<AdminReply> reply = advance_operation(operation);
    const std::string_view refusal = state_.get_mirror().find_refusal(operation.start_time);
    if (!reply && !refusal.empty() &&
        context_.get_time() - operation.start_time >= kBarrierTimeout) {
      return create_error_reply(
          503, Error("unavailable", "etcd refuses writes: {}; the request may still take effect",
                     refusal));
    }
    if (reply && reply->status == 404 && !verifier_.is_store_complete()) {
      return await_complete_store(context_.get_time() - operation.start_time);
    }
    if (!reply || reply->status != 200) return reply;
    std::optional<pb::DirectoryEntries> entries = find_changed_entries(operation);
    if (!entries) return reply;
    operation.synced_reply = *std::move(reply);
    // Replicas grant leases without a controller, so every quorum needs one that refuses the key.
    std::optional<pb::Membership> membership;
    // A segment names the policy version that any replica of its quorum has.
    if (operation.request.kind == Kind::kRotateKey ||
        operation.request.kind == Kind::kRevokeViewers || operation.needs_quorum)
      membership = entries->channels(0).membership();
    if (operation.request.kind == Kind::kDeleteChannel && operation.target) {
      membership = operation.target->config().membership();  // A tombstone has none.
    }
    operation.sync.emplace(context_, state_, *std::move(entries), std::move(membership));
  }
  if (operation.sync->advance_requests()) return operation.synced_reply;
  if (context_.get_time() - operation.start_time < kOperationTimeout) return std::nullopt;
  if (!operation.sync->lacks_cabinets() && operation.request.kind == Kind::kDeleteChannel) {
    return create_error_reply(
        503, Error("unavailable",
                   "etcd has the deletion, but two replicas of channel={} did not save it, "
                   "and may still accept its key until they reach a controller; if they "
                   "are lost for good, the deletion is complete",
                   operation.request.channel));
  }
  if (!operation.sync->lacks_cabinets() && operation.request.kind == Kind::kRevokeViewers) {
    return create_error_reply(
        503, Error("unavailable",
                   "etcd has the revocation, but two replicas of channel={} did not save it, so a "
                   "node without a controller may still serve the viewer; repeat the request",
                   operation.request.channel));
  }
  if (!operation.sync->lacks_cabinets() && operation.needs_quorum) {
    return create_error_reply(
        503, Error("unavailable",
                   "etcd has the update, but two replicas of channel={} did not save it, and may "
                   "follow the previous settings until they reach a controller",
                   operation.request.channel));
  }
  if (!operation.sync->lacks_cabinets()) {
    return create_error_reply(
        503,
        Error("unavailable",
              "etcd has the new key, but two replicas of channel={} did not save it, and "
              "may still accept the previous key; if they are lost, run `vmesh channel recover`",
              operation.request.channel));
  }
  return create_error_reply(
      503, Error("unavailable",
                 "etcd has the change, but nodes in two cabinets did not save it within {} s",
                 to_seconds(kOperationTimeout)));
}

std::optional<AdminReply> AdminService::advance_operation(AdminOperation& operation) {
  const StoreMirror& mirror = state_.get_mirror();
  const ControlRequest& request = operation.request;
  const Duration age = context_.get_time() - operation.start_time;
  const bool is_current = mirror.has_passed(operation.barrier);
  if (request.kind == Kind::kGetCluster) {
    const Duration timeout = mirror.get_revision() == 0 ? kFirstReadTimeout : kStatusBarrierTimeout;
    if (!is_current && age < timeout) return std::nullopt;
    return AdminReply{200, format_cluster(state_)};
  }
  if (request.kind == Kind::kListPrimaries) {
    return AdminReply{200, format_primaries(state_, operation.page, context_.get_time())};
  }
  if (mirror.is_fenced()) {
    return create_error_reply(
        503, Error("unavailable",
                   "this controller reads a second etcd cluster (cluster_id={:x}), which the "
                   "nodes do not use; correct its etcd_endpoints, or ask another controller",
                   mirror.get_store_id()));
  }
  if (request.kind == Kind::kListRecordedChannels) {  // A recorder can start without etcd.
    if (!is_current && age < kStatusBarrierTimeout) return std::nullopt;
    const bool is_complete = is_current && verifier_.is_store_complete();
    return AdminReply{200, format_recorded_channels(mirror, operation.page, is_complete)};
  }
  if (!is_current && !can_place_early(operation)) {
    if (age < kBarrierTimeout) return std::nullopt;
    return create_error_reply(
        503, Error("unavailable", "etcd did not answer within {} s", to_seconds(kBarrierTimeout)));
  }
  if (request.kind == Kind::kAcceptStore) {
    // Only a node can show that this store is a former one, and an acceptance cannot be undone.
    if (!state_.get_monitor().hears_any_node()) {
      return age < kBarrierTimeout ? std::nullopt : std::optional(create_no_node_reply());
    }
    verifier_.accept_store();
  }
  if (!mirror.is_verified()) {
    if (age < (operation.restoration ? kOperationTimeout : kBarrierTimeout)) return std::nullopt;
    return create_error_reply(503,
                              Error("unavailable",
                                    "etcd is not yet verified against the nodes' state, which "
                                    "needs most cabinets and nodes; if they are lost for good, run "
                                    "`vmesh cluster accept-store`"));
  }
  if (verifier_.is_bootstrapping() && !operation.restoration) {
    if (age < kBarrierTimeout) return std::nullopt;
    return create_error_reply(
        503,
        Error(
            "unavailable",
            "etcd has no channel, and may have lost its data: nodes in {} cabinets "
            "must report first, and so must every configured controller and a node of its cabinet; "
            "if the cluster is new, start them or run `vmesh cluster accept-store`",
            kReplicaCount));
  }
  if (!verifier_.is_store_complete() && asserts_absence(request, mirror)) {
    return await_complete_store(age);
  }
  if (request.kind == Kind::kGetBackup)
    return AdminReply{200, format_backup(mirror, operation.page)};
  if (request.kind == Kind::kListChannels)
    return AdminReply{200, format_channel_list(state_, operation.page)};
  if (request.kind == Kind::kGetChannel)
    return advance_inspection(context_, operation, mirror.find_channel(request.channel));
  if (request.kind == Kind::kListPlaybackKeys) return playback_keys_.list_keys();
  if (request.kind == Kind::kListEvents) return events::list_events(mirror, request.query);
  if (request.kind == Kind::kListWebhooks) return events::list_webhooks(mirror);
  if (age >= kOperationTimeout) {
    return create_error_reply(503,
                              Error("unavailable",
                                    "etcd or the channel's replicas did not answer within {} s; "
                                    "the request may still take effect",
                                    to_seconds(kOperationTimeout)));
  }
  if (request.kind == Kind::kAcceptStore) return cluster_.advance_acceptance(operation);
  if (operation.restoration) return cluster_.advance_restoration(*operation.restoration);
  // The other cabinets may be using a second etcd.
  operation.has_heard_majority |= !state_.get_monitor().is_degraded();
  // A creation that cannot be placed has its own error.
  const bool lacks_cabinets = request.kind == Kind::kCreateChannel &&
                              state_.get_monitor().get_up_cabinet_count() < kReplicaCount;
  if (!operation.has_heard_majority && !lacks_cabinets) {
    if (age < kBarrierTimeout) return std::nullopt;
    return create_error_reply(503,
                              Error("unavailable",
                                    "this controller does not hear most cabinets; ask another, or "
                                    "run `vmesh cluster accept-store` if they are lost"));
  }
  if (request.kind == Kind::kSetLifecycle) return cluster_.advance_lifecycle_change(operation);
  if (request.kind == Kind::kFinalizeUpgrade) return cluster_.advance_upgrade();
  if (request.kind == Kind::kCreatePlaybackKey) return playback_keys_.advance_creation(operation);
  if (request.kind == Kind::kDeletePlaybackKey) return playback_keys_.advance_deletion(operation);
  if (request.kind == Kind::kRevokeViewers) return revocations_.advance_revocation(operation);
  if (request.kind == Kind::kCreateWebhook)
    return events::advance_webhook_creation(context_, state_.get_mirror(), operation);
  if (request.kind == Kind::kDeleteWebhook)
    return events::advance_webhook_deletion(context_, state_.get_mirror(), operation);
  if (!mirror.can_write_channel(request.channel)) return std::nullopt;
  const pb::ChannelRecord* stored = mirror.find_channel(request.channel);
  if (request.kind == Kind::kCreateChannel) return creator_.advance_creation(operation, stored);
  if (request.kind == Kind::kRecoverChannel) return recovery_.advance_recovery(operation, stored);
  if (request.kind == Kind::kRotateKey) return editor_.advance_rotation(operation, stored);
  if (request.kind == Kind::kEndBroadcast) return editor_.advance_end(operation, stored);
  if (request.kind == Kind::kUpdateChannel) return editor_.advance_update(operation, stored);
  if (request.kind == Kind::kChangeLadder) {
    if (is_established(stored) && !ladders_.advance_change(operation, *stored)) return std::nullopt;
    return AdminReply{.status = 204};
  }
  return editor_.advance_deletion(operation, stored);
}

}  // namespace vmesh::control
