#include "rtmp/amf3.h"

#include <bit>

namespace vmesh::rtmp {
namespace {

using nlohmann::json;

enum Marker : std::uint8_t {
  kUndefined = 0,
  kNull = 1,
  kFalse = 2,
  kTrue = 3,
  kInteger = 4,
  kDouble = 5,
  kString = 6,
  kDate = 8,
  kArray = 9,
  kObject = 10,
  kByteArray = 12,
};

constexpr std::size_t kMaxTextSize = std::size_t{256} << 10;
constexpr std::size_t kMaxValueCount = 1024;

template <typename Entry>
const Entry& resolve_reference(const std::vector<Entry>& table, std::size_t index) {
  if (index < table.size()) return table[index];
  throw Error("bad_message", "an AMF3 reference has index={}, expected below {}", index,
              table.size());
}

}  // namespace

double read_amf_number(ByteReader& reader) {
  const std::uint64_t high = reader.read_integer(4);
  return std::bit_cast<double>(high << 32U | reader.read_integer(4));
}

void Amf3Reader::count_value() {
  if (++value_count_ <= kMaxValueCount) return;
  throw Error("bad_message", "an RTMP command has more than {} AMF values", kMaxValueCount);
}

json Amf3Reader::read_value(int depth) {
  count_value();
  if (depth > kMaxAmfDepth)
    throw Error("bad_message", "AMF3 nesting exceeds {} levels", kMaxAmfDepth);
  const std::uint32_t marker = reader_.read_integer(1);
  if (marker == kUndefined || marker == kNull) return nullptr;
  if (marker == kFalse || marker == kTrue) return marker == kTrue;
  if (marker == kInteger) return static_cast<std::int32_t>(read_integer() << 3U) / 8;
  if (marker == kDouble) return read_amf_number(reader_);
  if (marker == kString) return copy_text(read_string());
  if (marker > kByteArray)
    throw Error("bad_message", "AMF3 type marker={} is not supported", marker);
  const std::uint32_t header = read_integer();
  if ((header & 1U) == 0) return nullptr;  // A reference.
  if (marker == kObject) return read_object(header, depth);
  if (marker != kArray) {
    reader_.read_bytes(marker == kDate ? 8 : header >> 1U);
    return nullptr;
  }
  json array = json::object();
  read_named_values(array, depth);
  for (std::uint32_t index = 0; index < header >> 1U; ++index) {
    array[std::to_string(index)] = read_value(depth + 1);
  }
  return array;
}

std::uint32_t Amf3Reader::read_integer() {
  std::uint32_t value = 0;
  for (int count = 0; count < 3; ++count) {
    const std::uint32_t byte = reader_.read_integer(1);
    value = value << 7U | (byte & 127U);
    if (byte < 128) return value;
  }
  return value << 8U | reader_.read_integer(1);
}

std::string_view Amf3Reader::read_string() {
  const std::uint32_t header = read_integer();
  if ((header & 1U) == 0) return resolve_reference(strings_, header >> 1U);
  return header == 1 ? std::string_view() : strings_.emplace_back(reader_.read_bytes(header >> 1U));
}

std::string Amf3Reader::copy_text(std::string_view text) {
  text_size_ += text.size();
  if (text_size_ <= kMaxTextSize) return std::string(text);
  throw Error("bad_message", "AMF3 strings exceed {} bytes", kMaxTextSize);
}

void Amf3Reader::read_named_values(json& object, int depth) {
  for (std::string name; !(name = copy_text(read_string())).empty();) {
    object[name] = read_value(depth + 1);
  }
}

json Amf3Reader::read_object(std::uint32_t header, int depth) {
  std::size_t index = header >> 2U;
  if ((header & 2U) != 0) {
    if ((header & 4U) != 0)
      throw Error("bad_message", "AMF3 externalizable objects are not supported");
    index = traits_.size();
    Traits& traits = traits_.emplace_back(Traits{.is_dynamic = (header & 8U) != 0});
    read_string();  // The class name.
    for (std::uint32_t count = header >> 4U; count > 0; --count) {
      count_value();
      traits.member_names.push_back(read_string());
    }
  }
  const Traits traits = resolve_reference(traits_, index);  // A nested object may move the table.
  json object = json::object();
  for (const std::string_view name : traits.member_names)
    object[copy_text(name)] = read_value(depth + 1);
  if (traits.is_dynamic) read_named_values(object, depth);
  return object;
}

}  // namespace vmesh::rtmp
