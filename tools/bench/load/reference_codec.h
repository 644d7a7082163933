#pragma once

// The synthetic codec of docs/protocols.md, implemented independently of src/base/codec/.

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace vmesh::bench {

struct EncoderState {
  std::string chain;  // 32 bytes.
  std::int64_t rate_debt = 0;
};

// The inputs of the encoder that a segment declares, and its state afterwards.
struct SegmentMetadata {
  std::uint64_t sequence = 0;
  std::uint64_t session_id = 0;
  std::uint64_t first_frame_index = 0;
  EncoderState initial_state;
  std::vector<std::uint64_t> salts;  // One per frame.
  EncoderState final_state;
};

struct EncoderConfig {
  std::uint64_t bitrate_bps = 0;  // 0 selects the source rendition.
  std::uint64_t fps = 0;
};

using PayloadSource = std::function<std::string(std::uint64_t frame_index)>;

void append_integer(std::string& output, std::uint64_t value, int byte_count);
// Reads all of `bytes` as a big-endian integer.
[[nodiscard]] std::uint64_t parse_integer(std::string_view bytes);

[[nodiscard]] std::string compute_sha256(std::string_view data);
[[nodiscard]] std::string compute_shake128(std::string_view data, std::size_t size);

// Returns nothing if the framing of `body` is malformed.
[[nodiscard]] std::optional<SegmentMetadata> parse_segment(std::string_view body);

// Returns the bytes of a well-formed segment between its header and its trailer.
[[nodiscard]] std::string_view get_frame_records(std::string_view body);
// Returns the hash of each frame record. A truncated one counts as a record.
[[nodiscard]] std::vector<std::uint32_t> hash_frame_records(std::string_view records);

// Ignores metadata.final_state.
[[nodiscard]] std::string encode_segment(const EncoderConfig& config,
                                         const SegmentMetadata& metadata,
                                         const PayloadSource& get_payload);

}  // namespace vmesh::bench
