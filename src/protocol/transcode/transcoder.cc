#include "transcode/transcoder.h"

#include <limits>
#include <utility>

#include "core/channel.h"

namespace vmesh::transcode {
namespace {

constexpr Duration kOfferLifetime = 3s;
constexpr Duration kConnectionInterval = 5s;
constexpr Duration kReacquireTimeout = 200ms;
// Exceeds a segment. A primary whose input stalls within one then moves at a chunk boundary.
constexpr Duration kKeyframeTimeout = 2500ms;
// Exceeds the time in which the replicas wake every other candidate.
constexpr Duration kLastResortDelay = 400ms;
// The standbys have just failed to take the lease, so it does not return to them at once.
constexpr Duration kLastResortOwnershipDuration = 10s;
// Exceeds the lease at a replica that missed the release, and a standby's request after it.
constexpr Duration kDegradedLinkDelay = 1s;

}  // namespace

Transcoder::Transcoder(Context& context, LogId log_id) : context_(context), log_id_(log_id) {
  candidate_.emplace(context_, log_id_);
}

void Transcoder::handle_message(const NodeId& source, pb::Message message, double spare_cores) {
  const pb::LogMessage& body = message.log();
  if (body.has_standby_status()) {
    offers_[source] = {body.standby_status().spare_cores(), body.standby_status().draining(),
                       context_.get_time()};
  }
  if (primary_) {
    primary_->handle_message(source, std::move(message));
    if (move_start_time_) advance_move();
  } else if (body.has_standby_checkpoint()) {
    handle_checkpoint(source, body.standby_checkpoint(), spare_cores);
  } else if (body.has_lease_reply() && !declines_vacancy()) {
    if (const std::optional<log::Grant> grant = candidate_->handle_reply(source, message)) {
      candidate_.reset();
      // At a handover, the grant can overtake the previous primary's last checkpoint.
      store_checkpoint(grant->tail.state().checkpoint(), "lease_grant");
      primary_ = std::make_unique<Primary>(context_, log_id_, *grant);
      acquisition_time_ = context_.get_time();
      acquisition_cause_ = grant->cause;
      is_last_resort_ = context_.is_draining();
      context_.get_statistics().count_takeover(grant->cause);
    }
  }
}

void Transcoder::store_checkpoint(const pb::Checkpoint& checkpoint, std::string detail) {
  if (checkpoint.input_index() <= checkpoint_.input_index()) return;
  checkpoint_ = checkpoint;
  context_.report({.severity = Severity::kDebug,
                   .name = "checkpoint_received",
                   .log_id = log_id_,
                   .sequence = checkpoint.next_sequence(),
                   .detail = std::move(detail)});
}

void Transcoder::handle_checkpoint(const NodeId& primary, const pb::Checkpoint& checkpoint,
                                   double spare_cores) {
  store_checkpoint(checkpoint, {});
  pb::Message reply = context_.create_message(log_id_);
  reply.mutable_log()->mutable_standby_status()->set_spare_cores(spare_cores);
  reply.mutable_log()->mutable_standby_status()->set_draining(context_.is_draining());
  context_.send(primary, std::move(reply));
}

void Transcoder::handle_tick() {
  if (!primary_) {
    candidate_->handle_tick();
    if (connection_throttle_.try_acquire(context_.get_time(), kConnectionInterval)) {
      // Keeps the connections open that a takeover needs, and the configuration current.
      pb::LogMessage body;
      body.mutable_status_request();
      log::send_to_replicas(context_, log_id_, body);
    }
    return;
  }
  primary_->handle_tick();
  const log::Writer::Status status = primary_->get_writer().get_status();
  if (status == log::Writer::Status::kExpired) {
    if (primary_->get_writer().has_left_degraded_link()) degraded_link_time_ = context_.get_time();
    become_standby();
  } else if (status == log::Writer::Status::kSuperseded) {
    // If the higher epoch belongs to a failed candidate, this node still has a quorum's lease.
    become_standby();
    candidate_->probe_until(context_.get_time() + kReacquireTimeout);
  } else {
    advance_move();
  }
}

bool Transcoder::declines_vacancy() {
  if (context_.get_time() - degraded_link_time_ < kDegradedLinkDelay) return true;
  if (!context_.is_draining() || candidate_->is_requesting()) return false;
  const MonotonicTime now = context_.get_time();
  if (now - std::exchange(vacancy_notice_time_, now) > kLastResortDelay) vacancy_start_time_ = now;
  return context_.is_stopping() || now - vacancy_start_time_ < kLastResortDelay;
}

std::optional<Transcoder::PlannedMove> Transcoder::plan_move() const {
  const double cores = primary_->get_required_cores();
  if (context_.is_draining()) {
    std::optional<NodeId> successor = find_standby_with_capacity(cores);
    if (!successor) successor = find_standby_with_capacity(std::numeric_limits<double>::lowest());
    const bool must_stay =
        !successor ||
        (is_last_resort_ && context_.get_time() - acquisition_time_ < kLastResortOwnershipDuration);
    if (must_stay && !context_.is_stopping()) return std::nullopt;
    return PlannedMove{"drain", successor.value_or(NodeId())};
  }
  const pb::ChannelConfig& config = *context_.get_directory().find_channel(log_id_.channel_id);
  const pb::Handover& handover = get_rendition(config, log_id_.number).handover();
  if (handover.epoch() != primary_->get_writer().get_epoch() ||
      !has_offered(handover.successor(), cores)) {
    return std::nullopt;
  }
  return PlannedMove{"rebalance", handover.successor()};
}

void Transcoder::advance_move() {
  const std::optional<PlannedMove> move = plan_move();
  primary_->set_holding(move.has_value());
  if (!move) return move_start_time_.reset();
  if (!move_start_time_) move_start_time_ = context_.get_time();
  if (primary_->is_between_segments() ||
      context_.get_time() - *move_start_time_ >= kKeyframeTimeout) {
    release(move->cause, move->successor);
  }
}

void Transcoder::release(std::string_view cause, const NodeId& successor) {
  if (!primary_) return candidate_->withdraw();
  if (const log::Writer& writer = primary_->get_writer(); !writer.has_ended()) {
    context_.report({.name = "lease_lost",
                     .log_id = log_id_,
                     .epoch = writer.get_epoch(),
                     .detail = std::string(cause)});
  }
  primary_->get_writer().release(cause, successor);
  become_standby();
}

void Transcoder::become_standby() {
  primary_->stop();
  primary_.reset();
  offers_.clear();
  move_start_time_.reset();
  candidate_.emplace(context_, log_id_);
}

bool Transcoder::has_offered(const NodeId& standby, double cores) const {
  const auto offer = offers_.find(standby);
  return offer != offers_.end() && !offer->second.draining && offer->second.spare_cores >= cores &&
         context_.get_time() - offer->second.time < kOfferLifetime;
}

void Transcoder::reduce_offer(const NodeId& standby, double cores) {
  if (const auto offer = offers_.find(standby); offer != offers_.end()) {
    offer->second.spare_cores -= cores;
  }
}

std::optional<NodeId> Transcoder::find_standby_with_capacity(double cores) const {
  const pb::ChannelConfig& config = *context_.get_directory().find_channel(log_id_.channel_id);
  for (const NodeId& standby : get_rendition(config, log_id_.number).candidates()) {
    if (has_offered(standby, cores)) return standby;
  }
  return std::nullopt;
}

}  // namespace vmesh::transcode
