#pragma once

#include <cstdint>
#include <map>
#include <tuple>

#include "core/partial_segment.h"
#include "core/parts.h"
#include "proto/delivery.pb.h"
#include "runtime/context.h"
#include "runtime/inputs.h"

namespace vmesh::delivery {

// Paces the segments that this node sends to other nodes' caches, so that the uplink keeps capacity
// for replication, heartbeats and viewers. With Settings::self.uplink_bps = 0, nothing waits.
//
// A push overtakes a fetch reply, and a short segment a long one. A waiting
// segment shares its body with the cache, and is queued at most once per destination.
class SegmentSender {
 public:
  explicit SegmentSender(Context& context) : context_(context) {}

  // For bytes that the caller sends itself. Returns false if the uplink is busy.
  [[nodiscard]] bool try_reserve_bytes(const NodeId& destination, std::size_t size);
  // Sends `partial` from byte `offset` on. Chunks never wait, so they precede their segment's push:
  // returns false instead if the uplink is busy.
  [[nodiscard]] bool try_send_chunks(const NodeId& destination, LogId log_id, std::uint64_t token,
                                     const PartialSegment& partial, std::size_t offset);
  // `live_edge` lists `segment`, of which `sent_chunk_size` bytes were sent as chunks or parts.
  void send_push(const NodeId& destination, LogId log_id, std::uint64_t token,
                 const pb::LiveEdge& live_edge, const SegmentPointer& segment,
                 std::size_t sent_chunk_size = 0);
  // A reply whose `segment` is null never waits.
  void send_fetch_reply(const NodeId& destination, LogId log_id, const pb::FetchRequest& request,
                        const SegmentPointer& segment, bool expired);
  // Measures the other peer traffic, which lowers the rate for segments.
  void handle_resource_sample(const ResourceSample& sample);

 private:
  struct TransferKey {
    NodeId destination;
    LogId log_id;
    MediaId media_id;
    std::uint64_t token = 0;  // The receiver accepts only the token of its current link.

    friend bool operator<(const TransferKey& left, const TransferKey& right) {
      return std::tie(left.token, left.media_id, left.log_id, left.destination) <
             std::tie(right.token, right.media_id, right.log_id, right.destination);
    }
  };
  struct Transfer {
    pb::DeliveryMessage message;  // A push or a fetch reply, without its segment.
    SegmentPointer segment;
    MonotonicTime queue_time;
    MonotonicTime deadline;

    [[nodiscard]] std::size_t get_size() const {
      return segment->body().size() - message.push().omitted_size();
    }
  };
  using TransferMap = std::map<TransferKey, Transfer>;

  void send_due_segments();
  void queue_transfer(TransferKey key, pb::DeliveryMessage message, const SegmentPointer& segment);
  void send_segment(const TransferKey& key, pb::DeliveryMessage message,
                    const SegmentPointer& segment);
  void charge_uplink(std::size_t size);
  [[nodiscard]] Duration compute_duration(std::size_t size) const;

  Context& context_;
  TransferMap transfers_;
  std::multimap<MonotonicTime, TransferMap::iterator> schedule_;  // Earliest deadline first.
  MonotonicTime drain_time_ = kDistantPast;  // When the segments sent so far have used their time.
  std::uint64_t paced_bytes_total_ = 0;
  double unpaced_bytes_total_ = 0;  // At sample_time_. Falls while the transport holds segments.
  double unpaced_bps_ = 0;          // An exponential average.
  MonotonicTime sample_time_ = kDistantPast;
  Timer timer_{context_.get_timers(), [this] { send_due_segments(); }};
};

}  // namespace vmesh::delivery
