#include "transcode/rendition_scheduler.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>
#include <limits>
#include <tuple>

#include "core/channel_settings.h"
#include "core/rendition_cost.h"

namespace vmesh::transcode {
namespace {

constexpr Duration kSampleInterval = 250ms;
constexpr Duration kSampleSlack = 750ms;  // While the node has the CPU time for its primaries.
// A pause withdraws a rendition for many seconds, so a brief starvation does not cause one.
constexpr Duration kPauseBacklog = 1500ms;
// Gives the overload manager the time to shed the viewers and streams that take the node's CPU.
constexpr Duration kDeliveryPauseBacklog = 4s;
constexpr double kResumeUtilization = 0.95;
constexpr Duration kMaxProcessingDelay = 100ms;  // The default period of a CPU quota.
// A node that shed load for its log core seems idle until it has resumed that load.
constexpr Duration kRecoveryDuration = 12s;
// A delay that outlasts an overload by this long, without causing another, is none.
constexpr Duration kMaxResumeDelay = 6s;
constexpr Duration kSlowResumeDuration = 60s;
constexpr Duration kSegmentDuration = 2s;
constexpr int kMaxOfferedRenditionCount = 8;  // Fits a datagram.

Duration get_log_delay(const Context& context) {
  return context.get_link(context.get_node_id()).processing_delay;
}

bool is_late_for_delivery(const Context& context) {
  return get_log_delay(context) > kMaxProcessingDelay && context.is_delivery_dominant();
}

// True if pausing the rendition frees CPU time.
bool is_sheddable(const Transcoder& transcoder) {
  const Primary* primary = transcoder.find_primary();
  return primary != nullptr && primary->is_running() && !primary->is_pausing() &&
         primary->is_on_air() && transcoder.is_pausable();
}

// Requires two primaries.
bool displaces(const Transcoder& transcoder, const Transcoder& other) {
  if (other.get_priority_rank() != transcoder.get_priority_rank()) {
    return other.get_priority_rank() < transcoder.get_priority_rank();
  }
  return is_displaced(other.get_log_id().number, other.find_primary()->get_audience(),
                      transcoder.get_log_id().number, transcoder.find_primary()->get_audience());
}

}  // namespace

RenditionScheduler::RenditionScheduler(Context& context, Transcoders& transcoders)
    : context_(context), transcoders_(transcoders) {
  sample_timer_.schedule(context_.get_time(), kSampleSlack);
}

void RenditionScheduler::handle_takeover() {
  sample_timer_.schedule_by(context_.get_time() + kSampleInterval);
}

bool RenditionScheduler::is_overloaded() const {
  return context_.is_log_overloaded() || capacity_.is_starved() ||
         get_load() > capacity_.get_cores();
}

pb::CoreOffer RenditionScheduler::create_offer(LogId log_id) const {
  const Transcoder& requester = transcoders_.at(log_id);
  const int priority_rank = requester.get_priority_rank();
  // The node's own paused renditions go first, also those that have just arrived. Otherwise they
  // would circulate among full nodes.
  int waiting_rank = -1;
  for (const auto& [other_id, other] : transcoders_) {
    const Primary* primary = other.find_primary();
    if (requester.is_pausable() && primary != nullptr && primary->needs_cores() &&
        !exceeds_node(*primary)) {
      waiting_rank = std::max(waiting_rank, other.get_priority_rank());
    }
  }
  const bool is_closed = was_log_overloaded(kRecoveryDuration) ||
                         get_log_delay(context_) > context_.get_settings().heartbeat_interval ||
                         priority_rank < waiting_rank;
  // A request includes a margin. Without it, the rendition must fit as one that resumes does.
  const double limit = capacity_.get_admission_limit();
  const double margin =
      requester.estimate_cores() * (1 / EncoderCapacity::kMeasuredUtilization - 1);
  const double spare_cores =
      (margin == 0 ? limit : std::min(limit, kResumeUtilization * limit + margin)) - get_load();
  pb::CoreOffer offer;
  offer.set_spare_cores(is_closed || priority_rank == waiting_rank ? std::min(spare_cores, 0.0)
                                                                   : spare_cores);
  if (is_closed) return offer;
  // The lowest rendition displaces any that can pause.
  offer.set_preemptible_cores(
      get_preemptible_load(requester.is_pausable() ? priority_rank : kPriorityCount));
  if (!requester.is_pausable()) return offer;
  for (const Transcoder* transcoder : rank_primaries()) {
    if (!is_sheddable(*transcoder) || !is_settled(*transcoder) ||
        transcoder->get_priority_rank() != priority_rank) {
      continue;
    }
    pb::CoreOffer::Rendition& rendition = *offer.add_pausable_renditions();
    rendition.set_log_number(transcoder->get_log_id().number);
    rendition.set_audience(transcoder->find_primary()->get_audience());
    rendition.set_cores(transcoder->get_load());
    if (offer.pausable_renditions_size() == kMaxOfferedRenditionCount) break;
  }
  return offer;
}

double RenditionScheduler::get_load() const {
  double cores = 0;
  for (const auto& [log_id, transcoder] : transcoders_) cores += transcoder.get_load();
  return cores;
}

double RenditionScheduler::get_preemptible_load(int priority_rank) const {
  double cores = 0;
  for (const auto& [log_id, transcoder] : transcoders_) {
    if (is_sheddable(transcoder) && transcoder.get_priority_rank() < priority_rank) {
      cores += transcoder.get_load();
    }
  }
  return cores;
}

bool RenditionScheduler::exceeds_node(const Primary& primary) const {
  return primary.get_load() > kResumeUtilization * context_.get_settings().self.cores();
}

bool RenditionScheduler::is_settled(const Transcoder& transcoder) const {
  return context_.get_time() - transcoder.get_acquisition_time() >= kSampleInterval;
}

std::vector<Transcoder*> RenditionScheduler::rank_primaries() const {
  using Rank = std::tuple<bool, int, LogNumber, std::uint64_t, LogId>;
  std::vector<std::pair<Rank, Transcoder*>> entries;
  for (auto& [log_id, transcoder] : transcoders_) {
    const Primary* primary = transcoder.find_primary();
    if (primary == nullptr || primary->is_idle()) continue;
    entries.emplace_back(Rank(!transcoder.is_pausable(), transcoder.get_priority_rank(),
                              log_id.number, primary->get_audience(), log_id),
                         &transcoder);
  }
  std::ranges::sort(entries, {}, &std::pair<Rank, Transcoder*>::first);
  std::vector<Transcoder*> ranking;
  ranking.reserve(entries.size());
  for (const auto& [rank, transcoder] : entries) ranking.push_back(transcoder);
  return ranking;
}

void RenditionScheduler::take_sample() {
  assign_decoder_costs();
  const bool is_starving = capacity_.add_sample(transcoders_, get_load());
  if (context_.is_log_overloaded() ||
      (is_starving && get_log_delay(context_) > kMaxProcessingDelay)) {
    log_overload_time_ = context_.get_time();
  }
  if (was_log_overloaded(kRecoveryDuration)) capacity_.discount_starvation();
  if (context_.is_log_overloaded()) shed_log_load();
  shed_encoder_load();
  restore_load();
  finish_sessions();
  update_broadcast_refusal();
  const bool is_urgent =
      was_log_overloaded(kRecoveryDuration) || get_load() > capacity_.get_cores() ||
      std::ranges::any_of(transcoders_, [&](const auto& entry) {
        const Primary* primary = entry.second.find_primary();
        return primary != nullptr && (primary->needs_cores() || !is_settled(entry.second));
      });
  sample_timer_.schedule(context_.get_time() + kSampleInterval,
                         is_urgent ? Duration::zero() : kSampleSlack);
}

// The paused renditions get the log core's free time before a new broadcast does, unless that has a
// higher priority than a running one.
void RenditionScheduler::update_broadcast_refusal() {
  int sheddable_rank = kPriorityCount;
  for (const auto& [log_id, transcoder] : transcoders_) {
    const Primary* primary = transcoder.find_primary();
    if (primary != nullptr && primary->is_on_air() && primary->needs_cores() &&
        was_log_overloaded(kRecoveryDuration)) {
      shedding_time_ = context_.get_time();
    }
    if (is_sheddable(transcoder)) {
      sheddable_rank = std::min(sheddable_rank, transcoder.get_priority_rank());
    }
  }
  // A resumed rendition takes a segment to show its load.
  context_.set_shedding(context_.get_time() - shedding_time_ < kSegmentDuration, sheddable_rank);
}

// A channel's lowest running rendition, which is shed last, pays for the decoder.
void RenditionScheduler::assign_decoder_costs() {
  std::optional<ChannelId> decoded_channel_id;
  for (const auto& [log_id, transcoder] : boost::adaptors::reverse(transcoders_)) {
    Primary* primary = transcoder.find_primary();
    if (primary == nullptr || !has_decoder(transcoder.get_rendition_config())) continue;
    primary->set_shares_decoder(decoded_channel_id == log_id.channel_id);
    if (primary->is_running()) decoded_channel_id = log_id.channel_id;
  }
}

bool RenditionScheduler::request_handover(Transcoder& transcoder) {
  const Primary& primary = *transcoder.find_primary();
  // A move loads the log core further, and viewers move no lease.
  if (capacity_.were_encoders_idle() || is_late_for_delivery(context_)) return false;
  // A move spares the rendition a pause.
  return primary.get_move_policy().is_worth_moving(kPauseBacklog) &&
         transcoder.request_handover(primary.get_required_cores() /
                                     EncoderCapacity::kMeasuredUtilization);
}

void RenditionScheduler::pause_rendition(Transcoder& transcoder, const std::string& cause) {
  Primary& primary = *transcoder.find_primary();
  if (primary.is_running()) {
    primary.pause();
  } else if (!primary.refuse_start()) {
    return;
  }
  context_.report({.severity = Severity::kWarning,
                   .name = "rendition_paused",
                   .log_id = transcoder.get_log_id(),
                   .epoch = primary.get_writer().get_epoch(),
                   .detail = cause});
}

double RenditionScheduler::get_displaceable_load(const Transcoder& transcoder) const {
  double cores = 0;
  for (const auto& [log_id, other] : transcoders_) {
    if (is_sheddable(other) && is_settled(other) && displaces(transcoder, other)) {
      cores += other.get_load();
    }
  }
  return cores;
}

void RenditionScheduler::preempt_renditions(const Transcoder& transcoder, double cores) {
  // Freeing every core is a matter of priority alone.
  const bool frees_all = cores == std::numeric_limits<double>::infinity();
  for (Transcoder* other : rank_primaries()) {
    const bool has_lower_priority = other->get_priority_rank() < transcoder.get_priority_rank();
    if (cores <= 0 || (frees_all && !has_lower_priority)) return;
    if (!is_sheddable(*other) || other->get_load() == 0 || !displaces(transcoder, *other)) continue;
    cores -= other->get_load();
    pause_rendition(*other, fmt::format("channel={} has {}", transcoder.get_channel_config().name(),
                                        has_lower_priority ? "a higher priority" : "more viewers"));
  }
}

// The log core's time per rendition is unknown, so each sample pauses one.
void RenditionScheduler::shed_log_load() {
  for (Transcoder* transcoder : rank_primaries()) {
    if (!is_sheddable(*transcoder)) continue;
    if (is_settled(*transcoder)) pause_rendition(*transcoder, "the log core is saturated");
    return;
  }
}

void RenditionScheduler::shed_encoder_load() {
  double load = get_load();  // Without the renditions that are about to pause or move.
  if (load <= capacity_.get_cores()) return;
  const Duration min_backlog =
      is_late_for_delivery(context_) ? kDeliveryPauseBacklog : kPauseBacklog;
  const std::vector<Transcoder*> ranking = rank_primaries();
  bool has_kept_pausable = false;
  for (Transcoder* transcoder : ranking) {
    const Primary& primary = *transcoder->find_primary();
    if (!primary.is_running() || primary.get_required_cores() == 0) continue;
    // A new primary may rank first among those of its priority.
    double unsettled_load = 0;
    for (const Transcoder* other : ranking) {
      if (!is_settled(*other) && other->get_priority_rank() <= transcoder->get_priority_rank()) {
        unsettled_load += other->get_load();
      }
    }
    if (!is_settled(*transcoder) || load - unsettled_load <= capacity_.get_cores()) continue;
    // The lowest rendition moves only once nothing else is left to shed.
    if (!transcoder->is_pausable() && has_kept_pausable) return;
    const double cores = primary.get_load();
    if (!primary.is_pausing() && !request_handover(*transcoder)) {
      if (!transcoder->is_pausable() ||
          (load - unsettled_load <= context_.get_settings().self.cores() &&
           capacity_.get_max_backlog() < min_backlog)) {
        has_kept_pausable |= transcoder->is_pausable();
        continue;
      }
      pause_rendition(*transcoder,
                      fmt::format("load={:.3g} cores, expected at most capacity={:.3g}", load,
                                  capacity_.get_cores()));
    }
    load -= cores;
  }
}

void RenditionScheduler::restore_load() {
  // After an overload of the log core, renditions return one at a time, while it keeps up.
  bool may_resume =
      !was_log_overloaded(kMaxResumeDelay) ||
      (!context_.is_log_overloaded() && get_log_delay(context_) <= kMaxProcessingDelay);
  int waiting_rank = 0;  // The highest of the renditions that do not fit.
  const std::vector<Transcoder*> ranking = rank_primaries();
  for (Transcoder* transcoder : boost::adaptors::reverse(ranking)) {
    Primary& primary = *transcoder->find_primary();
    // A paused successor has yet to learn its load.
    if (!primary.needs_cores() || (!primary.has_known_load() && !is_settled(*transcoder))) continue;
    if (transcoder->is_pausable() && !primary.is_on_air()) continue;
    const int priority_rank = transcoder->get_priority_rank();
    const double excess_cores =
        get_load() + primary.get_load() - kResumeUtilization * capacity_.get_admission_limit();
    const bool fits = excess_cores <= get_displaceable_load(*transcoder) &&
                      (priority_rank >= waiting_rank || primary.get_load() == 0);
    if (!transcoder->is_pausable() || (fits && may_resume)) {
      if (transcoder->is_pausable()) {
        preempt_renditions(*transcoder, excess_cores);
        may_resume = !was_log_overloaded(kSlowResumeDuration);
      }
      primary.resume();
      assign_decoder_costs();
      continue;
    }
    if (!fits || context_.is_log_overloaded()) {
      pause_rendition(*transcoder, "the node has no cores to start it");
    }
    if (fits) continue;
    if (!context_.is_log_overloaded() && is_settled(*transcoder)) request_handover(*transcoder);
    if (exceeds_node(primary)) continue;
    waiting_rank = std::max(waiting_rank, priority_rank);
    preempt_renditions(*transcoder, std::numeric_limits<double>::infinity());
  }
}

// A rendition that is off air encodes its backlog as fast as it can. Many at once would starve
// those on air, so beyond the first they need the cores that they would have needed on air.
void RenditionScheduler::finish_sessions() {
  if (context_.is_log_overloaded()) return;
  double finishing_cores = 0;
  std::vector<Transcoder*> waiting;
  for (Transcoder* transcoder : rank_primaries()) {
    const Primary& primary = *transcoder->find_primary();
    if (primary.is_on_air() || !transcoder->is_pausable()) continue;
    if (primary.is_catching_up()) finishing_cores += transcoder->estimate_cores();
    if (primary.needs_cores() && is_settled(*transcoder)) waiting.push_back(transcoder);
  }
  for (Transcoder* transcoder : boost::adaptors::reverse(waiting)) {
    const double cores = transcoder->estimate_cores();
    if (finishing_cores > 0 && get_load() + finishing_cores + cores >
                                   kResumeUtilization * capacity_.get_admission_limit()) {
      return;
    }
    transcoder->find_primary()->resume();
    finishing_cores += cores;
  }
}

}  // namespace vmesh::transcode
