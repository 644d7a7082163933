#include "net/ingest_server.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <deque>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "core/error.h"
#include "core/error_json.h"
#include "net/ingest_framing.h"
#include "net/tcp_listener.h"
#include "system/system.h"

namespace vmesh::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr std::size_t kReadSize = std::size_t{64} << 10;
constexpr std::size_t kOpeningReadSize = 4096;
// Closing connections above max_connection_count. One more displaces the oldest of them.
constexpr std::size_t kMaxClosingCount = 64;
// After these times, a connection yields to the next one, and a queue to the thread's other work.
constexpr Duration kConnectionTimeSlice = 1ms;
constexpr Duration kQueueTimeSlice = 2ms;
// A client that has this much unread input at the end of a pause may have more in its send buffer.
// For kBacklogTimeout, which covers a session's read-ahead, an empty socket does not disprove that.
constexpr std::size_t kMinBacklogSize = std::size_t{16} << 10;
constexpr Duration kBacklogTimeout = 2s;

struct Connection {
  Connection(ConnectionId connection_id, tcp::socket accepted_socket)
      : id(connection_id),
        socket(std::move(accepted_socket)),
        timer(socket.get_executor()),
        backlog_timer(socket.get_executor()) {}

  ConnectionId id;
  tcp::socket socket;
  asio::steady_timer timer;
  asio::steady_timer backlog_timer;       // Replies are deferred until its expiry.
  std::optional<MonotonicTime> deadline;  // For the first message, or for closing.
  std::unique_ptr<IngestTranslator> translator;
  std::string unparsed_input;      // The rest of the last read.
  bool has_pending_input = false;  // In unparsed_input, or inside the translator.
  std::deque<Input> final_inputs;  // What the end of the connection implies, not yet delivered.
  std::string output;
  bool announced = false;  // The input handler knows the connection, and expects IngestClosed.
  bool paused = false;
  bool closing = false;  // Sends `output` and a FIN, and discards input until the client's FIN.
  bool finished = false;
  bool queued = false;
  bool awaiting_read = false;
  bool awaiting_write = false;
  bool awaiting_backlog_timer = false;
};

}  // namespace

class IngestServer::Implementation : public std::enable_shared_from_this<Implementation> {
 public:
  Implementation(asio::io_context& io_context, IngestServerOptions options,
                 InputHandler input_handler)
      : io_context_(io_context),
        options_(std::move(options)),
        input_handler_(std::move(input_handler)),
        listener_(std::make_shared<TcpListener>(
            io_context, options_.host, options_.port,
            [this](tcp::socket socket) { add_connection(std::move(socket)); })) {
    options_.max_connection_count = fit_descriptor_share(options_.max_connection_count, 16);
    listener_->set_accepting(true);
  }

  void execute(const SendIngest& effect) {
    if (Connection* connection = find_open_connection(effect.connection_id)) {
      connection->translator->encode_message(effect.type, effect.body, connection->output);
      write_output(*connection);
    }
  }

  void execute(const CloseIngest& effect) {
    const auto entry = connections_.find(effect.connection_id);
    if (entry == connections_.end()) return;
    entry->second.announced = false;
    if (!entry->second.closing) start_closing(entry->second);
  }

  void execute(const PauseIngest& effect) {
    if (Connection* connection = find_open_connection(effect.connection_id)) {
      const bool was_paused = std::exchange(connection->paused, effect.paused);
      if (!was_paused || effect.paused) return;
      error_code error;
      if (options_.defers_replies && connection->socket.available(error) >= kMinBacklogSize)
        connection->backlog_timer.expires_after(kBacklogTimeout);
      schedule_service(*connection);
    }
  }

  void set_frozen(bool frozen) {
    frozen_ = frozen;
    listener_->set_accepting(!frozen);
    for (auto& [id, connection] : connections_) schedule_service(connection);
  }

  [[nodiscard]] std::uint16_t get_port() const { return listener_->get_port(); }
  [[nodiscard]] std::size_t get_connection_count() const { return connections_.size(); }

 private:
  Connection* find_open_connection(ConnectionId id) {
    const auto entry = connections_.find(id);
    if (entry == connections_.end()) return nullptr;
    return entry->second.closing || entry->second.finished ? nullptr : &entry->second;
  }

  // Returns a completion handler that clears `wait_flag`, if any, and queues the connection.
  std::function<void(error_code)> create_handler(ConnectionId id,
                                                 bool Connection::*wait_flag = nullptr) {
    return [weak_self = weak_from_this(), id, wait_flag](error_code) {
      const auto self = weak_self.lock();
      if (!self) return;
      const auto entry = self->connections_.find(id);
      if (entry == self->connections_.end()) return;
      if (wait_flag != nullptr) entry->second.*wait_flag = false;
      self->schedule_service(entry->second);
    };
  }

  void schedule_service(Connection& connection) {
    if (!std::exchange(connection.queued, true)) {
      (connection.announced ? announced_queue_ : unannounced_queue_).push_back(connection.id);
    }
    schedule_queues();
  }

  void schedule_queues() {
    if (std::exchange(is_scheduled_, true)) return;
    asio::post(io_context_, [weak_self = weak_from_this()] {
      if (const auto self = weak_self.lock()) self->service_queues();
    });
  }

  // Separate queues keep clients that have sent no message from delaying the broadcasters.
  void service_queues() {
    for (std::deque<ConnectionId>* queue : {&announced_queue_, &unannounced_queue_}) {
      const MonotonicTime end_time = MonotonicClock::now() + kQueueTimeSlice;
      while (!queue->empty() && MonotonicClock::now() < end_time) {
        const auto entry = connections_.find(queue->front());
        queue->pop_front();
        if (entry == connections_.end()) continue;
        entry->second.queued = false;
        service_connection(entry->second);
      }
    }
    is_scheduled_ = false;
    if (!announced_queue_.empty() || !unannounced_queue_.empty()) schedule_queues();
  }

  void wait_for_socket(Connection& connection, tcp::socket::wait_type wait_type,
                       bool Connection::*wait_flag) {
    if (std::exchange(connection.*wait_flag, true)) return;
    connection.socket.async_wait(wait_type, create_handler(connection.id, wait_flag));
  }

  void set_deadline(Connection& connection, Duration timeout) {
    connection.deadline = MonotonicClock::now() + timeout;
    connection.timer.expires_at(*connection.deadline);
    connection.timer.async_wait(create_handler(connection.id));
  }

  void add_connection(tcp::socket socket) {
    error_code error;
    socket.non_blocking(true, error);
    if (error) return;
    if (opening_ids_.size() >= options_.max_opening_count || (is_full() && !opening_ids_.empty())) {
      displace_oldest_opening();
    }
    if (connections_.size() >= options_.max_connection_count + max_closing_count_ &&
        !displace_oldest_closing()) {
      return;
    }
    const bool is_refused = is_full();
    const ConnectionId id = next_connection_id_++;
    Connection& connection = connections_.try_emplace(id, id, std::move(socket)).first->second;
    connection.translator = options_.create_translator();
    if (is_refused) {
      const Error refusal("overloaded", "node has reached its limit of {} ingest connections",
                          options_.max_connection_count);
      reject_connection(connection, refusal, /*retryable=*/true);
      return;
    }
    if (opening_ids_.size() >= options_.max_opening_count) displace_oldest_opening();
    opening_ids_.insert(id);
    set_deadline(connection, options_.hello_timeout);
    schedule_service(connection);
  }

  [[nodiscard]] bool is_full() const {
    return connections_.size() - closing_ids_.size() >= options_.max_connection_count;
  }

  // Returns false if each closing connection still has input for the handler.
  bool displace_oldest_closing() {
    const auto oldest = std::ranges::find_if(closing_ids_, [this](ConnectionId id) {
      const Connection& connection = connections_.at(id);
      return !connection.announced && connection.final_inputs.empty();
    });
    if (oldest == closing_ids_.end()) return false;
    write_output(connections_.at(*oldest));
    erase_connection(*oldest);
    return true;
  }

  void erase_connection(ConnectionId id) {
    opening_ids_.erase(id);
    closing_ids_.erase(id);
    connections_.erase(id);
  }

  // Idle connections thus cannot keep a broadcaster out.
  void displace_oldest_opening() {
    Connection& oldest = connections_.at(*opening_ids_.begin());
    const Error error("overloaded", "no {} before {} newer connections arrived",
                      oldest.translator->get_opening_name(), options_.max_opening_count);
    reject_connection(oldest, error, /*retryable=*/true);
    write_output(oldest);
    abort_connection(oldest);
  }

  // Runs only from completion handlers, because it calls input_handler_ and erases connections.
  void service_connection(Connection& connection) {
    if (frozen_) return;
    yield_time_ = MonotonicClock::now() + kConnectionTimeSlice;
    write_output(connection);
    read_input(connection);
    if (connection.deadline && MonotonicClock::now() >= *connection.deadline) {
      handle_timeout(connection);
    }
    const ConnectionId id = connection.id;
    std::deque<Input>& inputs = connection.final_inputs;
    if ((connection.closing || connection.finished) && std::exchange(connection.announced, false)) {
      for (FramedMessage& message : connection.translator->finish_input()) {
        inputs.emplace_back(IngestMessage{id, message.type, std::move(message.body)});
      }
      inputs.emplace_back(IngestClosed{id});
    }
    for (; !inputs.empty(); inputs.pop_front()) {
      if (must_yield()) return schedule_service(connection);
      input_handler_(std::move(inputs.front()));
    }
    if (connection.finished) erase_connection(id);
  }

  [[nodiscard]] bool must_yield() const { return MonotonicClock::now() >= yield_time_; }

  void handle_timeout(Connection& connection) {
    if (connection.closing) {
      connection.finished = true;
      return;
    }
    const Error error("bad_message", "no {} within {} s of connecting",
                      connection.translator->get_opening_name(),
                      to_seconds(options_.hello_timeout));
    reject_connection(connection, error, /*retryable=*/false);
  }

  [[nodiscard]] bool can_read(const Connection& connection) const {
    return !frozen_ && !connection.finished && (connection.closing || !connection.paused);
  }

  // Reads once, so that one broadcaster cannot monopolize the thread.
  void read_input(Connection& connection) {
    const auto is_parsing = [&] { return connection.has_pending_input && !connection.closing; };
    if (is_parsing()) deliver_messages(connection, std::exchange(connection.unparsed_input, {}));
    if (can_read(connection) && !is_parsing()) read_socket(connection);
    if (!connection.output.empty()) write_output(connection);
    if (!can_read(connection)) return;
    if (is_parsing()) return schedule_service(connection);
    wait_for_socket(connection, tcp::socket::wait_read, &Connection::awaiting_read);
  }

  void read_socket(Connection& connection) {
    read_buffer_.resize(kReadSize);
    const std::size_t capacity = connection.announced ? kReadSize : kOpeningReadSize;
    error_code error;
    const std::size_t size =
        connection.socket.read_some(asio::buffer(read_buffer_, capacity), error);
    if (error && error != asio::error::would_block) {
      connection.finished = true;
      return;
    }
    deliver_messages(connection, {read_buffer_.data(), size});
  }

  void deliver_messages(Connection& connection, std::string_view input) {
    connection.has_pending_input = true;
    while (connection.has_pending_input && !connection.closing && can_read(connection) &&
           !must_yield()) {
      std::optional<FramedMessage> message;
      try {
        message = connection.translator->parse_message(input, connection.output);
      } catch (const Error& error) {
        reject_connection(connection, error, /*retryable=*/false);
      }
      connection.has_pending_input = message || connection.translator->has_yielded();
      if (!message) continue;
      if (!std::exchange(connection.announced, true)) opening_ids_.erase(connection.id);
      connection.deadline.reset();
      input_handler_(IngestMessage{connection.id, message->type, std::move(message->body)});
    }
    if (!connection.closing) connection.unparsed_input = input;
  }

  // Returns true if `output` must wait. The connection is then serviced again.
  bool try_defer_output(Connection& connection) {
    if (!options_.defers_replies || !connection.announced || connection.closing ||
        connection.output.size() > options_.max_write_queue_size) {
      return false;
    }
    error_code error;
    if ((connection.has_pending_input && !connection.paused) ||
        connection.socket.available(error) > 0) {
      return true;
    }
    if (MonotonicClock::now() >= connection.backlog_timer.expiry()) return false;
    if (!std::exchange(connection.awaiting_backlog_timer, true)) {
      connection.backlog_timer.async_wait(
          create_handler(connection.id, &Connection::awaiting_backlog_timer));
    }
    return true;
  }

  void write_output(Connection& connection) {
    if (frozen_ || connection.finished) return;
    error_code error;
    if (!connection.output.empty()) {
      if (try_defer_output(connection)) return;
      connection.output.erase(0,
                              connection.socket.write_some(asio::buffer(connection.output), error));
    }
    if (error && error != asio::error::would_block) {
      abort_connection(connection);
    } else if (connection.output.size() > options_.max_write_queue_size) {
      abort_connection(connection);
    } else if (!connection.output.empty()) {
      wait_for_socket(connection, tcp::socket::wait_write, &Connection::awaiting_write);
    } else if (connection.closing) {
      connection.socket.shutdown(tcp::socket::shutdown_send, error);
    }
  }

  void reject_connection(Connection& connection, const Error& error, bool retryable) {
    connection.translator->encode_message(
        ingest::kError, format_error_json(error.get_code(), error.get_message(), retryable),
        connection.output);
    options_.on_refusal(error);
    start_closing(connection);
  }

  // Closing a socket with unread input sends a reset, which can discard the final ERROR.
  void start_closing(Connection& connection) {
    connection.closing = true;
    opening_ids_.erase(connection.id);
    closing_ids_.insert(connection.id);
    set_deadline(connection, options_.close_timeout);
    schedule_service(connection);
  }

  void abort_connection(Connection& connection) {
    connection.finished = true;
    schedule_service(connection);
  }

  asio::io_context& io_context_;
  IngestServerOptions options_;
  const std::size_t max_closing_count_ = fit_descriptor_share(kMaxClosingCount, 128);
  InputHandler input_handler_;
  std::shared_ptr<TcpListener> listener_;
  std::map<ConnectionId, Connection> connections_;
  std::set<ConnectionId> opening_ids_;  // Neither announced nor closing.
  std::set<ConnectionId> closing_ids_;
  std::deque<ConnectionId> announced_queue_;  // Of connections that await service_connection.
  std::deque<ConnectionId> unannounced_queue_;
  bool is_scheduled_ = false;  // service_queues is posted or running.
  MonotonicTime yield_time_;   // Of the connection in service_connection.
  std::vector<char> read_buffer_;
  ConnectionId next_connection_id_ = options_.first_connection_id;
  bool frozen_ = false;
};

IngestServer::IngestServer(asio::io_context& io_context, const IngestServerOptions& options,
                           InputHandler input_handler)
    : implementation_(
          std::make_shared<Implementation>(io_context, options, std::move(input_handler))) {}

IngestServer::~IngestServer() = default;

void IngestServer::execute(const SendIngest& effect) { implementation_->execute(effect); }
void IngestServer::execute(const CloseIngest& effect) { implementation_->execute(effect); }
void IngestServer::execute(const PauseIngest& effect) { implementation_->execute(effect); }
void IngestServer::set_frozen(bool frozen) { implementation_->set_frozen(frozen); }
std::uint16_t IngestServer::get_port() const { return implementation_->get_port(); }

std::size_t IngestServer::get_connection_count() const {
  return implementation_->get_connection_count();
}

}  // namespace vmesh::net
