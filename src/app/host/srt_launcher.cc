#include "host/srt_launcher.h"

#include <unistd.h>

#include <boost/asio/read_until.hpp>
#include <nlohmann/json.hpp>

#include "core/error.h"

namespace vmesh::node {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr Duration kRestartDelay = 500ms;
constexpr std::size_t kMaxLineSize = 4096;

}  // namespace

SrtLauncher::SrtLauncher(Process& process, const NodeConfig& config,
                         const asio::ip::tcp::endpoint& ingest_endpoint,
                         RequestHandler request_handler)
    : process_(process),
      arguments_{"srt-gateway", ingest_endpoint.address().to_string(),
                 std::to_string(ingest_endpoint.port())},
      request_handler_(std::move(request_handler)),
      socket_(process.get_io_context()),
      restart_timer_(process.get_io_context()) {
  if (config.requires_encrypted_ingest) arguments_.emplace_back("--require-passphrase");
  const std::string& host = config.process.bind_host;
  const auto srt_port = static_cast<std::uint16_t>(config.settings.self.srt_port());
  try {
    socket_ = {process.get_io_context(), {asio::ip::make_address(host), srt_port}};
  } catch (const boost::system::system_error& error) {
    throw Error("listen_failed", "cannot listen on host={}, srt_port={}: {}", host, srt_port,
                error.code().message());
  }
  wait_for_datagram();
}

void SrtLauncher::execute(const StreamKeyResponse& response) {
  if (!connection_) return;
  nlohmann::json reply = {{"request_id", response.request_id}};
  if (!response.stream_key.empty()) reply["stream_key"] = response.stream_key;
  if (response.refusal) {
    reply["code"] = response.refusal->get_code();
    reply["message"] = response.refusal->get_message();
  }
  // The gateway reads all earlier replies during each request, so the socket has space.
  const std::string line = reply.dump() + "\n";
  ::send(connection_->native_handle(), line.data(), line.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

void SrtLauncher::wait_for_datagram() {
  socket_.async_wait(asio::socket_base::wait_read, [this](error_code error) {
    if (!error) start_gateway();
  });
}

void SrtLauncher::start_gateway() {
  try {
    gateway_.emplace(arguments_, socket_.native_handle());
    connection_.emplace(process_.get_io_context(), ::dup(gateway_->get_output()));
    read_line();
  } catch (const std::exception& error) {
    report_failure(error.what());
    std::array<char, 1> datagram{};  // Discarded, so that only a new one causes another attempt.
    ::recv(socket_.native_handle(), datagram.data(), datagram.size(), MSG_DONTWAIT);
    stop_gateway();
  }
}

void SrtLauncher::read_line() {
  asio::async_read_until(*connection_, asio::dynamic_buffer(input_, kMaxLineSize), '\n',
                         [this](error_code error, std::size_t size) {
                           if (error == asio::error::operation_aborted) return;
                           if (error) return stop_gateway();
                           handle_line(input_.substr(0, size - 1));
                           input_.erase(0, size);
                           read_line();
                         });
}

void SrtLauncher::handle_line(const std::string& line) {
  if (!line.starts_with('{')) return report_failure(line);
  StreamKeyRequest request;
  try {
    const auto json = nlohmann::json::parse(line);
    request = {json.at("request_id"), json.at("channel"), json.at("masked_key")};
  } catch (const nlohmann::json::exception&) {
    return report_failure("bad_message: the gateway sent a malformed stream key request");
  }
  request_handler_(std::move(request));
}

// The process is reaped after the delay, so that the core thread does not wait for its exit.
void SrtLauncher::stop_gateway() {
  connection_.reset();
  input_.clear();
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
