#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "event_loop.h"
#include "tls_client.h"

namespace vmesh::bench {

struct Endpoint {
  std::string host;  // An IPv4 address or a host name.
  int port = 0;
  bool uses_tls = false;
  bool operator==(const Endpoint&) const = default;
};

// A reusable TCP client connection. All socket I/O of the load generator is here.
// The listener is called only from the event loop, and may close or reopen the connection.
class Connection : private EventHandler {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void handle_data(std::string_view data) = 0;
    // The peer closed, reset or refused the connection, which is closed by now.
    virtual void handle_close() = 0;
  };

  // An empty `source_address` lets the kernel choose. `receive_bytes_per_second` 0 is unlimited.
  Connection(EventLoop& loop, Listener& listener, const std::string& source_address,
             double receive_bytes_per_second = 0);
  ~Connection() override { close(); }

  // Throws std::system_error if this host is out of descriptors or ports.
  void open(const Endpoint& endpoint);
  void send(std::string_view data);
  void close();
  // Closes with a TCP reset.
  void reset();
  // Closes without telling the peer: the socket stays allocated and discards every packet.
  void abandon();

  [[nodiscard]] bool is_open() const { return descriptor_ >= 0; }
  // When the kernel received the data of the current handle_data, however late this process runs.
  [[nodiscard]] Seconds get_arrival_time() const { return arrival_time_; }
  // True if the peer has sent any byte since the last open.
  [[nodiscard]] bool has_received() const { return has_received_; }
  // When the TCP handshake was seen to be complete, or kNever.
  [[nodiscard]] Seconds get_established_time() const { return established_time_; }
  [[nodiscard]] std::size_t get_unsent_size() const {
    return unsent_.size() + (tls_ ? tls_->get_held_size() : 0);
  }

 private:
  void handle_ready() override;
  void flush();
  void receive();
  void decrypt_data(std::string_view ciphertext);
  void update_events();

  EventLoop& loop_;
  Listener& listener_;
  std::uint32_t source_address_;  // Network byte order.
  double receive_bytes_per_second_;
  Timer throttle_timer_;  // Pending while the receive rate limit suspends reads.
  Seconds arrival_time_ = 0;
  Seconds established_time_ = kNever;
  bool has_received_ = false;
  int descriptor_ = -1;
  int abandoned_descriptor_ = -1;
  std::uint32_t events_ = 0;
  std::optional<TlsClient> tls_;
  std::string unsent_;
  std::string unanswered_host_;  // Empty once the peer has sent data.
};

}  // namespace vmesh::bench
