#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <cstddef>
#include <memory>
#include <string>
#include <vector>

#include "host/node_config.h"
#include "host/process.h"
#include "http/tls_context.h"
#include "net/ingest_server.h"

namespace vmesh::node {

// The TCP listeners for broadcasters: the native protocol and RTMP, each also over TLS. Logs their
// refusals. Not thread-safe.
class IngestListeners {
 public:
  // With a null `tls_context`, there is no TLS listener. Throws Error("listen_failed").
  IngestListeners(Process& process, const NodeConfig& config, const http::TlsContext* tls_context,
                  const net::IngestServer::InputHandler& input_handler);

  // Returns the server that issued `connection_id`.
  [[nodiscard]] net::IngestServer& get_server(ConnectionId connection_id);
  // The native listener without TLS. With require_encrypted_ingest it is on the loopback interface,
  // for the SRT gateway.
  [[nodiscard]] boost::asio::ip::tcp::endpoint get_native_endpoint() const {
    return {boost::asio::ip::make_address(native_host_), servers_.front()->get_port()};
  }
  [[nodiscard]] std::size_t get_connection_count() const;
  void set_frozen(bool frozen);

 private:
  std::string native_host_;
  std::vector<std::unique_ptr<net::IngestServer>> servers_;
};

}  // namespace vmesh::node
