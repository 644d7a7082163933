#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>
#include <string>
#include <vector>

#include "net/peer_transport.h"
#include "runtime/inputs.h"
#include "support/test_authority.h"

namespace vmesh::net {

// The message carries `number` and `padding_size` further bytes.
inline pb::Message create_numbered_message(std::uint64_t number, std::size_t padding_size = 0) {
  pb::Message message;
  message.set_config_version(number);
  if (padding_size > 0) {
    message.mutable_config()->set_stream_key_hash(std::string(padding_size, 'x'));
  }
  return message;
}

inline PeerTransportOptions create_peer_options(const NodeId& id, const std::string& host,
                                                security::Role role = security::Role::kNode) {
  PeerTransportOptions options;
  options.self.set_id(id);
  options.self.set_cabinet("cabinet-" + id);
  options.self.set_host(host);
  options.credentials = test::get_test_authority().issue_credentials(role, id);
  return options;
}

// Runs `io_context` until `predicate` holds. Returns false after `timeout`.
inline bool run_until(boost::asio::io_context& io_context, const std::function<bool()>& predicate,
                      Duration timeout = 10s) {
  const MonotonicTime deadline = MonotonicClock::now() + timeout;
  while (!predicate()) {
    if (MonotonicClock::now() > deadline) return false;
    io_context.restart();
    io_context.run_one_for(1ms);
  }
  return true;
}

// A transport that records what it receives.
struct TestPeer {
  TestPeer(boost::asio::io_context& io_context, const PeerTransportOptions& options)
      : info(options.self),
        transport(
            io_context, options,
            [this](const NodeId& source, pb::Message message) {
              numbers.push_back(message.config_version());
              last_input = {source, std::move(message)};
            },
            [this](const Event& event) {
              event_text += std::string(event.name) + ": " + event.detail + "\n";
            }) {
    info.set_peer_port(transport.get_port());
  }

  pb::NodeInfo info;
  PeerTransport transport;
  std::vector<std::uint64_t> numbers;
  PeerMessage last_input;
  std::string event_text;
};

}  // namespace vmesh::net
