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
constexpr Duration kFetchTimeout = 5s;
constexpr Duration kProbeDelay = 50ms;
// For a source whose health no subscription monitors, or that was already unhealthy.
constexpr Duration kUnmonitoredTimeout = 250ms;
// For a healthy source. It grows with transfer times, so that a slow link carries no duplicates.
constexpr Duration kMinAttemptTimeout = 700ms;
constexpr Duration kMaxAttemptTimeout = 3s;
// Every path inside a cabinet begins at the same relay, so a second one only adds to its queue. A
// healthy relay or feeder is asked again for this long, and sends no segment twice that it has
// queued.
constexpr Duration kLocalSourceTimeout = 2500ms;

}  // namespace

bool SegmentFetcher::start_fetch(MediaId media_id, bool is_live) {
  if (const auto entry = fetches_.find(media_id); entry != fetches_.end()) {
    entry->second.is_live |= is_live;
    return true;
  }
  if (fetches_.size() >= kMaxFetchCount && !is_live) return false;
  const MonotonicTime now = context_.get_time();
  const bool is_queued = !is_live && is_old_segment(media_id) && count_free_slots() <= 0;
  Fetch& fetch = fetches_[media_id];
  fetch = {.start_time = now, .is_live = is_live, .is_queued = is_queued, .attempt_time = now};
  if (is_queued) return true;
  for (const Upstream::Link& link : upstream_.get_links()) {
    if (is_live && Upstream::will_push(link, media_id) && upstream_.is_healthy(link)) {
      fetch.token = link.token;
      fetch.awaits_push = true;
      return true;
    }
  }
  start_attempt(media_id, fetch);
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
  if (!entry->first.is_part()) segment_size_ = std::max<std::size_t>(segment->body().size(), 1);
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
  if (entry != fetches_.end() && entry->second.awaits_push && entry->second.token == token) {
    start_attempt(media_id, entry->second);
  }
}

void SegmentFetcher::send_due_requests() {
  const MonotonicTime now = context_.get_time();
  std::ptrdiff_t free_slot_count = count_free_slots();
  for (auto entry = fetches_.begin(); entry != fetches_.end();) {
    auto& [media_id, fetch] = *entry++;
    const bool has_timed_out = now - fetch.start_time >= kFetchTimeout;
    if (fetch.is_queued && !has_timed_out) {
      if (is_old_segment(media_id) && free_slot_count-- <= 0) continue;
      fetch.is_queued = false;
      fetch.start_time = now;
      start_attempt(media_id, fetch);
    } else if (has_timed_out ||
               (has_attempt_failed(media_id, fetch) && !start_attempt(media_id, fetch))) {
      finish_fetch({.media_id = media_id});
    } else if (now - fetch.attempt_time >= kProbeDelay) {
      upstream_.probe_link(fetch.token);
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
           return !entry.second.is_queued && is_old_segment(entry.first);
         });
}

bool SegmentFetcher::has_attempt_failed(MediaId media_id, const Fetch& fetch) const {
  const Upstream::Link* link = upstream_.find_link(fetch.token);
  if (link == nullptr || fetch.refused_tokens.contains(fetch.token)) return true;
  if (fetch.awaits_push && !Upstream::will_push(*link, media_id)) return true;
  const Duration age = context_.get_time() - fetch.attempt_time;
  const bool has_timed_out = age >= kUnmonitoredTimeout * upstream_.get_backoff_factor();
  if (!link->subscribed || !fetch.link_was_healthy) return has_timed_out;
  return !upstream_.is_healthy(*link) ||
         (has_timed_out &&
          age >= std::clamp(2 * transfer_duration_, kMinAttemptTimeout, kMaxAttemptTimeout));
}

std::vector<const Upstream::Link*> SegmentFetcher::list_candidates(const Fetch& fetch) const {
  std::vector<const Upstream::Link*> links = upstream_.rank_links();
  std::erase_if(links,
                [&](const auto* link) { return fetch.refused_tokens.contains(link->token); });
  const auto is_available = [&](const Upstream::Link* link) {
    return link->subscribed && upstream_.is_healthy(*link);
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

bool SegmentFetcher::start_attempt(MediaId media_id, Fetch& fetch) {
  const std::vector<const Upstream::Link*> links = list_candidates(fetch);
  if (links.empty()) return false;
  auto next = std::find_if(links.begin(), links.end(), [&](const auto* link) {
    return !fetch.asked_tokens.contains(link->token);
  });
  if (next == links.end()) {
    fetch.asked_tokens.clear();
    next = links.begin();
  }
  const Upstream::Link& link = **next;
  fetch.token = link.token;
  fetch.awaits_push = false;
  fetch.link_was_healthy = upstream_.is_healthy(link);
  fetch.attempt_time = context_.get_time();
  fetch.asked_tokens.insert(link.token);
  pb::DeliveryMessage request;
  request.mutable_fetch_request()->set_token(link.token);
  set_media_id(*request.mutable_fetch_request(), media_id);
  upstream_.send_request(link, std::move(request));
  return true;
}

void SegmentFetcher::finish_fetch(FetchResult result) {
  const auto fetch = fetches_.extract(result.media_id);
  if (fetch.empty()) return;
  result.is_live = fetch.mapped().is_live;
  results_.push_back(std::move(result));
}

}  // namespace vmesh::delivery
