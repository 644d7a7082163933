#include "control/store_index.h"

#include <algorithm>

namespace vmesh::control {
namespace {

template <typename Key>
void set_member(std::set<Key>& set, const Key& key, bool is_member) {
  if (is_member) {
    set.insert(key);
  } else {
    set.erase(key);
  }
}

void set_member(StoreIndex::RecordsByName& records, const pb::ChannelRecord& record,
                bool is_member) {
  if (is_member) {
    records[record.config().name()] = &record;
  } else {
    records.erase(record.config().name());
  }
}

bool is_moving(const pb::ChannelConfig& config) {
  return !config.membership().retiring_replicas().empty() || !config.archives().empty() ||
         std::ranges::any_of(config.renditions(), &pb::RenditionConfig::has_handover);
}

}  // namespace

void StoreIndex::update_node(const pb::NodeRecord& record) {
  const pb::NodeInfo& info = record.info();
  set_member(suspected_ids_, info.id(), record.suspected());
  const std::string previous = std::exchange(node_cabinets_[info.id()], info.cabinet());
  if (const auto cabinet = cabinets_.find(previous); cabinet != cabinets_.end()) {
    cabinet->second.erase(info.id());
    if (cabinet->second.empty()) cabinets_.erase(cabinet);
  }
  cabinets_[info.cabinet()].insert(info.id());
}

void StoreIndex::update_channel(const StoreMirror::Entry<pb::ChannelRecord>& entry,
                                MonotonicTime now) {
  const pb::ChannelConfig& config = entry.record.config();
  const ChannelId id = config.id();
  if (const auto previous = ids_.find(&entry);
      previous != ids_.end() && (config.deleted() || previous->second != id)) {
    channels_.erase({get_shard(previous->second), previous->second});
    on_air_ids_.erase(previous->second);
    moving_ids_.erase(previous->second);
    ids_.erase(previous);
  }
  set_member(live_channels_, entry.record, entry.record.live());
  set_member(suspended_channels_, entry.record, config.suspended());
  if (config.deleted()) return;
  ids_[&entry] = id;
  Channel& channel = channels_[{get_shard(id), id}];
  if (channel.entry == nullptr || channel.membership_number != config.membership().number()) {
    channel.membership_number = config.membership().number();
    channel.membership_time = now;
  }
  channel.entry = &entry;
  if (!on_air_ids_.contains(id)) channel.on_air_time = now;
  set_member(on_air_ids_, id, entry.record.on_air());
  set_member(moving_ids_, id, is_moving(config));
  changed_ids_.insert(id);
}

const StoreIndex::Channel* StoreIndex::find_channel(ChannelId channel_id) const {
  const auto channel = channels_.find({get_shard(channel_id), channel_id});
  return channel == channels_.end() ? nullptr : &channel->second;
}

std::vector<const StoreIndex::Channel*> StoreIndex::list_owned_channels(
    const FleetMonitor& monitor, Cursor& cursor, std::size_t max_count) const {
  std::vector<const Channel*> channels;
  auto channel = channels_.lower_bound(cursor);
  while (channel != channels_.end() && channels.size() < max_count) {
    const std::size_t shard = channel->first.first;
    if (monitor.owns_shard(shard)) {
      channels.push_back(&channel->second);
      ++channel;
    } else {
      channel = channels_.lower_bound({shard + 1, 0});
    }
  }
  if (channel != channels_.end()) {
    cursor = channel->first;
  } else {
    cursor = channels.size() < max_count ? Cursor() : Cursor(kShardCount, 0);
  }
  return channels;
}

}  // namespace vmesh::control
