#include "source/sps.h"

#include <algorithm>
#include <array>

#include "core/big_endian.h"

namespace vmesh::source {
namespace {

constexpr std::uint32_t kMaxMacroblockIndex = 511;  // 8192 pixels.
constexpr std::array<std::uint32_t, 13> kProfilesWithFormatFields = {
    100, 110, 122, 244, 44, 83, 86, 118, 128, 138, 139, 134, 135};

// Returns the payload of `unit` without its header and emulation prevention bytes.
std::string unescape_payload(std::string_view unit) {
  std::string payload;
  int zero_count = 0;
  for (const char byte : unit.substr(1)) {
    if (zero_count < 2 || byte != 3) payload.push_back(byte);
    zero_count = byte == 0 ? zero_count + 1 : 0;
  }
  return payload;
}

// Reads an unsigned Exp-Golomb code. A signed code has the same length.
std::uint32_t read_code(BitReader& reader, std::string_view field, std::uint32_t maximum = ~0U) {
  unsigned zero_count = 0;
  while (zero_count < 32 && !reader.read_flag()) ++zero_count;
  const std::uint64_t value = (1ULL << zero_count) - 1 + reader.read_bits(zero_count);
  if (value > maximum) {
    throw Error("bad_message", "an H.264 parameter set has {}={}, expected at most {}", field,
                value, maximum);
  }
  return static_cast<std::uint32_t>(value);
}

void skip_scaling_list(BitReader& reader, int size) {
  std::uint32_t scale = 8;
  for (int index = 0; index < size && scale != 0; ++index) {
    const std::uint32_t code = read_code(reader, "delta_scale", 256);
    scale = (code % 2 == 1 ? scale + (code + 1) / 2 : scale - code / 2) % 256;
  }
}

void read_format_fields(BitReader& reader, SequenceParameters& sps) {
  sps.chroma_format = read_code(reader, "chroma_format_idc", 3);
  if (sps.chroma_format == 3) reader.read_flag();  // separate_colour_plane_flag
  sps.luma_extra_bits = read_code(reader, "bit_depth_luma_minus8", 6);
  sps.chroma_extra_bits = read_code(reader, "bit_depth_chroma_minus8", 6);
  reader.read_flag();  // qpprime_y_zero_transform_bypass_flag
  if (!reader.read_flag()) return;
  for (int index = 0; index < (sps.chroma_format == 3 ? 12 : 8); ++index) {
    if (reader.read_flag()) skip_scaling_list(reader, index < 6 ? 16 : 64);
  }
}

void skip_picture_order(BitReader& reader) {
  const std::uint32_t type = read_code(reader, "pic_order_cnt_type", 2);
  if (type == 0) read_code(reader, "log2_max_pic_order_cnt_lsb_minus4");
  if (type != 1) return;
  reader.read_flag();  // delta_pic_order_always_zero_flag
  read_code(reader, "offset_for_non_ref_pic");
  read_code(reader, "offset_for_top_to_bottom_field");
  const std::uint32_t count = read_code(reader, "num_ref_frames_in_pic_order_cnt_cycle", 255);
  for (std::uint32_t index = 0; index < count; ++index) read_code(reader, "offset_for_ref_frame");
}

// Returns `size` without two crop offsets, which count units of `unit_size` pixels.
std::uint32_t apply_cropping(BitReader& reader, std::uint32_t size, std::uint32_t unit_size) {
  for (int side = 0; side < 2; ++side) {
    size -= unit_size * read_code(reader, "frame_crop_offset", size / unit_size - 1);
  }
  return size;
}

void read_size(BitReader& reader, SequenceParameters& sps) {
  sps.width = 16 * (read_code(reader, "pic_width_in_mbs_minus1", kMaxMacroblockIndex) + 1);
  sps.height = 16 * (read_code(reader, "pic_height_in_map_units_minus1", kMaxMacroblockIndex) + 1);
  const std::uint32_t field_count = reader.read_flag() ? 1 : 2;
  sps.height *= field_count;
  if (field_count == 2) reader.read_flag();  // mb_adaptive_frame_field_flag
  reader.read_flag();                        // direct_8x8_inference_flag
  if (!reader.read_flag()) return;
  const bool is_subsampled = sps.chroma_format == 1 || sps.chroma_format == 2;
  sps.width = apply_cropping(reader, sps.width, is_subsampled ? 2 : 1);
  sps.height = apply_cropping(reader, sps.height, field_count * (sps.chroma_format == 1 ? 2 : 1));
}

}  // namespace

SequenceParameters parse_sps(std::string_view unit) {
  const std::string payload = unescape_payload(unit);
  BitReader reader(payload, "the H.264 SPS");
  const std::uint32_t profile = reader.read_bits(8);
  reader.read_bits(16);  // Constraint flags and level.
  read_code(reader, "seq_parameter_set_id", 31);
  SequenceParameters sps{.has_format_fields =
                             std::ranges::count(kProfilesWithFormatFields, profile) != 0};
  if (sps.has_format_fields) read_format_fields(reader, sps);
  read_code(reader, "log2_max_frame_num_minus4");
  skip_picture_order(reader);
  read_code(reader, "max_num_ref_frames");
  reader.read_flag();  // gaps_in_frame_num_value_allowed_flag
  read_size(reader, sps);
  return sps;
}

std::uint32_t parse_pps_id(std::string_view unit) {
  const std::string payload = unescape_payload(unit);
  BitReader reader(payload, "the H.264 PPS");
  return read_code(reader, "pic_parameter_set_id", 255);
}

}  // namespace vmesh::source
