#pragma once

// The cleartext prefix of the datagrams between peers, which selects an association. It is
// frozen: protocol levels number every later change. No I/O. See src/protocol/link/README.md.

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace vmesh::net {

inline constexpr std::uint8_t kPeerProtocolVersion = 5;
inline constexpr std::size_t kBaseDatagramSize = 1232;  // With UDP and IPv6, 1,280.
inline constexpr std::size_t kDatagramPrefixSize = 10;
inline constexpr std::size_t kMaxHelloSize = kBaseDatagramSize - kDatagramPrefixSize - 2;

// Random, so only a host on the path can refer to an association.
using AssociationId = std::uint64_t;

enum class DatagramType : std::uint8_t {
  kHello,    // A ClientHello, padded so that the reply amplifies nothing.
  kRecords,  // Without records, it tells the client that its handshake is queued.
  kReset,    // The sender has no such association.
  kPacket,   // A packet of a link, sealed by the association's PacketCipher.
};

struct PeerDatagram {
  DatagramType type = DatagramType::kRecords;
  AssociationId association_id = 0;
  std::string_view records;
};

// Nothing in the result is authenticated. Throws Error.
[[nodiscard]] PeerDatagram parse_datagram(std::string_view bytes);
// Writes kDatagramPrefixSize bytes.
void store_prefix(char* output, DatagramType type, AssociationId association_id);
// Replaces `bytes`.
void encode_datagram(const PeerDatagram& datagram, std::string& bytes);

}  // namespace vmesh::net
