#pragma once

// The plaintext of the packets between two peers. See src/protocol/link/README.md.

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/protocol_level.h"
#include "core/time.h"
#include "link/message.h"

namespace vmesh::link {

using LinkId = std::uint32_t;  // Random. Distinguishes a link from its predecessors.
using PacketNumber = std::uint64_t;
using MessageNumber = std::uint64_t;  // Consecutive within a lane.
using Timestamp = std::uint16_t;      // Milliseconds of a monotonic clock. It wraps around.

[[nodiscard]] constexpr Timestamp to_timestamp(MonotonicTime time) {
  return static_cast<Timestamp>(time.time_since_epoch() / 1ms);
}

// With the association's prefix, the cipher, UDP and IPv6, a packet fits into an MTU of 1,280.
inline constexpr std::size_t kBasePacketSize = 1202;
// These fit into an MTU of 1,500 and of 9,000. See PathMtu.
inline constexpr std::size_t kWidePacketSize = 1408;
inline constexpr std::size_t kLargePacketSize = 8400;
inline constexpr std::size_t kPacketHeaderSize = 13;
inline constexpr std::size_t kLevelsFrameSize = 7;
inline constexpr std::size_t kDatagramHeaderSize = 3;
inline constexpr std::size_t kShardHeaderSize = 19;
inline constexpr std::size_t kShardSize = 1161;
inline constexpr std::size_t kWideShardSize =
    kWidePacketSize - kPacketHeaderSize - kShardHeaderSize;
inline constexpr std::size_t kMaxDataShardCount = 32;  // Per block.
inline constexpr std::size_t kMaxShardCount = 64;      // Per block, with parity.
inline constexpr std::size_t kBlockSize = kShardSize * kMaxDataShardCount;
// The kernel sends packets of one size in one batch.
static_assert(kBlockSize % kWideShardSize == 0);
inline constexpr std::size_t kMaxAckRangeCount = 16;
inline constexpr MessageNumber kMessageWindow =
    4096;  // Bounds a message's distance from the floor.
inline constexpr std::size_t kMessageClassCount = 5;
static_assert(static_cast<std::size_t>(MessageClass::kAdmission) + 1 == kMessageClassCount);

[[nodiscard]] constexpr std::size_t get_max_message_size(Lane lane) {
  if (lane == Lane::kDatagram) return kMaxDatagramMessageSize + kTrailerSize;
  return std::size_t{lane == Lane::kBulk ? 257U : 64U} << 20;  // A segment has up to 256 MiB.
}
static_assert(kPacketHeaderSize + kLevelsFrameSize +
                  std::max(kDatagramHeaderSize + get_max_message_size(Lane::kDatagram),
                           kShardHeaderSize + kShardSize) <=
              kBasePacketSize);

// A message is cut into blocks, and each block into shards of kShardSize or kWideShardSize. Any
// data_count of a block's data and parity shards restore it.
struct BlockLayout {
  BlockLayout(std::size_t message_size, std::size_t block_index, bool is_wide = false)
      : offset(block_index * kBlockSize),
        size(std::min(kBlockSize, message_size - offset)),
        shard_size(std::min(is_wide ? kWideShardSize : kShardSize, size)),
        data_count(is_wide ? count_parts(size, kWideShardSize) : count_parts(size, kShardSize)) {}
  [[nodiscard]] static std::size_t count_blocks(std::size_t message_size) {
    return count_parts(message_size, kBlockSize);
  }
  // Only the last data shard of a message is shorter than shard_size.
  [[nodiscard]] std::size_t get_shard_size(std::size_t shard_index) const {
    return shard_index + 1 == data_count ? size - shard_index * shard_size : shard_size;
  }
  [[nodiscard]] static std::size_t count_parts(std::size_t size, std::size_t part_size) {
    return std::max<std::size_t>(1, (size + part_size - 1) / part_size);
  }

  std::size_t offset;
  std::size_t size;
  std::size_t shard_size;
  std::size_t data_count;
};

// When the receiver must acknowledge a packet. With kNone, it waits for a packet of its own.
enum class AckUrgency : std::uint8_t { kNone, kLazy, kRelaxed, kDelayed, kPrompt, kImmediate };

[[nodiscard]] constexpr Duration get_max_ack_delay(AckUrgency urgency) {
  if (urgency == AckUrgency::kImmediate) return {};
  // Longer than a segment, so that an exchange that recurs with each one needs no further packet.
  if (urgency == AckUrgency::kLazy) return 2500ms;
  if (urgency == AckUrgency::kRelaxed) return 250ms;
  return urgency == AckUrgency::kPrompt ? Duration(5ms) : Duration(50ms);
}

struct ProtocolLevelRange {
  ProtocolLevel min = 0;
  ProtocolLevel max = 0;
};

struct PacketRange {
  PacketNumber first = 0;
  PacketNumber last = 0;
};
using AckRanges = boost::container::static_vector<PacketRange, kMaxAckRangeCount>;  // Descending.

// The state of the process that acknowledges.
struct ReceiverLoad {
  Duration processing_delay{};  // See ProcessingDelay.
  Duration congestion_delay{};  // See CongestionMeter.
  Duration bulk_pause{};  // It has a backlog, and wants no shard of Lane::kBulk for this long.
};

struct AckFrame {
  LinkId link_id = 0;  // Of the link that sent the acknowledged packets.
  Duration delay{};    // Since the arrival of the highest one.
  AckRanges ranges;
  ReceiverLoad load;
};

struct ShardFrame {
  Lane lane = Lane::kStream;
  MessageNumber number = 0;
  MessageNumber floor = 0;  // The sender has finished with every earlier message.
  // The message that must be delivered first. Equal to `number` if there is none.
  MessageNumber predecessor = 0;
  std::size_t message_size = 0;
  std::size_t block_index = 0;
  std::size_t shard_index = 0;
  std::string_view bytes;
  MessageClass message_class = MessageClass::kRecord;
  bool is_wide = false;
};

struct PacketHeader {
  LinkId link_id = 0;
  PacketNumber number = 0;
  AckUrgency urgency = AckUrgency::kNone;
  Timestamp send_time = 0;
};

// Refers to the parsed bytes.
struct Packet {
  PacketHeader header;
  std::optional<ProtocolLevelRange> levels;
  std::optional<AckFrame> ack;
  std::vector<std::string_view> datagrams;
  std::vector<ShardFrame> shards;
};

// Replaces `packet`, and reuses its capacity. Throws Error("bad_message").
void parse_packet(std::string_view bytes, Packet& packet);

// Overwrites the first kPacketHeaderSize bytes of `packet`.
void store_header(std::string& packet, const PacketHeader& header);
// Returns false, and appends nothing, if `packet` would exceed `max_size`.
[[nodiscard]] bool try_append_ack(std::string& packet, const AckFrame& ack, std::size_t max_size);
// The same for kBasePacketSize.
[[nodiscard]] bool try_append_datagram(std::string& packet, std::string_view message);
void append_levels(std::string& packet, ProtocolLevelRange levels);
// No frame may follow.
void pad_packet(std::string& packet, std::size_t size);
// Requires capacity for kShardHeaderSize and shard.bytes.
void append_shard(std::string& packet, const ShardFrame& shard);

}  // namespace vmesh::link
