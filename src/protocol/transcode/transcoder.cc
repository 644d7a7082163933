#include "transcode/transcoder.h"

#include <limits>
#include <tuple>
#include <utility>

#include "core/cause.h"
#include "core/channel.h"
#include "core/channel_settings.h"
#include "core/defects.h"
#include "log/link_delay.h"
#include "runtime/congestion.h"

namespace vmesh::transcode {
namespace {

// A steady primary is reviewed with the next input after this time, and has no wakeup of its own.
constexpr Duration kSteadyReviewInterval = 250ms;
constexpr Duration kSteadyReviewSlack = 500ms;
constexpr Duration kUrgentReviewInterval = 20ms;
constexpr Duration kOfferLifetime = 3s;
// Between a standby's messages to the replicas, which rank it last while its host is slow.
constexpr Duration kConnectionInterval = 20s;
constexpr Duration kSlowHostInterval = 10s;
constexpr Duration kReacquireTimeout = 200ms;
// Exceeds a segment. A primary whose input stalls within one then moves at a chunk boundary.
constexpr Duration kKeyframeTimeout = 2500ms;
// Exceeds the time in which the replicas wake every other candidate.
constexpr Duration kLastResortDelay = 400ms;
// What a move gains that no lag demands. It waits for one half-life of a single move's penalty.
constexpr Duration kPlannedMoveGain = 250ms;
// Keeps renditions whose audience estimates fluctuate from displacing each other.
constexpr std::uint64_t kMinAudienceRatio = 2;
constexpr std::uint64_t kMinAudienceMargin = 10;

// Returns the spare cores, and those of the renditions that the node would pause before one with
// `log_number` and `audience`: all of a lower priority, and the much less watched of the same.
double get_available_cores(const pb::CoreOffer& offer, LogNumber log_number,
                           std::uint64_t audience) {
  double cores = offer.spare_cores() + offer.preemptible_cores();
  for (const pb::CoreOffer::Rendition& rendition : offer.pausable_renditions()) {
    if (!is_displaced(rendition.log_number(), rendition.audience(), log_number, audience)) break;
    cores += rendition.cores();
  }
  return cores;
}

// Returns the delay that this standby would have to a quorum. Its links to the replicas may have
// been idle since before a queue formed, so its congestion counts as MovePolicy counts theirs.
Duration estimate_quorum_delay(const Context& context, const pb::Membership& membership) {
  const Duration congestion_delay = context.get_link(context.get_node_id()).congestion_delay;
  return std::max(log::get_quorum_delay(context, membership, log::get_link_delay),
                  2 * get_congestion_grace(congestion_delay));
}

// True if this node and `standby` are both congested, and `standby` not measurably less.
bool shares_congestion(const Context& context, const NodeId& standby) {
  const LinkEstimate link = context.get_link(standby);
  return std::min(link.congestion_delay, link.peer_congestion_delay) > kHarmlessCongestionDelay &&
         !log::is_measurably_lower(context, link.peer_congestion_delay, link.congestion_delay);
}

}  // namespace

bool is_displaced(LogNumber number, std::uint64_t audience, LogNumber other_number,
                  std::uint64_t other_audience) {
  return number <= other_number &&
         kMinAudienceRatio * audience + kMinAudienceMargin < other_audience;
}

Transcoder::Transcoder(Context& context, LogId log_id) : context_(context), log_id_(log_id) {
  candidate_.emplace(context_, log_id_);
}

const pb::ChannelConfig& Transcoder::get_channel_config() const {
  return *context_.get_directory().find_channel(log_id_.channel_id);
}

const pb::RenditionConfig& Transcoder::get_rendition_config() const {
  return get_rendition(get_channel_config(), log_id_.number);
}

int Transcoder::get_priority_rank() const {
  return vmesh::get_priority_rank(get_channel_config().priority());
}

bool Transcoder::is_pausable() const {
  return log_id_.number != kSourceLog && log_id_.number + 1 != get_log_count(get_channel_config());
}

double Transcoder::estimate_cores(std::optional<std::uint32_t> fps) const {
  return to_seconds(std::chrono::microseconds(get_rendition_config().cpu_us_per_frame())) *
         fps.value_or(primary_ ? primary_->get_fps() : checkpoint_.fps());
}

void Transcoder::handle_message(const NodeId& source, pb::Message message,
                                const pb::CoreOffer& offer) {
  const pb::LogMessage& body = message.log();
  if (primary_ && body.has_standby_status()) handle_standby_status(source, body.standby_status());
  if (primary_) {
    primary_->handle_message(source, std::move(message));
    if (move_start_time_) advance_move();
    schedule_review();
  } else if (body.has_standby_checkpoint()) {
    store_checkpoint(body.standby_checkpoint(), {});
    send_status(source, offer, false);
    contact_replicas();
  } else if (body.has_core_request()) {
    const double cores = body.core_request().cores();
    const double available_cores =
        get_available_cores(offer, log_id_.number, body.core_request().audience());
    const bool accepts = !context_.is_draining() && cores <= available_cores + get_load();
    if (accepts)
      std::tie(reserved_cores_, reservation_time_) = std::pair(cores, context_.get_time());
    send_status(source, offer, accepts);
  } else if (body.has_read_reply() && prefetch_reader_) {
    prefetch_reader_->handle_reply(std::move(*message.mutable_log()->mutable_read_reply()));
  }
}

// Keeps the connections open that a takeover needs, and the configuration current.
void Transcoder::contact_replicas() {
  const Duration host_delay = context_.get_host_delay();
  const bool is_slow = is_slower_host(std::max(host_delay, reported_host_delay_), {});
  if (!connection_throttle_.try_acquire(context_.get_time(),
                                        is_slow ? kSlowHostInterval : kConnectionInterval)) {
    return;
  }
  reported_host_delay_ = host_delay;
  pb::Message message = context_.create_message(log_id_);
  message.mutable_log()->mutable_status_request()->set_host_delay_ms(host_delay / 1ms);
  for (const NodeId& replica : get_members(get_channel_config().membership())) {
    context_.send(replica, message, Lane::kStream, Urgency::kAhead);
  }
}

void Transcoder::handle_standby_status(const NodeId& standby, const pb::StandbyStatus& status) {
  offers_[standby] = {status, context_.get_time()};
  ranking_.record_delay(standby, std::chrono::milliseconds(status.host_delay_ms()),
                        context_.get_time());
  if (status.accepts_handover() && standby == requested_standby_) {
    move_lease(pb::CAUSE_CPU_OVERLOAD, standby);
  }
}

void Transcoder::handle_lease_reply(const NodeId& replica, const pb::Message& message,
                                    const NodeId& frame_source) {
  if (primary_) return;
  const pb::LeaseReply& reply = message.log().lease_reply();
  if (reply.result() == pb::LeaseReply::RESULT_EXPIRING) {
    prefetch_timer_.schedule(context_.get_time() + context_.get_settings().lease_duration / 2);
    if (prefetch_reader_ || context_.is_draining()) return;
    prefetch_reader_ =
        std::make_unique<log::FrameReader>(context_, log_id_, reply.resume_index(), replica);
    return;
  }
  if (declines_vacancy()) return;
  const std::optional<log::Grant> grant = candidate_->handle_reply(replica, message);
  if (!grant) return;
  candidate_.reset();
  // At a handover, the grant can overtake the previous primary's last checkpoint.
  store_checkpoint(grant->tail.state().checkpoint(), "lease_grant");
  primary_ = std::make_unique<Primary>(context_, log_id_, *grant, std::move(prefetch_reader_),
                                       frame_source.empty() ? grant->tail_source : frame_source);
  primary_->get_writer().set_listener([this] { review_primary(); });
  acquisition_time_ = review_time_ = context_.get_time();
  schedule_review();
  acquisition_cause_ = grant->cause;
  // The standbys have just failed to take the lease, so it does not return to them at once.
  if (context_.is_draining()) primary_->get_move_policy().raise_penalty();
  context_.get_statistics().count_takeover(grant->cause);
  takeover_duration_ = grant->takeover_duration;
  if (takeover_duration_) {
    context_.get_statistics().takeover_duration.add_sample(to_seconds(*takeover_duration_));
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

void Transcoder::send_status(const NodeId& primary, const pb::CoreOffer& offer,
                             bool accepts_handover) {
  pb::Message reply = context_.create_message(log_id_);
  pb::StandbyStatus& status = *reply.mutable_log()->mutable_standby_status();
  *status.mutable_offer() = offer;
  status.set_link_delay_ms(static_cast<std::uint32_t>(
      estimate_quorum_delay(context_, get_channel_config().membership()) / 1ms));
  status.set_accepts_handover(accepts_handover);
  status.set_host_delay_ms(context_.get_host_delay() / 1ms);
  status.set_draining(context_.is_draining());
  // The primary repeats a checkpoint that has no answer.
  context_.send(primary, std::move(reply), accepts_handover ? Lane::kStream : Lane::kDatagram);
}

void Transcoder::handle_sync_notice(const NodeId& source, const pb::Message& message) {
  if (primary_) primary_->handle_sync_notice(source, message);
  schedule_review();
}

void Transcoder::handle_heartbeat_reply(const NodeId& source, MonotonicTime renewal_time,
                                        const pb::Heartbeat::Lease& lease) {
  if (primary_) primary_->handle_heartbeat_reply(source, renewal_time, lease);
  schedule_review();
}

void Transcoder::handle_encoder_result(EncoderFinished result) {
  primary_->handle_encoder_result(std::move(result));
  schedule_review();
}

void Transcoder::handle_channel_change() {
  if (primary_) review_timer_.schedule(context_.get_time());
}

void Transcoder::schedule_review() {
  if (!primary_) return;
  if (primary_->is_steady() && !move_start_time_ && !context_.is_draining()) {
    review_timer_.schedule_by(review_time_ + kSteadyReviewInterval, kSteadyReviewSlack);
  } else {
    review_timer_.schedule_by(review_time_ + kUrgentReviewInterval +
                                  context_.get_link(context_.get_node_id()).processing_delay,
                              context_.get_settings().heartbeat_interval - kUrgentReviewInterval);
  }
}

void Transcoder::review_primary() {
  review_time_ = context_.get_time();
  review_timer_.cancel();
  primary_->review_state();
  const log::Writer::Status status = primary_->get_writer().get_status();
  if (status == log::Writer::Status::kExpired) {
    become_standby();
  } else if (status == log::Writer::Status::kSuperseded) {
    // If the higher epoch belongs to a failed candidate, this node still has a quorum's lease. It
    // keeps that only if it was doing its work.
    if (primary_->get_move_policy().is_lagging({})) return release(pb::CAUSE_NO_PROGRESS);
    become_standby();
    candidate_->probe_until(context_.get_time() + kReacquireTimeout);
  } else if (primary_->has_finished_broadcast()) {
    release(pb::CAUSE_OFF_AIR);
  } else if (const std::optional<NodeId> standby = find_standby_with_better_link()) {
    move_lease(pb::CAUSE_DEGRADED_LINK, *standby);
  } else {
    advance_move();
  }
  schedule_review();
}

bool Transcoder::declines_vacancy() {
  if (!context_.is_draining() || candidate_->is_requesting()) return false;
  const MonotonicTime now = context_.get_time();
  if (now - std::exchange(vacancy_notice_time_, now) > kLastResortDelay) vacancy_start_time_ = now;
  return context_.is_stopping() || now - vacancy_start_time_ < kLastResortDelay;
}

std::optional<Transcoder::PlannedMove> Transcoder::plan_move() const {
  if (!context_.is_stopping() && !primary_->get_move_policy().is_worth_moving(kPlannedMoveGain)) {
    return std::nullopt;
  }
  const double cores = primary_->is_idle() ? 0 : primary_->get_required_cores();
  if (context_.is_draining()) {
    const std::vector<NodeId> standbys = rank_standbys();
    std::optional<NodeId> successor = find_standby_with_capacity(standbys, cores);
    if (!successor) {
      successor = find_standby_with_capacity(standbys, std::numeric_limits<double>::lowest());
    }
    if (!successor && !context_.is_stopping()) return std::nullopt;
    return PlannedMove{pb::CAUSE_DRAIN, successor.value_or(NodeId())};
  }
  const pb::Handover& handover = get_rendition_config().handover();
  if (handover.epoch() != primary_->get_writer().get_epoch() ||
      !has_offered(handover.successor(), cores)) {
    return std::nullopt;
  }
  return PlannedMove{pb::CAUSE_REBALANCE, handover.successor()};
}

void Transcoder::advance_move() {
  const std::optional<PlannedMove> move = plan_move();
  primary_->set_stops_at_keyframe(move.has_value());
  if (!move) return move_start_time_.reset();
  if (!move_start_time_) move_start_time_ = context_.get_time();
  if (primary_->is_between_segments() ||
      context_.get_time() - *move_start_time_ >= kKeyframeTimeout) {
    release(move->cause, move->successor);
  }
}

void Transcoder::move_lease(pb::Cause cause, const NodeId& successor) {
  primary_->get_move_policy().raise_penalty();
  release(cause, successor);
}

void Transcoder::release(pb::Cause cause, const NodeId& successor) {
  if (!primary_) return candidate_->withdraw();
  if (const log::Writer& writer = primary_->get_writer(); !writer.has_ended()) {
    context_.report({.name = "lease_lost",
                     .log_id = log_id_,
                     .epoch = writer.get_epoch(),
                     .detail = get_cause_name(cause)});
  }
  primary_->get_writer().release(cause, successor, primary_->get_move_policy().get_penalty());
  become_standby();
}

void Transcoder::become_standby() {
  primary_->stop();
  primary_.reset();
  review_timer_.cancel();
  offers_.clear();
  requested_standby_.clear();
  move_start_time_.reset();
  candidate_.emplace(context_, log_id_);
}

double Transcoder::get_load() const {
  // The reservation outlasts the time in which a new primary learns that its channel is on air.
  const bool is_reserved =
      context_.get_time() - reservation_time_ < context_.get_settings().lease_duration;
  if (primary_ && primary_->is_on_air()) {
    return primary_->is_running() ? primary_->get_load() : 0;
  }
  return is_reserved ? reserved_cores_ : 0;
}

bool Transcoder::request_handover(double cores) {
  const bool awaits_reply =
      !requested_standby_.empty() && !offers_.contains(requested_standby_) &&
      context_.get_time() - handover_request_time_ < context_.get_settings().lease_duration;
  if (awaits_reply) return true;
  std::vector<NodeId> standbys = rank_standbys();
  // A move adds to a shared overload, and a pause relieves it. The lowest rendition cannot pause.
  if (is_pausable()) {
    std::erase_if(standbys, [&](const NodeId& id) { return shares_congestion(context_, id); });
  }
  std::optional<NodeId> standby = find_standby_with_capacity(standbys, cores);
  if (!standby) standby = find_standby_with_capacity(standbys, cores, primary_->get_audience());
  if (!standby) return false;
  offers_.erase(*standby);  // Its answer renews the offer.
  requested_standby_ = *standby;
  handover_request_time_ = context_.get_time();
  pb::Message message = context_.create_message(log_id_);
  pb::CoreRequest& request = *message.mutable_log()->mutable_core_request();
  request.set_cores(cores);
  request.set_audience(primary_->get_audience());
  context_.send(*standby, std::move(message));
  return true;
}

std::vector<NodeId> Transcoder::rank_standbys() const {
  const auto& candidates = get_rendition_config().candidates();
  std::vector<NodeId> standbys(candidates.begin(), candidates.end());
  std::erase(standbys, context_.get_node_id());
  ranking_.sort_standbys(standbys, context_.get_time());
  return standbys;
}

bool Transcoder::has_offered(const NodeId& standby, double cores,
                             std::optional<std::uint64_t> audience) const {
  const auto entry = offers_.find(standby);
  if (entry == offers_.end()) return false;
  const auto& [status, time] = entry->second;
  const double offered_cores = audience
                                   ? get_available_cores(status.offer(), log_id_.number, *audience)
                                   : status.offer().spare_cores();
  return !status.draining() && offered_cores >= cores &&
         context_.get_time() - time < kOfferLifetime;
}

std::optional<NodeId> Transcoder::find_standby_with_capacity(
    const std::vector<NodeId>& standbys, double cores,
    std::optional<std::uint64_t> audience) const {
  for (const NodeId& standby : standbys) {
    if (has_offered(standby, cores, audience)) return standby;
  }
  return std::nullopt;
}

// The degraded link may have kept recent offers from arriving, so an old or missing one counts too.
std::optional<NodeId> Transcoder::find_standby_with_better_link() const {
  if (has_defect("zombie_primary")) return std::nullopt;
  for (const NodeId& standby : rank_standbys()) {
    const auto offer = offers_.find(standby);
    const pb::StandbyStatus& status =
        offer == offers_.end() ? pb::StandbyStatus::default_instance() : offer->second.status;
    if (!status.draining() && primary_->get_move_policy().should_leave_link(
                                  std::chrono::milliseconds(status.link_delay_ms()))) {
      return standby;
    }
  }
  return std::nullopt;
}

}  // namespace vmesh::transcode
