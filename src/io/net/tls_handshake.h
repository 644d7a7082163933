#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <memory>

#include "security/mutual_tls_session.h"

namespace vmesh::net {

// Receives a session that is established, or null and the cause.
using HandshakeHandler =
    std::function<void(std::unique_ptr<security::MutualTlsSession>, const std::string& error)>;

// Runs a TLS handshake on a connected socket, and makes the socket non-blocking. The public-key
// operations run on one extra thread per io_context, so that many handshakes do not delay
// heartbeats. `on_finished` runs on the io_context's thread after this call returns, and never
// after the socket is closed or destroyed. The caller enforces a timeout by closing the socket.
void start_tls_handshake(const std::shared_ptr<boost::asio::ip::tcp::socket>& socket,
                         security::MutualTlsPointer context, security::MutualTlsSession::Side side,
                         HandshakeHandler on_finished);

}  // namespace vmesh::net
