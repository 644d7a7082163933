#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "host/node_config.h"
#include "host/process.h"
#include "runtime/inputs.h"
#include "system/file_descriptor.h"

namespace vmesh::node {

// Holds the SRT port, and starts `vmesh-media srt-gateway` on it when a datagram arrives. An idle
// node thus has none of libsrt's threads. libsrt cannot select the source address of its replies,
// so on a wildcard address each local address that is called gets its own socket and gateway. Not
// thread-safe.
//
// A gateway's standard output is a private socket that carries a JSON object per line. The gateway
// sends a PassphraseRequest, or a failure with "channel", "code" and "message". It receives
// "request_id" with "passphrase" and "gateway_secret", with "accepts_key", with "code" and
// "message", or alone.
class SrtLauncher {
 public:
  using InputHandler = std::function<void(Input)>;

  // Gateways publish at `ingest_endpoint`. Throws Error("listen_failed").
  SrtLauncher(Process& process, const NodeConfig& config,
              const boost::asio::ip::tcp::endpoint& ingest_endpoint, InputHandler input_handler);
  ~SrtLauncher();

  void execute(const PassphraseResponse& response);

 private:
  using Address = boost::asio::ip::address;
  struct Gateway;

  void wait_for_datagram();
  void handle_datagram();
  void start_gateway(const Address& address, int socket);
  void read_line(Gateway& gateway);
  void handle_line(const Gateway& gateway, const std::string& line);
  void stop_gateway(Gateway& gateway);
  void report_failure(std::string detail);

  Process& process_;
  std::vector<std::string> arguments_;
  std::string gateway_secret_;
  InputHandler input_handler_;
  boost::asio::ip::udp::endpoint endpoint_;
  http::FileDescriptor socket_;
  // Open only during a wait, so that a gateway's datagrams do not wake this thread.
  boost::asio::posix::stream_descriptor watched_socket_;
  std::map<Address, std::unique_ptr<Gateway>> gateways_;
  // The gateway's address and request id of each unanswered PassphraseRequest.
  std::map<RequestId, std::pair<Address, std::uint64_t>> requests_;
  RequestId last_request_id_ = 0;
  std::string last_failure_;
  Throttle failure_throttle_;
};

}  // namespace vmesh::node
