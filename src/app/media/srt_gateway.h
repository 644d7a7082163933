#pragma once

#include <cstdint>
#include <string>

namespace vmesh::media {

struct GatewayOptions {
  std::string host;
  std::uint16_t ingest_port = 0;
  bool requires_passphrase = false;
};

// Serves SRT publishers on the bound UDP socket that is standard input. Each becomes a native
// session at `host` and `ingest_port`, with a demultiplexer process of its own. Standard output is
// the socket of node::SrtLauncher. Exits when that is closed, or after 30 s without a publisher.
void run_srt_gateway(const GatewayOptions& options);

}  // namespace vmesh::media
