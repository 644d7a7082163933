#pragma once

// Writes fragmented MP4 (ISO/IEC 14496-12) with an H.264 track, an AAC track or both.

#include <cstdint>
#include <string>

#include "proto/transcode.pb.h"

namespace vmesh::codec {

// Requires that `config` passes check_media_config. The result is served as immutable: a change of
// its bytes needs a new version in format_initialization_name.
[[nodiscard]] std::string create_initialization_segment(const pb::MediaConfig& config);

// Returns a moof box and the header of an mdat box, whose content must be the video samples and
// then the audio samples. A table without samples is left out. `index` rises along a rendition.
[[nodiscard]] std::string create_fragment_header(std::uint64_t index, const pb::SampleTable& video,
                                                 const pb::SampleTable& audio);

// Returns an emsg box, which precedes the moof box of a fragment.
[[nodiscard]] std::string create_event_message(const pb::TimedMetadata& metadata);

// Returns the nearest duration that a sample can have.
[[nodiscard]] std::uint32_t clamp_duration(std::int64_t duration);
// Sets the previous sample's duration from `time`, which is raised to exceed that sample's.
void add_sample(pb::SampleTable& table, std::int64_t time, std::size_t size,
                std::uint32_t duration);
// Maps the decoding times of `video`, which must have a sample, linearly onto the interval from
// `start_time` to `end_time`. Presentation times do not change.
void fit_decoding_times(pb::SampleTable& video, std::int64_t start_time, std::int64_t end_time);
[[nodiscard]] std::uint32_t get_total_size(const pb::SampleTable& table);

}  // namespace vmesh::codec
