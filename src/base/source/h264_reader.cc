#include "source/h264_reader.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "codec/media_config.h"
#include "core/big_endian.h"

namespace vmesh::source {
namespace {

enum UnitType : std::uint8_t {
  kSlice = 1,
  kIdrSlice = 5,
  kSei = 6,
  kSps = 7,
  kPps = 8,
  kDelimiter = 9,
  kFiller = 12
};

constexpr std::string_view kStartCode{"\0\0\1", 3};
constexpr std::size_t kMaxParameterSetSize = 2048;
constexpr std::size_t kMaxPpsCount = 64;
constexpr std::size_t kMaxUnitCount = 4096;
constexpr std::size_t kMaxPrefixSize = 65536;
constexpr std::size_t kMaxPrefixCount = 256;

using Units = std::vector<std::string_view>;

unsigned get_type(std::string_view unit) { return static_cast<std::uint8_t>(unit.front()) & 31U; }
bool is_slice(std::string_view unit) {
  return get_type(unit) >= kSlice && get_type(unit) <= kIdrSlice;
}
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

// `unit` has a start code at `offset`. That is an unescaped payload in an SEI unit that continues.
bool has_embedded_units(std::string_view unit, std::size_t offset) {
  return get_type(unit) != kSei || remove_trailing_zeros(unit.substr(0, offset)).ends_with('\x80');
}

// Some encoders declare NAL lengths, and then send start codes, or replace only the first one.
Units split_units(std::string_view bytes, std::size_t length_size) {
  if (length_size == 0) return split_at_start_codes(bytes);
  try {
    Units units;
    ByteReader reader(bytes, "an H.264 NAL unit");
    while (!reader.get_rest().empty()) {
      const std::string_view unit = reader.read_bytes(reader.read_integer(length_size));
      const std::size_t end = unit.find(kStartCode);
      if (end == std::string_view::npos || !has_embedded_units(unit, end)) {
        add_unit(units, unit);
        continue;
      }
      add_unit(units, remove_trailing_zeros(unit.substr(0, end)));
      for (const std::string_view next : split_at_start_codes(unit)) add_unit(units, next);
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

std::string join_units(const Units& units, std::size_t length_size = 4) {
  std::string bytes;
  for (const std::string_view unit : units) append_unit(bytes, unit, length_size);
  return bytes;
}

// `parameter_sets` is an SPS, then its PPSs.
pb::VideoConfig create_config(const Units& parameter_sets) {
  const std::string_view sps_unit = parameter_sets.front();
  const SequenceParameters sps = parse_sps(sps_unit);
  // 4-byte lengths, and one SPS.
  std::string record = '\1' + std::string(sps_unit.substr(1, 3)) + "\xff\xe1";
  append_unit(record, sps_unit, 2);
  append_big_endian(record, parameter_sets.size() - 1, 1);
  record += join_units({parameter_sets.begin() + 1, parameter_sets.end()}, 2);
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

}  // namespace

bool has_predicted_slice(std::string_view data) {
  return std::ranges::any_of(split_units(data, 4), [](std::string_view unit) {
    return is_slice(unit) &&
           !find_slice_header(unit).value_or(SliceHeader{.is_intra = true}).is_intra;
  });
}

void H264Reader::mark_loss() {
  follows_loss_ = true;
  remaining_recovery_count_ = 0;
  last_slice_macroblock_.reset();
}

void H264Reader::set_configuration(std::string_view bytes) {
  const auto add_parameter_set = [this](std::string_view unit) {
    if (store_parameter_set(unit)) extend_prefix({unit});
  };
  if (!bytes.starts_with('\1')) {
    for (const std::string_view unit : split_at_start_codes(bytes)) add_parameter_set(unit);
    return;
  }
  ByteReader reader(bytes, "the avcC record");
  reader.read_bytes(4);  // Version, profile, constraint flags and level.
  length_size_ = (reader.read_integer(1) & 3U) + 1;
  for (const std::uint32_t count_mask : {31U, 255U}) {  // The SPS list, then the PPS list.
    for (std::uint32_t count = reader.read_integer(1) & count_mask; count > 0; --count) {
      add_parameter_set(reader.read_bytes(reader.read_integer(2)));
    }
  }
}

std::optional<Picture> H264Reader::read_picture(std::string_view bytes) {
  Units units;
  for (const std::string_view unit : split_units(bytes, length_size_)) {
    if (get_type(unit) == kDelimiter || get_type(unit) == kFiller) continue;
    if (!is_parameter_set(unit) || store_parameter_set(unit)) units.push_back(unit);
  }
  Units slices;
  std::ranges::copy_if(units, std::back_inserter(slices), is_slice);
  if (slices.empty()) {
    extend_prefix(units);
    return std::nullopt;
  }
  const std::vector<std::string> prefix = std::exchange(prefix_, {});
  prefix_size_ = 0;
  units.insert(units.begin(), prefix.begin(), prefix.end());
  const bool changes_sets = !active_sps_.empty() && std::ranges::any_of(units, is_parameter_set);
  const auto find_macroblock = [](std::string_view slice) {
    return find_slice_header(slice).value_or(SliceHeader()).first_macroblock;
  };
  if (const auto previous = std::exchange(last_slice_macroblock_, find_macroblock(slices.back()));
      previous && find_macroblock(slices.front()) > *previous) {
    has_changed_sets_ |= changes_sets;
    return Picture{.data = join_units(units), .is_continuation = true};
  }
  SupplementalInformation information;
  for (const std::string_view unit : units) {
    if (get_type(unit) == kSei) parse_sei(unit, information);
  }
  const bool is_idr = get_type(slices.front()) == kIdrSlice;
  if (is_idr) remaining_recovery_count_ = 0;
  const bool is_recovery_point = accept_recovery_point(information.recovery_frame_count);
  Picture picture{.is_idr = is_idr};
  if (const Units sets = list_parameter_sets(slices.front()); !sets.empty()) {
    const SequenceParameters sps = parse_sps(sets.front());
    update_counters(slices.front(), sps, is_idr || is_recovery_point, picture);
    picture.field = find_slice_field(slices.front(), sps);
    if (picture.field != find_slice_field(slices.back(), sps)) picture.field.reset();
    if (is_idr || is_recovery_point) {
      picture.config = create_config(sets);
      picture.is_keyframe = std::exchange(active_sps_, sets.front()) != sets.front() || is_idr;
      picture.is_keyframe |= std::exchange(follows_loss_, false);
      if (picture.is_keyframe) codec::check_video_config(*picture.config);
      std::erase_if(units, is_parameter_set);
      // A decoder does not return from in-band sets to those of an unchanged configuration.
      if (!picture.is_keyframe || has_changed_sets_)
        units.insert(units.begin(), sets.begin(), sets.end());
    }
  }
  has_changed_sets_ = !picture.is_keyframe && (has_changed_sets_ || changes_sets);
  if (picture.is_keyframe || information.orientation) orientation_ = information.orientation;
  picture.orientation = orientation_;
  picture.data = join_units(units);
  return picture;
}

void H264Reader::extend_prefix(const Units& units) {
  for (const std::string_view unit : units) {
    if (get_type(unit) != kSei && !is_parameter_set(unit)) continue;
    if (prefix_.size() == kMaxPrefixCount || prefix_size_ + unit.size() > kMaxPrefixSize) continue;
    prefix_size_ += prefix_.emplace_back(unit).size();
  }
}

// Skips a recovery point that precedes the end of the previous one's recovery.
bool H264Reader::accept_recovery_point(std::optional<std::uint32_t> recovery_frame_count) {
  if (remaining_recovery_count_ > 0) --remaining_recovery_count_;
  if (!recovery_frame_count || remaining_recovery_count_ > 0) return false;
  remaining_recovery_count_ = *recovery_frame_count;
  return true;
}

// ITU-T H.264, 7.4.3 and 8.2.1.1.
void H264Reader::update_counters(std::string_view slice, const SequenceParameters& sps,
                                 bool is_random_access_point, Picture& picture) {
  const std::optional<PictureCounters> counters = find_picture_counters(slice, sps);
  if (!counters) return;
  const std::uint32_t frame_step =
      (counters->frame_number - reference_frame_number_) % (1U << sps.frame_number_bit_count);
  const std::uint32_t order_period = 1U << sps.order_count_bit_count;
  const std::uint32_t order_step = (counters->order_count - max_order_count_) % order_period;
  const bool is_presented_last =
      sps.order_count_bit_count == 0 || (order_step > 0 && order_step <= order_period / 2);
  const bool is_reference = (static_cast<std::uint8_t>(slice.front()) & 0x60U) != 0;
  if (is_reference) reference_frame_number_ = counters->frame_number;
  if (is_presented_last || is_random_access_point) max_order_count_ = counters->order_count;
  // A congested sender drops B-frames, of which one may be a reference that no later GOP uses. Two
  // fields share a frame_num.
  const bool has_all_anchors =
      frame_step == 1 || (frame_step == 0 && counters->field) ||
      (frame_step == 2 && is_presented_last && reference_tracker_.may_lack_reference_b_frame());
  reference_tracker_.add_picture(*counters, order_period,
                                 is_presented_last || is_random_access_point, is_reference);
  if (is_random_access_point) {
    const bool is_intra = find_slice_header(slice).value_or(SliceHeader()).is_intra;
    // Intra refresh repairs a loss by itself.
    picture.skips_frame_numbers = is_intra && !has_all_anchors;
    const PictureCounters previous = std::exchange(random_access_counters_, *counters);
    if (previous.frame_number == counters->frame_number &&
        previous.order_count == counters->order_count && is_intra) {
      return;
    }
  }
  picture.continues_counters = frame_step == 1 && is_presented_last;
}

bool H264Reader::store_parameter_set(std::string_view unit) {
  unit = remove_trailing_zeros(unit);
  if (!is_parameter_set(unit)) return false;
  if (unit.size() > kMaxParameterSetSize) {
    throw Error("bad_message", "an H.264 parameter set has {} bytes, expected at most {}",
                unit.size(), kMaxParameterSetSize);
  }
  if (get_type(unit) == kSps) return std::exchange(sps_by_id_[parse_sps(unit).id], unit) != unit;
  const ParameterSetIds ids = parse_pps(unit);
  ParameterSet& pps = pps_by_id_[ids.pps_id];
  if (pps_by_id_.size() > kMaxPpsCount) {
    throw Error("bad_message", "the H.264 stream has more than {} PPS ids", kMaxPpsCount);
  }
  pps.sps_id = ids.sps_id;
  return std::exchange(pps.unit, unit) != unit;
}

Units H264Reader::list_parameter_sets(std::string_view slice) const {
  const std::optional<SliceHeader> header = find_slice_header(slice);
  if (!header || !pps_by_id_.contains(header->pps_id)) return {};
  const auto sps = sps_by_id_.find(pps_by_id_.at(header->pps_id).sps_id);
  if (sps == sps_by_id_.end()) return {};
  Units sets = {sps->second};
  for (const auto& [id, pps] : pps_by_id_) {
    if (pps.sps_id == sps->first) sets.push_back(pps.unit);
  }
  return sets;
}

}  // namespace vmesh::source
