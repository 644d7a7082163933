#include "source/section_reader.h"

#include <algorithm>

namespace vmesh::source {
namespace {

constexpr std::size_t kHeaderSize = 3;
constexpr unsigned kFirstStreamPid = 0x10;
constexpr char kStuffingByte = '\xff';
constexpr std::string_view kPesStartCode{"\0\0\1", 3};
constexpr std::size_t kPesPrefixSize = 6;  // Up to PES_packet_length.
constexpr std::size_t kMaxPesSize = kPesPrefixSize + 0xffff;
constexpr unsigned kPrivateStreamId = 0xbd;
constexpr unsigned kMetadataStreamId = 0xfc;
constexpr std::size_t kMaxSectionCount = 1024;  // Exceeds what libavformat reads ahead.

unsigned get_byte(std::string_view bytes, std::size_t index) {
  return static_cast<std::uint8_t>(bytes[index]);
}

std::size_t get_expected_size(std::string_view section) {
  if (section.size() < kHeaderSize) return kHeaderSize;
  if (section.starts_with(kPesStartCode)) {
    if (section.size() < kPesPrefixSize) return kPesPrefixSize;
    const std::size_t length = get_byte(section, 4) << 8U | get_byte(section, 5);
    return length == 0 ? kMaxPesSize : kPesPrefixSize + length;
  }
  return kHeaderSize + ((get_byte(section, 1) & 0xfU) << 8U | get_byte(section, 2));
}

}  // namespace

void SectionReader::add_packet(std::string_view packet, std::int64_t position) {
  const unsigned pid = (get_byte(packet, 1) & 0x1fU) << 8U | get_byte(packet, 2);
  const std::size_t offset = (get_byte(packet, 3) & 0x20U) != 0 ? 5 + get_byte(packet, 4) : 4;
  if (pid < kFirstStreamPid || (get_byte(packet, 3) & 0x10U) == 0 || offset >= packet.size())
    return;
  std::string_view payload = packet.substr(offset);
  if ((get_byte(packet, 1) & 0x40U) == 0) return extend_section(pid, payload, position);
  if (payload.starts_with(kPesStartCode)) {
    finish_section(pid, position);
    const unsigned stream_id = payload.size() > 3 ? get_byte(payload, 3) : 0;
    if (stream_id == kPrivateStreamId || stream_id == kMetadataStreamId)
      partial_sections_.try_emplace(pid);
    return extend_section(pid, payload, position);
  }
  std::string_view remainder = payload.substr(1, get_byte(payload, 0));  // By the pointer_field.
  payload.remove_prefix(1 + remainder.size());
  extend_section(pid, remainder, position);
  if (payload.empty()) partial_sections_.try_emplace(pid);  // The announced section is missing.
  finish_section(pid, position);
  while (!payload.empty() && payload.front() != kStuffingByte) {
    partial_sections_.try_emplace(pid);
    extend_section(pid, payload, position);
  }
}

void SectionReader::extend_section(unsigned pid, std::string_view& payload, std::int64_t position) {
  const auto entry = partial_sections_.find(pid);
  if (entry == partial_sections_.end()) return;
  std::string& section = entry->second;
  while (section.size() < get_expected_size(section)) {
    if (payload.empty()) return;
    const std::string_view bytes = payload.substr(0, get_expected_size(section) - section.size());
    section += bytes;
    payload.remove_prefix(bytes.size());
  }
  finish_section(pid, position);
}

void SectionReader::finish_section(unsigned pid, std::int64_t position) {
  auto entry = partial_sections_.extract(pid);
  if (!entry || sections_.size() == kMaxSectionCount) return;
  sections_.push_back({pid, position, std::move(entry.mapped())});
}

std::optional<SectionReader::Section> SectionReader::pop_section(std::int64_t position) {
  if (sections_.empty() || sections_.front().position > position) return std::nullopt;
  Section section = std::move(sections_.front());
  sections_.pop_front();
  return section;
}

PesPayload parse_metadata_packet(std::string_view packet) {
  constexpr std::size_t kFixedSize = 9;
  constexpr std::size_t kPtsSize = 5;
  constexpr std::size_t kCellHeaderSize = 5;
  if (!packet.starts_with(kPesStartCode) || packet.size() < kFixedSize ||
      packet.size() < kFixedSize + get_byte(packet, 8)) {
    return {};
  }
  PesPayload payload{packet.substr(kFixedSize + get_byte(packet, 8))};
  if ((get_byte(packet, 7) & 0x80U) != 0 && get_byte(packet, 8) >= kPtsSize) {
    payload.pts = std::int64_t{get_byte(packet, 9) >> 1U & 7U} << 30U |
                  get_byte(packet, 10) << 22U | (get_byte(packet, 11) >> 1U) << 15U |
                  get_byte(packet, 12) << 7U | get_byte(packet, 13) >> 1U;
  }
  // A metadata stream may wrap its tag in a Metadata_AU_cell.
  if (get_byte(packet, 3) == kMetadataStreamId && !payload.bytes.starts_with("ID3"))
    payload.bytes.remove_prefix(std::min(kCellHeaderSize, payload.bytes.size()));
  return payload;
}

}  // namespace vmesh::source
