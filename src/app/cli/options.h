#pragma once

// Options and output that several subcommands share.

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/admin_client.h"
#include "core/time.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
class Option;
}  // namespace CLI

namespace vmesh::cli {

struct ClusterOptions {
  std::string directory;
  std::vector<std::string> addresses;
  std::string credentials_directory;
  bool prints_json = false;

  [[nodiscard]] client::AdminClient create_client() const;
};

// Adds --json and --credentials, and requires exactly one of --dir and --address. Returns the group
// of those two.
CLI::App* add_cluster_options(CLI::App& command, ClusterOptions& options);

CLI::Option* add_channel_option(CLI::App& command, const std::string& flag, std::string& name);

CLI::Option* add_duration_option(CLI::App& command, const std::string& flag,
                                 std::optional<Duration>& duration, const std::string& description);

void add_addresses_option(CLI::App& command, const std::string& flag,
                          std::vector<std::string>& addresses, const std::string& description);
[[nodiscard]] std::vector<net::HttpAddress> parse_addresses(const std::vector<std::string>& texts);

void add_https_ca_option(CLI::App& command, std::string& path);
// Trusts `https_ca_path` or, if that is empty, the authority of the local cluster or the system.
[[nodiscard]] std::shared_ptr<boost::asio::ssl::context> create_tls_context(
    const ClusterOptions& options, std::filesystem::path https_ca_path);

// Prints `document` on one line.
void print_json(const client::Json& document);

// Formats a string without quotes, null as "-", and an array as a comma-separated list.
[[nodiscard]] std::string format_value(const client::Json& value);

// Prints rows with aligned columns.
void print_table(const std::vector<std::vector<std::string>>& rows);

}  // namespace vmesh::cli
