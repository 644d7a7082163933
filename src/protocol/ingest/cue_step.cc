#include "ingest/cue_step.h"

#include <algorithm>
#include <cstdlib>

#include "codec/media_config.h"
#include "core/cue_limits.h"
#include "core/digest.h"
#include "core/error.h"
#include "source/id3.h"
#include "source/signal_queue.h"

namespace vmesh::ingest {
namespace {

using codec::kTicksPerMillisecond;
using codec::kTicksPerSecond;

constexpr int kMaxFrameSignalCount = 256;
constexpr std::int64_t kMaxSignalOffset = 30 * kTicksPerSecond;
// A backup publisher's tag repeats an equal one that is this close. Another encoder's times differ
// by the pause of the takeover.
constexpr std::int64_t kTagTolerance = 3 * kTicksPerMillisecond;
constexpr std::int64_t kSessionTagTolerance = 4 * kTicksPerSecond;
constexpr std::int64_t kRecentTagDuration = 6 * kTicksPerSecond;
constexpr int kMaxRecentTagCount = 128;

}  // namespace

void CueStep::begin_frame(const FrameTiming& timing) {
  timing_ = timing;
  time_ = timing.unix_time_offset_ms * kTicksPerMillisecond + timing.time;
  schedule_.emplace(state_, time_, time_ + timing.composition_offset + timing.duration / 2);
  auto& tags = *state_.mutable_recent_tags();
  while (!tags.empty() &&
         (tags[0].time() + kRecentTagDuration < time_ || tags.size() > kMaxRecentTagCount)) {
    tags.DeleteSubrange(0, 1);
  }
  if (previous_.next_frame_index() == 0) {
    for (pb::RecentTag& tag : tags) tag.set_precedes_session(true);
  }
  for (const pb::CueRequest& request : requests_) results_.push_back(apply_request(request));
}

void CueStep::begin_synthetic_frame(std::int64_t unix_time_ms) {
  if (!previous_.has_cues() && requests_.empty()) return;
  state_ = previous_.cues();
  const auto get_offset = [&](std::uint64_t frame_count) {
    return static_cast<std::int64_t>(frame_count * kTicksPerSecond / previous_.fps());
  };
  const std::uint64_t index = previous_.next_frame_index();
  if (index == 0 || !previous_.has_cues()) {
    state_.set_session_start_time(std::max(unix_time_ms * kTicksPerMillisecond, state_.end_time()) -
                                  get_offset(index));
  }
  state_.set_end_time(state_.session_start_time() + get_offset(index + 1));
  begin_frame({.time = state_.session_start_time() + get_offset(index),
               .duration = get_offset(1),
               .can_splice = true});
}

bool CueStep::begin_media_frame(const pb::MediaFrame& frame, const FrameTiming& timing) {
  if (!previous_.has_cues() && requests_.empty() && frame.signals().empty()) return false;
  state_ = previous_.cues();
  begin_frame(timing);
  for (int index = 0; index < frame.signals_size(); ++index) {
    const pb::InputSignal& signal = frame.signals(index);
    try {
      const SignalResult result = !is_enabled_                   ? SignalResult::kProtocolLevel
                                  : index < kMaxFrameSignalCount ? apply_signal(signal)
                                                                 : SignalResult::kOverLimit;
      if (result == SignalResult::kAccepted) {
        ++accepted_count_;
      } else {
        skipped_.push_back({result, signal.has_id3_tag() ? "an ID3 tag" : "an SCTE-35 section"});
      }
    } catch (const Error& error) {
      skipped_.push_back({SignalResult::kMalformed, error.get_message()});
    }
  }
  return timing.can_splice && schedule_.value().is_splice_due();
}

pb::CueReply::Result CueStep::apply_request(const pb::CueRequest& request) {
  const std::uint64_t digest = compute_hash(request.id(), previous_.broadcast().number());
  const auto has_id = [&](const pb::CueIds& ids) {
    const auto& digests = request.has_text() ? ids.metadata_digests() : ids.cue_digests();
    return std::ranges::find(digests, digest) != digests.end();
  };
  const bool is_known = has_id(ids_) || has_id(added_ids_);
  if (request.has_ends_break()) {
    schedule_.value().end_break(request.id());
    return is_known ? pb::CueReply::RESULT_COMMITTED : pb::CueReply::RESULT_UNKNOWN_ID;
  }
  if (is_known) return pb::CueReply::RESULT_COMMITTED;
  if (request.has_text() ? !add_metadata(source::create_text_tag(request.id(), request.text()),
                                         timing_.time + timing_.composition_offset)
                         : !schedule_.value().add_break(request.id(), request.duration_ms())) {
    return pb::CueReply::RESULT_OVER_LIMIT;
  }
  request.has_text() ? added_ids_.add_metadata_digests(digest) : added_ids_.add_cue_digests(digest);
  return pb::CueReply::RESULT_COMMITTED;
}

SignalResult CueStep::apply_signal(const pb::InputSignal& signal) {
  if (signal.scte35_section().size() > kMaxSpliceSectionSize ||
      signal.id3_tag().size() > kMaxId3TagSize) {
    return SignalResult::kOverLimit;
  }
  if (signal.offset() < -kMaxSignalOffset || signal.offset() > kMaxSignalOffset)
    return SignalResult::kOutOfRange;
  if (signal.has_id3_tag()) return apply_tag(signal);
  // The demultiplexer replaces a signal for which it has no room with an empty one.
  return signal.has_scte35_section() ? apply_section(signal) : SignalResult::kOverLimit;
}

SignalResult CueStep::apply_section(const pb::InputSignal& signal) {
  SignalResult result = SignalResult::kAccepted;
  for (const source::SpliceEvent& event : source::parse_splice_section(signal.scte35_section())) {
    const std::int64_t lead =
        event.timestamp ? source::subtract_timestamps(*event.timestamp, signal.timestamp()) : 0;
    result = std::max(result, schedule_.value().apply_event(event, time_ + signal.offset() + lead,
                                                            signal.scte35_section()));
  }
  return result;
}

SignalResult CueStep::apply_tag(const pb::InputSignal& signal) {
  source::check_id3_tags(signal.id3_tag());
  const auto digest = static_cast<std::uint32_t>(compute_hash(signal.id3_tag()));
  const std::int64_t time = time_ + signal.offset();
  const auto is_repeated = [&](const pb::RecentTag& tag) {
    return tag.digest() == digest &&
           std::abs(tag.time() - time) <=
               (tag.precedes_session() ? kSessionTagTolerance : kTagTolerance);
  };
  if (std::ranges::any_of(state_.recent_tags(), is_repeated)) return SignalResult::kAccepted;
  if (!add_metadata(signal.id3_tag(), timing_.time + signal.offset()))
    return SignalResult::kOverLimit;
  pb::RecentTag& recent = *state_.add_recent_tags();
  recent.set_digest(digest);
  recent.set_time(time);
  return SignalResult::kAccepted;
}

bool CueStep::add_metadata(std::string tag, std::int64_t time) {
  if (time_ - state_.period_start_time() >= kMetadataPeriod.count() * kTicksPerSecond) {
    state_.set_period_start_time(time_);
    state_.clear_period_tag_count();
    state_.clear_period_byte_count();
  }
  if (state_.period_tag_count() == kMaxPeriodTagCount ||
      state_.period_byte_count() + tag.size() > kMaxPeriodTagByteCount) {
    return false;
  }
  state_.set_period_tag_count(state_.period_tag_count() + 1);
  state_.set_period_byte_count(state_.period_byte_count() + tag.size());
  state_.set_tag_count(state_.tag_count() + 1);
  pb::TimedMetadata& metadata = *metadata_.Add();
  metadata.set_number(state_.tag_count());
  metadata.set_time(std::max<std::int64_t>(time, 0));
  metadata.set_id3_tag(std::move(tag));
  return true;
}

void CueStep::finish_frame(bool begins_segment, pb::FrameState& state, pb::Frame& record) {
  if (!schedule_) return;
  if (begins_segment) {
    const std::int64_t start_time = state.has_media() ? state.media().segment_start_time() : time_;
    const std::int64_t unix_time_ms =
        timing_.unix_time_offset_ms + start_time / kTicksPerMillisecond;
    if (!state.has_media()) state_.set_segment_unix_time_ms(unix_time_ms);
    const Sequence sequence = state.next_sequence() - (state.segment_frame_count() == 0 ? 1 : 0);
    schedule_->begin_segment(sequence, unix_time_ms, timing_.can_splice);
  }
  if (!metadata_.empty()) record.mutable_metadata()->Swap(&metadata_);
  if (added_ids_.ByteSizeLong() > 0) *record.mutable_cue_ids() = added_ids_;
  state.clear_cues();
  if (state_.ByteSizeLong() > 0) *state.mutable_cues() = state_;
}

}  // namespace vmesh::ingest
