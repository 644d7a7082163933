#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace vmesh {

// Returns the 16-byte XXH3-128 of `data`. Detects corruption, not forgery.
[[nodiscard]] std::string compute_digest(std::string_view data);

// Returns the XXH3-64 of `data`. The value is the same on every platform.
[[nodiscard]] std::uint64_t compute_hash(std::string_view data, std::uint64_t seed = 0);

// Returns the 32-byte SHA-256 of `data`.
[[nodiscard]] std::string compute_sha256(std::string_view data);

// Returns `size` bytes of HKDF-SHA-256 (RFC 5869) without a salt. Requires a non-empty `secret`.
[[nodiscard]] std::string derive_key(std::string_view secret, std::string_view info,
                                     std::size_t size);

[[nodiscard]] std::string encode_hex(std::string_view data);
[[nodiscard]] std::string encode_base64(std::string_view data);  // With padding.

}  // namespace vmesh
