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
// that one refuses, becomes unhealthy or times out. Unless it has refused, that source may still
// deliver, so the next request draws on the RetryBudget. Each started fetch yields one FetchResult.
//
// A source drops the replies that exceed its link's queue, so fetches of old segments are queued
// here, and only a limited number of bytes is requested at a time.
class SegmentFetcher {
 public:
  SegmentFetcher(Context& context, UpdateTimer& timer, RetryBudget& budget, Upstream& upstream,
                 LogNumber number)
      : context_(context), timer_(timer), budget_(budget), upstream_(upstream), number_(number) {}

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
  // The segments just before the live edge are never queued, since a joining viewer needs them.
  void handle_live_edge(const pb::LiveEdge& live_edge);
  void send_due_requests();

  [[nodiscard]] std::vector<FetchResult> take_results() { return std::exchange(results_, {}); }
  [[nodiscard]] bool is_fetching(MediaId media_id) const { return fetches_.contains(media_id); }
  [[nodiscard]] bool is_idle() const { return fetches_.empty(); }

 private:
  struct Fetch {
    MonotonicTime start_time;
    bool is_live = false;
    bool is_started = false;
    std::uint64_t token = 0;  // The link of the current attempt.
    bool awaits_push = false;
    bool has_incomplete_push = false;
    bool link_was_silent = false;  // At some time during the attempt.
    MonotonicTime attempt_time;
    std::set<std::uint64_t> asked_tokens;
    std::set<std::uint64_t> refused_tokens;
  };

  [[nodiscard]] bool is_old_segment(MediaId media_id) const;
  // Returns how many more old segments may be requested now.
  [[nodiscard]] std::ptrdiff_t count_free_slots() const;
  // Returns false if every source has refused.
  bool advance_fetch(MediaId media_id, Fetch& fetch);
  // Does nothing unless a healthy source has promised the push.
  void await_push(MediaId media_id, Fetch& fetch);
  // True if the link of the current attempt may still deliver.
  [[nodiscard]] bool is_attempt_pending(MediaId media_id, const Fetch& fetch) const;
  [[nodiscard]] MonotonicTime get_probe_time(const Fetch& fetch) const;
  // Requires is_attempt_pending.
  [[nodiscard]] bool is_attempt_overdue(Fetch& fetch);
  [[nodiscard]] std::size_t estimate_size(MediaId media_id) const;
  // Returns the sources that `fetch` may ask now, best first.
  [[nodiscard]] std::vector<const Upstream::Link*> list_candidates(const Fetch& fetch) const;
  void start_attempt(MediaId media_id, Fetch& fetch, const Upstream::Link& link);
  void finish_fetch(FetchResult result);

  Context& context_;
  UpdateTimer& timer_;
  RetryBudget& budget_;
  Upstream& upstream_;
  LogNumber number_;
  std::map<MediaId, Fetch> fetches_;
  std::vector<FetchResult> results_;
  Duration transfer_duration_{};                     // Of the last successful fetch.
  std::size_t segment_size_ = std::size_t{2} << 20;  // Of the newest segment, or an estimate.
  // Of the last push that did not arrive in time. It and earlier ones may still be on their way.
  MediaId overdue_push_id_{0, 0};
  MonotonicTime overdue_push_time_ = kDistantPast;
  std::optional<Sequence> next_sequence_;
};

}  // namespace vmesh::delivery
