#include "link/lane_sender.h"

#include <algorithm>
#include <bit>

#include "link/parity.h"

namespace vmesh::link {
namespace {

// Bounds the count of queued messages as well as their bytes.
constexpr std::size_t kMessageOverhead = 128;

std::uint64_t to_bit(std::size_t shard_index) { return std::uint64_t{1} << shard_index; }

std::size_t count_shards(std::uint64_t mask) {
  return static_cast<std::size_t>(std::popcount(mask));
}

}  // namespace

bool LaneSender::queue_message(LogId log_id, std::string bytes, MonotonicTime now) {
  if (queued_bytes_ >= kMaxQueuedBytes) return false;
  auto stream = std::ranges::find(streams_, log_id, &Stream::log_id);
  if (stream == streams_.end()) stream = streams_.insert(stream, {log_id});
  const std::size_t size = bytes.size();
  queued_bytes_ += size + kMessageOverhead;
  unsent_bytes_ += size;
  stream->messages.push_back({std::move(bytes), size, now});
  return true;
}

std::size_t LaneSender::drop_waiting_messages(MonotonicTime time) {
  std::size_t count = 0;
  for (auto& [log_id, messages] : streams_) {
    auto message = messages.front().number ? std::next(messages.begin()) : messages.begin();
    for (; message != messages.end() && message->queue_time < time; ++count) {
      queued_bytes_ -= message->unsent_size + kMessageOverhead;
      unsent_bytes_ -= message->unsent_size;
      message = messages.erase(message);
    }
  }
  if (count > 0)
    std::erase_if(streams_, [](const Stream& stream) { return stream.messages.empty(); });
  return count;
}

std::size_t LaneSender::drop_started_messages() {
  std::size_t count = 0;
  for (const Message& message : window_) {
    if (message.incomplete_block_count == 0) continue;
    queued_bytes_ -= message.bytes.size() + kMessageOverhead;
    ++count;
  }
  for (auto& [log_id, messages] : streams_) {
    if (!messages.front().number) continue;
    unsent_bytes_ -= messages.front().unsent_size;
    messages.pop_front();
  }
  std::erase_if(streams_, [](const Stream& stream) { return stream.messages.empty(); });
  floor_ += window_.size();
  window_.clear();
  small_blocks_.clear();
  large_blocks_.clear();
  return count;
}

void LaneSender::restart_messages() {
  small_blocks_.clear();
  large_blocks_.clear();
  for (MessageNumber number = floor_; number - floor_ < window_.size(); ++number) {
    Message* message = find_message(number);
    if (message == nullptr) continue;
    message->incomplete_block_count = BlockLayout::count_blocks(message->bytes.size());
    for (std::size_t index = 0; index < message->blocks.size(); ++index) {
      message->blocks[index] = {};
      schedule_block(*message, {number, index});
    }
  }
}

void LaneSender::write_shards(std::string& packet, std::size_t max_size, PacketNumber packet_number,
                              double loss_ratio, ShardIds& shard_ids) {
  while (Schedule* schedule = select_schedule(packet_number, max_size - packet.size())) {
    const BlockId id = schedule->front();
    Message* message = find_message(id.number);
    if (message == nullptr) {
      schedule->pop_front();
      continue;
    }
    Block& block = message->blocks[id.index];
    const BlockLayout layout(message->bytes.size(), id.index);
    if (block.pending_mask == 0) select_shards(block, layout.data_count, loss_ratio);
    if (block.pending_mask != 0) {
      const auto index = static_cast<std::uint8_t>(std::countr_zero(block.pending_mask));
      // Parity in the packet of its data would protect nothing.
      if ((message->last_packet_number == packet_number && index >= layout.data_count) ||
          packet.size() + kShardHeaderSize + layout.get_shard_size(index) > max_size) {
        return;
      }
      message->last_packet_number = packet_number;
      block.pending_mask &= ~to_bit(index);
      block.in_flight_mask |= to_bit(index);
      shard_ids.push_back({id.number, static_cast<std::uint16_t>(id.index), index, lane_});
      write_shard(packet, *message, shard_ids.back());
    }
    // A loss may have been reported since select_shards.
    block.is_scheduled = block.pending_mask != 0 ||
                         count_shards(block.acked_mask | block.in_flight_mask) < layout.data_count;
    if (block.is_scheduled && schedule == &large_blocks_) continue;
    schedule->pop_front();
    if (block.is_scheduled) schedule->push_back(id);
  }
}

// Returns the schedule whose first block is next, after beginning a block if necessary.
LaneSender::Schedule* LaneSender::select_schedule(PacketNumber packet_number,
                                                  std::size_t available_size) {
  if (!small_blocks_.empty()) {
    const Message* message = find_message(small_blocks_.front().number);
    if (message == nullptr || message->last_packet_number != packet_number) return &small_blocks_;
  }
  auto shortest = streams_.end();
  for (auto stream = streams_.begin(); stream != streams_.end(); ++stream) {
    if (can_begin_block(*stream) &&
        (shortest == streams_.end() ||
         stream->messages.front().unsent_size < shortest->messages.front().unsent_size)) {
      shortest = stream;
    }
  }
  if (shortest != streams_.end()) {
    const WaitingMessage& message = shortest->messages.front();
    if (kShardHeaderSize + std::min(message.unsent_size, kShardSize) > available_size)
      return nullptr;
    if ((!message.number && message.unsent_size <= kShardSize) || large_blocks_.empty()) {
      return &begin_block(shortest);
    }
  }
  return large_blocks_.empty() ? nullptr : &large_blocks_;
}

bool LaneSender::can_begin_block(const Stream& stream) const {
  return stream.messages.front().number || window_.size() < kMessageWindow;
}

LaneSender::Schedule& LaneSender::begin_block(std::vector<Stream>::iterator stream) {
  WaitingMessage& waiting = stream->messages.front();
  if (!waiting.number) {
    const MessageNumber number = floor_ + window_.size();
    const auto predecessor =
        std::ranges::find(window_.rbegin(), window_.rend(), stream->log_id, &Message::log_id);
    const auto distance = predecessor == window_.rend() ? 0 : predecessor - window_.rbegin() + 1;
    waiting.number = number;
    window_.push_back({.log_id = stream->log_id,
                       .predecessor = number - static_cast<MessageNumber>(distance),
                       .bytes = std::move(waiting.bytes),
                       .incomplete_block_count = BlockLayout::count_blocks(waiting.unsent_size)});
  }
  Message& message = window_[*waiting.number - floor_];
  const BlockId id{*waiting.number, message.blocks.size()};
  message.blocks.emplace_back();
  const std::size_t size = BlockLayout(message.bytes.size(), id.index).size;
  unsent_bytes_ -= size;
  waiting.unsent_size -= size;
  if (waiting.unsent_size == 0) stream->messages.pop_front();
  if (stream->messages.empty()) streams_.erase(stream);
  Schedule& schedule = schedule_block(message, id);
  // It precedes the parity of the messages in this packet.
  std::rotate(schedule.rbegin(), schedule.rbegin() + 1, schedule.rend());
  return schedule;
}

LaneSender::Schedule& LaneSender::schedule_block(Message& message, BlockId id) {
  message.blocks[id.index].is_scheduled = true;
  Schedule& schedule = message.bytes.size() <= kShardSize ? small_blocks_ : large_blocks_;
  schedule.push_back(id);
  return schedule;
}

// Selects as many shards as the receiver would lack if all those in flight arrived, and parity.
void LaneSender::select_shards(Block& block, std::size_t data_count, double loss_ratio) {
  std::uint64_t used_mask = block.acked_mask | block.in_flight_mask;
  if (count_shards(used_mask) >= data_count) return;
  const std::size_t missing_count = data_count - count_shards(used_mask);
  for (std::size_t count = missing_count + count_parity_shards(missing_count, loss_ratio);
       count > 0; --count) {
    const std::uint64_t bit = to_bit(std::countr_one(used_mask));
    block.pending_mask |= bit;
    used_mask |= bit;
  }
}

void LaneSender::write_shard(std::string& packet, Message& message, const ShardId& id) {
  // A finished predecessor may have gone to an earlier process of the peer.
  while (message.predecessor != id.number && find_message(message.predecessor) == nullptr) {
    const MessageNumber earlier = message.predecessor < floor_
                                      ? message.predecessor
                                      : window_[message.predecessor - floor_].predecessor;
    message.predecessor = earlier == message.predecessor ? id.number : earlier;
  }
  const BlockLayout layout(message.bytes.size(), id.block_index);
  std::string parity;
  std::string_view bytes = message.bytes;
  if (id.shard_index < layout.data_count) {
    bytes = bytes.substr(layout.offset + id.shard_index * kShardSize, kShardSize);
  } else {
    bytes = parity = compute_parity_shard(bytes, layout, id.shard_index);
  }
  append_shard(packet, {lane_, id.number, floor_, message.predecessor, message.bytes.size(),
                        id.block_index, id.shard_index, bytes});
}

void LaneSender::handle_ack(const ShardId& shard) {
  Message* message = find_message(shard.number);
  if (message == nullptr) return;
  Block& block = message->blocks[shard.block_index];
  block.acked_mask |= to_bit(shard.shard_index);
  block.pending_mask &= ~block.acked_mask;
  if (block.is_complete || count_shards(block.acked_mask) <
                               BlockLayout(message->bytes.size(), shard.block_index).data_count) {
    return;
  }
  block.is_complete = true;
  block.pending_mask = 0;
  if (--message->incomplete_block_count > 0) return;
  queued_bytes_ -= message->bytes.size() + kMessageOverhead;
  std::string().swap(message->bytes);
  for (; !window_.empty() && window_.front().incomplete_block_count == 0; ++floor_) {
    window_.pop_front();
  }
}

void LaneSender::handle_loss(const ShardId& shard) {
  Message* message = find_message(shard.number);
  if (message == nullptr) return;
  Block& block = message->blocks[shard.block_index];
  block.in_flight_mask &= ~to_bit(shard.shard_index);
  if (!block.is_scheduled && count_shards(block.acked_mask | block.in_flight_mask) <
                                 BlockLayout(message->bytes.size(), shard.block_index).data_count) {
    schedule_block(*message, {shard.number, shard.block_index});
  }
}

bool LaneSender::has_shards() const {
  return !small_blocks_.empty() || !large_blocks_.empty() ||
         std::ranges::any_of(streams_,
                             [&](const Stream& stream) { return can_begin_block(stream); });
}

std::optional<MonotonicTime> LaneSender::find_oldest_queue_time() const {
  std::optional<MonotonicTime> time;
  for (const Stream& stream : streams_) {
    time = std::min(time.value_or(MonotonicTime::max()), stream.messages.front().queue_time);
  }
  return time;
}

LaneSender::Message* LaneSender::find_message(MessageNumber number) {
  if (number < floor_) return nullptr;
  Message& message = window_[number - floor_];
  return message.incomplete_block_count > 0 ? &message : nullptr;
}

}  // namespace vmesh::link
