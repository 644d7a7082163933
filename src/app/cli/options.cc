#include "cli/options.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "core/channel.h"
#include "core/error.h"
#include "net/public_tls.h"
#include "system/toml_file.h"

namespace vmesh::cli {

using client::Json;

client::AdminClient ClusterOptions::create_client() const {
  if (addresses.empty()) {
    return client::AdminClient(std::filesystem::path(directory), credentials_directory);
  }
  const char* default_path = std::getenv("VMESH_CREDENTIALS");
  if (credentials_directory.empty() && default_path == nullptr) {
    throw Error("bad_option",
                "--address needs --credentials or VMESH_CREDENTIALS: the directory from `vmesh "
                "credentials issue admin`");
  }
  return {parse_addresses(addresses),
          credentials_directory.empty() ? default_path : credentials_directory};
}

std::vector<net::HttpAddress> parse_addresses(const std::vector<std::string>& texts) {
  std::vector<net::HttpAddress> addresses;
  addresses.reserve(texts.size());
  for (const std::string& text : texts) addresses.push_back(net::parse_http_address(text));
  return addresses;
}

void add_addresses_option(CLI::App& command, const std::string& flag,
                          std::vector<std::string>& addresses, const std::string& description) {
  command.add_option(flag, addresses, description)
      ->type_name("HOST:PORT,...")
      ->allow_extra_args(false)
      ->delimiter(',');
}

CLI::App* add_cluster_options(CLI::App& command, ClusterOptions& options) {
  command.add_flag("--json", options.prints_json, "Print JSON");
  command.add_option("--credentials", options.credentials_directory,
                     "Directory of an administrator's credentials (default: those in --dir, or "
                     "$VMESH_CREDENTIALS with --address)");
  CLI::App* group = command.add_option_group("Cluster");
  group->add_option("--dir", options.directory, "Directory of a local cluster");
  add_addresses_option(*group, "--address", options.addresses, "Admin addresses of controllers");
  group->require_option(1);
  return group;
}

CLI::Option* add_channel_option(CLI::App& command, const std::string& flag, std::string& name) {
  return command.add_option(flag, name, "Name of the channel")->check([](const std::string& text) {
    try {
      check_name("channel", text);
      return std::string();
    } catch (const Error& error) {
      return std::string(error.what());
    }
  });
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& flag,
                                 std::optional<Duration>& duration,
                                 const std::string& description) {
  const auto parse_value = [&duration, flag](const std::string& text) {
    duration = parse_duration(text);
    if (duration) return;
    throw CLI::ValidationError(flag, fmt::format("\"{}\", expected a value such as 6s", text));
  };
  return command.add_option_function<std::string>(flag, parse_value, description)
      ->type_name("DURATION");
}

void add_https_ca_option(CLI::App& command, std::string& path) {
  command
      .add_option("--https-ca-file", path,
                  "Authority of the nodes' public certificates (default: that of --dir, or the "
                  "system's); implies --tls")
      ->check(CLI::ExistingFile);
}

std::shared_ptr<boost::asio::ssl::context> create_tls_context(const ClusterOptions& options,
                                                              std::filesystem::path https_ca_path) {
  if (https_ca_path.empty() && !options.directory.empty()) {
    https_ca_path = cluster::get_https_authority_paths(options.directory).certificate_file;
  }
  return net::create_public_tls_context(https_ca_path);
}

void print_json(const Json& document) {
  fmt::print("{}\n", document.dump(-1, ' ', false, Json::error_handler_t::replace));
}

std::string format_value(const Json& value) {
  if (value.empty()) return "-";
  if (value.is_string()) return value.get<std::string>();
  if (!value.is_array()) return value.dump();
  std::vector<std::string> items;
  for (const Json& item : value) items.push_back(format_value(item));
  return fmt::format("{}", fmt::join(items, ","));
}

void print_table(const std::vector<std::vector<std::string>>& rows) {
  std::vector<std::size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t index = 0; index + 1 < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size() + 2);
    }
  }
  for (const auto& row : rows) {
    std::string line;
    for (std::size_t index = 0; index < row.size(); ++index) {
      line += fmt::format("{:{}}", row[index], widths[index]);
    }
    fmt::print("{}\n", line);
  }
}

}  // namespace vmesh::cli
