#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "http/client_socket.h"
#include "security/key_updater.h"
#include "security/openssl.h"
#include "security/record_stream.h"

namespace vmesh::http {

// The most plaintext that one write encrypts, and TCP_NOTSENT_LOWAT. Its records stay in the L2
// cache, and fill four offloaded TCP packets. 256 KiB would need a fifth for the last bytes.
inline constexpr std::size_t kTlsBatchSize = std::size_t{254} << 10;

inline constexpr std::size_t kMaxRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;

// Scratch space that the sessions of one thread share.
struct TlsBuffers {
  std::string scratch;
  std::string queued_bytes;  // The plaintext of an incomplete record. See queue_bytes.
  std::string records;       // Of one send. Empty between the calls of a session.
};

// The server side of TLS on a ClientSocket. It sends many records per system call, and encrypts
// only what the socket has capacity for, so a slow viewer holds almost no ciphertext. Not
// thread-safe.
class TlsSession final : private security::RecordStream {
 public:
  enum class State : std::uint8_t {
    kHandshaking,
    kEstablished,
    kEnded,      // After an error or the client's close_notify. Any alert has been written.
    kPlainHttp,  // The client sent an HTTP request instead of a handshake.
  };

  // `socket` and `buffers` outlive the session. A null `session` starts as kEnded.
  TlsSession(security::OpenSslPointer<SSL> session, ClientSocket& socket, TlsBuffers& buffers,
             std::uint64_t key_usage_limit);

  // Call it after the socket has moved.
  void set_socket(ClientSocket& socket) { socket_ = &socket; }
  [[nodiscard]] ClientSocket& get_socket() const { return *socket_; }

  void continue_handshake();

  // As in ClientSocket, in bytes of plaintext. Both first send what is_flushed() waits for.
  [[nodiscard]] std::size_t read_bytes(std::span<char> buffer);
  [[nodiscard]] std::size_t write_bytes(std::string_view header, std::string_view body);

  // Returns how many of `size` bytes to write now. After 0, wait for an event.
  [[nodiscard]] std::size_t query_write_size(std::size_t size);

  // Adds `plaintext` to a write of several pieces. Short ones share a record, and one that fills a
  // record is not copied. Call send_queued_bytes or create_records before any other session's call.
  void queue_bytes(std::string_view plaintext);
  // The bytes that still fit the record of the last piece.
  [[nodiscard]] std::size_t get_record_capacity() const {
    return kMaxRecordSize - buffers_.queued_bytes.size();
  }
  // Also sends what is_flushed() waits for, and returns that function's result.
  bool send_queued_bytes();

  // For a caller that sends the records itself. Requires is_flushed(). The result is valid until
  // the next call on any session of the thread. Pass what the socket refuses to set_unsent_records.
  [[nodiscard]] std::string_view create_records(std::string_view plaintext);
  void set_unsent_records(std::string_view records) { unsent_records_ = records; }

  void send_close_notify();

  [[nodiscard]] State get_state() const { return state_; }
  // True until the server has replied to a ClientHello, which is the expensive step.
  [[nodiscard]] bool awaits_hello() const;
  // True if the handshake has selected "h2" by ALPN.
  [[nodiscard]] bool has_selected_http2() const;
  // True if the socket has accepted all records.
  [[nodiscard]] bool is_flushed() const { return unsent_records_.empty(); }
  [[nodiscard]] bool has_buffered_input() const { return SSL_has_pending(session_.get()) == 1; }
  // True if the session should end, because TLS 1.2 cannot replace its keys.
  [[nodiscard]] bool has_exhausted_keys() const;
  // True once after a read or a handshake step that stopped to let other connections run.
  [[nodiscard]] bool take_yielded() { return std::exchange(yielded_, false); }

 private:
  [[nodiscard]] std::size_t read_records(std::span<char> buffer) override;
  // Appends to the thread's buffer, which flush_records sends.
  void write_records(std::string_view records) override { buffers_.records += records; }
  [[nodiscard]] bool prepare_read();
  void handle_result(int result);
  void encrypt_bytes(std::string_view plaintext);
  void encrypt_queued_bytes();
  bool flush_records();

  security::OpenSslPointer<SSL> session_;
  security::KeyUpdater key_updater_;
  ClientSocket* socket_;
  TlsBuffers& buffers_;
  std::string unsent_records_;
  State state_ = State::kHandshaking;
  int remaining_read_count_ = 0;
  bool yielded_ = false;
};

}  // namespace vmesh::http
