#pragma once

#include <cstdint>
#include <string>

namespace vmesh::media {

// Serves SRT publishers on the bound UDP socket that is standard input. Each becomes a native
// session at `host` and `ingest_port`, with a demultiplexer process of its own. Writes one line to
// standard output for each failure. Exits when that is closed, or after 30 s without a publisher.
void run_srt_gateway(const std::string& host, std::uint16_t ingest_port);

}  // namespace vmesh::media
