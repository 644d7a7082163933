#include "log/reconciler.h"

#include <algorithm>
#include <functional>

#include "core/channel.h"
#include "core/merge_archive.h"
#include "log/incarnations.h"
#include "log/link_delay.h"

namespace vmesh::log {
namespace {

constexpr int kRandomBitCount = 32;

using NodeSet = google::protobuf::RepeatedPtrField<std::string>;

// Returns the sets of `membership` whose quorums `node_id` may have been part of.
std::vector<const NodeSet*> get_own_sets(const pb::Membership& membership, const NodeId& node_id) {
  const NodeSet& voters =
      membership.survivors().empty() ? membership.replicas() : membership.survivors();
  std::vector<const NodeSet*> sets;
  for (const NodeSet* set : {&voters, &membership.next_replicas()}) {
    if (contains_node(*set, node_id)) sets.push_back(set);
  }
  return sets;
}

}  // namespace

Reconciler::Reconciler(ReplicaEnvironment& environment, ReplicaLogs& logs,
                       const pb::ChannelConfig& config, bool intact)
    : environment_(environment),
      context_(environment.context),
      logs_(logs),
      config_(config),
      intact_(intact) {
  choose_incarnation(get_incarnation(environment_.incarnations, context_.get_node_id()));
}

void Reconciler::choose_incarnation(std::uint64_t highest_known) {
  // The random bits keep two processes apart that read the same count from a rolled-back disk.
  incarnation_ = ((highest_known >> kRandomBitCount) + 1) << kRandomBitCount |
                 context_.generate_token() >> kRandomBitCount;
  (*environment_.incarnations.mutable_by_node())[context_.get_node_id()] = incarnation_;
  replies_.clear();
  request_throttle_.reset();
}

void Reconciler::handle_reply(const NodeId& source, const pb::ReplicaStatus& status) {
  if (status.request_token() != incarnation_) return;
  const std::uint64_t known = get_incarnation(status.incarnations(), context_.get_node_id());
  if (known != incarnation_) return choose_incarnation(known);
  merge_incarnations(environment_.incarnations, status.incarnations());
  // A peer that has restarted since its reply may have forgotten this membership and incarnation.
  const auto is_current = [&](const NodeId& peer, std::uint64_t peer_incarnation) {
    return peer_incarnation == get_incarnation(environment_.incarnations, peer);
  };
  std::erase_if(replies_, [&](const auto& entry) {
    return !is_current(entry.first, entry.second.incarnation);
  });
  const std::uint64_t source_incarnation = get_incarnation(status.incarnations(), source);
  if (!is_current(source, source_incarnation)) return;

  PeerReply& reply = replies_[source];
  reply.incarnation = source_incarnation;
  reply.time = context_.get_time();
  // The first tails suffice, and later ones would move with the writer. They are replaced only by
  // lower ones of an active peer, which has truncated records that can no longer be copied.
  const bool replaces_tails = reply.tails.empty() || (status.active() && !reply.active);
  reply.tails.resize(logs_.size());
  for (std::size_t number = 0; number < logs_.size(); ++number) {
    const pb::LogStatus& log_status = status.logs(static_cast<int>(number));
    logs_[number]->merge_fence(log_status.fence());
    reply.used |= log_status.fence().promised_epoch() > get_initial_epoch(config_);
    const Position tail = get_position(log_status.tail());
    if (replaces_tails || (status.active() && tail < reply.tails[number])) {
      reply.tails[number] = tail;
    }
  }
  reply.intact = replaces_tails ? status.intact() : reply.intact;
  reply.active |= status.active();
}

Duration Reconciler::get_silence_duration(const NodeId& peer) const {
  const auto reply = replies_.find(peer);
  return context_.get_time() - (reply == replies_.end() ? start_time_ : reply->second.time);
}

void Reconciler::handle_peer_request(const NodeId& peer) {
  if (!replies_.contains(peer) && requesting_peers_.insert(peer).second) send_request(peer);
}

void Reconciler::send_request(const NodeId& peer) {
  pb::Message message = context_.create_message({config_.id(), kFrameLog});
  message.mutable_log()->mutable_reconcile_request()->set_incarnation(incarnation_);
  context_.send(peer, std::move(message));
}

// The archive of a merge starts from the disk of its first replica alone.
bool Reconciler::has_intact_archive_source() const {
  if (!is_merge_archive(config_) || is_retired_generation(config_)) return false;
  const NodeId& source = config_.membership().replicas(0);
  return source == context_.get_node_id() ? intact_ : replies_.at(source).intact;
}

std::vector<NodeId> Reconciler::select_sources_after_restart() const {
  const NodeId& self = context_.get_node_id();
  const bool unused =
      !config_.initialized() &&
      std::ranges::none_of(replies_, [](const auto& entry) { return entry.second.used; });
  const std::vector<const NodeSet*> sets = get_own_sets(config_.membership(), self);
  if (sets.empty()) return {};  // A merge has excluded this replica.
  for (const NodeSet* set : sets) {
    int intact_count = intact_ ? 1 : 0;
    for (const NodeId& peer : *set) {
      if (peer == self) continue;
      const auto reply = replies_.find(peer);
      if (reply == replies_.end()) return {};
      intact_count += reply->second.intact ? 1 : 0;
    }
    // A majority of empty disks may have been the only holders of a committed record.
    if (2 * intact_count <= set->size() && !unused && !has_intact_archive_source()) return {};
  }
  std::vector<NodeId> sources;
  for (const auto& [peer, reply] : replies_) {
    // No quorum waits for a replica that a merge has excluded, so its copy may never arrive.
    const auto has_peer = [&peer = peer](const NodeSet* set) { return contains_node(*set, peer); };
    if (config_.membership().survivors().empty() || std::ranges::any_of(sets, has_peer)) {
      sources.push_back(peer);
    }
  }
  return sources;
}

std::vector<NodeId> Reconciler::select_sources_for_joining() const {
  const pb::Membership& membership = config_.membership();
  if (membership.joining_process_token() != context_.get_process_token()) return {};
  std::vector<NodeId> sources;
  for (const auto& [peer, reply] : replies_) {
    if (reply.active) sources.push_back(peer);
  }
  const std::size_t majority_count = membership.replicas().size() / 2 + 1;
  if (sources.size() < majority_count) return {};
  // A peer that fails after its reply must not hold up the copy.
  std::ranges::stable_sort(sources, std::greater(),
                           [&](const NodeId& peer) { return replies_.at(peer).time; });
  sources.resize(majority_count);
  return sources;
}

bool Reconciler::copy_missing_records(const std::vector<NodeId>& sources) {
  bool complete = true;
  for (std::size_t number = 0; number < logs_.size(); ++number) {
    const auto get_tail = [&](const NodeId& peer) { return replies_.at(peer).tails[number]; };
    const NodeId& source = *std::ranges::max_element(sources, {}, get_tail);
    if (get_tail(source) > logs_[number]->get_records().get_tail()) {
      logs_[number]->request_copy(source);
      complete = false;
    }
  }
  return complete;
}

bool Reconciler::reconcile_logs() {
  const bool is_joining = !contains_node(config_.membership().replicas(), context_.get_node_id());
  const std::vector<NodeId> sources =
      is_joining ? select_sources_for_joining() : select_sources_after_restart();
  is_copying_ |= !sources.empty();
  if (!sources.empty() && copy_missing_records(sources)) return true;
  if (request_throttle_.try_acquire(
          context_.get_time(),
          2 * get_quorum_delay(context_, config_.membership(), get_retry_interval))) {
    for (const NodeId& peer : get_members(config_.membership())) {
      if (peer != context_.get_node_id()) send_request(peer);
    }
  }
  return false;
}

}  // namespace vmesh::log
