#include "transcode/primary.h"

#include <algorithm>
#include <utility>

#include "codec/media_config.h"
#include "core/channel.h"
#include "core/defects.h"
#include "core/ingest_protocol.h"
#include "core/merges.h"
#include "core/rendition_cost.h"
#include "core/rendition_names.h"
#include "log/link_delay.h"
#include "transcode/part_cutter.h"

namespace vmesh::transcode {
namespace {

constexpr std::size_t kMaxPendingJobs = 3;
constexpr std::size_t kMaxDelayedJobCount = 32;
constexpr std::size_t kMaxChunkBytes = 2 << 20;
constexpr std::uint32_t kAssumedFps = 30;
constexpr std::uint64_t kMicrosecondsPerSecond = 1'000'000;
// A longer backlog would keep a resumed rendition from viewers for longer than a new name costs.
constexpr Duration kMaxResumeBacklog = 8s;
// Bounds the return of a rendition on a node that has little spare CPU for its backlog.
constexpr Duration kBackfillTimeout = 6s;
constexpr Duration kCaughtUpBacklog = 300ms;
constexpr Duration kAccelerationBacklog = 250ms;  // Below the lag budget of MovePolicy.
constexpr Duration kOffAirTimeout = 2s;
constexpr Duration kMinEncoderQueue = 150ms;
// An encoder that was behind at the end of a segment gets no batches of frames for this long.
constexpr Duration kSingleFrameDuration = 60s;

pb::Record create_first_record(const log::Grant& grant) {
  pb::Record record = log::create_first_record(grant);
  if (has_defect("counter_reset")) {
    record.mutable_state()->mutable_checkpoint()->set_next_sequence(0);
  }
  return record;
}

// Returns the duration of the segment of the last frame, which has `frame_count` frames.
std::uint32_t get_segment_duration_us(const pb::FrameState& input, std::uint32_t frame_count) {
  if (!input.has_media()) return frame_count * kMicrosecondsPerSecond / input.fps();
  const pb::MediaState& media = input.media();
  return (media.end_time() - media.segment_start_time()) * kMicrosecondsPerSecond /
         codec::kTicksPerSecond;
}

// True if a later frame may belong to the GOP in progress.
bool may_continue(const pb::FrameState& input) {
  return input.open() || input.timeout_epoch() != 0;
}

bool is_keyframe(const pb::Record& record) {
  return record.has_frame() && record.state().frames().media().gop_frame_count() == 1;
}

// Results wait for the protocol thread, so the encoder needs further jobs for that time.
bool accepts_job(const Context& context, std::size_t pending_count, std::uint32_t fps) {
  if (pending_count < kMaxPendingJobs) return true;
  const Duration delay = context.get_link(context.get_node_id()).processing_delay;
  return pending_count < kMaxDelayedJobCount && pending_count * Duration(1s) < 2 * fps * delay;
}

// Takes the payload of `record`.
codec::EncoderJob create_encoder_job(pb::Record& record, Sequence sequence) {
  const pb::FrameState& input = record.state().frames();
  codec::EncoderJob job{.sequence = sequence, .media = input.media()};
  if (record.has_frame()) {
    job.frame = {input.session_id(),
                 input.next_frame_index() - 1,
                 input.fps(),
                 sequence,
                 std::move(*record.mutable_frame()->mutable_payload()),
                 input.discontinuity_sequence()};
  }
  return job;
}

}  // namespace

Primary::Primary(Context& context, LogId log_id, const log::Grant& grant,
                 std::unique_ptr<log::FrameReader> reader, NodeId frame_source)
    : context_(context),
      log_id_(log_id),
      writer_(context, log_id, grant, transcode::create_first_record(grant)),
      move_policy_(context, log_id.channel_id, grant.move_penalty),
      frame_source_(std::move(frame_source)),
      submitted_(writer_.get_state().checkpoint()),
      encoded_(submitted_),
      fps_(encoded_.fps() != 0 ? encoded_.fps() : kAssumedFps) {
  if (encoded_.paused()) return;
  const LogIndex resume_index = log::get_resume_index(encoded_);
  if (reader && reader->try_skip_to(resume_index)) {
    reader_ = std::move(reader);
    observe_frame_commit(reader_->get_commit_index());
    submit_jobs();
  } else {
    reader.reset();
    read_from(resume_index);
  }
}

const pb::RenditionConfig& Primary::get_config() const {
  return get_rendition(*context_.get_directory().find_channel(log_id_.channel_id), log_id_.number);
}

std::string Primary::format_name() const {
  const pb::ChannelConfig& config = *context_.get_directory().find_channel(log_id_.channel_id);
  return format_rendition_name(
      config, log_id_.number,
      get_name_generation(config, log_id_.number, encoded_, get_last_merge(config).number()));
}

void Primary::read_from(LogIndex next_index) {
  reader_ = std::make_unique<log::FrameReader>(context_, log_id_, next_index, frame_source_);
}

void Primary::observe_frame_commit(LogIndex commit_index) {
  if (commit_index <= frame_commit_index_) return;
  frame_commit_index_ = commit_index;
  frame_commit_time_ = context_.get_time();
}

void Primary::handle_message(const NodeId& source, pb::Message message) {
  if (message.log().has_append_reply()) {
    writer_.handle_append_reply(source, message);
    send_checkpoint();
  } else if (message.log().has_standby_status()) {
    checkpoint_sender_.handle_reply(source);
  } else if (message.log().has_read_reply() && reader_) {
    frame_source_ = source;
    for (const pb::Record& record : message.log().read_reply().records()) {
      writer_.observe_input(record.state().frames());
    }
    reader_->handle_reply(std::move(*message.mutable_log()->mutable_read_reply()));
  }
  submit_jobs();
}

void Primary::handle_sync_notice(const NodeId& source, const pb::Message& message) {
  if (!reader_) return;
  reader_->handle_sync_notice(source, message);
  observe_frame_commit(reader_->get_commit_index());
  submit_jobs();
}

void Primary::handle_heartbeat_reply(const NodeId& source, MonotonicTime send_time,
                                     const pb::Heartbeat::Lease& lease) {
  writer_.handle_heartbeat_reply(source, send_time, lease);
  const pb::ChannelConfig& config = *context_.get_directory().find_channel(log_id_.channel_id);
  retention_floor_ = std::max<Sequence>(retention_floor_, lease.retention_floor());
  audiences_[source] = lease.audience();
  std::erase_if(audiences_,
                [&](const auto& entry) { return !is_member(config.membership(), entry.first); });
  off_air_replies_[source] = lease.off_air();
  move_policy_.handle_heartbeat_reply(source, lease);
  if (!reader_ && lease.frame_commit_index() > frame_commit_index_) frame_source_ = source;
  observe_frame_commit(lease.frame_commit_index());
  if (!reader_) {
    if (lease.has_picture_rate()) has_video_ = lease.picture_rate() != 0;
    if (lease.picture_rate() != 0) fps_ = lease.picture_rate();
    return;
  }
  reader_->handle_heartbeat_reply(source, lease);
  submit_jobs();
}

void Primary::handle_tick() {
  update_single_frame_request();
  if (reader_) reader_->handle_tick();
  // One frame in the encoder is no lag.
  const Duration backlog = reader_ ? get_backlog() - Duration(1s) / fps_ : Duration::zero();
  const Duration input_lag = reader_ ? reader_->get_lag() : Duration::zero();
  move_policy_.record_lag(std::max(input_lag, writer_.get_commit_lag()), backlog);
  // Replicas exempt a paused rendition from progress_timeout, also while it backfills.
  if (jobs_.empty() && !failed_) progress_time_ = context_.get_time();
  if (encoded_.paused() &&
      context_.get_time() - progress_time_ > context_.get_settings().progress_timeout) {
    context_.report({.name = "lease_lost",
                     .log_id = log_id_,
                     .epoch = writer_.get_epoch(),
                     .detail = "no_progress"});
    return writer_.release(pb::CAUSE_NO_PROGRESS);
  }
  if (chunk_start_time_ &&
      context_.get_time() - *chunk_start_time_ >= context_.get_settings().chunk_duration) {
    append_chunk();
  }
  if (chunk_start_time_) {
    context_.request_tick(*chunk_start_time_ + context_.get_settings().chunk_duration);
  }
  if (backfill_start_time_) advance_backfill();
  if (is_end_overdue()) skip_to_live_edge(frame_commit_index_);
  if (media_session_ended_ && jobs_.empty()) stop_encoder();  // Frees the worker process.
  send_checkpoint();
  submit_jobs();
}

void Primary::update_single_frame_request() {
  const pb::ChannelConfig& config = *context_.get_directory().find_channel(log_id_.channel_id);
  // Single frames are more messages, which would lengthen a wait for the protocol threads.
  const bool is_needed = context_.get_time() - late_segment_time_ < kSingleFrameDuration &&
                         log::get_quorum_processing_delay(context_, config.membership()) <=
                             context_.get_settings().heartbeat_interval;
  if (!is_needed) late_segment_time_ = kDistantPast;
  writer_.set_needs_single_frames(is_needed);
}

bool Primary::is_end_overdue() const {
  const pb::ChannelConfig& config = *context_.get_directory().find_channel(log_id_.channel_id);
  return !is_running() && !failed_ && encoded_.broadcast().end_count() < config.end_count() &&
         encoded_.input_index() < frame_commit_index_ &&
         writer_.get_status() == log::Writer::Status::kLeading &&
         std::max(get_backlog(), context_.get_time() - pause_time_) > kMaxResumeBacklog;
}

void Primary::advance_backfill() {
  if (get_backlog() <= kCaughtUpBacklog) {
    backfill_start_time_.reset();
    encoded_.set_paused(false);
    append_chunk();
    context_.report({.name = "rendition_resumed", .log_id = log_id_, .epoch = writer_.get_epoch()});
  } else if (context_.get_time() - *backfill_start_time_ >= kBackfillTimeout) {
    skip_to_live_edge(frame_commit_index_);
  }
}

void Primary::set_stops_at_keyframe(bool stops_at_keyframe) {
  if (std::exchange(stops_at_keyframe_, stops_at_keyframe) && !stops_at_keyframe) submit_jobs();
}

bool Primary::is_between_segments() const {
  return (!is_running() || (jobs_.empty() && submitted_.segment_frame_count() == 0)) &&
         writer_.is_all_committed();
}

bool Primary::has_finished_broadcast() const {
  const pb::ChannelConfig& config = *context_.get_directory().find_channel(log_id_.channel_id);
  return is_between_segments() && !chunk_start_time_ &&
         has_quorum(config.membership(), [&](const NodeId& replica) {
           return off_air_replies_.contains(replica) && off_air_replies_.at(replica);
         });
}

void Primary::submit_jobs() {
  while (reader_ && accepts_job(context_, jobs_.size(), fps_) && writer_.has_capacity() &&
         writer_.get_status() == log::Writer::Status::kLeading) {
    if (submitted_.segment_frame_count() == 0) {
      if (is_pausing_ && jobs_.empty()) return commit_pause();
      if (is_pausing_ || stops_at_keyframe_) return;
    }
    std::optional<pb::Record> record = reader_->pop_record();
    if (!record) {
      // Replicas trim the source rendition's frames only after a successor has consumed them.
      const std::optional<LogIndex> restart_index = reader_->get_restart_index();
      if (restart_index && log_id_.number != kSourceLog) skip_to_live_edge(*restart_index);
      return;
    }
    const pb::FrameState& input = record->state().frames();
    media_session_ended_ = input.has_media() && !may_continue(input);
    if (record->has_frame()) {
      fps_ = input.fps();
      has_video_ = !input.has_media() || input.media().config().has_video();
    }
    if (skipping_) {
      skip_record(std::move(*record));
    } else if (record->index() <= submitted_.input_index()) {
      submit_replay(std::move(*record));
    } else {
      submit_job(std::move(*record));
    }
  }
}

// A new generation starts at a segment boundary, once the decoder has seen a keyframe.
void Primary::skip_record(pb::Record record) {
  const pb::FrameState input = record.state().frames();
  const LogIndex index = record.index();
  if (!may_continue(input) && !input.broadcast().ended() && index >= frame_commit_index_ &&
      index > session_end_index_) {
    return encode_session_tail(index, input.fps());
  }
  const bool needs_keyframe = may_continue(input) && input.media().gop_frame_count() > 0;
  if (is_keyframe(record)) log::add_random_access_point(skipped_, index, input.media());
  if (!needs_keyframe) skipped_.Clear();
  if (skipped_.recovery_point_index() != 0) submit_replay(std::move(record));
  if (input.segment_frame_count() == 0 && (!needs_keyframe || skipped_.keyframe_index() != 0)) {
    if (input.has_broadcast()) *skipped_.mutable_broadcast() = input.broadcast();
    begin_generation(index, input.next_sequence());
  }
}

// A generation that began at `end_index` would have no segment, so joins would omit it.
void Primary::encode_session_tail(LogIndex end_index, std::uint32_t fps) {
  session_end_index_ = end_index;
  const std::uint64_t record_count = log::kSessionTailSeconds * fps;
  if (encoded_.input_index() + record_count < end_index) {
    return skip_to_live_edge(end_index - record_count);
  }
  stop();
  start_backfill();
}

void Primary::submit_replay(pb::Record record) {
  if (!record.has_frame()) return;
  codec::EncoderJob encoder_job = create_encoder_job(record, submitted_.next_sequence());
  encoder_job.replay = true;
  jobs_.push_back({.runs_encoder = true, .replay = true});
  run_encoder(std::move(encoder_job));
}

void Primary::submit_job(pb::Record record) {
  const pb::FrameState& input = record.state().frames();
  codec::EncoderJob encoder_job = create_encoder_job(record, submitted_.next_sequence());
  submitted_.set_input_index(record.index());
  submitted_.set_input_epoch(record.epoch());
  if (input.has_broadcast()) *submitted_.mutable_broadcast() = input.broadcast();
  if (record.has_frame()) {
    submitted_.set_segment_frame_count(submitted_.segment_frame_count() + 1);
    submitted_.set_discontinuity_sequence(input.discontinuity_sequence());
    submitted_.set_fps(input.fps());
  }
  if (record.has_frame() || (input.has_media() && submitted_.segment_frame_count() > 0)) {
    submitted_.set_segment_duration_us(
        get_segment_duration_us(input, submitted_.segment_frame_count()));
  }
  if (is_keyframe(record) && log_id_.number != kSourceLog) {
    log::add_random_access_point(submitted_, record.index(), input.media());
  } else if (!may_continue(input) || input.next_frame_index() == 0 ||
             input.media().gop_frame_count() == 0) {
    submitted_.clear_keyframe_index();
  }
  Job job{.has_frame = record.has_frame(),
          .begins_session = record.has_frame() && input.next_frame_index() == 1};
  if (submitted_.segment_frame_count() > 0 &&
      context_.get_directory().find_channel(log_id_.channel_id)->low_latency()) {
    const std::uint32_t part_index = submitted_.parts().count();
    job.part_duration_us =
        cut_part(*submitted_.mutable_parts(), record, submitted_.segment_duration_us());
    if (job.part_duration_us) encoder_job.part_index = part_index;
  }
  if (submitted_.segment_frame_count() > 0 && input.segment_frame_count() == 0 &&
      (record.has_frame() || !has_defect("no_final_segment"))) {
    encoder_job.ends_segment = true;
    if (jobs_.size() + 1 == kMaxPendingJobs) late_segment_time_ = context_.get_time();
    job.segment_duration_us = submitted_.segment_duration_us();
    submitted_.set_next_sequence(submitted_.next_sequence() + 1);
    submitted_.set_segment_frame_count(0);
    submitted_.set_segment_duration_us(0);
  }
  job.checkpoint = submitted_;
  job.runs_encoder = encoder_job.frame || encoder_job.ends_segment;
  jobs_.push_back(std::move(job));
  if (jobs_.back().runs_encoder) {
    run_encoder(std::move(encoder_job));
  } else if (jobs_.size() == 1) {
    complete_job({});
  }
}

void Primary::run_encoder(codec::EncoderJob job) {
  if (encoder_id_ == 0) start_encoder();
  job.has_backlog = get_backlog() > kAccelerationBacklog;
  context_.emit(RunEncoder{encoder_id_, std::move(job)});
}

void Primary::start_encoder() {
  const pb::ChannelConfig& config = *context_.get_directory().find_channel(log_id_.channel_id);
  encoder_id_ = context_.generate_token();
  context_.emit(StartEncoder{encoder_id_,
                             {.channel = config.name(),
                              .rendition = format_name(),
                              .bitrate_bps = get_config().bitrate_bps(),
                              .cpu_us_per_frame = get_config().cpu_us_per_frame(),
                              .salt = config.divergent() ? context_.generate_token() : 0,
                              .state = skipping_ ? std::string() : encoded_.encoder_state(),
                              .codec = config.codec(),
                              .width = get_config().width(),
                              .height = get_config().height()}});
}

void Primary::handle_encoder_result(EncoderFinished result) {
  if (!result.error.empty()) {
    record_error("encoder_failed", result.error);
    append_chunk();
    failed_ = true;
    return stop();
  }
  if (result.output.needs_replay) {
    // The previous job's state, with the failure counted.
    if (!skipping_ && !result.output.state.empty()) encoded_.set_encoder_state(result.output.state);
    return restart_encoder(result.output.warning);
  }
  if (jobs_.front().begins_session) encoded_.clear_encoder_error();
  if (!result.output.warning.empty() && result.output.warning != encoded_.encoder_error()) {
    record_error("input_concealed", result.output.warning);
  }
  const Duration previous_cost = encoded_cost_;
  complete_job(std::move(result.output));
  if (encoded_cost_ > previous_cost) run_time_ += result.run_time;
  while (!jobs_.empty() && !jobs_.front().runs_encoder) complete_job({});
  submit_jobs();
}

void Primary::record_error(std::string_view event_name, const std::string& error) {
  context_.report({.severity = Severity::kWarning,
                   .name = event_name,
                   .log_id = log_id_,
                   .epoch = writer_.get_epoch(),
                   .detail = error});
  encoded_.set_encoder_error(error);
}

void Primary::complete_job(codec::EncoderOutput output) {
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  progress_time_ = context_.get_time();
  // During a replay this appends empty chunks, which show the replicas that the primary is not
  // hung.
  if (!chunk_start_time_) chunk_start_time_ = context_.get_time();
  if (job.replay) return;
  job.checkpoint.set_paused(encoded_.paused());
  job.checkpoint.set_encoder_error(encoded_.encoder_error());
  if (!job.runs_encoder) output.state = encoded_.encoder_state();
  job.checkpoint.set_encoder_state(std::move(output.state));
  encoded_ = std::move(job.checkpoint);
  *chunk_.mutable_payload() += output.payload;
  *chunk_.mutable_trailing_payload() += output.trailing_payload;
  if (job.has_frame) {
    ++chunk_frame_count_;
    encoded_cost_ += std::chrono::microseconds(get_cpu_us_per_frame(get_config(), shares_decoder_));
  }
  if (job.segment_duration_us) {
    chunk_.set_ends_segment(true);
    chunk_.set_retention_floor(retention_floor_);
    chunk_.set_segment_prefix(std::move(output.segment_prefix));
    chunk_.set_segment_duration_us(*job.segment_duration_us);
  }
  if (job.part_duration_us) {
    pb::PartEnd& part_end = *chunk_.mutable_part_end();
    part_end.set_prefix(std::move(output.part_prefix));
    part_end.set_duration_us(*job.part_duration_us);
    part_end.set_segment_suffix(std::move(output.segment_suffix));
  }
  if (output.segment_media) *chunk_.mutable_segment_media() = *output.segment_media;
  if (is_chunk_complete()) append_chunk();
}

// A chunk is no longer than the rest of its segment. A successor then replays it before the last
// frame is due, so the replay delays no segment (journal/failover-delay.md). A primary that is a
// whole segment behind saves those messages, and appends once per chunk_duration of work.
bool Primary::is_chunk_complete() const {
  Duration limit = context_.get_settings().chunk_duration;
  const Duration remaining = std::chrono::seconds(ingest::kSegmentSeconds) -
                             std::chrono::microseconds(encoded_.segment_duration_us());
  if (remaining > Duration::zero()) limit = std::min(limit, remaining);
  return chunk_.ends_segment() || chunk_.has_part_end() ||
         chunk_.payload().size() + chunk_.trailing_payload().size() >= kMaxChunkBytes ||
         (chunk_frame_count_ * Duration(1s) >= fps_ * limit &&
          get_backlog() < std::chrono::seconds(ingest::kSegmentSeconds));
}

void Primary::append_chunk() {
  if (has_defect("zombie_primary")) stale_output_sender_.add_chunk(chunk_, encoded_, writer_);
  if (chunk_.ends_segment()) {
    context_.report({.severity = Severity::kDebug,
                     .name = "segment_appended",
                     .log_id = log_id_,
                     .epoch = writer_.get_epoch(),
                     .sequence = encoded_.next_sequence() - 1});
  }
  pb::Record record;
  *record.mutable_state()->mutable_checkpoint() = encoded_;
  *record.mutable_chunk() = std::exchange(chunk_, {});
  chunk_start_time_.reset();
  chunk_frame_count_ = 0;
  writer_.append(std::move(record));
}

void Primary::send_checkpoint() {
  const pb::LogState* state = writer_.find_committed_state();
  if (state != nullptr) checkpoint_sender_.send_checkpoint(get_config(), state->checkpoint());
}

void Primary::pause() {
  has_interrupted_backfill_ |= backfill_start_time_.has_value();
  // No part is listed during a backfill.
  is_pausing_ |= encoded_.parts().count() > 0 && !encoded_.paused();
  if (!is_pausing_) commit_pause();
}

void Primary::commit_pause() {
  stop();
  if (!encoded_.paused()) {
    pause_time_ = context_.get_time();
    has_interrupted_backfill_ = false;
  }
  encoded_.set_paused(true);
  append_chunk();
}

void Primary::resume() {
  // A node that lacked the CPU for one backfill would only lengthen the viewers' wait by another.
  const bool is_overdue = is_on_air() && (has_interrupted_backfill_ ||
                                          context_.get_time() - pause_time_ > kMaxResumeBacklog);
  if (is_overdue || get_backlog() > kMaxResumeBacklog) {
    // After a broadcast, the last record is the only boundary that will arrive.
    skip_to_live_edge(frame_commit_index_);
  } else {
    start_backfill();
  }
}

void Primary::start_backfill() {
  backfill_start_time_ = context_.get_time();
  read_from(log::get_resume_index(encoded_));
}

void Primary::skip_to_live_edge(LogIndex next_index) {
  commit_pause();
  skipping_ = true;
  skipped_.Clear();
  read_from(next_index);
}

void Primary::begin_generation(LogIndex input_index, Sequence next_sequence) {
  skipping_ = false;
  pb::Checkpoint checkpoint = skipped_;
  checkpoint.set_generation(encoded_.generation() + 1);
  checkpoint.set_input_index(input_index);
  checkpoint.set_next_sequence(next_sequence);
  checkpoint.set_fps(fps_);
  submitted_ = encoded_ = checkpoint;
  append_chunk();
  context_.report({.name = "rendition_resumed",
                   .log_id = log_id_,
                   .epoch = writer_.get_epoch(),
                   .sequence = checkpoint.next_sequence(),
                   .detail = format_name()});
}

void Primary::stop_encoder() {
  if (encoder_id_ != 0) context_.emit(StopEncoder{std::exchange(encoder_id_, 0)});
}

// Continues as a successor would, but under the same epoch.
void Primary::restart_encoder(const std::string& cause) {
  context_.report({.name = "decoder_restarted",
                   .log_id = log_id_,
                   .epoch = writer_.get_epoch(),
                   .detail = cause});
  discard_input();
  read_from(log::get_resume_index(encoded_));
}

void Primary::discard_input() {
  stop_encoder();
  reader_.reset();
  jobs_.clear();
  submitted_ = encoded_;
}

void Primary::stop() {
  discard_input();
  skipping_ = false;
  is_pausing_ = false;
  backfill_start_time_.reset();
}

Duration Primary::get_backlog() const {
  const LogIndex frame_count =
      frame_commit_index_ - std::min<LogIndex>(frame_commit_index_, encoded_.input_index());
  return skipping_ ? Duration::zero() : from_seconds(static_cast<double>(frame_count) / fps_);
}

bool Primary::is_waiting_for_encoder() const {
  return !jobs_.empty() && !jobs_.front().replay &&
         (jobs_.size() + reader_->get_record_count()) * Duration(1s) >= fps_ * kMinEncoderQueue;
}

std::uint64_t Primary::get_audience() const {
  std::uint64_t audience = 0;
  for (const auto& [replica, count] : audiences_) audience += count;
  return audience;
}

bool Primary::is_on_air() const {
  return context_.get_time() - frame_commit_time_ <= kOffAirTimeout;
}

double Primary::get_cores(bool shares_decoder) const {
  // Before the rendition's first frame, fps_ is only a guess.
  const bool awaits_first_frame = submitted_.fps() == 0 && !encoded_.paused();
  if (!has_video_ || !is_on_air() || awaits_first_frame) return 0;
  return static_cast<double>(get_cpu_us_per_frame(get_config(), shares_decoder)) * fps_ /
         kMicrosecondsPerSecond;
}

}  // namespace vmesh::transcode
