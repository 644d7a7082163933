#include "transcode/primary.h"

#include <algorithm>
#include <utility>

#include "core/channel.h"
#include "core/channel_settings.h"
#include "core/defects.h"
#include "core/ingest_protocol.h"
#include "core/merges.h"
#include "core/rendition_cost.h"
#include "core/rendition_names.h"
#include "log/link_delay.h"

namespace vmesh::transcode {
namespace {

constexpr std::size_t kMaxChunkBytes = 2 << 20;
// Of a chunk whose frames arrive singly, because its encoder or its viewers have no slack.
constexpr Duration kMaxShortChunkDuration = 200ms;
constexpr Duration kSegmentDuration = std::chrono::seconds(ingest::kSegmentSeconds);
constexpr std::uint64_t kMicrosecondsPerSecond = 1'000'000;
// A longer backlog would keep a resumed rendition from viewers for longer than a new name costs.
constexpr Duration kMaxResumeBacklog = 8s;
// Bounds the return of a rendition on a node that has little spare CPU for its backlog.
constexpr Duration kBackfillTimeout = 6s;
constexpr Duration kMaxProcessingDelay = 100ms;  // The default period of a CPU quota.
constexpr Duration kCaughtUpBacklog = 300ms;
constexpr Duration kAccelerationLag = 220ms;  // Below the lag budget of MovePolicy.
constexpr Duration kMinEncoderQueue = 150ms;
// An encoder that was behind at the end of a segment gets no batches of frames for this long.
constexpr Duration kSingleFrameDuration = 60s;
constexpr std::size_t kMinLateJobCount = 2;  // Ahead of such a segment's last frame.

pb::Record create_first_record(const log::Grant& grant) {
  pb::Record record = log::create_first_record(grant);
  if (has_defect("counter_reset")) {
    record.mutable_state()->mutable_checkpoint()->set_next_sequence(0);
  }
  return record;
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
      encoded_(submitted_) {
  if (encoded_.has_resume_sequence()) {
    reader.reset();
    start_backfill();
    return;
  }
  if (encoded_.paused()) {
    state_ = Paused{};
    return;
  }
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

const pb::ChannelConfig& Primary::get_channel() const {
  return *context_.get_directory().find_channel(log_id_.channel_id);
}

const pb::RenditionConfig& Primary::get_config() const {
  return get_rendition(get_channel(), log_id_.number);
}

log::BatchSchedule Primary::get_schedule() const {
  return {get_channel(), input_.get_fps(), context_.get_settings().chunk_duration,
          is_ladder_idle_ && log_id_.number == kSourceLog};
}

std::string Primary::format_name() const {
  const pb::ChannelConfig& config = get_channel();
  return format_rendition_name(
      config, log_id_.number,
      get_name_generation(config, log_id_.number, submitted_, get_last_merge(config).number()));
}

void Primary::read_from(LogIndex next_index) {
  reader_ = std::make_unique<log::FrameReader>(context_, log_id_, next_index, frame_source_);
}

void Primary::observe_frame_commit(LogIndex commit_index) {
  if (commit_index <= input_.get_commit_index()) return;
  writer_.observe_frame_commit();
  const Duration offset = std::chrono::microseconds(submitted_.segment_duration_us());
  input_.observe_commit(commit_index, get_schedule().get_end(offset) - offset);
}

void Primary::handle_message(const NodeId& source, pb::Message message) {
  if (message.log().has_append_reply()) {
    writer_.handle_append_reply(source, message);
    send_checkpoint();
  } else if (message.log().has_standby_status()) {
    checkpoint_sender_.handle_reply(source);
  } else if (message.log().has_demand_notice()) {
    demand_.handle_report(source, message.log().demand_notice());
  } else if (message.log().has_read_reply() && reader_) {
    frame_source_ = source;
    for (const pb::Record& record : message.log().read_reply().records()) {
      writer_.observe_input(record.state().frames());
    }
    reader_->handle_reply(std::move(*message.mutable_log()->mutable_read_reply()));
    observe_frame_commit(reader_->get_commit_index());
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
  retention_floor_ = std::max<Sequence>(retention_floor_, lease.retention_floor());
  demand_.handle_report(source, lease.demand());
  is_ladder_idle_ = lease.is_ladder_idle();
  off_air_replies_[source] = lease.off_air();
  move_policy_.handle_heartbeat_reply(source, lease);
  if (!reader_ && lease.frame_commit_index() > input_.get_commit_index()) frame_source_ = source;
  observe_frame_commit(lease.frame_commit_index());
  if (!reader_) {
    if (lease.has_picture_rate()) input_.observe_picture_rate(lease.picture_rate());
    return;
  }
  reader_->handle_heartbeat_reply(source, lease);
  submit_jobs();
}

void Primary::send_chunks() {
  writer_.flush_batch();
  if (reader_) reader_->renew_early();
}

bool Primary::is_steady() const {
  const Duration budget = context_.get_settings().lease_duration;
  const bool is_late = reader_ && std::max(get_backlog(), 4 * reader_->get_lag()) > budget;
  return !is_late && !move_policy_.is_lagging({}) && !std::holds_alternative<Backfilling>(state_) &&
         std::ranges::none_of(off_air_replies_, [](const auto& entry) { return entry.second; });
}

void Primary::review_state() {
  update_single_frame_request();
  const Duration backlog = reader_ ? get_lag() : Duration::zero();
  const Duration input_lag = reader_ ? reader_->get_lag() : Duration::zero();
  move_policy_.record_lag(std::max(input_lag, writer_.get_commit_lag()), backlog);
  // Replicas exempt a paused rendition from progress_timeout, also while it backfills.
  if (encoded_.paused() && (!encoder_.get_jobs().empty() || has_failed()) &&
      context_.get_time() - progress_time_ > context_.get_settings().progress_timeout) {
    context_.report({.name = "lease_lost",
                     .log_id = log_id_,
                     .epoch = writer_.get_epoch(),
                     .detail = "no_progress"});
    return writer_.release(pb::CAUSE_NO_PROGRESS);
  }
  if (const auto* backfill = std::get_if<Backfilling>(&state_)) {
    advance_backfill(backfill->start_time);
  }
  if (is_end_overdue() ||
      (std::holds_alternative<Paused>(state_) && !needs_cores() && input_.get_commit_index() > 0 &&
       writer_.get_status() == log::Writer::Status::kLeading)) {
    skip_to_live_edge(input_.get_commit_index());
  }
  // Frees the worker process.
  if (input_.has_media_session_ended() && encoder_.get_jobs().empty()) encoder_.stop_encoder();
  send_checkpoint();
  submit_jobs();
}

void Primary::update_single_frame_request() {
  const pb::ChannelConfig& config = get_channel();
  // Single frames are more messages, which would lengthen a wait for the protocol threads.
  const bool is_needed = context_.get_time() - late_segment_time_ < kSingleFrameDuration &&
                         log::get_quorum_load_delay(context_, config.membership()) <=
                             context_.get_settings().heartbeat_interval;
  if (!is_needed) late_segment_time_ = kDistantPast;
  writer_.set_needs_single_frames(is_needed);
}

bool Primary::is_end_overdue() const {
  const pb::ChannelConfig& config = get_channel();
  return std::holds_alternative<Paused>(state_) &&
         encoded_.broadcast().end_count() < config.end_count() &&
         encoded_.input_index() < input_.get_commit_index() &&
         writer_.get_status() == log::Writer::Status::kLeading &&
         std::max(get_backlog(), context_.get_time() - pause_.start_time) > kMaxResumeBacklog;
}

void Primary::advance_backfill(MonotonicTime start_time) {
  if (get_backlog() <= kCaughtUpBacklog) {
    state_ = Encoding{};
    encoded_.set_paused(false);
    append_chunk();
    context_.report({.name = "rendition_resumed", .log_id = log_id_, .epoch = writer_.get_epoch()});
  } else if (context_.get_time() - start_time >= kBackfillTimeout) {
    skip_to_live_edge(input_.get_commit_index());
  }
}

bool Primary::is_running() const {
  return reader_ && !is_following() && (!is_skipping() || std::get<Skipping>(state_).is_decoding);
}

bool Primary::needs_cores() const {
  if (const auto* following = std::get_if<Following>(&state_)) {
    return following->follower.has_frames() && demand_.is_required();
  }
  return std::holds_alternative<Paused>(state_) && (demand_.is_required() || !demand_.is_known());
}

void Primary::set_stops_at_keyframe(bool stops_at_keyframe) {
  if (std::exchange(stops_at_keyframe_, stops_at_keyframe) && !stops_at_keyframe) submit_jobs();
}

bool Primary::is_between_segments() const {
  return (!is_running() ||
          (encoder_.get_jobs().empty() && submitted_.segment_frame_count() == 0)) &&
         writer_.is_all_committed();
}

bool Primary::has_finished_broadcast() const {
  const pb::ChannelConfig& config = get_channel();
  return is_between_segments() && !chunk_timer_.is_scheduled() &&
         has_quorum(config.membership(), [&](const NodeId& replica) {
           return off_air_replies_.contains(replica) && off_air_replies_.at(replica);
         });
}

void Primary::submit_jobs() {
  while (process_next_record()) {
  }
  encoder_.submit_batch();
  if (is_following()) commit_start_point();
  writer_.set_awaits_input(encoder_.get_jobs().empty() && !has_failed());
}

bool Primary::process_next_record() {
  if (!reader_ || !encoder_.accepts_job(input_.get_fps()) || !writer_.has_capacity() ||
      writer_.get_status() != log::Writer::Status::kLeading) {
    return false;
  }
  if (std::holds_alternative<Retiring>(state_)) {
    if (encoder_.get_jobs().empty()) follow_input(/*is_on_air=*/true);
    return false;
  }
  if (submitted_.segment_frame_count() == 0 && is_running() &&
      (is_pausing() || stops_at_keyframe_)) {
    if (is_pausing() && encoder_.get_jobs().empty()) commit_pause();
    return false;
  }
  std::optional<pb::Record> record = reader_->pop_record();
  if (!record) {
    // Replicas trim the source rendition's frames only after a successor has consumed them.
    const std::optional<LogIndex> restart_index = reader_->get_restart_index();
    if (restart_index && log_id_.number != kSourceLog) skip_to_live_edge(*restart_index);
    return false;
  }
  input_.observe_record(*record);
  if (record->has_frame()) demand_.observe_input(record->state().frames());
  if (is_skipping()) {
    skip_record(std::move(*record));
  } else if (auto* following = std::get_if<Following>(&state_)) {
    following->follower.observe_record(std::move(*record));
  } else if (record->has_frame() && submitted_.segment_frame_count() == 0 &&
             !demand_.is_required()) {
    state_ = Retiring{};
  } else if (record->index() <= submitted_.input_index()) {
    submit_replay(std::move(*record));
  } else {
    submit_job(std::move(*record));
  }
  return true;
}

// A new generation starts at a segment boundary, once the decoder has seen a keyframe.
void Primary::skip_record(pb::Record record) {
  const pb::FrameState input = record.state().frames();
  const LogIndex index = record.index();
  auto& [skipped, is_decoding] = std::get<Skipping>(state_);
  if (is_decoding && !may_continue(input) && !input.broadcast().ended() &&
      index >= input_.get_commit_index() && index > session_end_index_) {
    return encode_session_tail(index, input.fps());
  }
  const bool needs_keyframe = may_continue(input) && input.media().gop_frame_count() > 0;
  if (is_keyframe(record)) log::add_random_access_point(skipped, index, input.media());
  if (!needs_keyframe) skipped.Clear();
  if (is_decoding && skipped.recovery_point_index() != 0) submit_replay(std::move(record));
  if (input.segment_frame_count() != 0 || (needs_keyframe && skipped.keyframe_index() == 0)) return;
  if (input.has_broadcast()) *skipped.mutable_broadcast() = input.broadcast();
  skipped.set_input_index(index);
  skipped.set_next_sequence(input.next_sequence());
  const bool becomes_idle = !is_decoding;
  begin_generation(skipped);
  if (becomes_idle) return follow_input(input.open());
  context_.report({.name = "rendition_resumed",
                   .log_id = log_id_,
                   .epoch = writer_.get_epoch(),
                   .sequence = encoded_.next_sequence(),
                   .detail = format_name()});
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
  queue_job(create_replay_job(std::move(record), submitted_.next_sequence()));
}

void Primary::submit_job(pb::Record record) {
  const std::chrono::microseconds start(submitted_.segment_duration_us());
  Job job = create_job(std::move(record), submitted_, log_id_.number, get_channel().low_latency());
  if (job.pending.has_frame) {
    ++batch_frame_count_;
    job.pending.ends_batch =
        ends_batch(start, std::chrono::microseconds(submitted_.segment_duration_us()));
  }
  if (job.pending.ends_batch || job.input.ends_segment || job.input.part_index) {
    batch_frame_count_ = 0;
  }
  if (job.input.ends_segment && encoder_.get_jobs().size() >= kMinLateJobCount &&
      encoder_.get_utilization(input_.get_fps()) > get_schedule().get_encoder_load()) {
    late_segment_time_ = context_.get_time();
    update_single_frame_request();
  }
  queue_job(std::move(job));
  if (!encoder_.get_jobs().front().runs_encoder) complete_job({});
}

// `start` and `end` are the offsets of the last submitted frame in its segment. A short chunk is no
// longer than the rest of its segment (journal/failover-delay.md).
bool Primary::ends_batch(Duration start, Duration end) const {
  if (!get_channel().low_latency() && late_segment_time_ == kDistantPast) {
    return get_schedule().count_remaining_frames(start, end) == 0;
  }
  Duration limit = std::min(context_.get_settings().chunk_duration, kMaxShortChunkDuration);
  if (end < kSegmentDuration) limit = std::min(limit, kSegmentDuration - end);
  return batch_frame_count_ * Duration(1s) >= input_.get_fps() * limit;
}

void Primary::queue_job(Job job) {
  if (job.pending.runs_encoder && encoder_.get_encoder_id() == 0) {
    const pb::ChannelConfig& config = get_channel();
    encoder_.start_encoder({.channel = config.name(),
                            .rendition = format_name(),
                            .bitrate_bps = get_config().bitrate_bps(),
                            .cpu_us_per_frame = get_config().cpu_us_per_frame(),
                            .salt = config.divergent() ? context_.generate_token() : 0,
                            .state = is_skipping() ? std::string() : encoded_.encoder_state(),
                            .codec = config.codec(),
                            .width = get_config().width(),
                            .height = get_config().height(),
                            .priority_rank = get_priority_rank(config.priority())});
  }
  if (encoder_.get_jobs().empty()) progress_time_ = context_.get_time();
  job.input.has_backlog = get_lag() > kAccelerationLag;
  encoder_.add_job(std::move(job));
}

void Primary::handle_encoder_result(EncoderFinished result) {
  const Duration previous_cost = encoded_cost_;
  for (codec::EncoderOutput& output : result.outputs) {
    if (output.needs_replay) {
      // The previous job's state, with the failure counted.
      if (!is_skipping() && !output.state.empty()) encoded_.set_encoder_state(output.state);
      return restart_encoder(output.warning);
    }
    const std::deque<PendingJob>& jobs = encoder_.get_jobs();
    if (jobs.front().begins_session) encoded_.clear_encoder_error();
    if (!output.warning.empty() && output.warning != encoded_.encoder_error()) {
      record_error("input_concealed", output.warning);
    }
    complete_job(std::move(output));
    while (!jobs.empty() && !jobs.front().runs_encoder) complete_job({});
  }
  if (encoded_cost_ > previous_cost) run_time_ += result.run_time;
  if (result.error.empty()) return submit_jobs();
  record_error("encoder_failed", result.error);
  append_chunk();
  stop();
  state_ = Failed{};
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
  PendingJob job = encoder_.pop_job();
  progress_time_ = context_.get_time();
  // During a replay this appends empty chunks, which show the replicas that the primary is not
  // hung.
  chunk_timer_.schedule_by(context_.get_time() + context_.get_settings().chunk_duration);
  if (job.is_replay) return;
  const std::chrono::microseconds chunk_start(
      writer_.get_state().checkpoint().segment_duration_us());
  job.checkpoint.set_paused(encoded_.paused());
  job.checkpoint.set_encoder_error(encoded_.encoder_error());
  if (!job.runs_encoder) output.state = encoded_.encoder_state();
  job.checkpoint.set_encoder_state(std::move(output.state));
  encoded_ = std::move(job.checkpoint);
  *chunk_.mutable_payload() += output.payload;
  *chunk_.mutable_trailing_payload() += output.trailing_payload;
  if (job.has_frame) {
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
  if (job.cues) *chunk_.mutable_cues() = *std::move(job.cues);
  if (output.segment_media) *chunk_.mutable_segment_media() = *output.segment_media;
  if (chunk_.ends_segment() || chunk_.has_part_end() ||
      chunk_.payload().size() + chunk_.trailing_payload().size() >= kMaxChunkBytes) {
    return append_chunk();
  }
  // A primary that is a whole segment behind, or whose messages wait for CPU time, has no slack to
  // keep. It saves messages, and waits for chunk_timer_.
  if (!job.ends_batch || get_backlog() >= kSegmentDuration ||
      log::get_quorum_load_delay(context_, get_channel().membership()) > kMaxProcessingDelay) {
    return;
  }
  const Duration duration = std::chrono::microseconds(encoded_.segment_duration_us()) - chunk_start;
  append_chunk(
      context_.get_time() +
      from_seconds(get_schedule().get_encoder_load() *
                   to_seconds(std::min(duration, context_.get_settings().chunk_duration))));
}

void Primary::append_chunk(MonotonicTime deadline) {
  if (has_defect("zombie_primary")) stale_output_sender_.add_chunk(chunk_, encoded_, writer_);
  if (chunk_.ends_segment()) {
    context_.report({.severity = Severity::kDebug,
                     .name = "segment_appended",
                     .log_id = log_id_,
                     .epoch = writer_.get_epoch(),
                     .sequence = encoded_.next_sequence() - 1});
  }
  demand_.fill_checkpoint(encoded_);
  pb::Record record;
  *record.mutable_state()->mutable_checkpoint() = encoded_;
  *record.mutable_chunk() = std::exchange(chunk_, {});
  chunk_timer_.cancel();
  // A chunk that may wait for others ends a batch, and the next frames follow on schedule.
  if (deadline == kDistantPast) return writer_.append(std::move(record));
  const log::BatchSchedule schedule = get_schedule();
  const Duration offset = std::chrono::microseconds(encoded_.segment_duration_us());
  writer_.append_lazily(std::move(record), deadline,
                        is_following() ? context_.get_settings().chunk_duration
                                       : std::min(schedule.get_end(offset) - offset,
                                                  schedule.get_max_piece_duration()));
}

void Primary::send_checkpoint() {
  const pb::LogState* state = writer_.find_committed_state();
  if (state != nullptr) checkpoint_sender_.send_checkpoint(get_config(), state->checkpoint());
}

void Primary::pause() {
  pause_.has_interrupted_backfill |= std::holds_alternative<Backfilling>(state_);
  // No part is listed during a backfill.
  if (is_running() && encoded_.parts().count() > 0 && !encoded_.paused()) state_ = Pausing{};
  if (!is_pausing()) commit_pause();
}

void Primary::commit_pause() {
  stop();
  if (!encoded_.paused()) pause_ = {context_.get_time()};
  encoded_.set_paused(true);
  append_chunk();
}

void Primary::resume() {
  if (const auto* following = std::get_if<Following>(&state_)) {
    begin_generation(following->follower.get_start());
    reader_.reset();
    read_from(log::get_resume_index(encoded_));
    return context_.report({.name = "rendition_started",
                            .log_id = log_id_,
                            .epoch = writer_.get_epoch(),
                            .sequence = encoded_.next_sequence(),
                            .detail = format_name()});
  }
  // A node that lacked the CPU for one backfill would only lengthen the viewers' wait by another.
  const bool is_overdue =
      is_on_air() && (pause_.has_interrupted_backfill ||
                      context_.get_time() - pause_.start_time > kMaxResumeBacklog);
  if (is_overdue || get_backlog() > kMaxResumeBacklog) {
    // After a broadcast, the last record is the only boundary that will arrive.
    skip_to_live_edge(input_.get_commit_index());
  } else {
    start_backfill();
  }
}

bool Primary::refuse_start() {
  auto* following = std::get_if<Following>(&state_);
  if (following == nullptr || std::exchange(following->is_refused, true)) return false;
  commit_start_point();
  return true;
}

void Primary::start_backfill() {
  // The name has no segments for the frames that an idle primary has consumed.
  if (encoded_.has_resume_sequence()) {
    return follow_input(encoded_.idleness() != pb::IDLENESS_OFF_AIR);
  }
  state_ = Backfilling{context_.get_time()};
  read_from(log::get_resume_index(encoded_));
}

void Primary::skip_to_live_edge(LogIndex next_index) {
  commit_pause();
  state_ = Skipping{.is_decoding = !encoded_.has_resume_sequence() && demand_.is_required()};
  read_from(next_index);
}

void Primary::begin_generation(pb::Checkpoint checkpoint) {
  state_ = Encoding{};
  checkpoint.set_generation(encoded_.generation() + 1);
  checkpoint.set_fps(input_.get_fps());
  submitted_ = encoded_ = std::move(checkpoint);
  append_chunk();
}

void Primary::follow_input(bool is_on_air) {
  if (!encoded_.has_resume_sequence()) {
    context_.report({.name = "rendition_idle",
                     .log_id = log_id_,
                     .epoch = writer_.get_epoch(),
                     .sequence = encoded_.next_sequence()});
  }
  discard_input();
  state_ = Following{{encoded_, is_on_air},
                     encoded_.has_resume_sequence() && encoded_.idleness() == pb::IDLENESS_NONE};
  read_from(encoded_.input_index() + 1);
}

void Primary::commit_start_point() {
  auto& [follower, is_refused] = std::get<Following>(state_);
  is_refused = is_refused && follower.is_on_air() && (demand_.is_required() || !demand_.is_known());
  const pb::Idleness idleness = !follower.is_on_air() ? pb::IDLENESS_OFF_AIR
                                : is_refused          ? pb::IDLENESS_NONE
                                                      : pb::IDLENESS_ON_AIR;
  const pb::Checkpoint& start = follower.get_start();
  const bool changes_playlist = !encoded_.has_resume_sequence() ||
                                idleness != encoded_.idleness() ||
                                start.broadcast().number() != encoded_.broadcast().number();
  if ((!changes_playlist && start.input_index() == encoded_.input_index()) ||
      !writer_.has_capacity() || writer_.get_status() != log::Writer::Status::kLeading) {
    return;
  }
  const Sequence next_sequence = encoded_.next_sequence();
  encoded_ = start;
  encoded_.set_next_sequence(next_sequence);
  encoded_.set_resume_sequence(start.next_sequence());
  encoded_.set_paused(true);
  encoded_.set_idleness(idleness);
  submitted_ = encoded_;
  // Nothing waits for a later start point, so it leaves with the source rendition's next chunk.
  append_chunk(changes_playlist || !follower.is_on_air()
                   ? kDistantPast
                   : context_.get_time() + context_.get_settings().chunk_duration);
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
  encoder_.stop_encoder();
  reader_.reset();
  submitted_ = encoded_;
}

void Primary::stop() {
  discard_input();
  if (!has_failed()) state_ = Paused{};
}

Duration Primary::get_backlog() const {
  return is_skipping() || is_following() ? Duration::zero()
                                         : input_.get_backlog(encoded_.input_index());
}

Duration Primary::get_lag() const {
  return is_skipping() || is_following() ? Duration::zero()
                                         : input_.get_lag(encoded_.input_index());
}

bool Primary::is_waiting_for_encoder() const {
  const std::deque<PendingJob>& jobs = encoder_.get_jobs();
  return !jobs.empty() && !jobs.front().is_replay &&
         (jobs.size() + reader_->get_record_count()) * Duration(1s) >=
             input_.get_fps() * kMinEncoderQueue;
}

double Primary::get_cores(bool shares_decoder) const {
  // Before the rendition's first frame, the frame rate is only a guess.
  const bool awaits_first_frame = submitted_.fps() == 0 && !encoded_.paused();
  if (!input_.has_video() || !is_on_air() || awaits_first_frame) return 0;
  return static_cast<double>(get_cpu_us_per_frame(get_config(), shares_decoder)) *
         input_.get_fps() / kMicrosecondsPerSecond;
}

}  // namespace vmesh::transcode
