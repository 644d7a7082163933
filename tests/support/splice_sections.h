#pragma once

// Writes SCTE-35 sections. Times are 90 kHz ticks.

#include <boost/crc.hpp>
#include <cstdint>
#include <optional>
#include <string>

#include "core/big_endian.h"

namespace vmesh::test {

inline std::string encode_integer(std::uint64_t value, std::size_t size) {
  std::string bytes;
  append_big_endian(bytes, value, size);
  return bytes;
}

// `body` lies between section_length and CRC_32.
inline std::string seal_section(const std::string& body) {
  const std::string section = encode_integer(0xfc3000 + body.size() + 4, 3) + body;
  boost::crc_optimal<32, 0x04c11db7, 0xffffffff> crc;
  crc.process_bytes(section.data(), section.size());
  return section + encode_integer(crc.checksum(), 4);
}

inline std::string create_section(std::uint8_t command_type, const std::string& command,
                                  const std::string& descriptors = {},
                                  std::uint64_t adjustment = 0) {
  return seal_section(encode_integer(adjustment, 6) + encode_integer(0xfff000 + command.size(), 4) +
                      encode_integer(command_type, 1) + command +
                      encode_integer(descriptors.size(), 2) + descriptors);
}

inline std::string encode_splice_time(std::optional<std::uint64_t> time) {
  return time ? encode_integer(0xfe00000000 | *time, 5) : "\x7f";
}

struct SpliceInsert {
  std::uint32_t event_id = 1;
  bool is_out = true;
  std::optional<std::uint64_t> time;
  std::optional<std::uint64_t> duration;
  bool auto_return = true;
  std::uint64_t adjustment = 0;
};

inline std::string create_insert(const SpliceInsert& insert) {
  const unsigned flags =
      0x4f + (insert.is_out ? 0x80 : 0) + (insert.duration ? 0x20 : 0) + (insert.time ? 0 : 0x10);
  std::string command = encode_integer(insert.event_id, 4) + encode_integer(0x7f00 + flags, 2);
  if (insert.time) command += encode_splice_time(insert.time);
  if (insert.duration)
    command +=
        encode_integer((insert.auto_return ? 0xfe00000000 : 0x7e00000000) | *insert.duration, 5);
  return create_section(5, command + encode_integer(0, 4), {}, insert.adjustment);
}

inline std::string create_cancellation(std::uint32_t event_id) {
  return create_section(5, encode_integer(event_id, 4) + "\xff");
}

// Without `type`, the descriptor cancels the event.
inline std::string create_segmentation(std::uint32_t event_id, std::optional<std::uint8_t> type,
                                       std::optional<std::uint64_t> duration = {}) {
  std::string body = "CUEI" + encode_integer(event_id, 4) + (type ? "\x7f" : "\xff");
  if (type) {
    body += duration ? "\xff" + encode_integer(*duration, 5) : "\xbf";
    body += "\x09\x04upid" + encode_integer(*type << 16U, 3);
  }
  return encode_integer(0x0200 + body.size(), 2) + body;
}

inline std::string create_time_signal(std::optional<std::uint64_t> time,
                                      const std::string& descriptors) {
  return create_section(6, encode_splice_time(time), descriptors);
}

}  // namespace vmesh::test
