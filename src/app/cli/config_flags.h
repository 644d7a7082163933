#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <vector>

#include "host/process_config.h"
#include "system/toml_file.h"

namespace vmesh::cli {

struct ConfigFlag {
  std::string key;  // "data_directory" becomes --data-directory.
  std::string description;
};

// Adds --config, --set KEY=VALUE, and a flag for each key that nodes and controllers share and for
// each of `extra_flags`. After parsing, the returned function loads the file with those overrides.
[[nodiscard]] std::function<TomlTable()> add_config_flags(
    CLI::App& command, const std::vector<ConfigFlag>& extra_flags);

// Adds --check, and returns that option.
[[nodiscard]] const CLI::Option* add_check_flag(CLI::App& command);

// Prints the result of --check. Throws Error if the process would refuse its credentials.
void check_process_config(const node::ProcessConfig& config, security::Role role);

}  // namespace vmesh::cli
