#include "cli/config_flags.h"

#include <fmt/core.h>

#include <algorithm>
#include <memory>

namespace vmesh::cli {

std::function<TomlTable()> add_config_flags(CLI::App& command,
                                            const std::vector<ConfigFlag>& extra_flags) {
  struct Arguments {
    std::string config_path;
    TomlTable::Overrides overrides;
  };
  const auto arguments = std::make_shared<Arguments>();
  command.add_option("--config", arguments->config_path, "TOML file; see docs/configuration.md");

  std::vector<ConfigFlag> flags{{"id", "Unique name of the process"},
                                {"cabinet", "Name of its failure domain"},
                                {"host", "IP address to listen on and connect from"},
                                {"advertise_host", "IP address that others use to reach it"},
                                {"peer_port", "UDP port for peers"},
                                {"admin_port", "Port for the admin API and metrics"},
                                {"data_directory", "Directory for its persistent state"},
                                {"credentials_directory", "Output of `vmesh credentials issue`"},
                                {"log_file", "File for its log, instead of standard error"},
                                {"log_level", "debug, info or warning"}};
  flags.insert(flags.end(), extra_flags.begin(), extra_flags.end());
  for (const ConfigFlag& flag : flags) {
    std::string name = "--" + flag.key;
    std::replace(name.begin(), name.end(), '_', '-');
    command.add_option_function<std::string>(
        name,
        [arguments, key = flag.key](const std::string& value) {
          arguments->overrides[key] = value;
        },
        flag.description);
  }
  command.add_option_function<std::vector<std::string>>(
      "--set",
      [arguments](const std::vector<std::string>& assignments) {
        for (const std::string& assignment : assignments) {
          const std::size_t offset = assignment.find('=');
          if (offset == std::string::npos) {
            throw CLI::ValidationError("--set", "expected KEY=VALUE, got " + assignment);
          }
          arguments->overrides[assignment.substr(0, offset)] = assignment.substr(offset + 1);
        }
      },
      "Override any key of the file: KEY=VALUE");
  return [arguments] { return TomlTable::load_file(arguments->config_path, arguments->overrides); };
}

const CLI::Option* add_check_flag(CLI::App& command) {
  return command.add_flag("--check")->description(
      "Only check the settings and credentials, and exit");
}

void check_process_config(const node::ProcessConfig& config, security::Role role) {
  std::ignore = node::load_credentials(config, role);
  fmt::print("The settings and credentials of {} are valid.\n", config.self.id());
}

}  // namespace vmesh::cli
