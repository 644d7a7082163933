#pragma once

// Requests to servers outside the cluster, by URL. Admin ports and etcd use http_client.h.

#include <boost/asio/ip/address.hpp>
#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "core/time.h"

namespace boost::asio {
class io_context;
}

namespace vmesh::net {

struct AwsSignature {
  std::string region;
  std::string service;
  std::string access_key_id;
  std::string secret_access_key;
};

struct CurlRequest {
  std::string method = "GET";
  std::string url;                          // Only http and https are accepted.
  std::vector<std::string> headers;         // "Name: value", without control characters.
  std::shared_ptr<const std::string> body;  // Null to send none.
  Duration timeout = 30s;                   // Of the whole request.
  Duration connect_timeout = 10s;           // Includes name resolution and TLS.
  std::chrono::seconds stall_timeout{0};    // Without a byte in either direction. 0 is no limit.
  std::size_t max_response_size = std::size_t{1} << 20;  // A longer body fails the request.
  bool accepts_incomplete_body = false;                  // A status counts even if the body fails.
  std::string ca_file;                                   // Empty for the system's authorities.
  std::shared_ptr<const AwsSignature> aws_signature;     // Version 4.
};

struct CurlResponse {
  int status = 0;  // 0 if the request has failed. The server may have executed the request.
  std::map<std::string, std::string> headers;  // By name in lower case.
  std::string body;
  std::string error;                // Why status is 0.
  bool is_address_refused = false;  // By the AddressFilter, which allowed no other address.
};

// Runs libcurl on a thread of its own, and keeps connections alive. It follows no redirect, and
// uses no proxy. The caller bounds the number of unfinished requests.
class CurlClient {
 public:
  using Callback = std::function<void(CurlResponse)>;
  // Runs on the client's thread, for each resolved address before a connection to it.
  using AddressFilter = std::function<bool(const boost::asio::ip::address&)>;

  explicit CurlClient(boost::asio::io_context& io_context, AddressFilter is_address_allowed = {});
  // Call it on the thread that runs `io_context`, or after that has stopped. The callbacks of
  // unfinished requests are never called.
  ~CurlClient();
  CurlClient(const CurlClient&) = delete;
  CurlClient& operator=(const CurlClient&) = delete;

  // Thread-safe. Posts `callback` to the io_context once.
  void send_request(CurlRequest request, Callback callback);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace vmesh::net
