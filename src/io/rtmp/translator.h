#pragma once

#include <deque>
#include <nlohmann/json.hpp>
#include <utility>

#include "net/ingest_translator.h"
#include "rtmp/chunk_stream.h"
#include "rtmp/flv_tags.h"
#include "source/normalizer.h"

namespace vmesh::rtmp {

// Presents one RTMP publisher as one native session: the publish command becomes HELLO, media
// becomes FRAMEs, and the end of the connection becomes END.
class Translator : public net::IngestTranslator {
 public:
  explicit Translator(std::uint64_t session_id) : session_id_(session_id) {}

  std::optional<net::FramedMessage> parse_message(std::string_view& input,
                                                  std::string& output) override;
  [[nodiscard]] bool has_yielded() const override { return has_yielded_; }
  void encode_message(std::uint8_t type, std::string_view body, std::string& output) override;
  std::vector<net::FramedMessage> finish_input() override;
  [[nodiscard]] std::string_view get_opening_name() const override { return "publish command"; }

 private:
  enum class Phase : std::uint8_t { kConnecting, kConnected, kAwaitingReady, kStreaming, kEnded };

  void handle_message(const Message& message, std::string& output);
  void handle_command(nlohmann::json values, std::uint32_t stream_id, std::string& output);
  void handle_connect(const nlohmann::json& values, std::string& output);
  void handle_publish(const nlohmann::json& stream_name, std::uint32_t stream_id);
  void queue_frames();
  void end_session();
  void acknowledge_frames(std::uint64_t frame_count, std::string& output);
  void send_status(std::string_view level, std::string_view code, std::string_view description,
                   std::string& output) const;

  std::uint64_t session_id_;
  Phase phase_ = Phase::kConnecting;
  bool has_yielded_ = false;
  std::size_t opening_message_count_ = 0;
  ChunkReader reader_;
  AggregateReader aggregate_;
  FlvReader flv_reader_;
  source::Normalizer normalizer_{source::kRtmpWrapPeriod};
  std::string application_;
  std::uint32_t stream_id_ = 0;
  std::deque<net::FramedMessage> messages_;
  std::uint64_t frame_count_ = 0;

  // Pairs of a frame count and the byte count that may be acknowledged once it is committed.
  std::deque<std::pair<std::uint64_t, std::uint64_t>> pending_acknowledgements_;
  std::uint64_t handled_byte_count_ = 0;  // Excludes an aggregate until its last message.
  std::uint64_t acknowledged_byte_count_ = 0;
  std::uint32_t window_size_ = 2'500'000;
};

}  // namespace vmesh::rtmp
