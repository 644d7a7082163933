#pragma once

// The cleartext prefix of the datagrams between peers, which selects a DTLS association. No I/O.
// See src/protocol/link/README.md.

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace vmesh::net {

inline constexpr std::uint8_t kPeerProtocolVersion = 4;
inline constexpr std::size_t kBaseDatagramSize = 1232;  // With UDP and IPv6, 1,280.
inline constexpr std::size_t kDatagramPrefixSize = 10;
inline constexpr std::size_t kMaxHelloSize = kBaseDatagramSize - kDatagramPrefixSize - 2;

// Random, so only a host on the path can refer to an association.
using AssociationId = std::uint64_t;

enum class DatagramType : std::uint8_t {
  kHello,    // A ClientHello, padded so that the reply amplifies nothing.
  kRecords,  // Without records, it tells the client that its handshake is queued.
  kReset,    // The sender has no such association.
};

struct PeerDatagram {
  DatagramType type = DatagramType::kRecords;
  AssociationId association_id = 0;
  std::string_view records;
};

// Nothing in the result is authenticated. Throws Error.
[[nodiscard]] PeerDatagram parse_datagram(std::string_view bytes);
// Replaces `bytes`. The caller may append records to a datagram of type kRecords.
void encode_datagram(const PeerDatagram& datagram, std::string& bytes);

}  // namespace vmesh::net
