#pragma once

// The bytes between peers. No I/O. See docs/formats.md. Each parser throws Error on invalid input.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "core/inputs.h"
#include "proto/transport.pb.h"

namespace vmesh::net {

inline constexpr std::uint8_t kPeerProtocolVersion = 1;
inline constexpr std::size_t kFrameHeaderSize = 16;
inline constexpr std::size_t kMaxHandshakeSize = 1024;
inline constexpr std::size_t kMaxStreamMessageSize = std::size_t{64} << 20;
inline constexpr std::size_t kMaxBulkMessageSize = std::size_t{257} << 20;  // A 256 MiB segment.

[[nodiscard]] std::string encode_frame(const google::protobuf::MessageLite& payload);

// Returns the payload of the frame at the start of `input`, or nothing if the frame is incomplete.
// An invalid or excessive size is rejected from the header alone.
[[nodiscard]] std::optional<std::string_view> parse_frame(std::string_view input,
                                                          std::size_t max_payload_size);

[[nodiscard]] pb::PeerHandshake parse_handshake(std::string_view payload, const NodeId& own_id);

[[nodiscard]] std::string encode_datagram(const NodeId& source, const NodeId& destination,
                                          const pb::Message& message);
[[nodiscard]] PeerMessage parse_datagram(std::string_view datagram, const NodeId& own_id);

// Decodes the bytes of one inbound connection. Buffers only an incomplete frame.
class StreamDecoder {
 public:
  struct Handlers {
    std::function<void(const pb::PeerHandshake&)> on_handshake;
    std::function<void(pb::Message)> on_message;
  };

  explicit StreamDecoder(NodeId own_id) : own_id_(std::move(own_id)) {}

  // Must not be called again after it throws.
  void decode_bytes(std::string_view bytes, const Handlers& handlers);

  [[nodiscard]] const std::optional<pb::PeerHandshake>& get_handshake() const { return handshake_; }

 private:
  [[nodiscard]] std::size_t get_max_payload_size() const;

  NodeId own_id_;
  std::optional<pb::PeerHandshake> handshake_;
  std::string incomplete_frame_;
};

}  // namespace vmesh::net
