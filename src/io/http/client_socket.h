#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <utility>

#include "core/time.h"
#include "http/send_batch.h"
#include "system/file_descriptor.h"

namespace vmesh::http {

// The bytes that were written to a TCP socket, and that its peer has not yet acknowledged.
[[nodiscard]] std::size_t query_unacknowledged_size(int descriptor);

// Makes the acknowledgement of the next request wait for its response, for up to 40 ms. Linux
// leaves that mode whenever a response takes longer.
void delay_acknowledgements(int descriptor);

// A non-blocking viewer socket under edge-triggered epoll. It remembers readiness, so it makes no
// system call that is known to fail with EAGAIN. All I/O with viewers goes through this class.
class ClientSocket {
 public:
  explicit ClientSocket(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  void handle_events(std::uint32_t epoll_events);

  // These return the number of bytes transferred. After 0, wait for an event unless is_closed().
  [[nodiscard]] std::size_t read_bytes(std::span<char> buffer);
  [[nodiscard]] std::size_t write_bytes(std::string_view header, std::string_view body);
  // The body is `body_size` bytes of a file. The thread must block or ignore SIGPIPE.
  [[nodiscard]] std::size_t write_file(std::string_view header, int file_descriptor,
                                       std::size_t file_offset, std::size_t body_size);

  // Requires is_writable(). Pass the entry to finish_batched_write before any other output.
  void start_batched_write(SendBatch& batch, std::uint64_t tag, std::string_view data) const {
    batch.add_entry(tag, descriptor_.get_value(), data);
  }
  [[nodiscard]] std::size_t finish_batched_write(const SendBatch::Entry& entry);

  // Estimates how many bytes a write would transfer, up to `max_unsent_size`, which is the socket's
  // TCP_NOTSENT_LOWAT. After 0, wait for an event.
  [[nodiscard]] std::size_t query_send_capacity(std::size_t max_unsent_size);

  // Returns how much longer to wait for a client that has accepted no write for `write_timeout`.
  // That follows the bytes which it has acknowledged since the last call, and is 0 without any.
  [[nodiscard]] Duration take_write_extension(Duration write_timeout);

  void shut_down_output() const;

  [[nodiscard]] int get_descriptor() const { return descriptor_.get_value(); }
  [[nodiscard]] bool is_readable() const { return !closed_ && (readable_ || input_ended_); }
  [[nodiscard]] bool is_writable() const { return !closed_ && writable_; }
  // True once the client has closed its side, even if input remains.
  [[nodiscard]] bool has_input_ended() const { return closed_ || input_ended_; }

  // True after an error, or once a read has reached the end of the input.
  [[nodiscard]] bool is_closed() const { return closed_; }

 private:
  [[nodiscard]] std::size_t handle_write_result(ssize_t result, std::size_t requested_size);

  FileDescriptor descriptor_;
  bool readable_ = false;
  bool writable_ = true;
  bool input_ended_ = false;  // No further read event will occur.
  bool closed_ = false;
  std::uint64_t acknowledged_total_ = 0;  // At the last call of take_write_extension.
};

}  // namespace vmesh::http
