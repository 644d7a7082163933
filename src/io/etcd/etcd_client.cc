#include "etcd/etcd_client.h"

#include <fmt/core.h>
#include <openssl/evp.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <charconv>
#include <utility>

#include "core/digest.h"
#include "core/error.h"

namespace vmesh::control {
namespace {

using Json = nlohmann::json;

constexpr Duration kProbeTimeout = 600ms;
// A timeout closes its connection, and the handshakes of many controllers would keep etcd too slow
// for the next probe. So the timeout doubles after this many more failures than successes.
constexpr int kFailuresPerDoubling = 2;
constexpr int kMaxDoublingCount = 3;
constexpr Duration kWriteTimeout = 2s;
constexpr Duration kRangeTimeout = 5s;
// Between one and two intervals of history remain: a minute of the highest write rate, in which a
// controller must finish a full read and start its watch.
constexpr Revision kCompactionInterval = 32768;
constexpr std::size_t kMaxWatchMessageSize = 64 << 20;
constexpr int kMaxPageEntryCount = 2048;
constexpr int kResourceExhaustedCode = 8;  // gRPC's status for the NOSPACE alarm.

std::string decode_base64(const std::string& text) {
  std::string data(text.size(), '\0');
  const int size = EVP_DecodeBlock(reinterpret_cast<unsigned char*>(data.data()),
                                   reinterpret_cast<const unsigned char*>(text.data()),
                                   static_cast<int>(text.size()));
  const int padding_size = text.ends_with("==") ? 2 : static_cast<int>(text.ends_with('='));
  if (size < padding_size) throw Error("bad_response", "etcd returned invalid base64");
  data.resize(static_cast<std::size_t>(size - padding_size));
  return data;
}

std::string encode_key(std::string_view key) {
  return encode_base64(std::string(kEtcdKeyPrefix).append(key));
}

Json create_comparison(std::string_view key, std::string_view result, Revision revision) {
  return {{"key", encode_key(key)},
          {"target", "MOD"},
          {"result", result},
          {"mod_revision", std::to_string(revision)}};
}

std::uint64_t get_header_field(const Json& body, const char* key) {
  return body.contains("header") ? get_etcd_integer(body["header"], key) : 0;
}

Revision get_revision(const Json& body) { return get_header_field(body, "revision"); }

// The key is empty for an entry of another application. Throws if `entry` is malformed.
StoreEntry parse_entry(const Json& entry) {
  const std::string key = decode_base64(entry.at("key"));
  if (!key.starts_with(kEtcdKeyPrefix))
    return {.revision = get_etcd_integer(entry, "mod_revision")};
  return {key.substr(kEtcdKeyPrefix.size()), decode_base64(entry.value("value", "")),
          get_etcd_integer(entry, "mod_revision")};
}

// Adds one line of the gateway's stream to `result`.
void parse_watch_message(std::string_view line, StoreWatchResult& result) {
  try {
    const Json message = Json::parse(line);
    const Json& response = message.at("result");
    if (response.value("canceled", false)) {
      result.is_compacted = get_etcd_integer(response, "compact_revision") != 0;
      result.error = fmt::format("etcd canceled the watch: {:.200}", line);
    }
    if (!response.contains("events")) return;
    for (const Json& event : response["events"]) {
      result.entries.push_back(parse_entry(event.at("kv")));
      result.entries.back().is_deleted = event.value("type", "") == "DELETE";
    }
  } catch (const std::exception&) {
    result.error = fmt::format("etcd ended the watch: {:.200}", line);
  }
}

StoreReadResult parse_range(RequestId request_id, const EtcdClient::Response& response) {
  StoreReadResult result{request_id, response.error, get_revision(response.body)};
  result.store_id = get_header_field(response.body, "cluster_id");
  if (result.error.empty() && result.revision == 0) result.error = "etcd returned no revision";
  if (!result.error.empty() || !response.body.contains("kvs")) return result;
  try {
    for (const Json& entry : response.body["kvs"]) result.entries.push_back(parse_entry(entry));
  } catch (const std::exception& error) {
    result.error = error.what();
  }
  return result;
}

}  // namespace

std::optional<net::HttpAddress> parse_etcd_url(std::string_view url) {
  constexpr std::string_view kScheme = "https://";
  if (!url.starts_with(kScheme)) return std::nullopt;
  try {
    return net::parse_http_address(url.substr(kScheme.size()));
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::uint64_t get_etcd_integer(const Json& object, const char* key) {
  std::uint64_t value = 0;
  if (object.contains(key) && object[key].is_string()) {
    const auto& text = object[key].get_ref<const std::string&>();
    std::from_chars(text.data(), text.data() + text.size(), value);
  }
  return value;
}

EtcdClient::EtcdClient(boost::asio::io_context& io_context, const std::string& source_host,
                       std::vector<net::HttpAddress> endpoints,
                       security::MutualTlsPointer credentials)
    : io_context_(io_context),
      credentials_(std::move(credentials)),
      http_(io_context, source_host),
      endpoints_(std::move(endpoints)),
      selected_endpoint_(endpoints_.at(0)) {}

bool EtcdClient::is_isolated(const net::HttpAddress& endpoint) const {
  return (faults_.drops_inbound || faults_.drops_outbound) &&
         !faults_.except_hosts.contains(endpoint.host);
}

void EtcdClient::call_method(const net::HttpAddress& endpoint, std::string_view method,
                             const Json& body, Duration timeout, Callback callback) {
  if (is_isolated(endpoint)) {
    boost::asio::post(io_context_, [lifetime = std::weak_ptr(lifetime_), endpoint,
                                    callback = std::move(callback)] {
      if (!lifetime.expired()) callback({"isolated by an emulated fault", {}, endpoint});
    });
    return;
  }
  http_.send_request(
      {endpoint.host, endpoint.port, credentials_},
      {"POST", fmt::format("/v3/{}", method), body.dump(), timeout},
      [callback = std::move(callback)](const net::ClientResponse& http_response) {
        Response response{http_response.error, Json::parse(http_response.body, nullptr, false),
                          http_response.address};
        if (response.error.empty() && (http_response.status != 200 || !response.body.is_object())) {
          response.error = fmt::format("{}: status={}, body={:.200}",
                                       net::format_http_address(response.endpoint),
                                       http_response.status, http_response.body);
        }
        callback(response);
      });
}

void EtcdClient::read_revision_at(const net::HttpAddress& endpoint, Callback callback) {
  call_method(endpoint, "kv/range", {{"key", encode_key(kEraKey)}},
              kProbeTimeout * (1 << failure_count_ / kFailuresPerDoubling), std::move(callback));
}

void EtcdClient::read_revision(Callback callback) {
  read_revision_at(
      selected_endpoint_, [this, callback = std::move(callback)](const Response& response) {
        if (response.error.empty()) {
          store_id_ = get_header_field(response.body, "cluster_id");
          failure_count_ = std::max(0, failure_count_ - 1);
        } else {
          failure_count_ = std::min(failure_count_ + 1, kFailuresPerDoubling * kMaxDoublingCount);
          select_endpoint();
        }
        callback(response);
      });
}

void EtcdClient::select_endpoint() {
  if (probe_count_ != 0) return;
  is_selecting_ = true;
  probe_count_ = endpoints_.size();
  const auto candidate = std::make_shared<net::HttpAddress>(selected_endpoint_);
  for (const net::HttpAddress& endpoint : endpoints_) {
    read_revision_at(endpoint, [this, candidate](const Response& response) {
      if (response.error.empty()) *candidate = response.endpoint;
      const bool is_same_store =
          response.error.empty() &&
          (store_id_ == 0 || store_id_ == get_header_field(response.body, "cluster_id"));
      if ((--probe_count_ == 0 || is_same_store) && std::exchange(is_selecting_, false)) {
        // Reads vouch for the watch only if they go to its member.
        if (std::exchange(selected_endpoint_, *candidate) != *candidate) {
          end_watch("another etcd member was selected");
        }
      }
    });
  }
}

void EtcdClient::read_entries(const StoreRead& read,
                              std::function<void(StoreReadResult)> callback) {
  read_revision([this, read, callback = std::move(callback)](const Response& probe) {
    StoreReadResult result = parse_range(read.request_id, probe);
    if (!result.error.empty() || !read.is_full) return callback(std::move(result));
    result.entries.clear();
    std::string range_end(kEtcdKeyPrefix);
    ++range_end.back();
    Json request = {{"key", encode_key("")},
                    {"range_end", encode_base64(range_end)},
                    {"limit", kMaxPageEntryCount},
                    {"revision", std::to_string(result.revision)}};
    read_pages(probe.endpoint, request, std::move(result), callback);
  });
}

void EtcdClient::read_pages(const net::HttpAddress& endpoint, const Json& request,
                            StoreReadResult result, std::function<void(StoreReadResult)> callback) {
  call_method(endpoint, "kv/range", request, kRangeTimeout,
              [this, next_request = request, result = std::move(result),
               callback = std::move(callback)](const Response& response) mutable {
                StoreReadResult page = parse_range(result.request_id, response);
                if (page.error.empty() && page.store_id != result.store_id) {
                  page.error = "etcd's cluster_id changed during a read";
                }
                if (!page.error.empty()) return callback(std::move(page));
                result.entries.insert(result.entries.end(), page.entries.begin(),
                                      page.entries.end());
                if (page.entries.empty() || response.body.value("more", Json(false)) != true) {
                  return callback(std::move(result));
                }
                next_request["key"] = encode_key(page.entries.back().key + '\0');
                read_pages(response.endpoint, next_request, std::move(result), std::move(callback));
              });
}

void EtcdClient::watch_entries(const StoreWatch& watch,
                               std::function<void(StoreWatchResult)> callback) {
  // The watch covers every key of etcd, so that no revision is missing from it.
  const std::string all_keys = encode_base64(std::string(1, '\0'));
  const Json request = {{"create_request",
                         {{"key", all_keys},
                          {"range_end", all_keys},
                          {"start_revision", std::to_string(watch.after_revision + 1)}}}};
  watch_ = {watch.request_id, std::move(callback)};
  watch_.stream = http_.open_stream(
      {selected_endpoint_.host, selected_endpoint_.port, credentials_},
      {"POST", "/v3/watch", request.dump(), kRangeTimeout},
      [this](const std::string& bytes) { handle_watch_bytes(bytes); },
      [this](const net::ClientResponse& response) {
        end_watch(fmt::format("the watch ended: status={} {}", response.status, response.error));
      });
}

void EtcdClient::handle_watch_bytes(const std::string& bytes) {
  if (is_isolated(selected_endpoint_)) return end_watch("isolated by an emulated fault");
  std::string& buffer = watch_.partial_line;
  buffer += bytes;
  if (buffer.size() > kMaxWatchMessageSize) return end_watch("a watch message is too large");
  if (bytes.find('\n') == std::string::npos) return;
  StoreWatchResult result{watch_.request_id};
  std::size_t start = 0;
  for (std::size_t end = buffer.find('\n'); end != std::string::npos && result.error.empty();
       start = end + 1, end = buffer.find('\n', start)) {
    parse_watch_message(std::string_view(buffer).substr(start, end - start), result);
  }
  buffer.erase(0, start);
  const auto callback = watch_.callback;  // It may start another watch.
  if (!result.error.empty()) watch_ = {};
  callback(std::move(result));
}

void EtcdClient::end_watch(std::string error) {
  const Watch watch = std::exchange(watch_, {});
  if (watch.callback) watch.callback({watch.request_id, std::move(error)});
}

void EtcdClient::write_entry(const StoreWrite& write,
                             std::function<void(StoreWriteResult)> callback) {
  Json comparisons = Json::array({create_comparison(write.key, "EQUAL", write.expected_revision),
                                  create_comparison(kEraKey, "EQUAL", write.era_revision)});
  if (write.newest_revision != 0) {
    comparisons.push_back(
        create_comparison(write.newest_key, "GREATER", write.newest_revision - 1));
  }
  const Json put = {
      {"request_put", {{"key", encode_key(write.key)}, {"value", encode_base64(write.value)}}}};
  call_method(selected_endpoint_, "kv/txn",
              {{"compare", comparisons}, {"success", Json::array({put})}}, kWriteTimeout,
              [this, request_id = write.request_id,
               callback = std::move(callback)](const Response& response) {
                const bool succeeded = response.error.empty() &&
                                       response.body.contains("succeeded") &&
                                       response.body["succeeded"] == true;
                const Revision revision = succeeded ? get_revision(response.body) : 0;
                // Each revision has one writer, so controllers need no agreement on who compacts.
                if (revision > kCompactionInterval && revision % kCompactionInterval == 0) {
                  call_method(response.endpoint, "kv/compaction",
                              {{"revision", std::to_string(revision - kCompactionInterval)}},
                              kRangeTimeout, [](const Response&) {});
                }
                const bool is_refused = response.body.contains("code") &&
                                        response.body["code"] == kResourceExhaustedCode;
                callback({.request_id = request_id,
                          .revision = revision,
                          .is_conflict = response.error.empty() && !succeeded,
                          .refusal = is_refused ? response.error : ""});
              });
}

}  // namespace vmesh::control
