#pragma once

#include <string>

namespace vmesh::security {

// Returns bytes from OpenSSL's generator. Thread-safe.
[[nodiscard]] std::string generate_random_bytes(std::size_t size);

// Returns 128 bits from a cryptographic generator, in hexadecimal.
[[nodiscard]] std::string generate_secret();

}  // namespace vmesh::security
