#include "delivery/thumbnail/picture_reader.h"

#include <algorithm>
#include <utility>

#include "codec/placeholder_tracks.h"
#include "core/channel.h"
#include "core/merges.h"
#include "delivery/serving/responses.h"

namespace vmesh::delivery {
namespace {

// Prepends the samples of `segment` from its last keyframe on. Returns false if it has none. Of the
// newest segment, one sample is enough.
bool prepend_samples(const SegmentPointer& segment, ThumbnailJob& job) {
  const std::vector<codec::VideoSample> samples = codec::read_video_samples(segment->body());
  const auto keyframe =
      std::ranges::find_if(samples.rbegin(), samples.rend(), &codec::VideoSample::is_keyframe);
  const auto first = keyframe != samples.rend() ? std::prev(keyframe.base()) : samples.begin();
  const auto end = job.segments.empty() && !samples.empty() ? std::next(first) : samples.end();
  job.samples.insert(job.samples.begin(), first, end);
  job.segments.push_back(segment);
  return keyframe != samples.rend();
}

}  // namespace

void PictureReader::start_read(const pb::ChannelConfig& config) {
  const auto poll = [this, channel_id = config.id()] { poll_channel(channel_id); };
  Read& read = reads_.try_emplace(config.id(), context_.get_timers(), poll).first->second;
  read.first_epoch = get_first_epoch(config);
  read.start_time = context_.get_time();
  poll();
}

void PictureReader::release_channel(ChannelId channel_id) {
  segments_size_ -= reads_.at(channel_id).segments_size;
  reads_.erase(channel_id);
}

void PictureReader::handle_change(LogId log_id, const std::vector<FetchResult>& results) {
  if (!reads_.contains(log_id.channel_id)) return;
  const pb::ChannelConfig* config = check_config(log_id.channel_id);
  if (config == nullptr) return;
  Read& read = reads_.at(log_id.channel_id);
  if (!read.selection) {
    // Until the next poll, it waits for the live edge of a rendition that may be cheaper.
    if (is_confirmed(*config, read) &&
        std::ranges::count(list_live_edges(*config), &pb::LiveEdge::default_instance()) == 0) {
      select_segments(*config, read);
    }
  } else if (read.fetched_sequence && read.selection->number == log_id.number) {
    const auto result =
        std::ranges::find(results, MediaId(*read.fetched_sequence), &FetchResult::media_id);
    if (result != results.end()) add_segment(*config, read, *read.selection, result->segment);
  }
}

const pb::ChannelConfig* PictureReader::check_config(ChannelId channel_id) {
  const pb::ChannelConfig* config = context_.get_directory().find_channel(channel_id);
  if (config != nullptr && get_first_epoch(*config) == reads_.at(channel_id).first_epoch) {
    return config;
  }
  scheduler_.handle_read_error(
      channel_id, kStatusUnavailable,
      {"unavailable", "the channel was deleted or replaced during the request"});
  return nullptr;
}

void PictureReader::poll_channel(ChannelId channel_id) {
  const pb::ChannelConfig* config = check_config(channel_id);
  if (config == nullptr) return;
  Read& read = reads_.at(channel_id);
  if (is_confirmed(*config, read) && select_segments(*config, read)) return;
  const MonotonicTime now = context_.get_time();
  if (now - read.start_time > kOffAirTimeout + kPollInterval) {
    return scheduler_.handle_read_error(
        channel_id, kStatusUnavailable,
        {"unavailable", "no quorum of replicas confirmed the live edge"});
  }
  for (LogNumber number = kSourceLog; number < get_log_count(*config); ++number) {
    Stream& stream = streams_.get_stream(*config, number);
    stream.demand_live_edge();
    const ReadBarrier::Ticket ticket = stream.issue_ticket();
    if (read.ticket) continue;
    read.ticket = ticket;
    read.ticket_time = now;
  }
  read.timer.schedule(now + kPollInterval);
}

bool PictureReader::select_segments(const pb::ChannelConfig& config, Read& read) {
  const auto fail = [&](int status, const Error& error) {
    scheduler_.handle_read_error(config.id(), status, error);
    return true;
  };
  read.ticket.reset();
  const std::vector<const pb::LiveEdge*> live_edges = list_live_edges(config);
  const pb::LiveEdge& source = *live_edges.front();
  if (source.window().empty() || source.broadcast().ended()) {
    return fail(kStatusUnavailable, {"off_air", "the channel has no broadcast with a segment"});
  }
  if (!codec::has_input_video(source.window().rbegin()->media().config())) {
    return fail(kStatusNotFound, {"no_video", "the channel's last segment has only audio"});
  }
  if (!read.evidence || read.evidence->next_sequence == source.next_sequence()) {
    read.evidence = {.next_sequence = source.next_sequence(), .barrier_time = read.ticket_time};
  } else {
    read.start_time = read.evidence->barrier_time;
  }
  read.evidence->now = context_.get_time();
  read.evidence->unix_time_ms = context_.get_unix_time_ms();
  read.selection = select_picture(live_edges, *read.evidence);
  if (!read.selection) {
    if (read.ticket_time - read.start_time < kOffAirTimeout) return false;
    return fail(kStatusUnavailable,
                {"off_air", "the channel has no segment of the last {} s", kMaxSelectedAge / 1s});
  }
  read.timer.cancel();
  read.job = {.width = read.selection->width, .height = read.selection->height};
  fetch_segment(config, read, *read.selection);
  return true;
}

void PictureReader::fetch_segment(const pb::ChannelConfig& config, Read& read,
                                  const PictureSelection& selection) {
  const pb::SegmentInfo& info = selection.segments.at(read.job.segments.size());
  const MediaId media_id(info.sequence());
  read.segments_size += info.size();
  segments_size_ += info.size();
  if (segments_size_ > kMaxSegmentsSize) {
    return scheduler_.handle_read_error(
        config.id(), kStatusUnavailable,
        {"overloaded", "thumbnails need {} bytes of segments, expected at most {}", segments_size_,
         kMaxSegmentsSize});
  }
  Stream& stream = streams_.get_stream(config, selection.number);
  const SegmentPointer segment = stream.find_segment(media_id);
  if (segment || !stream.get_fetcher().start_fetch(media_id, /*is_live=*/false)) {
    return add_segment(config, read, selection, segment);
  }
  read.fetched_sequence = media_id.sequence;
}

void PictureReader::add_segment(const pb::ChannelConfig& config, Read& read,
                                const PictureSelection& selection, const SegmentPointer& segment) {
  read.fetched_sequence.reset();
  const pb::SegmentInfo& info = selection.segments.at(read.job.segments.size());
  if (!segment || segment->info().digest() != info.digest()) {
    return scheduler_.handle_read_error(
        config.id(), kStatusUnavailable,
        {"unavailable", "no replica supplied the segment with sequence={}", info.sequence()});
  }
  bool has_keyframe = false;
  try {
    has_keyframe = prepend_samples(segment, read.job);
  } catch (const Error& error) {
    return scheduler_.handle_read_error(config.id(), kStatusUnavailable,
                                        {"no_picture", "{}", error.get_message()});
  }
  if (!has_keyframe && read.job.segments.size() < selection.segments.size()) {
    return fetch_segment(config, read, selection);
  }
  if (read.job.samples.empty()) {
    return scheduler_.handle_read_error(config.id(), kStatusUnavailable,
                                        {"no_picture", "the video has paused"});
  }
  // Without a keyframe, the decoder may find a recovery point.
  scheduler_.handle_picture(config.id(), std::exchange(read.job, {}), selection.picture_time);
}

std::vector<const pb::LiveEdge*> PictureReader::list_live_edges(const pb::ChannelConfig& config) {
  std::vector<const pb::LiveEdge*> live_edges;
  for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
    const pb::LiveEdge* live_edge = streams_.get_stream(config, number).find_live_edge();
    live_edges.push_back(live_edge != nullptr ? live_edge : &pb::LiveEdge::default_instance());
  }
  return live_edges;
}

bool PictureReader::is_confirmed(const pb::ChannelConfig& config, const Read& read) {
  const Stream& source = streams_.get_stream(config, kSourceLog);
  return read.ticket && source.is_confirmed(*read.ticket) && source.find_live_edge() != nullptr;
}

}  // namespace vmesh::delivery
