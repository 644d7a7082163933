#pragma once

#include <array>
#include <boost/endian/conversion.hpp>
#include <concepts>
#include <string>
#include <string_view>

namespace vmesh {

template <std::unsigned_integral Integer>
void append_little_endian(std::string& output, Integer value) {
  std::array<unsigned char, sizeof(Integer)> bytes{};
  boost::endian::endian_store<Integer, sizeof(Integer), boost::endian::order::little>(bytes.data(),
                                                                                      value);
  output.append(bytes.begin(), bytes.end());
}

// Requires offset + sizeof(Integer) <= input.size().
template <std::unsigned_integral Integer>
[[nodiscard]] Integer load_little_endian(std::string_view input, std::size_t offset) {
  return boost::endian::endian_load<Integer, sizeof(Integer), boost::endian::order::little>(
      reinterpret_cast<const unsigned char*>(input.data() + offset));
}

}  // namespace vmesh
