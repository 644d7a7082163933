#include "host/srt_launcher.h"

#include <unistd.h>

#include <boost/asio/read_until.hpp>
#include <boost/asio/steady_timer.hpp>
#include <nlohmann/json.hpp>
#include <optional>

#include "core/error.h"
#include "encoding/media_process.h"
#include "net/udp_port.h"

namespace vmesh::node {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr Duration kRestartDelay = 500ms;
constexpr Duration kRepeatedFailureInterval = 10s;  // A refused caller may retry without a pause.
constexpr std::size_t kMaxLineSize = 4096;
constexpr std::size_t kMaxGatewayCount = 8;

}  // namespace

struct SrtLauncher::Gateway {
  Gateway(asio::io_context& io_context, Address local_address)
      : address(std::move(local_address)), connection(io_context), restart_timer(io_context) {}

  Address address;
  asio::posix::stream_descriptor connection;
  asio::steady_timer restart_timer;
  std::optional<codec::MediaProcess> process;
  std::string input;
};

SrtLauncher::SrtLauncher(Process& process, const NodeConfig& config,
                         const asio::ip::tcp::endpoint& ingest_endpoint, InputHandler input_handler)
    : process_(process),
      arguments_{"srt-gateway", ingest_endpoint.address().to_string(),
                 std::to_string(ingest_endpoint.port())},
      gateway_secret_(config.settings.srt_gateway_secret),
      input_handler_(std::move(input_handler)),
      endpoint_(asio::ip::make_address(config.process.bind_host),
                static_cast<std::uint16_t>(config.settings.self.srt_port())),
      socket_(net::bind_udp_port(endpoint_, "srt_port")),
      watched_socket_(process.get_io_context()) {
  if (config.requires_encrypted_ingest) arguments_.emplace_back("--require-passphrase");
  wait_for_datagram();
}

SrtLauncher::~SrtLauncher() = default;

void SrtLauncher::execute(const PassphraseResponse& response) {
  const auto [address, request_id] = requests_.at(response.request_id);
  nlohmann::json reply = {{"request_id", request_id}};
  if (!response.passphrase.empty()) {
    reply["passphrase"] = response.passphrase;
    reply["gateway_secret"] = gateway_secret_;
  }
  if (response.accepts_key) reply["accepts_key"] = true;
  if (response.refusal) {
    reply["code"] = response.refusal->get_code();
    reply["message"] = response.refusal->get_message();
  }
  if (reply.size() > 1) requests_.erase(response.request_id);
  if (!gateways_.contains(address)) return;
  // The gateway reads all earlier replies during each request, so the socket has space.
  const std::string line = reply.dump() + "\n";
  ::send(gateways_.at(address)->connection.native_handle(), line.data(), line.size(),
         MSG_DONTWAIT | MSG_NOSIGNAL);
}

void SrtLauncher::wait_for_datagram() {
  watched_socket_.assign(::dup(socket_.get_value()));
  watched_socket_.async_wait(asio::posix::descriptor_base::wait_read, [this](error_code error) {
    if (error) return;
    watched_socket_.close();
    handle_datagram();
  });
}

void SrtLauncher::handle_datagram() {
  if (!endpoint_.address().is_unspecified()) {
    return start_gateway(endpoint_.address(), socket_.get_value());
  }
  // The caller repeats its handshake, which then arrives at the more specific socket.
  const std::optional<Address> address = net::receive_destination(socket_.get_value());
  wait_for_datagram();
  if (!address || gateways_.contains(*address)) return;
  if (gateways_.size() >= kMaxGatewayCount) {
    return report_failure(
        fmt::format("overloaded: SRT callers already use {} local addresses", kMaxGatewayCount));
  }
  try {
    start_gateway(*address,
                  net::share_udp_port({*address, endpoint_.port()}, "srt_port").get_value());
  } catch (const Error& error) {
    report_failure(error.what());
  }
}

void SrtLauncher::start_gateway(const Address& address, int socket) {
  Gateway& gateway =
      *(gateways_[address] = std::make_unique<Gateway>(process_.get_io_context(), address));
  try {
    gateway.connection.assign(::dup(gateway.process.emplace(arguments_, socket).get_output()));
    read_line(gateway);
  } catch (const std::exception& error) {
    report_failure(error.what());
    std::ignore = net::receive_destination(socket);  // Only a new datagram causes another attempt.
    stop_gateway(gateway);
  }
}

void SrtLauncher::read_line(Gateway& gateway) {
  asio::async_read_until(gateway.connection, asio::dynamic_buffer(gateway.input, kMaxLineSize),
                         '\n', [this, &gateway](error_code error, std::size_t size) {
                           if (error == asio::error::operation_aborted) return;
                           if (error) return stop_gateway(gateway);
                           handle_line(gateway, gateway.input.substr(0, size - 1));
                           gateway.input.erase(0, size);
                           read_line(gateway);
                         });
}

void SrtLauncher::handle_line(const Gateway& gateway, const std::string& line) {
  Input input;
  try {
    const auto json = nlohmann::json::parse(line);
    if (json.contains("request_id")) {
      input = PassphraseRequest{++last_request_id_, json.at("channel"), json.at("token"),
                                json.value("stream_key", "")};
      requests_[last_request_id_] = {gateway.address, json.at("request_id")};
    } else {
      const Error error(json.at("code"), "{}", json.at("message").get<std::string>());
      report_failure(error.what());
      input = CallerRefused{json.at("channel"), error};
    }
  } catch (const nlohmann::json::exception&) {
    return report_failure("bad_message: the gateway sent a malformed line");
  }
  input_handler_(std::move(input));
}

// The process is reaped after the delay, so that the core thread does not wait for its exit.
void SrtLauncher::stop_gateway(Gateway& gateway) {
  gateway.connection.close();
  gateway.restart_timer.expires_after(kRestartDelay);
  gateway.restart_timer.async_wait([this, address = gateway.address](error_code error) {
    if (error) return;
    gateways_.erase(address);
    if (address == endpoint_.address()) wait_for_datagram();
  });
}

void SrtLauncher::report_failure(std::string detail) {
  if (std::exchange(last_failure_, detail) != detail) failure_throttle_.reset();
  if (!failure_throttle_.try_acquire(MonotonicClock::now(), kRepeatedFailureInterval)) return;
  process_.report_event({.name = "srt_refused", .detail = std::move(detail)});
}

}  // namespace vmesh::node
