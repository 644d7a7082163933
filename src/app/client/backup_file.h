#pragma once

// The file of `vmesh cluster backup`: JSON {"format", "format_version", "sha256", "state"}.

#include <filesystem>
#include <nlohmann/json.hpp>

namespace vmesh::client {

// Replaces the file atomically. `state` comes from AdminClient::get_backup.
void write_backup_file(const std::filesystem::path& path, const nlohmann::json& state);
// Returns the state. Throws Error("bad_backup").
[[nodiscard]] nlohmann::json read_backup_file(const std::filesystem::path& path);

}  // namespace vmesh::client
