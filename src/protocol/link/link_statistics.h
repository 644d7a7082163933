#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace vmesh::link {

// Why a packet is sent. One that has several causes counts under the first.
enum class PacketCause : std::uint8_t { kShard, kDatagram, kRepair, kParity, kProbe, kAck };
inline constexpr std::array<std::string_view, 6> kPacketCauseNames = {
    "shard", "datagram", "repair", "parity", "probe", "acknowledgement"};
using PacketCounts = std::array<std::uint64_t, kPacketCauseNames.size()>;  // By PacketCause.

struct LinkStatistics {
  PacketCounts sent_packet_counts{};
  std::uint64_t lost_packet_count = 0;      // Of those with shards.
  std::uint64_t dropped_message_count = 0;  // For a full queue, their age or a silent peer.

  LinkStatistics& operator+=(const LinkStatistics& other) {
    for (std::size_t cause = 0; cause < sent_packet_counts.size(); ++cause) {
      sent_packet_counts[cause] += other.sent_packet_counts[cause];
    }
    lost_packet_count += other.lost_packet_count;
    dropped_message_count += other.dropped_message_count;
    return *this;
  }
};

}  // namespace vmesh::link
