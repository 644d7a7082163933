#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace vmesh::security {

// Returns the hexadecimal SHA-256 of the public key of each certificate in the PEM file. Throws as
// storage::File does.
[[nodiscard]] std::vector<std::string> list_key_digests(const std::filesystem::path& path);

}  // namespace vmesh::security
