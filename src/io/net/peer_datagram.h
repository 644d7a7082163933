#pragma once

// Encrypted datagrams between peers. No I/O. See docs/formats.md.
//
// Each direction between two processes has its own key. The sender draws it, and announces it in
// the handshake of each connection of the stream lane. A redial therefore changes no key.

#include <cstdint>
#include <string>
#include <string_view>

#include "proto/message.pb.h"
#include "proto/transport.pb.h"
#include "security/datagram_cipher.h"

namespace vmesh::net {

// Refers to the bytes of the datagram. Nothing in it is authenticated yet.
struct Datagram {
  // True for the answer to a datagram whose key the receiver lacks. It repeats that one's header.
  bool is_unknown_key_notice = false;
  std::string_view source;
  std::string_view destination;
  std::uint64_t key_id = 0;
  std::uint64_t counter = 0;
  std::string_view header;
  std::string_view body;
};

// Throws Error.
[[nodiscard]] Datagram parse_datagram(std::string_view bytes);
[[nodiscard]] std::string encode_unknown_key_notice(const Datagram& datagram);

// The sender's state for one destination.
class DatagramSealer {
 public:
  DatagramSealer(std::string_view source, std::string_view destination);
  DatagramSealer(const DatagramSealer&) = delete;  // A copy would repeat nonces.
  DatagramSealer& operator=(const DatagramSealer&) = delete;

  [[nodiscard]] const pb::DatagramKey& get_key() const { return key_; }
  [[nodiscard]] std::string seal_datagram(security::DatagramCipher& cipher,
                                          std::string_view payload);

 private:
  pb::DatagramKey key_;
  std::string header_prefix_;
};

// The receiver's state for one source.
class DatagramOpener {
 public:
  // The current key keeps its replay window. Another one accepts only later datagrams.
  void set_key(const pb::DatagramKey& key);
  [[nodiscard]] bool has_key(std::uint64_t key_id) const {
    return key_id_ == key_id && !secret_.empty();
  }

  // Throws Error "forged_datagram", "replayed_datagram" or "bad_message".
  [[nodiscard]] pb::Message open_datagram(security::DatagramCipher& cipher,
                                          const Datagram& datagram);

 private:
  std::uint64_t key_id_ = 0;
  std::string secret_;
  security::ReplayWindow window_;
};

}  // namespace vmesh::net
