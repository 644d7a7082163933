#include "runtime/context.h"

#include <fmt/core.h>

#include "core/channel.h"
#include "runtime/payload_field.h"

namespace vmesh {
namespace {

constexpr Duration kConnectingDuration = 750ms;

}  // namespace

std::int64_t Context::get_unix_time_ms() const {
  const auto& [sample_time, unix_time_ms] = wall_clock_sample_;
  return unix_time_ms == 0 ? 0 : unix_time_ms + (now_ - sample_time) / 1ms;
}

bool Context::is_draining() const {
  const pb::NodeInfo* self = directory_.find_node(get_node_id());
  return is_stopping_ || (self != nullptr && self->lifecycle() != pb::LIFECYCLE_ACTIVE);
}

LinkEstimate Context::get_link(const NodeId& peer) const {
  const LinkEstimate link = link_source_(peer);
  if (peer != get_node_id()) return link;
  return {.round_trip = {},
          .round_trip_variation = {},
          .processing_delay = link.processing_delay,
          .congestion_delay = link.congestion_delay,
          .peer_congestion_delay = link.congestion_delay,
          .waits = link.waits,
          .last_ack_time = now_};
}

void Context::update_saturation() {
  const LinkEstimate link = get_link(get_node_id());
  const Duration delay = link.processing_delay;
  queue_meter_.add_sample(now_, link.waits);
  const bool was_saturated = is_saturated();
  saturation_detector_.add_sample(delay, now_);
  host_delay_.add_sample(delay, now_);
  if (is_saturated() == was_saturated) return;
  report({.severity = was_saturated ? Severity::kInfo : Severity::kWarning,
          .name = was_saturated ? "cpu_saturation_ended" : "cpu_saturated",
          .detail = fmt::format("processing_delay_ms={}", delay / 1ms)});
}

void Context::record_handshake(const NodeId& peer) {
  std::erase_if(handshake_times_,
                [&](const auto& entry) { return now_ - entry.second >= kConnectingDuration; });
  handshake_times_[peer] = now_;
}

bool Context::is_connecting(const NodeId& peer) const {
  const auto entry = handshake_times_.find(peer);
  return entry != handshake_times_.end() && now_ - entry->second < kConnectingDuration;
}

pb::Message Context::create_message(LogId log_id) const {
  pb::Message message;
  message.set_channel_id(log_id.channel_id);
  message.set_log_number(log_id.number);
  if (const pb::ChannelConfig* config = directory_.find_channel(log_id.channel_id)) {
    message.set_config_version(config->version());
    message.set_membership_number(config->membership().number());
  }
  return message;
}

std::vector<Effect> Context::take_effects() {
  liveness_sessions_.flush_sessions();
  piggyback_queue_.attach_messages();
  return std::exchange(effects_, {});
}

std::vector<Effect> Context::drain_effects(const std::function<void(pb::Message)>& handle_message) {
  std::vector<Effect> effects;
  for (std::vector<Effect> batch = take_effects(); !batch.empty(); batch = take_effects()) {
    for (Effect& effect : batch) {
      auto* send = std::get_if<SendMessage>(&effect);
      if (send != nullptr && send->destination == get_node_id()) {
        inline_payload(*send);
        handle_message(std::move(send->message));
      } else {
        effects.push_back(std::move(effect));
      }
    }
  }
  return effects;
}

void Context::apply_directory_changes(const std::function<void(ChannelId)>& handle_change) {
  for (const NodeId& node_id : directory_.take_changed_nodes()) {
    if (const pb::NodeInfo* node = directory_.find_node(node_id)) emit(UpdatePeer{*node});
    directory_.release_node(node_id);
  }
  for (const ChannelId channel_id : directory_.take_changed_channels()) {
    handle_change(channel_id);
    directory_.release_channel(channel_id);  // Most changes concern other nodes.
  }
}

void Context::report(Event event) {
  if (const pb::ChannelConfig* config = directory_.find_channel(event.log_id.channel_id)) {
    event.channel = config->name();
    if (event.log_id.number != kFrameLog) {
      event.rendition = get_rendition(*config, event.log_id.number).name();
    }
  }
  emit(std::move(event));
}

}  // namespace vmesh
