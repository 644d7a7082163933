#include "source/scte35.h"

#include <algorithm>
#include <array>
#include <boost/crc.hpp>

#include "core/big_endian.h"
#include "source/timeline.h"

namespace vmesh::source {
namespace {

using Action = SpliceEvent::Action;

constexpr std::string_view kSubject = "the SCTE-35 section";
constexpr std::uint32_t kTimeSignalType = 0x06;
constexpr std::uint32_t kUnspecifiedCommandLength = 0xfff;
constexpr std::uint32_t kSegmentationTag = 0x02;
constexpr std::size_t kCrcSize = 4;
// A break, and the provider's and the distributor's advertisement, placement opportunity and ad
// block. The following number ends each.
constexpr std::array<std::uint32_t, 7> kStartTypes = {0x22, 0x30, 0x32, 0x34, 0x36, 0x44, 0x46};

// `first_byte` has the highest bits.
std::int64_t read_wide_integer(ByteReader& reader, std::uint64_t first_byte) {
  return static_cast<std::int64_t>(first_byte << 32U | reader.read_integer(4));
}

std::optional<std::int64_t> read_splice_time(ByteReader& reader, std::int64_t adjustment) {
  const std::uint32_t flags = reader.read_integer(1);
  if ((flags & 0x80U) == 0) return std::nullopt;
  return (read_wide_integer(reader, flags & 1U) + adjustment) % kMpegTsWrapPeriod;
}

SpliceEvent read_splice_insert(ByteReader& reader, std::int64_t adjustment) {
  SpliceEvent event{Action::kCancel, kSpliceInsertType, reader.read_integer(4)};
  if ((reader.read_integer(1) & 0x80U) != 0) return event;
  const std::uint32_t flags = reader.read_integer(1);
  const bool is_program_splice = (flags & 0x40U) != 0;
  const bool is_immediate = (flags & 0x10U) != 0;
  event.action = (flags & 0x80U) != 0 ? Action::kStart : Action::kReturn;
  // The first component's time is the default of the others.
  for (std::uint32_t count = is_program_splice ? 1 : reader.read_integer(1); count > 0; --count) {
    if (!is_program_splice) reader.read_bytes(1);
    const auto timestamp = is_immediate ? std::nullopt : read_splice_time(reader, adjustment);
    if (!event.timestamp) event.timestamp = timestamp;
  }
  if ((flags & 0x20U) != 0) {
    const std::uint32_t duration_flags = reader.read_integer(1);
    event.awaits_return = (duration_flags & 0x80U) == 0;
    event.duration = read_wide_integer(reader, duration_flags & 1U);
  }
  reader.read_bytes(4);  // unique_program_id, avail_num and avails_expected.
  return event;
}

std::optional<SpliceEvent> read_segmentation(ByteReader reader) {
  constexpr std::size_t kComponentSize = 6;
  if (reader.read_bytes(4) != "CUEI") return std::nullopt;
  SpliceEvent event{.action = Action::kCancel, .event_id = reader.read_integer(4)};
  if ((reader.read_integer(1) & 0x80U) != 0) return event;
  const std::uint32_t flags = reader.read_integer(1);
  if ((flags & 0x80U) == 0) reader.read_bytes(kComponentSize * reader.read_integer(1));
  if ((flags & 0x40U) != 0) event.duration = read_wide_integer(reader, reader.read_integer(1));
  reader.read_bytes(1);  // The type of the UPID.
  reader.read_bytes(reader.read_integer(1));
  const std::uint32_t type = reader.read_integer(1);
  event.type = type & ~1U;
  event.action = type == event.type ? Action::kStart : Action::kReturn;
  if (std::ranges::count(kStartTypes, event.type) == 0) return std::nullopt;
  return event;
}

// Returns what lies between section_length and CRC_32.
std::string_view verify_section(std::string_view section) {
  ByteReader reader(section, kSubject);
  const std::uint32_t table_id = reader.read_integer(1);
  const std::size_t length = reader.read_integer(2) & 0xfffU;
  if (table_id != kSpliceTableId || length != reader.get_rest().size() || length < kCrcSize) {
    throw Error("bad_message", "{} has table_id={:#x}, section_length={}, expected {:#x} and {}",
                kSubject, table_id, length, kSpliceTableId, reader.get_rest().size());
  }
  boost::crc_optimal<32, 0x04c11db7, 0xffffffff> crc;
  crc.process_bytes(section.data(), section.size());
  if (crc.checksum() != 0) throw Error("bad_message", "{} has a wrong CRC_32", kSubject);
  return reader.read_bytes(length - kCrcSize);
}

}  // namespace

std::vector<SpliceEvent> parse_splice_section(std::string_view section) {
  ByteReader reader(verify_section(section), kSubject);
  const std::uint32_t version = reader.read_integer(1);
  const std::uint32_t flags = reader.read_integer(1);
  if (version != 0 || (flags & 0x80U) != 0) {
    throw Error("bad_message", "{} has protocol_version={}, encrypted_packet={}, expected 0 and 0",
                kSubject, version, flags >> 7U);
  }
  const std::int64_t adjustment = read_wide_integer(reader, flags & 1U);
  const std::uint32_t command_length = reader.read_integer(4) & 0xfffU;
  const std::uint32_t command_type = reader.read_integer(1);
  const bool has_length = command_length != kUnspecifiedCommandLength;
  ByteReader command(has_length ? reader.read_bytes(command_length) : reader.get_rest(), kSubject);
  if (command_type == kSpliceInsertType) return {read_splice_insert(command, adjustment)};
  if (command_type != kTimeSignalType) return {};

  const std::optional<std::int64_t> timestamp = read_splice_time(command, adjustment);
  if (!has_length) reader = command;
  std::vector<SpliceEvent> events;
  for (ByteReader loop(reader.read_bytes(reader.read_integer(2)), kSubject);
       !loop.get_rest().empty();) {
    const std::uint32_t tag = loop.read_integer(1);
    const ByteReader descriptor(loop.read_bytes(loop.read_integer(1)), kSubject);
    if (const auto event = tag == kSegmentationTag ? read_segmentation(descriptor) : std::nullopt)
      events.emplace_back(*event).timestamp = timestamp;
  }
  return events;
}

}  // namespace vmesh::source
