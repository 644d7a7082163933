#include "delivery/variants.h"

#include <fmt/core.h>

#include <algorithm>

#include "codec/media_config.h"
#include "core/channel.h"

namespace vmesh::delivery {
namespace {

constexpr std::uint64_t kDefaultSourceBitrateBps = 6'000'000;
constexpr std::uint64_t kBitMicrosecondsPerByteSecond = 8'000'000;
constexpr std::uint32_t kMinDurationUs = 1'000'000;  // A partial GOP is mostly its keyframe.

// Maxima over the playlist's segments of at least kMinDurationUs.
struct Peaks {
  std::uint64_t bitrate_bps = 0;
  std::uint64_t audio_bitrate_bps = 0;
  double fps = 0;
};

Peaks measure_peaks(const pb::LiveEdge& live_edge) {
  Peaks peaks;
  for (const pb::SegmentInfo& info : live_edge.window()) {
    if (info.duration_us() < kMinDurationUs) continue;
    const auto get_bitrate = [&](std::uint64_t size) {
      return size * kBitMicrosecondsPerByteSecond / info.duration_us();
    };
    peaks = {std::max(peaks.bitrate_bps, get_bitrate(info.size())),
             std::max(peaks.audio_bitrate_bps, get_bitrate(info.media().audio_byte_count())),
             std::max(peaks.fps, info.media().video_frame_count() * 1e6 / info.duration_us())};
  }
  return peaks;
}

std::uint64_t estimate_source_bitrate(const pb::ChannelConfig& config, const Peaks& peaks) {
  if (peaks.bitrate_bps > 0) return peaks.bitrate_bps;
  return config.renditions_size() > 1 ? 2 * config.renditions(1).bitrate_bps()
                                      : kDefaultSourceBitrateBps;
}

// BANDWIDTH must also cover the segments that do not exist yet.
std::uint64_t estimate_transcoded_bitrate(const pb::RenditionConfig& rendition,
                                          const Peaks& peaks) {
  constexpr double kPeakRatio =
      codec::kMaxRateRatio + codec::kRateBufferSeconds / kTargetDuration.count();
  constexpr std::uint64_t kContainerBitrateBps = 16'000;
  const auto video_bps =
      static_cast<std::uint64_t>(kPeakRatio * static_cast<double>(rendition.bitrate_bps()));
  return std::max(peaks.bitrate_bps, video_bps + peaks.audio_bitrate_bps + kContainerBitrateBps);
}

// Returns null before the first fMP4 segment.
const pb::MediaConfig* find_media_config(const pb::LiveEdge& live_edge) {
  if (live_edge.window().empty() || !live_edge.window().rbegin()->has_media()) return nullptr;
  return &live_edge.window().rbegin()->media().config();
}

std::string format_attributes(const pb::MediaConfig& media, const Peaks& peaks) {
  std::string text = fmt::format(",CODECS=\"{}\"", codec::format_codecs(media));
  if (!media.has_video()) return text;
  text += fmt::format(",RESOLUTION={}x{}", media.video().width(), media.video().height());
  if (peaks.fps > 0) text += fmt::format(",FRAME-RATE={:.3f}", peaks.fps);
  return text;
}

}  // namespace

std::optional<std::string> find_unlisted_reason(const pb::ChannelConfig& config, LogNumber number,
                                                const pb::LiveEdge& live_edge) {
  if (config.codec() != pb::CODEC_H264) return std::nullopt;
  const pb::MediaConfig* media = find_media_config(live_edge);
  if (media != nullptr && !media->has_video() && number + 1 < get_log_count(config)) {
    return "the session has no video, so the lowest rendition has the same content";
  }
  if (number != kSourceLog) return std::nullopt;
  for (const pb::SegmentInfo& info : live_edge.window()) {
    if (info.media().independent()) continue;
    return fmt::format(
        "segment {} does not start with a keyframe; set the encoder's keyframe interval to 2 s",
        info.sequence());
  }
  if (live_edge.window_size() >= 2) return std::nullopt;
  return "the keyframe interval is unknown before the second segment";
}

std::optional<Variant> create_variant(const pb::ChannelConfig& config, LogNumber number,
                                      const pb::LiveEdge& live_edge) {
  if (find_unlisted_reason(config, number, live_edge)) return std::nullopt;
  const pb::RenditionConfig& rendition = get_rendition(config, number);
  const pb::MediaConfig* media = find_media_config(live_edge);
  const Peaks peaks = measure_peaks(live_edge);
  Variant variant{format_rendition_name(rendition.name(), live_edge.generation()),
                  rendition.bitrate_bps(),
                  media != nullptr ? format_attributes(*media, peaks) : std::string()};
  if (number == kSourceLog || (media != nullptr && !media->has_video())) {
    variant.bandwidth_bps = estimate_source_bitrate(config, peaks);
    if (media != nullptr) variant.bandwidth_bps += variant.bandwidth_bps / 10;  // Later peaks.
  } else if (config.codec() == pb::CODEC_H264) {
    variant.bandwidth_bps = estimate_transcoded_bitrate(rendition, peaks);
  }
  return variant;
}

}  // namespace vmesh::delivery
