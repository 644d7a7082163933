#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "runtime/effects.h"
#include "security/mutual_tls_context.h"
#include "system/toml_file.h"

namespace vmesh::node {

// The configuration keys that nodes and controllers share.
struct ProcessConfig {
  pb::NodeInfo self;      // id, cabinet, host (the advertised one), peer_port and admin_port.
  std::string bind_host;  // The address to listen on and connect from.
  std::filesystem::path data_directory;
  std::filesystem::path credentials_directory;
  std::filesystem::path pid_file;  // Empty: none.
  std::filesystem::path log_file;  // Empty: standard error.
  Severity log_level = Severity::kInfo;
  bool allow_fault_injection = false;
};

// Returns the canonical text of an IPv4 or IPv6 address. Throws Error("bad_config").
[[nodiscard]] std::string read_ip_address(TomlTable& table, std::string_view key,
                                          std::optional<std::string> default_value = {});

// Reads the keys of ProcessConfig. Throws Error("bad_config").
[[nodiscard]] ProcessConfig read_process_config(TomlTable& table);

// Throws Error("bad_credentials") unless they are those of `role` and config.self.id.
[[nodiscard]] std::shared_ptr<security::MutualTlsContext> load_credentials(
    const ProcessConfig& config, security::Role role);

}  // namespace vmesh::node
