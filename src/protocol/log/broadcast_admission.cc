#include "log/broadcast_admission.h"

#include <algorithm>

#include "core/channel.h"
#include "core/channel_settings.h"

namespace vmesh::log {
namespace {

// Three of these fit into an ingest node's timeout, and each has time for a handshake.
constexpr Duration kReplyTimeout = 350ms;
// Bounds the requests that the retries of a refused publisher cause.
constexpr Duration kRefusalLifetime = 500ms;
constexpr std::uint32_t kAssumedFps = 30;

// True if the channel is on air at `state`, or its publisher may be reconnecting.
bool expects_publisher(const Context& context, const pb::FrameState& state) {
  const std::chrono::milliseconds end_age(context.get_unix_time_ms() - state.end().unix_time_ms());
  return state.open() || state.timeout_epoch() != 0 ||
         (state.has_end() && end_age < context.get_settings().session_timeout);
}

}  // namespace

BroadcastAdmission::Decision BroadcastAdmission::handle_request(const NodeId& source,
                                                                const pb::Message& message,
                                                                const pb::ChannelConfig& config) {
  const pb::LeaseRequest& request = message.log().lease_request();
  const RecordLog& frames = logs_[kFrameLog]->get_records();
  const pb::FrameState& state = frames.get_state(frames.get_tail().index).frames();
  if (!request.has_claim() || request.epoch() != 0 || expects_publisher(context_, state)) {
    return Decision::kAdmitted;
  }
  if (request.is_saturated() || context_.refuses_broadcast(get_priority_rank(config.priority()))) {
    return Decision::kRefused;
  }
  const pb::RenditionConfig& lowest = *config.renditions().rbegin();
  if (lowest.cpu_us_per_frame() == 0 || config.transcoding() == pb::TRANSCODING_ON_DEMAND) {
    return Decision::kAdmitted;
  }
  if (!round_ || context_.get_time() >= round_->end_time) {
    round_ = Round{logs_.back()->get_lease().rank_candidates(lowest),
                   context_.get_time() + kAdmissionLifetime};
  }
  if (round_->decision == Decision::kPending && context_.get_time() >= round_->reply_deadline) {
    const std::uint32_t fps = request.fps() != 0 ? request.fps() : state.fps();
    ask_next_candidate(fps != 0 ? fps : kAssumedFps);
  }
  if (round_->decision == Decision::kPending) round_->request = {source, message};
  return round_->decision;
}

void BroadcastAdmission::ask_next_candidate(std::uint32_t fps) {
  if (round_->asked_count == round_->candidates.size()) {
    // Silence is no sign of an overload, and frames wait in their log for a primary.
    return decide(round_->has_refusal ? Decision::kRefused : Decision::kAdmitted);
  }
  const NodeId& candidate = round_->candidates[round_->asked_count++];
  pb::Message message = context_.create_message(logs_.back()->get_id());
  message.mutable_log()->mutable_reservation_request()->set_fps(fps);
  context_.send(candidate, std::move(message));
  round_->reply_deadline = context_.get_time() + kReplyTimeout;
}

std::optional<std::pair<NodeId, pb::Message>> BroadcastAdmission::handle_reply(
    const NodeId& candidate, const pb::ReservationReply& reply) {
  if (!round_ || context_.get_time() >= round_->end_time ||
      std::ranges::count(round_->candidates, candidate) == 0) {
    return std::nullopt;
  }
  logs_.back()->get_lease().record_shortage(
      candidate, reply.accepted() ? pb::CORE_SHORTAGE_NONE : pb::CORE_SHORTAGE_STARVES);
  if (reply.accepted()) {
    decide(Decision::kAdmitted);
  } else {
    round_->has_refusal = true;
    if (candidate == round_->candidates[round_->asked_count - 1]) {
      round_->reply_deadline = kDistantPast;
    }
  }
  return std::exchange(round_->request, std::nullopt);
}

void BroadcastAdmission::decide(Decision decision) {
  round_->decision = decision;
  round_->end_time = context_.get_time() +
                     (decision == Decision::kAdmitted ? kAdmissionLifetime : kRefusalLifetime);
}

}  // namespace vmesh::log
