#pragma once

#include <cstddef>
#include <cstdint>

#include "core/settings.h"
#include "encoding/encoder_pool.h"
#include "host/process_config.h"
#include "security/certificates.h"
#include "system/toml_file.h"

namespace vmesh::node {

struct NodeConfig {
  ProcessConfig process;
  Settings settings;
  std::size_t http_thread_count = 1;
  security::CredentialPaths https_paths;  // Empty without HTTPS.
  bool requires_encrypted_ingest = false;
  std::string congestion_control;
  std::uint64_t storage_limit_bytes = 0;  // 0 leaves only the file system's limit.
  codec::CostMode encoder_cost_mode = codec::CostMode::kCpu;
};

// Reads the keys of docs/configuration.md. Throws Error("bad_config"), also for an unknown key.
[[nodiscard]] NodeConfig read_node_config(TomlTable table);

}  // namespace vmesh::node
