#include "log/backfill.h"

#include <algorithm>
#include <limits>
#include <memory>

#include "core/channel.h"
#include "core/digest.h"

namespace vmesh::log {
namespace {

constexpr Duration kInventoryLifetime = 2s;
constexpr Duration kTransferTimeout = 5s;
constexpr Duration kBurstDuration = 100ms;
constexpr std::size_t kMaxUnsyncedSegments = 4;

// True if `store` lacks any segment between its retention floor and its live edge.
bool has_gap(const RenditionStore& store) {
  const Sequence next_sequence = store.get_live_edge().next_sequence();
  pb::LogStatus complete_status;
  pb::SequenceRange* range = complete_status.add_stored_segments();
  for (const pb::SequenceRange& skipped : store.get_live_edge().skipped_ranges()) {
    range->set_end(skipped.begin());
    range = complete_status.add_stored_segments();
    range->set_begin(skipped.end());
  }
  range->set_end(next_sequence);
  return store.get_archive().find_missing(complete_status, next_sequence).has_value();
}

}  // namespace

void RepairBudget::consume_bytes(std::size_t byte_count) {
  const auto rate = static_cast<double>(context_.get_settings().repair_bytes_per_second);
  available_time_ = std::max(available_time_, context_.get_time() - kBurstDuration) +
                    from_seconds(static_cast<double>(byte_count) / rate);
}

void Backfill::handle_peer_status(const NodeId& source, const pb::ReplicaStatus& status) {
  inventories_[source] = {
      status,
      context_.get_time() + kInventoryLifetime - kStatusInterval +
          std::max<Duration>(kStatusInterval, std::chrono::milliseconds(status.interval_ms()))};
  needs_scan_ = true;
}

void Backfill::handle_former_replica_status(const NodeId& source, const pb::ReplicaStatus& status) {
  const bool holds_all_data = std::ranges::all_of(logs_, [&](const auto& log) {
    const pb::LogStatus& former = status.logs(static_cast<int>(log->get_id().number));
    if (log->get_records().get_commit() < Position{former.commit_epoch(), former.commit_index()}) {
      return false;
    }
    if (log->get_id().number == kFrameLog || former.stored_segments().empty()) return true;
    const SegmentArchive& archive = log->get_store().get_archive();
    const Sequence end = former.stored_segments().rbegin()->end();
    return !archive.find_missing(former, end) && archive.is_synced_below(end);
  });
  if (!holds_all_data) return handle_peer_status(source, status);
  inventories_.erase(source);
  pb::Message message = context_.create_message(logs_[kFrameLog]->get_id());
  message.mutable_log()->set_copy_confirmation(true);
  environment_.wal.send_after_sync(source, std::move(message));
}

void Backfill::clear_inventories() {
  inventories_.clear();
  inventory_deadline_.reset();
}

void Backfill::handle_request(const NodeId& source, LogNumber number,
                              const pb::BackfillRequest& request) {
  ReplicaLog& log = *logs_[number];
  log.get_store().get_archive().read(
      request.sequence(), [&context = context_, source, log_id = log.get_id(),
                           sequence = request.sequence()](const SegmentRead& result) {
        pb::Message message = context.create_message(log_id);
        pb::BackfillReply& reply = *message.mutable_log()->mutable_backfill_reply();
        reply.set_sequence(sequence);
        if (result.segment) *reply.mutable_segment() = *result.segment;
        context.send(source, std::move(message), Lane::kBulk);
      });
}

void Backfill::handle_reply(LogNumber number, pb::BackfillReply reply) {
  const pb::Segment& segment = reply.segment();
  const bool valid = reply.has_segment() && segment.info().sequence() == reply.sequence() &&
                     compute_digest(segment.body()) == segment.info().digest();
  const auto transfer = transfers_.find(number);
  if (transfer != transfers_.end() && transfer->second.segment.sequence == reply.sequence()) {
    if (!valid) {
      inventories_.erase(transfer->second.segment.source);
      inventory_deadline_.reset();
    }
    transfers_.erase(transfer);
  }
  needs_scan_ = true;
  budget_.consume_bytes(segment.body().size());
  environment_.disk_share.remaining_bytes -= std::ssize(segment.body());
  environment_.disk_share.archive_copy_bytes -= std::ssize(segment.body());
  SegmentArchive& archive = logs_[number]->get_store().get_archive();
  if (valid && !archive.is_readable(reply.sequence())) {
    archive.add(std::make_shared<pb::Segment>(std::move(*reply.mutable_segment())));
  }
}

std::optional<Backfill::MissingSegment> Backfill::find_missing(LogNumber number,
                                                               std::uint64_t random_value) const {
  const RenditionStore& store = logs_[number]->get_store();
  std::vector<MissingSegment> candidates;
  // Later segments arrive through the log, unless it is an archive's, which no replica may hold.
  const Sequence limit = environment_.active ? Sequence{store.get_live_edge().next_sequence()}
                                             : Sequence{std::numeric_limits<std::uint64_t>::max()};
  for (const auto& [peer, inventory] : inventories_) {
    if (const auto sequence = store.get_archive().find_missing(
            inventory.status.logs(static_cast<int>(number)), limit)) {
      candidates.push_back({peer, *sequence});
    }
  }
  if (candidates.empty()) return std::nullopt;
  return candidates[(random_value >> 1U) % candidates.size()];
}

void Backfill::handle_tick() {
  const MonotonicTime now = context_.get_time();
  if (!inventory_deadline_) inventory_deadline_ = now + kInventoryLifetime;
  std::erase_if(inventories_, [&](const auto& entry) { return now > entry.second.expiry_time; });
  std::erase_if(transfers_, [&](const auto& entry) {
    return now >= entry.second.deadline || !inventories_.contains(entry.second.segment.source);
  });
  is_throttled_ = needs_scan_ && !budget_.is_available();
  if (!needs_scan_ || !budget_.is_available() || !environment_.wal.is_healthy() ||
      !environment_.disk_share.allows_backfill || environment_.disk_share.is_exhausted()) {
    return;
  }
  // An archive's logs come first, since they tell how much space its channel needs.
  if (!environment_.active &&
      (environment_.disk_share.archive_copy_bytes <= 0 || lacks_peer_records())) {
    return;
  }
  needs_scan_ = false;
  for (LogNumber number = kSourceLog; number < logs_.size(); ++number) {
    if (transfers_.contains(number)) continue;
    if (logs_[number]->get_store().get_archive().get_unsynced_count() >= kMaxUnsyncedSegments) {
      needs_scan_ = is_throttled_ = true;
    } else if (const auto missing = find_missing(number, context_.generate_token())) {
      transfers_[number] = {*missing, now + kTransferTimeout};
      pb::Message message = context_.create_message(logs_[number]->get_id());
      message.mutable_log()->mutable_backfill_request()->set_sequence(missing->sequence);
      context_.send(missing->source, std::move(message));
    }
  }
}

bool Backfill::are_peers_active(const pb::Membership& membership) const {
  return std::ranges::all_of(get_members(membership), [&](const NodeId& peer) {
    const auto inventory = inventories_.find(peer);
    return peer == context_.get_node_id() ||
           (inventory != inventories_.end() && inventory->second.status.active());
  });
}

bool Backfill::are_tails_equal(const pb::Membership& membership) const {
  const auto has_equal_tails = [&](const auto& entry) {
    return std::ranges::all_of(logs_, [&](const auto& log) {
      return get_position(
                 entry.second.status.logs(static_cast<int>(log->get_id().number)).tail()) ==
             log->get_records().get_tail();
    });
  };
  return are_peers_active(membership) && std::ranges::all_of(inventories_, has_equal_tails);
}

bool Backfill::is_ahead_of_full_quorum(const pb::Membership& membership) const {
  return has_quorum(membership, [&](const NodeId& peer) {
    const auto inventory = inventories_.find(peer);
    if (inventory == inventories_.end()) return false;
    const pb::ReplicaStatus& status = inventory->second.status;
    return status.active() && !status.disk_error().empty() &&
           get_position(status.logs(kFrameLog).tail()) < logs_[kFrameLog]->get_records().get_tail();
  });
}

bool Backfill::lacks_peer_frames() const {
  return std::ranges::any_of(inventories_, [&](const auto& entry) {
    const pb::ReplicaStatus& status = entry.second.status;
    return status.active() &&
           get_position(status.logs(kFrameLog).tail()) > logs_[kFrameLog]->get_records().get_tail();
  });
}

bool Backfill::is_in_progress(const pb::Membership& membership) const {
  const bool awaits_inventory =
      (!inventory_deadline_ || context_.get_time() < *inventory_deadline_) &&
      !has_member_inventories(membership);
  for (LogNumber number = kSourceLog; number < logs_.size(); ++number) {
    const RenditionStore& store = logs_[number]->get_store();
    // The log has the records of the later segments.
    const Sequence trimmed_end =
        logs_[number]->get_records().get_base().live_edge().next_sequence();
    if (!store.get_archive().is_synced_below(trimmed_end) ||
        (has_gap(store) && (awaits_inventory || has_outdated_inventory(membership, number) ||
                            find_missing(number, 0)))) {
      return true;
    }
  }
  return false;
}

bool Backfill::lacks_peer_records() const {
  return std::any_of(logs_.begin() + kSourceLog, logs_.end(), [&](const auto& log) {
    return std::ranges::any_of(inventories_, [&](const auto& entry) {
      return get_position(entry.second.status.logs(static_cast<int>(log->get_id().number)).tail()) >
             log->get_records().get_tail();
    });
  });
}

bool Backfill::is_archive_incomplete(const pb::Membership& membership) const {
  const bool has_silent_survivor =
      std::ranges::any_of(membership.survivors(), [&](const NodeId& peer) {
        return peer != context_.get_node_id() && !inventories_.contains(peer) &&
               !has_copied_peer(peer);
      });
  return lacks_peer_records() ||
         std::any_of(logs_.begin() + kSourceLog, logs_.end(), [&](const auto& log) {
           return find_missing(log->get_id().number, 0) ||
                  (has_silent_survivor &&
                   (log->get_records().get_tail().index == 0 || has_gap(log->get_store())));
         });
}

void Backfill::update_copied_peers() {
  const bool lacks_segments =
      std::any_of(logs_.begin() + kSourceLog, logs_.end(), [&](const auto& log) {
        return log->get_store().get_archive().get_unsynced_count() > 0 ||
               find_missing(log->get_id().number, 0);
      });
  if (lacks_segments || lacks_peer_records() || !environment_.wal.is_healthy()) {
    return copied_peers_.clear();
  }
  for (const auto& [peer, inventory] : inventories_) copied_peers_.insert(peer);
}

bool Backfill::has_archive_space() const {
  return environment_.disk_share.allows_backfill && environment_.disk_share.archive_copy_bytes > 0;
}

bool Backfill::is_archive_in_progress(const pb::Membership& membership) const {
  const bool awaits_inventory =
      (!inventory_deadline_ || context_.get_time() < *inventory_deadline_) &&
      std::ranges::any_of(list_assigned_nodes(membership), [&](const NodeId& peer) {
        return peer != context_.get_node_id() && !inventories_.contains(peer);
      });
  for (LogNumber number = kSourceLog; number < logs_.size(); ++number) {
    const RenditionStore& store = logs_[number]->get_store();
    const Position tail = logs_[number]->get_records().get_tail();
    if (store.get_archive().get_unsynced_count() > 0 || find_missing(number, 0) ||
        (awaits_inventory && (tail.index == 0 || has_gap(store)))) {
      return true;
    }
  }
  return lacks_peer_records();
}

bool Backfill::has_member_inventories(const pb::Membership& membership) const {
  return std::ranges::all_of(get_members(membership), [&](const NodeId& peer) {
    return peer == context_.get_node_id() || inventories_.contains(peer);
  });
}

bool Backfill::has_outdated_inventory(const pb::Membership& membership, LogNumber number) const {
  return std::ranges::any_of(inventories_, [&](const auto& entry) {
    return is_member(membership, entry.first) &&
           entry.second.status.logs(static_cast<int>(number)).commit_index() <
               logs_[number]->get_records().get_base_index();
  });
}

bool Backfill::is_complete(const pb::Membership& membership) const {
  if (!has_member_inventories(membership)) return false;
  const bool has_silent_former_member =
      std::ranges::any_of(membership.retiring_replicas(),
                          [&](const NodeId& peer) { return !inventories_.contains(peer); });
  for (LogNumber number = kSourceLog; number < logs_.size(); ++number) {
    // A former member deletes its segments after this report, and may hold the only copy of one.
    if ((has_silent_former_member || has_outdated_inventory(membership, number)) &&
        has_gap(logs_[number]->get_store())) {
      return false;
    }
    // The newest segment may still be being written, if the log holds its records.
    const RenditionStore& store = logs_[number]->get_store();
    const Sequence required_end =
        std::max(std::max<Sequence>(store.get_live_edge().next_sequence(), 1) - 1,
                 logs_[number]->get_records().get_base().live_edge().next_sequence());
    if (find_missing(number, 0) || !store.get_archive().is_synced_below(required_end)) {
      return false;
    }
  }
  return true;
}

}  // namespace vmesh::log
