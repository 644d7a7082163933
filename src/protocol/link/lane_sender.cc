#include "link/lane_sender.h"

#include <algorithm>
#include <bit>
#include <boost/range/adaptor/reversed.hpp>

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

bool LaneSender::queue_message(OutgoingMessage message, Duration report_delay, MonotonicTime now) {
  if (queued_bytes_ >= kMaxQueuedBytes) return false;
  const StreamKey key(message.message_class, message.log_id);
  Stream& stream = streams_.try_emplace(key, Stream{key}).first->second;
  if (message.urgency == Urgency::kAwaited) promote_predecessors(stream, now - report_delay);
  const std::size_t size = message.get_size();
  queued_bytes_ += size + kMessageOverhead;
  unsent_bytes_ += size;
  stream.messages.push_back(waiting_messages_.insert(
      waiting_messages_.end(), {std::move(message), &stream, size, next_ordinal_++, now}));
  if (stream.messages.size() == 1) new_streams_.emplace(get_rank(stream), &stream);
  return true;
}

// A message whose successor was queued before `reported_time` needs no parity, because the peer has
// reported any gap in it.
void LaneSender::promote_predecessors(Stream& stream, MonotonicTime reported_time) {
  const auto try_promote = [](OutgoingMessage& message) {
    return std::exchange(message.urgency, Urgency::kAwaited) != Urgency::kAwaited;
  };
  for (const WaitingList::iterator message : boost::adaptors::reverse(stream.messages)) {
    if (!message->number && !try_promote(message->content)) return;
  }
  bool may_have_gap = true;
  for (auto number = stream.last_number; number && *number >= floor_;) {
    Message& message = window_[*number - floor_];
    if (!try_promote(message.content)) return;
    for (std::size_t index = 0; may_have_gap && index < message.blocks.size(); ++index) {
      Block& block = message.blocks[index];
      block.lacks_parity = !block.is_complete;
      if (block.lacks_parity && !block.is_scheduled) schedule_block(message, {*number, index});
    }
    may_have_gap = message.queue_time > reported_time;
    number = message.predecessor;
  }
}

LaneSender::Ranking& LaneSender::get_ranking(const Stream& stream) {
  return stream.messages.front()->number ? begun_streams_ : new_streams_;
}

LaneSender::Ranking::key_type LaneSender::get_rank(const Stream& stream) {
  const WaitingMessage& message = *stream.messages.front();
  return {stream.key.first, message.unsent_size, message.ordinal};
}

// Requires that `message` is the first or the second of its stream.
void LaneSender::remove_waiting_message(WaitingList::iterator message) {
  Stream& stream = *message->stream;
  get_ranking(stream).erase(get_rank(stream));
  unsent_bytes_ -= message->unsent_size;
  stream.messages.erase(std::ranges::find(stream.messages, message));
  waiting_messages_.erase(message);
  if (!stream.messages.empty()) {
    get_ranking(stream).emplace(get_rank(stream), &stream);
  } else if (!stream.last_number) {
    streams_.erase(StreamKey(stream.key));
  }
}

void LaneSender::pop_window() {
  Stream& stream = *window_.front().stream;
  if (stream.last_number == floor_) {
    stream.last_number.reset();
    if (stream.messages.empty()) streams_.erase(StreamKey(stream.key));
  }
  window_.pop_front();
  ++floor_;
}

std::size_t LaneSender::drop_waiting_messages(MonotonicTime time) {
  std::size_t count = 0;
  for (auto next = waiting_messages_.begin();
       next != waiting_messages_.end() && next->queue_time < time;) {
    const auto message = next++;
    if (message->number) continue;
    queued_bytes_ -= message->unsent_size + kMessageOverhead;
    remove_waiting_message(message);
    ++count;
  }
  return count;
}

std::size_t LaneSender::drop_started_messages() {
  while (!begun_streams_.empty()) {
    remove_waiting_message(begun_streams_.begin()->second->messages.front());
  }
  std::size_t count = 0;
  for (; !window_.empty(); pop_window()) {
    if (window_.front().incomplete_block_count == 0) continue;
    queued_bytes_ -= window_.front().content.get_size() + kMessageOverhead;
    ++count;
  }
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
    message->incomplete_block_count = BlockLayout::count_blocks(message->content.get_size());
    for (std::size_t index = 0; index < message->blocks.size(); ++index) {
      message->blocks[index] = {};
      schedule_block(*message, {number, index});
    }
  }
}

void LaneSender::write_shards(PacketDraft& draft, double loss_ratio) {
  while (Schedule* schedule = select_schedule(draft)) {
    const BlockId id = schedule->front();
    Message* message = find_message(id.number);
    if (message == nullptr) {
      schedule->pop_front();
      continue;
    }
    Block& block = message->blocks[id.index];
    const std::size_t message_size = message->content.get_size();
    const bool is_awaited = message->content.urgency == Urgency::kAwaited;
    if (block.is_wide && !draft.uses_wide_shards && !block.is_complete)
      block = {.is_scheduled = true};
    const BlockLayout layout(message_size, id.index, block.is_wide);
    if (block.pending_mask == 0) {
      select_shards(block, layout.data_count, is_awaited ? loss_ratio : 0);
    }
    if (block.pending_mask != 0) {
      const auto index = static_cast<std::uint8_t>(std::countr_zero(block.pending_mask));
      // Parity in the packet of its data would protect nothing.
      if ((message->last_packet_number == draft.number && index >= layout.data_count) ||
          draft.bytes.size() + kShardHeaderSize + layout.get_shard_size(index) > draft.max_size) {
        return;
      }
      message->last_packet_number = draft.number;
      const bool is_surplus =
          count_shards(block.acked_mask | block.in_flight_mask) >= layout.data_count;
      const PacketCause cause = block.has_loss ? PacketCause::kRepair : PacketCause::kShard;
      draft.cause = std::min(draft.cause, is_surplus ? PacketCause::kParity : cause);
      block.pending_mask &= ~to_bit(index);
      block.in_flight_mask |= to_bit(index);
      draft.shards.push_back(
          {id.number, static_cast<std::uint16_t>(id.index), index, lane_, block.is_wide});
      if (is_awaited) {
        draft.awaited_message_size = std::max(draft.awaited_message_size.value_or(0), message_size);
      }
      write_shard(draft, *message, layout);
    }
    // A loss may have been reported since select_shards.
    block.is_scheduled = block.pending_mask != 0 || block.lacks_parity ||
                         count_shards(block.acked_mask | block.in_flight_mask) < layout.data_count;
    if (block.is_scheduled && schedule == &large_blocks_) continue;
    schedule->pop_front();
    if (block.is_scheduled) schedule->push_back(id);
  }
}

// Returns the schedule whose first block is next, after beginning a block if necessary.
LaneSender::Schedule* LaneSender::select_schedule(const PacketDraft& draft) {
  if (!small_blocks_.empty()) {
    const Message* message = find_message(small_blocks_.front().number);
    if (message == nullptr || message->last_packet_number != draft.number) return &small_blocks_;
  }
  if (Stream* stream = find_next_stream()) {
    const WaitingMessage& message = *stream->messages.front();
    if (draft.bytes.size() + kShardHeaderSize + std::min(message.unsent_size, kShardSize) >
        draft.max_size) {
      return nullptr;
    }
    if ((!message.number && message.unsent_size <= kShardSize) || large_blocks_.empty()) {
      return &begin_block(*stream, draft.uses_wide_shards);
    }
  }
  return large_blocks_.empty() ? nullptr : &large_blocks_;
}

LaneSender::Stream* LaneSender::find_next_stream() const {
  if (new_streams_.empty() || window_.size() >= kMessageWindow) {
    return begun_streams_.empty() ? nullptr : begun_streams_.begin()->second;
  }
  const auto& [rank, stream] = *new_streams_.begin();
  return begun_streams_.empty() || rank < begun_streams_.begin()->first
             ? stream
             : begun_streams_.begin()->second;
}

LaneSender::Schedule& LaneSender::begin_block(Stream& stream, bool uses_wide_shards) {
  const auto waiting = stream.messages.front();
  auto entry = get_ranking(stream).extract(get_rank(stream));
  const MessageNumber number = waiting->number.value_or(floor_ + window_.size());
  if (!std::exchange(waiting->number, number)) {
    window_.push_back({.content = std::move(waiting->content),
                       .stream = &stream,
                       .predecessor = std::exchange(stream.last_number, number).value_or(number),
                       .queue_time = waiting->queue_time,
                       .incomplete_block_count = BlockLayout::count_blocks(waiting->unsent_size)});
  }
  Message& message = window_[number - floor_];
  const BlockId id{number, message.blocks.size()};
  const std::size_t size = BlockLayout(message.content.get_size(), id.index).size;
  message.blocks.push_back({.is_wide = uses_wide_shards && size > kShardSize});
  unsent_bytes_ -= size;
  waiting->unsent_size -= size;
  if (waiting->unsent_size == 0) {
    remove_waiting_message(waiting);
  } else {
    entry.key() = get_rank(stream);
    begun_streams_.insert(std::move(entry));
  }
  Schedule& schedule = schedule_block(message, id);
  // It precedes the parity of the messages in this packet.
  schedule.pop_back();
  schedule.push_front(id);
  return schedule;
}

LaneSender::Schedule& LaneSender::schedule_block(Message& message, BlockId id) {
  message.blocks[id.index].is_scheduled = true;
  Schedule& schedule = message.content.get_size() <= kShardSize ? small_blocks_ : large_blocks_;
  schedule.push_back(id);
  return schedule;
}

// Selects as many shards as the receiver would lack if all those in flight arrived, and parity for
// those that have none.
void LaneSender::select_shards(Block& block, std::size_t data_count, double loss_ratio) {
  std::uint64_t used_mask = block.acked_mask | block.in_flight_mask;
  const std::size_t protected_count =
      count_shards(std::exchange(block.lacks_parity, false) ? block.acked_mask : used_mask);
  if (protected_count >= data_count) return;
  const std::size_t total_count =
      data_count + count_parity_shards(data_count - protected_count, loss_ratio);
  while (count_shards(used_mask) < total_count) {
    const std::uint64_t bit = to_bit(std::countr_one(used_mask));
    block.pending_mask |= bit;
    used_mask |= bit;
  }
}

void LaneSender::write_shard(PacketDraft& draft, Message& message, const BlockLayout& layout) {
  const ShardId& id = draft.shards.back();
  // A finished predecessor may have gone to an earlier process of the peer.
  while (message.predecessor != id.number && find_message(message.predecessor) == nullptr) {
    const MessageNumber earlier = message.predecessor < floor_
                                      ? message.predecessor
                                      : window_[message.predecessor - floor_].predecessor;
    message.predecessor = earlier == message.predecessor ? id.number : earlier;
  }
  const OutgoingMessage& content = message.content;
  std::string& buffer = draft.buffer;
  std::string_view bytes;
  if (id.shard_index < layout.data_count) {
    bytes = content.read_bytes(layout.offset + id.shard_index * layout.shard_size,
                               layout.get_shard_size(id.shard_index), buffer);
  } else {
    bytes =
        buffer.assign(compute_parity_shard(content.read_bytes(layout.offset, layout.size, buffer),
                                           layout, id.shard_index),
                      0);
  }
  append_shard(draft.bytes,
               {lane_, id.number, floor_, message.predecessor, content.get_size(), id.block_index,
                id.shard_index, bytes, content.message_class, id.is_wide});
}

void LaneSender::handle_ack(const ShardId& shard) {
  Block* block = find_block(shard);
  if (block == nullptr) return;
  block->acked_mask |= to_bit(shard.shard_index);
  block->pending_mask &= ~block->acked_mask;
  Message& message = window_[shard.number - floor_];
  const std::size_t size = message.content.get_size();
  if (count_shards(block->acked_mask) <
      BlockLayout(size, shard.block_index, shard.is_wide).data_count) {
    return;
  }
  block->is_complete = true;
  block->pending_mask = 0;
  if (--message.incomplete_block_count > 0) return;
  queued_bytes_ -= size + kMessageOverhead;
  std::string().swap(message.content.envelope);
  message.content.payload = {};
  while (!window_.empty() && window_.front().incomplete_block_count == 0) pop_window();
}

void LaneSender::handle_loss(const ShardId& shard) {
  Block* block = find_block(shard);
  if (block == nullptr) return;
  block->in_flight_mask &= ~to_bit(shard.shard_index);
  block->has_loss = true;
  Message& message = window_[shard.number - floor_];
  const BlockLayout layout(message.content.get_size(), shard.block_index, shard.is_wide);
  if (!block->is_scheduled &&
      count_shards(block->acked_mask | block->in_flight_mask) < layout.data_count) {
    schedule_block(message, {shard.number, shard.block_index});
  }
}

LaneSender::Block* LaneSender::find_block(const ShardId& shard) {
  Message* message = find_message(shard.number);
  if (message == nullptr) return nullptr;
  Block& block = message->blocks[shard.block_index];
  return block.is_complete || block.is_wide != shard.is_wide ? nullptr : &block;
}

bool LaneSender::has_shards() const {
  return !small_blocks_.empty() || !large_blocks_.empty() || find_next_stream() != nullptr;
}

std::optional<MonotonicTime> LaneSender::find_oldest_queue_time() const {
  if (waiting_messages_.empty()) return std::nullopt;
  return waiting_messages_.front().queue_time;
}

LaneSender::Message* LaneSender::find_message(MessageNumber number) {
  if (number < floor_) return nullptr;
  Message& message = window_[number - floor_];
  return message.incomplete_block_count > 0 ? &message : nullptr;
}

}  // namespace vmesh::link
