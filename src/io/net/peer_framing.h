#pragma once

// The bytes inside the TLS connections between peers. No I/O. See docs/formats.md. Each parser
// throws Error on invalid input.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "proto/transport.pb.h"
#include "runtime/inputs.h"

namespace vmesh::net {

inline constexpr std::uint8_t kPeerProtocolVersion = 2;
inline constexpr std::size_t kFrameHeaderSize = 4;
inline constexpr std::size_t kMaxHandshakeSize = 1024;
inline constexpr std::size_t kMaxStreamMessageSize = std::size_t{64} << 20;
inline constexpr std::size_t kMaxBulkMessageSize = std::size_t{257} << 20;  // A 256 MiB segment.

// The only byte that the receiver of a connection sends: it has accepted the handshake frame.
inline constexpr std::string_view kHandshakeAcknowledgement = "\x06";

void check_peer_version(std::uint32_t version);

[[nodiscard]] std::string encode_frame(const google::protobuf::MessageLite& payload);

// Returns the payload of the frame at the start of `input`, or nothing if the frame is incomplete.
// An excessive size is rejected from the header alone.
[[nodiscard]] std::optional<std::string_view> parse_frame(std::string_view input,
                                                          std::size_t max_payload_size);

[[nodiscard]] pb::Message parse_peer_message(std::string_view payload);

// Decodes the bytes of one inbound connection. Buffers only an incomplete frame.
class StreamDecoder {
 public:
  struct Handlers {
    std::function<void(const pb::PeerHandshake&)> on_handshake;
    std::function<void(pb::Message)> on_message;
  };

  // `source_id` is the id in the peer's certificate.
  StreamDecoder(NodeId source_id, NodeId own_id)
      : source_id_(std::move(source_id)), own_id_(std::move(own_id)) {}

  // Must not be called again after it throws.
  void decode_bytes(std::string_view bytes, const Handlers& handlers);

  [[nodiscard]] const std::optional<pb::PeerHandshake>& get_handshake() const { return handshake_; }

 private:
  [[nodiscard]] pb::PeerHandshake parse_handshake(std::string_view payload) const;
  [[nodiscard]] std::size_t get_max_payload_size() const;

  NodeId source_id_;
  NodeId own_id_;
  std::optional<pb::PeerHandshake> handshake_;
  std::string incomplete_frame_;
};

}  // namespace vmesh::net
