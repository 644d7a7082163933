#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "core/error.h"
#include "core/time.h"
#include "source/publish_address.h"

namespace vmesh::media {

// The SRT gateway's end of the socket that node::SrtLauncher describes.
class NodeLink {
 public:
  struct Admission {
    std::string passphrase;
    std::string gateway_secret;  // See Settings::srt_gateway_secret.
  };

  explicit NodeLink(int socket) : socket_(socket) {}

  // Waits for `lookup_timeout` if the node has to ask a controller. Throws Error with the node's
  // code, or "unavailable". Not thread-safe.
  [[nodiscard]] Admission fetch_admission(const source::PublishAddress& address,
                                          Duration lookup_timeout);

  // The same for a caller with s=KEY. Returns if the node cannot tell yet; its HELLO then decides.
  void check_stream_key(const source::PublishAddress& address, Duration lookup_timeout);

  // Has the node log `error`, and record it as a refusal of `channel` unless that is empty.
  // Thread-safe.
  void report_failure(const Error& error, const std::string& channel = {}) const;

 private:
  void send_line(const nlohmann::json& message) const;
  // These return nothing after a timeout.
  [[nodiscard]] std::optional<Admission> request_admission(const source::PublishAddress& address,
                                                           Duration lookup_timeout);
  [[nodiscard]] std::optional<std::string> receive_line(MonotonicTime deadline);

  int socket_;
  std::uint64_t request_id_ = 0;
  std::string input_;
};

}  // namespace vmesh::media
