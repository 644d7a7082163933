#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <memory>

#include "core/time.h"
#include "security/mutual_tls_session.h"

namespace vmesh::net {

// Receives a session that is established, or null and the cause.
using HandshakeHandler =
    std::function<void(std::unique_ptr<security::MutualTlsSession>, const std::string& error)>;

// What a handshake shares with its caller, on the io_context's thread.
struct HandshakeState {
  bool is_urgent = false;  // Set by the caller. Its steps then precede those of other handshakes.
  bool is_computing = false;  // A step is queued or running.
  // When this side last sent bytes. Input that completes no flight does not advance it.
  MonotonicTime send_time = MonotonicClock::now();

  // True if the peer has not answered for `timeout`. Delays in this process do not count.
  [[nodiscard]] bool has_timed_out(const boost::asio::ip::tcp::socket& socket, MonotonicTime now,
                                   Duration timeout) const;
};

// Runs a TLS handshake on a connected socket, and makes the socket non-blocking. The public-key
// operations run on one extra thread per io_context, so that many handshakes do not delay
// heartbeats. `on_finished` runs on the io_context's thread after this call returns, and never
// after the socket is closed or destroyed. The caller enforces a timeout by closing the socket.
void start_tls_handshake(
    const std::shared_ptr<boost::asio::ip::tcp::socket>& socket, security::MutualTlsPointer context,
    security::MutualTlsSession::Side side, HandshakeHandler on_finished,
    std::shared_ptr<HandshakeState> state = std::make_shared<HandshakeState>());

}  // namespace vmesh::net
