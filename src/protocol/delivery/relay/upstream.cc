#include "delivery/relay/upstream.h"

#include <algorithm>

#include "core/channel.h"
#include "delivery/relay/messages.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kRenewalInterval = 1s;
// A source that announces each segment proves the subscription, so renewals only keep it from
// lapsing. See journal/fleet-scale.md.
constexpr Duration kLiveRenewalInterval = 5s;
constexpr Duration kAnnouncementTimeout = 2200ms;
constexpr Duration kRetryInterval = 250ms;
constexpr Duration kMaxRetryInterval = 2s;
constexpr Duration kProbeInterval = 100ms;
constexpr int kMaxBackoffFactor = 16;
constexpr Duration kMinFeederTimeout = 1s;
// A notice may trail another source's by this much plus one round trip.
constexpr Duration kLagTolerance = 50ms;
// The push returns to a preferred source after it has been healthy for this long.
constexpr Duration kDemotionDuration = 6s;
// Longer than the relay keeps the subscription of a dead feeder.
constexpr Duration kFeederRetryInterval = 10s;

// A repetition would only wait behind the last request, and lengthen the backlog of `source`.
Duration get_min_request_interval(const Context& context, const NodeId& source) {
  return std::min(2 * context.get_link(source).processing_delay, kMaxRetryInterval);
}

}  // namespace

void Upstream::set_route(const Route& route) {
  const bool had_feeder = has_feeder();
  std::vector<Link> old_links = std::exchange(links_, {});
  std::vector<Source> sources = route.sources;
  if (had_feeder && !sources.empty() && route.tier == pb::DeliveryMessage::TIER_EDGE &&
      !contains_node(route.relays, old_links.front().source.node_id)) {
    sources.insert(sources.begin(), old_links.front().source);
  }
  for (const Source& source : sources) {
    const auto old_link = std::find_if(old_links.begin(), old_links.end(), [&](const Link& link) {
      return link.source.node_id == source.node_id && link.source.is_origin == source.is_origin;
    });
    if (old_link == old_links.end()) {
      links_.push_back({.token = context_.generate_token()});
    } else {
      links_.push_back(std::move(*old_link));
      old_links.erase(old_link);
    }
    links_.back().source = source;
  }
  for (Link& link : old_links) cancel_subscription(link);
  tier_ = route.tier;
}

void Upstream::set_next_log_index(LogIndex next_log_index) {
  next_log_index_ = next_log_index;
  for (Link& link : links_) {
    if (link.subscribed && link.next_log_index < next_log_index && !link.lagging_since) {
      link.lagging_since = context_.get_time();
    }
  }
}

void Upstream::handle_notice(const pb::Notice& notice) {
  Link& link = *find_mutable_link(notice.token());
  if (!link.subscribed) return;
  if (notice.is_reply()) link.unanswered_since.reset();
  if (!notice.is_reply()) link.announcement_time = context_.get_time();
  link.connected = notice.connected();
  link.feeder_id = notice.feeder_id();
  link.next_log_index = notice.next_log_index();
  if (link.next_log_index >= next_log_index_) link.lagging_since.reset();
  link.first_push_id.reset();
  if (notice.has_first_push_sequence()) {
    link.first_push_id.emplace(notice.first_push_sequence(), notice.first_push_part_index());
  }
}

void Upstream::update_subscriptions(bool push) {
  const MonotonicTime now = context_.get_time();
  using_fallback_ = true;
  backoff_factor_ = kMaxBackoffFactor;
  const auto is_regular = [](const Link& link) {
    return link.source.role == Source::Role::kRegular;
  };
  const bool has_regular_link =
      std::ranges::any_of(links_, is_regular);  // Not at an archive's root.
  for (const Link& link : links_) {
    if (has_regular_link && !is_regular(link)) continue;
    using_fallback_ &= !has_regular_link || !is_responsive(link);
    backoff_factor_ = std::min(
        backoff_factor_,
        static_cast<int>(get_reply_timeout(context_, link.source.node_id) / kMinReplyTimeout));
  }
  for (Link& link : links_) {
    if (!is_healthy(link)) link.unhealthy_time = now;
    if (!is_enabled(link)) cancel_subscription(link);
  }
  update_feeder(push);
  const Link* push_link = select_push_link();
  for (Link& link : links_) {
    if (!is_enabled(link)) continue;
    const bool link_push =
        push && (&link == push_link || link.source.role == Source::Role::kFeeder);
    if (!link.subscribed || link.push_requested != link_push ||
        link.accepts_feeder != (link_push && accepts_feeder(link)) ||
        (now - link.request_time >= get_renewal_interval(link) &&
         now - link.request_time >= get_min_request_interval(context_, link.source.node_id))) {
      send_subscribe(link, link_push);
    }
  }
}

void Upstream::probe_link(std::uint64_t token) {
  Link* link = find_mutable_link(token);
  if (link != nullptr && link->subscribed && !link->unanswered_since &&
      context_.get_time() - link->request_time >=
          std::max(kProbeInterval * backoff_factor_,
                   get_min_request_interval(context_, link->source.node_id))) {
    send_subscribe(*link, link->push_requested);
  }
}

void Upstream::send_request(const Link& link, pb::DeliveryMessage request) {
  request.set_to_origin(link.source.is_origin);
  if (link.source.role == Source::Role::kFeeder) {
    request.set_sender_tier(pb::DeliveryMessage::TIER_LEAF);
  } else if (link.source.is_local) {
    request.set_sender_tier(tier_);
  }
  send_message(context_, link.source.node_id, log_id_, std::move(request));
}

const Upstream::Link* Upstream::find_link(std::uint64_t token) const {
  const auto link = std::find_if(links_.begin(), links_.end(),
                                 [&](const Link& candidate) { return candidate.token == token; });
  return link == links_.end() ? nullptr : &*link;
}

Upstream::Link* Upstream::find_mutable_link(std::uint64_t token) {
  const Link* link = find_link(token);
  return link == nullptr ? nullptr : &links_[static_cast<std::size_t>(link - links_.data())];
}

std::vector<const Upstream::Link*> Upstream::rank_links() const {
  std::vector<std::pair<int, const Link*>> penalties;
  penalties.reserve(links_.size());
  for (const Link& link : links_) penalties.emplace_back(compute_penalty(link), &link);
  std::ranges::sort(penalties);  // Links of equal penalty keep their order, by address.
  std::vector<const Link*> ranking;
  ranking.reserve(links_.size());
  for (const auto& [penalty, link] : penalties) ranking.push_back(link);
  return ranking;
}

bool Upstream::is_healthy(const Link& link) const {
  if (!is_responsive(link)) return false;
  if (!link.lagging_since) return true;
  Duration round_trip_time{};
  for (const Link& other : links_) {
    if (other.subscribed)
      round_trip_time =
          std::max(round_trip_time, context_.get_link(other.source.node_id).round_trip);
  }
  return context_.get_time() - *link.lagging_since <
         kLagTolerance * backoff_factor_ + round_trip_time;
}

bool Upstream::will_push(const Link& link, MediaId media_id) {
  return link.push_requested && link.first_push_id && *link.first_push_id <= media_id;
}

bool Upstream::is_connected() const {
  return std::any_of(links_.begin(), links_.end(),
                     [&](const Link& link) { return is_enabled(link) && is_responsive(link); });
}

bool Upstream::is_responsive(const Link& link) const {
  // Leaving a source for a slow handshake would start more handshakes.
  return link.connected && (!link.unanswered_since ||
                            context_.get_time() - *link.unanswered_since <
                                get_reply_timeout(context_, link.source.node_id) ||
                            context_.is_connecting(link.source.node_id));
}

// Stricter than being unhealthy, which a busy uplink also causes. Leaves that then returned to the
// relay would overload it.
bool Upstream::has_failed(const Link& feeder) const {
  return !feeder.connected || (!is_responsive(feeder) &&
                               context_.get_time() - *feeder.unanswered_since >= kMinFeederTimeout);
}

bool Upstream::is_enabled(const Link& link) const {
  return link.source.role == Source::Role::kRegular || link.source.role == Source::Role::kFeeder ||
         (link.source.role == Source::Role::kFallback && using_fallback_);
}

int Upstream::compute_penalty(const Link& link) const {
  if (!is_healthy(link)) return 3;
  if (!is_enabled(link)) return 2;
  if (link.source.role == Source::Role::kFeeder) return 0;
  return context_.get_time() - link.unhealthy_time < kDemotionDuration ? 1 : 0;
}

Duration Upstream::get_renewal_interval(const Link& link) const {
  if (!is_healthy(link)) return std::min(kRetryInterval * backoff_factor_, kMaxRetryInterval);
  const bool is_live = context_.get_time() - link.announcement_time < kAnnouncementTimeout;
  const bool has_stale_audience = link.push_requested && link.audience != audience_;
  return is_live && !has_stale_audience ? kLiveRenewalInterval : kRenewalInterval;
}

bool Upstream::accepts_feeder(const Link& link) const {
  return has_viewers_ && tier_ == pb::DeliveryMessage::TIER_EDGE &&
         link.source.role == Source::Role::kRegular &&
         context_.get_time() - feeder_failure_time_ >= kFeederRetryInterval;
}

const Upstream::Link* Upstream::select_push_link() const {
  const Link* best_link = nullptr;
  for (const Link& link : links_) {
    if (!is_enabled(link) || link.source.role == Source::Role::kFeeder) continue;
    if (best_link == nullptr || compute_penalty(link) < compute_penalty(*best_link)) {
      best_link = &link;
    }
  }
  return best_link;
}

void Upstream::update_feeder(bool push) {
  if (has_feeder() && has_failed(links_.front())) {
    feeder_failure_time_ = context_.get_time();
    context_.report({.severity = Severity::kDebug,
                     .name = "feeder_failed",
                     .log_id = log_id_,
                     .detail = "feeder=" + links_.front().source.node_id});
  }
  const Link* relay = select_push_link();
  NodeId feeder_id =
      push && relay != nullptr && accepts_feeder(*relay) ? relay->feeder_id : NodeId();
  if (has_feeder()) {
    if (links_.front().source.node_id == feeder_id) return;
    cancel_subscription(links_.front());
    links_.erase(links_.begin());
  }
  if (feeder_id.empty()) return;
  Source source{.node_id = std::move(feeder_id), .role = Source::Role::kFeeder, .is_local = true};
  links_.insert(links_.begin(), {.source = std::move(source), .token = context_.generate_token()});
}

void Upstream::send_subscribe(Link& link, bool push) {
  link.accepts_feeder = push && accepts_feeder(link);
  link.audience = audience_;
  if (link.push_requested != push) link.first_push_id.reset();
  link.subscribed = true;
  link.push_requested = push;
  link.request_time = context_.get_time();
  if (!link.unanswered_since) link.unanswered_since = link.request_time;
  pb::DeliveryMessage request;
  request.mutable_subscribe()->set_token(link.token);
  request.mutable_subscribe()->set_next_log_index(next_log_index_);
  request.mutable_subscribe()->set_push(push);
  request.mutable_subscribe()->set_accepts_feeder(link.accepts_feeder);
  request.mutable_subscribe()->set_accepts_chunks(push);
  // The relay still receives a leaf's audience, so the feeder must not add it.
  if (push && link.source.role != Source::Role::kFeeder) {
    request.mutable_subscribe()->set_audience(audience_);
  }
  send_request(link, std::move(request));
}

void Upstream::cancel_subscription(Link& link) {
  if (!link.subscribed) return;
  link = Link{.source = link.source, .token = link.token};
  pb::DeliveryMessage request;
  request.mutable_subscribe()->set_token(link.token);
  request.mutable_subscribe()->set_cancel(true);
  send_request(link, std::move(request));
}

}  // namespace vmesh::delivery
