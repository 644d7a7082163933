#pragma once

#include <list>
#include <map>
#include <optional>
#include <vector>

#include "delivery/relay/audience_meter.h"
#include "delivery/relay/chunk_buffer.h"
#include "delivery/relay/read_barrier.h"
#include "delivery/relay/relay_tree.h"
#include "delivery/relay/segment_cache.h"
#include "delivery/relay/segment_fetcher.h"
#include "delivery/relay/subscriber_table.h"
#include "delivery/relay/upstream.h"
#include "delivery/serving/rewind_playlist.h"
#include "runtime/context.h"

namespace vmesh::delivery {

// A node's state for one rendition that viewers or other nodes demand: its live edge, its
// subscriptions, and the requests of nodes further down the tree.
//
// Invariants: the live edge's log_index and epoch never decrease, and every segment in the cache or
// in a FetchResult matches its digest.
class Stream {
 public:
  Stream(Context& context, SegmentCache& cache, SegmentSender& sender, LogId log_id,
         const Route& route);
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;

  void set_route(const Route& route);
  // Cancels the subscriptions and drops the cached segments.
  void close();

  // Each keeps the stream subscribed for 10 s: to notices, or to notices and segments.
  void demand_notices();
  void demand_segments();
  // Undoes demand_segments. Pushes continue only while other nodes subscribe to them.
  void cancel_segment_demand() { segment_demand_time_ = kDistantPast; }
  // Keeps the stream subscribed to notices for the duration of one join.
  void demand_live_edge();
  void count_segment_requests(std::uint32_t count) {
    audience_.add_requests(context_.get_time(), count);
  }

  // The caller runs update afterwards.
  void handle_message(const NodeId& source, pb::Message message);
  // Buffers and forwards the chunks. Changes nothing that update or a viewer can see.
  void handle_chunk_push(const NodeId& source, pb::ChunkPush push);
  // Runs timers and answers other nodes. Returns the fetches that finished since the last call.
  [[nodiscard]] std::vector<FetchResult> run_timers();
  // Removes lapsed subscribers, and updates the audience that this node reports.
  void refresh_subscribers();

  [[nodiscard]] LogId get_log_id() const { return log_id_; }
  // Returns null before the first notice.
  [[nodiscard]] const pb::LiveEdge* find_live_edge() const {
    return live_edge_ ? &*live_edge_ : nullptr;
  }
  [[nodiscard]] MonotonicTime get_advance_time() const { return advance_time_; }
  // Returns a cached segment or part, or the part of a cached segment. Null on a miss.
  [[nodiscard]] SegmentPointer find_segment(MediaId media_id);
  // Every lower segment is past its retention. It is neither listed nor served from the cache.
  [[nodiscard]] Sequence get_retention_floor() const { return subscribers_.get_retention_floor(); }
  [[nodiscard]] ReadBarrier& get_barrier() { return barrier_; }
  [[nodiscard]] SegmentFetcher& get_fetcher() { return fetcher_; }
  [[nodiscard]] RewindPlaylists& get_rewind_playlists() { return rewind_playlists_; }
  // True while a timer needs ticks 10 ms apart.
  [[nodiscard]] bool is_busy() const;
  [[nodiscard]] bool has_demand() const;
  [[nodiscard]] bool has_feeder() const { return upstream_.has_feeder(); }

 private:
  struct BarrierWaiter {
    NodeId node_id;
    pb::BarrierRequest request;
    ReadBarrier::Ticket ticket = 0;
    MonotonicTime arrival_time;
  };

  void handle_request(const NodeId& source, const pb::DeliveryMessage& request);
  void handle_fetch_request(const NodeId& source, const pb::FetchRequest& request);
  void handle_notice(const NodeId& source, const pb::Notice& notice);
  void handle_push(const NodeId& source, pb::Push& push);
  void handle_barrier_reply(const NodeId& source, const pb::Message& message);
  void handle_fetch_reply(const NodeId& source, pb::FetchReply& reply);
  // Adopts `live_edge` if it is newer. Returns false if it is rejected, not merely old.
  bool accept_live_edge(const NodeId& source, const pb::LiveEdge& live_edge);
  // Forwards what the live edge has just added, or else fetches it.
  void handle_listing(MediaId media_id);
  // Inserts the chunks or parts that `push` omits. Returns false if they have not arrived.
  [[nodiscard]] bool restore_segment(pb::Push& push);
  // Caches `segment` unless it differs from its own digest or from the live edge's.
  bool accept_segment(const NodeId& source, pb::Segment segment);
  void report_rejection(std::string_view name, const NodeId& source, Epoch epoch,
                        Sequence sequence);
  void forward_result(const FetchResult& result);
  void answer_barrier_waiters();
  [[nodiscard]] bool is_upstream(const NodeId& source, std::uint64_t token) const;
  [[nodiscard]] bool needs_segments() const;
  [[nodiscard]] bool is_segment_overdue() const;

  Context& context_;
  SegmentCache& cache_;
  SegmentSender& sender_;
  LogId log_id_;
  pb::Membership membership_;
  Upstream upstream_;
  ReadBarrier barrier_;
  SegmentFetcher fetcher_;
  SubscriberTable subscribers_;
  ChunkBuffer chunks_;
  std::optional<pb::LiveEdge> live_edge_;
  RewindPlaylists rewind_playlists_;          // Of live_edge_.
  std::list<BarrierWaiter> barrier_waiters_;  // Oldest first. An empty deque would take 600 bytes.
  std::map<MediaId, std::map<NodeId, pb::FetchRequest>> fetch_waiters_;
  MonotonicTime advance_time_ = kDistantPast;  // When the live edge last gained a segment or part.
  MonotonicTime demand_end_time_ = kDistantPast;
  MonotonicTime segment_demand_time_ = kDistantPast;
  AudienceMeter audience_;
};

}  // namespace vmesh::delivery
