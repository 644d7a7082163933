#include "delivery/relay/stream_table.h"

#include "core/merges.h"

namespace vmesh::delivery {
namespace {

// A joining player starts at the third newest segment, which is at most 6 s old, and so is cached.
constexpr Duration kCacheIdleTimeout = 8s;

}  // namespace

const Route& StreamTable::get_route(const pb::ChannelConfig& config) {
  return get_channel(config).route;
}

Stream& StreamTable::get_stream(const pb::ChannelConfig& config, LogNumber number) {
  Channel& channel = get_channel(config);
  return channel.streams
      .try_emplace(number, context_, cache_, sender_, LogId{config.id(), number}, channel.route)
      .first->second;
}

Stream* StreamTable::find_stream(LogId log_id) {
  const pb::ChannelConfig* config = context_.get_directory().find_channel(log_id.channel_id);
  if (config == nullptr || !channels_.contains(log_id.channel_id)) return nullptr;
  auto& streams = get_channel(*config).streams;
  const auto entry = streams.find(log_id.number);
  return entry == streams.end() ? nullptr : &entry->second;
}

std::vector<LogId> StreamTable::get_log_ids() const {
  std::vector<LogId> log_ids;
  for (const auto& [channel_id, channel] : channels_) {
    for (const auto& [number, stream] : channel.streams) log_ids.push_back(stream.get_log_id());
  }
  return log_ids;
}

void StreamTable::remove_expired() {
  for (auto& [channel_id, channel] : channels_) {
    const bool deleted = context_.get_directory().find_channel(channel_id) == nullptr;
    for (auto entry = channel.streams.begin(); entry != channel.streams.end();) {
      Stream& stream = entry->second;
      stream.refresh_subscribers();
      if (stream.has_demand() && !deleted) {
        ++entry;
        continue;
      }
      stream.close();
      entry = channel.streams.erase(entry);
    }
  }
  std::erase_if(channels_, [](const auto& entry) { return entry.second.streams.empty(); });
  cache_.remove_unused_since(context_.get_time() - kCacheIdleTimeout);
}

StreamTable::Channel& StreamTable::get_channel(const pb::ChannelConfig& config) {
  const Directory& directory = context_.get_directory();
  const auto [entry, inserted] = channels_.try_emplace(config.id());
  Channel& channel = entry->second;
  if (!inserted && channel.config_version == config.version() &&
      channel.node_change_count == directory.get_node_change_count()) {
    return channel;
  }
  if (channel.first_epoch != get_first_epoch(config)) {
    // The logs of a new generation start again at index 1, and a merge may replace their suffixes.
    for (auto& [number, stream] : channel.streams) stream.close();
    channel.streams.clear();
    channel.first_epoch = get_first_epoch(config);
  }
  channel.config_version = config.version();
  channel.node_change_count = directory.get_node_change_count();
  channel.route = compute_route(directory, config, context_.get_settings().self);
  for (auto& [number, stream] : channel.streams) stream.set_route(channel.route);
  return channel;
}

}  // namespace vmesh::delivery
