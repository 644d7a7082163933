#include "destination/destination.h"

#include "core/error.h"
#include "destination/file_destination.h"
#include "destination/s3_destination.h"

namespace vmesh::destination {

std::unique_ptr<Destination> open_destination(boost::asio::io_context& io_context,
                                              const std::string& url,
                                              const std::string& s3_endpoint) {
  if (url.starts_with("s3://")) {
    return std::make_unique<S3Destination>(io_context, read_s3_settings(url, s3_endpoint));
  }
  constexpr std::string_view kFileScheme = "file://";
  if (!url.starts_with("file:///")) {
    throw Error("bad_destination", "destination={:?}, expected {}", url,
                "s3://BUCKET/PREFIX or file:///DIRECTORY");
  }
  if (!s3_endpoint.empty()) {
    throw Error("bad_destination", "destination={:?} with --s3-endpoint, expected s3://", url);
  }
  return std::make_unique<FileDestination>(io_context, url.substr(kFileScheme.size()));
}

}  // namespace vmesh::destination
