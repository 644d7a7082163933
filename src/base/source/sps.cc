#include "source/sps.h"

#include <algorithm>
#include <array>

#include "codec/display.h"
#include "core/big_endian.h"

namespace vmesh::source {
namespace {

constexpr std::uint32_t kMaxMacroblockIndex = 511;  // 8192 pixels.
constexpr std::array<std::uint32_t, 13> kProfilesWithFormatFields = {
    100, 110, 122, 244, 44, 83, 86, 118, 128, 138, 139, 134, 135};
constexpr std::size_t kMaxSliceHeaderSize = 32;  // Up to pic_order_cnt_lsb.
constexpr std::uint32_t kExtendedAspectRatio = 255;
// Table E-1, by aspect_ratio_idc.
constexpr std::array<std::uint32_t, 17> kSampleAspectWidths = {0,  1,  12, 10, 16,  40, 24, 20, 32,
                                                               80, 18, 15, 64, 160, 4,  3,  2};
constexpr std::array<std::uint32_t, 17> kSampleAspectHeights = {0,  1,  11, 11, 11, 33, 11, 11, 11,
                                                                33, 11, 11, 33, 99, 3,  2,  1};
constexpr std::uint32_t kBaselineProfile = 66;
constexpr std::uint32_t kMaxEstimatedReorderDepth = 5;  // That of a hierarchy of 31 B-frames.
constexpr std::uint32_t kRecoveryPointType = 6;
constexpr std::uint32_t kDisplayOrientationType = 47;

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
    throw Error("bad_message", "an H.264 header has {}={}, expected at most {}", field, value,
                maximum);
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
  if (sps.chroma_format == 3) sps.has_separate_planes = reader.read_flag();
  sps.luma_extra_bits = read_code(reader, "bit_depth_luma_minus8", 6);
  sps.chroma_extra_bits = read_code(reader, "bit_depth_chroma_minus8", 6);
  reader.read_flag();  // qpprime_y_zero_transform_bypass_flag
  if (!reader.read_flag()) return;
  for (int index = 0; index < (sps.chroma_format == 3 ? 12 : 8); ++index) {
    if (reader.read_flag()) skip_scaling_list(reader, index < 6 ? 16 : 64);
  }
}

// Returns pic_order_cnt_type.
std::uint32_t skip_picture_order(BitReader& reader, SequenceParameters& sps) {
  const std::uint32_t type = read_code(reader, "pic_order_cnt_type", 2);
  if (type == 0) {
    sps.order_count_bit_count = read_code(reader, "log2_max_pic_order_cnt_lsb_minus4", 12) + 4;
  }
  if (type != 1) return type;
  reader.read_flag();  // delta_pic_order_always_zero_flag
  read_code(reader, "offset_for_non_ref_pic");
  read_code(reader, "offset_for_top_to_bottom_field");
  const std::uint32_t count = read_code(reader, "num_ref_frames_in_pic_order_cnt_cycle", 255);
  for (std::uint32_t index = 0; index < count; ++index) read_code(reader, "offset_for_ref_frame");
  return type;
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
  sps.is_interlaced = !reader.read_flag();
  const std::uint32_t field_count = sps.is_interlaced ? 2 : 1;
  sps.height *= field_count;
  if (field_count == 2) reader.read_flag();  // mb_adaptive_frame_field_flag
  reader.read_flag();                        // direct_8x8_inference_flag
  if (!reader.read_flag()) return;
  const bool is_subsampled = sps.chroma_format == 1 || sps.chroma_format == 2;
  sps.width = apply_cropping(reader, sps.width, is_subsampled ? 2 : 1);
  sps.height = apply_cropping(reader, sps.height, field_count * (sps.chroma_format == 1 ? 2 : 1));
}

void read_aspect_ratio(BitReader& reader, SequenceParameters& sps) {
  if (!reader.read_flag()) return;
  const std::uint32_t index = reader.read_bits(8);
  if (index == kExtendedAspectRatio) {
    sps.sample_aspect_width = reader.read_bits(16);
    sps.sample_aspect_height = reader.read_bits(16);
  } else if (index < kSampleAspectWidths.size()) {
    sps.sample_aspect_width = kSampleAspectWidths.at(index);
    sps.sample_aspect_height = kSampleAspectHeights.at(index);
  }
}

// Returns false if the parameters are absent.
bool read_hrd_parameters(BitReader& reader, RateLimit& limit) {
  if (!reader.read_flag()) return false;
  const std::uint32_t count = read_code(reader, "cpb_cnt_minus1", 31) + 1;
  const double bitrate_unit = 1U << (6 + reader.read_bits(4));
  const double buffer_unit = 1U << (4 + reader.read_bits(4));
  for (std::uint32_t index = 0; index < count; ++index) {
    const RateLimit entry{bitrate_unit * (read_code(reader, "bit_rate_value_minus1") + 1.0),
                          buffer_unit * (read_code(reader, "cpb_size_value_minus1") + 1.0),
                          reader.read_flag()};
    if (entry.bitrate_bps > limit.bitrate_bps) limit = entry;
  }
  reader.read_bits(20);  // Four lengths.
  return true;
}

// Reads the VUI after its aspect ratio, and sets `limit` from its HRD parameters.
std::optional<std::uint32_t> read_reorder_depth(BitReader& reader, RateLimit& limit) {
  if (reader.read_flag()) reader.read_flag();                                       // Overscan.
  if (reader.read_flag() && (reader.read_bits(5) & 1U) != 0) reader.read_bits(24);  // Colours.
  if (reader.read_flag()) {
    read_code(reader, "chroma_sample_loc_type_top_field");
    read_code(reader, "chroma_sample_loc_type_bottom_field");
  }
  if (reader.read_flag()) {  // Timing.
    for (const unsigned bit_count : {32, 32, 1}) reader.read_bits(bit_count);
  }
  const bool has_nal_parameters = read_hrd_parameters(reader, limit);
  if (read_hrd_parameters(reader, limit) || has_nal_parameters) {
    reader.read_flag();  // low_delay_hrd_flag
  }
  reader.read_flag();                            // pic_struct_present_flag
  if (!reader.read_flag()) return std::nullopt;  // bitstream_restriction_flag
  reader.read_flag();                            // motion_vectors_over_pic_boundaries_flag
  for (int count = 0; count < 4; ++count) read_code(reader, "bitstream_restriction");
  return read_code(reader, "max_num_reorder_frames", 16);
}

// Returns the result of `parse`, or nothing if its input is damaged.
template <typename Parse>
auto try_parse(Parse parse) -> decltype(parse()) {
  try {
    return parse();
  } catch (const Error& error) {
    if (error.get_code() != "bad_message") throw;
    return {};
  }
}

SliceHeader read_slice_header(BitReader& reader) {
  return {.first_macroblock = read_code(reader, "first_mb_in_slice"),
          .is_intra = read_code(reader, "slice_type") % 5 == 2,
          .pps_id = read_code(reader, "pic_parameter_set_id")};
}

// Reads the type or the size of an SEI message.
std::uint32_t read_byte_sum(ByteReader& reader) {
  std::uint32_t sum = 0;
  for (std::uint32_t byte = 255; byte == 255; sum += byte) byte = reader.read_integer(1);
  return sum;
}

pb::Display read_orientation(BitReader& reader) {
  if (reader.read_flag()) return {};  // display_orientation_cancel_flag
  const bool flips_horizontally = reader.read_flag();
  const bool flips_vertically = reader.read_flag();
  const double anticlockwise_degrees = reader.read_bits(16) * 360.0 / 65536;
  return codec::create_orientation(flips_horizontally != flips_vertically,
                                   (flips_vertically ? 180 : 0) - anticlockwise_degrees);
}

}  // namespace

SequenceParameters parse_sps(std::string_view unit) {
  const std::string payload = unescape_payload(unit);
  BitReader reader(payload, "the H.264 SPS");
  const std::uint32_t profile = reader.read_bits(8);
  reader.read_bits(16);  // Constraint flags and level.
  SequenceParameters sps{
      .id = read_code(reader, "seq_parameter_set_id", 31),
      .has_format_fields = std::ranges::count(kProfilesWithFormatFields, profile) != 0};
  if (sps.has_format_fields) read_format_fields(reader, sps);
  sps.frame_number_bit_count = read_code(reader, "log2_max_frame_num_minus4", 12) + 4;
  const bool may_reorder = skip_picture_order(reader, sps) != 2 && profile != kBaselineProfile;
  const std::uint32_t reference_count = read_code(reader, "max_num_ref_frames");
  if (may_reorder) sps.reorder_depth = std::min(reference_count, kMaxEstimatedReorderDepth);
  reader.read_flag();  // gaps_in_frame_num_value_allowed_flag
  read_size(reader, sps);
  if (!reader.read_flag()) return sps;  // vui_parameters_present_flag
  read_aspect_ratio(reader, sps);
  // Some encoders truncate the VUI.
  sps.reorder_depth = try_parse([&] {
                        return read_reorder_depth(reader, sps.rate_limit);
                      }).value_or(sps.reorder_depth);
  return sps;
}

std::optional<SequenceParameters> find_sps(const pb::VideoConfig& video) {
  return try_parse([&]() -> std::optional<SequenceParameters> {
    ByteReader reader(video.avc_decoder_configuration(), "the avcC record");
    reader.read_bytes(6);  // Up to the number of SPSs.
    const std::string_view unit = reader.read_bytes(reader.read_integer(2));
    if (unit.empty()) return std::nullopt;
    return parse_sps(unit);
  });
}

ParameterSetIds parse_pps(std::string_view unit) {
  const std::string payload = unescape_payload(unit);
  BitReader reader(payload, "the H.264 PPS");
  return {read_code(reader, "pic_parameter_set_id", 255),
          read_code(reader, "seq_parameter_set_id", 31)};
}

std::optional<SliceHeader> find_slice_header(std::string_view unit) {
  const std::string payload = unescape_payload(unit.substr(0, kMaxSliceHeaderSize));
  BitReader reader(payload, "an H.264 slice");
  return try_parse([&] { return std::optional(read_slice_header(reader)); });
}

std::optional<Field> find_slice_field(std::string_view unit, const SequenceParameters& sps) {
  if (!sps.is_interlaced) return std::nullopt;
  return find_picture_counters(unit, sps).value_or(PictureCounters()).field;
}

std::optional<PictureCounters> find_picture_counters(std::string_view unit,
                                                     const SequenceParameters& sps) {
  const std::string payload = unescape_payload(unit.substr(0, kMaxSliceHeaderSize));
  BitReader reader(payload, "an H.264 slice");
  return try_parse([&]() -> std::optional<PictureCounters> {
    read_slice_header(reader);
    if (sps.has_separate_planes) reader.read_bits(2);  // colour_plane_id
    PictureCounters counters{.frame_number = reader.read_bits(sps.frame_number_bit_count)};
    if (sps.is_interlaced && reader.read_flag()) {  // field_pic_flag
      counters.field = Field{counters.frame_number, reader.read_flag()};
    }
    if ((static_cast<std::uint8_t>(unit.front()) & 31U) == 5) read_code(reader, "idr_pic_id");
    if (sps.order_count_bit_count > 0) {
      counters.order_count = reader.read_bits(sps.order_count_bit_count);
    }
    return counters;
  });
}

void parse_sei(std::string_view unit, SupplementalInformation& information) {
  const std::string payload = unescape_payload(unit);
  ByteReader messages(payload, "an H.264 SEI");
  const auto read_message = [&] {
    const std::uint32_t type = read_byte_sum(messages);
    BitReader reader(messages.read_bytes(read_byte_sum(messages)), "an H.264 SEI");
    if (type == kRecoveryPointType) {
      information.recovery_frame_count = read_code(reader, "recovery_frame_cnt", 65535);
    }
    if (type == kDisplayOrientationType) information.orientation = read_orientation(reader);
    return true;
  };
  while (messages.get_rest().size() > 1 && try_parse(read_message)) {
  }
}

}  // namespace vmesh::source
