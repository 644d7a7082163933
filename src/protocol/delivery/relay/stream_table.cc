#include "delivery/relay/stream_table.h"

#include <algorithm>

#include "core/merge_archive.h"
#include "core/merges.h"
#include "delivery/relay/messages.h"

namespace vmesh::delivery {
namespace {

// A joining player starts at the third newest segment, which is at most 6 s old, and so is cached.
constexpr Duration kCacheIdleTimeout = 8s;

// It has the id of the channel before its recovery, but no replicas, and so no live edge.
bool is_recovery_archive(const pb::ChannelConfig& config) {
  return config.membership().replicas().empty() && !is_merge_archive(config);
}

}  // namespace

StreamTable::StreamTable(Context& context, SegmentSender& sender, ChannelRelay::Listener listener)
    : context_(context),
      cache_(context.get_settings().cache_bytes),
      budget_(context),
      resources_{context, cache_, sender, budget_},
      listener_(std::move(listener)),
      update_timer_(context.get_timers(), [this] { run_updates(); }) {}

const Route& StreamTable::get_route(const pb::ChannelConfig& config) {
  return get_channel(config).route;
}

Stream& StreamTable::get_stream(const pb::ChannelConfig& config, LogNumber number) {
  return get_channel(config).relay->get_stream(number);
}

Stream* StreamTable::find_stream(LogId log_id) {
  ChannelRelay* relay = find_relay(log_id.channel_id);
  return relay == nullptr ? nullptr : relay->find_stream(log_id.number);
}

bool StreamTable::is_carried(ChannelId channel_id) const {
  const auto entry = channels_.find(channel_id);
  return entry != channels_.end() && entry->second.relay->count_subscribed_renditions() > 0;
}

bool StreamTable::could_form_cycle(const NodeId& source, const pb::ChannelConfig& config,
                                   Tier sender_tier) {
  if (sender_tier == pb::DeliveryMessage::TIER_LEAF) {
    const ChannelRelay* relay = find_relay(config.id());
    return relay == nullptr || relay->get_stream_count() == 0 || relay->has_feeder();
  }
  const Route& route = get_route(config);
  // The sender may know that the first relay is suppressed. Without a relay of another cabinet
  // among its sources, the second can take that position.
  const bool replaces_first_relay = sender_tier == pb::DeliveryMessage::TIER_FIRST_RELAY &&
                                    route.tier == pb::DeliveryMessage::TIER_SECOND_RELAY &&
                                    std::ranges::all_of(route.sources, [](const Source& upstream) {
                                      return upstream.is_local || upstream.is_origin;
                                    });
  const Tier tier = replaces_first_relay ? sender_tier : route.tier;
  if (tier != sender_tier) return tier > sender_tier;
  // A node that this directory lacks is no source of this node.
  const pb::NodeInfo* sender = context_.get_directory().find_node(source);
  return sender != nullptr &&
         !precedes_cabinet(config.id(), context_.get_settings().self.cabinet(), sender->cabinet());
}

void StreamTable::handle_message(const NodeId& source, const pb::ChannelConfig& config,
                                 pb::Message message) {
  if (is_demand(message.delivery())) {
    return get_channel(config).relay->handle_message(source, std::move(message));
  }
  // A sender that has not learned of a merge may offer output that the merge has replaced.
  if (message.membership_number() < get_last_merge(config).membership_number()) return;
  // No barrier could replace a live edge from before a recovery, which may lack saved segments.
  if (is_recovery_archive(config)) {
    pb::DeliveryMessage& body = *message.mutable_delivery();
    if (body.has_push() || body.has_barrier_reply()) return;
    if (body.has_notice()) body.mutable_notice()->clear_renditions();
  }
  if (ChannelRelay* relay = find_relay(config.id()))
    relay->handle_message(source, std::move(message));
}

void StreamTable::run_updates() {
  while (!changed_channels_.empty()) {
    const ChannelId channel_id = *changed_channels_.begin();
    ChannelRelay* relay = find_relay(channel_id);
    changed_channels_.erase(channel_id);
    if (relay != nullptr) relay->update(listener_);
  }
  update_timer_.cancel();
}

void StreamTable::remove_expired() {
  std::size_t stream_count = 0;
  for (auto entry = channels_.begin(); entry != channels_.end();) {
    ChannelRelay* relay = find_relay(entry->first);
    if (relay != nullptr) relay->remove_expired();
    if (relay != nullptr && relay->get_stream_count() > 0) {
      stream_count += relay->get_stream_count();
      ++entry;
    } else {
      entry->second.relay->close();
      entry = channels_.erase(entry);
    }
  }
  budget_.set_stream_count(stream_count);
  cache_.remove_unused_since(context_.get_time() - kCacheIdleTimeout);
}

std::size_t StreamTable::count_subscribed_renditions() const {
  std::size_t count = 0;
  for (const auto& [channel_id, channel] : channels_)
    count += channel.relay->count_subscribed_renditions();
  return count;
}

StreamTable::Channel& StreamTable::get_channel(const pb::ChannelConfig& config) {
  const Directory& directory = context_.get_directory();
  const auto [entry, inserted] = channels_.try_emplace(config.id());
  Channel& channel = entry->second;
  if (!inserted && channel.config_version == config.version() &&
      channel.node_change_count == directory.get_node_change_count()) {
    return channel;
  }
  if (inserted || channel.first_epoch != get_first_epoch(config) ||
      channel.is_recovery_archive != is_recovery_archive(config)) {
    // The logs of a new generation start again at index 1, and a merge may replace their suffixes.
    if (!inserted) channel.relay->close();
    channel.relay = std::make_unique<ChannelRelay>(
        resources_, config, [this, channel_id = config.id()] { request_update(channel_id); });
    channel.first_epoch = get_first_epoch(config);
    channel.is_recovery_archive = is_recovery_archive(config);
  }
  channel.config_version = config.version();
  channel.node_change_count = directory.get_node_change_count();
  channel.route = compute_route(directory, config, context_.get_settings());
  channel.relay->set_route(channel.route);
  return channel;
}

ChannelRelay* StreamTable::find_relay(ChannelId channel_id) {
  if (!channels_.contains(channel_id)) return nullptr;
  const pb::ChannelConfig* config = context_.get_directory().find_channel(channel_id);
  return config == nullptr ? nullptr : get_channel(*config).relay.get();
}

void StreamTable::request_update(ChannelId channel_id) {
  changed_channels_.insert(channel_id);
  update_timer_.schedule_by(context_.get_time());
}

}  // namespace vmesh::delivery
