#include "media/pes_tracker.h"

#include <cstdlib>

#include "codec/media_config.h"

// ITU-T H.222.0, 2.4.3.
namespace vmesh::media {
namespace {

constexpr std::int64_t kMinPauseDuration = codec::kTicksPerSecond / 4;
constexpr std::string_view kStartCode{"\0\0\1", 3};
constexpr std::size_t kTimeEnd = 14;  // In a PES header with a PTS.

std::uint64_t get_byte(std::string_view bytes, std::size_t index) {
  return static_cast<std::uint8_t>(bytes[index]);
}

struct TransportPacket {
  explicit TransportPacket(std::string_view bytes)
      : pid((get_byte(bytes, 1) & 31U) << 8U | get_byte(bytes, 2)) {
    const bool has_adaptation = (get_byte(bytes, 3) & 0x20U) != 0;
    const std::size_t offset = has_adaptation ? 5 + get_byte(bytes, 4) : 4;
    has_payload = (get_byte(bytes, 3) & 0x10U) != 0 && offset < bytes.size();
    if (!has_payload) return;
    // An adaptation field without flags is only padding, and any other padding is 0xff.
    is_padded = has_adaptation &&
                (offset == 5 || get_byte(bytes, 5) == 0 || get_byte(bytes, offset - 1) == 0xff);
    const std::string_view header = bytes.substr(offset);
    if ((get_byte(bytes, 1) & 0x40U) == 0 || header.size() < kTimeEnd ||
        !header.starts_with(kStartCode)) {
      return;
    }
    starts_video = (get_byte(header, 3) & 0xf0U) == 0xe0;
    starts_audio = (get_byte(header, 3) & 0xe0U) == 0xc0;
    if (!starts_audio || (get_byte(header, 7) & 0x80U) == 0) return;
    // Bits 29 to 7 of the PTS suffice to compare nearby times.
    audio_time = get_byte(header, 10) << 22U | (get_byte(header, 11) >> 1U) << 15U |
                 get_byte(header, 12) << 7U;
  }

  unsigned pid;
  bool has_payload = false;
  bool is_padded = false;
  bool starts_video = false;
  bool starts_audio = false;
  std::optional<std::int64_t> audio_time;
};

}  // namespace

void PesTracker::add_packet(std::string_view packet) {
  const TransportPacket parsed(packet);
  if (parsed.starts_video) video_pids_.insert(parsed.pid);
  if (parsed.starts_video || parsed.starts_audio) media_pids_.insert(parsed.pid);
  if (!parsed.has_payload || !media_pids_.contains(parsed.pid)) return;
  if (parsed.is_padded) {
    incomplete_pids_.erase(parsed.pid);
  } else {
    incomplete_pids_.insert(parsed.pid);
  }
  if (video_pids_.contains(parsed.pid)) {
    has_video_ = true;
    audio_time_.reset();
  } else if (!audio_time_) {
    audio_time_ = parsed.audio_time;
  }
}

bool PesTracker::shows_video_pause(std::string_view packet) const {
  const std::optional<std::int64_t> time = TransportPacket(packet).audio_time;
  return time && audio_time_ && std::abs(*time - *audio_time_) >= kMinPauseDuration;
}

}  // namespace vmesh::media
