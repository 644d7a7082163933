#include "rtmp/chunk_stream.h"

#include <algorithm>
#include <array>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <utility>

#include "core/big_endian.h"
#include "core/ingest_protocol.h"

namespace vmesh::rtmp {
namespace {

constexpr char kVersion = 3;
constexpr std::size_t kDefaultChunkSize = 128;
constexpr std::size_t kMaxStreamCount = 32;
constexpr std::uint32_t kExtendedTimestamp = 0xffffff;
constexpr std::array<std::size_t, 4> kFieldSizes = {11, 7, 3, 0};  // By chunk format.

}  // namespace

std::string encode_chunks(const Message& message) {
  const unsigned chunk_stream_id = message.type <= kPeerBandwidth ? 2 : 3;
  const bool is_extended = message.timestamp >= kExtendedTimestamp;
  std::string output;
  append_big_endian(output, chunk_stream_id, 1);
  append_big_endian(output, std::min(message.timestamp, kExtendedTimestamp), 3);
  append_big_endian(output, message.body.size(), 3);
  append_big_endian(output, message.type, 1);
  append_big_endian(output, boost::endian::endian_reverse(message.stream_id), 4);
  for (std::size_t offset = 0;;) {
    if (is_extended) append_big_endian(output, message.timestamp, 4);
    output.append(message.body, offset, kDefaultChunkSize);
    offset += kDefaultChunkSize;
    if (offset >= message.body.size()) return output;
    append_big_endian(output, 0xc0U | chunk_stream_id, 1);
  }
}

// The body is FLV tags, whose first timestamp stands for that of the aggregate.
Message AggregateReader::read_message() {
  ByteReader reader(std::string_view(aggregate_.body).substr(position_),
                    "an RTMP aggregate message");
  const auto type = static_cast<std::uint8_t>(reader.read_integer(1));
  const std::uint32_t size = reader.read_integer(3);
  const std::uint32_t timestamp = std::rotr(reader.read_integer(4), 8);
  reader.read_bytes(3);  // The stream id.
  if (position_ == 0) time_offset_ = aggregate_.timestamp - timestamp;
  const std::string_view body = reader.read_bytes(size);
  if (!reader.get_rest().empty()) reader.read_bytes(4);  // The tag's size.
  position_ = aggregate_.body.size() - reader.get_rest().size();
  return {type, aggregate_.stream_id, timestamp + time_offset_, std::string(body)};
}

void ChunkReader::accept_media() { max_message_size_ = ingest::kMaxFramePayloadSize; }

std::optional<Message> ChunkReader::read_message(std::string_view& input, std::string& output) {
  if (!read_handshake(input, output)) return std::nullopt;
  while (current_stream_ != nullptr || read_header(input)) {
    Stream& stream = *current_stream_;
    const std::size_t size = take_bytes(input, chunk_remainder_, stream.message.body);
    buffered_size_ += size;
    chunk_remainder_ -= size;
    if (buffered_size_ > 2 * max_message_size_) {
      throw Error("bad_message", "incomplete RTMP messages exceed {} bytes", 2 * max_message_size_);
    }
    if (chunk_remainder_ > 0) break;
    current_stream_ = nullptr;
    if (stream.message.body.size() < stream.length) continue;
    Message message{stream.message.type, stream.message.stream_id, stream.message.timestamp,
                    std::exchange(stream.message.body, {})};
    buffered_size_ -= message.body.size();
    if (buffered_size_ == 0) complete_byte_count_ = byte_count_;
    apply_control_message(message);
    return message;
  }
  return std::nullopt;
}

std::size_t ChunkReader::take_bytes(std::string_view& input, std::size_t max_size,
                                    std::string& output) {
  const std::size_t unread_size = std::min(max_size, unread_input_.size());
  const std::string_view bytes = input.substr(0, max_size - unread_size);
  output.append(unread_input_, 0, unread_size).append(bytes);
  unread_input_.erase(0, unread_size);
  input.remove_prefix(bytes.size());
  byte_count_ += unread_size + bytes.size();
  return unread_size + bytes.size();
}

bool ChunkReader::fill_header(std::string_view& input, std::size_t size) {
  if (header_.size() < size) take_bytes(input, size - header_.size(), header_);
  return header_.size() >= size;
}

// S1 has zeros in its version field, which selects the handshake without digests.
bool ChunkReader::read_handshake(std::string_view& input, std::string& output) {
  if (handshake_step_ == 0) {
    if (fill_header(input, 1) && header_[0] != kVersion) {
      throw Error("bad_message", "the RTMP handshake has version={:d}, expected 3",
                  static_cast<std::uint8_t>(header_[0]));
    }
    if (!fill_header(input, 1 + kHandshakeSize)) return false;
    output += kVersion + std::string(kHandshakeSize, '\0') + header_.substr(1);
    header_.clear();
    ++handshake_step_;
  }
  if (handshake_step_ == 1) {
    if (!fill_header(input, kHandshakeSize)) return false;
    header_.clear();
    ++handshake_step_;
  }
  return true;
}

bool ChunkReader::read_header(std::string_view& input) {
  if (!fill_header(input, 1)) return false;
  const auto get_byte = [this](std::size_t index) -> std::uint32_t {
    return static_cast<std::uint8_t>(header_[index]);
  };
  const unsigned format = get_byte(0) >> 6U;
  std::uint32_t id = get_byte(0) & 63U;
  const std::size_t id_size = id < 2 ? id + 2 : 1;
  const std::size_t size = id_size + kFieldSizes.at(format);
  if (!fill_header(input, size)) return false;
  if (id_size > 1) id = 64 + get_byte(1) + (id_size == 3 ? 256 * get_byte(2) : 0);
  Stream& stream = streams_[id];
  if (streams_.size() > kMaxStreamCount) {
    throw Error("bad_message", "the client uses more than {} RTMP chunk streams", kMaxStreamCount);
  }
  if (format == 3) {
    if (!read_repeated_timestamp(input, stream, size)) return false;
  } else {
    if (header_.compare(id_size, 3, "\xff\xff\xff") == 0 && !fill_header(input, size + 4))
      return false;
    stream.extended_timestamp = header_.substr(size);
  }
  begin_chunk(stream, format, std::string_view(header_).substr(id_size));
  header_.clear();
  return true;
}

bool ChunkReader::read_repeated_timestamp(std::string_view& input, const Stream& stream,
                                          std::size_t size) {
  if (stream.extended_timestamp.empty() || repeats_timestamps_ == false) return true;
  if (!fill_header(input, size + 4)) return false;
  if (repeats_timestamps_) return true;
  // Clients repeat the field, or send the message's time.
  const std::string field = header_.substr(size);
  const std::uint32_t time =
      stream.message.timestamp + (stream.message.body.empty() ? stream.delta : 0);
  repeats_timestamps_ = field == stream.extended_timestamp ||
                        ByteReader(field, "an extended timestamp").read_integer(4) == time;
  if (*repeats_timestamps_) return true;
  header_.resize(size);
  unread_input_ = field;
  byte_count_ -= field.size();
  return true;
}

void ChunkReader::begin_chunk(Stream& stream, unsigned format, std::string_view fields) {
  Message& message = stream.message;
  if (format < 3 && !message.body.empty()) {
    throw Error("bad_message", "an RTMP message header interrupts a message at byte {} of {}",
                message.body.size(), stream.length);
  }
  ByteReader reader(fields, "an RTMP chunk header");
  if (format < 3) stream.delta = reader.read_integer(3);
  if (format < 2) {
    stream.length = reader.read_integer(3);
    message.type = static_cast<std::uint8_t>(reader.read_integer(1));
  }
  if (format == 0) message.stream_id = boost::endian::endian_reverse(reader.read_integer(4));
  if (message.body.empty()) {
    if (!reader.get_rest().empty()) stream.delta = reader.read_integer(4);
    message.timestamp = (format == 0 ? 0 : message.timestamp) + stream.delta;
  }
  if (stream.length > max_message_size_) {
    throw Error("bad_message", "an RTMP message has length={}, expected at most {}", stream.length,
                max_message_size_);
  }
  current_stream_ = &stream;
  chunk_remainder_ = std::min(chunk_size_, stream.length - message.body.size());
}

void ChunkReader::apply_control_message(const Message& message) {
  if (message.type != kSetChunkSize && message.type != kAbort) return;
  const std::uint32_t value = ByteReader(message.body, "an RTMP control message").read_integer(4);
  if (message.type == kSetChunkSize) {
    if (value == 0) throw Error("bad_message", "the RTMP chunk size is 0, expected at least 1");
    chunk_size_ = value;
  } else if (const auto entry = streams_.find(value); entry != streams_.end()) {
    buffered_size_ -= entry->second.message.body.size();
    std::string().swap(entry->second.message.body);
  }
}

}  // namespace vmesh::rtmp
