#include "link/lane_receiver.h"

#include <algorithm>
#include <utility>

#include "core/error.h"

namespace vmesh::link {

bool LaneReceiver::handle_shard(const ShardFrame& shard, std::vector<IncomingMessage>& messages) {
  advance_floor(shard.floor);
  if (shard.number < floor_) return true;
  if (shard.number - floor_ >= window_.size()) window_.resize(shard.number - floor_ + 1);
  Message& message = window_[shard.number - floor_];
  if (message.state == State::kAbsent) {
    if (buffered_bytes_ >= kMaxBufferedBytes && shard.number != floor_) return false;
    message.state = State::kPartial;
    message.content = {shard.lane, shard.message_class, std::string(shard.message_size, '\0')};
    message.incomplete_block_count = BlockLayout::count_blocks(shard.message_size);
    message.blocks.resize(message.incomplete_block_count);
    buffered_bytes_ += shard.message_size;
  }
  if (message.state != State::kPartial) return true;
  if (shard.message_size != message.content.bytes.size()) {
    throw Error("bad_message", "message_size={}, but an earlier shard of message {} had {}",
                shard.message_size, shard.number, message.content.bytes.size());
  }
  store_shard(message, shard);
  if (message.incomplete_block_count > 0) return true;
  message.state = State::kComplete;
  message.predecessor = shard.predecessor;
  ++complete_count_;
  deliver_messages(shard.number, messages);
  return true;
}

// An undelivered message below the floor is one that the sender has abandoned, or a successor.
void LaneReceiver::advance_floor(MessageNumber floor) {
  for (; floor_ < floor && !window_.empty(); ++floor_) {
    buffered_bytes_ -= window_.front().content.bytes.size();
    if (window_.front().state == State::kComplete) --complete_count_;
    window_.pop_front();
  }
  floor_ = std::max(floor_, floor);
}

void LaneReceiver::store_shard(Message& message, const ShardFrame& shard) {
  const BlockLayout layout(shard.message_size, shard.block_index, shard.is_wide);
  Block& block = message.blocks[shard.block_index];
  if (block.received_mask == 0) block.is_wide = shard.is_wide;
  if (block.is_complete || (shard.is_wide && !block.is_wide)) return;
  if (block.is_wide && !shard.is_wide) {
    // The sender has found a smaller MTU, and sends the block again.
    block = {};
    std::fill_n(message.content.bytes.data() + layout.offset, layout.size, '\0');
  }
  const std::uint64_t bit = std::uint64_t{1} << shard.shard_index;
  if ((block.received_mask & bit) != 0) return;
  block.received_mask |= bit;
  if (shard.shard_index < layout.data_count) {
    shard.bytes.copy(
        message.content.bytes.data() + layout.offset + shard.shard_index * layout.shard_size,
        shard.bytes.size());
  } else {
    block.parity.push_back({shard.shard_index, std::string(shard.bytes)});
  }
  block.is_complete = ++block.received_count == layout.data_count;
  if (!block.is_complete) return;
  --message.incomplete_block_count;
  if (block.parity.empty()) return;
  restore_data_shards(message.content.bytes, layout, block.received_mask, block.parity);
  block.parity.clear();
}

void LaneReceiver::deliver_messages(MessageNumber first, std::vector<IncomingMessage>& messages) {
  for (MessageNumber number = first; complete_count_ > 0 && number - floor_ < window_.size();
       ++number) {
    Message& message = window_[number - floor_];
    if (message.state != State::kComplete) continue;
    if (message.predecessor != number && message.predecessor >= floor_ &&
        window_[message.predecessor - floor_].state != State::kDelivered) {
      if (number == first) return;
      continue;
    }
    --complete_count_;
    buffered_bytes_ -= message.content.bytes.size();
    messages.push_back(std::exchange(message, {.state = State::kDelivered}).content);
  }
}

}  // namespace vmesh::link
