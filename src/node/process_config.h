#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "core/effects.h"
#include "core/toml_file.h"

namespace vmesh::node {

// The configuration keys that nodes and controllers share.
struct ProcessConfig {
  pb::NodeInfo self;      // id, cabinet, host (the advertised one), peer_port and admin_port.
  std::string bind_host;  // The address to listen on and connect from.
  std::filesystem::path data_directory;
  std::filesystem::path pid_file;  // Empty: none.
  std::filesystem::path log_file;  // Empty: standard error.
  Severity log_level = Severity::kInfo;
  bool allow_fault_injection = false;
};

// Returns the canonical text of an IPv4 or IPv6 address. Throws Error("bad_config").
[[nodiscard]] std::string read_ip_address(TomlTable& table, std::string_view key,
                                          std::optional<std::string> default_value = {});

// Reads id, cabinet, host, advertise_host, peer_port, admin_port, data_directory, pid_file,
// log_file, log_level and allow_fault_injection. Throws Error("bad_config").
[[nodiscard]] ProcessConfig read_process_config(TomlTable& table);

}  // namespace vmesh::node
