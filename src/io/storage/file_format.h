#pragma once

// The bytes of the files in a data directory. Pure functions. See docs/formats.md.

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/effects.h"
#include "storage/references.h"

namespace vmesh::storage {

inline constexpr std::uint32_t kFormatVersion = 1;
inline constexpr std::uint32_t kWalFormatVersion = 2;  // Version 1 has no references.
// The directory file has its DirectorySnapshot's format_version.
inline constexpr std::uint32_t kMaxDirectoryFormatVersion = 2;
inline constexpr std::string_view kWalMagic = "VMESHWAL";
inline constexpr std::string_view kSegmentMagic = "VMESHSEG";
inline constexpr std::string_view kReferenceMagic = "VMESHREF";
inline constexpr std::string_view kDirectoryMagic = "VMESHDIR";

inline constexpr std::string_view kWalDirectory = "wal";
inline constexpr std::string_view kSegmentDirectory = "segments";
inline constexpr std::string_view kExtentDirectory = "extents";

// Every file starts with this header, whose layout is the same in all format versions.
struct FileHeader {
  std::string_view payload;
  std::size_t size = 0;  // Of the whole header.
};

[[nodiscard]] std::string encode_file_header(std::string_view magic, std::string_view payload,
                                             std::uint32_t version = kFormatVersion);

// Throws Error("corrupt_file") if the header is incomplete or fails its checksum, and
// Error("unsupported_format") if it is intact but has a version above `max_version`.
[[nodiscard]] FileHeader decode_file_header(std::string_view magic, std::string_view file,
                                            std::uint32_t max_version = kFormatVersion);

// A segment file is this header, then segment.body().
[[nodiscard]] std::string encode_segment_header(const SegmentKey& key, const pb::SegmentInfo& info,
                                                std::string_view magic = kSegmentMagic);
// Throws as decode_file_header does, also if the file has another key or a damaged body.
[[nodiscard]] pb::Segment decode_segment_file(const SegmentKey& key, std::string file);

// A reference file has the header of a segment file under kReferenceMagic, then the body as
// encode_with_references returns it.
[[nodiscard]] std::string encode_reference_file(const SegmentKey& key, const pb::Segment& segment,
                                                std::span<const Reference> references);
// Each throws as decode_segment_file does. The first does not verify the references.
[[nodiscard]] std::vector<Reference> list_references(std::string_view file);
[[nodiscard]] pb::Segment decode_reference_file(const SegmentKey& key, std::string_view file,
                                                const ReferenceReader& read_reference);

// Holds all that a node needs to know at startup, so that it reads no reference file.
struct ReferenceFileName {
  SegmentKey key;
  std::uint64_t size = 0;  // Of the body.
  std::set<FileId> extent_ids;
};

[[nodiscard]] std::string format_reference_file_name(const ReferenceFileName& name);
[[nodiscard]] std::optional<ReferenceFileName> parse_reference_file_name(std::string_view name);
[[nodiscard]] std::string format_extent_file_name(FileId file_id);
[[nodiscard]] std::optional<FileId> parse_extent_file_name(std::string_view name);
[[nodiscard]] std::string format_segment_file_name(const SegmentKey& key);
[[nodiscard]] std::optional<SegmentKey> parse_segment_file_name(std::string_view name);
[[nodiscard]] std::string format_wal_file_name(std::uint64_t file_number);
[[nodiscard]] std::optional<std::uint64_t> parse_wal_file_name(std::string_view name);

// The end of the synced part of a write-ahead log file.
struct WalPosition {
  std::uint64_t file_number = 0;  // 0: no file.
  std::uint64_t size = 0;
};

struct WalHeader {
  FileId salt = 0;  // Random, so that no entry's content can pass for a batch.
  WalPosition previous;
};
inline constexpr std::size_t kWalHeaderSize = 48;

[[nodiscard]] std::string encode_wal_header(const WalHeader& header);
// `references` name earlier batches of the same file, so that each file decodes by itself.
void append_wal_entry(std::string& batch_body, std::string_view entry,
                      std::span<const Reference> references = {});
// A batch at `offset` of its file is this header, then `batch_body`.
[[nodiscard]] std::string encode_wal_batch_header(std::uint64_t salt, std::uint64_t offset,
                                                  std::string_view batch_body);

struct WalContent {
  WalHeader header;
  std::vector<std::string> entries;
  std::uint64_t valid_size = 0;  // What follows is a torn write.
};

// Returns nothing for a file that was torn within its header. Throws as decode_file_header does,
// also if a valid batch follows an invalid one.
[[nodiscard]] std::optional<WalContent> decode_wal_file(std::string_view file);

}  // namespace vmesh::storage
