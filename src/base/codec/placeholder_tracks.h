#pragma once

// What a segment has in place of a track that the input lacks. Media Source Extensions fail if the
// set of tracks changes, and a later session may have the other track.

#include <cstdint>
#include <string>

#include "proto/media.pb.h"

namespace vmesh::codec {

[[nodiscard]] pb::AudioConfig create_placeholder_audio_config();
[[nodiscard]] pb::VideoConfig create_placeholder_video_config();
// Returns a black IDR picture. Those with consecutive indexes may follow each other.
[[nodiscard]] std::string create_placeholder_picture(std::int64_t index);

// False for a placeholder, and for a segment of release 0.2.0 without video.
[[nodiscard]] bool has_input_video(const pb::MediaConfig& config);

}  // namespace vmesh::codec
