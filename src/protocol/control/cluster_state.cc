#include "control/cluster_state.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "control/store_import.h"
#include "core/channel.h"

namespace vmesh::control {

namespace {

// The candidates of a new channel have nothing to do until it is initialized.
std::set<NodeId> get_notified_nodes(const pb::ChannelConfig& config) {
  if (config.initialized() || !config.archives().empty()) return get_role_nodes(config);
  return {config.membership().replicas().begin(), config.membership().replicas().end()};
}

}  // namespace

std::set<NodeId> get_role_nodes(const pb::ChannelConfig& config) {
  const pb::Membership& membership = config.membership();
  std::set<NodeId> node_ids(membership.replicas().begin(), membership.replicas().end());
  node_ids.insert(membership.next_replicas().begin(), membership.next_replicas().end());
  node_ids.insert(membership.retiring_replicas().begin(), membership.retiring_replicas().end());
  for (const pb::ArchivedGeneration& archive : config.archives()) {
    const auto& holders = archive.membership().retiring_replicas();
    node_ids.insert(holders.begin(), holders.end());
  }
  for (const pb::RenditionConfig& rendition : config.renditions()) {
    node_ids.insert(rendition.candidates().begin(), rendition.candidates().end());
  }
  return node_ids;
}

LoadModel& ClusterState::get_load_model() {
  std::set<NodeId> node_ids = monitor_.take_changed_nodes();
  for (const auto& [node_id, reservation] : released_reservations_) {
    if (reservation.release_time < monitor_.get_node_state(node_id).report_time) {
      node_ids.insert(node_id);
    }
  }
  for (const NodeId& node_id : node_ids) update_model_node(mirror_.find_node(node_id)->record);
  return model_;
}

std::vector<const StoreIndex::Channel*> ClusterState::list_owned_channels() const {
  StoreIndex::Cursor cursor;
  return index_.list_owned_channels(monitor_, cursor, std::numeric_limits<std::size_t>::max());
}

void ClusterState::update_model_node(const pb::NodeRecord& record) {
  const pb::NodeInfo& info = record.info();
  NodeHealth health = record.down() ? NodeHealth::kDown : NodeHealth::kSilent;
  if (monitor_.is_up(info.id())) {
    health = info.suppressed() ? NodeHealth::kSuppressed : NodeHealth::kHealthy;
  }
  const bool is_leaving = info.lifecycle() >= pb::LIFECYCLE_REMOVING;  // It gets no replica.
  const FleetMonitor::NodeState& state = monitor_.get_node_state(info.id());
  const pb::NodeSummary& summary = state.summary;
  model_.set_node(info, health, is_leaving || summary.disk_unavailable(), summary.process_token(),
                  compute_disk_offer(info.id()));
  model_.set_slow(info.id(), state.is_slow, state.needs_evacuation);
}

pb::DiskOffer ClusterState::compute_disk_offer(const NodeId& node_id) {
  const FleetMonitor::NodeState& state = monitor_.get_node_state(node_id);
  pb::DiskOffer offer = state.summary.disk_offer();
  for (auto [entry, end] = released_reservations_.equal_range(node_id); entry != end;) {
    if (entry->second.release_time < state.report_time) {
      entry = released_reservations_.erase(entry);
      continue;
    }
    offer.set_spare_bytes(offer.spare_bytes() - entry->second.byte_count);
    offer.set_unreserved_bytes(offer.unreserved_bytes() - entry->second.byte_count);
    ++entry;
  }
  return offer;
}

void ClusterState::update_model_channel(const pb::ChannelRecord& record) {
  model_.set_channel(record);
  const auto& node_ids = record.backfilling_replicas();
  const Reservation previous = std::exchange(
      reservations_[record.config().name()],
      {{node_ids.begin(), node_ids.end()}, static_cast<std::int64_t>(record.repair_bytes())});
  if (node_ids.empty()) reservations_.erase(record.config().name());
  for (const NodeId& node_id : previous.node_ids) {
    const auto* node = mirror_.find_node(node_id);
    if (node == nullptr || contains_node(node_ids, node_id)) continue;
    released_reservations_.emplace(node_id,
                                   ReleasedReservation{previous.byte_count, context_.get_time()});
    update_model_node(node->record);
  }
}

void ClusterState::apply_store_changes() {
  const StoreMirror::Changes changes = mirror_.take_changes();
  for (const NodeId& controller_id : changes.controllers) {
    context_.emit(UpdatePeer{mirror_.get_controllers().at(controller_id).record});
  }
  for (const NodeId& node_id : changes.nodes) {
    const pb::NodeRecord& record = mirror_.find_node(node_id)->record;
    if (has_loaded_ && model_.find_node(node_id) == nullptr) monitor_.handle_registration(node_id);
    context_.emit(UpdatePeer{record.info()});
    index_.update_node(record);
    update_model_node(record);
  }
  for (const std::string& name : changes.channels) apply_channel_change(name);
  has_loaded_ = mirror_.get_revision() != 0;
}

void ClusterState::apply_channel_change(const std::string& name) {
  const auto entry = mirror_.get_channels().find(name);
  if (entry == mirror_.get_channels().end()) return model_.remove_channel(name);
  update_model_channel(entry->second.record);
  index_.update_channel(entry->second, context_.get_time());
  const pb::ChannelConfig& config = entry->second.record.config();
  required_key_set_version_ = std::max(required_key_set_version_, config.key_set_version());
  context_.get_tombstones().add_tombstone(config);
  if (context_.get_tombstones().find_tombstone(config) != nullptr) revived_names_.insert(name);
}

Duration ClusterState::get_membership_age(ChannelId channel_id) const {
  const StoreIndex::Channel* channel = index_.find_channel(channel_id);
  return channel == nullptr ? Duration::zero() : context_.get_time() - channel->membership_time;
}

void ClusterState::write_channel(const pb::ChannelRecord& record, RepairStep step) {
  const std::string& name = record.config().name();
  std::set<NodeId> destinations = get_notified_nodes(record.config());
  if (const pb::ChannelRecord* previous = mirror_.find_channel(name)) {
    destinations.merge(get_notified_nodes(previous->config()));
  }
  update_model_channel(record);
  mirror_.write_channel(
      record, [this, name, destinations = std::move(destinations), step = std::move(step)] {
        const pb::ChannelConfig& config = mirror_.find_channel(name)->config();
        context_.emit(Event{
            .name = step.name, .log_id = {config.id()}, .channel = name, .detail = step.detail});
        push_channel(config, destinations);
      });
}

void ClusterState::write_node(pb::NodeRecord record, RepairStep step) {
  Event event{.severity = step.name == "node_down" ? Severity::kWarning : Severity::kInfo,
              .name = step.name,
              .detail = std::move(step.detail)};
  mirror_.write_node(std::move(record), [this, event = std::move(event)] { context_.emit(event); });
}

void ClusterState::restore_node(const pb::NodeRecord& record) {
  mirror_.import_node(record, [this, node_id = record.info().id()] {
    context_.emit(Event{.name = "node_restored", .detail = "node=" + node_id});
  });
}

void ClusterState::restore_channel(const pb::ChannelRecord& record) {
  mirror_.import_channel(record, [this, name = record.config().name()] {
    const pb::ChannelConfig& config = mirror_.find_channel(name)->config();
    context_.emit(Event{.name = "channel_restored", .log_id = {config.id()}, .channel = name});
    push_channel(config, get_role_nodes(config));
  });
}

void ClusterState::restore_tombstones() {
  std::erase_if(revived_names_, [&](const std::string& name) {
    const pb::ChannelRecord* stored = mirror_.find_channel(name);
    const pb::ChannelConfig* tombstone =
        stored == nullptr ? nullptr : context_.get_tombstones().find_tombstone(stored->config());
    if (tombstone == nullptr) return true;
    if (mirror_.can_write_channel(name)) restore_channel(create_merged_record(*tombstone, mirror_));
    return false;
  });
}

void ClusterState::maintain_playback_records() {
  constexpr std::size_t kMaxErasedPageCount = 64;
  const bool lacks_keys = required_key_set_version_ > mirror_.get_playback_keys().version();
  if ((!lacks_keys && mirror_.get_orphan_page_ids().empty()) || !mirror_.is_verified() ||
      !playback_throttle_.try_acquire(context_.get_time(), 1s) || get_min_new_generation() != 0) {
    return;
  }
  if (lacks_keys && required_key_set_version_ <= mirror_.get_version()) {
    mirror_.write_playback_keys(mirror_.get_playback_keys());
  }
  std::size_t erased_count = 0;
  for (const PageId page_id : mirror_.get_orphan_page_ids()) {
    if (monitor_.get_channel_owner(page_id) != context_.get_id()) continue;
    mirror_.erase_page(page_id);
    if (++erased_count == kMaxErasedPageCount) break;
  }
}

bool ClusterState::has_uploaded(const NodeId& node_id) const {
  return monitor_.get_node_state(node_id).summary.store_era() == mirror_.get_era();
}

bool ClusterState::has_enough_uploads() {
  // A node that has uploaded stays so, unless its disk is replaced, and then it knows nothing.
  const std::uint64_t change_count = mirror_.get_node_change_count();
  if (uploaded_change_count_ == change_count) return true;
  std::set<std::string_view> absent_cabinets;
  for (const auto& [node_id, node] : mirror_.get_nodes()) {
    if (node.record.info().lifecycle() == pb::LIFECYCLE_REMOVED || has_uploaded(node_id)) continue;
    absent_cabinets.insert(node.record.info().cabinet());
    if (absent_cabinets.size() == kSyncCabinetCount) return false;
  }
  uploaded_change_count_ = change_count;
  return true;
}

std::uint32_t ClusterState::get_min_new_generation() {
  constexpr std::uint32_t kGenerationsPerEra = 2000;
  const StoreEra era = mirror_.get_era();
  if (era == 0 || has_enough_uploads()) return 0;
  // The random part separates two eras with one count, of which neither knew the other.
  return get_era_count(era) * kGenerationsPerEra + era % (kGenerationsPerEra / 2);
}

bool ClusterState::has_role(const NodeId& node_id) const {
  const LoadModel::Node* node = model_.find_node(node_id);
  if (node != nullptr &&
      node->replica_count + node->standby_count + node->loads[Basis::kAll].primary_load > 0) {
    return true;
  }
  const auto* stored = mirror_.find_node(node_id);
  const bool is_lost =
      stored != nullptr && stored->record.down() &&
      get_down_duration(stored->record, context_.get_time() - stored->update_time) >=
          context_.get_settings().replica_timeout;
  // A survivor of a recovery is needed until release_archive_holder, or until the archive expires.
  const auto holds_archive = [&](const pb::ArchivedGeneration& archive) {
    const pb::Membership& holders = archive.membership();
    return contains_node(is_lost ? holders.survivors() : holders.retiring_replicas(), node_id);
  };
  // The model omits the nodes that only keep segments.
  return std::ranges::any_of(index_.get_moving_ids(), [&](ChannelId channel_id) {
    const pb::ChannelConfig& config = index_.find_channel(channel_id)->entry->record.config();
    return contains_node(config.membership().retiring_replicas(), node_id) ||
           std::ranges::any_of(config.archives(), holds_archive);
  });
}

bool ClusterState::is_controller_removed(const pb::NodeInfo& controller) const {
  const auto entry = index_.get_cabinets().find(controller.cabinet());
  return !monitor_.is_controller_up(controller.id()) && entry != index_.get_cabinets().end() &&
         std::ranges::all_of(entry->second, [&](const NodeId& node_id) {
           return mirror_.find_node(node_id)->record.info().lifecycle() == pb::LIFECYCLE_REMOVED;
         });
}

void ClusterState::write_tombstone(const pb::ChannelConfig& config, RepairStep step) {
  pb::ChannelRecord record;
  pb::ChannelConfig& tombstone = *record.mutable_config();
  tombstone.set_id(config.id());
  tombstone.set_name(config.name());
  tombstone.set_generation(config.generation());
  tombstone.set_initialized(config.initialized());
  tombstone.set_deleted(true);
  write_channel(record, std::move(step));
}

pb::DirectoryEntries ClusterState::create_entries(const pb::ChannelConfig& config) const {
  pb::DirectoryEntries entries;
  *entries.add_channels() = config;
  entries.set_protocol_level(mirror_.get_protocol_level());
  for (const NodeId& node_id : get_role_nodes(config)) {
    if (const auto* node = mirror_.find_node(node_id)) *entries.add_nodes() = node->record.info();
  }
  return entries;
}

void ClusterState::push_channel(const pb::ChannelConfig& config,
                                const std::set<NodeId>& destinations) {
  pb::ControlMessage message;
  *message.mutable_push() = create_entries(config);
  for (const NodeId& node_id : destinations) {
    const auto* node = mirror_.find_node(node_id);
    if (node != nullptr && !node->record.down()) context_.send(node_id, message);
  }
}

}  // namespace vmesh::control
