#pragma once

// AMF0, the encoding of RTMP commands, as JSON values. A value in the input may switch to AMF3.

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

namespace vmesh::rtmp {

// Returns an array of the values in `bytes`. Throws Error("bad_message"), also for more than 16
// levels of nesting.
[[nodiscard]] nlohmann::json decode_amf(std::string_view bytes);

// `values` is an array of nulls, numbers, strings shorter than 64 KiB, and objects of those.
[[nodiscard]] std::string encode_amf(const nlohmann::json& values);

}  // namespace vmesh::rtmp
