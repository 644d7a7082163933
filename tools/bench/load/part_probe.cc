#include "part_probe.h"

namespace vmesh::bench {
namespace {

constexpr Seconds kTimeout = 0.3;
constexpr Seconds kRetryDelay = 0.05;

}  // namespace

PartProbe::PartProbe(const Context& context, const ChannelPlan& channel, const Probe& probe)
    : context_(context),
      channel_(channel),
      probe_(probe),
      client_(context.loop, context.plan.source_address),
      retry_timer_(context.loop, [this] { send_next_request(); }),
      node_(&context.select_random_node()) {
  retry_timer_.schedule_at(channel.broadcasts.front().start_s);
}

Url PartProbe::get_playlist_url() const {
  return create_channel_url(*node_, channel_, stream_->rendition + "/playlist.m3u8", "");
}

void PartProbe::send_next_request() {
  if (std::exchange(stream_, &probe_.get_stream()) != &probe_.get_stream()) playlist_ = nullptr;
  if (!playlist_) {
    return client_.fetch({.url = get_playlist_url(), .timeout = kSegmentDuration},
                         std::bind_front(&PartProbe::handle_playlist, this));
  }
  if (const auto next = playlist_->parts.lower_bound(next_part_); next != playlist_->parts.end()) {
    return client_.fetch(
        {.url = get_playlist_url().resolve_reference(next->second.uri), .timeout = kTimeout},
        std::bind_front(&PartProbe::handle_part, this, next->first, next->second.duration));
  }
  const auto [sequence, index] = playlist_->get_end_part();
  client_.fetch({.url = get_playlist_url().add_blocking_part(sequence, index),
                 .timeout = kTimeout,
                 .blocking_wait = playlist_->part_target},
                std::bind_front(&PartProbe::handle_playlist, this));
}

void PartProbe::handle_playlist(const HttpResponse& response) {
  if (response.status != 200) return change_node(response);
  // After a redirect, the segment probe soon leads to the new name.
  if (&context_.history.get_answering_stream(*stream_, response) != stream_) {
    return change_node(response);
  }
  playlist_ = context_.history.record_playlist(*stream_, response, playlist_.get());
  retry_timer_.schedule_after(playlist_ && !playlist_->has_ended ? 0 : kSegmentDuration);
}

void PartProbe::handle_part(PartId part, Seconds duration, const HttpResponse& response) {
  if (response.status != 200) {
    context_.history.record_failure("probe", "part", *stream_, part.first, response);
    if (response.status == 404) next_part_ = {part.first + 1, 0};  // A rename abandoned it.
    return change_node(response);
  }
  context_.history.record_part(*stream_, part, response);
  context_.history.write_record("part", {{"channel", stream_->channel},
                                         {"rendition", stream_->rendition},
                                         {"sequence", part.first},
                                         {"index", part.second},
                                         {"frame_hashes", hash_frame_records(response.body)}});
  fetched_duration_ = duration + (part.second == 0 ? 0 : fetched_duration_);
  const Seconds end_offset = static_cast<double>(part.first) * kSegmentDuration + fetched_duration_;
  if (const std::optional<Seconds> due_time = find_send_time(channel_, end_offset)) {
    context_.history.record_response_time("part_delay", context_.loop.get_time() - *due_time);
  }
  next_part_ = {part.first, part.second + 1};
  send_next_request();
}

void PartProbe::change_node(const HttpResponse& response) {
  node_ = &context_.select_random_node(response.url.endpoint.host);
  retry_timer_.schedule_after(kRetryDelay);
}

}  // namespace vmesh::bench
