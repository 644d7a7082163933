#pragma once

#include <cstdint>
#include <string>

#include "core/time.h"
#include "source/publish_address.h"

namespace vmesh::media {

// Has the node unmask the stream keys of SRT publishers, over the socket that node::SrtLauncher
// describes. Not thread-safe.
class KeyClient {
 public:
  explicit KeyClient(int socket) : socket_(socket) {}

  // Returns the stream key. Waits for `lookup_timeout` if the node has to ask a controller. Throws
  // Error with the node's code, or "unavailable".
  [[nodiscard]] std::string fetch_stream_key(const source::PublishAddress& address,
                                             Duration lookup_timeout);

 private:
  [[nodiscard]] std::string receive_line(MonotonicTime deadline);

  int socket_;
  std::uint64_t request_id_ = 0;
  std::string input_;
};

}  // namespace vmesh::media
