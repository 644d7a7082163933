#include "delivery/relay/upstream.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "core/channel.h"
#include "delivery/relay/messages.h"
#include "delivery/relay/slow_host.h"

namespace vmesh::delivery {
namespace {

// Of the requests that need a reply, while the source announces nothing.
constexpr Duration kIdleProbeInterval = 1s;
// A source that announces each segment proves the subscription, so renewals only keep it from
// lapsing. See journal/fleet-scale.md.
constexpr Duration kRenewalInterval = 5s;
constexpr Duration kAudienceInterval = 1s;
constexpr Duration kRenewalSlack = 250ms;
constexpr Duration kAnnouncementTimeout = 2200ms;
constexpr Duration kRetryInterval = 250ms;
constexpr Duration kMaxSilenceRetryInterval = 1s;
constexpr Duration kMaxRetryInterval = 2s;
constexpr Duration kMinBusyDelay = 100ms;
constexpr Duration kMaxBusyDelay = 10s;
constexpr Duration kProbeInterval = 100ms;
constexpr Duration kHandshakePollInterval = 50ms;
constexpr int kMaxBackoffFactor = 16;
constexpr Duration kModerateLoadDelay = 100ms;
// Half of a subscription's lifetime, since a probe also renews it.
constexpr Duration kMaxAllowance = 4s;
// Stricter than being unhealthy, which a busy uplink also causes. Leaves that then returned to the
// relay would overload it.
constexpr Duration kFeederTimeout = 850ms;
// A source that answers is replaced only after it has lacked a quorum for this long, since the
// substitutes usually lack it too.
constexpr Duration kQuorumTimeout = 500ms;
// A notice may trail another source's by this much plus one round trip.
constexpr Duration kLagTolerance = 50ms;
// The same from a source that does not push the rendition. Each tier may defer such a notice.
constexpr Duration kRedundantLagTolerance = 200ms;
// The same for the first notice, which may wait for subscriptions and handshakes further up.
constexpr Duration kFirstNoticeTolerance = 750ms;
// The pushes return to a preferred source after it has been healthy for this long.
constexpr Duration kDemotionDuration = 6s;
// Longer than the relay keeps the subscription of a dead feeder.
constexpr Duration kFeederRetryInterval = 10s;

bool has_role(const Upstream::Link& link, Source::Role role) { return link.source.role == role; }

// Returns for how much longer a source may be late at `load_delay`. The waits of a thread that
// lacks CPU time come in bursts, of several times its recent peak.
Duration compute_allowance(Duration load_delay) {
  const Duration excess = std::max(load_delay - kModerateLoadDelay, Duration::zero());
  return std::min(load_delay + 4 * excess, kMaxAllowance);
}

// Probes at shorter intervals would add to the queues that delay the link.
Duration get_probe_spacing(const LinkEstimate& link) {
  return std::min(2 * std::max(link.round_trip, compute_allowance(link.get_load_delay())),
                  kMaxAllowance);
}

Duration get_silence_timeout(const LinkEstimate& link) {
  return std::max(get_reply_timeout(link), compute_allowance(link.get_load_delay()));
}

// Smaller changes travel with the next barrier or renewal.
bool is_large_change(std::uint32_t left, std::uint32_t right) {
  return std::max(left, right) - std::min(left, right) > std::max(left, right) / 8;
}

}  // namespace

Upstream::Upstream(Context& context, UpdateTimer& timer, RetryBudget& budget, ChannelId channel_id,
                   LogNumber log_count)
    : context_(context),
      timer_(timer),
      budget_(budget),
      channel_id_(channel_id),
      renditions_(log_count) {}

void Upstream::set_route(const Route& route) {
  const bool had_feeder = has_feeder();
  std::vector<Link> old_links = std::exchange(links_, {});
  std::vector<Source> sources = route.sources;
  if (had_feeder && !sources.empty() && route.tier == pb::DeliveryMessage::TIER_EDGE &&
      !contains_node(route.relays, old_links.front().source.node_id)) {
    sources.insert(sources.begin(), old_links.front().source);
  }
  for (const Source& source : sources) {
    const auto old_link = std::ranges::find_if(old_links, [&](const Link& link) {
      return link.source.node_id == source.node_id && link.source.is_origin == source.is_origin;
    });
    if (old_link == old_links.end()) {
      links_.push_back(create_link(source, context_.generate_token()));
    } else {
      links_.push_back(std::move(*old_link));
      links_.back().source = source;
      old_links.erase(old_link);
    }
  }
  for (Link& link : old_links) disable_link(link);
  tier_ = route.tier;
  depth_ = route.depth;
  membership_ = route.membership;
}

bool Upstream::set_demand(const Demand& demand) { return std::exchange(demand_, demand) != demand; }

bool Upstream::set_audience(LogNumber number, std::uint32_t audience) {
  if (std::exchange(renditions_[number].audience, audience) == audience) return false;
  const Link* link = find_link(push_token_);
  return link != nullptr && is_large_change(link->progress[number].sent_audience, audience);
}

void Upstream::set_next_log_index(LogNumber number, LogIndex next_log_index) {
  renditions_[number].next_log_index = next_log_index;
  for (Link& link : links_) {
    Progress& progress = link.progress[number];
    if (contains_log(link.sent_demand.notice_mask, number) &&
        progress.next_log_index < next_log_index && !progress.lagging_since) {
      progress.lagging_since = context_.get_time();
    }
  }
}

void Upstream::handle_notice(const pb::Notice& notice) {
  Link& link = get_link(notice.token());
  if (!link.is_enabled) return;
  if (notice.is_reply()) {
    link.unanswered_since.reset();
    link.retry_time.reset();
  } else {
    link.announcement_time = context_.get_time();
  }
  link.connected = notice.connected();
  link.feeder_id = notice.feeder_id();
  for (const pb::RenditionNotice& rendition : notice.renditions()) {
    if (!contains_log(link.sent_demand.notice_mask, rendition.log_number())) continue;
    record_progress(link, rendition);
    std::optional<MediaId>& first_push_id = link.progress[rendition.log_number()].first_push_id;
    first_push_id.reset();
    if (rendition.has_first_push_sequence()) {
      first_push_id.emplace(rendition.first_push_sequence(), rendition.first_push_part_index());
    }
  }
}

void Upstream::handle_barrier_reply(const pb::BarrierReply& reply) {
  Link& link = get_link(reply.subscription_token());
  for (const pb::RenditionNotice& rendition : reply.renditions()) {
    if (contains_log(link.sent_demand.notice_mask, rendition.log_number())) {
      record_progress(link, rendition);
    }
  }
}

void Upstream::handle_busy(const pb::Busy& busy) {
  Link& link = get_link(busy.token());
  if (!link.is_enabled) return;
  link.unanswered_since.reset();
  link.retry_time =
      context_.get_time() + std::clamp<Duration>(std::chrono::milliseconds(busy.retry_delay_ms()),
                                                 kMinBusyDelay, kMaxBusyDelay);
  std::ranges::fill(link.progress, Progress());
}

bool Upstream::select_sources() {
  update_backoff();
  for (Link& link : links_) update_health(link);
  const bool has_enabled_link = enable_links();
  update_connected();

  if (has_feeder() && (!links_.front().connected || links_.front().retry_time ||
                       has_failed(links_.front(), kFeederTimeout) || is_slow(links_.front()))) {
    feeder_failure_time_ = context_.get_time();
    context_.report({.severity = Severity::kDebug,
                     .name = "feeder_failed",
                     .log_id = {channel_id_, kFrameLog},
                     .detail = "feeder=" + links_.front().source.node_id});
  }
  const Link* push_link = select_push_link();
  const bool accepts_feeder =
      demand_.accepts_feeder && demand_.push_mask != 0 && tier_ == pb::DeliveryMessage::TIER_EDGE &&
      push_link != nullptr && has_role(*push_link, Source::Role::kRegular) &&
      timer_.is_due(feeder_failure_time_ + kFeederRetryInterval, kRenewalSlack);
  update_feeder(accepts_feeder ? push_link->feeder_id : NodeId());
  for (Link& link : links_) {
    if (has_role(link, Source::Role::kFeeder)) {
      link.demand = {demand_.push_mask, demand_.push_mask};
    } else if (link.token == push_token_) {
      link.demand = {demand_.notice_mask, demand_.push_mask, accepts_feeder};
    } else if (link.is_enabled) {
      // Under load, no redundant subscription grows. Each would open streams up the tree.
      const LogMask allowed_mask =
          load_delay_ > kModerateLoadDelay ? link.demand.notice_mask : ~LogMask{0};
      link.demand = {demand_.notice_mask & allowed_mask};
    }
  }
  return has_enabled_link;
}

void Upstream::probe_link(std::uint64_t token) {
  Link& link = get_link(token);
  // A repetition would only wait behind the last request, and lengthen the source's backlog.
  link.is_probe_requested |=
      link.is_enabled && !link.unanswered_since && !link.retry_time &&
      timer_.is_due(link.probe_time + kProbeInterval * backoff_factor_) &&
      timer_.is_due(link.probe_time + get_probe_spacing(context_.get_link(link.source.node_id)));
}

void Upstream::send_barrier(const Link& link, pb::BarrierRequest request) {
  pb::Subscribe& subscription = *request.mutable_subscription();
  fill_subscription(get_link(link.token), is_probe_due(link), subscription);
  pb::DeliveryMessage message;
  *message.mutable_barrier_request() = std::move(request);
  send_request(link, kSourceLog, std::move(message));
}

void Upstream::send_request(const Link& link, LogNumber number, pb::DeliveryMessage request) {
  request.set_to_origin(link.source.is_origin);
  request.set_to_substitute(link.source.is_guest);
  request.set_sender_tier(has_role(link, Source::Role::kFeeder) ? pb::DeliveryMessage::TIER_LEAF
                                                                : tier_);
  send_message(context_, link.source.node_id, {channel_id_, number}, std::move(request));
}

void Upstream::send_due_subscriptions() {
  for (Link& link : links_) {
    if (!link.is_enabled) continue;
    const bool needs_reply = is_probe_due(link);
    if (!needs_reply && !is_renewal_due(link)) continue;
    pb::DeliveryMessage message;
    fill_subscription(link, needs_reply, *message.mutable_subscribe());
    send_request(link, kSourceLog, std::move(message));
  }
}

const Upstream::Link* Upstream::find_link(std::uint64_t token) const {
  const auto link = std::ranges::find(links_, token, &Link::token);
  return link == links_.end() ? nullptr : &*link;
}

std::vector<const Upstream::Link*> Upstream::rank_links() const {
  std::vector<const Link*> ranking;
  ranking.reserve(links_.size());
  for (const Link& link : links_) {
    if (link.is_enabled || has_role(link, Source::Role::kFetchOnly)) ranking.push_back(&link);
  }
  // Links of equal penalty keep their order, by address.
  std::ranges::sort(ranking, {},
                    [&](const Link* link) { return std::pair(compute_penalty(*link), link); });
  return ranking;
}

bool Upstream::will_push(const Link& link, LogNumber number, MediaId media_id) {
  const std::optional<MediaId>& first_id = link.progress[number].first_push_id;
  return contains_log(link.sent_demand.push_mask, number) && first_id && *first_id <= media_id;
}

Duration Upstream::get_load_allowance() const { return compute_allowance(load_delay_); }

Upstream::Link Upstream::create_link(Source source, std::uint64_t token) const {
  return {std::move(source), token, std::vector<Progress>(renditions_.size())};
}

Upstream::Link& Upstream::get_link(std::uint64_t token) {
  return *std::ranges::find(links_, token, &Link::token);
}

void Upstream::record_progress(Link& link, const pb::RenditionNotice& notice) {
  Progress& progress = link.progress[notice.log_number()];
  progress.next_log_index = notice.next_log_index();
  if (progress.next_log_index >= renditions_[notice.log_number()].next_log_index) {
    progress.lagging_since.reset();
  }
}

// One relay suffices, but a root needs two replicas, of which one may be in its own cabinet.
void Upstream::update_backoff() {
  const bool has_regular_link = std::ranges::any_of(
      links_, [](const Link& link) { return has_role(link, Source::Role::kRegular); });
  boost::container::small_vector<Duration, 8> timeouts;
  boost::container::small_vector<Duration, 8> load_delays;
  std::size_t rank = 0;
  for (const Link& link : links_) {
    if (has_regular_link && !has_role(link, Source::Role::kRegular)) continue;
    const LinkEstimate estimate = context_.get_link(link.source.node_id);
    if (has_regular_link && link.source.is_origin && !timeouts.empty()) rank = 1;
    timeouts.push_back(get_reply_timeout(estimate));
    load_delays.push_back(estimate.get_load_delay());
  }
  if (timeouts.empty()) return;
  std::ranges::sort(timeouts);
  std::ranges::sort(load_delays);
  backoff_factor_ =
      std::min(kMaxBackoffFactor, static_cast<int>(timeouts[rank] / kMinReplyTimeout));
  load_delay_ = std::min(kMaxRetryInterval, load_delays[rank]);
}

void Upstream::update_health(Link& link) {
  if (!link.is_enabled) return;
  const MonotonicTime now = context_.get_time();
  const LinkEstimate estimate = context_.get_link(link.source.node_id);
  if (has_slow_host(estimate)) link.slow_time = now;
  link.is_silent = link.unanswered_since &&
                   timer_.is_due(*link.unanswered_since + get_silence_timeout(estimate));
  // Leaving a source for a slow handshake would start more handshakes.
  if (link.is_silent && !link.unresponsive_since && context_.is_connecting(link.source.node_id)) {
    link.is_silent = timer_.is_due(now + kHandshakePollInterval);
  }
  if (!link.is_silent && link.connected && !link.retry_time) {
    link.unresponsive_since.reset();
  } else if (!link.unresponsive_since) {
    link.unresponsive_since = now;
  }
  const bool was_healthy =
      std::exchange(link.is_healthy, !link.unresponsive_since && !is_lagging(link));
  if (!was_healthy || !link.is_healthy) link.unhealthy_time = now;
}

bool Upstream::is_lagging(const Link& link) {
  MonotonicTime deadline = MonotonicTime::max();
  for (const LogNumber number : LogNumbers(link.sent_demand.notice_mask)) {
    const Progress& progress = link.progress[number];
    if (!progress.lagging_since) continue;
    Duration tolerance =
        contains_log(link.sent_demand.push_mask, number) ? kLagTolerance : kRedundantLagTolerance;
    if (progress.next_log_index == 0) tolerance = kFirstNoticeTolerance;
    deadline = std::min(
        deadline, *progress.lagging_since + tolerance * backoff_factor_ + get_load_allowance());
  }
  if (deadline == MonotonicTime::max() || !timer_.is_due(deadline)) return false;
  Duration round_trip_time{};
  for (const Link& other : links_) {
    if (!other.is_enabled) continue;
    round_trip_time = std::max(round_trip_time, context_.get_link(other.source.node_id).round_trip);
  }
  return timer_.is_due(deadline + round_trip_time);
}

bool Upstream::is_slow(const Link& link) const {
  return !timer_.is_due(link.slow_time + kDemotionDuration, kRenewalSlack);
}

bool Upstream::has_failed(const Link& link, Duration duration) {
  return link.unresponsive_since && timer_.is_due(*link.unresponsive_since + duration);
}

bool Upstream::enable_links() {
  bool has_enabled_link = false;
  bool needs_substitute = true;
  for (Link& link : links_) {
    if (has_role(link, Source::Role::kFeeder)) continue;
    bool is_enabled = has_role(link, Source::Role::kRegular);
    if (has_role(link, Source::Role::kSubstitute) && needs_substitute) {
      is_enabled = link.is_enabled || budget_.try_change_source();
      needs_substitute =
          is_enabled || timer_.is_due(context_.get_time() + RetryBudget::kPollInterval);
    }
    if (!is_enabled) {
      disable_link(link);
      continue;
    }
    if (!std::exchange(link.is_enabled, true)) {
      has_enabled_link = true;
      update_health(link);  // Its host may be known to be slow.
    }
    // A substitute would wait for the same replicas, and in a congested fleet many are slow too.
    const bool is_slow_relay =
        has_role(link, Source::Role::kRegular) && !link.source.is_origin && is_slow(link);
    needs_substitute &= link.is_silent || link.retry_time || is_slow_relay ||
                        has_failed(link, kQuorumTimeout * backoff_factor_);
  }
  return has_enabled_link;
}

void Upstream::update_connected() {
  bool has_enabled_link = false;  // Not at the root of a recovery's archive.
  bool has_responsive_replica = false;
  bool has_failed_replica = false;
  for (const Link& link : links_) {
    if (!link.is_enabled || has_role(link, Source::Role::kFeeder)) continue;
    has_enabled_link = true;
    if (link.source.is_origin) {
      (link.unresponsive_since ? has_failed_replica : has_responsive_replica) = true;
    } else if (!link.unresponsive_since) {
      is_connected_ = true;
      return;
    }
  }
  const auto may_vote = [&](const NodeId& node_id) {
    return std::ranges::any_of(links_, [&](const Link& link) {
      return link.source.is_origin && link.source.node_id == node_id &&
             !has_failed(link, kQuorumTimeout * backoff_factor_);
    });
  };
  is_connected_ = !has_enabled_link || (has_responsive_replica &&
                                        (!has_failed_replica || has_quorum(membership_, may_vote)));
}

int Upstream::compute_penalty(const Link& link) const {
  if (link.is_silent || link.retry_time) return 5;
  if (!link.is_healthy) return 4;
  if (!link.is_enabled) return 3;
  if (is_slow(link)) return 2;
  if (has_role(link, Source::Role::kFeeder)) return 0;
  return timer_.is_due(link.unhealthy_time + kDemotionDuration, kRenewalSlack) ? 0 : 1;
}

const Upstream::Link* Upstream::select_push_link() {
  const Link* best_link = nullptr;
  const Link* current_link = nullptr;
  for (const Link& link : links_) {
    if (!link.is_enabled || has_role(link, Source::Role::kFeeder)) continue;
    if (link.token == push_token_) current_link = &link;
    if (best_link == nullptr || compute_penalty(link) < compute_penalty(*best_link)) {
      best_link = &link;
    }
  }
  // A move repeats the chunks of every segment in progress.
  if (best_link != current_link && current_link != nullptr && !current_link->unresponsive_since &&
      current_link->sent_demand.push_mask != 0 && !budget_.try_change_source()) {
    std::ignore = timer_.is_due(context_.get_time() + RetryBudget::kPollInterval);
    best_link = current_link;
  }
  push_token_ = best_link == nullptr ? 0 : best_link->token;
  return best_link;
}

void Upstream::update_feeder(const NodeId& feeder_id) {
  if (has_feeder() && links_.front().source.node_id == feeder_id) return;
  // `feeder_id` may refer to a link.
  Source source{.node_id = feeder_id, .role = Source::Role::kFeeder, .is_local = true};
  if (has_feeder()) {
    disable_link(links_.front());
    links_.erase(links_.begin());
  }
  if (source.node_id.empty()) return;
  links_.insert(links_.begin(), create_link(std::move(source), context_.generate_token()));
  links_.front().is_enabled = true;
}

// True if the next request must be answered, and is sent now.
bool Upstream::is_probe_due(const Link& link) {
  if (link.retry_time && !link.unanswered_since) return timer_.is_due(*link.retry_time);
  const bool adds_demand = (link.demand.notice_mask & ~link.sent_demand.notice_mask) != 0 ||
                           (link.demand.push_mask & ~link.sent_demand.push_mask) != 0 ||
                           link.demand.accepts_feeder != link.sent_demand.accepts_feeder;
  if (link.is_probe_requested || adds_demand) return true;
  if (!link.is_healthy) {
    const Duration age = link.probe_time - link.unresponsive_since.value_or(link.probe_time);
    const Duration interval =
        std::max(kRetryInterval * backoff_factor_, std::min(age / 2, kMaxSilenceRetryInterval));
    return timer_.is_due(link.probe_time +
                         std::max(std::min(interval, kMaxRetryInterval),
                                  get_probe_spacing(context_.get_link(link.source.node_id))));
  }
  return link.demand.notice_mask != 0 &&
         timer_.is_due(std::max(link.probe_time + kIdleProbeInterval,
                                link.announcement_time + kAnnouncementTimeout) +
                           get_load_allowance(),
                       kRenewalSlack);
}

bool Upstream::is_renewal_due(const Link& link) {
  if (link.retry_time) return false;
  if (link.demand != link.sent_demand) return true;
  if (link.demand.notice_mask == 0) return false;
  Duration interval = kRenewalInterval;
  for (const LogNumber number : LogNumbers(link.token == push_token_ ? link.demand.push_mask : 0)) {
    if (is_large_change(link.progress[number].sent_audience, renditions_[number].audience)) {
      interval = kAudienceInterval;
    }
  }
  return timer_.is_due(link.request_time + interval, kRenewalSlack);
}

void Upstream::fill_subscription(Link& link, bool needs_reply, pb::Subscribe& request) {
  const Demand& demand = link.demand;
  for (const LogNumber number : LogNumbers(link.sent_demand.notice_mask & ~demand.notice_mask)) {
    link.progress[number] = {};
  }
  for (const LogNumber number : LogNumbers(link.sent_demand.push_mask ^ demand.push_mask)) {
    link.progress[number].first_push_id.reset();
  }
  link.sent_demand = demand;
  link.request_time = context_.get_time();
  if (needs_reply) {
    link.probe_time = link.request_time;
    link.is_probe_requested = false;
    if (!link.unanswered_since) link.unanswered_since = link.request_time;
  }
  request.set_token(link.token);
  request.set_request_number(++link.request_count);
  request.set_notice_mask(demand.notice_mask);
  request.set_push_mask(demand.push_mask);
  request.set_accepts_feeder(demand.accepts_feeder);
  request.set_needs_reply(needs_reply);
  LogMask missing_mask = demand.notice_mask;
  for (const pb::RenditionState& state : request.renditions()) {
    missing_mask &= ~get_log_bit(state.log_number());
  }
  for (const LogNumber number : LogNumbers(missing_mask)) {
    request.add_renditions()->set_log_number(number);
  }
  for (pb::RenditionState& state : *request.mutable_renditions()) {
    const LogNumber number = state.log_number();
    state.set_next_log_index(renditions_[number].next_log_index);
    // The relay still receives a leaf's audience, so the feeder must not add it.
    if (link.token == push_token_ && contains_log(demand.push_mask, number)) {
      state.set_audience(link.progress[number].sent_audience = renditions_[number].audience);
    }
  }
  // The request has changed the deadlines.
  if (needs_reply) update_health(link);
  std::ignore = is_probe_due(link);
  std::ignore = is_renewal_due(link);
}

void Upstream::disable_link(Link& link) {
  if (!link.is_enabled) return;
  const bool was_subscribed = link.sent_demand.notice_mask != 0;
  const std::uint64_t request_count = link.request_count + 1;
  link = create_link(link.source, link.token);
  link.request_count = request_count;
  if (!was_subscribed) return;
  pb::DeliveryMessage request;
  request.mutable_subscribe()->set_token(link.token);
  request.mutable_subscribe()->set_request_number(request_count);
  send_request(link, kSourceLog, std::move(request));
}

}  // namespace vmesh::delivery
