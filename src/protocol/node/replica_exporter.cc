#include "node/replica_exporter.h"

#include <algorithm>
#include <functional>

#include "core/channel.h"
#include "core/defects.h"
#include "log/incarnations.h"

namespace vmesh::node {
namespace {

constexpr Duration kRefreshInterval = 250ms;

bool are_equal(const pb::Incarnations& left, const pb::Incarnations& right) {
  return left.by_node_size() == right.by_node_size() &&
         std::ranges::all_of(left.by_node(), [&](const auto& entry) {
           return log::get_incarnation(right, entry.first) == entry.second;
         });
}

}  // namespace

ReplicaExporter::ReplicaExporter(Context& context, log::ReplicaService& replicas,
                                 UpdatePublisher& publisher)
    : context_(context), replicas_(replicas), publisher_(publisher) {
  replicas_.set_listener(
      {.on_live_edge = std::bind_front(&ReplicaExporter::publish_live_edge, this),
       .on_chunks = std::bind_front(&ReplicaExporter::publish_chunks, this),
       .get_audience = std::bind_front(&ReplicaExporter::get_audience, this)});
}

void ReplicaExporter::start_export(ChannelId channel_id) {
  channels_[channel_id] = {};
  changed_channels_.insert(channel_id);
}

void ReplicaExporter::handle_status(const DeliveryStatus& status) {
  std::erase_if(channels_,
                [&](const auto& entry) { return !status.audiences.contains(entry.first); });
  for (auto& [channel_id, channel] : channels_) channel.audiences = status.audiences.at(channel_id);
}

void ReplicaExporter::handle_audience(const AudienceGained& gain) {
  const auto channel = channels_.find(gain.channel_id);
  if (channel != channels_.end()) channel->second.audiences = gain.audiences;
}

void ReplicaExporter::handle_read(const ReadRequest& request) {
  replicas_.read_segment(request.key,
                         [this, request_id = request.request_id](const log::SegmentRead& result) {
                           publisher_.publish_urgently(ReadResponse{request_id, result});
                         });
}

void ReplicaExporter::handle_channel_change(ChannelId channel_id) {
  const auto channel = channels_.find(channel_id);
  if (channel == channels_.end()) return;
  channel->second.needs_full_state = true;
  changed_channels_.insert(channel_id);
}

void ReplicaExporter::mark_changed(ChannelId channel_id) {
  if (channels_.contains(channel_id)) changed_channels_.insert(channel_id);
}

void ReplicaExporter::publish_changes() {
  if (refresh_throttle_.try_acquire(context_.get_time(), kRefreshInterval)) refresh_channels();
  for (const ChannelId channel_id : std::exchange(changed_channels_, {})) {
    const auto channel = channels_.find(channel_id);
    if (channel != channels_.end()) publish_state(channel_id, channel->second);
  }
}

std::uint32_t ReplicaExporter::get_audience(LogId log_id) const {
  const auto channel = channels_.find(log_id.channel_id);
  if (channel == channels_.end()) return 0;
  const auto audience = channel->second.audiences.find(log_id.number);
  return audience == channel->second.audiences.end() ? 0 : audience->second;
}

void ReplicaExporter::publish_live_edge(LogId log_id, const pb::LiveEdge& live_edge,
                                        const SegmentPointer& segment) {
  const auto channel = channels_.find(log_id.channel_id);
  if (channel == channels_.end()) return;
  ExportedRendition& rendition = channel->second.renditions[log_id.number];
  rendition.state.live_edge = std::make_shared<const pb::LiveEdge>(live_edge);
  rendition.edge_index = live_edge.log_index();
  rendition.chunk_size = 0;
  rendition.has_new_edge = true;
  publisher_.publish_urgently(LiveEdgeAdvanced{log_id, rendition.state.live_edge, segment,
                                               replicas_.view_rendition(log_id).listing_floor});
  changed_channels_.insert(log_id.channel_id);
}

void ReplicaExporter::publish_chunks(LogId log_id, const PartialSegment& partial) {
  const auto channel = channels_.find(log_id.channel_id);
  if (channel == channels_.end()) return;
  std::size_t& chunk_size = channel->second.renditions[log_id.number].chunk_size;
  const std::size_t size = partial.get_size();
  if (size < chunk_size + context_.get_settings().min_chunk_push_bytes) return;
  publisher_.publish_urgently(
      ChunksCommitted{log_id, partial.sequence, chunk_size, partial.copy_from(chunk_size)});
  chunk_size = size;
}

void ReplicaExporter::publish_state(ChannelId channel_id, ExportedChannel& channel) {
  const bool is_full = std::exchange(channel.needs_full_state, false);
  const pb::Incarnations& incarnations = replicas_.get_incarnations(channel_id);
  bool has_changed = is_full || !are_equal(channel.incarnations, incarnations);
  if (has_changed) channel.incarnations = incarnations;
  bool completes_barriers = false;
  const pb::ChannelConfig* config = context_.get_directory().find_channel(channel_id);
  if (config == nullptr) channel.renditions.clear();
  for (LogNumber number = kSourceLog; config != nullptr && number < get_log_count(*config);
       ++number) {
    ExportedRendition& rendition = channel.renditions[number];
    const log::PendingChanges previous = rendition.state.pending_changes;
    has_changed |= update_rendition({channel_id, number}, rendition, is_full);
    completes_barriers |= previous.first_index != 0 &&
                          previous.first_index != rendition.state.pending_changes.first_index;
  }
  if (!has_changed) return;
  ReplicaState state{channel_id, std::exchange(channel.is_new, false), channel.incarnations};
  for (const auto& [number, rendition] : channel.renditions) {
    state.renditions.emplace(number, rendition.state);
  }
  if (is_full || completes_barriers) return publisher_.publish_urgently(std::move(state));
  publisher_.publish_lazily(std::move(state));
}

bool ReplicaExporter::update_rendition(LogId log_id, ExportedRendition& rendition,
                                       bool replaces_edge) {
  log::RenditionView view = replicas_.view_rendition(log_id);
  if (has_defect("unconfirmed_live_edge")) view.pending_changes = {};
  RenditionState& state = rendition.state;
  replaces_edge |= view.edge_index != rendition.edge_index ||
                   (view.live_edge == nullptr) != (state.live_edge == nullptr);
  if (replaces_edge) {
    state.live_edge =
        view.live_edge == nullptr ? nullptr : std::make_shared<const pb::LiveEdge>(*view.live_edge);
    rendition.edge_index = view.edge_index;
    rendition.chunk_size = 0;
  }
  bool has_changed = std::exchange(rendition.has_new_edge, false) || replaces_edge;
  if (has_changed) state.open_parts = replicas_.list_open_parts(log_id);
  has_changed |= std::exchange(state.listing_floor, view.listing_floor) != view.listing_floor;
  has_changed |= std::exchange(state.pending_changes, view.pending_changes) != view.pending_changes;
  return has_changed;
}

void ReplicaExporter::refresh_channels() {
  if (publisher_.is_receiver_stalled()) {
    for (const auto& [channel_id, channel] : std::exchange(channels_, {})) {
      publisher_.publish_urgently(MirrorExpired{channel_id});
    }
  }
  for (const auto& [channel_id, channel] : channels_) {
    if (!changed_channels_.insert(channel_id).second) continue;
    for (const auto& [number, rendition] : channel.renditions) {
      const LogId log_id{channel_id, number};
      if (replicas_.view_rendition(log_id).pending_changes.last_index >
              rendition.state.pending_changes.last_index &&
          !has_defect("unconfirmed_live_edge")) {
        context_.report({.severity = Severity::kWarning,
                         .name = "invariant_violated",
                         .log_id = log_id,
                         .detail = "the replica accepted a record without mark_changed"});
      }
    }
  }
}

}  // namespace vmesh::node
