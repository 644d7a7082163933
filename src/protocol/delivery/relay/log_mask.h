#pragma once

#include <bit>
#include <cstdint>

#include "core/ids.h"

namespace vmesh::delivery {

// A set of one channel's renditions. Bit n stands for log number n.
using LogMask = std::uint32_t;

[[nodiscard]] constexpr LogMask get_log_bit(LogNumber number) {
  return number < 32 ? LogMask{1} << number : 0;
}

[[nodiscard]] constexpr bool contains_log(LogMask mask, LogNumber number) {
  return (mask & get_log_bit(number)) != 0;
}

// Returns every rendition of a channel with `log_count` logs.
[[nodiscard]] constexpr LogMask get_rendition_mask(LogNumber log_count) {
  return (get_log_bit(log_count) - 1) & ~get_log_bit(kFrameLog);
}

// The log numbers of a mask in ascending order, for a range-based loop.
class LogNumbers {
 public:
  explicit constexpr LogNumbers(LogMask mask) : mask_(mask) {}

  [[nodiscard]] constexpr LogNumbers begin() const { return *this; }
  [[nodiscard]] static constexpr LogNumbers end() { return LogNumbers(0); }
  constexpr LogNumber operator*() const { return static_cast<LogNumber>(std::countr_zero(mask_)); }
  constexpr void operator++() { mask_ &= mask_ - 1; }
  constexpr bool operator==(const LogNumbers&) const = default;

 private:
  LogMask mask_;
};

}  // namespace vmesh::delivery
