#include "source/declared_bitrate.h"

#include <charconv>

#include "source/sps.h"

namespace vmesh::source {
namespace {

constexpr std::size_t kMaxSettingsOffset = 4096;  // The SEI message precedes the slices.
constexpr double kMaxBitrateBps = 1e9;

// Returns 0 unless `settings` has a number after `key`.
double parse_setting(std::string_view settings, std::string_view key) {
  std::uint32_t value = 0;
  if (const std::size_t offset = settings.find(key); offset != std::string_view::npos) {
    std::from_chars(settings.begin() + offset + key.size(), settings.end(), value);
  }
  return value;
}

RateLimit parse_x264_settings(std::string_view keyframe) {
  const std::string_view settings = keyframe.substr(0, kMaxSettingsOffset);
  return {.bitrate_bps = 1000 * parse_setting(settings, " vbv_maxrate="),
          .buffer_bits = 1000 * parse_setting(settings, " vbv_bufsize="),
          .is_constant = parse_setting(settings, " filler=") != 0};
}

}  // namespace

std::optional<std::uint64_t> find_declared_bitrate(const pb::VideoConfig& video,
                                                   std::string_view keyframe, double duration_s) {
  RateLimit limit = find_sps(video).value_or(SequenceParameters()).rate_limit;
  if (limit.bitrate_bps == 0) limit = parse_x264_settings(keyframe);
  // A still picture leaves the buffer unused, unless the encoder pads its output.
  const double bitrate_bps =
      limit.bitrate_bps + (limit.is_constant ? 0 : limit.buffer_bits / duration_s);
  if (limit.bitrate_bps == 0 || bitrate_bps > kMaxBitrateBps) return std::nullopt;
  return static_cast<std::uint64_t>(bitrate_bps);
}

}  // namespace vmesh::source
