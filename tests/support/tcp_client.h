#pragma once

// A blocking client for tests of servers on 127.0.0.1.

#include <poll.h>

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <map>
#include <string>
#include <string_view>

#include "core/error.h"
#include "core/time.h"

namespace vmesh::test {

inline constexpr const char* kLoopbackHost = "127.0.0.1";

struct HttpResponse {
  int status = 0;
  std::map<std::string, std::string> fields;
  std::string body;
};

// Every read throws after 10 s without data, and on a connection reset.
class TcpClient {
 public:
  explicit TcpClient(std::uint16_t port) : socket_(get_io_context()) {
    socket_.connect({boost::asio::ip::make_address(kLoopbackHost), port});
    socket_.set_option(boost::asio::ip::tcp::no_delay(true));
  }

  void send_bytes(std::string_view data) { boost::asio::write(socket_, boost::asio::buffer(data)); }

  // Each line of `fields` ends with CRLF.
  void send_request(std::string_view method, std::string_view target,
                    std::string_view fields = {}) {
    send_bytes(fmt::format("{} {} HTTP/1.1\r\nHost: test\r\n{}\r\n", method, target, fields));
  }

  void shut_down_output() { socket_.shutdown(boost::asio::ip::tcp::socket::shutdown_send); }

  void reset_connection() {
    socket_.set_option(boost::asio::socket_base::linger(true, 0));
    socket_.close();
  }

  // Also returns true at the end of the input.
  [[nodiscard]] bool wait_for_input(std::chrono::milliseconds timeout) {
    pollfd descriptor{.fd = socket_.native_handle(), .events = POLLIN};
    return !buffer_.empty() || poll(&descriptor, 1, static_cast<int>(timeout.count())) > 0;
  }

  std::string read_bytes(std::size_t size) {
    while (buffer_.size() < size) {
      if (!fill_buffer()) throw Error("closed", "got {} of {} bytes", buffer_.size(), size);
    }
    std::string data = buffer_.substr(0, size);
    buffer_.erase(0, size);
    return data;
  }

  std::string read_until_closed() {
    while (fill_buffer()) {
    }
    return read_bytes(buffer_.size());
  }

  HttpResponse read_response_header() {
    HttpResponse response{.status = std::stoi(read_line().substr(9, 3))};
    for (std::string line = read_line(); !line.empty(); line = read_line()) {
      const std::size_t colon = line.find(": ");
      response.fields[line.substr(0, colon)] = line.substr(colon + 2);
    }
    return response;
  }

  HttpResponse read_response() {
    HttpResponse response = read_response_header();
    if (response.fields.contains("Content-Length")) {
      response.body = read_bytes(std::stoul(response.fields["Content-Length"]));
    }
    return response;
  }

  HttpResponse fetch_target(std::string_view target, std::string_view fields = {}) {
    send_request("GET", target, fields);
    return read_response();
  }

 private:
  static boost::asio::io_context& get_io_context() {
    static boost::asio::io_context io_context;
    return io_context;
  }

  // Returns false at the end of the input.
  bool fill_buffer() {
    pollfd descriptor{.fd = socket_.native_handle(), .events = POLLIN};
    if (poll(&descriptor, 1, 10'000) <= 0) throw Error("timeout", "no input within 10 s");
    std::array<char, 65536> data{};
    boost::system::error_code error;
    buffer_.append(data.data(), socket_.read_some(boost::asio::buffer(data), error));
    if (error && error != boost::asio::error::eof) throw boost::system::system_error(error);
    return !error;
  }

  std::string read_line() {
    while (buffer_.find("\r\n") == std::string::npos) {
      if (!fill_buffer()) throw Error("closed", "incomplete line of {} bytes", buffer_.size());
    }
    std::string line = read_bytes(buffer_.find("\r\n"));
    read_bytes(2);
    return line;
  }

  boost::asio::ip::tcp::socket socket_;
  std::string buffer_;
};

}  // namespace vmesh::test
