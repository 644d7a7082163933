#include "net/tls_handshake.h"

#include <pthread.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/write.hpp>

#include "net/handshake_queue.h"
#include "system/system.h"

namespace vmesh::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using security::MutualTlsSession;

// Below the core thread, which renews leases, and above the encoders of costly renditions.
constexpr int kNiceIncrement = 5;

// Its pending step owns it, so only one thread at a time has access.
struct Handshake {
  std::weak_ptr<tcp::socket> socket;
  security::MutualTlsPointer context;
  MutualTlsSession::Side side;
  HandshakeHandler on_finished;
  std::shared_ptr<HandshakeState> state;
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

using HandshakePointer = std::unique_ptr<Handshake>;

void wait_for_input(tcp::socket& socket, HandshakePointer handshake);

void finish_step(HandshakePointer handshake) {
  const auto socket = handshake->find_open_socket();
  if (!socket) return;
  handshake->state->is_computing = false;
  if (!handshake->bytes.empty()) handshake->state->send_time = MonotonicClock::now();
  error_code error;
  // The send buffer of a new connection has room for a whole handshake.
  asio::write(*socket, asio::buffer(handshake->bytes), error);
  const std::string session_error = handshake->session->get_error();
  if (error || !session_error.empty()) {
    return handshake->on_finished(nullptr, session_error.empty() ? error.message() : session_error);
  }
  if (!handshake->session->is_established()) return wait_for_input(*socket, std::move(handshake));
  handshake->on_finished(std::move(handshake->session), {});
}

class HandshakeThread : public asio::execution_context::service {
 public:
  static inline asio::execution_context::id id;

  explicit HandshakeThread(asio::execution_context& context) : service(context) {
    asio::post(*pool_, [] {
      pthread_setname_np(pthread_self(), "vmesh-handshake");
      lower_thread_priority(kNiceIncrement);
    });
  }

  void queue_step(const tcp::socket::executor_type& executor, HandshakePointer handshake) {
    HandshakePriority priority = HandshakePriority::kUrgent;
    if (!handshake->state->is_urgent) {
      priority = handshake->session ? HandshakePriority::kStarted : HandshakePriority::kNew;
    }
    queue_.push_step(priority, std::move(handshake));
    asio::post(*pool_, [this, work = asio::make_work_guard(executor)] {
      HandshakePointer next = queue_.pop_step();
      next->compute_step();
      asio::post(work.get_executor(),
                 [result = std::move(next)]() mutable { finish_step(std::move(result)); });
    });
  }

 private:
  void shutdown() override {
    pool_.reset();
    queue_.clear();
  }

  HandshakeQueue<HandshakePointer> queue_;
  std::unique_ptr<asio::thread_pool> pool_ = std::make_unique<asio::thread_pool>(1);
};

void start_step(tcp::socket& socket, HandshakePointer handshake) {
  handshake->state->is_computing = true;
  auto& context = asio::query(socket.get_executor(), asio::execution::context);
  asio::use_service<HandshakeThread>(context).queue_step(socket.get_executor(),
                                                         std::move(handshake));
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
  start_step(*socket, std::move(handshake));
}

void wait_for_input(tcp::socket& socket, HandshakePointer handshake) {
  socket.async_wait(tcp::socket::wait_read, [state = std::move(handshake)](error_code) mutable {
    read_input(std::move(state));
  });
}

}  // namespace

bool HandshakeState::has_timed_out(const tcp::socket& socket, MonotonicTime now,
                                   Duration timeout) const {
  if (is_computing || now - send_time < timeout) return false;
  error_code ignored_error;
  return socket.available(ignored_error) == 0;
}

void start_tls_handshake(const std::shared_ptr<tcp::socket>& socket,
                         security::MutualTlsPointer context, MutualTlsSession::Side side,
                         HandshakeHandler on_finished, std::shared_ptr<HandshakeState> state) {
  error_code ignored_error;
  socket->non_blocking(true, ignored_error);
  auto handshake = std::make_unique<Handshake>(
      Handshake{socket, std::move(context), side, std::move(on_finished), std::move(state)});
  (side == MutualTlsSession::Side::kClient ? start_step : wait_for_input)(*socket,
                                                                          std::move(handshake));
}

}  // namespace vmesh::net
