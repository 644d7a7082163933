#include "rtmp/amf.h"

#include <bit>

#include "core/big_endian.h"

namespace vmesh::rtmp {
namespace {

using nlohmann::json;

enum Marker : std::uint8_t {
  kNumber = 0,
  kBoolean = 1,
  kString = 2,
  kObject = 3,
  kNull = 5,
  kUndefined = 6,
  kEcmaArray = 8,
  kObjectEnd = 9,
  kStrictArray = 10,
  kDate = 11,
  kLongString = 12,
};

constexpr int kMaxDepth = 16;

json read_value(ByteReader& reader, int depth);

std::string read_string(ByteReader& reader, std::size_t length_size) {
  return std::string(reader.read_bytes(reader.read_integer(length_size)));
}

json read_properties(ByteReader& reader, int depth) {
  json object = json::object();
  for (std::string key; !(key = read_string(reader, 2)).empty();) {
    object[key] = read_value(reader, depth + 1);
  }
  reader.read_bytes(1);  // kObjectEnd
  return object;
}

json read_value(ByteReader& reader, int depth) {
  if (depth > kMaxDepth) throw Error("bad_message", "AMF0 nesting exceeds {} levels", kMaxDepth);
  switch (const std::uint32_t marker = reader.read_integer(1)) {
    case kNumber: {
      const std::uint64_t high = reader.read_integer(4);
      return std::bit_cast<double>(high << 32U | reader.read_integer(4));
    }
    case kBoolean:
      return reader.read_integer(1) != 0;
    case kString:
      return read_string(reader, 2);
    case kLongString:
      return read_string(reader, 4);
    case kEcmaArray:
      reader.read_bytes(4);  // A count that is only a hint.
      [[fallthrough]];
    case kObject:
      return read_properties(reader, depth);
    case kStrictArray: {
      json array = json::array();
      for (std::uint32_t count = reader.read_integer(4); count > 0; --count) {
        array.push_back(read_value(reader, depth + 1));
      }
      return array;
    }
    case kDate:
      reader.read_bytes(10);
      [[fallthrough]];
    case kNull:
    case kUndefined:
      return nullptr;
    default:
      throw Error("bad_message", "AMF0 type marker={} is not supported", marker);
  }
}

void write_string(std::string& output, const std::string& text) {
  append_big_endian(output, text.size(), 2);
  output += text;
}

void write_value(std::string& output, const json& value) {
  if (value.is_number()) {
    output.push_back(kNumber);
    append_big_endian(output, std::bit_cast<std::uint64_t>(value.get<double>()), 8);
  } else if (value.is_string()) {
    output.push_back(kString);
    write_string(output, value.get<std::string>());
  } else if (value.is_object()) {
    output.push_back(kObject);
    for (const auto& [key, member] : value.items()) {
      write_string(output, key);
      write_value(output, member);
    }
    append_big_endian(output, kObjectEnd, 3);
  } else {
    output.push_back(kNull);
  }
}

}  // namespace

json decode_amf(std::string_view bytes) {
  ByteReader reader(bytes, "an AMF0 value");
  json values = json::array();
  while (!reader.get_rest().empty()) values.push_back(read_value(reader, 1));
  return values;
}

std::string encode_amf(const json& values) {
  std::string output;
  for (const json& value : values) write_value(output, value);
  return output;
}

}  // namespace vmesh::rtmp
