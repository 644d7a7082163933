#include "http/request_coalescer.h"

#include <algorithm>

namespace vmesh::http {
namespace {

using Kind = ViewerRequest::Kind;

constexpr Duration kMinExpiryInterval = 100ms;
// How long the late waiters of a blocking reload collect before they get their own core request.
constexpr Duration kReloadBatchInterval = 100ms;
// Longer than the interval of the core's barriers for steady polling, so that polls wait only once.
constexpr Duration kPollBatchInterval = 200ms;

// The response to a join or a steering request is a decision for one viewer.
bool is_shareable(Kind kind) {
  return kind != Kind::kJoin && kind != Kind::kSteering && kind != Kind::kCatalog;
}

ContentKind get_content_kind(const Resource& resource) {
  if (resource.kind == Kind::kJoin)
    return resource.is_relative ? ContentKind::kRelativeJoin : ContentKind::kJoin;
  if (resource.kind == Kind::kSteering || resource.kind == Kind::kCatalog)
    return ContentKind::kSteering;
  if (resource.kind == Kind::kThumbnail) return ContentKind::kThumbnail;
  if (resource.kind == Kind::kInitialization || resource.fragmented_mp4) return ContentKind::kMp4;
  if (resource.kind == Kind::kSegment) return ContentKind::kSegment;
  return resource.sequence ? ContentKind::kBlockingPlaylist : ContentKind::kPlaylist;
}

// True if `response` is also correct for a request that arrived after the core computed it.
bool is_valid_for_late_request(const Resource& resource, const SharedResponse& response) {
  if (resource.kind == Kind::kInitialization || resource.kind == Kind::kThumbnail) {
    return response.status == 200;
  }
  if (!resource.sequence || response.status == 404 || response.status == 400) return false;
  // The viewer may have seen a later playlist at another node, whatever its _HLS_msn is.
  return resource.kind == Kind::kSegment || response.status != 200;
}

bool is_cacheable(Kind kind) {
  return kind == Kind::kSegment || kind == Kind::kInitialization || kind == Kind::kThumbnail;
}

bool is_blocking_reload(const ViewerRequest& request) {
  return request.kind == Kind::kPlaylist && request.sequence;
}

// A playing viewer has seconds of media left, so it does not notice the wait for a batch.
bool is_routine_poll(const Resource& resource) {
  return resource.kind == Kind::kPlaylist && resource.is_playing && !resource.sequence;
}

// A viewer sends one of these for each segment.
bool begins_segment(const Resource& resource) {
  return resource.kind == Kind::kSegment && resource.part_index.value_or(0) == 0;
}

}  // namespace

RequestCoalescer::RequestCoalescer(const CoalescerOptions& options)
    : options_(options),
      overloaded_response_(render_error(
          503, {"overloaded", "limit of {} pending resources or {} waiting requests reached",
                options.max_pending_count, options.max_waiter_count})),
      next_request_id_(options.first_request_id) {}

void RequestCoalescer::set_generation(std::uint64_t generation) {
  if (std::exchange(generation_, generation) == generation) return;
  cache_.clear();
  cache_size_ = 0;
}

ResponsePointer RequestCoalescer::submit_request(const Resource& resource, WaiterId waiter,
                                                 MonotonicTime now) {
  if (begins_segment(resource)) ++get_request_count(resource);
  if (ResponsePointer response = find_cached(resource, now)) return response;
  if (waiter_count_ >= options_.max_waiter_count) return overloaded_response_;
  const auto entry = pending_by_key_.find(format_key(resource));
  const bool is_shared =
      entry != pending_by_key_.end() && !(entry->second->issued && is_routine_poll(resource));
  if (!is_shared && pending_.size() >= options_.max_pending_count) return overloaded_response_;
  PendingRequest& pending =
      is_shared ? *entry->second
                : add_pending({.kind = resource.kind,
                               .channel = std::string(resource.channel),
                               .rendition = std::string(resource.rendition),
                               .sequence = resource.sequence,
                               .secure = resource.secure,
                               .query = std::string(resource.query),
                               .fragmented_mp4 = resource.fragmented_mp4,
                               .part_index = resource.part_index,
                               .omits_parts = resource.omits_parts,
                               .rewind = resource.rewind,
                               .is_relative = resource.is_relative,
                               .is_authorized = resource.is_authorized,
                               .is_playing = resource.is_playing,
                               .recorder_token = std::string(resource.recorder_token)},
                              now);
  (pending.issued ? pending.late_waiters : pending.waiters).push_back(waiter);
  if (pending.issued) pending.late_arrival_times.push_back(now);
  if (pending.issued && is_blocking_reload(pending.request)) {
    batch_time_ = std::min(batch_time_, now + kReloadBatchInterval);
  }
  ++waiter_count_;
  return nullptr;
}

std::vector<ViewerRequest> RequestCoalescer::take_requests() {
  std::vector<ViewerRequest> requests;
  for (const RequestId request_id : unissued_ids_) {
    if (const auto entry = pending_.find(request_id); entry != pending_.end()) {
      entry->second.issued = true;
      entry->second.generation = generation_;
      requests.push_back(entry->second.request);
    }
  }
  unissued_ids_.clear();
  return requests;
}

void RequestCoalescer::handle_response(const ViewerResponse& response, MonotonicTime now) {
  if (!pending_.contains(response.request_id)) return;
  PendingRequest pending = remove_pending(response.request_id);
  const Resource resource = get_resource(pending.request);
  const ResponsePointer rendered =
      render_response(pending.request, response, get_content_kind(resource));
  const bool is_current = pending.generation == generation_;
  if (is_current && rendered->status == 200 && is_cacheable(resource.kind)) {
    store_cached(resource, rendered, now);
  }
  if (is_current && rendered->status == 200) store_last_segment(pending.request, response, now);
  deliver_response(rendered, std::move(pending.waiters));
  if (pending.late_waiters.empty()) return;
  const Duration wait_duration = now - pending.start_time;
  const bool is_valid = is_current && is_valid_for_late_request(resource, *rendered);
  const bool is_timeout = rendered->status == 503 && wait_duration >= kMinExpiryInterval;
  if (is_valid && !is_timeout) return deliver_response(rendered, std::move(pending.late_waiters));
  PendingRequest& next = add_pending(std::move(pending.request), now);
  next.waiters = std::move(pending.late_waiters);
  if (!is_timeout) return;
  next.timeout_response = rendered;
  for (const MonotonicTime arrival_time : pending.late_arrival_times) {
    next.deadlines.push_back(arrival_time + wait_duration);
  }
  next_deadline_ = std::min(next_deadline_, next.deadlines.front());
}

void RequestCoalescer::batch_late_reloads(MonotonicTime now) {
  batch_time_ = MonotonicTime::max();
  for (auto& [request_id, pending] : pending_) {
    if (is_blocking_reload(pending.request) && !pending.late_waiters.empty() &&
        pending_.size() < options_.max_pending_count) {
      add_pending(pending.request, now).waiters = std::exchange(pending.late_waiters, {});
      pending.late_arrival_times.clear();
    }
  }
}

// The intervals are the same on every thread, so that their batches share barriers.
void RequestCoalescer::release_polls(MonotonicTime now) {
  if (batched_poll_ids_.empty() || now < poll_time_) return;
  poll_time_ = now - now.time_since_epoch() % kPollBatchInterval + kPollBatchInterval;
  unissued_ids_.insert(unissued_ids_.end(), batched_poll_ids_.begin(), batched_poll_ids_.end());
  batched_poll_ids_.clear();
}

void RequestCoalescer::expire_waiters(MonotonicTime now) {
  release_polls(now);
  if (now >= batch_time_) batch_late_reloads(now);
  if (now < next_deadline_) return;
  next_deadline_ = MonotonicTime::max();
  for (auto& [request_id, pending] : pending_) {
    auto& deadlines = pending.deadlines;
    auto& waiters = pending.waiters;
    const auto expired_count = std::ranges::upper_bound(deadlines, now) - deadlines.begin();
    deliver_response(pending.timeout_response,
                     std::vector<WaiterId>(waiters.begin(), waiters.begin() + expired_count));
    waiters.erase(waiters.begin(), waiters.begin() + expired_count);
    deadlines.erase(deadlines.begin(), deadlines.begin() + expired_count);
    if (!deadlines.empty()) next_deadline_ = std::min(next_deadline_, deadlines.front());
  }
  next_deadline_ = std::max(next_deadline_, now + kMinExpiryInterval);
}

void RequestCoalescer::handle_tick(MonotonicTime now) {
  expire_waiters(now);
  std::erase_if(cache_, [&](const auto& entry) {
    const bool expired = now >= entry.second.expiry_time;
    if (expired) cache_size_ -= entry.second.response->body->size();
    return expired;
  });
  while (!pending_.empty() &&
         now - pending_.begin()->second.start_time >= options_.response_timeout) {
    PendingRequest pending = remove_pending(pending_.begin()->first);
    const ResponsePointer response =
        render_error(503, {"unavailable", "no response for channel={} within {} s",
                           pending.request.channel, to_seconds(options_.response_timeout)});
    deliver_response(response, std::move(pending.waiters));
    deliver_response(response, std::move(pending.late_waiters));
  }
}

const std::string& RequestCoalescer::format_key(const Resource& resource) {
  key_.assign(1, static_cast<char>(resource.kind));
  key_.append(resource.channel).append(1, '/').append(resource.rendition).append(1, '/');
  // Each field has a distinct tag, so that no bytes of one can be taken for another.
  if (resource.sequence) {
    key_.append(1, 'n').append(reinterpret_cast<const char*>(&*resource.sequence),
                               sizeof(Sequence));
  }
  if (resource.part_index) key_.append(1, 'p').append(1, static_cast<char>(*resource.part_index));
  if (resource.omits_parts) key_.append(1, 'w');
  if (resource.fragmented_mp4) key_.append(1, 'm');
  // A redirect keeps the scheme.
  if (resource.secure && resource.kind == Kind::kPlaylist) key_.append(1, 's');
  if (resource.is_relative) key_.append(1, 'l');
  if (resource.is_authorized) key_.append(1, 'a');
  // A viewer's first playlist then waits behind no routine barrier.
  if (is_routine_poll(resource)) key_.append(1, 'y');
  if (resource.rewind) key_.append(1, resource.rewind->is_delta ? 'd' : 'r');
  if (resource.rewind && resource.rewind->merge_number != 0) {
    key_.append(std::to_string(resource.rewind->merge_number));
  }
  if (resource.rewind && resource.rewind->clip) {
    const ClipQuery& clip = *resource.rewind->clip;
    key_.append(fmt::format("c{}-{}.", clip.first_sequence, clip.last_sequence));
  }
  if (!resource.recorder_token.empty()) {
    key_.append(1, 't').append(1, static_cast<char>(resource.recorder_token.size()));
    key_.append(resource.recorder_token);
  }
  if (resource.kind == Kind::kInitialization) key_.append(resource.query);
  return key_;
}

ResponsePointer RequestCoalescer::find_cached(const Resource& resource, MonotonicTime now) {
  if (!is_cacheable(resource.kind)) return nullptr;
  const auto entry = cache_.find(format_key(resource));
  if (entry == cache_.end() || now >= entry->second.expiry_time) return nullptr;
  return entry->second.response;
}

void RequestCoalescer::store_cached(const Resource& resource, ResponsePointer response,
                                    MonotonicTime now) {
  const std::string& key = format_key(resource);
  if (const auto entry = cache_.find(key); entry != cache_.end()) {
    cache_size_ -= entry->second.response->body->size();
    cache_.erase(entry);
  }
  if (cache_.size() >= options_.max_cache_count ||
      cache_size_ + response->body->size() > options_.max_cache_size) {
    return;
  }
  cache_size_ += response->body->size();
  cache_.emplace(key, CacheEntry{std::move(response), now + options_.cache_duration});
}

void RequestCoalescer::store_last_segment(const ViewerRequest& playlist_request,
                                          const ViewerResponse& playlist, MonotonicTime now) {
  if (!playlist.last_segment) return;
  const ListedSegment& segment = *playlist.last_segment;
  const ViewerRequest request{.kind = Kind::kSegment,
                              .channel = playlist_request.channel,
                              .rendition = playlist_request.rendition,
                              .sequence = playlist.next_sequence - 1,
                              .fragmented_mp4 = segment.fragmented_mp4,
                              .is_authorized = playlist_request.is_authorized};
  const ViewerResponse response{.status = 200,
                                .body = segment.body,
                                .etag = segment.etag,
                                .policy = playlist.policy,
                                .priority_rank = segment.priority_rank};
  const Resource resource = get_resource(request);
  store_cached(resource, render_response(request, response, get_content_kind(resource)), now);
}

std::uint32_t& RequestCoalescer::get_request_count(const Resource& resource) {
  if (request_counts_.size() >= options_.max_cache_count) request_counts_.clear();
  return request_counts_[format_key(
      {.kind = Kind::kSegment, .channel = resource.channel, .rendition = resource.rendition})];
}

RequestCoalescer::PendingRequest& RequestCoalescer::add_pending(ViewerRequest request,
                                                                MonotonicTime now) {
  if (request.kind == Kind::kSegment || request.kind == Kind::kPlaylist) {
    (request.kind == Kind::kSegment ? request.request_count : request.segment_request_count) =
        std::exchange(get_request_count(get_resource(request)), 0);
  }
  request.request_id = next_request_id_;
  next_request_id_ += options_.request_id_stride;
  const bool is_poll = is_routine_poll(get_resource(request));
  (is_poll ? batched_poll_ids_ : unissued_ids_).push_back(request.request_id);
  if (is_poll) release_polls(now);
  PendingRequest& pending = pending_[request.request_id];
  pending.request = std::move(request);
  pending.start_time = now;
  if (is_shareable(pending.request.kind)) {
    pending_by_key_.insert_or_assign(format_key(get_resource(pending.request)), &pending);
  }
  return pending;
}

RequestCoalescer::PendingRequest RequestCoalescer::remove_pending(RequestId request_id) {
  auto node = pending_.extract(request_id);
  const auto newest = pending_by_key_.find(format_key(get_resource(node.mapped().request)));
  if (newest != pending_by_key_.end() && newest->second == &node.mapped()) {
    pending_by_key_.erase(newest);
  }
  return std::move(node.mapped());
}

void RequestCoalescer::deliver_response(const ResponsePointer& response,
                                        std::vector<WaiterId> waiters) {
  waiter_count_ -= waiters.size();
  if (!waiters.empty()) deliveries_.push_back({response, std::move(waiters)});
}

}  // namespace vmesh::http
