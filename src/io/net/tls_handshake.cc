#include "net/tls_handshake.h"

#include <boost/asio/write.hpp>

#include "net/handshake_thread.h"

namespace vmesh::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using security::MutualTlsSession;

// Its pending step owns it, so only one thread at a time has access.
struct Handshake {
  std::weak_ptr<tcp::socket> socket;
  security::MutualTlsPointer context;
  MutualTlsSession::Side side;
  HandshakeHandler on_finished;
  std::unique_ptr<MutualTlsSession> session;  // Null until the first step.
  std::string bytes;                          // The input of a step, then its output.

  [[nodiscard]] std::shared_ptr<tcp::socket> find_open_socket() const {
    auto live_socket = socket.lock();
    return live_socket && live_socket->is_open() ? live_socket : nullptr;
  }

  void compute_step() {
    if (socket.expired()) return;
    if (!session) session = std::make_unique<MutualTlsSession>(*context, side);
    bytes = session->continue_handshake(bytes);
  }
};

using HandshakePointer = std::shared_ptr<Handshake>;

void wait_for_input(tcp::socket& socket, HandshakePointer handshake);

void finish_step(const HandshakePointer& handshake) {
  const auto socket = handshake->find_open_socket();
  if (!socket) return;
  error_code error;
  // The send buffer of a new connection has capacity for a whole handshake.
  asio::write(*socket, asio::buffer(handshake->bytes), error);
  const std::string session_error = handshake->session->get_error();
  if (error || !session_error.empty()) {
    return handshake->on_finished(nullptr, session_error.empty() ? error.message() : session_error);
  }
  if (!handshake->session->is_established()) return wait_for_input(*socket, handshake);
  handshake->on_finished(std::move(handshake->session), {});
}

void start_step(tcp::socket& socket, const HandshakePointer& handshake) {
  queue_handshake_step(
      socket.get_executor(),
      handshake->session ? HandshakePriority::kStarted : HandshakePriority::kNew,
      [handshake] { handshake->compute_step(); }, [handshake] { finish_step(handshake); });
}

void read_input(HandshakePointer handshake) {
  const auto socket = handshake->find_open_socket();
  if (!socket) return;
  error_code error;
  std::string& bytes = handshake->bytes;
  bytes.resize(MutualTlsSession::kMaxHandshakeInputSize);
  bytes.resize(socket->read_some(asio::buffer(bytes), error));
  if (error == asio::error::would_block) return wait_for_input(*socket, std::move(handshake));
  if (error) return handshake->on_finished(nullptr, error.message());
  start_step(*socket, handshake);
}

void wait_for_input(tcp::socket& socket, HandshakePointer handshake) {
  socket.async_wait(tcp::socket::wait_read, [state = std::move(handshake)](error_code) mutable {
    read_input(std::move(state));
  });
}

}  // namespace

void start_tls_handshake(const std::shared_ptr<tcp::socket>& socket,
                         security::MutualTlsPointer context, MutualTlsSession::Side side,
                         HandshakeHandler on_finished) {
  error_code ignored_error;
  socket->non_blocking(true, ignored_error);
  auto handshake = std::make_shared<Handshake>(
      Handshake{socket, std::move(context), side, std::move(on_finished)});
  if (side == MutualTlsSession::Side::kClient) return start_step(*socket, handshake);
  wait_for_input(*socket, std::move(handshake));
}

}  // namespace vmesh::net
