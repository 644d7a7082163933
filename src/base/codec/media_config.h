#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "proto/media.pb.h"

namespace vmesh::codec {

inline constexpr std::int64_t kTicksPerSecond = 90'000;
inline constexpr std::int64_t kTicksPerMillisecond = kTicksPerSecond / 1000;
inline constexpr std::uint32_t kMaxPictureSize = 8192;
inline constexpr std::int64_t kMaxPixelCount = std::int64_t{4096} * 2304;
// A longer interval between pictures is a pause of the video, whose end cannot be predicted.
inline constexpr std::int64_t kMaxFrameDuration = kTicksPerSecond / 2;
// With B-frames, the pictures after a pause are decoded before it.
inline constexpr std::int64_t kMaxCompositionOffset = 60 * kTicksPerSecond;

// The VBV of a transcoded rendition, relative to its bitrate. They bound a segment's size.
inline constexpr double kMaxRateRatio = 1.1;
inline constexpr double kRateBufferSeconds = 0.5;
// A shorter segment is mostly its keyframe, and does not count towards a peak bitrate.
inline constexpr std::int64_t kMinMeasuredDuration = kTicksPerSecond;

// Throws Error("bad_message") unless `config` has a track, and each track is within the limits.
void check_media_config(const pb::MediaConfig& config);
void check_video_config(const pb::VideoConfig& video);

// A recovery point in the first frame of a session is its keyframe, as nothing precedes it.
inline void promote_recovery_point(pb::MediaFrame& first_frame) {
  if (first_frame.video().recovery_point()) first_frame.mutable_video()->set_keyframe(true);
}

// The remaining functions require a configuration that passes check_media_config.

// Returns the RFC 6381 list, such as "avc1.64001f,mp4a.40.2".
[[nodiscard]] std::string format_codecs(const pb::MediaConfig& config);

// The name of an initialization segment, "init1-TOKEN.mp4", encodes its whole configuration. Any
// node therefore derives the bytes from the name, and nothing is stored or expires. The "1" is the
// version of create_initialization_segment's output.
[[nodiscard]] std::string format_initialization_name(const pb::MediaConfig& config);
// Returns nullopt unless `name` is a result of format_initialization_name.
[[nodiscard]] std::optional<pb::MediaConfig> parse_initialization_name(std::string_view name);

}  // namespace vmesh::codec
