#include "delivery/relay/segment_sender.h"

#include <algorithm>
#include <cmath>

#include "delivery/relay/messages.h"
#include "delivery/relay/push_message.h"

namespace vmesh::delivery {
namespace {

// Of all peer traffic. Viewers keep a quarter of the uplink, and the rest absorbs keyframes.
constexpr double kPeerShare = 0.65;
constexpr double kMinSegmentShare = 0.25;
constexpr Duration kAverageTimeConstant = 2s;
constexpr Duration kBurstDuration = 25ms;
// A transfer's deadline is this many of its own durations after it was queued.
constexpr int kDeadlineFactor = 16;
// Keeps rewind and the first segments of joins from delaying the live edge.
constexpr Duration kFetchDeadlineDelay = 1s;
// The receiver's fetch has ended by then.
constexpr Duration kMaxQueueDuration = 5s;
constexpr std::size_t kMaxTransferCount = 8192;

// Returns the body of `segment` without the first `omitted_size` bytes of its chunks' payloads.
Payload share_body(const SegmentPointer& segment, std::size_t omitted_size) {
  const std::string_view body = segment->body();
  const std::size_t offset = omitted_size == 0 ? 0 : segment->payload_offset();
  Payload payload(segment);
  payload.append_piece(body.substr(0, offset));
  payload.append_piece(body.substr(offset + omitted_size));
  return payload;
}

}  // namespace

bool SegmentSender::try_reserve_bytes(const NodeId& destination, std::size_t size) {
  if (destination == context_.get_node_id()) return true;
  if (!schedule_.empty() || drain_time_ > context_.get_time() + kBurstDuration) return false;
  charge_uplink(size);
  return true;
}

bool SegmentSender::try_send_chunks(const NodeId& destination, LogId log_id, std::uint64_t token,
                                    const PartialSegment& partial, std::size_t offset) {
  if (!try_reserve_bytes(destination, partial.get_size() - offset)) return false;
  pb::DeliveryMessage message;
  pb::ChunkPush& push = *message.mutable_chunk_push();
  push.set_token(token);
  push.set_sequence(partial.sequence);
  push.set_offset(offset);
  send_message(context_, destination, log_id, std::move(message), partial.share_from(offset));
  return true;
}

void SegmentSender::send_push(const NodeId& destination, LogId log_id, std::uint64_t token,
                              const pb::LiveEdge& live_edge, const SegmentPointer& segment,
                              std::size_t sent_chunk_size) {
  pb::DeliveryMessage message = create_push_message(token, live_edge);
  const std::size_t size = segment->body().size();
  if (segment->has_payload_offset() && sent_chunk_size <= size &&
      segment->payload_offset() <= size - sent_chunk_size) {
    message.mutable_push()->set_omitted_size(sent_chunk_size);
  }
  queue_transfer({destination, log_id, get_media_id(segment->info()), token}, std::move(message),
                 segment);
}

void SegmentSender::send_fetch_reply(const NodeId& destination, LogId log_id,
                                     const pb::FetchRequest& request, const SegmentPointer& segment,
                                     bool expired) {
  pb::DeliveryMessage message = create_fetch_reply(request, expired);
  if (!segment) return send_message(context_, destination, log_id, std::move(message));
  queue_transfer({destination, log_id, get_media_id(request), request.token()}, std::move(message),
                 segment);
}

void SegmentSender::handle_resource_sample(const ResourceSample& sample) {
  const double elapsed_s =
      to_seconds(context_.get_time() - std::exchange(sample_time_, context_.get_time()));
  const double total =
      static_cast<double>(sample.peer_bytes_total) - static_cast<double>(paced_bytes_total_);
  const double time_constant_s = to_seconds(kAverageTimeConstant);
  unpaced_bps_ = unpaced_bps_ * std::exp(-elapsed_s / time_constant_s) +
                 8 * (total - std::exchange(unpaced_bytes_total_, total)) / time_constant_s;
}

void SegmentSender::send_due_segments() {
  const MonotonicTime now = context_.get_time();
  while (!schedule_.empty() && drain_time_ <= now + kBurstDuration) {
    auto entry = transfers_.extract(schedule_.extract(schedule_.begin()).mapped());
    Transfer& transfer = entry.mapped();
    if (now - transfer.queue_time > kMaxQueueDuration) continue;
    charge_uplink(transfer.get_size());
    send_segment(entry.key(), std::move(transfer.message), transfer.segment);
  }
  if (!schedule_.empty()) timer_.schedule(drain_time_ - kBurstDuration / 2);
}

void SegmentSender::queue_transfer(TransferKey key, pb::DeliveryMessage message,
                                   const SegmentPointer& segment) {
  const MonotonicTime now = context_.get_time();
  // A relay that is also a replica subscribes to itself.
  if (key.destination == context_.get_node_id()) {
    return send_segment(key, std::move(message), segment);
  }
  if (transfers_.size() >= kMaxTransferCount) return;
  const auto [entry, inserted] =
      transfers_.try_emplace(std::move(key), Transfer{std::move(message), segment, now});
  if (!inserted) return;
  Transfer& transfer = entry->second;
  const Duration delay = transfer.message.has_push() ? 0s : kFetchDeadlineDelay;
  transfer.deadline = now + delay + kDeadlineFactor * compute_duration(transfer.get_size());
  // Parts keep their order, and precede the push of their segment, which omits them.
  if (entry != transfers_.begin()) {
    const auto& [previous_key, previous] = *std::prev(entry);
    if (previous_key.token == entry->first.token && previous_key.media_id.is_part() &&
        previous.message.has_push()) {
      transfer.deadline = std::max(transfer.deadline, previous.deadline);
    }
  }
  schedule_.emplace(transfer.deadline, entry);
  send_due_segments();
}

void SegmentSender::send_segment(const TransferKey& key, pb::DeliveryMessage message,
                                 const SegmentPointer& segment) {
  pb::Segment& header = message.has_push() ? *message.mutable_push()->mutable_segment()
                                           : *message.mutable_fetch_reply()->mutable_segment();
  *header.mutable_info() = segment->info();
  if (segment->has_payload_offset()) header.set_payload_offset(segment->payload_offset());
  Payload body = share_body(segment, message.push().omitted_size());
  send_message(context_, key.destination, key.log_id, std::move(message), std::move(body));
}

void SegmentSender::charge_uplink(std::size_t size) {
  drain_time_ = std::max(drain_time_, context_.get_time()) + compute_duration(size);
  paced_bytes_total_ += size;
}

Duration SegmentSender::compute_duration(std::size_t size) const {
  const auto uplink_bps = static_cast<double>(context_.get_settings().self.uplink_bps());
  if (uplink_bps == 0) return {};
  const double share =
      std::clamp(kPeerShare - unpaced_bps_ / uplink_bps, kMinSegmentShare, kPeerShare);
  return from_seconds(8 * static_cast<double>(size) / (share * uplink_bps));
}

}  // namespace vmesh::delivery
