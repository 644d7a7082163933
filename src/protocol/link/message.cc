#include "link/message.h"

#include <algorithm>
#include <utility>

#include "core/big_endian.h"
#include "runtime/payload_field.h"

namespace vmesh::link {

std::string_view OutgoingMessage::read_bytes(std::size_t offset, std::size_t size,
                                             std::string& buffer) const {
  buffer.clear();
  for (const std::string_view piece : payload.get_pieces()) {
    if (offset >= piece.size()) {
      offset -= piece.size();
      continue;
    }
    const std::string_view bytes = piece.substr(std::exchange(offset, 0), size - buffer.size());
    if (bytes.size() == size) return bytes;
    if ((buffer += bytes).size() == size) return buffer;
  }
  const std::string_view bytes = std::string_view(envelope).substr(offset, size - buffer.size());
  return buffer.empty() ? bytes : std::string_view(buffer += bytes);
}

OutgoingMessage encode_message(SendMessage effect) {
  const std::size_t size = effect.message.ByteSizeLong();
  const bool is_too_large =
      effect.lane == Lane::kDatagram && size + effect.payload.get_size() > kMaxDatagramMessageSize;
  OutgoingMessage message{.lane = is_too_large ? Lane::kStream : effect.lane,
                          .log_id = {effect.message.channel_id(), effect.message.log_number()},
                          .envelope = std::string(size + kTrailerSize, '\0'),
                          .payload = std::move(effect.payload),
                          .urgency = effect.urgency,
                          .message_class = effect.message_class};
  effect.message.SerializeWithCachedSizesToArray(
      reinterpret_cast<std::uint8_t*>(message.envelope.data()));
  store_big_endian(message.envelope.data() + size, size, kTrailerSize);
  return message;
}

pb::Message decode_message(std::string bytes) {
  const std::size_t content_size = bytes.size() - std::min(bytes.size(), kTrailerSize);
  const std::size_t envelope_size =
      ByteReader(std::string_view(bytes).substr(content_size), "a message's trailer")
          .read_integer(kTrailerSize);
  if (envelope_size > content_size) {
    throw Error("bad_message", "envelope_size={}, expected at most {}", envelope_size,
                content_size);
  }
  const std::size_t payload_size = content_size - envelope_size;
  pb::Message message;
  // The library would block on standard error to report each invalid string field.
  if (const google::protobuf::LogSilencer silencer;
      !message.ParseFromArray(bytes.data() + payload_size, static_cast<int>(envelope_size))) {
    throw Error("bad_message", "{} bytes are not a Message", envelope_size);
  }
  if (payload_size == 0) return message;
  std::string* field = find_payload_field(message);
  if (field == nullptr) {
    throw Error("bad_message", "payload_size={}, expected 0 for this kind of message",
                payload_size);
  }
  bytes.resize(payload_size);
  *field = std::move(bytes);
  return message;
}

}  // namespace vmesh::link
