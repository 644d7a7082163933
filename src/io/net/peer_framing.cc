#include "net/peer_framing.h"

#include <boost/asio/ip/address.hpp>

#include "core/error.h"
#include "core/little_endian.h"

namespace vmesh::net {
namespace {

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

}  // namespace

void check_peer_version(std::uint32_t version) {
  if (version != kPeerProtocolVersion) {
    throw Error("unsupported_version", "version={}, expected {}", version, kPeerProtocolVersion);
  }
}

pb::Message parse_peer_message(std::string_view payload) {
  return parse_message<pb::Message>(payload);
}

std::string encode_frame(const google::protobuf::MessageLite& payload) {
  std::string frame(kFrameHeaderSize, '\0');
  payload.AppendToString(&frame);
  const auto size = static_cast<std::uint32_t>(frame.size() - kFrameHeaderSize);
  std::string header;
  append_little_endian(header, size);
  header.copy(frame.data(), kFrameHeaderSize);
  return frame;
}

std::optional<std::string_view> parse_frame(std::string_view input, std::size_t max_payload_size) {
  if (input.size() < kFrameHeaderSize) return std::nullopt;
  const auto size = load_little_endian<std::uint32_t>(input, 0);
  if (size > max_payload_size) {
    throw Error("frame_too_large", "payload_size={}, expected at most {}", size, max_payload_size);
  }
  const std::string_view payload = input.substr(kFrameHeaderSize, size);
  if (payload.size() < size) return std::nullopt;
  return payload;
}

pb::PeerHandshake StreamDecoder::parse_handshake(std::string_view payload) const {
  auto handshake = parse_message<pb::PeerHandshake>(payload);
  check_peer_version(handshake.version());
  if (handshake.source_id() != source_id_) {
    throw Error("wrong_identity", "source_id={:.64}, but the certificate has id={}",
                handshake.source_id(), source_id_);
  }
  if (handshake.destination_id() != own_id_) {
    throw Error("wrong_destination", "destination_id={}, expected {}", handshake.destination_id(),
                own_id_);
  }
  boost::system::error_code error;
  boost::asio::ip::make_address(handshake.source_host(), error);
  if (error || handshake.source_port() == 0 || handshake.source_port() > UINT16_MAX) {
    throw Error("bad_handshake", "invalid source (id={}, host={}, port={})", handshake.source_id(),
                handshake.source_host(), handshake.source_port());
  }
  return handshake;
}

void StreamDecoder::decode_bytes(std::string_view bytes, const Handlers& handlers) {
  const bool is_buffered = !incomplete_frame_.empty();
  if (is_buffered) bytes = incomplete_frame_.append(bytes);
  while (const auto payload = parse_frame(bytes, get_max_payload_size())) {
    bytes.remove_prefix(kFrameHeaderSize + payload->size());
    if (handshake_) {
      handlers.on_message(parse_peer_message(*payload));
    } else {
      handlers.on_handshake(handshake_.emplace(parse_handshake(*payload)));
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
