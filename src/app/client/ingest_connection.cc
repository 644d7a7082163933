#include "client/ingest_connection.h"

#include <boost/asio/connect.hpp>
#include <boost/asio/write.hpp>

#include "core/error.h"
#include "net/public_tls.h"

namespace vmesh::client {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

IngestConnection::IngestConnection(const std::string& host, std::uint16_t port,
                                   asio::ssl::context* tls_context) {
  if (tls_context != nullptr) {
    net::require_host(tls_stream_.emplace(socket_, *tls_context).native_handle(), host);
  }
  const auto endpoints = tcp::resolver(io_context_).resolve(host, std::to_string(port), error_);
  if (error_) return;
  asio::async_connect(socket_, endpoints, [this](error_code error, const tcp::endpoint&) {
    if (!error) socket_.set_option(tcp::no_delay(true), error);
    if (error || !tls_stream_) return handle_established(error);
    ++handshake_count_;
    tls_stream_->async_handshake(asio::ssl::stream_base::client,
                                 [this](error_code result) { handle_established(result); });
  });
}

void IngestConnection::handle_established(error_code error) {
  error_ = error;
  if (error_) return;
  ++handshake_count_;
  is_writable_ = true;
  start_read();
}

void IngestConnection::throw_failure() {
  if (tls_stream_) {
    if (const auto reason = net::find_verification_error(tls_stream_->native_handle())) {
      throw Error("bad_certificate", "{}", *reason);
    }
  }
  throw Error("disconnected", "{}", error_.message());
}

void IngestConnection::send_message(std::uint8_t type, std::string_view body) {
  is_writable_ = false;
  write_buffer_ = net::encode_ingest_message(type, body);
  // The read reports a failure, after the ERROR message that may have preceded it.
  const auto handler = [this](error_code error, std::size_t) { is_writable_ = !error; };
  if (tls_stream_) return asio::async_write(*tls_stream_, asio::buffer(write_buffer_), handler);
  asio::async_write(socket_, asio::buffer(write_buffer_), handler);
}

std::optional<net::FramedMessage> IngestConnection::receive_message(MonotonicTime deadline) {
  if (messages_.empty()) {
    if (error_) throw_failure();
    if (io_context_.poll() == 0) io_context_.run_one_until(deadline);
    if (messages_.empty()) return std::nullopt;
  }
  net::FramedMessage message = std::move(messages_.front());
  messages_.pop_front();
  return message;
}

void IngestConnection::watch_descriptor(int descriptor) {
  if (descriptor < 0 || std::exchange(is_watching_, true)) return;
  if (!watched_.is_open()) watched_.assign(::dup(descriptor));
  watched_.async_wait(asio::posix::descriptor_base::wait_read,
                      [this](error_code) { is_watching_ = false; });
}

void IngestConnection::start_read() {
  const auto handler = [this](error_code error, std::size_t size) {
    std::string_view input(read_buffer_.data(), size);
    while (auto message = parser_.parse_message(input)) messages_.push_back(std::move(*message));
    error_ = error;
    if (!error_) start_read();
  };
  if (tls_stream_) return tls_stream_->async_read_some(asio::buffer(read_buffer_), handler);
  socket_.async_read_some(asio::buffer(read_buffer_), handler);
}

}  // namespace vmesh::client
