#pragma once

// Reads the ad breaks of an SCTE-35 splice_info_section.

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace vmesh::source {

inline constexpr std::uint8_t kSpliceTableId = 0xfc;
inline constexpr std::uint32_t kSpliceInsertType = 0x05;

struct SpliceEvent {
  enum class Action : std::uint8_t { kStart, kReturn, kCancel };

  Action action = Action::kStart;
  // kSpliceInsertType, or the segmentation_type_id that starts such a break. Empty in the
  // cancellation of a segmentation event.
  std::optional<std::uint32_t> type;
  std::uint32_t event_id = 0;
  std::optional<std::int64_t> timestamp;  // 33 bits, with pts_adjustment. Empty means at once.
  std::optional<std::int64_t> duration;   // In ticks.
  bool awaits_return = false;             // The splice_insert has a duration without auto_return.
};

// Returns nothing for other commands, and for segmentation types that are no advertisement. Throws
// Error("bad_message") if `section` is malformed or encrypted.
[[nodiscard]] std::vector<SpliceEvent> parse_splice_section(std::string_view section);

}  // namespace vmesh::source
