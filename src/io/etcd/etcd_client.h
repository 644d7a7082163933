#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "control/store.h"
#include "net/http_client.h"
#include "system/faults.h"

namespace vmesh::control {

// Precedes every key in etcd. The number is the version of the keys' and values' format.
inline constexpr std::string_view kEtcdKeyPrefix = "/vmesh/v1/";

// Returns nothing unless `url` is "https://HOST:PORT".
[[nodiscard]] std::optional<net::HttpAddress> parse_etcd_url(std::string_view url);

// Returns a 64-bit field of a gateway response, which omits 0 and encodes the rest as strings.
[[nodiscard]] std::uint64_t get_etcd_integer(const nlohmann::json& object, const char* key);

// Implements control/store.h on the JSON gateway of etcd 3.4. It sends every request to one
// endpoint. After a failure it reads from all endpoints at once, and selects the first to answer
// for the same etcd cluster, or else for any. Not thread-safe. Callbacks run on the io_context's
// thread, and never after destruction.
class EtcdClient {
 public:
  struct Response {
    std::string error;  // Empty on success.
    nlohmann::json body;
    net::HttpAddress endpoint;
  };
  using Callback = std::function<void(const Response&)>;

  // `endpoints` is not empty. `credentials` are of TrustDomain::kEtcd.
  EtcdClient(boost::asio::io_context& io_context, const std::string& source_host,
             std::vector<net::HttpAddress> endpoints, security::MutualTlsPointer credentials);

  void read_entries(const StoreRead& read, std::function<void(StoreReadResult)> callback);
  void watch_entries(const StoreWatch& watch, std::function<void(StoreWatchResult)> callback);
  // Also compacts etcd's history every few thousand revisions.
  void write_entry(const StoreWrite& write, std::function<void(StoreWriteResult)> callback);

  // A linearizable read of kEraKey. On success, Response::endpoint has applied every earlier
  // change.
  void read_revision(Callback callback);
  // Posts `body` to /v3/`method` at `endpoint`.
  void call_method(const net::HttpAddress& endpoint, std::string_view method,
                   const nlohmann::json& body, Duration timeout, Callback callback);

  void set_endpoints(std::vector<net::HttpAddress> endpoints) { endpoints_ = std::move(endpoints); }
  // Requests to a host that `faults` isolates fail.
  void set_faults(const net::EmulatedFaults& faults) { faults_ = faults; }

 private:
  struct Watch {
    RequestId request_id = 0;
    std::function<void(StoreWatchResult)> callback;  // Empty without a watch.
    net::HttpClient::Stream stream;
    std::string partial_line;
  };

  [[nodiscard]] bool is_isolated(const net::HttpAddress& endpoint) const;
  void handle_watch_bytes(const std::string& bytes);
  void end_watch(std::string error);
  void read_revision_at(const net::HttpAddress& endpoint, Callback callback);
  void select_endpoint();
  // Appends the entries of `request` and of its later pages to `result`.
  void read_pages(const net::HttpAddress& endpoint, const nlohmann::json& request,
                  StoreReadResult result, std::function<void(StoreReadResult)> callback);

  boost::asio::io_context& io_context_;
  const security::MutualTlsPointer credentials_;
  net::HttpClient http_;
  std::vector<net::HttpAddress> endpoints_;
  net::HttpAddress selected_endpoint_;
  std::size_t probe_count_ = 0;  // Unanswered probes of select_endpoint.
  int failure_count_ = 0;        // Of read_revision.
  bool is_selecting_ = false;
  StoreId store_id_ = 0;  // Of the last answer of selected_endpoint_.
  Watch watch_;           // At selected_endpoint_.
  net::EmulatedFaults faults_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace vmesh::control
