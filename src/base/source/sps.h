#pragma once

// H.264 syntax (ITU-T H.264, 7.3.2 and D.1). Each `unit` is one NAL unit with its header.
// Functions throw Error("bad_message").

#include <cstdint>
#include <optional>
#include <string_view>

#include "proto/media.pb.h"

namespace vmesh::source {

// An encoder's leaky bucket.
struct RateLimit {
  double bitrate_bps = 0;  // 0 if unknown.
  double buffer_bits = 0;
  bool is_constant = false;
};

struct SequenceParameters {
  std::uint32_t id = 0;
  std::uint32_t width = 0;  // After cropping.
  std::uint32_t height = 0;
  bool has_format_fields = false;  // The profile, High or above, codes the four fields below.
  std::uint32_t chroma_format = 1;
  bool has_separate_planes = false;
  std::uint32_t luma_extra_bits = 0;  // The bit depth minus 8.
  std::uint32_t chroma_extra_bits = 0;
  std::uint32_t frame_number_bit_count = 0;
  // Of pic_order_cnt_lsb. 0 if slices have none.
  std::uint32_t order_count_bit_count = 0;
  bool is_interlaced = false;             // Pictures may be fields, or have field macroblocks.
  std::uint32_t sample_aspect_width = 0;  // 0 if unspecified.
  std::uint32_t sample_aspect_height = 0;
  // max_num_reorder_frames. If the SPS omits it, an estimate from the number of reference frames.
  std::uint32_t reorder_depth = 0;
  RateLimit rate_limit;  // The highest of the HRD parameters.
};

struct ParameterSetIds {
  std::uint32_t pps_id = 0;
  std::uint32_t sps_id = 0;
};

// A picture that is one field.
struct Field {
  std::uint32_t frame_number = 0;
  bool is_bottom = false;
  bool operator==(const Field&) const = default;
};

struct SliceHeader {
  std::uint32_t first_macroblock = 0;
  bool is_intra = false;
  std::uint32_t pps_id = 0;
};

// frame_num and pic_order_cnt_lsb, which wrap at the SPS's bit counts.
struct PictureCounters {
  std::uint32_t frame_number = 0;
  std::uint32_t order_count = 0;
  std::optional<Field> field;
};

struct SupplementalInformation {
  std::optional<std::uint32_t> recovery_frame_count;  // Set by a recovery point.
  std::optional<pb::Display> orientation;
};

[[nodiscard]] SequenceParameters parse_sps(std::string_view unit);
// Returns nothing unless the avcC record of `video` starts with a valid SPS.
[[nodiscard]] std::optional<SequenceParameters> find_sps(const pb::VideoConfig& video);
[[nodiscard]] ParameterSetIds parse_pps(std::string_view unit);
// These three return nothing for a damaged slice, which the decoder conceals.
[[nodiscard]] std::optional<SliceHeader> find_slice_header(std::string_view unit);
[[nodiscard]] std::optional<PictureCounters> find_picture_counters(std::string_view unit,
                                                                   const SequenceParameters& sps);
[[nodiscard]] std::optional<Field> find_slice_field(std::string_view unit,
                                                    const SequenceParameters& sps);
// Adds the messages of `unit` to `information`, up to the first damaged one. Throws
// Error("unsupported_codec") for a rotation that is not a multiple of 90 degrees.
void parse_sei(std::string_view unit, SupplementalInformation& information);

}  // namespace vmesh::source
