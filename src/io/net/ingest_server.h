#pragma once

#include <boost/asio/io_context.hpp>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "core/error.h"
#include "core/time.h"
#include "net/ingest_translator.h"
#include "runtime/inputs.h"

namespace vmesh::net {

struct IngestServerOptions {
  std::string host;                         // An IP address.
  std::uint16_t port = 0;                   // 0 selects a free port.
  std::size_t max_connection_count = 1024;  // Closing connections do not count.
  // Connections that have not yet sent a message. One more displaces the oldest of them.
  std::size_t max_opening_count = 256;
  std::size_t max_write_queue_size = std::size_t{64} << 10;  // Bytes. More closes the connection.
  Duration hello_timeout = 5s;
  Duration close_timeout = 1s;  // How long a closing connection waits for the client to close.
  // Replies wait until the client's input has been read, and for 2 s after a pause that left a
  // backlog. A client that has already closed answers them with a reset, which discards the part of
  // its stream that pacing has held back.
  bool defers_replies = false;
  ConnectionId first_connection_id = 1;
  std::function<std::unique_ptr<IngestTranslator>()> create_translator = [] {
    return std::make_unique<NativeTranslator>();
  };
  // Receives the errors that the server itself sends to a client.
  std::function<void(const Error&)> on_refusal = [](const Error&) {};
};

// Carries an ingest protocol over TCP. Runs on the caller's io_context, which has one
// thread. Not thread-safe. The destructor closes every connection without IngestClosed.
// Connections are served round-robin, and the thread's other handlers run every few milliseconds.
class IngestServer {
 public:
  // Receives IngestMessage, and IngestClosed once for a connection that delivered a message and
  // ended for any reason but CloseIngest. Never called from inside a member function, and may call
  // any of them.
  using InputHandler = std::function<void(Input)>;

  // Starts listening. Throws Error("listen_failed").
  IngestServer(boost::asio::io_context& io_context, const IngestServerOptions& options,
               InputHandler input_handler);
  ~IngestServer();
  IngestServer(const IngestServer&) = delete;
  IngestServer& operator=(const IngestServer&) = delete;

  // These ignore an unknown or closed connection_id.
  void execute(const SendIngest& effect);
  void execute(const CloseIngest& effect);
  void execute(const PauseIngest& effect);

  // Emulates a partition: while frozen, the server neither accepts, reads, writes nor closes.
  void set_frozen(bool frozen);

  [[nodiscard]] std::uint16_t get_port() const;
  [[nodiscard]] std::size_t get_connection_count() const;

 private:
  class Implementation;
  std::shared_ptr<Implementation> implementation_;
};

}  // namespace vmesh::net
