#include "media/node_link.h"

#include <poll.h>
#include <unistd.h>

#include <array>
#include <nlohmann/json.hpp>

namespace vmesh::media {
namespace {

// The first reply needs no peer. A node that takes this long stalls its publishers anyway.
constexpr Duration kFirstReplyTimeout = 1s;
constexpr std::size_t kMaxMessageSize = 512;

}  // namespace

NodeLink::Admission NodeLink::fetch_admission(const source::PublishAddress& address,
                                              Duration lookup_timeout) {
  if (std::optional<Admission> admission = request_admission(address, lookup_timeout))
    return std::move(*admission);
  throw Error("unavailable", "the node did not confirm the stream id in time");
}

std::optional<NodeLink::Admission> NodeLink::request_admission(
    const source::PublishAddress& address, Duration lookup_timeout) {
  send_line({{"request_id", ++request_id_},
             {"channel", address.channel},
             {"token", address.srt_token},
             {"stream_key", address.stream_key}});
  MonotonicTime deadline = MonotonicClock::now() + kFirstReplyTimeout;
  while (true) {
    const std::optional<std::string> line = receive_line(deadline);
    if (!line) return std::nullopt;
    const auto reply = nlohmann::json::parse(*line);
    if (reply.at("request_id") != request_id_) continue;
    if (reply.contains("passphrase"))
      return Admission{reply.at("passphrase"), reply.at("gateway_secret")};
    if (reply.contains("accepts_key")) return Admission{};
    if (reply.contains("code")) throw Error(reply.at("code"), "{}", reply.value("message", ""));
    deadline = MonotonicClock::now() + lookup_timeout;
  }
}

void NodeLink::check_stream_key(const source::PublishAddress& address, Duration lookup_timeout) {
  std::ignore = request_admission(address, lookup_timeout);
}

void NodeLink::report_failure(const Error& error, const std::string& channel) const {
  send_line({{"channel", channel},
             {"code", error.get_code()},
             {"message", error.get_message().substr(0, kMaxMessageSize)}});
}

void NodeLink::send_line(const nlohmann::json& message) const {
  const std::string line =
      message.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
  std::ignore = ::write(socket_, line.data(), line.size());
}

std::optional<std::string> NodeLink::receive_line(MonotonicTime deadline) {
  while (input_.find('\n') == std::string::npos) {
    const auto timeout = std::max<Duration>(deadline - MonotonicClock::now(), 0s);
    pollfd event{.fd = socket_, .events = POLLIN};
    std::array<char, 4096> buffer{};
    const ssize_t size = ::poll(&event, 1, static_cast<int>(timeout / 1ms)) > 0
                             ? ::read(socket_, buffer.data(), buffer.size())
                             : 0;
    if (size <= 0) return std::nullopt;
    input_.append(buffer.data(), size);
  }
  std::string line = input_.substr(0, input_.find('\n'));
  input_.erase(0, line.size() + 1);
  return line;
}

}  // namespace vmesh::media
