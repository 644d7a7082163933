#include "source/h264_reader.h"

#include <algorithm>
#include <vector>

#include "core/big_endian.h"
#include "source/sps.h"

namespace vmesh::source {
namespace {

enum UnitType : std::uint8_t {
  kSlice = 1,
  kIdrSlice = 5,
  kSps = 7,
  kPps = 8,
  kDelimiter = 9,
  kFiller = 12
};

constexpr std::string_view kStartCode{"\0\0\1", 3};
constexpr std::size_t kMaxParameterSetSize = 2048;
constexpr std::size_t kMaxPpsCount = 64;
constexpr std::size_t kMaxUnitCount = 4096;

using Units = std::vector<std::string_view>;

unsigned get_type(std::string_view unit) { return static_cast<std::uint8_t>(unit.front()) & 31U; }
bool is_parameter_set(std::string_view unit) {
  return !unit.empty() && (get_type(unit) == kSps || get_type(unit) == kPps);
}

std::string_view remove_trailing_zeros(std::string_view unit) {
  return unit.substr(0, unit.find_last_not_of('\0') + 1);
}

void add_unit(Units& units, std::string_view unit) {
  if (units.size() == kMaxUnitCount) {
    throw Error("bad_message", "an H.264 packet has more than {} NAL units", kMaxUnitCount);
  }
  if (!unit.empty()) units.push_back(unit);
}

Units split_at_start_codes(std::string_view bytes) {
  Units units;
  for (std::size_t start = bytes.find(kStartCode); start != std::string_view::npos;) {
    bytes.remove_prefix(start + kStartCode.size());
    start = bytes.find(kStartCode);
    add_unit(units, remove_trailing_zeros(bytes.substr(0, start)));
  }
  return units;
}

// Some encoders declare NAL lengths, and then send start codes.
Units split_units(std::string_view bytes, std::size_t length_size) {
  if (length_size == 0) return split_at_start_codes(bytes);
  try {
    Units units;
    ByteReader reader(bytes, "an H.264 NAL unit");
    while (!reader.get_rest().empty()) {
      add_unit(units, reader.read_bytes(reader.read_integer(length_size)));
    }
    return units;
  } catch (const Error&) {
    if (bytes.find(kStartCode) > 1) throw;
    return split_at_start_codes(bytes);
  }
}

void append_unit(std::string& output, std::string_view unit, std::size_t length_size) {
  append_big_endian(output, unit.size(), length_size);
  output += unit;
}

}  // namespace

void H264Reader::set_configuration(std::string_view bytes) {
  if (!bytes.starts_with('\1')) {
    for (const std::string_view unit : split_at_start_codes(bytes)) store_parameter_set(unit);
    return;
  }
  ByteReader reader(bytes, "the avcC record");
  reader.read_bytes(4);  // Version, profile, constraint flags and level.
  length_size_ = (reader.read_integer(1) & 3U) + 1;
  for (const std::uint32_t count_mask : {31U, 255U}) {  // The SPS list, then the PPS list.
    for (std::uint32_t count = reader.read_integer(1) & count_mask; count > 0; --count) {
      store_parameter_set(reader.read_bytes(reader.read_integer(2)));
    }
  }
}

std::optional<Picture> H264Reader::read_picture(std::string_view bytes) {
  const Units units = split_units(bytes, length_size_);
  Picture picture{
      .is_idr = std::ranges::any_of(units, [](auto unit) { return get_type(unit) == kIdrSlice; })};
  picture.data.reserve(bytes.size() + units.size());
  bool has_slice = false;
  for (const std::string_view unit : units) {
    const unsigned type = get_type(unit);
    if (type == kDelimiter || type == kFiller) continue;
    if (is_parameter_set(unit) && (!store_parameter_set(unit) || picture.is_idr)) continue;
    has_slice = has_slice || (type >= kSlice && type <= kIdrSlice);
    append_unit(picture.data, unit, 4);
  }
  if (!has_slice) return std::nullopt;
  if (picture.is_idr) picture.config = create_config();
  return picture;
}

bool H264Reader::store_parameter_set(std::string_view unit) {
  unit = remove_trailing_zeros(unit);
  if (!is_parameter_set(unit)) return false;
  if (unit.size() > kMaxParameterSetSize) {
    throw Error("bad_message", "an H.264 parameter set has {} bytes, expected at most {}",
                unit.size(), kMaxParameterSetSize);
  }
  std::string& stored = get_type(unit) == kSps ? sps_ : pps_by_id_[parse_pps_id(unit)];
  if (pps_by_id_.size() > kMaxPpsCount) {
    throw Error("bad_message", "the H.264 stream has more than {} PPS ids", kMaxPpsCount);
  }
  if (stored == unit) return false;
  stored = unit;
  return true;
}

std::optional<pb::VideoConfig> H264Reader::create_config() const {
  if (sps_.empty() || pps_by_id_.empty()) return std::nullopt;
  const SequenceParameters sps = parse_sps(sps_);
  std::string record = '\1' + sps_.substr(1, 3) + "\xff\xe1";  // 4-byte lengths, and one SPS.
  append_unit(record, sps_, 2);
  append_big_endian(record, pps_by_id_.size(), 1);
  for (const auto& [id, pps] : pps_by_id_) append_unit(record, pps, 2);
  if (sps.has_format_fields) {
    for (const std::uint32_t byte : {0xfcU | sps.chroma_format, 0xf8U | sps.luma_extra_bits,
                                     0xf8U | sps.chroma_extra_bits, 0U}) {
      append_big_endian(record, byte, 1);
    }
  }
  pb::VideoConfig config;
  config.set_avc_decoder_configuration(std::move(record));
  config.set_width(sps.width);
  config.set_height(sps.height);
  return config;
}

}  // namespace vmesh::source
