#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace vmesh::source {

// Joins the sections of an MPEG transport stream (ITU-T H.222.0, 2.4.4), and its private and
// metadata PES packets, on any PID. libavformat 5.1 removes the first 5 bytes of an ID3 tag, and
// would not report an SCTE-35 section with a wrong CRC.
class SectionReader {
 public:
  struct Section {
    unsigned pid = 0;
    std::int64_t position = 0;  // Of the packet that completed it.
    std::string bytes;          // Or a PES packet. Truncated if the next one began first.
  };

  // `packet` has 188 bytes.
  void add_packet(std::string_view packet, std::int64_t position);
  // Removes the oldest section, unless it lies after `position`.
  [[nodiscard]] std::optional<Section> pop_section(std::int64_t position);

 private:
  // Removes the bytes that continue the section of `pid` from `payload`.
  void extend_section(unsigned pid, std::string_view& payload, std::int64_t position);
  void finish_section(unsigned pid, std::int64_t position);

  std::map<unsigned, std::string> partial_sections_;  // By PID.
  std::deque<Section> sections_;
};

struct PesPayload {
  std::string_view bytes;
  std::optional<std::int64_t> pts;
};

// Returns no bytes if `packet` has no valid header.
[[nodiscard]] PesPayload parse_metadata_packet(std::string_view packet);

}  // namespace vmesh::source
