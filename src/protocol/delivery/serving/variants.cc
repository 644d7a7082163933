#include "delivery/serving/variants.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "codec/display.h"
#include "codec/media_config.h"
#include "codec/placeholder_tracks.h"
#include "codec/rendition_format.h"
#include "core/channel.h"
#include "core/rendition_names.h"
#include "source/sps.h"

namespace vmesh::delivery {
namespace {

constexpr std::uint64_t kDefaultSourceBitrateBps = 6'000'000;
constexpr std::uint64_t kBitMicrosecondsPerByteSecond = 8'000'000;
constexpr std::uint32_t kMinDurationUs =
    codec::kMinMeasuredDuration * 1'000'000 / codec::kTicksPerSecond;
constexpr std::uint64_t kContainerBitrateBps = 16'000;
// Silence and a still picture say nothing about what follows, so these apply until more is
// measured.
constexpr std::uint64_t kMinAudioChannelBitrateBps = 64'000;
constexpr double kMinBitsPerPixel = 0.1;
constexpr double kMinFps = 30;
constexpr int kMinSegmentCount = 2;  // They show whether the source's keyframes are aligned.

// Returns null before the first fMP4 segment.
const pb::SegmentMedia* find_last_media(const pb::LiveEdge& live_edge) {
  if (live_edge.window().empty() || !live_edge.window().rbegin()->has_media()) return nullptr;
  return &live_edge.window().rbegin()->media();
}

// Maxima over the playlist's segments of at least kMinDurationUs. The source's bitrate_bps also
// covers the rest of its session.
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
  if (const pb::SegmentMedia* media = find_last_media(live_edge)) {
    peaks.bitrate_bps = std::max(peaks.bitrate_bps, media->input_bitrate().peak_bps());
    peaks.audio_bitrate_bps =
        std::max(peaks.audio_bitrate_bps,
                 kMinAudioChannelBitrateBps * media->config().audio().channel_count());
  }
  return peaks;
}

std::uint64_t estimate_synthetic_source_bitrate(const pb::ChannelConfig& config,
                                                const Peaks& peaks) {
  if (peaks.bitrate_bps > 0) return peaks.bitrate_bps;
  return config.renditions_size() > 1 ? 2 * config.renditions(1).bitrate_bps()
                                      : kDefaultSourceBitrateBps;
}

// BANDWIDTH must also cover the segments that do not exist yet.
std::uint64_t estimate_transcoded_bitrate(const pb::RenditionConfig& rendition,
                                          const Peaks& peaks) {
  constexpr double kPeakRatio =
      codec::kMaxRateRatio + codec::kRateBufferSeconds / kTargetDuration.count();
  const auto video_bps =
      static_cast<std::uint64_t>(kPeakRatio * static_cast<double>(rendition.bitrate_bps()));
  return std::max(peaks.bitrate_bps, video_bps + peaks.audio_bitrate_bps + kContainerBitrateBps);
}

std::uint64_t add_margin(std::uint64_t bitrate_bps) { return bitrate_bps + bitrate_bps / 10; }

// For segments that no rate control of ours bounds: those of the source, and those without video.
std::uint64_t estimate_input_bitrate(const pb::ChannelConfig& config, const pb::SegmentMedia& media,
                                     const Peaks& peaks) {
  const pb::VideoConfig& video = media.config().video();
  std::uint64_t video_bps = media.input_bitrate().declared_video_bps();
  if (video_bps == 0) {
    video_bps = std::llround(kMinBitsPerPixel * video.width() * video.height() *
                             std::max(kMinFps, peaks.fps));
  }
  std::uint64_t bitrate_bps = std::max(add_margin(peaks.bitrate_bps),
                                       video_bps + peaks.audio_bitrate_bps + kContainerBitrateBps);
  if (!codec::has_input_video(media.config())) return bitrate_bps;
  // Players rank variants by BANDWIDTH, and no rendition is a better picture than its source.
  for (LogNumber number = kSourceLog + 1; number < get_log_count(config); ++number) {
    const pb::RenditionConfig& rendition = get_rendition(config, number);
    if (codec::is_upscaled(video, rendition)) continue;
    bitrate_bps =
        std::max(bitrate_bps, add_margin(estimate_transcoded_bitrate(
                                  rendition, {.audio_bitrate_bps = peaks.audio_bitrate_bps})));
  }
  return bitrate_bps;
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
  const pb::SegmentMedia* media = find_last_media(live_edge);
  if (media != nullptr && number + 1 < get_log_count(config)) {
    if (!codec::has_input_video(media->config())) {
      return "the session has no video, so the lowest rendition has the same content";
    }
    if (media->upscaled()) return "the rendition is larger than the input";
    if (auto problem = find_display_problem(media->config().video())) return problem;
  }
  if (number != kSourceLog) return std::nullopt;
  if (auto reason = find_dependent_segment(live_edge)) return reason;
  if (live_edge.window_size() >= kMinSegmentCount) return std::nullopt;
  return "the keyframe interval is unknown before the second segment";
}

bool are_variants_known(const pb::ChannelConfig& config, const pb::LiveEdge& source,
                        bool is_rewind) {
  const int min_count = is_rewind || source.broadcast().ended() ? 1 : kMinSegmentCount;
  return config.codec() != pb::CODEC_H264 || source.window_size() >= min_count;
}

pb::LiveEdge predict_playlist(const pb::ChannelConfig& config, LogNumber number,
                              std::uint32_t generation, const pb::LiveEdge& source) {
  pb::LiveEdge playlist;
  playlist.set_generation(generation);
  if (find_last_media(source) == nullptr) return playlist;
  *playlist.mutable_window() = source.window();
  if (!codec::has_input_video(find_last_media(source)->config())) return playlist;
  const pb::RenditionConfig& rendition = get_rendition(config, number);
  for (pb::SegmentInfo& info : *playlist.mutable_window()) info.clear_size();
  pb::SegmentMedia& media = *playlist.mutable_window()->rbegin()->mutable_media();
  pb::VideoConfig& video = *media.mutable_config()->mutable_video();
  media.clear_input_bitrate();
  media.set_upscaled(codec::is_upscaled(video, rendition));
  video = codec::predict_output(video, rendition, measure_peaks(source).fps);
  return playlist;
}

std::optional<Variant> create_variant(const pb::ChannelConfig& config, LogNumber number,
                                      const pb::LiveEdge& live_edge) {
  if (find_unlisted_reason(config, number, live_edge)) return std::nullopt;
  return describe_variant(config, number, live_edge);
}

Variant describe_variant(const pb::ChannelConfig& config, LogNumber number,
                         const pb::LiveEdge& live_edge) {
  const pb::RenditionConfig& rendition = get_rendition(config, number);
  const pb::SegmentMedia* media = find_last_media(live_edge);
  const Peaks peaks = measure_peaks(live_edge);
  Variant variant{format_rendition_name(config, number, live_edge.generation()),
                  rendition.bitrate_bps(),
                  media != nullptr ? format_attributes(media->config(), peaks) : std::string()};
  if (media != nullptr && (number == kSourceLog || !codec::has_input_video(media->config()))) {
    variant.bandwidth_bps = estimate_input_bitrate(config, *media, peaks);
  } else if (number == kSourceLog) {
    variant.bandwidth_bps = estimate_synthetic_source_bitrate(config, peaks);
  } else if (config.codec() == pb::CODEC_H264) {
    variant.bandwidth_bps = estimate_transcoded_bitrate(rendition, peaks);
  }
  return variant;
}

}  // namespace vmesh::delivery
