#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "delivery/relay/upstream.h"
#include "runtime/context.h"

namespace vmesh::delivery {

struct FetchResult {
  MediaId media_id;
  SegmentPointer segment;  // Null if the segment expired, or no source supplied it.
  bool expired = false;
  bool is_live = false;  // As passed to start_fetch.
};

// Obtains one rendition's missing segments and parts. Concurrent requests for a segment share one
// fetch. A fetch waits for a promised push or asks the best source, and asks the next source when
// that one refuses, becomes unhealthy or times out. Each started fetch yields one FetchResult.
//
// A source drops the replies that exceed its link's queue, so fetches of old segments are queued
// here, and only a limited number of bytes is requested at a time.
class SegmentFetcher {
 public:
  SegmentFetcher(Context& context, Upstream& upstream) : context_(context), upstream_(upstream) {}

  // `is_live` marks a segment that the live edge has just added, which a source may be pushing.
  // Returns false if too many fetches are in progress.
  bool start_fetch(MediaId media_id, bool is_live);
  // `media_id` has just been saved, so earlier refusals say nothing about it.
  void handle_listing(MediaId media_id);
  // `segment` is verified.
  void handle_segment(const SegmentPointer& segment);
  void handle_expiry(MediaId media_id);
  // The source of link `token` has no valid copy.
  void handle_refusal(MediaId media_id, std::uint64_t token);
  // The push of link `token` omitted chunks that never arrived, so the source must be asked.
  void handle_incomplete_push(MediaId media_id, std::uint64_t token);
  // The segments just before `sequence` are never queued, since a joining viewer needs them.
  void set_next_sequence(Sequence sequence) { next_sequence_ = sequence; }
  void send_due_requests();

  [[nodiscard]] std::vector<FetchResult> take_results() { return std::exchange(results_, {}); }
  [[nodiscard]] bool is_fetching(MediaId media_id) const { return fetches_.contains(media_id); }
  [[nodiscard]] bool is_idle() const { return fetches_.empty(); }

 private:
  struct Fetch {
    MonotonicTime start_time;
    bool is_live = false;
    bool is_queued = false;
    std::uint64_t token = 0;  // The link of the current attempt.
    bool awaits_push = false;
    bool link_was_healthy = true;  // At attempt_time.
    MonotonicTime attempt_time;
    std::set<std::uint64_t> asked_tokens;
    std::set<std::uint64_t> refused_tokens;
  };

  [[nodiscard]] bool is_old_segment(MediaId media_id) const;
  // Returns how many more old segments may be requested now.
  [[nodiscard]] std::ptrdiff_t count_free_slots() const;
  [[nodiscard]] bool has_attempt_failed(MediaId media_id, const Fetch& fetch) const;
  // Returns the sources that `fetch` may ask now, best first.
  [[nodiscard]] std::vector<const Upstream::Link*> list_candidates(const Fetch& fetch) const;
  // Returns false if every source has refused.
  bool start_attempt(MediaId media_id, Fetch& fetch);
  void finish_fetch(FetchResult result);

  Context& context_;
  Upstream& upstream_;
  std::map<MediaId, Fetch> fetches_;
  std::vector<FetchResult> results_;
  Duration transfer_duration_{};                     // Of the last successful fetch.
  std::size_t segment_size_ = std::size_t{2} << 20;  // Of the last fetched segment, or an estimate.
  std::optional<Sequence> next_sequence_;
};

}  // namespace vmesh::delivery
