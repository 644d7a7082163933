#include "viewer.h"

#include <cmath>

namespace vmesh::bench {
namespace {

constexpr Seconds kMaxBuffered = 30;
// HLS lets a server hold a blocking reload for three target durations.
constexpr Seconds kMaxBlockingWait = 3 * kSegmentDuration;
// A viewer of a new broadcast buffers at most this much media before it starts playback.
constexpr Seconds kMaxWarmup = 10;
constexpr Seconds kMaxRewind = 590;
// How often a viewer looks for the return of its preferred rendition.
constexpr Seconds kRejoinInterval = 5;
constexpr Seconds kJoinLimit = 2;
constexpr int kFastSegmentsBeforeStepUp = 3;

std::int64_t count_segments(Seconds duration) {
  return std::max<std::int64_t>(1, std::llround(std::ceil(duration / kSegmentDuration)));
}

}  // namespace

Viewer::Viewer(const Context& context, Popularity& popularity, const AudiencePlan& audience)
    : context_(context),
      popularity_(popularity),
      audience_(audience),
      group_(context.plan.viewer_groups[audience.group_index]),
      client_(context.loop, context.plan.source_address, group_.downlink_kbps * 125),
      session_timer_(context.loop, [this] { handle_session_timer(); }),
      request_timer_(context.loop, [this] { send_next_request(); }),
      leave_time_(std::min(context.plan.duration_s,
                           context.loop.draw_uniform(audience.leave_s[0], audience.leave_s[1]))) {
  if (group_.uses_steering) {
    steering_ = std::make_unique<SteeringClient>(
        context, group_,
        SteeringClient::Callbacks{std::bind_front(&Viewer::get_pathway, this),
                                  std::bind_front(&Viewer::apply_steering, this)});
  }
  session_timer_.schedule_at(context.loop.draw_uniform(audience.join_s[0], audience.join_s[1]));
}

void Viewer::apply_fault(const ClientFaultPlan& fault) {
  if (!is_in_session_) return;
  if (fault.channel_index >= 0 && channel_ != &context_.plan.channels[fault.channel_index]) return;
  if (fault.mode == "delay") {
    delay_fault_ = &fault;
    return;
  }
  fault.mode == "silent" ? client_.get_connection().abandon() : client_.get_connection().reset();
  client_.cancel();
  request_timer_.schedule_at(fault.until_s);
}

void Viewer::record_interval() {
  if (!is_in_session_) return;
  ++context_.history.get_experience(group_.group).viewer_count;
  update_experience();
}

void Viewer::update_experience() {
  playback_.advance_to(context_.loop.get_time(), context_.history.get_experience(group_.group));
}

void Viewer::handle_session_timer() {
  if (is_in_session_) end_session();
  if (context_.loop.get_time() >= leave_time_) return;
  channel_ == nullptr ? plan_session() : start_session();
}

void Viewer::plan_session() {
  EventLoop& loop = context_.loop;
  const ChannelPlan* channel = audience_.channel_index < 0
                                   ? popularity_.draw_channel()
                                   : &context_.plan.channels[audience_.channel_index];
  const auto* on_air = channel ? find_on_air_interval(*channel, loop.get_time()) : nullptr;
  if (on_air == nullptr) return session_timer_.schedule_after(loop.draw_uniform(0.1, 0.5));

  behind_live_ = loop.draw_uniform(group_.behind_live_s[0], group_.behind_live_s[1]);
  const auto warmup_count = static_cast<double>(count_segments(std::min(behind_live_, kMaxWarmup)));
  const Seconds phase = loop.draw_uniform(0, kSegmentDuration);
  earliest_play_time_ = (*on_air)[0] + warmup_count * kSegmentDuration + phase;
  const Seconds start_time = std::max((*on_air)[0] + kSegmentDuration + phase, loop.get_time());
  session_end_time_ = std::min((*on_air)[1], leave_time_);
  if (start_time >= session_end_time_) return session_timer_.schedule_at(session_end_time_);
  if (group_.mean_session_s > 0 && audience_.channel_index < 0) {
    std::exponential_distribution<Seconds> length(1 / group_.mean_session_s);
    session_end_time_ = std::min(session_end_time_, start_time + length(loop.get_random()));
  }
  channel_ = channel;
  session_timer_.schedule_at(start_time);
}

void Viewer::start_session() {
  const std::size_t rendition_count = channel_->rendition_names.size();
  std::discrete_distribution<std::size_t> preference(group_.rendition_weights.begin(),
                                                     group_.rendition_weights.end());
  preferred_index_ = std::min(preference(context_.loop.get_random()), rendition_count - 1);
  rendition_index_ = preferred_index_;
  attempt_time_ = context_.loop.get_time();
  playback_ = Playback(attempt_time_, static_cast<double>(channel_->bitrates_bps[preferred_index_]),
                       earliest_play_time_);
  renditions_.assign(rendition_count, {});
  is_in_session_ = needs_join_ = true;
  was_refused_ = false;
  start_segment(-1);
  preroll_ = 0;
  reload_time_ = 0;
  ++context_.history.get_experience(group_.group).session_count;
  session_timer_.schedule_at(session_end_time_);
  send_next_request();
}

void Viewer::end_session() {
  update_experience();
  if (!playback_.has_started() && !was_refused_) {
    context_.history.record_startup(group_.group, false, context_.loop.get_time() - attempt_time_);
  }
  client_.cancel();
  if (steering_) steering_->stop_polling();
  request_timer_.cancel();
  variants_.clear();
  channel_ = nullptr;
  is_in_session_ = false;
}

void Viewer::continue_at(Seconds time) {
  const Seconds now = context_.loop.get_time();
  if (delay_fault_ != nullptr && now < delay_fault_->until_s) {
    time = std::max(time, now) + delay_fault_->delay_s;
  }
  time > now ? request_timer_.schedule_at(time) : send_next_request();
}

void Viewer::send_next_request() {
  const Seconds now = context_.loop.get_time();
  const bool is_preference_withdrawn = renditions_[preferred_index_].stream == nullptr;
  if (needs_join_ || renditions_[rendition_index_].stream == nullptr ||
      (is_preference_withdrawn && now > join_time_ + kRejoinInterval)) {
    return request_join();
  }
  const auto& playlist = renditions_[rendition_index_].playlist;
  if (playlist && request_part(*playlist)) return;
  if (playlist && next_sequence_ >= 0 && next_sequence_ < playlist->get_end_sequence()) {
    return request_segment();
  }
  if (playlist && now < reload_time_) return request_timer_.schedule_at(reload_time_);
  if (playlist && playlist->has_ended) {
    reload_time_ = now + kSegmentDuration / 2;
    return request_join();
  }
  request_playlist();
}

void Viewer::request_join() {
  // The query of a variant shows that the viewer is admitted already.
  const std::string query = variants_.empty() ? "" : variants_.front().url.query;
  const NodePlan& node = context_.select_random_node(failed_host_);
  join_time_ = context_.loop.get_time();
  if (attempt_time_ == kNever) attempt_time_ = join_time_;
  Url url = create_channel_url(node, *channel_, "index.m3u8", query);
  if (group_.uses_https) url.endpoint = {node.host, node.https_port, true};
  client_.fetch({.url = std::move(url), .timeout = get_timeout()},
                [this](HttpResponse& response) { handle_join(response); });
}

void Viewer::handle_join(const HttpResponse& response) {
  record_response_time("join", response.status, response.start_time);
  if (response.status != 200) return handle_failure("join", response);
  Experience& experience = context_.history.get_experience(group_.group);
  ++experience.served_join_count;
  if (context_.loop.get_time() > response.start_time + kJoinLimit) ++experience.late_join_count;
  const std::vector<RenditionState> previous =
      std::exchange(renditions_, std::vector<RenditionState>(renditions_.size()));
  variants_.clear();
  const auto& names = channel_->rendition_names;
  MultivariantPlaylist playlist = parse_multivariant_playlist(response.body, response.url);
  for (Variant& variant : playlist.variants) {
    const Url& url = variant.url;
    const auto index = static_cast<std::size_t>(
        std::ranges::find(names, get_base_name(url.get_directory_name())) - names.begin());
    if (index == names.size()) continue;
    Stream& stream = context_.history.get_stream(channel_->name, url.get_directory_name());
    renditions_[index] = {&stream,
                          previous[index].stream == &stream ? previous[index].playlist : nullptr};
    variant.rendition_index = index;
    variants_.push_back(std::move(variant));
  }
  needs_join_ = false;
  variant_offset_ = 0;
  failure_count_ = 0;
  select_rendition(rendition_index_);
  if (steering_ && playlist.steering_url && !variants_.empty()) {
    listed_variants_ = variants_;
    steering_->start_polling(*channel_, std::move(*playlist.steering_url));
  } else if (steering_) {
    steering_->stop_polling();
  }
  continue_at(renditions_[rendition_index_].stream ? 0 : join_time_ + kSegmentDuration / 2);
}

void Viewer::apply_steering(const SteeringManifest& manifest) {
  std::vector<Variant> variants = steer_variants(listed_variants_, manifest);
  for (const Variant& listed : listed_variants_) {
    if (std::ranges::count(variants, listed.rendition_index, &Variant::rendition_index) == 0)
      return;
  }
  variants_ = std::move(variants);
  variant_offset_ = 0;
}

void Viewer::request_playlist() {
  HttpRequest request{.url = select_variant().url, .timeout = get_timeout()};
  const auto& playlist = renditions_[rendition_index_].playlist;
  std::int64_t sequence = -1;
  if (group_.is_blocking && (playlist || next_sequence_ >= 0)) {
    sequence = std::max(next_sequence_, playlist ? playlist->get_end_sequence() : 0);
    const PartId part = std::max(PartId(next_sequence_, next_part_index_),
                                 playlist ? playlist->get_end_part() : PartId());
    request.url = channel_->low_latency ? request.url.add_blocking_part(part.first, part.second)
                                        : request.url.add_blocking_sequence(sequence);
    const bool has_parts = playlist && playlist->part_target > 0;
    request.blocking_wait = has_parts ? 3 * playlist->part_target : kMaxBlockingWait;
  }
  client_.fetch(std::move(request), [this, sequence](HttpResponse& response) {
    record_reload_time(sequence, response);
    handle_playlist(response);
  });
}

// A blocking reload of `sequence` is timed from when that segment is due. PartProbe times parts.
void Viewer::record_reload_time(std::int64_t sequence, const HttpResponse& response) {
  if (sequence < 0) return record_response_time("playlist", response.status, response.start_time);
  const auto due_time =
      find_send_time(*channel_, static_cast<double>(sequence + 1) * kSegmentDuration);
  if (!due_time || channel_->low_latency) return;
  record_response_time("blocking_reload", response.status,
                       std::max(response.start_time, *due_time));
}

void Viewer::record_response_time(const std::string& request, int status, Seconds start_time) {
  context_.history.record_response_time(request, context_.loop.get_time() - start_time);
  if (status != 200) return;
  context_.history.record_response_time(request + "_arrival",
                                        client_.get_connection().get_arrival_time() - start_time);
}

void Viewer::handle_playlist(const HttpResponse& response) {
  if (response.status != 200) return handle_failure("playlist", response);
  RenditionState& state = renditions_[rendition_index_];
  Stream& stream = context_.history.get_answering_stream(*state.stream, response);
  auto playlist = context_.history.record_playlist(stream, response, state.playlist.get());
  if (!playlist) return continue_at(context_.loop.get_time() + kSegmentDuration / 2);
  if (std::exchange(state.stream, &stream) != &stream) state.playlist = nullptr;
  const std::int64_t end_sequence = playlist->get_end_sequence();
  const bool has_advanced =
      !state.playlist || playlist->get_end_part() > state.playlist->get_end_part();
  // A rendition that returned under a new name has nothing before its first listed segment.
  const bool is_new_name = state.stream->rendition != channel_->rendition_names[rendition_index_];
  const std::int64_t first_sequence = is_new_name ? playlist->first_sequence : 0;
  if (next_sequence_ < 0 && !playlist->entries.empty()) {
    next_sequence_ =
        std::max(first_sequence, end_sequence - count_segments(std::min(behind_live_, kMaxRewind)));
    if (group_.is_blocking && playlist->part_target > 0) {
      // A player with parts starts inside a segment, and decodes from its keyframe.
      const Seconds open_duration =
          static_cast<double>(playlist->open_part_count) * playlist->part_target;
      preroll_ =
          std::max(0.0, static_cast<double>(end_sequence - next_sequence_) * kSegmentDuration +
                            open_duration - behind_live_);
    }
  }
  if (!state.playlist && next_sequence_ >= 0) skip_to(first_sequence);
  state.playlist = std::move(playlist);
  failure_count_ = 0;
  // RFC 8216, section 6.3.4: one target duration after a change, else half of one.
  const Seconds poll_interval = has_advanced ? kSegmentDuration : kSegmentDuration / 2;
  const Seconds blocking_interval = has_advanced ? 0 : group_.retry_s;
  reload_time_ = response.start_time + (group_.is_blocking ? blocking_interval : poll_interval);
  continue_at(0);
}

void Viewer::request_segment() {
  const MediaPlaylist& playlist = *renditions_[rendition_index_].playlist;
  client_.fetch({.url = playlist.get_segment_url(select_base_url(), next_sequence_),
                 .keeps_body = false,
                 .timeout = get_timeout()},
                [this](HttpResponse& response) { handle_segment(response); });
}

void Viewer::handle_segment(const HttpResponse& response) {
  record_response_time("segment", response.status, response.start_time);
  if (response.status != 200) return handle_failure("segment", response);
  const Seconds now = context_.loop.get_time();
  const RenditionState& state = renditions_[rendition_index_];
  context_.history.record_segment(*state.stream, next_sequence_, response);
  const std::int64_t offset = next_sequence_ - state.playlist->first_sequence;
  add_to_playback((offset >= 0 ? state.playlist->entries[offset].duration : kSegmentDuration) -
                  fetched_duration_);
  start_segment(next_sequence_ + 1);
  if (group_.abr) adapt_rendition(response, kSegmentDuration);
  continue_at(now + playback_.get_buffered() - kMaxBuffered);
}

bool Viewer::request_part(const MediaPlaylist& playlist) {
  if (next_part_index_ > 0 && playlist.parts.contains({next_sequence_, next_part_index_ - 1}) &&
      playlist.is_final_part({next_sequence_, next_part_index_ - 1})) {
    start_segment(next_sequence_ + 1);
  }
  const auto part = playlist.parts.find({next_sequence_, next_part_index_});
  if (!group_.is_blocking || part == playlist.parts.end() ||
      (next_part_index_ == 0 && next_sequence_ < playlist.get_end_sequence())) {
    return false;
  }
  client_.fetch({.url = select_base_url().resolve_reference(part->second.uri),
                 .keeps_body = false,
                 .timeout = get_timeout()},
                std::bind_front(&Viewer::handle_part, this, part->second.duration));
  return true;
}

void Viewer::handle_part(Seconds duration, const HttpResponse& response) {
  record_response_time("part", response.status, response.start_time);
  if (response.status != 200) return handle_failure("part", response);
  const RenditionState& state = renditions_[rendition_index_];
  const PartId part(next_sequence_, next_part_index_++);
  context_.history.record_part(*state.stream, part, response);
  fetched_duration_ += duration;
  add_to_playback(duration);
  if (group_.abr && state.playlist->is_final_part(part)) {
    start_segment(next_sequence_ + 1);
    adapt_rendition(response, state.playlist->part_target);
  }
  continue_at(0);
}

void Viewer::add_to_playback(Seconds duration) {
  failure_count_ = 0;
  Experience& experience = context_.history.get_experience(group_.group);
  ++experience.fetch_count;
  experience.fetched_bitrate_pct +=
      100 * channel_->bitrates_bps[rendition_index_] / channel_->bitrates_bps[preferred_index_];
  const Seconds skipped = std::min(duration, preroll_);
  preroll_ -= skipped;
  if (duration <= skipped) return;
  update_experience();
  if (!playback_.has_started()) {
    const Seconds now = context_.loop.get_time();
    context_.history.record_startup(group_.group, true, now - std::min(attempt_time_, now));
  }
  playback_.add_segment(duration - skipped,
                        static_cast<double>(channel_->bitrates_bps[rendition_index_]));
}

void Viewer::handle_failure(std::string_view request, const HttpResponse& response) {
  const bool is_join = request == "join";
  const Stream& stream = is_join ? context_.history.get_stream(channel_->name, "")
                                 : *renditions_[rendition_index_].stream;
  const bool is_rejoin = is_join && playback_.has_started();
  context_.history.record_failure(group_.group, is_rejoin ? "rejoin" : request, stream,
                                  request == "segment" || request == "part" ? next_sequence_ : -1,
                                  response);
  failed_host_ = response.url.endpoint.host;
  if (is_join && response.status == 503) {
    if (!std::exchange(was_refused_, true)) {
      ++context_.history.get_experience(group_.group).refused_session_count;
    }
    // An admitted viewer needs no join: it keeps its variants.
    needs_join_ = !playback_.has_started();
    if (needs_join_) attempt_time_ = kNever;
    if (is_rejoin) {
      failure_count_ = 0;
      return continue_at(context_.loop.get_time() + group_.retry_s);
    }
  }
  if (!is_join && response.status == 503) handle_refusal(request);
  if (request == "segment" && response.status == 410) skip_to(next_sequence_ + 1);

  // The first failure moves to the redundant variant at once. The second asks for new variants.
  if (!is_join) ++variant_offset_;
  if (!is_join && ++failure_count_ == 1) return continue_at(0);
  needs_join_ = needs_join_ || !is_join;
  const Seconds retry_after = group_.obeys_retry_after ? response.retry_after : 0;
  continue_at(context_.loop.get_time() + std::max(group_.retry_s, retry_after));
}

// Steps down from a refused rendition. A live viewer that has fallen into refused history skips it.
void Viewer::handle_refusal(std::string_view request) {
  const auto& playlist = renditions_[rendition_index_].playlist;
  if (request == "playlist") {
    select_rendition(std::min(rendition_index_ + 1, renditions_.size() - 1));
  } else if (behind_live_ <= kMaxWarmup && failure_count_ > 0) {
    skip_to(std::max(next_sequence_ + 1, playlist->get_end_sequence() - 3));
  }
}

void Viewer::skip_to(std::int64_t sequence) {
  if (sequence <= next_sequence_) return;
  if (playback_.has_started()) {
    context_.history.get_experience(group_.group).stalled_s +=
        static_cast<double>(sequence - next_sequence_) * kSegmentDuration;
  }
  start_segment(sequence);
}

void Viewer::start_segment(std::int64_t sequence) {
  next_sequence_ = sequence;
  next_part_index_ = 0;
  fetched_duration_ = 0;
}

void Viewer::adapt_rendition(const HttpResponse& response, Seconds duration) {
  const Seconds fetch_duration = context_.loop.get_time() - response.start_time;
  const auto& bitrates = channel_->bitrates_bps;
  if (fetch_duration > 0.8 * duration) {
    fast_segment_count_ = 0;
    return select_rendition(std::min(rendition_index_ + 1, renditions_.size() - 1));
  }
  if (rendition_index_ <= preferred_index_) {
    if (renditions_[preferred_index_].stream != nullptr) rendition_index_ = preferred_index_;
    return;
  }
  const double throughput_bps = static_cast<double>(response.body_size) * 8 / fetch_duration;
  const bool is_fast = throughput_bps > 1.5 * static_cast<double>(bitrates[rendition_index_ - 1]);
  fast_segment_count_ = is_fast ? fast_segment_count_ + 1 : 0;
  if (fast_segment_count_ < kFastSegmentsBeforeStepUp) return;
  fast_segment_count_ = 0;
  select_rendition(rendition_index_ - 1);
}

void Viewer::select_rendition(std::size_t index) {
  if (!group_.abr) return;
  for (std::size_t candidate = index; candidate < renditions_.size(); ++candidate) {
    if (renditions_[candidate].stream == nullptr) continue;
    rendition_index_ = candidate;
    return;
  }
  for (std::size_t candidate = 0; candidate < index; ++candidate) {
    if (renditions_[candidate].stream != nullptr) rendition_index_ = candidate;
  }
}

const Variant& Viewer::select_variant() {
  if (group_.routes_per_request && failure_count_ == 0) {
    variant_offset_ = context_.loop.draw_index(static_cast<std::size_t>(
        std::ranges::count(variants_, rendition_index_, &Variant::rendition_index)));
  }
  return get_variant(rendition_index_);
}

Url Viewer::select_base_url() {
  return select_variant().url.replace_directory_name(
      renditions_[rendition_index_].stream->rendition);
}

const Variant& Viewer::get_variant(std::size_t index) const {
  const auto count =
      static_cast<std::size_t>(std::ranges::count(variants_, index, &Variant::rendition_index));
  std::size_t remaining = variant_offset_ % count;
  return *std::ranges::find_if(variants_, [&](const Variant& variant) {
    return variant.rendition_index == index && remaining-- == 0;
  });
}

// Every pathway lists the same renditions, so any of them tells.
std::string Viewer::get_pathway() const {
  return get_variant(variants_.front().rendition_index).pathway;
}

Seconds Viewer::get_timeout() const { return group_.timeout_s > 0 ? group_.timeout_s : kNever; }

}  // namespace vmesh::bench
