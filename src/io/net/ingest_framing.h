#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "core/ingest_protocol.h"

namespace vmesh::net {

// The largest value of a length prefix: the type, the frame index and the payload of a FRAME.
inline constexpr std::size_t kMaxIngestMessageSize =
    1 + ingest::kFrameIndexSize + ingest::kMaxFramePayloadSize;

struct FramedMessage {
  std::uint8_t type = 0;
  std::string body;
};

// Returns the length prefix, `type` and `body`.
[[nodiscard]] std::string encode_ingest_message(std::uint8_t type, std::string_view body);

// Splits a native ingest byte stream into messages. Performs no I/O. Memory grows with the bytes
// received, not with the announced length.
class IngestParser {
 public:
  // `max_first_size` bounds the length prefix of the first message. A server passes
  // ingest::kMaxHelloSize.
  explicit IngestParser(std::size_t max_first_size = kMaxIngestMessageSize)
      : max_size_(max_first_size) {}

  // Removes bytes from the front of `input` until a message is complete or `input` is empty.
  // Throws Error("bad_message") as soon as a length prefix is 0 or too large, and again on every
  // later call.
  [[nodiscard]] std::optional<FramedMessage> parse_message(std::string_view& input);

 private:
  std::size_t max_size_;
  std::string header_;  // The received part of the length prefix and the type.
  std::string body_;
};

}  // namespace vmesh::net
