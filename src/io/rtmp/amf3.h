#pragma once

#include <nlohmann/json.hpp>
#include <string_view>
#include <vector>

#include "core/big_endian.h"

namespace vmesh::rtmp {

inline constexpr int kMaxAmfDepth = 16;

// Reads the AMF3 values of one message as JSON. Dates, XML, byte arrays and references to objects
// become null, since no command needs them. Throws Error("bad_message").
class Amf3Reader {
 public:
  explicit Amf3Reader(ByteReader& reader) : reader_(reader) {}

  // `depth` is the value's level of nesting, from 1.
  nlohmann::json read_value(int depth);
  // Counts one AMF0 or AMF3 value, or one member name, towards the limit of the message.
  void count_value();

 private:
  struct Traits {
    bool is_dynamic = false;
    std::vector<std::string_view> member_names;
  };

  std::uint32_t read_integer();
  std::string_view read_string();
  // Bounds the text that references can expand to.
  std::string copy_text(std::string_view text);
  void read_named_values(nlohmann::json& object, int depth);
  nlohmann::json read_object(std::uint32_t header, int depth);

  ByteReader& reader_;
  std::vector<std::string_view> strings_;
  std::vector<Traits> traits_;
  std::size_t text_size_ = 0;
  std::size_t value_count_ = 0;
};

[[nodiscard]] double read_amf_number(ByteReader& reader);

}  // namespace vmesh::rtmp
