#include "rtmp/amf.h"

#include <bit>

#include "rtmp/amf3.h"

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
  kReference = 7,
  kEcmaArray = 8,
  kObjectEnd = 9,
  kStrictArray = 10,
  kDate = 11,
  kLongString = 12,
  kUnsupported = 13,
  kXmlDocument = 15,
  kTypedObject = 16,
  kAmf3Value = 17,
};

json read_value(ByteReader& reader, Amf3Reader& amf3, int depth);

std::string read_string(ByteReader& reader, std::size_t length_size) {
  return std::string(reader.read_bytes(reader.read_integer(length_size)));
}

json read_properties(ByteReader& reader, Amf3Reader& amf3, int depth) {
  json object = json::object();
  for (std::string key; !(key = read_string(reader, 2)).empty();) {
    object[key] = read_value(reader, amf3, depth + 1);
  }
  reader.read_bytes(1);  // kObjectEnd
  return object;
}

json read_value(ByteReader& reader, Amf3Reader& amf3, int depth) {
  amf3.count_value();
  if (depth > kMaxAmfDepth)
    throw Error("bad_message", "AMF0 nesting exceeds {} levels", kMaxAmfDepth);
  switch (const std::uint32_t marker = reader.read_integer(1)) {
    case kNumber:
      return read_amf_number(reader);
    case kBoolean:
      return reader.read_integer(1) != 0;
    case kString:
      return read_string(reader, 2);
    case kLongString:
    case kXmlDocument:
      return read_string(reader, 4);
    case kAmf3Value:
      return amf3.read_value(depth);
    case kReference:
      reader.read_bytes(2);
      return nullptr;
    case kTypedObject:
      read_string(reader, 2);  // The class name.
      return read_properties(reader, amf3, depth);
    case kEcmaArray:
      reader.read_bytes(4);  // A count that is only a hint.
      [[fallthrough]];
    case kObject:
      return read_properties(reader, amf3, depth);
    case kStrictArray: {
      json array = json::array();
      for (std::uint32_t count = reader.read_integer(4); count > 0; --count) {
        array.push_back(read_value(reader, amf3, depth + 1));
      }
      return array;
    }
    case kDate:
      reader.read_bytes(10);
      [[fallthrough]];
    case kNull:
    case kUndefined:
    case kUnsupported:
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
  Amf3Reader amf3(reader);
  json values = json::array();
  while (!reader.get_rest().empty()) values.push_back(read_value(reader, amf3, 1));
  return values;
}

std::string encode_amf(const json& values) {
  std::string output;
  for (const json& value : values) write_value(output, value);
  return output;
}

}  // namespace vmesh::rtmp
