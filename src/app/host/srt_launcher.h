#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "encoding/media_process.h"
#include "host/node_config.h"
#include "host/process.h"
#include "runtime/inputs.h"

namespace vmesh::node {

// Holds the SRT port, and starts `vmesh-media srt-gateway` on it when a datagram arrives. An idle
// node thus has none of libsrt's threads. Not thread-safe.
//
// The gateway's standard output is a private socket that carries lines. The gateway sends either
// a StreamKeyRequest as a JSON object, or a failure to log. It receives "request_id" with
// "stream_key", with "code" and "message", or alone.
class SrtLauncher {
 public:
  using RequestHandler = std::function<void(StreamKeyRequest)>;

  // The gateway publishes at `ingest_endpoint`. Throws Error("listen_failed").
  SrtLauncher(Process& process, const NodeConfig& config,
              const boost::asio::ip::tcp::endpoint& ingest_endpoint,
              RequestHandler request_handler);

  void execute(const StreamKeyResponse& response);

 private:
  void wait_for_datagram();
  void start_gateway();
  void read_line();
  void handle_line(const std::string& line);
  void stop_gateway();
  void report_failure(std::string detail);

  Process& process_;
  std::vector<std::string> arguments_;
  RequestHandler request_handler_;
  boost::asio::ip::udp::socket socket_;
  boost::asio::steady_timer restart_timer_;
  std::optional<codec::MediaProcess> gateway_;
  std::optional<boost::asio::posix::stream_descriptor> connection_;
  std::string input_;
};

}  // namespace vmesh::node
