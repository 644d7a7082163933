#include "net/peer_framing.h"

#include <boost/asio/ip/address.hpp>

#include "core/channel.h"
#include "core/digest.h"
#include "core/error.h"
#include "core/little_endian.h"

namespace vmesh::net {
namespace {

constexpr std::size_t kChecksumSize = 8;
constexpr std::size_t kDatagramPrefixSize = 2;  // The version and the size of the source id.

template <typename Message>
Message parse_message(std::string_view bytes) {
  Message message;
  // The library would block on standard error to report each invalid string field.
  const google::protobuf::LogSilencer silencer;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw Error("bad_message", "{} bytes are not a valid {}", bytes.size(), message.GetTypeName());
  }
  return message;
}

void check_version(std::uint32_t version) {
  if (version != kPeerProtocolVersion) {
    throw Error("unsupported_version", "version={}, expected {}", version, kPeerProtocolVersion);
  }
}

}  // namespace

std::string encode_frame(const google::protobuf::MessageLite& payload) {
  std::string frame(kFrameHeaderSize, '\0');
  payload.AppendToString(&frame);
  const auto size = static_cast<std::uint32_t>(frame.size() - kFrameHeaderSize);
  std::string header;
  append_little_endian(header, size);
  append_little_endian(header, ~size);
  append_little_endian(header, compute_hash(std::string_view(frame).substr(kFrameHeaderSize)));
  header.copy(frame.data(), kFrameHeaderSize);
  return frame;
}

std::optional<std::string_view> parse_frame(std::string_view input, std::size_t max_payload_size) {
  if (input.size() < kFrameHeaderSize) return std::nullopt;
  const auto size = load_little_endian<std::uint32_t>(input, 0);
  if (load_little_endian<std::uint32_t>(input, 4) != ~size) {
    throw Error("bad_frame", "payload_size={} does not match its complement", size);
  }
  if (size > max_payload_size) {
    throw Error("frame_too_large", "payload_size={}, expected at most {}", size, max_payload_size);
  }
  const std::string_view payload = input.substr(kFrameHeaderSize, size);
  if (payload.size() < size) return std::nullopt;
  if (load_little_endian<std::uint64_t>(input, 8) != compute_hash(payload)) {
    throw Error("bad_checksum", "a frame with payload_size={} fails its checksum", size);
  }
  return payload;
}

pb::PeerHandshake parse_handshake(std::string_view payload, const NodeId& own_id) {
  auto handshake = parse_message<pb::PeerHandshake>(payload);
  check_version(handshake.version());
  if (handshake.destination_id() != own_id) {
    throw Error("wrong_destination", "destination_id={}, expected {}", handshake.destination_id(),
                own_id);
  }
  boost::system::error_code error;
  boost::asio::ip::make_address(handshake.source_host(), error);
  if (error || !is_valid_name(handshake.source_id()) || handshake.source_port() == 0 ||
      handshake.source_port() > UINT16_MAX) {
    throw Error("bad_handshake", "invalid source (id={}, host={}, port={})", handshake.source_id(),
                handshake.source_host(), handshake.source_port());
  }
  return handshake;
}

std::string encode_datagram(const NodeId& source, const NodeId& destination,
                            const pb::Message& message) {
  std::string datagram{static_cast<char>(kPeerProtocolVersion), static_cast<char>(source.size())};
  datagram += source;
  message.AppendToString(&datagram);
  append_little_endian(datagram, compute_hash(datagram, compute_hash(destination)));
  return datagram;
}

PeerMessage parse_datagram(std::string_view datagram, const NodeId& own_id) {
  if (datagram.size() < kDatagramPrefixSize + kChecksumSize) {
    throw Error("bad_datagram", "size={} is less than a header", datagram.size());
  }
  check_version(static_cast<std::uint8_t>(datagram[0]));
  const std::string_view content = datagram.substr(0, datagram.size() - kChecksumSize);
  if (load_little_endian<std::uint64_t>(datagram, content.size()) !=
      compute_hash(content, compute_hash(own_id))) {
    throw Error("bad_checksum", "a datagram with size={} is damaged or addresses another process",
                datagram.size());
  }
  const std::size_t source_size = static_cast<std::uint8_t>(content[1]);
  const std::string_view source = content.substr(kDatagramPrefixSize, source_size);
  if (source.size() != source_size || !is_valid_name(source)) {
    throw Error("bad_datagram", "invalid source id with size={}", source_size);
  }
  return {NodeId(source),
          parse_message<pb::Message>(content.substr(kDatagramPrefixSize + source_size))};
}

void StreamDecoder::decode_bytes(std::string_view bytes, const Handlers& handlers) {
  const bool is_buffered = !incomplete_frame_.empty();
  if (is_buffered) bytes = incomplete_frame_.append(bytes);
  while (const auto payload = parse_frame(bytes, get_max_payload_size())) {
    bytes.remove_prefix(kFrameHeaderSize + payload->size());
    if (handshake_) {
      handlers.on_message(parse_message<pb::Message>(*payload));
    } else {
      handlers.on_handshake(handshake_.emplace(parse_handshake(*payload, own_id_)));
    }
  }
  if (is_buffered && bytes.size() == incomplete_frame_.size()) return;
  std::string(bytes).swap(incomplete_frame_);  // Also frees the capacity of a large frame.
}

std::size_t StreamDecoder::get_max_payload_size() const {
  if (!handshake_) return kMaxHandshakeSize;
  return handshake_->bulk() ? kMaxBulkMessageSize : kMaxStreamMessageSize;
}

}  // namespace vmesh::net
