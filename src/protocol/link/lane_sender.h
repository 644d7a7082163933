#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <deque>
#include <list>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <utility>

#include "core/ids.h"
#include "link/link_statistics.h"
#include "link/message.h"
#include "link/packet.h"

namespace vmesh::link {

struct ShardId {
  MessageNumber number = 0;
  std::uint16_t block_index = 0;
  std::uint8_t shard_index = 0;
  Lane lane = Lane::kStream;
  bool is_wide = false;
};
using ShardIds = boost::container::small_vector<ShardId, 2>;

// A packet that is being filled with shards.
struct PacketDraft {
  std::string& bytes;
  std::string& buffer;  // Scratch space.
  std::size_t max_size = 0;
  PacketNumber number = 0;
  bool uses_wide_shards = false;
  ShardIds shards;
  // Of the largest message with Urgency::kAwaited that has a shard in the packet.
  std::optional<std::size_t> awaited_message_size;
  PacketCause cause = PacketCause::kAck;  // The first that applies to one of `shards`.
};

// Queues the messages of one reliable lane, and selects the shards to send: first those of
// one-shard messages, then repairs, then those of the highest class with the fewest unsent bytes.
// The messages of one stream, which is a log and a class, begin and are delivered in order. So a
// message with Urgency::kAwaited passes that urgency to its unfinished predecessors.
class LaneSender {
 public:
  // A message of any size is accepted while fewer bytes than this are queued or unacknowledged.
  static constexpr std::size_t kMaxQueuedBytes = std::size_t{32} << 20;

  explicit LaneSender(Lane lane) : lane_(lane) {}
  LaneSender(const LaneSender&) = delete;
  LaneSender& operator=(const LaneSender&) = delete;

  // Returns false if the queue is full. The peer reports a gap within `report_delay` after the
  // packet that follows it.
  [[nodiscard]] bool queue_message(OutgoingMessage message, Duration report_delay,
                                   MonotonicTime now);
  // Drops the messages that were queued before `time` and have not begun. Returns their count.
  std::size_t drop_waiting_messages(MonotonicTime time);
  // Drops the messages that have begun. Returns their count.
  std::size_t drop_started_messages();
  // The receiver has lost its state, so every unfinished message is sent again whole.
  void restart_messages();

  // Appends the shards that fit. Each block of an awaited message gets parity for `loss_ratio`.
  void write_shards(PacketDraft& draft, double loss_ratio);
  void handle_ack(const ShardId& shard);
  void handle_loss(const ShardId& shard);

  // False implies that write_shards appends nothing.
  [[nodiscard]] bool has_shards() const;
  [[nodiscard]] bool is_empty() const { return window_.empty() && waiting_messages_.empty(); }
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
    bool has_loss = false;
    bool is_scheduled = false;
    bool is_complete = false;
    bool is_wide = false;       // Once it is false, it stays so.
    bool lacks_parity = false;  // Its message became awaited after the block began.
  };
  struct Stream;
  using StreamKey = std::pair<MessageClass, LogId>;
  // The class, the unsent size and the ordinal of a stream's first waiting message.
  using Ranking = std::map<std::tuple<MessageClass, std::size_t, std::uint64_t>, Stream*>;
  // A message that has an unsent block.
  struct WaitingMessage {
    OutgoingMessage content;  // Moved to the window when the message begins.
    Stream* stream = nullptr;
    std::size_t unsent_size = 0;
    std::uint64_t ordinal = 0;
    MonotonicTime queue_time;
    std::optional<MessageNumber> number;  // Set when the message begins.
  };
  using WaitingList = std::list<WaitingMessage>;
  // Exists while it has a waiting message, or one in the window.
  struct Stream {
    StreamKey key;
    std::list<WaitingList::iterator> messages;
    std::optional<MessageNumber> last_number;  // In the window.
  };
  struct Message {
    OutgoingMessage content;  // Without its bytes once the message is finished.
    Stream* stream = nullptr;
    MessageNumber predecessor = 0;  // As in ShardFrame.
    MonotonicTime queue_time;
    boost::container::small_vector<Block, 1> blocks;  // Those that have begun.
    std::size_t incomplete_block_count = 0;
    std::optional<PacketNumber> last_packet_number;
  };
  struct BlockId {
    MessageNumber number = 0;
    std::size_t index = 0;
  };
  using Schedule = std::deque<BlockId>;

  // Returns null if the message is finished.
  [[nodiscard]] Message* find_message(MessageNumber number);
  // Returns null if the block is complete, or has been cut into other shards.
  [[nodiscard]] Block* find_block(const ShardId& shard);
  void promote_predecessors(Stream& stream, MonotonicTime reported_time);
  [[nodiscard]] Ranking& get_ranking(const Stream& stream);
  [[nodiscard]] static Ranking::key_type get_rank(const Stream& stream);
  void remove_waiting_message(WaitingList::iterator message);
  void pop_window();
  [[nodiscard]] Schedule* select_schedule(const PacketDraft& draft);
  [[nodiscard]] Stream* find_next_stream() const;
  Schedule& begin_block(Stream& stream, bool uses_wide_shards);
  Schedule& schedule_block(Message& message, BlockId id);
  static void select_shards(Block& block, std::size_t data_count, double loss_ratio);
  // Appends the last of draft.shards.
  void write_shard(PacketDraft& draft, Message& message, const BlockLayout& layout);

  Lane lane_;
  WaitingList waiting_messages_;  // Oldest first.
  std::uint64_t next_ordinal_ = 0;
  std::map<StreamKey, Stream> streams_;
  // The streams that have a waiting message, by whether it has begun.
  Ranking begun_streams_;
  Ranking new_streams_;
  MessageNumber floor_ = 0;
  std::deque<Message> window_;  // From floor_ on. The first one is unfinished.
  Schedule small_blocks_;       // Of one-shard messages.
  Schedule large_blocks_;
  std::size_t queued_bytes_ = 0;
  std::size_t unsent_bytes_ = 0;
};

}  // namespace vmesh::link
