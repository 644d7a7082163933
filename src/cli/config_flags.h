#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cli/commands.h"
#include "core/toml_file.h"

namespace vmesh::cli {

struct ConfigFlag {
  std::string key;  // "data_directory" becomes --data-directory.
  std::string description;
};

// Adds --config, --set KEY=VALUE, and a flag for each key that nodes and controllers share and for
// each of `extra_flags`. After parsing, the returned function loads the file with those overrides.
[[nodiscard]] std::function<TomlTable()> add_config_flags(
    CLI::App& command, const std::vector<ConfigFlag>& extra_flags);

}  // namespace vmesh::cli
