#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace vmesh::delivery {

inline constexpr std::size_t kMaxTokenSize = 4096;

// What a JWT claims. Nothing in it is trusted before PublicKey::verify_signature.
struct TokenClaims {
  std::string algorithm;
  std::string key_id;
  std::string channel;
  std::string viewer_id;  // Empty if the token has none.
};

// Throws AccessError if `token` is malformed, or not valid at `unix_time_s`.
[[nodiscard]] TokenClaims parse_token(std::string_view token, std::int64_t unix_time_s);

}  // namespace vmesh::delivery
