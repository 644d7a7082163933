#pragma once

#include <functional>
#include <memory>
#include <string>

#include "recording/recorder_context.h"

namespace boost::asio {
class io_context;
}

namespace vmesh::destination {

// Where a recorder stores its objects. Use it on the thread that runs its io_context.
class Destination {
 public:
  // The response has no request_id.
  using Callback = std::function<void(recording::StorageResponse)>;

  virtual ~Destination() = default;
  // Calls `callback` once, after returning.
  virtual void execute_request(recording::StorageRequest request, Callback callback) = 0;
};

// `url` is file:///DIRECTORY or s3://BUCKET/PREFIX. An empty `s3_endpoint` selects that of the
// environment, or AWS. Throws Error "bad_destination".
[[nodiscard]] std::unique_ptr<Destination> open_destination(boost::asio::io_context& io_context,
                                                            const std::string& url,
                                                            const std::string& s3_endpoint);

}  // namespace vmesh::destination
