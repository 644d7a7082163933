#include "transcode/input_tracker.h"

#include <algorithm>

#include "transcode/encoder_job.h"

namespace vmesh::transcode {
namespace {

constexpr std::uint32_t kAssumedFps = 30;
constexpr Duration kOffAirTimeout = 2s;

}  // namespace

InputTracker::InputTracker(const Context& context, std::uint32_t fps)
    : context_(context), fps_(fps != 0 ? fps : kAssumedFps) {}

void InputTracker::observe_commit(LogIndex commit_index, Duration batch_duration) {
  if (commit_index <= commit_index_) return;
  const LogIndex previous_index = std::exchange(commit_index_, commit_index);
  commit_time_ = context_.get_time();
  batch_duration_ = std::min(get_backlog(previous_index), batch_duration);
}

void InputTracker::observe_record(const pb::Record& record) {
  const pb::FrameState& input = record.state().frames();
  has_media_session_ended_ = input.has_media() && !may_continue(input);
  if (!record.has_frame()) return;
  fps_ = input.fps();
  has_video_ = !input.has_media() || input.media().config().has_video();
}

void InputTracker::observe_picture_rate(std::uint32_t picture_rate) {
  has_video_ = picture_rate != 0;
  if (has_video_) fps_ = picture_rate;
}

bool InputTracker::is_on_air() const {
  return context_.get_time() - commit_time_ <= kOffAirTimeout;
}

Duration InputTracker::get_backlog(LogIndex input_index) const {
  const LogIndex frame_count = commit_index_ - std::min(commit_index_, input_index);
  return from_seconds(static_cast<double>(frame_count) / fps_);
}

Duration InputTracker::get_lag(LogIndex input_index) const {
  // One frame in the encoder is no lag.
  return get_backlog(input_index) -
         std::max(Duration(1s) / fps_, batch_duration_ - (context_.get_time() - commit_time_));
}

}  // namespace vmesh::transcode
