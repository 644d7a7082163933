#include "destination/s3_destination.h"

#include <fmt/core.h>

#include <boost/property_tree/ptree.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <sstream>

#include "core/digest.h"
#include "core/error.h"

namespace vmesh::destination {
namespace {

using boost::property_tree::ptree;
using recording::StorageRequest;
using recording::StorageResponse;
using Status = StorageResponse::Status;

constexpr Duration kCredentialsInterval = 60s;
constexpr Duration kTimeout = 120s;
constexpr Duration kConnectTimeout = 5s;
constexpr std::chrono::seconds kStallTimeout = 10s;
constexpr std::size_t kMaxObjectSize = std::size_t{256} << 20;

// Returns an empty tree if `text` is no XML.
ptree parse_xml(const std::string& text) {
  ptree tree;
  std::istringstream stream(text);
  try {
    boost::property_tree::read_xml(stream, tree);
  } catch (const boost::property_tree::ptree_error&) {
    tree.clear();
  }
  return tree;
}

std::string_view get_content_type(std::string_view key) {
  if (key.ends_with(".m3u8")) return "application/vnd.apple.mpegurl";
  if (key.ends_with(".json")) return "application/json";
  return key.ends_with(".m4s") || key.ends_with(".mp4") ? "video/mp4" : "application/octet-stream";
}

// 409 means that a concurrent write of the key is in progress, and RequestTimeout has status 400.
StorageResponse convert_failure(const std::string& method, const std::string& url,
                                const net::CurlResponse& response) {
  const ptree body = parse_xml(response.body);
  const std::string code = body.get("Error.Code", "");
  if (code == "NoSuchKey" && method == "GET") return {.status = Status::kNotFound};
  if (code == "NoSuchKey" || response.status == 412) return {.status = Status::kConflict};
  const bool is_transient = response.status == 0 || response.status == 408 ||
                            response.status == 409 || response.status == 429 ||
                            (response.status >= 500 && response.status != 501) ||
                            code == "RequestTimeout";
  return {.status = is_transient ? Status::kFailed : Status::kRefused,
          .body = response.status == 0
                      ? fmt::format("{} {}: {}", method, url, response.error)
                      : fmt::format("{} {}: status={}, code={:?}, message={:?}", method, url,
                                    response.status, code.substr(0, 100),
                                    body.get("Error.Message", "").substr(0, 300))};
}

}  // namespace

S3Destination::S3Destination(boost::asio::io_context& io_context, S3Settings settings)
    : settings_(std::move(settings)), credentials_(read_s3_credentials()), client_(io_context) {}

net::CurlRequest S3Destination::create_request(const std::string& target,
                                               std::shared_ptr<const std::string> body) {
  if (credentials_throttle_.try_acquire(MonotonicClock::now(), kCredentialsInterval)) {
    try {
      credentials_ = read_s3_credentials();
    } catch (const Error&) {
      // The file is being replaced. The previous credentials work until they expire.
    }
  }
  net::CurlRequest request{
      .method = body ? "PUT" : "GET",
      .url = settings_.bucket_url + target,
      // The store refuses a body that differs from it.
      .headers = {"x-amz-content-sha256: " +
                  encode_hex(compute_sha256(body ? std::string_view(*body) : ""))},
      .body = std::move(body),
      .timeout = kTimeout,
      .connect_timeout = kConnectTimeout,
      .stall_timeout = kStallTimeout,
      .max_response_size = kMaxObjectSize,
      .ca_file = settings_.ca_file,
      .aws_signature = std::make_shared<net::AwsSignature>(net::AwsSignature{
          settings_.region, "s3", credentials_.access_key_id, credentials_.secret_access_key})};
  if (!credentials_.session_token.empty()) {
    request.headers.push_back("x-amz-security-token: " + credentials_.session_token);
  }
  return request;
}

void S3Destination::execute_request(StorageRequest request, Callback callback) {
  if (request.kind == StorageRequest::Kind::kList) return list_directories({}, {}, callback);
  net::CurlRequest sent =
      create_request(encode_uri(settings_.prefix + request.key, "/"), request.body);
  if (request.kind == StorageRequest::Kind::kWrite) {
    sent.headers.push_back(request.version.empty() ? "If-None-Match: *"
                                                   : "If-Match: " + request.version);
    sent.headers.push_back(fmt::format("Content-Type: {}", get_content_type(request.key)));
    if (request.key.ends_with(".m3u8") || request.key.ends_with(".json")) {
      sent.headers.emplace_back("Cache-Control: no-cache");
    }
  }
  const auto handle_response = [method = sent.method, url = sent.url,
                                callback = std::move(callback)](net::CurlResponse response) {
    if (response.status != 200 || !response.headers.contains("etag")) {
      return callback(convert_failure(method, url, response));
    }
    callback({.body = std::move(response.body), .version = response.headers.at("etag")});
  };
  client_.send_request(std::move(sent), handle_response);
}

// libcurl 7.88 signs the query as it is, so its parameters are in sorted order.
void S3Destination::list_directories(const std::string& continuation_token,
                                     std::vector<std::string> names, const Callback& callback) {
  net::CurlRequest sent = create_request(fmt::format(
      "?{}delimiter=%2F&list-type=2&prefix={}",
      continuation_token.empty() ? ""
                                 : "continuation-token=" + encode_uri(continuation_token) + '&',
      encode_uri(settings_.prefix)));
  const auto handle_response = [this, url = sent.url, names = std::move(names),
                                callback](const net::CurlResponse& response) mutable {
    const ptree body = parse_xml(response.body);
    const auto result = body.get_child_optional("ListBucketResult");
    if (response.status != 200 || !result) return callback(convert_failure("GET", url, response));
    for (const auto& [element, child] : *result) {
      const std::string key = child.get("Prefix", "");
      if (element != "CommonPrefixes" || key.size() <= settings_.prefix.size()) continue;
      names.push_back(
          key.substr(settings_.prefix.size(), key.size() - settings_.prefix.size() - 1));
    }
    const std::string token = result->get("NextContinuationToken", "");
    if (token.empty()) return callback({.names = std::move(names)});
    list_directories(token, std::move(names), callback);
  };
  client_.send_request(std::move(sent), handle_response);
}

}  // namespace vmesh::destination
