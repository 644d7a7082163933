#include "transcode/encoder_job.h"

#include <utility>

#include "core/channel.h"
#include "core/defects.h"
#include "log/batch_schedule.h"
#include "log/record_log.h"
#include "transcode/part_cutter.h"

namespace vmesh::transcode {
namespace {

// Takes the payload of `record`.
Job take_frame(pb::Record& record, Sequence sequence) {
  const pb::FrameState& input = record.state().frames();
  Job job{.input = {.sequence = sequence, .media = input.media()}};
  if (!record.has_frame()) return job;
  job.pending.payload_size = record.frame().payload().size();
  job.pending.runs_encoder = true;
  job.input.frame = {input.session_id(),
                     input.next_frame_index() - 1,
                     input.fps(),
                     sequence,
                     std::move(*record.mutable_frame()->mutable_payload()),
                     input.discontinuity_sequence(),
                     {record.frame().metadata().begin(), record.frame().metadata().end()}};
  return job;
}

pb::SegmentCues list_segment_cues(const pb::CueState& state) {
  pb::SegmentCues cues;
  cues.set_unix_time_ms(state.segment_unix_time_ms());
  for (const pb::Cue& cue : state.cues()) {
    if (cue.phase() == pb::Cue::PHASE_PENDING || !cue.has_ad_break()) continue;
    pb::AdBreak& ad_break = *cues.add_ad_breaks() = cue.ad_break();
    if (!ad_break.has_end_sequence()) ad_break.clear_in_section();
  }
  return cues;
}

void advance_checkpoint(pb::Checkpoint& checkpoint, const pb::Record& record,
                        LogNumber log_number) {
  const pb::FrameState& input = record.state().frames();
  checkpoint.set_input_index(record.index());
  checkpoint.set_input_epoch(record.epoch());
  if (input.has_broadcast()) *checkpoint.mutable_broadcast() = input.broadcast();
  if (record.has_frame()) {
    checkpoint.set_segment_frame_count(checkpoint.segment_frame_count() + 1);
    checkpoint.set_discontinuity_sequence(input.discontinuity_sequence());
    checkpoint.set_fps(input.fps());
  }
  if (record.has_frame() || (input.has_media() && checkpoint.segment_frame_count() > 0)) {
    checkpoint.set_segment_duration_us(
        log::get_segment_duration(input, checkpoint.segment_frame_count()) / 1us);
  }
  if (is_keyframe(record) && log_number != kSourceLog) {
    log::add_random_access_point(checkpoint, record.index(), input.media());
  } else if (!may_continue(input) || input.next_frame_index() == 0 ||
             input.media().gop_frame_count() == 0) {
    checkpoint.clear_keyframe_index();
  }
}

}  // namespace

bool may_continue(const pb::FrameState& input) {
  return input.open() || input.timeout_epoch() != 0;
}

bool is_keyframe(const pb::Record& record) {
  return record.has_frame() && record.state().frames().media().gop_frame_count() == 1;
}

Job create_job(pb::Record record, pb::Checkpoint& checkpoint, LogNumber log_number,
               bool has_parts) {
  const pb::FrameState& input = record.state().frames();
  Job job = take_frame(record, checkpoint.next_sequence());
  advance_checkpoint(checkpoint, record, log_number);
  job.pending.has_frame = record.has_frame();
  job.pending.begins_session = record.has_frame() && input.next_frame_index() == 1;
  if (checkpoint.segment_frame_count() > 0 && has_parts) {
    const std::uint32_t part_index = checkpoint.parts().count();
    job.pending.part_duration_us =
        cut_part(*checkpoint.mutable_parts(), record, checkpoint.segment_duration_us());
    if (job.pending.part_duration_us) job.input.part_index = part_index;
  }
  if (checkpoint.segment_frame_count() > 0 && input.segment_frame_count() == 0 &&
      (record.has_frame() || !has_defect("no_final_segment"))) {
    job.input.ends_segment = job.pending.runs_encoder = true;
    job.pending.segment_duration_us = checkpoint.segment_duration_us();
    checkpoint.set_next_sequence(checkpoint.next_sequence() + 1);
    checkpoint.set_segment_frame_count(0);
    checkpoint.set_segment_duration_us(0);
  }
  if (input.has_cues() && (job.input.ends_segment || job.input.part_index))
    job.pending.cues = list_segment_cues(input.cues());
  if (job.input.ends_segment && log_number == kSourceLog && !input.has_media() &&
      input.cues().segment_unix_time_ms() == 0 && input.has_input() &&
      input.next_frame_index() > 0) {
    if (!job.pending.cues) job.pending.cues.emplace();
    job.pending.cues->set_input_time_ms(
        input.input().start_unix_time_ms() +
        static_cast<std::int64_t>(1000 * input.next_frame_index() / input.fps()) -
        job.pending.segment_duration_us.value_or(0) / 1000);
  }
  job.pending.checkpoint = checkpoint;
  return job;
}

Job create_replay_job(pb::Record record, Sequence sequence) {
  Job job = take_frame(record, sequence);
  job.input.replay = job.pending.is_replay = true;
  return job;
}

}  // namespace vmesh::transcode
