#include "storage/file_format.h"

#include <fmt/format.h>

#include <charconv>

#include "core/digest.h"
#include "core/error.h"
#include "core/little_endian.h"

namespace vmesh::storage {
namespace {

constexpr std::size_t kFilePrefixSize = 16;  // Magic, version and payload size.
constexpr std::size_t kChecksumSize = 8;
constexpr std::size_t kSegmentKeySize = 20;
constexpr std::string_view kBatchMagic = "VWB1";
constexpr std::size_t kBatchHeaderSize = 28;
constexpr std::uint32_t kHasReferencesFlag = 1U << 31U;  // In an entry's size.

// Consumes a number and the character after it. The caller checks the whole name afterwards.
template <typename Integer>
Integer consume_number(std::string_view& text, int base) {
  Integer value = 0;
  const char* end = std::from_chars(text.data(), text.data() + text.size(), value, base).ptr;
  text.remove_prefix(std::min(static_cast<std::size_t>(end - text.data()) + 1, text.size()));
  return value;
}

std::string encode_segment_key(const SegmentKey& key) {
  std::string bytes;
  append_little_endian(bytes, key.log_id.channel_id);
  append_little_endian(bytes, key.log_id.number);
  append_little_endian<std::uint64_t>(bytes, key.sequence);
  return bytes;
}

SegmentKey consume_segment_key(std::string_view& text) {
  SegmentKey key;
  key.log_id.channel_id = consume_number<ChannelId>(text, 16);
  key.log_id.number = consume_number<LogNumber>(text, 10);
  key.sequence = consume_number<std::uint64_t>(text, 10);
  return key;
}

std::string format_segment_key(const SegmentKey& key) {
  return fmt::format("{:016x}-{}-{}", key.log_id.channel_id, key.log_id.number, key.sequence);
}

// Returns a segment without a body.
pb::Segment decode_segment_header(const SegmentKey& key, const FileHeader& header) {
  pb::Segment segment;
  if (!header.payload.starts_with(encode_segment_key(key)) ||
      !segment.mutable_info()->ParseFromString(
          std::string(header.payload.substr(kSegmentKeySize)))) {
    throw Error("corrupt_file", "the header describes another segment");
  }
  return segment;
}

void set_verified_body(pb::Segment& segment, std::string body) {
  if (body.size() != segment.info().size() || compute_digest(body) != segment.info().digest()) {
    throw Error("corrupt_file", "the body fails its digest (size={}, expected_size={})",
                body.size(), segment.info().size());
  }
  segment.set_body(std::move(body));
}

// Returns the body of the batch at `offset`, if that is valid.
std::optional<std::string_view> decode_batch(std::string_view file, std::size_t offset,
                                             std::uint64_t salt) {
  const std::string_view batch = file.substr(offset);
  if (batch.size() < kBatchHeaderSize || !batch.starts_with(kBatchMagic)) return std::nullopt;
  constexpr std::size_t kCheckedSize = kBatchHeaderSize - kChecksumSize;
  if (load_little_endian<std::uint64_t>(batch, kCheckedSize) !=
      compute_hash(batch.substr(0, kCheckedSize), salt + offset)) {
    return std::nullopt;
  }
  const auto size = load_little_endian<std::uint64_t>(batch, 4);
  const std::string_view body = batch.substr(kBatchHeaderSize, size);
  if (body.size() != size ||
      load_little_endian<std::uint64_t>(batch, 12) != compute_hash(body, salt)) {
    return std::nullopt;
  }
  return body;
}

// `earlier_bytes` are those of the file before the batch.
void decode_entries(std::string_view body, std::string_view earlier_bytes,
                    std::vector<std::string>& entries) {
  const auto read_reference = [&](const Reference& reference) {
    return std::string(
        earlier_bytes.substr(std::min(reference.offset, earlier_bytes.size()), reference.size));
  };
  while (!body.empty()) {
    const std::uint32_t prefix = body.size() < 4 ? 0 : load_little_endian<std::uint32_t>(body, 0);
    const std::size_t size = prefix & ~kHasReferencesFlag;
    if (body.size() < 4 + size) {
      throw Error("corrupt_file", "entry {} exceeds its batch", entries.size());
    }
    const std::string_view entry = body.substr(4, size);
    entries.push_back((prefix & kHasReferencesFlag) == 0
                          ? std::string(entry)
                          : decode_with_references(entry, kHasReferencesFlag, read_reference));
    body.remove_prefix(4 + size);
  }
}

}  // namespace

std::string encode_file_header(std::string_view magic, std::string_view payload,
                               std::uint32_t version) {
  std::string header(magic);
  append_little_endian(header, version);
  append_little_endian(header, static_cast<std::uint32_t>(payload.size()));
  header += payload;
  append_little_endian(header, compute_hash(header));
  return header;
}

FileHeader decode_file_header(std::string_view magic, std::string_view file,
                              std::uint32_t max_version) {
  if (file.size() < kFilePrefixSize || !file.starts_with(magic)) {
    throw Error("corrupt_file", "the file does not start with a {} header", magic);
  }
  const std::size_t checked_size = kFilePrefixSize + load_little_endian<std::uint32_t>(file, 12);
  if (file.size() < checked_size + kChecksumSize ||
      load_little_endian<std::uint64_t>(file, checked_size) !=
          compute_hash(file.substr(0, checked_size))) {
    throw Error("corrupt_file", "the {} header is truncated or fails its checksum", magic);
  }
  if (const auto version = load_little_endian<std::uint32_t>(file, 8); version > max_version) {
    throw Error("unsupported_format", "format_version={}, expected at most {}", version,
                max_version);
  }
  return {file.substr(kFilePrefixSize, checked_size - kFilePrefixSize),
          checked_size + kChecksumSize};
}

std::string encode_segment_header(const SegmentKey& key, const pb::SegmentInfo& info,
                                  std::string_view magic) {
  return encode_file_header(magic, encode_segment_key(key) + info.SerializeAsString());
}

pb::Segment decode_segment_file(const SegmentKey& key, std::string file) {
  const FileHeader header = decode_file_header(kSegmentMagic, file);
  pb::Segment segment = decode_segment_header(key, header);
  file.erase(0, header.size);
  set_verified_body(segment, std::move(file));
  return segment;
}

std::string encode_reference_file(const SegmentKey& key, const pb::Segment& segment,
                                  std::span<const Reference> references) {
  return encode_segment_header(key, segment.info(), kReferenceMagic) +
         encode_with_references(segment.body(), references);
}

std::vector<Reference> list_references(std::string_view file) {
  return parse_references(file.substr(decode_file_header(kReferenceMagic, file).size));
}

pb::Segment decode_reference_file(const SegmentKey& key, std::string_view file,
                                  const ReferenceReader& read_reference) {
  const FileHeader header = decode_file_header(kReferenceMagic, file);
  pb::Segment segment = decode_segment_header(key, header);
  set_verified_body(segment, decode_with_references(file.substr(header.size), segment.info().size(),
                                                    read_reference));
  return segment;
}

std::string format_reference_file_name(const ReferenceFileName& name) {
  return fmt::format("{}.{}.{:016x}.ref", format_segment_key(name.key), name.size,
                     fmt::join(name.extent_ids, "."));
}

std::optional<ReferenceFileName> parse_reference_file_name(std::string_view name) {
  std::string_view remainder = name;
  ReferenceFileName result{consume_segment_key(remainder)};
  result.size = consume_number<std::uint64_t>(remainder, 10);
  while (!remainder.empty() && remainder != "ref") {
    result.extent_ids.insert(consume_number<FileId>(remainder, 16));
  }
  if (result.extent_ids.empty() || format_reference_file_name(result) != name) return std::nullopt;
  return result;
}

std::string format_extent_file_name(FileId file_id) { return fmt::format("{:016x}.ext", file_id); }

std::optional<FileId> parse_extent_file_name(std::string_view name) {
  std::string_view remainder = name;
  const auto file_id = consume_number<FileId>(remainder, 16);
  if (format_extent_file_name(file_id) != name) return std::nullopt;
  return file_id;
}

std::string format_segment_file_name(const SegmentKey& key) {
  return format_segment_key(key) + ".seg";
}

std::optional<SegmentKey> parse_segment_file_name(std::string_view name) {
  std::string_view remainder = name;
  const SegmentKey key = consume_segment_key(remainder);
  if (format_segment_file_name(key) != name) return std::nullopt;
  return key;
}

std::string format_wal_file_name(std::uint64_t file_number) {
  return fmt::format("{:020}.wal", file_number);
}

std::optional<std::uint64_t> parse_wal_file_name(std::string_view name) {
  std::string_view remainder = name;
  const auto file_number = consume_number<std::uint64_t>(remainder, 10);
  if (format_wal_file_name(file_number) != name) return std::nullopt;
  return file_number;
}

std::string encode_wal_header(const WalHeader& header) {
  std::string payload;
  append_little_endian(payload, header.salt);
  append_little_endian(payload, header.previous.file_number);
  append_little_endian(payload, header.previous.size);
  return encode_file_header(kWalMagic, payload, kWalFormatVersion);
}

void append_wal_entry(std::string& batch_body, std::string_view entry,
                      std::span<const Reference> references) {
  if (references.empty()) {
    append_little_endian(batch_body, static_cast<std::uint32_t>(entry.size()));
    batch_body += entry;
    return;
  }
  const std::string encoded = encode_with_references(entry, references);
  append_little_endian(batch_body, static_cast<std::uint32_t>(encoded.size()) | kHasReferencesFlag);
  batch_body += encoded;
}

std::string encode_wal_batch_header(std::uint64_t salt, std::uint64_t offset,
                                    std::string_view batch_body) {
  std::string header(kBatchMagic);
  append_little_endian<std::uint64_t>(header, batch_body.size());
  append_little_endian(header, compute_hash(batch_body, salt));
  append_little_endian(header, compute_hash(header, salt + offset));
  return header;
}

std::optional<WalContent> decode_wal_file(std::string_view file) {
  FileHeader header;
  try {
    header = decode_file_header(kWalMagic, file, kWalFormatVersion);
  } catch (const Error& error) {
    // The header is synced before the first batch is written.
    if (error.get_code() == "corrupt_file" && file.size() <= kWalHeaderSize) return std::nullopt;
    throw;
  }
  if (header.size != kWalHeaderSize) {
    throw Error("corrupt_file", "header_size={}, expected {}", header.size, kWalHeaderSize);
  }
  WalContent content{.header = {load_little_endian<std::uint64_t>(header.payload, 0),
                                {load_little_endian<std::uint64_t>(header.payload, 8),
                                 load_little_endian<std::uint64_t>(header.payload, 16)}},
                     .valid_size = header.size};
  while (const auto body = decode_batch(file, content.valid_size, content.header.salt)) {
    decode_entries(*body, file.substr(0, content.valid_size), content.entries);
    content.valid_size += kBatchHeaderSize + body->size();
  }
  for (std::size_t offset = file.find(kBatchMagic, content.valid_size);
       offset != std::string_view::npos; offset = file.find(kBatchMagic, offset + 1)) {
    if (decode_batch(file, offset, content.header.salt)) {
      throw Error("corrupt_file", "the batch at offset {} is invalid, but the one at {} is valid",
                  content.valid_size, offset);
    }
  }
  return content;
}

}  // namespace vmesh::storage
