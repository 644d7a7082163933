#include "media/pes_tracker.h"

extern "C" {
#include <libavutil/crc.h>
}

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "codec/media_config.h"

// ITU-T H.222.0, 2.4.3.
namespace vmesh::media {
namespace {

constexpr std::int64_t kMinPauseDuration = codec::kTicksPerSecond / 4;
constexpr std::string_view kStartCode{"\0\0\1", 3};
constexpr std::size_t kTimeEnd = 14;  // In a PES header with a PTS.
constexpr unsigned kAssociationTablePid = 0;
constexpr unsigned kNullPid = 0x1fff;
constexpr char kProgramMapTableId = 2;

std::uint64_t get_byte(std::string_view bytes, std::size_t index) {
  return static_cast<std::uint8_t>(bytes[index]);
}

unsigned get_low_bits(std::string_view bytes, std::size_t index, unsigned bit_count) {
  return (get_byte(bytes, index) << 8U | get_byte(bytes, index + 1)) & ((1U << bit_count) - 1);
}

// Returns `section` without its checksum, or nothing unless it is whole and current.
std::optional<std::string_view> verify_section(std::string_view section) {
  constexpr std::size_t kMinSize = 16;  // Of either table, with one program.
  constexpr std::size_t kCrcSize = 4;
  if (section.size() < kMinSize || (get_byte(section, 5) & 1U) == 0) return std::nullopt;
  const std::size_t size = 3 + get_low_bits(section, 1, 12);
  if (size < kMinSize || size > section.size() ||
      av_crc(av_crc_get_table(AV_CRC_32_IEEE), UINT32_MAX,
             reinterpret_cast<const std::uint8_t*>(section.data()), size) != 0) {
    return std::nullopt;
  }
  return section.substr(0, size - kCrcSize);
}

// Returns the PIDs of the program map tables, unless the table has further sections.
std::optional<std::set<unsigned>> parse_association_table(std::string_view section) {
  if (get_byte(section, 7) != 0) return std::nullopt;
  std::set<unsigned> pids;
  for (std::size_t index = 10; index + 2 <= section.size(); index += 4) {
    pids.insert(get_low_bits(section, index, 13));
  }
  return pids;
}

// Returns the stream type of each PID.
std::map<unsigned, unsigned> parse_program_map(std::string_view section) {
  constexpr std::size_t kHeaderSize = 12;
  constexpr std::size_t kEntrySize = 5;
  std::map<unsigned, unsigned> types;
  for (std::size_t index = kHeaderSize + get_low_bits(section, 10, 12);
       index + kEntrySize <= section.size();
       index += kEntrySize + get_low_bits(section, index + 3, 12)) {
    types[get_low_bits(section, index + 1, 13)] = get_byte(section, index);
  }
  return types;
}

// Returns `value` minus the previous one for `pid`, or 0 for the first.
unsigned replace_value(std::map<unsigned, unsigned>& values, unsigned pid, unsigned value) {
  return value - std::exchange(values.try_emplace(pid, value).first->second, value);
}

struct TransportPacket {
  explicit TransportPacket(std::string_view bytes) : pid(get_low_bits(bytes, 1, 13)) {
    const bool has_adaptation = (get_byte(bytes, 3) & 0x20U) != 0;
    const std::size_t offset = has_adaptation ? 5 + get_byte(bytes, 4) : 4;
    has_payload = (get_byte(bytes, 3) & 0x10U) != 0 && offset < bytes.size();
    is_discontinuity = offset > 5 && (get_byte(bytes, 5) & 0x80U) != 0;
    continuity_counter = get_low_bits(bytes, 2, 4);
    if (!has_payload) return;
    // An adaptation field without flags is only padding, and any other padding is 0xff.
    is_padded = has_adaptation &&
                (offset == 5 || get_byte(bytes, 5) == 0 || get_byte(bytes, offset - 1) == 0xff);
    const std::string_view header = bytes.substr(offset);
    if ((get_byte(bytes, 1) & 0x40U) == 0 || header.size() < kTimeEnd) return;
    if (!header.starts_with(kStartCode)) {
      const std::string_view section =
          header.substr(std::min<std::size_t>(1 + get_byte(header, 0), header.size()));
      starts_program_map = section.starts_with(kProgramMapTableId);
      const std::optional<std::string_view> table = verify_section(section);
      if (table && starts_program_map) stream_types = parse_program_map(*table);
      if (table) table_version = get_byte(*table, 5);
      if (table && pid == kAssociationTablePid) table_pids = parse_association_table(*table);
      return;
    }
    starts_video = (get_byte(header, 3) & 0xf0U) == 0xe0;
    starts_audio = (get_byte(header, 3) & 0xe0U) == 0xc0;
    if (!starts_audio || (get_byte(header, 7) & 0x80U) == 0) return;
    // Bits 29 to 7 of the PTS suffice to compare nearby times.
    audio_time = get_byte(header, 10) << 22U | (get_byte(header, 11) >> 1U) << 15U |
                 get_byte(header, 12) << 7U;
  }

  unsigned pid;
  unsigned continuity_counter = 0;
  unsigned table_version = 0;
  bool is_discontinuity = false;
  bool has_payload = false;
  bool is_padded = false;
  bool starts_video = false;
  bool starts_audio = false;
  bool starts_program_map = false;
  std::optional<std::int64_t> audio_time;
  std::optional<std::map<unsigned, unsigned>> stream_types;
  std::optional<std::set<unsigned>> table_pids;
};

}  // namespace

void PesTracker::add_packet(std::string_view packet) {
  const TransportPacket parsed(packet);
  has_association_table_ |= parsed.pid == kAssociationTablePid;
  has_program_map_ |= has_association_table_ && parsed.starts_program_map;
  has_discontinuity_ |= parsed.is_discontinuity;
  if (parsed.stream_types) {
    stream_types_[parsed.pid] = *parsed.stream_types;
    has_discontinuity_ |= replace_value(table_versions_, parsed.pid, parsed.table_version) != 0;
  }
  if (parsed.has_payload && parsed.pid != kNullPid) {  // A counter may repeat.
    has_discontinuity_ |=
        replace_value(continuity_counters_, parsed.pid, parsed.continuity_counter) % 16 > 1;
  }
  starts_splice_ = parsed.starts_video && std::exchange(has_discontinuity_, false);
  if (parsed.starts_video) video_pids_.insert(parsed.pid);
  if (parsed.starts_video || parsed.starts_audio) media_pids_.insert(parsed.pid);
  if (!parsed.has_payload || !media_pids_.contains(parsed.pid)) return;
  if (parsed.is_padded) {
    incomplete_pids_.erase(parsed.pid);
  } else {
    incomplete_pids_.insert(parsed.pid);
  }
  if (video_pids_.contains(parsed.pid)) {
    has_video_ = true;
    audio_time_.reset();
  } else if (!audio_time_) {
    audio_time_ = parsed.audio_time;
  }
}

bool PesTracker::has_incomplete_picture() const {
  return std::ranges::any_of(video_pids_,
                             [&](unsigned pid) { return incomplete_pids_.contains(pid); });
}

bool PesTracker::replaces_stream(std::string_view packet) const {
  const TransportPacket parsed(packet);
  if (parsed.table_pids) {
    return std::ranges::any_of(stream_types_, [&pids = *parsed.table_pids](const auto& table) {
      return !pids.contains(table.first);
    });
  }
  if (!parsed.stream_types || !stream_types_.contains(parsed.pid)) return false;
  return std::ranges::any_of(
      stream_types_.at(parsed.pid), [&, &types = *parsed.stream_types](const auto& stream) {
        const auto& [pid, type] = stream;
        return types.contains(pid) ? types.at(pid) != type : video_pids_.contains(pid);
      });
}

bool PesTracker::shows_video_pause(std::string_view packet) const {
  const std::optional<std::int64_t> time = TransportPacket(packet).audio_time;
  return time && audio_time_ && std::abs(*time - *audio_time_) >= kMinPauseDuration;
}

}  // namespace vmesh::media
