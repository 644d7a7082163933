#include "transcode/stale_output_sender.h"

#include <limits>
#include <utility>

#include "core/digest.h"
#include "delivery/relay/push_message.h"

namespace vmesh::transcode {

void StaleOutputSender::add_chunk(const pb::Chunk& chunk, const pb::Checkpoint& checkpoint,
                                  const log::Writer& writer) {
  segment_body_ += chunk.payload();
  if (!chunk.ends_segment()) return;
  pb::Segment segment;
  segment.set_body(chunk.segment_prefix() + std::exchange(segment_body_, {}));
  pb::SegmentInfo& info = *segment.mutable_info();
  info.set_sequence(checkpoint.next_sequence() - 1);
  info.set_epoch(writer.get_epoch());
  info.set_duration_us(chunk.segment_duration_us());
  info.set_size(segment.body().size());
  info.set_digest(compute_digest(segment.body()));
  context_.report({.name = "segment_encoded",
                   .log_id = log_id_,
                   .epoch = info.epoch(),
                   .sequence = info.sequence(),
                   .detail = encode_hex(info.digest())});
  if (!writer.has_seen_higher_epoch()) return;
  pb::LiveEdge live_edge;
  live_edge.set_log_index(std::numeric_limits<std::uint64_t>::max());
  live_edge.set_epoch(info.epoch());
  live_edge.set_next_sequence(checkpoint.next_sequence());
  *live_edge.add_window() = info;
  pb::Message message = context_.create_message(log_id_);
  *message.mutable_delivery() = delivery::create_push_message(0, live_edge);
  *message.mutable_delivery()->mutable_push()->mutable_segment() = segment;
  for (const auto& [node_id, node] : context_.get_directory().get_nodes()) {
    context_.send(node_id, message, Lane::kBulk);
  }
}

}  // namespace vmesh::transcode
