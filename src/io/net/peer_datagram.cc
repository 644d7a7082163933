#include "net/peer_datagram.h"

#include "core/channel.h"
#include "core/error.h"
#include "core/little_endian.h"
#include "net/peer_framing.h"
#include "security/secret.h"

namespace vmesh::net {
namespace {

using security::DatagramCipher;

constexpr std::size_t kPrefixSize = 4;  // The version, the type and the sizes of the two ids.
constexpr std::size_t kIntegerSize = 8;
constexpr std::size_t kTypeOffset = 1;
constexpr char kMessageType = 0;
constexpr char kUnknownKeyType = 1;

}  // namespace

Datagram parse_datagram(std::string_view bytes) {
  if (bytes.size() < kPrefixSize) {
    throw Error("bad_datagram", "size={} is less than a header", bytes.size());
  }
  check_peer_version(static_cast<std::uint8_t>(bytes[0]));
  const std::size_t source_size = static_cast<std::uint8_t>(bytes[2]);
  const std::size_t destination_size = static_cast<std::uint8_t>(bytes[3]);
  const std::size_t key_id_offset = kPrefixSize + source_size + destination_size;
  const std::size_t header_size = key_id_offset + 2 * kIntegerSize;
  if (bytes.size() < header_size) {
    throw Error("bad_datagram", "size={}, expected at least {}", bytes.size(), header_size);
  }
  const Datagram datagram{
      .is_unknown_key_notice = bytes[kTypeOffset] == kUnknownKeyType,
      .source = bytes.substr(kPrefixSize, source_size),
      .destination = bytes.substr(kPrefixSize + source_size, destination_size),
      .key_id = load_little_endian<std::uint64_t>(bytes, key_id_offset),
      .counter = load_little_endian<std::uint64_t>(bytes, key_id_offset + kIntegerSize),
      .header = bytes.substr(0, header_size),
      .body = bytes.substr(header_size)};
  if (!is_valid_name(datagram.source) || !is_valid_name(datagram.destination)) {
    throw Error("bad_datagram", "a datagram with size={} has an invalid id", bytes.size());
  }
  return datagram;
}

std::string encode_unknown_key_notice(const Datagram& datagram) {
  std::string notice(datagram.header);
  notice[kTypeOffset] = kUnknownKeyType;
  return notice;
}

DatagramSealer::DatagramSealer(std::string_view source, std::string_view destination)
    : header_prefix_{static_cast<char>(kPeerProtocolVersion), kMessageType,
                     static_cast<char>(source.size()), static_cast<char>(destination.size())} {
  key_.set_id(load_little_endian<std::uint64_t>(security::generate_random_bytes(kIntegerSize), 0));
  key_.set_secret(security::generate_random_bytes(DatagramCipher::kKeySize));
  header_prefix_.append(source).append(destination);
  append_little_endian(header_prefix_, key_.id());
}

std::string DatagramSealer::seal_datagram(DatagramCipher& cipher, std::string_view payload) {
  key_.set_last_counter(key_.last_counter() + 1);
  std::string header = header_prefix_;
  append_little_endian(header, key_.last_counter());
  return cipher.seal_payload(key_.secret(), key_.last_counter(), header, payload);
}

void DatagramOpener::set_key(const pb::DatagramKey& key) {
  if (has_key(key.id())) return;
  key_id_ = key.id();
  secret_ = key.secret();
  window_ = security::ReplayWindow(key.last_counter());
}

pb::Message DatagramOpener::open_datagram(DatagramCipher& cipher, const Datagram& datagram) {
  const auto payload =
      cipher.open_payload(secret_, datagram.counter, datagram.header, datagram.body);
  if (!payload) throw Error("forged_datagram", "source={}: the tag is invalid", datagram.source);
  if (!window_.try_accept(datagram.counter)) {
    throw Error("replayed_datagram", "source={}, counter={}", datagram.source, datagram.counter);
  }
  return parse_peer_message(*payload);
}

}  // namespace vmesh::net
