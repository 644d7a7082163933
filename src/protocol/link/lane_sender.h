#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <deque>
#include <list>
#include <optional>
#include <string>
#include <vector>

#include "core/ids.h"
#include "link/packet.h"

namespace vmesh::link {

struct ShardId {
  MessageNumber number = 0;
  std::uint16_t block_index = 0;
  std::uint8_t shard_index = 0;
  Lane lane = Lane::kStream;
};
using ShardIds = boost::container::small_vector<ShardId, 2>;

// Queues the messages of one reliable lane, and selects the shards to send: first those of
// one-shard messages, then repairs, then those of the message with the fewest unsent bytes. The
// messages of one log begin, and are delivered, in order.
class LaneSender {
 public:
  // A message of any size is accepted while fewer bytes than this are queued or unacknowledged.
  static constexpr std::size_t kMaxQueuedBytes = std::size_t{32} << 20;

  explicit LaneSender(Lane lane) : lane_(lane) {}

  // Returns false if the queue is full.
  [[nodiscard]] bool queue_message(LogId log_id, std::string bytes, MonotonicTime now);
  // Drops the messages that were queued before `time` and have not begun. Returns their count.
  std::size_t drop_waiting_messages(MonotonicTime time);
  // Drops the messages that have begun. Returns their count.
  std::size_t drop_started_messages();
  // The receiver has lost its state, so every unfinished message is sent again whole.
  void restart_messages();

  // Appends the shards that fit. Each block gets parity for `loss_ratio`.
  void write_shards(std::string& packet, std::size_t max_size, PacketNumber packet_number,
                    double loss_ratio, ShardIds& shard_ids);
  void handle_ack(const ShardId& shard);
  void handle_loss(const ShardId& shard);

  // False implies that write_shards appends nothing.
  [[nodiscard]] bool has_shards() const;
  [[nodiscard]] bool is_empty() const { return window_.empty() && streams_.empty(); }
  [[nodiscard]] std::size_t get_queued_bytes() const { return queued_bytes_; }
  [[nodiscard]] std::size_t get_unsent_bytes() const { return unsent_bytes_; }
  // When the oldest message that has an unsent block was queued.
  [[nodiscard]] std::optional<MonotonicTime> find_oldest_queue_time() const;

 private:
  // The masks have a bit for each shard index.
  struct Block {
    std::uint64_t acked_mask = 0;
    std::uint64_t in_flight_mask = 0;
    std::uint64_t pending_mask = 0;
    bool is_scheduled = false;
    bool is_complete = false;
  };
  struct Message {
    LogId log_id;
    MessageNumber predecessor = 0;  // As in ShardFrame.
    std::string bytes;
    boost::container::small_vector<Block, 1> blocks;  // Those that have begun.
    std::size_t incomplete_block_count = 0;
    std::optional<PacketNumber> last_packet_number;
  };
  struct WaitingMessage {
    std::string bytes;  // Moved to the window when the message begins.
    std::size_t unsent_size = 0;
    MonotonicTime queue_time;
    std::optional<MessageNumber> number;  // Set when the message begins.
  };
  struct Stream {
    LogId log_id;
    std::list<WaitingMessage> messages;  // Not empty.
  };
  struct BlockId {
    MessageNumber number = 0;
    std::size_t index = 0;
  };
  using Schedule = std::deque<BlockId>;

  // Returns null if the message is finished.
  [[nodiscard]] Message* find_message(MessageNumber number);
  [[nodiscard]] Schedule* select_schedule(PacketNumber packet_number, std::size_t available_size);
  [[nodiscard]] bool can_begin_block(const Stream& stream) const;
  Schedule& begin_block(std::vector<Stream>::iterator stream);
  Schedule& schedule_block(Message& message, BlockId id);
  static void select_shards(Block& block, std::size_t data_count, double loss_ratio);
  void write_shard(std::string& packet, Message& message, const ShardId& id);

  Lane lane_;
  std::vector<Stream> streams_;  // Those that have unsent blocks.
  MessageNumber floor_ = 0;
  std::deque<Message> window_;  // From floor_ on. The first one is unfinished.
  Schedule small_blocks_;       // Of one-shard messages.
  Schedule large_blocks_;
  std::size_t queued_bytes_ = 0;
  std::size_t unsent_bytes_ = 0;
};

}  // namespace vmesh::link
