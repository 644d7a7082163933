#include "ingest/cue_writer.h"

#include <algorithm>

#include "core/channel.h"
#include "core/defects.h"
#include "core/protocol_level.h"
#include "log/cue_ids.h"

namespace vmesh::ingest {
namespace {

constexpr std::size_t kMaxPendingCount = 256;
constexpr Duration kWarningInterval = 10s;

}  // namespace

CueWriter::CueWriter(Context& context, ChannelId channel_id, pb::CueIds ids)
    : context_(context), channel_id_(channel_id), ids_(std::move(ids)) {
  if (has_defect("forgotten_cue_ids")) ids_.Clear();
}

bool CueWriter::is_enabled() const {
  return context_.get_directory().get_protocol_level() >= kCueProtocolLevel;
}

void CueWriter::queue_request(const NodeId& source, const pb::CueRequest& request) {
  const auto is_repeat = [&](const PendingReply& pending) {
    return pending.reply.token() == request.token();
  };
  if (!is_enabled() || replies_.size() == kMaxPendingCount ||
      std::ranges::any_of(replies_, is_repeat)) {
    return;
  }
  requests_.push_back(request);
  replies_.emplace_back(PendingReply{source}).reply.set_token(request.token());
}

CueStep CueWriter::create_step(const pb::FrameState& previous) const {
  return {previous, ids_, requests_, is_enabled()};
}

bool CueWriter::finish_step(CueStep& step, bool begins_segment, pb::Record& record) {
  pb::FrameState& state = *record.mutable_state()->mutable_frames();
  step.finish_frame(begins_segment, state, *record.mutable_frame());
  count_signals(step);
  if (requests_.empty()) return false;
  log::add_cue_ids(ids_, record.frame().cue_ids());
  auto pending = replies_.end() - std::ssize(requests_);
  for (const pb::CueReply::Result result : step.get_results()) {
    pending->reply.set_result(result);
    (pending++)->frame_count = state.next_frame_index();
  }
  requests_.clear();
  return true;
}

void CueWriter::count_signals(const CueStep& step) {
  Statistics& statistics = context_.get_statistics();
  statistics.count_signals(SignalResult::kAccepted, step.get_accepted_count());
  for (const auto& [result, cause] : step.get_skipped_signals()) {
    statistics.count_signals(result, 1);
    if (!warning_throttle_.try_acquire(context_.get_time(), kWarningInterval)) continue;
    context_.report({.severity = Severity::kWarning,
                     .name = "signal_skipped",
                     .log_id = {channel_id_, kFrameLog},
                     .detail = fmt::format("{}: {}", get_signal_result_name(result), cause)});
  }
}

void CueWriter::answer_requests(const pb::FrameState& committed) {
  for (; replies_.size() > requests_.size() &&
         replies_.front().frame_count <= committed.next_frame_index();
       replies_.pop_front()) {
    pb::Message message = context_.create_message({channel_id_, kFrameLog});
    *message.mutable_log()->mutable_cue_reply() = replies_.front().reply;
    context_.send(replies_.front().destination, std::move(message));
  }
}

}  // namespace vmesh::ingest
