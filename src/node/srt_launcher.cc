#include "node/srt_launcher.h"

#include <unistd.h>

#include <boost/asio/read_until.hpp>

#include "core/error.h"

namespace vmesh::node {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr Duration kRestartDelay = 500ms;
constexpr std::size_t kMaxReportSize = 4096;

}  // namespace

SrtLauncher::SrtLauncher(Process& process, std::string host, std::uint16_t srt_port,
                         std::uint16_t ingest_port)
    : process_(process),
      host_(std::move(host)),
      ingest_port_(ingest_port),
      socket_(process.get_io_context()),
      restart_timer_(process.get_io_context()) {
  try {
    socket_ = {process.get_io_context(), {asio::ip::make_address(host_), srt_port}};
  } catch (const boost::system::system_error& error) {
    throw Error("listen_failed", "cannot listen on host={}, srt_port={}: {}", host_, srt_port,
                error.code().message());
  }
  wait_for_datagram();
}

void SrtLauncher::wait_for_datagram() {
  socket_.async_wait(asio::socket_base::wait_read, [this](error_code error) {
    if (!error) start_gateway();
  });
}

void SrtLauncher::start_gateway() {
  try {
    gateway_.emplace(std::vector<std::string>{"srt-gateway", host_, std::to_string(ingest_port_)},
                     socket_.native_handle());
    reports_.emplace(process_.get_io_context(), ::dup(gateway_->get_output()));
    read_report();
  } catch (const std::exception& error) {
    report_failure(error.what());
    std::array<char, 1> datagram{};  // Discarded, so that only a new one causes another attempt.
    ::recv(socket_.native_handle(), datagram.data(), datagram.size(), MSG_DONTWAIT);
    stop_gateway();
  }
}

void SrtLauncher::read_report() {
  asio::async_read_until(*reports_, asio::dynamic_buffer(report_buffer_, kMaxReportSize), '\n',
                         [this](error_code error, std::size_t size) {
                           if (error == asio::error::operation_aborted) return;
                           if (error) return stop_gateway();
                           report_failure(report_buffer_.substr(0, size - 1));
                           report_buffer_.erase(0, size);
                           read_report();
                         });
}

// The process is reaped after the delay, so that the core thread does not wait for its exit.
void SrtLauncher::stop_gateway() {
  reports_.reset();
  report_buffer_.clear();
  restart_timer_.expires_after(kRestartDelay);
  restart_timer_.async_wait([this](error_code error) {
    if (error) return;
    gateway_.reset();
    wait_for_datagram();
  });
}

void SrtLauncher::report_failure(std::string detail) {
  process_.report_event({.name = "srt_refused", .detail = std::move(detail)});
}

}  // namespace vmesh::node
