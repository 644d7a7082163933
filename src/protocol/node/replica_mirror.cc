#include "node/replica_mirror.h"

#include <algorithm>

namespace vmesh::node {
namespace {

// Exceeds the lifetime of a subscription that is not renewed.
constexpr Duration kMirrorLifetime = 15s;
constexpr Duration kConfirmationTimeout = 2s;
constexpr Duration kReadTimeout = 10s;
constexpr Duration kAudienceInterval = 200ms;        // That of the statuses.
constexpr std::size_t kMaxConfirmationCount = 4096;  // Of one rendition.
constexpr std::size_t kMaxActionCount = 4096;
constexpr std::size_t kMaxReadCount = 1024;

}  // namespace

bool ReplicaMirror::use_channel(ChannelId channel_id) const {
  const auto channel = channels_.find(channel_id);
  if (channel == channels_.end()) return false;
  channel->second.use_time = context_.get_time();
  return channel->second.state.has_value();
}

void ReplicaMirror::start_mirror(ChannelId channel_id, std::function<void()> action) {
  if (action_count_ >= kMaxActionCount) return;
  const auto [channel, is_new] = channels_.try_emplace(channel_id);
  if (is_new) requests_.push_request(StartMirror{channel_id});
  channel->second.use_time = context_.get_time();
  channel->second.actions.push_back(std::move(action));
  ++action_count_;
}

void ReplicaMirror::observe_request(ChannelId channel_id,
                                    const std::function<void()>& handle_request) {
  const auto is_idle = [](const auto& entry) {
    return entry.second.live_edge && entry.second.live_edge->idleness() == pb::IDLENESS_ON_AIR;
  };
  Channel* channel = find_channel(channel_id);
  if (channel == nullptr || std::ranges::none_of(channel->state->renditions, is_idle)) {
    return handle_request();
  }
  const auto previous_audiences = get_audiences(channel_id, *channel);
  handle_request();
  AudienceGained gain{channel_id, get_audiences(channel_id, *channel)};
  const auto is_new = [&](const auto& entry) {
    return entry.second > 0 && previous_audiences.at(entry.first) == 0;
  };
  if (std::ranges::any_of(gain.audiences, is_new) &&
      requests_.get_request_count() < kMaxReadCount &&
      channel->audience_throttle.try_acquire(context_.get_time(), kAudienceInterval)) {
    requests_.push_request(std::move(gain));
  }
}

void ReplicaMirror::apply_update(ReplicaState update) {
  const auto channel = channels_.find(update.channel_id);
  // The states of an earlier mirror may still arrive, and the log core has ended that one.
  if (channel == channels_.end() || !(channel->second.state || update.is_first)) return;
  updated_channels_.insert(update.channel_id);
  channel->second.state = std::move(update);
}

void ReplicaMirror::apply_update(const LiveEdgeAdvanced& update) {
  Channel* channel = find_channel(update.log_id.channel_id);
  if (channel == nullptr) return;
  RenditionState& rendition = channel->state->renditions[update.log_id.number];
  rendition.live_edge = update.live_edge;
  rendition.listing_floor = update.listing_floor;
  channel->chunks.erase(update.log_id.number);
  const MonotonicTime use_time = channel->use_time;
  listener_.on_live_edge(update.log_id, *update.live_edge, update.segment);
  channel->use_time = use_time;  // A broadcast is no demand.
}

void ReplicaMirror::apply_update(ChunksCommitted update) {
  Channel* channel = find_channel(update.log_id.channel_id);
  if (channel == nullptr) return;
  std::string& bytes = channel->chunks[update.log_id.number];
  if (update.offset == 0) {
    bytes = std::move(update.payload);
  } else if (update.offset == bytes.size()) {
    bytes += update.payload;
  } else {
    return;
  }
  listener_.on_chunks(update.log_id, {update.sequence, {bytes}});
}

void ReplicaMirror::apply_update(MirrorExpired update) {
  Channel* channel = find_channel(update.channel_id);
  if (channel == nullptr) return;
  // Subscribers remain, and expect the next segments.
  *channel = {.actions = std::move(channel->actions), .use_time = channel->use_time};
  requests_.push_request(StartMirror{update.channel_id});
}

void ReplicaMirror::apply_update(const ReadResponse& update) {
  if (const auto read = reads_.extract(update.request_id)) read.mapped().callback(update.result);
}

void ReplicaMirror::finish_batch() {
  for (const ChannelId channel_id : std::exchange(updated_channels_, {})) {
    Channel* channel = find_channel(channel_id);
    if (channel == nullptr) continue;
    complete_confirmations(*channel);
    action_count_ -= channel->actions.size();
    for (const auto& action : std::exchange(channel->actions, {})) action();
  }
}

void ReplicaMirror::complete_confirmations(Channel& channel) {
  for (auto& [number, confirmations] : channel.confirmations) {
    const RenditionState& rendition = channel.state->renditions[number];
    if (!rendition.live_edge) confirmations.clear();
    const LogIndex first_index = rendition.pending_changes.first_index;
    while (!confirmations.empty() &&
           (first_index == 0 || first_index > confirmations.front().last_index)) {
      const Confirmation confirmation = std::move(confirmations.front());
      confirmations.pop_front();
      if (context_.get_time() < confirmation.deadline) confirmation.callback(*rendition.live_edge);
    }
  }
}

void ReplicaMirror::remove_expired() {
  const MonotonicTime now = context_.get_time();
  std::erase_if(channels_, [&](const auto& entry) {
    return entry.second.state && now - entry.second.use_time >= kMirrorLifetime;
  });
  for (auto& [channel_id, channel] : channels_) {
    for (auto& [number, confirmations] : channel.confirmations) {
      while (!confirmations.empty() && confirmations.front().deadline <= now) {
        confirmations.pop_front();
      }
    }
  }
  std::erase_if(reads_, [&](const auto& entry) { return entry.second.deadline <= now; });
}

void ReplicaMirror::fill_status(DeliveryStatus& status) const {
  for (const auto& [channel_id, channel] : channels_) {
    status.audiences[channel_id] = get_audiences(channel_id, channel);
  }
}

std::map<LogNumber, std::uint32_t> ReplicaMirror::get_audiences(ChannelId channel_id,
                                                                const Channel& channel) const {
  std::map<LogNumber, std::uint32_t> audiences;
  if (!channel.state) return audiences;
  for (const auto& [number, rendition] : channel.state->renditions) {
    audiences[number] = listener_.get_audience({channel_id, number});
  }
  return audiences;
}

const pb::LiveEdge* ReplicaMirror::find_live_edge(LogId log_id) const {
  const RenditionState* rendition = find_rendition(log_id);
  return rendition == nullptr ? nullptr : rendition->live_edge.get();
}

void ReplicaMirror::confirm_live_edge(LogId log_id,
                                      std::function<void(const pb::LiveEdge&)> callback) {
  const RenditionState* rendition = find_rendition(log_id);
  if (rendition == nullptr || !rendition->live_edge) return;
  if (rendition->pending_changes.first_index == 0) return callback(*rendition->live_edge);
  auto& confirmations = channels_.at(log_id.channel_id).confirmations[log_id.number];
  if (confirmations.size() >= kMaxConfirmationCount) return;
  confirmations.push_back({rendition->pending_changes.last_index,
                           context_.get_time() + kConfirmationTimeout, std::move(callback)});
}

Sequence ReplicaMirror::get_listing_floor(LogId log_id) const {
  const RenditionState* rendition = find_rendition(log_id);
  return rendition == nullptr ? Sequence{} : rendition->listing_floor;
}

pb::Incarnations ReplicaMirror::get_incarnations(ChannelId channel_id) const {
  return use_channel(channel_id) ? channels_.at(channel_id).state->incarnations
                                 : pb::Incarnations();
}

SegmentPointer ReplicaMirror::find_open_part(LogId log_id, MediaId media_id) const {
  const RenditionState* rendition = find_rendition(log_id);
  if (rendition == nullptr || media_id.part_index >= rendition->open_parts.size()) return nullptr;
  const SegmentPointer& part = rendition->open_parts[media_id.part_index];
  return part->info().sequence() == media_id.sequence ? part : nullptr;
}

void ReplicaMirror::read_segment(SegmentKey key,
                                 std::function<void(const log::SegmentRead&)> callback) {
  if (reads_.size() >= kMaxReadCount || requests_.get_request_count() >= kMaxReadCount) {
    return callback({});
  }
  reads_[next_request_id_] = {context_.get_time() + kReadTimeout, std::move(callback)};
  requests_.push_request(ReadRequest{next_request_id_++, key});
}

ReplicaMirror::Channel* ReplicaMirror::find_channel(ChannelId channel_id) {
  const auto channel = channels_.find(channel_id);
  return channel == channels_.end() || !channel->second.state ? nullptr : &channel->second;
}

const RenditionState* ReplicaMirror::find_rendition(LogId log_id) const {
  if (!use_channel(log_id.channel_id)) return nullptr;
  const auto& renditions = channels_.at(log_id.channel_id).state->renditions;
  const auto rendition = renditions.find(log_id.number);
  return rendition == renditions.end() ? nullptr : &rendition->second;
}

}  // namespace vmesh::node
