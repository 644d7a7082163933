#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "link/packet.h"
#include "link/parity.h"

namespace vmesh::link {

// Reassembles the messages of one reliable lane, and delivers each once, after its predecessor.
// Keeps no state per stream, so it can start in the middle of the sender's traffic.
class LaneReceiver {
 public:
  // With this many bytes buffered, only the sender's oldest message can begin.
  static constexpr std::size_t kMaxBufferedBytes = std::size_t{64} << 20;

  // Appends the messages that become deliverable. Returns false if there is no memory for `shard`,
  // which must then not be acknowledged. Throws Error("bad_message").
  [[nodiscard]] bool handle_shard(const ShardFrame& shard, std::vector<IncomingMessage>& messages);

 private:
  enum class State : std::uint8_t { kAbsent, kPartial, kComplete, kDelivered };
  struct Block {
    std::uint64_t received_mask = 0;
    std::vector<ParityShard> parity;
    std::uint8_t received_count = 0;
    bool is_wide = false;
    bool is_complete = false;
  };
  struct Message {
    State state = State::kAbsent;
    MessageNumber predecessor = 0;
    IncomingMessage content;
    boost::container::small_vector<Block, 1> blocks;
    std::size_t incomplete_block_count = 0;
  };

  void advance_floor(MessageNumber floor);
  static void store_shard(Message& message, const ShardFrame& shard);
  void deliver_messages(MessageNumber first, std::vector<IncomingMessage>& messages);

  MessageNumber floor_ = 0;
  std::deque<Message> window_;  // From floor_ on.
  std::size_t buffered_bytes_ = 0;
  std::size_t complete_count_ = 0;  // Messages that wait for a predecessor.
};

}  // namespace vmesh::link
