#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "control/controller_core.h"
#include "host/process_config.h"
#include "net/http_client.h"
#include "system/toml_file.h"

namespace vmesh::control {

struct EtcdConfig {
  std::vector<net::HttpAddress> endpoints;
  // The etcd executable. If it is empty, this controller never replaces a member.
  std::filesystem::path command;
  std::filesystem::path crl_file;  // For the etcd member on this controller's host.
  std::uint16_t client_port = 2379;
  std::uint16_t peer_port = 2380;
  std::size_t member_count = 3;
  Duration member_timeout = 45s;
};

struct ControllerConfig {
  node::ProcessConfig process;
  ControllerSettings settings;
  EtcdConfig etcd;
  bool allows_private_webhooks = false;
};

// Throws Error("bad_config"), also for an unknown key.
[[nodiscard]] ControllerConfig read_controller_config(TomlTable& table);

}  // namespace vmesh::control
