#include "source/id3.h"

#include <algorithm>

#include "core/big_endian.h"

namespace vmesh::source {
namespace {

constexpr std::string_view kSubject = "the ID3 tag";
constexpr std::size_t kFooterSize = 10;
constexpr char kUtf8Encoding = 3;

// A synchsafe integer has seven bits in each of four bytes.
std::uint32_t read_synchsafe(ByteReader& reader) {
  std::uint32_t value = 0;
  for (const unsigned char byte : reader.read_bytes(4)) {
    if (byte >= 0x80) throw Error("bad_message", "{} has a size that is not synchsafe", kSubject);
    value = value << 7U | byte;
  }
  return value;
}

void append_synchsafe(std::string& output, std::size_t value) {
  for (const unsigned shift : {21, 14, 7, 0}) output += static_cast<char>(value >> shift & 0x7fU);
}

void check_frames(ByteReader reader, std::uint32_t version) {
  const auto is_allowed = [](char byte) {
    return (byte >= 'A' && byte <= 'Z') || (byte >= '0' && byte <= '9');
  };
  do {
    const std::string_view id = reader.read_bytes(version == 2 ? 3 : 4);
    if (!std::ranges::all_of(id, is_allowed))
      throw Error("bad_message", "{} has a frame id that is not capitals and digits", kSubject);
    const std::size_t size = version == 4 ? read_synchsafe(reader) : reader.read_integer(id.size());
    reader.read_bytes(size + (version == 2 ? 0 : 2));                      // With the flags.
  } while (!reader.get_rest().empty() && reader.get_rest().front() != 0);  // Padding may follow.
}

}  // namespace

void check_id3_tags(std::string_view bytes) {
  ByteReader reader(bytes, kSubject);
  do {
    const bool has_identifier = reader.read_bytes(3) == "ID3";
    const std::uint32_t version = reader.read_integer(2) >> 8U;
    if (!has_identifier || version < 2 || version > 4)
      throw Error("bad_message", "{} does not start with a header of ID3v2.2 to 2.4", kSubject);
    const std::uint32_t flags = reader.read_integer(1);
    const ByteReader frames(reader.read_bytes(read_synchsafe(reader)), kSubject);
    // Unsynchronization and an extended header move the frames.
    if ((flags & 0xc0U) == 0) check_frames(frames, version);
    if (version == 4 && (flags & 0x10U) != 0) reader.read_bytes(kFooterSize);
  } while (!reader.get_rest().empty());
}

std::string create_text_tag(std::string_view description, std::string_view value) {
  const std::string content = kUtf8Encoding + std::string(description) + '\0' + std::string(value);
  std::string frame = "TXXX";
  append_synchsafe(frame, content.size());
  frame.append(2, '\0').append(content);
  std::string tag("ID3\4\0\0", 6);
  append_synchsafe(tag, frame.size());
  return tag + frame;
}

}  // namespace vmesh::source
