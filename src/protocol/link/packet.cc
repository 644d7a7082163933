#include "link/packet.h"

#include <algorithm>
#include <array>

#include "core/big_endian.h"

namespace vmesh::link {
namespace {

// From kLevels on, a frame starts with its size, so that a process can skip a type or trailing
// fields that it does not know.
enum FrameType : std::uint8_t { kPadding, kAck, kDatagram, kStreamShard, kBulkShard, kLevels };

constexpr std::uint8_t kWideFlag = 0x80;  // In the byte of the shard index.
constexpr std::size_t kNumberSize = 6;
constexpr std::size_t kAckHeaderSize = 21;
constexpr std::size_t kAckRangeSize = 4;
constexpr std::uint64_t kMaxRangeField = UINT16_MAX;

std::uint64_t read_number(ByteReader& reader) {
  const std::uint64_t high = reader.read_integer(kNumberSize - 4);
  return high << 32U | reader.read_integer(4);
}

// Reads a distance, and returns the number that far below `number`.
std::uint64_t read_earlier_number(ByteReader& reader, std::uint64_t number) {
  const std::uint64_t distance = reader.read_integer(2);
  if (distance > number) {
    throw Error("bad_message", "distance={}, expected at most {}", distance, number);
  }
  return number - distance;
}

AckFrame read_ack(ByteReader& reader) {
  AckFrame ack;
  ack.link_id = reader.read_integer(4);
  ack.delay = std::chrono::microseconds(reader.read_integer(4));
  ack.load.processing_delay = std::chrono::milliseconds(reader.read_integer(2));
  ack.load.congestion_delay = std::chrono::milliseconds(reader.read_integer(2));
  ack.load.bulk_pause = std::chrono::milliseconds(reader.read_integer(1));
  PacketNumber number = read_number(reader);
  const std::size_t range_count = reader.read_integer(1);
  if (range_count == 0 || range_count > kMaxAckRangeCount) {
    throw Error("bad_message", "range_count={}, expected 1 to {}", range_count, kMaxAckRangeCount);
  }
  while (ack.ranges.size() < range_count) {
    const PacketNumber last = read_earlier_number(reader, number);
    number = read_earlier_number(reader, last);
    ack.ranges.push_back({number, last});
  }
  return ack;
}

ShardFrame read_shard(ByteReader& reader, Lane lane) {
  ShardFrame shard{.lane = lane, .number = read_number(reader)};
  shard.floor = read_earlier_number(reader, shard.number);
  shard.predecessor = read_earlier_number(reader, shard.number);
  shard.message_size = reader.read_integer(4);
  shard.block_index = reader.read_integer(2);
  const std::uint32_t index_byte = reader.read_integer(1);
  shard.is_wide = (index_byte & kWideFlag) != 0;
  shard.shard_index = index_byte % kWideFlag;
  // An unknown class ranks last.
  shard.message_class =
      std::min(static_cast<MessageClass>(reader.read_integer(1)), MessageClass::kAdmission);
  if (shard.number - shard.floor >= kMessageWindow ||
      shard.message_size > get_max_message_size(lane) ||
      shard.block_index >= BlockLayout::count_blocks(shard.message_size) ||
      shard.shard_index >= kMaxShardCount) {
    throw Error("bad_message",
                "invalid shard (number={}, floor={}, message_size={}, block_index={}, "
                "shard_index={})",
                shard.number, shard.floor, shard.message_size, shard.block_index,
                shard.shard_index);
  }
  shard.bytes = reader.read_bytes(BlockLayout(shard.message_size, shard.block_index, shard.is_wide)
                                      .get_shard_size(shard.shard_index));
  return shard;
}

ProtocolLevelRange read_levels(std::string_view frame) {
  ByteReader reader(frame, "a range of protocol levels");
  return {static_cast<ProtocolLevel>(reader.read_integer(2)),
          static_cast<ProtocolLevel>(reader.read_integer(2))};
}

}  // namespace

void parse_packet(std::string_view bytes, Packet& packet) {
  ByteReader reader(bytes, "a peer's packet");
  packet.header.link_id = reader.read_integer(4);
  packet.header.number = read_number(reader);
  packet.header.urgency =
      std::min(static_cast<AckUrgency>(reader.read_integer(1)), AckUrgency::kImmediate);
  packet.header.send_time = reader.read_integer(sizeof(Timestamp));
  packet.levels.reset();
  packet.ack.reset();
  packet.datagrams.clear();
  packet.shards.clear();
  while (!reader.get_rest().empty()) {
    switch (const std::uint32_t type = reader.read_integer(1)) {
      case kPadding:
        return;
      case kAck:
        packet.ack = read_ack(reader);
        break;
      case kDatagram:
        packet.datagrams.push_back(reader.read_bytes(reader.read_integer(2)));
        break;
      case kStreamShard:
      case kBulkShard:
        packet.shards.push_back(
            read_shard(reader, type == kBulkShard ? Lane::kBulk : Lane::kStream));
        break;
      case kLevels:
        packet.levels = read_levels(reader.read_bytes(reader.read_integer(2)));
        break;
      default:
        reader.read_bytes(reader.read_integer(2));
    }
  }
}

void store_header(std::string& packet, const PacketHeader& header) {
  char* output = store_big_endian(packet.data(), header.link_id, 4);
  output = store_big_endian(output, header.number, kNumberSize);
  output = store_big_endian(output, static_cast<std::uint8_t>(header.urgency), 1);
  store_big_endian(output, header.send_time, sizeof(Timestamp));
}

bool try_append_ack(std::string& packet, const AckFrame& ack, std::size_t max_size) {
  if (packet.size() + kAckHeaderSize + ack.ranges.size() * kAckRangeSize > max_size) {
    return false;
  }
  packet.push_back(kAck);
  append_big_endian(packet, ack.link_id, 4);
  append_big_endian(packet, std::clamp<std::int64_t>(ack.delay / 1us, 0, UINT32_MAX), 4);
  append_big_endian(packet, ack.load.processing_delay / 1ms, 2);
  append_big_endian(packet, ack.load.congestion_delay / 1ms, 2);
  append_big_endian(packet, std::min<std::int64_t>(ack.load.bulk_pause / 1ms, UINT8_MAX), 1);
  PacketNumber number = ack.ranges.front().last;
  append_big_endian(packet, number, kNumberSize);
  const std::size_t count_offset = packet.size();
  packet.push_back(0);
  for (const PacketRange& range : ack.ranges) {
    if (number - range.last > kMaxRangeField) break;  // The sender has forgotten such packets.
    append_big_endian(packet, number - range.last, 2);
    number = range.last - std::min(range.last - range.first, kMaxRangeField);
    append_big_endian(packet, range.last - number, 2);
    ++packet[count_offset];
  }
  return true;
}

bool try_append_datagram(std::string& packet, std::string_view message) {
  if (packet.size() + kDatagramHeaderSize + message.size() > kBasePacketSize) return false;
  packet.push_back(kDatagram);
  append_big_endian(packet, message.size(), 2);
  packet += message;
  return true;
}

void append_levels(std::string& packet, ProtocolLevelRange levels) {
  packet.push_back(kLevels);
  append_big_endian(packet, 2 * sizeof(ProtocolLevel), 2);
  append_big_endian(packet, levels.min, 2);
  append_big_endian(packet, levels.max, 2);
}

void pad_packet(std::string& packet, std::size_t size) { packet.resize(size, kPadding); }

void append_shard(std::string& packet, const ShardFrame& shard) {
  std::array<char, kShardHeaderSize> header{};
  char* output =
      store_big_endian(header.data(), shard.lane == Lane::kBulk ? kBulkShard : kStreamShard, 1);
  output = store_big_endian(output, shard.number, kNumberSize);
  output = store_big_endian(output, shard.number - shard.floor, 2);
  output = store_big_endian(output, shard.number - shard.predecessor, 2);
  output = store_big_endian(output, shard.message_size, 4);
  output = store_big_endian(output, shard.block_index, 2);
  output = store_big_endian(output, shard.shard_index | (shard.is_wide ? kWideFlag : 0U), 1);
  store_big_endian(output, static_cast<std::uint8_t>(shard.message_class), 1);
  packet.append(header.data(), header.size()).append(shard.bytes);
}

}  // namespace vmesh::link
