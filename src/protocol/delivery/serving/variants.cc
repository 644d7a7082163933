#include "delivery/serving/variants.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "codec/display.h"
#include "codec/media_config.h"
#include "codec/placeholder_tracks.h"
#include "core/channel.h"
#include "core/rendition_names.h"
#include "source/sps.h"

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
  const codec::DisplaySize size = codec::get_display_size(media.video());
  text += fmt::format(",RESOLUTION={}x{}", std::lround(size.width), std::lround(size.height));
  if (peaks.fps > 0) text += fmt::format(",FRAME-RATE={:.3f}", peaks.fps);
  return text;
}

// Returns what browsers would show wrongly, and a transcoded rendition corrects.
std::optional<std::string> find_display_problem(const pb::VideoConfig& video) {
  if (!codec::is_upright(video.display())) {
    return "the input is rotated or mirrored, which players apply only to their first variant";
  }
  const std::optional<source::SequenceParameters> sps = source::find_sps(video);
  if (!sps || !sps->is_interlaced) return std::nullopt;
  return "the input is interlaced, and browsers do not deinterlace";
}

std::optional<std::string> find_dependent_segment(const pb::LiveEdge& live_edge) {
  for (const pb::SegmentInfo& info : live_edge.window()) {
    if (info.media().independent()) continue;
    if (info.media().video_frame_count() == 0) {
      return fmt::format("segment {} has no picture, since the video paused", info.sequence());
    }
    return fmt::format(
        "segment {} does not start with a keyframe; set the encoder's keyframe interval to 2 s, "
        "with closed GOPs and without intra refresh",
        info.sequence());
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_unlisted_reason(const pb::ChannelConfig& config, LogNumber number,
                                                const pb::LiveEdge& live_edge) {
  if (config.codec() != pb::CODEC_H264) return std::nullopt;
  const pb::MediaConfig* media = find_media_config(live_edge);
  if (media != nullptr && number + 1 < get_log_count(config)) {
    if (!codec::has_input_video(*media)) {
      return "the session has no video, so the lowest rendition has the same content";
    }
    if (live_edge.window().rbegin()->media().upscaled()) {
      return "the rendition is larger than the input";
    }
    if (auto problem = find_display_problem(media->video())) return problem;
  }
  if (number != kSourceLog) return std::nullopt;
  if (auto reason = find_dependent_segment(live_edge)) return reason;
  if (live_edge.window_size() >= 2) return std::nullopt;
  return "the keyframe interval is unknown before the second segment";
}

std::optional<Variant> create_variant(const pb::ChannelConfig& config, LogNumber number,
                                      const pb::LiveEdge& live_edge) {
  if (find_unlisted_reason(config, number, live_edge)) return std::nullopt;
  const pb::RenditionConfig& rendition = get_rendition(config, number);
  const pb::MediaConfig* media = find_media_config(live_edge);
  const Peaks peaks = measure_peaks(live_edge);
  Variant variant{format_rendition_name(config, number, live_edge.generation()),
                  rendition.bitrate_bps(),
                  media != nullptr ? format_attributes(*media, peaks) : std::string()};
  if (number == kSourceLog || (media != nullptr && !codec::has_input_video(*media))) {
    variant.bandwidth_bps = estimate_source_bitrate(config, peaks);
    if (media != nullptr) variant.bandwidth_bps += variant.bandwidth_bps / 10;  // Later peaks.
  } else if (config.codec() == pb::CODEC_H264) {
    variant.bandwidth_bps = estimate_transcoded_bitrate(rendition, peaks);
  }
  return variant;
}

}  // namespace vmesh::delivery
