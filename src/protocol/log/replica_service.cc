#include "log/replica_service.h"

#include <algorithm>
#include <functional>

#include "control/store.h"
#include "core/channel.h"
#include "core/merge_archive.h"
#include "log/disk_usage.h"

namespace vmesh::log {
namespace {

constexpr Duration kRecoveryInterval = 1s;
// A write-ahead log that no recovery has repaired for this long counts as lost at the controllers.
constexpr Duration kDiskFailureTimeout = 10s;
constexpr Duration kShareInterval = 250ms;
// A playlist's window, after which a replica's demand reflects a new bitrate.
constexpr Duration kMinShortageDuration = 12s;
constexpr std::uint64_t kRecoverySpareBytes = 1 << 20;

// True if an operator has given the name of `stored` to a later generation, in the same era of the
// store. That needs a deletion or a recovery, and a recovery lists the old id until it expires.
bool has_recreated_name(const Directory& directory, const pb::ChannelConfig& stored) {
  const auto entry = directory.get_channels().find(stored.name());
  if (entry == directory.get_channels().end()) return false;
  const pb::ChannelConfig& current = entry->second.get_message();
  const std::uint64_t version = current.identity_stamp().version();
  return current.initialized() && current.generation() > stored.generation() &&
         version > stored.version() &&
         control::get_version_era(version) == control::get_version_era(stored.version()) &&
         directory.find_channel(stored.id()) == nullptr;
}

}  // namespace

ReplicaService::ReplicaService(Context& context, const RecoveredState& recovered,
                               OrphanHandler on_orphan)
    : context_(context),
      on_orphan_(std::move(on_orphan)),
      wal_(context, recovered),
      repair_budget_(context),
      scrubber_(context, *this, [this](SegmentKey key) { return find_stored_key(key); }),
      start_time_(context.get_time()),
      snapshot_time_(start_time_ + kSnapshotDelay) {
  for (auto& [channel_id, stored] : replay_wal(recovered.wal_entries, recovered.segment_sizes)) {
    if (stored.header && !stored.header->config().name().empty()) {
      context_.get_directory().update_channel(stored.header->config());
    }
    unclaimed_[channel_id] = {std::move(stored), start_time_};
  }
}

void ReplicaService::handle_channel_change(ChannelId channel_id) {
  const pb::ChannelConfig* config = context_.get_directory().find_channel(channel_id);
  ChannelReplica* replica = find_replica(channel_id);
  const auto unclaimed = unclaimed_.find(channel_id);
  if (config == nullptr) {
    if (replica == nullptr && unclaimed == unclaimed_.end()) return;
    if (context_.get_directory().has_tombstone(channel_id)) {
      delete_data(channel_id, release_data(channel_id));
    } else if (replica != nullptr) {
      // Another id has taken the name, perhaps through an outdated record, so this one may return.
      unclaimed_[channel_id] = {release_data(channel_id), context_.get_time()};
    }
  } else if (replica != nullptr) {
    replica->handle_config(*config);
  } else if (is_assigned(config->membership(), context_.get_node_id()) ||
             // Without a header, the directory may be older than the segments.
             (unclaimed != unclaimed_.end() && unclaimed->second.stored.header)) {
    start_replica(*config, release_data(channel_id));
  }
}

void ReplicaService::start_replica(const pb::ChannelConfig& config, StoredChannel stored) {
  replicas_[config.id()] = std::make_unique<ChannelReplica>(
      context_, wal_, repair_budget_, listener_,
      std::bind_front(&ReplicaService::find_replica, this),
      std::bind_front(&ReplicaService::handle_replica_timeout, this, config.id()), config,
      std::move(stored));
  assign_disk_shares(list_disk_usages());  // Before its first frame.
}

StoredChannel ReplicaService::release_data(ChannelId channel_id) {
  copiers_.erase(channel_id);
  if (const auto replica = replicas_.extract(channel_id)) return replica.mapped()->release_data();
  if (auto unclaimed = unclaimed_.extract(channel_id)) return std::move(unclaimed.mapped().stored);
  return {};
}

StoredChannel ReplicaService::delete_data(ChannelId channel_id, const StoredChannel& stored,
                                          const pb::Merge* merge) {
  pb::WalEntry entry;
  entry.set_channel_dropped(true);
  wal_.append({channel_id, kFrameLog}, std::move(entry));
  StoredChannel kept;
  for (const auto& [number, log] : stored.logs) {
    for (const auto& [sequence, size] : log.segment_sizes) {
      if (merge != nullptr &&
          sequence < merge->logs(static_cast<int>(number)).first_renamed_sequence()) {
        kept.logs[number].segment_sizes[sequence] = size;
      } else {
        context_.emit(DeleteSegment{{{channel_id, number}, sequence}});
      }
    }
  }
  return kept;
}

void ReplicaService::advance_exclusion(ChannelId channel_id) {
  const pb::ChannelConfig& config = *context_.get_directory().find_channel(channel_id);
  const ChannelReplica& replica = *find_replica(channel_id);
  const pb::Merge* merge = replica.get_lifecycle().find_excluding_merge(config);
  if (merge == nullptr || !wal_.is_healthy()) return;
  SegmentCopier& copier =
      copiers_
          .try_emplace(channel_id, context_, replica.list_renamed_segments(*merge),
                       get_merge_archive_id(config, *merge))
          .first->second;
  copier.handle_tick();
  if (!copier.is_finished()) return;
  const StoredChannel stored = release_data(channel_id);
  stage_archive(config, *merge, stored);
  // The survivors may not have backfilled the segments before the merge.
  StoredChannel kept = delete_data(channel_id, stored, merge);
  kept.header.emplace().set_excluding_merge_number(
      stored.header.value_or(pb::ChannelHeader()).excluding_merge_number());
  // Under the merge's own membership, the only survivor with the merged tails may have been lost.
  // A replica that was not intact, or had stopped after a conflict, has no excluding_merge_number.
  if (config.membership().number() == merge->membership_number() &&
      kept.header->excluding_merge_number() == merge->number()) {
    for (auto& [number, log] : copy_merged_logs(stored, *merge)) {
      log.segment_sizes = std::move(kept.logs[number].segment_sizes);
      kept.logs[number] = std::move(log);
    }
    write_stored_channel(channel_id, kept);
  }
  start_replica(config, std::move(kept));
}

// The data stays unclaimed unless a controller decides that the merge needs its archive.
void ReplicaService::stage_archive(const pb::ChannelConfig& config, const pb::Merge& merge,
                                   StoredChannel stored) {
  const ChannelId archive_id = get_merge_archive_id(config, merge);
  if (replicas_.contains(archive_id)) return;
  pb::ChannelHeader& header = stored.header.emplace();
  header.set_intact(true);
  header.mutable_config()->set_retention_ms(config.retention_ms());
  for (auto& [number, log] : stored.logs) {
    const Sequence first_sequence = merge.logs(static_cast<int>(number)).first_renamed_sequence();
    log.segment_sizes.erase(log.segment_sizes.begin(),
                            log.segment_sizes.lower_bound(first_sequence));
  }
  write_stored_channel(archive_id, stored);
  unclaimed_[archive_id] = {std::move(stored), context_.get_time()};
}

void ReplicaService::handle_message(const NodeId& source, pb::Message message) {
  if (ChannelReplica* replica = find_replica(message.channel_id())) {
    const bool changes_estimate =
        replica->get_archives().is_recovery_archive() && message.log().has_copy_reply();
    replica->handle_message(source, std::move(message));
    if (changes_estimate) assign_disk_shares(list_disk_usages());
  }
}

void ReplicaService::handle_heartbeat(const NodeId& source, pb::Heartbeat heartbeat) {
  const MonotonicTime renewal_time = answer_heartbeat(context_, source, heartbeat);
  for (pb::Heartbeat::Lease& lease : *heartbeat.mutable_leases()) {
    if (ChannelReplica* replica = find_replica(lease.channel_id())) {
      replica->handle_heartbeat(source, renewal_time, lease);
    }
  }
  send_heartbeat_reply(context_, source, std::move(heartbeat));
}

void ReplicaService::handle_segment_stored(const SegmentStored& stored) {
  wal_.handle_segment_stored(stored);
  for (auto& [channel_id, copier] : copiers_) copier.handle_stored(stored);
  if (RenditionStore* store = find_store(stored.key.log_id)) {
    store->get_archive().handle_stored(stored);
  }
}

void ReplicaService::handle_segment_loaded(const SegmentLoaded& loaded) {
  for (auto& [channel_id, copier] : copiers_) copier.handle_loaded(loaded);
  if (ChannelReplica* replica = find_replica(loaded.key.log_id.channel_id)) {
    replica->handle_segment_loaded(loaded);
  }
}

bool ReplicaService::is_busy() const {
  return !std::ranges::all_of(replicas_, [](const auto& entry) { return entry.second->is_idle(); });
}

void ReplicaService::handle_replica_timeout(ChannelId channel_id) {
  ChannelReplica& replica = *find_replica(channel_id);
  replica.handle_tick();
  if (replica.get_lifecycle().has_expired()) {
    delete_data(channel_id, release_data(channel_id));
    handle_channel_change(channel_id);  // A node that is still a member starts with an empty disk.
  } else if (replica.get_lifecycle().is_stopped()) {
    advance_exclusion(channel_id);
  } else if (const std::optional<OrphanedFrameLog> log = replica.find_orphaned_frame_log()) {
    on_orphan_(*log);
  }
}

void ReplicaService::handle_tick() {
  if (wal_.is_healthy() || disk_budget_.is_full()) wal_usable_time_ = context_.get_time();
  maintain_wal();
  expire_unclaimed();
  if (is_busy() && share_throttle_.try_acquire(context_.get_time(), kShareInterval)) {
    assign_disk_shares(list_disk_usages());
  }
}

void ReplicaService::expire_unclaimed() {
  for (auto entry = unclaimed_.begin(); entry != unclaimed_.end();) {
    const ChannelId channel_id = entry->first;
    const auto& [stored, start_time] = (entry++)->second;
    const pb::ChannelConfig* config = stored.header
                                          ? &stored.header->config()
                                          : context_.get_directory().find_channel(channel_id);
    const Duration retention = get_replica_retention(
        context_, config == nullptr ? pb::ChannelConfig::default_instance() : *config);
    if (context_.get_time() - start_time > retention ||
        (config != nullptr && has_recreated_name(context_.get_directory(), *config))) {
      delete_data(channel_id, release_data(channel_id));
    }
  }
}

void ReplicaService::handle_disk_sample(std::uint64_t free_bytes) {
  const std::vector<DiskUsage> usages = list_disk_usages();
  disk_budget_.handle_sample(free_bytes, usages);
  assign_disk_shares(usages);
}

std::vector<DiskUsage> ReplicaService::list_disk_usages() const {
  std::vector<DiskUsage> usages;
  usages.reserve(replicas_.size());
  for (const auto& [channel_id, replica] : replicas_) usages.push_back(replica->get_disk_usage());
  return usages;
}

std::int64_t ReplicaService::estimate_resumed_demand(const ChannelReplica& replica) const {
  const pb::ChannelConfig& config = replica.get_lifecycle().get_config();
  std::int64_t demand_bytes = 0;
  for (const pb::ArchivedGeneration& archive : config.archives()) {
    std::int64_t byte_count = 0;
    for (LogId log_id{archive.id(), kSourceLog}; const RenditionStore* store = find_store(log_id);
         ++log_id.number) {
      if (log_id.number == get_log_count(config)) break;  // The archive has a longer ladder.
      byte_count += estimate_demand_bytes(config, log_id.number, store->get_live_edge());
    }
    demand_bytes = std::max(demand_bytes, byte_count);
  }
  return demand_bytes;
}

void ReplicaService::assign_disk_shares(const std::vector<DiskUsage>& usages) {
  std::vector<DiskShare> shares = disk_budget_.assign_shares(usages);
  // A recovered channel is off air while its archive is copied, and needs its space afterwards.
  std::int64_t copy_bytes = disk_budget_.get_offer().unreserved_bytes();
  auto usage = usages.begin();
  for (const auto& [channel_id, replica] : replicas_) {
    copy_bytes -=
        std::max<std::int64_t>(estimate_resumed_demand(*replica) - (usage++)->demand_bytes, 0);
  }
  auto replica = replicas_.begin();
  for (DiskShare& share : shares) {
    share.archive_copy_bytes = copy_bytes;
    (replica++)->second->set_disk_share(share);
  }
  if (disk_budget_.get_offer().unreserved_bytes() >= 0)
    sufficient_space_time_ = context_.get_time();
}

void ReplicaService::maintain_wal() {
  const MonotonicTime now = context_.get_time();
  const auto mark_rotation = [&] {
    for (const auto& [channel_id, replica] : replicas_) replica->handle_wal_rotation();
  };
  if (wal_.needs_recovery()) {
    // After a failed write or sync the file cannot be trusted, but memory has the whole state.
    std::uint64_t required_bytes = kRecoverySpareBytes;
    for (const auto& [channel_id, replica] : replicas_) required_bytes += replica->get_byte_count();
    if (disk_budget_.get_free_bytes() < required_bytes ||
        !recovery_throttle_.try_acquire(now, kRecoveryInterval)) {
      return;
    }
    wal_.begin_recovery();
    mark_rotation();
    write_snapshots();
    wal_.end_recovery();
  } else if (snapshot_time_) {
    if (now >= *snapshot_time_) write_snapshots();
  } else if (wal_.get_file_byte_count() >= context_.get_settings().wal_file_bytes) {
    wal_.rotate();
    mark_rotation();
    snapshot_time_ = now + kSnapshotDelay;
  }
}

void ReplicaService::write_snapshots() {
  for (const auto& [channel_id, replica] : replicas_) replica->write_snapshot();
  for (const auto& [channel_id, unclaimed] : unclaimed_)
    write_stored_channel(channel_id, unclaimed.stored);
  wal_.trim();
  snapshot_time_.reset();
}

void ReplicaService::write_stored_channel(ChannelId channel_id, const StoredChannel& stored) {
  if (!stored.header) return;
  pb::WalEntry entry;
  for (const auto& [number, log] : stored.logs) {
    if (log.header) {
      *entry.mutable_log_header() = *log.header;
      wal_.append({channel_id, number}, entry);
    }
    for (const auto& [index, record] : log.records) {
      *entry.mutable_record() = record;
      wal_.append({channel_id, number}, entry);
    }
  }
  *entry.mutable_channel_header() = *stored.header;
  wal_.append({channel_id, kFrameLog}, std::move(entry));
}

std::size_t ReplicaService::count_stalled_renditions() const {
  std::size_t count = 0;
  for (const auto& [channel_id, replica] : replicas_) count += replica->count_stalled_renditions();
  return count;
}

std::optional<ChannelId> ReplicaService::find_reconciling_channel() const {
  for (const auto& [channel_id, replica] : replicas_) {
    if (replica->is_recovering()) return channel_id;
  }
  return std::nullopt;
}

// Leaves lacks_space set for the largest replica at most, and for none while another one is
// leaving: the space of one may be enough for the rest.
void ReplicaService::select_replica_to_move(pb::NodeReport& report) const {
  pb::ReplicaReport* largest = nullptr;
  bool is_replica_leaving = false;
  for (pb::ReplicaReport& replica : *report.mutable_replicas()) {
    if (replica.lacks_space() &&
        (largest == nullptr || replica.demand_bytes() > largest->demand_bytes())) {
      largest = &replica;
    }
    replica.clear_lacks_space();
    is_replica_leaving |= replicas_.at(replica.channel_id())->is_leaving();
  }
  if (largest != nullptr && !is_replica_leaving &&
      context_.get_time() - sufficient_space_time_ >= kMinShortageDuration) {
    largest->set_lacks_space(true);
  }
}

void ReplicaService::fill_report(pb::NodeReport& report) const {
  for (const auto& [channel_id, replica] : replicas_) {
    pb::ReplicaReport& entry = *report.add_replicas() = replica->create_report();
    if (context_.get_time() - wal_usable_time_ >= kDiskFailureTimeout && !wal_.is_healthy()) {
      entry.clear_active();
      entry.clear_intact();
    }
    const ReplicaLifecycle& lifecycle = replica->get_lifecycle();
    const pb::Merge* merge = lifecycle.find_unverified_merge();
    if (merge == nullptr) continue;
    const auto archive = unclaimed_.find(get_merge_archive_id(lifecycle.get_config(), *merge));
    if (archive == unclaimed_.end()) {
      entry.clear_excluding_merge_number();
    } else {
      fill_merge_report(archive->second.stored, *merge, entry);
    }
  }
  select_replica_to_move(report);
  report.set_disk_free_bytes(disk_budget_.get_free_bytes());
  *report.mutable_disk_offer() = disk_budget_.get_offer();
  report.set_disk_unavailable(!wal_.is_healthy() || !wal_.describe_error().empty() ||
                              disk_budget_.is_full());
}

ChannelReplica* ReplicaService::find_replica(ChannelId channel_id) const {
  const auto replica = replicas_.find(channel_id);
  return replica == replicas_.end() ? nullptr : replica->second.get();
}

RenditionStore* ReplicaService::find_store(LogId log_id) const {
  ChannelReplica* replica = find_replica(log_id.channel_id);
  return replica == nullptr ? nullptr : replica->find_store(log_id.number);
}

std::optional<SegmentKey> ReplicaService::find_stored_key(SegmentKey lower_bound) const {
  for (auto entry = replicas_.lower_bound(lower_bound.log_id.channel_id); entry != replicas_.end();
       ++entry) {
    for (LogId log_id{entry->first, kSourceLog}; RenditionStore* store = find_store(log_id);
         ++log_id.number) {
      if (log_id < lower_bound.log_id) continue;
      const Sequence first = log_id == lower_bound.log_id ? lower_bound.sequence : Sequence{};
      if (const auto sequence = store->get_archive().find_first_from(first)) {
        return SegmentKey{log_id, *sequence};
      }
    }
  }
  return std::nullopt;
}

RenditionView ReplicaService::view_rendition(LogId log_id) const {
  ChannelReplica* replica = find_replica(log_id.channel_id);
  const RenditionStore* store = replica == nullptr ? nullptr : replica->find_store(log_id.number);
  if (store == nullptr) return {};
  RenditionView view{.edge_index = store->get_live_edge().log_index(),
                     .listing_floor = store->get_archive().get_listing_floor()};
  if (replica->is_active()) view.pending_changes = store->find_pending_changes();
  if (replica->is_active() ||
      replica->get_archives().find_ended_archive_store(log_id.number) != nullptr) {
    view.live_edge = &store->get_live_edge();
  }
  return view;
}

std::vector<SegmentPointer> ReplicaService::list_open_parts(LogId log_id) const {
  const RenditionStore* store = find_store(log_id);
  if (store == nullptr) return {};
  const ChannelReplica& replica = *find_replica(log_id.channel_id);
  if (!replica.get_archives().is_recovery_archive() && !replica.is_active()) return {};
  std::vector<SegmentPointer> parts;
  for (MediaId media_id(store->get_live_edge().next_sequence(), 0);
       const SegmentPointer part = store->find_open_part(media_id); ++media_id.part_index) {
    parts.push_back(part);
    if (!replica.get_archives().is_recovery_archive()) continue;
    // An archive publishes no live edge that would name the part.
    auto named_part = std::make_shared<pb::Segment>(*part);
    named_part->mutable_info()->set_generation(store->get_live_edge().generation());
    parts.back() = std::move(named_part);
  }
  return parts;
}

const pb::Incarnations& ReplicaService::get_incarnations(ChannelId channel_id) const {
  const ChannelReplica* replica = find_replica(channel_id);
  // Without replicas no incarnation is renewed, and a final live edge needs none.
  return replica == nullptr || replica->get_archives().is_recovery_archive()
             ? pb::Incarnations::default_instance()
             : replica->get_incarnations();
}

void ReplicaService::read_segment(SegmentKey key,
                                  std::function<void(const SegmentRead&)> callback) {
  RenditionStore* store = find_store(key.log_id);
  if (store == nullptr) return callback({});
  store->get_archive().read(key.sequence, std::move(callback));
}

}  // namespace vmesh::log
