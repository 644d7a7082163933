#pragma once

#include <string>
#include <vector>

#include "destination/destination.h"
#include "destination/s3_settings.h"
#include "net/curl_client.h"

namespace vmesh::destination {

// An object's version is its ETag. Needs the actions s3:GetObject, s3:PutObject and s3:ListBucket.
class S3Destination : public Destination {
 public:
  // Throws as read_s3_credentials does. It reads them again every minute, since they may rotate.
  S3Destination(boost::asio::io_context& io_context, S3Settings settings);

  void execute_request(recording::StorageRequest request, Callback callback) override;

 private:
  // `target` follows the bucket's URL. A request with a body is a PUT.
  [[nodiscard]] net::CurlRequest create_request(const std::string& target,
                                                std::shared_ptr<const std::string> body = {});
  void list_directories(const std::string& continuation_token, std::vector<std::string> names,
                        const Callback& callback);

  S3Settings settings_;
  S3Credentials credentials_;
  Throttle credentials_throttle_;
  net::CurlClient client_;
};

}  // namespace vmesh::destination
