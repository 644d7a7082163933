#include "delivery/relay/segment_fetcher.h"

#include <algorithm>
#include <functional>

namespace vmesh::delivery {
namespace {

constexpr std::size_t kMaxFetchCount = 512;
// Of one rendition's old segments. A link queues 32 MiB, which a ladder's renditions share.
constexpr std::size_t kMaxRequestedSize = std::size_t{6} << 20;
// A player starts three segments before the live edge.
constexpr Sequence kJoinSegmentCount = 3;
constexpr std::size_t kPartsPerSegment = 6;
constexpr Duration kFetchTimeout = 5s;
constexpr Duration kOverduePushLifetime = 2500ms;
constexpr Duration kProbeDelay = 50ms;
// For a source whose health no subscription monitors, or that has been silent.
constexpr Duration kUnmonitoredTimeout = 250ms;
// For a healthy source. It grows with transfer times, so that a slow link carries no duplicates.
constexpr Duration kMinAttemptTimeout = 700ms;
constexpr Duration kMaxAttemptTimeout = 3s;
// Every path inside a cabinet begins at the same relay, so a second one only adds to its queue. A
// healthy relay or feeder is asked again for this long, and sends no segment twice that it has
// queued.
constexpr Duration kLocalSourceTimeout = 2500ms;

// False for a source without a subscription that has acknowledged no packet since `request_time`.
// The lost replicas of an archive are such sources, and would otherwise exhaust the retry budget.
bool may_have_request(const Context& context, const Upstream::Link& link,
                      MonotonicTime request_time) {
  return link.is_enabled || context.get_link(link.source.node_id).last_ack_time >= request_time;
}

}  // namespace

bool SegmentFetcher::start_fetch(MediaId media_id, bool is_live) {
  if (const auto entry = fetches_.find(media_id); entry != fetches_.end()) {
    entry->second.is_live |= is_live;
    return true;
  }
  if (fetches_.size() >= kMaxFetchCount && !is_live) return false;
  fetches_[media_id] = {.start_time = context_.get_time(), .is_live = is_live};
  timer_.request_update();
  return true;
}

void SegmentFetcher::handle_listing(MediaId media_id) {
  const auto entry = fetches_.find(media_id);
  if (entry != fetches_.end()) entry->second.refused_tokens.clear();
}

void SegmentFetcher::handle_segment(const SegmentPointer& segment) {
  const auto entry = fetches_.find(get_media_id(segment->info()));
  if (entry == fetches_.end()) return;
  transfer_duration_ = context_.get_time() - entry->second.start_time;
  budget_.record_delivery(segment->body().size());
  finish_fetch({.media_id = entry->first, .segment = segment});
}

void SegmentFetcher::handle_expiry(MediaId media_id) {
  finish_fetch({.media_id = media_id, .expired = true});
}

void SegmentFetcher::handle_refusal(MediaId media_id, std::uint64_t token) {
  const auto entry = fetches_.find(media_id);
  if (entry != fetches_.end()) entry->second.refused_tokens.insert(token);
}

void SegmentFetcher::handle_incomplete_push(MediaId media_id, std::uint64_t token) {
  const auto entry = fetches_.find(media_id);
  if (entry != fetches_.end() &&
      (!entry->second.is_started || (entry->second.awaits_push && entry->second.token == token))) {
    entry->second.has_incomplete_push = true;
  }
}

void SegmentFetcher::handle_live_edge(const pb::LiveEdge& live_edge) {
  next_sequence_ = live_edge.next_sequence();
  if (live_edge.window().empty()) return;
  segment_size_ = std::max<std::size_t>(live_edge.window().rbegin()->size(), 1);
}

void SegmentFetcher::send_due_requests() {
  const MonotonicTime now = context_.get_time();
  std::ptrdiff_t free_slot_count = count_free_slots();
  for (auto entry = fetches_.begin(); entry != fetches_.end();) {
    auto& [media_id, fetch] = *entry++;
    if (timer_.is_due(fetch.start_time + kFetchTimeout)) {
      if (fetch.awaits_push) {
        overdue_push_id_ = media_id;
        overdue_push_time_ = now;
      }
      finish_fetch({.media_id = media_id});
      timer_.request_update();  // A queued fetch may start.
      continue;
    }
    if (!fetch.is_started) {
      if (!fetch.is_live && is_old_segment(media_id) && free_slot_count-- <= 0) continue;
      fetch.is_started = true;
      fetch.start_time = now;
      if (fetch.is_live && !fetch.has_incomplete_push) await_push(media_id, fetch);
    }
    if (!advance_fetch(media_id, fetch)) {
      finish_fetch({.media_id = media_id});
      timer_.request_update();  // A queued fetch may start.
    }
  }
}

bool SegmentFetcher::is_old_segment(MediaId media_id) const {
  return !media_id.is_part() &&
         (!next_sequence_ || media_id.sequence + kJoinSegmentCount < *next_sequence_);
}

std::ptrdiff_t SegmentFetcher::count_free_slots() const {
  return static_cast<std::ptrdiff_t>(kMaxRequestedSize / segment_size_ + 1) -
         std::ranges::count_if(fetches_, [&](const auto& entry) {
           return entry.second.is_started && is_old_segment(entry.first);
         });
}

bool SegmentFetcher::advance_fetch(MediaId media_id, Fetch& fetch) {
  const bool is_pending = is_attempt_pending(media_id, fetch);
  if (is_pending && timer_.is_due(get_probe_time(fetch))) upstream_.probe_link(fetch.token);
  if (is_pending && !is_attempt_overdue(fetch)) return true;

  std::vector<const Upstream::Link*> links = list_candidates(fetch);
  if (links.empty()) return false;
  const auto was_asked = [&](const Upstream::Link* link) {
    return fetch.asked_tokens.contains(link->token);
  };
  // An update follows when such a source answers again.
  std::erase_if(links, [&](const Upstream::Link* link) {
    return link->retry_time || (link->is_silent && was_asked(link));
  });
  if (links.empty()) return true;
  const bool is_repeat =
      (is_pending &&
       may_have_request(context_, *upstream_.find_link(fetch.token), fetch.attempt_time)) ||
      (media_id <= overdue_push_id_ &&
       context_.get_time() - overdue_push_time_ < kOverduePushLifetime);
  if (is_repeat &&
      !budget_.try_repeat_fetch(estimate_size(media_id), is_pending && fetch.link_was_silent)) {
    std::ignore = timer_.is_due(context_.get_time() + RetryBudget::kPollInterval);
    return true;
  }
  auto next = std::ranges::find_if_not(links, was_asked);
  if (next == links.end()) {
    for (const Upstream::Link* link : links) fetch.asked_tokens.erase(link->token);
    next = links.begin();
  }
  start_attempt(media_id, fetch, **next);
  return true;
}

void SegmentFetcher::await_push(MediaId media_id, Fetch& fetch) {
  for (const Upstream::Link& link : upstream_.get_links()) {
    if (!Upstream::will_push(link, number_, media_id) || !link.is_healthy) continue;
    fetch.token = link.token;
    fetch.awaits_push = true;
    fetch.attempt_time = context_.get_time();
    return;
  }
}

bool SegmentFetcher::is_attempt_pending(MediaId media_id, const Fetch& fetch) const {
  const Upstream::Link* link = upstream_.find_link(fetch.token);
  return link != nullptr && !link->retry_time && !fetch.has_incomplete_push &&
         !fetch.refused_tokens.contains(fetch.token) &&
         (!fetch.awaits_push || Upstream::will_push(*link, number_, media_id));
}

MonotonicTime SegmentFetcher::get_probe_time(const Fetch& fetch) const {
  return fetch.attempt_time + kProbeDelay + upstream_.get_load_allowance();
}

bool SegmentFetcher::is_attempt_overdue(Fetch& fetch) {
  const Upstream::Link& link = *upstream_.find_link(fetch.token);
  fetch.link_was_silent |= link.is_silent;
  const auto is_alternative = [&](const Upstream::Link& other) {
    return other.is_enabled && other.is_healthy && !fetch.refused_tokens.contains(other.token);
  };
  if (!link.is_healthy && std::ranges::any_of(upstream_.get_links(), is_alternative)) {
    return true;
  }
  Duration timeout = kUnmonitoredTimeout * upstream_.get_backoff_factor();
  if (link.is_enabled && !fetch.link_was_silent) {
    timeout = std::max(timeout,
                       std::clamp(2 * transfer_duration_, kMinAttemptTimeout, kMaxAttemptTimeout));
  }
  return timer_.is_due(fetch.attempt_time + timeout + upstream_.get_load_allowance());
}

std::size_t SegmentFetcher::estimate_size(MediaId media_id) const {
  return media_id.is_part() ? segment_size_ / kPartsPerSegment : segment_size_;
}

std::vector<const Upstream::Link*> SegmentFetcher::list_candidates(const Fetch& fetch) const {
  std::vector<const Upstream::Link*> links = upstream_.rank_links();
  std::erase_if(links,
                [&](const auto* link) { return fetch.refused_tokens.contains(link->token); });
  const auto is_available = [&](const Upstream::Link* link) {
    return link->is_enabled && link->is_healthy;
  };
  if (std::none_of(links.begin(), links.end(), is_available)) return links;
  // Such a source is only slow. Copies from the replicas would spread its overload to their
  // uplinks.
  std::erase_if(links, std::not_fn(is_available));
  const Source& best = links.front()->source;
  if (best.is_local && !best.is_origin &&
      context_.get_time() - fetch.start_time < kLocalSourceTimeout) {
    links.resize(1);
  }
  return links;
}

void SegmentFetcher::start_attempt(MediaId media_id, Fetch& fetch, const Upstream::Link& link) {
  fetch.token = link.token;
  fetch.awaits_push = fetch.has_incomplete_push = false;
  fetch.link_was_silent = link.is_silent;
  fetch.attempt_time = context_.get_time();
  fetch.asked_tokens.insert(link.token);
  pb::DeliveryMessage request;
  request.mutable_fetch_request()->set_token(link.token);
  set_media_id(*request.mutable_fetch_request(), media_id);
  upstream_.send_request(link, number_, std::move(request));
  std::ignore = timer_.is_due(get_probe_time(fetch));
}

void SegmentFetcher::finish_fetch(FetchResult result) {
  const auto fetch = fetches_.extract(result.media_id);
  if (fetch.empty()) return;
  result.is_live = fetch.mapped().is_live;
  results_.push_back(std::move(result));
}

}  // namespace vmesh::delivery
