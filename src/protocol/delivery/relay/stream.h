#pragma once

#include <map>
#include <optional>
#include <vector>

#include "delivery/relay/audience_meter.h"
#include "delivery/relay/chunk_buffer.h"
#include "delivery/relay/read_barrier.h"
#include "delivery/relay/segment_cache.h"
#include "delivery/relay/segment_fetcher.h"
#include "delivery/relay/subscriber_table.h"
#include "delivery/relay/upstream.h"
#include "delivery/serving/rewind_playlist.h"
#include "runtime/context.h"

namespace vmesh::delivery {

// What the streams of a node share.
struct RelayResources {
  Context& context;
  SegmentCache& cache;
  SegmentSender& sender;
  RetryBudget& budget;
};

// A node's state for one rendition that viewers or other nodes demand: its live edge, its fetches,
// and the fetches of nodes further down the tree. The other arguments are those of its channel.
//
// Invariants: the live edge's log_index and epoch never decrease, and every segment in the cache or
// in a FetchResult matches its digest.
class Stream {
 public:
  Stream(const RelayResources& resources, UpdateTimer& timer, Upstream& upstream,
         ReadBarrier& barrier, SubscriberTable& subscribers, LogId log_id);
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;

  // Drops the cached segments, and what the channel knows of the live edge.
  void close();

  // Each keeps the stream subscribed for 10 s: to notices, or to notices and segments.
  void demand_notices();
  void demand_segments();
  // Undoes demand_segments. Pushes continue only while other nodes subscribe to them.
  void cancel_segment_demand();
  // Keeps the stream for the duration of one barrier, without a subscription.
  void demand_live_edge();
  void count_segment_requests(std::uint32_t count) {
    audience_.add_requests(context_.get_time(), count);
  }

  // Each calls ReadBarrier for this rendition.
  [[nodiscard]] ReadBarrier::Ticket issue_ticket(bool is_routine = false) {
    return barrier_.issue_ticket(log_id_.number, ReadBarrier::Requester::kViewer, is_routine);
  }
  [[nodiscard]] ReadBarrier::Ticket issue_early_ticket();
  void pursue_tickets() { barrier_.pursue_tickets(log_id_.number); }
  [[nodiscard]] bool is_confirmed(ReadBarrier::Ticket ticket) const {
    return barrier_.is_confirmed(log_id_.number, ticket);
  }
  [[nodiscard]] MonotonicTime get_confirmation_time() const {
    return barrier_.get_confirmation_time();
  }
  [[nodiscard]] bool awaits_barrier() const { return barrier_.is_waiting(log_id_.number); }
  [[nodiscard]] Sequence get_confirmed_floor() const {
    return barrier_.get_confirmed_floor(log_id_.number);
  }

  // For a push, a fetch request or a fetch reply. The caller requests an update afterwards.
  void handle_message(const NodeId& source, pb::DeliveryMessage& body);
  // Likewise. Returns false unless this node's live edge then includes the sender's.
  bool handle_notice(const NodeId& source, const pb::RenditionNotice& notice);
  // For the segment of a notice on the link `token`, after handle_notice.
  void handle_inline_segment(const NodeId& source, std::uint64_t token, pb::RenditionNotice notice);
  void raise_retention_floor(Sequence floor);
  // Buffers and forwards the chunks. Changes nothing that an update or a viewer can see.
  void handle_chunk_push(const NodeId& source, pb::ChunkPush push);
  // Part of the channel's update.
  void send_due_requests();
  // Forwards the fetches that finished since the last call, and returns them.
  [[nodiscard]] std::vector<FetchResult> take_results();
  // True if the live edge or the retention floor has changed since the last call.
  [[nodiscard]] bool take_change() { return std::exchange(has_changed_, false); }

  [[nodiscard]] LogId get_log_id() const { return log_id_; }
  // Returns null before the first notice.
  [[nodiscard]] const pb::LiveEdge* find_live_edge() const {
    return live_edge_ ? &*live_edge_ : nullptr;
  }
  [[nodiscard]] MonotonicTime get_advance_time() const { return advance_time_; }
  // Returns a cached segment or part, or the part of a cached segment. Null on a miss.
  [[nodiscard]] SegmentPointer find_segment(MediaId media_id);
  // Every lower segment is past its retention. It is neither listed nor served from the cache.
  [[nodiscard]] Sequence get_retention_floor() const { return retention_floor_; }
  [[nodiscard]] SegmentFetcher& get_fetcher() { return fetcher_; }
  [[nodiscard]] RewindPlaylists& get_rewind_playlists() { return rewind_playlists_; }
  [[nodiscard]] std::uint32_t count_viewers() const {
    return audience_.get_viewer_count(context_.get_time());
  }
  // Of this node and its subscribers.
  [[nodiscard]] std::uint32_t count_audience() const;
  [[nodiscard]] bool has_viewers() const { return context_.get_time() < viewer_end_time_; }
  [[nodiscard]] bool needs_notices() const;
  [[nodiscard]] bool needs_segments() const;
  [[nodiscard]] bool has_demand() const;

 private:
  void handle_fetch_request(const NodeId& source, const pb::FetchRequest& request);
  void handle_push(const NodeId& source, pb::Push& push);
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
  [[nodiscard]] bool is_upstream(const NodeId& source, std::uint64_t token) const;
  [[nodiscard]] bool is_segment_overdue();

  Context& context_;
  SegmentCache& cache_;
  SegmentSender& sender_;
  UpdateTimer& timer_;
  Upstream& upstream_;
  ReadBarrier& barrier_;
  SubscriberTable& subscribers_;
  LogId log_id_;
  SegmentFetcher fetcher_;
  ChunkBuffer chunks_;
  std::optional<pb::LiveEdge> live_edge_;
  RewindPlaylists rewind_playlists_;  // Of live_edge_.
  Sequence retention_floor_ = 0;
  bool has_changed_ = false;
  std::map<MediaId, std::map<NodeId, pb::FetchRequest>> fetch_waiters_;
  MonotonicTime advance_time_ = kDistantPast;  // When the live edge last gained a segment or part.
  MonotonicTime viewer_end_time_ = kDistantPast;
  MonotonicTime read_end_time_ = kDistantPast;
  MonotonicTime segment_demand_time_ = kDistantPast;
  MonotonicTime presence_start_time_;  // The first of the demands since the last long gap.
  AudienceMeter audience_;
};

}  // namespace vmesh::delivery
