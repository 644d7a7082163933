#pragma once

// The RTMP handshake and chunk stream. Performs no I/O.

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace vmesh::rtmp {

enum MessageType : std::uint8_t {
  kSetChunkSize = 1,
  kAbort = 2,
  kAcknowledgement = 3,
  kUserControl = 4,
  kWindowSize = 5,
  kPeerBandwidth = 6,
  kAudio = 8,
  kVideo = 9,
  kAmf3Command = 17,
  kCommand = 20,
  kAggregate = 22,
};

inline constexpr std::size_t kHandshakeSize = 1536;

struct Message {
  std::uint8_t type = 0;
  std::uint32_t stream_id = 0;
  std::uint32_t timestamp = 0;  // Milliseconds.
  std::string body;
};

// Returns `message` in chunks of the default size.
[[nodiscard]] std::string encode_chunks(const Message& message);

// Reads the messages in an aggregate message, one at a time.
class AggregateReader {
 public:
  explicit AggregateReader(Message aggregate = {}) : aggregate_(std::move(aggregate)) {}

  [[nodiscard]] bool has_message() const { return position_ < aggregate_.body.size(); }
  // Requires has_message(). Throws Error("bad_message").
  [[nodiscard]] Message read_message();

 private:
  Message aggregate_;
  std::size_t position_ = 0;
  std::uint32_t time_offset_ = 0;
};

// The server's side of a connection. Memory grows with the bytes received, not with an announced
// length.
class ChunkReader {
 public:
  // Removes bytes from the front of `input` until a message is complete or `input` is empty, and
  // appends the handshake reply to `output`. Throws Error("bad_message").
  [[nodiscard]] std::optional<Message> read_message(std::string_view& input, std::string& output);

  // Raises the limit of a message from 64 KiB to 4 MiB. Incomplete messages may total twice that.
  void accept_media();

  // The number of received bytes before the first incomplete message.
  [[nodiscard]] std::uint64_t get_complete_byte_count() const { return complete_byte_count_; }

 private:
  struct Stream {
    Message message;
    std::uint32_t length = 0;
    std::uint32_t delta = 0;
    std::string extended_timestamp;  // The field of the last header that had fields, or empty.
  };

  // Moves input to header_, and returns true once that has `size` bytes.
  bool fill_header(std::string_view& input, std::size_t size);
  // Moves at most `max_size` bytes to `output`, and returns their number.
  std::size_t take_bytes(std::string_view& input, std::size_t max_size, std::string& output);
  bool read_handshake(std::string_view& input, std::string& output);
  bool read_header(std::string_view& input);
  // Reads the extended timestamp of a type 3 header of `size` bytes, if the client sends one.
  // Returns false if that needs more input.
  bool read_repeated_timestamp(std::string_view& input, const Stream& stream, std::size_t size);
  void begin_chunk(Stream& stream, unsigned format, std::string_view fields);
  void apply_control_message(const Message& message);

  int handshake_step_ = 0;  // The number of received parts, of C1 and C2.
  std::string header_;
  std::string unread_input_;  // Precedes the input.
  // The specification has type 3 chunks repeat an extended timestamp, but some clients omit it.
  std::optional<bool> repeats_timestamps_;
  std::map<std::uint32_t, Stream> streams_;
  Stream* current_stream_ = nullptr;  // Null between chunks.
  std::size_t chunk_remainder_ = 0;
  std::size_t chunk_size_ = 128;
  std::size_t max_message_size_ = std::size_t{64} << 10;
  std::size_t buffered_size_ = 0;
  std::uint64_t byte_count_ = 0;
  std::uint64_t complete_byte_count_ = 0;
};

}  // namespace vmesh::rtmp
