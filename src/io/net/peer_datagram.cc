#include "net/peer_datagram.h"

#include "core/big_endian.h"

namespace vmesh::net {

PeerDatagram parse_datagram(std::string_view bytes) {
  ByteReader reader(bytes, "a peer's datagram");
  if (const std::uint32_t version = reader.read_integer(1); version != kPeerProtocolVersion) {
    throw Error("unsupported_version", "version={}, expected {}", version, kPeerProtocolVersion);
  }
  const std::uint32_t type = reader.read_integer(1);
  PeerDatagram datagram{static_cast<DatagramType>(type), reader.read_integer(4)};
  datagram.association_id = datagram.association_id << 32U | reader.read_integer(4);
  const bool is_hello = datagram.type == DatagramType::kHello;
  if (datagram.type > DatagramType::kPacket || (is_hello && bytes.size() != kBaseDatagramSize)) {
    throw Error("bad_message", "invalid datagram (type={}, size={})", type, bytes.size());
  }
  datagram.records = is_hello ? reader.read_bytes(reader.read_integer(2)) : reader.get_rest();
  return datagram;
}

void store_prefix(char* output, DatagramType type, AssociationId association_id) {
  output = store_big_endian(output, kPeerProtocolVersion, 1);
  output = store_big_endian(output, static_cast<std::uint8_t>(type), 1);
  store_big_endian(output, association_id, sizeof(AssociationId));
}

void encode_datagram(const PeerDatagram& datagram, std::string& bytes) {
  const bool is_hello = datagram.type == DatagramType::kHello;
  bytes.resize(kDatagramPrefixSize);
  store_prefix(bytes.data(), datagram.type, datagram.association_id);
  if (is_hello) append_big_endian(bytes, datagram.records.size(), 2);
  bytes += datagram.records;
  if (is_hello) bytes.resize(kBaseDatagramSize);
}

}  // namespace vmesh::net
