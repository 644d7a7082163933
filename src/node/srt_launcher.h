#pragma once

#include <boost/asio/ip/udp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <cstdint>
#include <optional>
#include <string>

#include "codec/media_process.h"
#include "node/process.h"

namespace vmesh::node {

// Holds the SRT port, and starts `vmesh-media srt-gateway` on it when a datagram arrives. An idle
// node thus has none of libsrt's threads. Logs the gateway's failure reports. Not thread-safe.
class SrtLauncher {
 public:
  // Throws Error("listen_failed").
  SrtLauncher(Process& process, std::string host, std::uint16_t srt_port,
              std::uint16_t ingest_port);

 private:
  void wait_for_datagram();
  void start_gateway();
  void read_report();
  void stop_gateway();
  void report_failure(std::string detail);

  Process& process_;
  std::string host_;
  std::uint16_t ingest_port_;
  boost::asio::ip::udp::socket socket_;
  boost::asio::steady_timer restart_timer_;
  std::optional<codec::MediaProcess> gateway_;
  std::optional<boost::asio::posix::stream_descriptor> reports_;
  std::string report_buffer_;
};

}  // namespace vmesh::node
