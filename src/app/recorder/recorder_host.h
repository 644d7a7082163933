#pragma once

#include <optional>
#include <string>

#include "client/admin_client.h"

namespace vmesh::recorder {

struct RecorderConfig {
  std::string destination;
  std::string s3_endpoint;
  std::string channel_prefix;
  std::string https_ca_file;  // Empty for the system's authorities.
  std::optional<net::HttpAddress> metrics_address;
};

// Executes the effects of a recording::Recorder until SIGINT or SIGTERM. Throws Error if the
// destination or the controllers refuse it at the start.
void run_recorder(const RecorderConfig& config, const client::AdminClient& admin);

}  // namespace vmesh::recorder
