#pragma once

#include <string>

namespace vmesh::security {

// Returns 128 bits from a cryptographic generator, in hexadecimal.
[[nodiscard]] std::string generate_secret();

}  // namespace vmesh::security
