#pragma once

// The messages that a link carries, and their encoding. See src/protocol/link/README.md.

#include <cstddef>
#include <string>
#include <string_view>

#include "runtime/effects.h"

namespace vmesh::link {

// Follows the envelope, and holds its size.
inline constexpr std::size_t kTrailerSize = 4;

// Its bytes are those of `payload`, followed by `envelope`.
struct OutgoingMessage {
  Lane lane = Lane::kStream;
  LogId log_id;
  std::string envelope;
  Payload payload;
  Urgency urgency = Urgency::kAwaited;
  MessageClass message_class = MessageClass::kRecord;

  [[nodiscard]] std::size_t get_size() const { return payload.get_size() + envelope.size(); }
  // Returns `size` bytes from `offset` on. Uses `buffer` if they are not contiguous.
  [[nodiscard]] std::string_view read_bytes(std::size_t offset, std::size_t size,
                                            std::string& buffer) const;
};

struct IncomingMessage {
  Lane lane = Lane::kStream;
  MessageClass message_class = MessageClass::kRecord;
  std::string bytes;
};

// A message that is too large for Lane::kDatagram gets Lane::kStream.
[[nodiscard]] OutgoingMessage encode_message(SendMessage effect);

// The buffer of `bytes` becomes the payload field. Throws Error("bad_message").
[[nodiscard]] pb::Message decode_message(std::string bytes);

}  // namespace vmesh::link
