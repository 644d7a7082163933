#include "net/ingest_framing.h"

#include <algorithm>
#include <utility>

#include "core/error.h"

namespace vmesh::net {
namespace {

constexpr std::size_t kLengthSize = 4;
constexpr std::size_t kHeaderSize = kLengthSize + 1;

// Moves bytes from `input` to `buffer`. Returns true once `buffer` has at least `size` bytes.
bool fill_buffer(std::string& buffer, std::size_t size, std::string_view& input) {
  if (buffer.size() >= size) return true;
  const std::size_t count = std::min(size - buffer.size(), input.size());
  buffer.append(input.substr(0, count));
  input.remove_prefix(count);
  return buffer.size() == size;
}

}  // namespace

std::string encode_ingest_message(std::uint8_t type, std::string_view body) {
  std::string message(kLengthSize, '\0');
  message.reserve(kHeaderSize + body.size());
  boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(message.data()),
                               static_cast<std::uint32_t>(body.size() + 1));
  message.push_back(static_cast<char>(type));
  message.append(body);
  return message;
}

std::optional<FramedMessage> IngestParser::parse_message(std::string_view& input) {
  if (!fill_buffer(header_, kLengthSize, input)) return std::nullopt;
  const std::size_t length =
      boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(header_.data()));
  if (length == 0 || length > max_size_) {
    throw Error("bad_message", "native ingest message has length={}, expected 1..{}", length,
                max_size_);
  }
  if (!fill_buffer(header_, kHeaderSize, input) || !fill_buffer(body_, length - 1, input)) {
    return std::nullopt;
  }
  FramedMessage message{static_cast<std::uint8_t>(header_.back()), std::exchange(body_, {})};
  header_.clear();
  max_size_ = kMaxIngestMessageSize;
  return message;
}

}  // namespace vmesh::net
