#pragma once

#include <fmt/format.h>

#include <compare>
#include <concepts>
#include <cstdint>
#include <limits>
#include <string>

namespace vmesh {

// A number of one kind. It converts to and from an integer, as protobuf fields and arithmetic
// require, but passing, assigning or comparing it as another kind does not compile.
template <typename Kind>
class Ordinal {
 public:
  constexpr Ordinal() = default;
  // NOLINTBEGIN(google-explicit-constructor)
  constexpr Ordinal(std::uint64_t value) : value_(value) {}
  constexpr operator std::uint64_t() const { return value_; }
  // NOLINTEND(google-explicit-constructor)

  template <typename OtherKind>
  Ordinal(Ordinal<OtherKind>) = delete;
  template <typename OtherKind>
  requires(!std::same_as<Kind, OtherKind>) bool operator==(Ordinal<OtherKind>) const = delete;
  template <typename OtherKind>
  requires(!std::same_as<Kind, OtherKind>) std::strong_ordering operator<=>(
      Ordinal<OtherKind>) const = delete;

  constexpr Ordinal& operator++() { return *this = value_ + 1; }
  constexpr Ordinal& operator--() { return *this = value_ - 1; }
  constexpr Ordinal operator++(int) { return value_++; }

  template <typename Json>
  friend void to_json(Json& json, Ordinal ordinal) {
    json = ordinal.value_;
  }

 private:
  std::uint64_t value_ = 0;
};

using NodeId = std::string;  // Also identifies a controller.
using ChannelId = std::uint64_t;
using Epoch = Ordinal<struct EpochKind>;
using LogIndex = Ordinal<struct LogIndexKind>;
using Sequence = Ordinal<struct SequenceKind>;  // Segment number.
using RequestId = std::uint64_t;
using ConnectionId = std::uint64_t;
using EncoderId = std::uint64_t;

// Log 0 of a channel holds its frames. Log r + 1 holds ChannelConfig.renditions[r].
using LogNumber = std::uint32_t;
inline constexpr LogNumber kFrameLog = 0;
inline constexpr LogNumber kSourceLog = 1;

struct LogId {
  ChannelId channel_id = 0;
  LogNumber number = 0;
  auto operator<=>(const LogId&) const = default;  // NOLINT(modernize-use-nullptr)
};

struct SegmentKey {
  LogId log_id;
  Sequence sequence = 0;
  auto operator<=>(const SegmentKey&) const = default;  // NOLINT(modernize-use-nullptr)
};

}  // namespace vmesh

template <typename Kind>
struct std::numeric_limits<vmesh::Ordinal<Kind>> : std::numeric_limits<std::uint64_t> {};

template <typename Kind>
struct fmt::formatter<vmesh::Ordinal<Kind>> : fmt::formatter<std::uint64_t> {};
