#include "media/stream_input.h"

extern "C" {
#include <libavutil/error.h>
#include <libavutil/mem.h>
}

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <new>
#include <utility>

namespace vmesh::media {
namespace {

constexpr int kBufferSize = 32 << 10;
constexpr int kIdleTimeoutMs = 100;
constexpr std::size_t kPacketSize = PesTracker::kPacketSize;
// libavformat reads this much of MPEG-TS before it returns a packet.
constexpr std::size_t kProbeSize = 8192;
// The pictures of another program are never asked for.
constexpr std::size_t kMaxSpliceCount = 64;

bool is_idle(int descriptor, int timeout_ms = kIdleTimeoutMs) {
  pollfd request{.fd = descriptor, .events = POLLIN};
  return ::poll(&request, 1, timeout_ms) == 0;
}

}  // namespace

StreamInput::StreamInput(int descriptor, bool is_srt, std::string prefix)
    : descriptor_(descriptor), is_srt_(is_srt), received_(std::move(prefix)) {
  const auto read = [](void* self, std::uint8_t* data, int size) {
    return static_cast<StreamInput*>(self)->read_data({data, static_cast<std::size_t>(size)});
  };
  auto* buffer = static_cast<unsigned char*>(av_malloc(kBufferSize));
  context_ = avio_alloc_context(buffer, kBufferSize, 0, this, read, nullptr, nullptr);
  if (buffer == nullptr || context_ == nullptr) throw std::bad_alloc();
}

StreamInput::~StreamInput() {
  av_free(context_->buffer);
  avio_context_free(&context_);
}

bool StreamInput::resume_reading() {
  context_->eof_reached = 0;
  return std::exchange(is_paused_, false);
}

bool StreamInput::wait_for_data() const {
  return context_->buf_ptr < context_->buf_end || !ready_.empty() || !is_idle(descriptor_);
}

bool StreamInput::take_splice(std::int64_t position) {
  return std::erase_if(splice_positions_, [&](std::int64_t start) { return start <= position; }) >
         0;
}

std::optional<std::string> StreamInput::take_remainder() {
  if (has_reached_table_) return std::move(received_);
  return has_reached_loss_ ? std::optional(std::string()) : std::nullopt;
}

int StreamInput::read_data(std::span<std::uint8_t> output) {
  while (ready_.empty() && !is_paused_) {
    scan_packets();
    if (!ready_.empty() || is_paused_) break;
    if (has_reached_table_) {
      has_ended_ = true;
      break;
    }
    if (is_transport_stream_ && tracker_.can_flush() && is_idle(descriptor_)) {
      begin_pause();
    } else if (!receive_data()) {
      has_ended_ = true;
      break;
    }
  }
  const std::size_t size = std::min(output.size(), ready_.size());
  std::copy_n(ready_.begin(), size, output.begin());
  ready_.erase(0, size);
  total_size_ += size;
  return size == 0 ? AVERROR_EOF : static_cast<int>(size);
}

std::string StreamInput::read_bytes(std::size_t min_size, std::size_t max_size) {
  std::string bytes(max_size, '\0');
  std::size_t size = 0;
  while (size < min_size) {
    const ssize_t count = ::read(descriptor_, &bytes[size], max_size - size);
    if (count < 0 && (errno == EAGAIN || errno == EINTR) && !is_idle(descriptor_, -1)) continue;
    if (count < 0) status_ = AVERROR(errno);
    if (count <= 0) break;
    size += count;
  }
  bytes.resize(size);
  return bytes;
}

bool StreamInput::receive_data() {
  PayloadSize size = 0;
  if (is_srt_) {
    if (has_reached_loss_) return false;
    const std::string header = read_bytes(sizeof(size), sizeof(size));
    if (header.size() < sizeof(size)) return false;
    header.copy(reinterpret_cast<char*>(&size), sizeof(size));
    has_reached_loss_ = size == 0;
  }
  const std::string bytes = is_srt_ ? read_bytes(size, size) : read_bytes(1, kBufferSize);
  received_ += bytes;
  return !bytes.empty();
}

void StreamInput::scan_packets() {
  std::string_view rest = received_;
  bool is_video_paused = false;
  for (; is_transport_stream_ && !rest.empty(); rest.remove_prefix(kPacketSize)) {
    is_transport_stream_ = rest.front() == PesTracker::kSyncByte;
    if (!is_transport_stream_ || rest.size() < kPacketSize) break;
    const std::string_view packet = rest.substr(0, kPacketSize);
    is_video_paused = tracker_.can_flush() && tracker_.shows_video_pause(packet);
    has_reached_table_ = tracker_.replaces_stream(packet);
    if (is_video_paused || has_reached_table_) break;
    tracker_.add_packet(packet);
    const auto position =
        static_cast<std::int64_t>(total_size_ + ready_.size() + received_.size() - rest.size());
    sections_.add_packet(packet, position);
    if (!tracker_.starts_splice()) continue;
    if (splice_positions_.size() == kMaxSpliceCount) splice_positions_.pop_front();
    splice_positions_.push_back(position);
  }
  const std::size_t size = received_.size() - (is_transport_stream_ ? rest.size() : 0);
  ready_.append(received_, 0, size);
  received_.erase(0, size);
  if (is_video_paused) begin_pause();
}

void StreamInput::begin_pause() {
  is_paused_ = true;
  tracker_.flush();
  while (total_size_ + ready_.size() < kProbeSize) {
    ready_ += "\x47\x1f\xff\x10" + std::string(kPacketSize - 4, '\xff');  // A null packet.
  }
}

}  // namespace vmesh::media
