#pragma once

#include <filesystem>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "client/revoked_ids.h"
#include "cluster/manifest.h"
#include "net/http_client.h"

namespace vmesh::client {

using Json = nlohmann::json;

// Returns the JSON body of a 2xx response. Otherwise throws Error with the server's code, or
// "unavailable" if no server answered.
Json parse_response(const net::ClientResponse& response);

// True if the controller of `overview`, a body of GET /v1/cluster, hears most cabinets and reads
// their etcd. Only then does a node's absence or silence say anything about that node.
[[nodiscard]] bool is_authoritative(const Json& overview);

// Calls the admin API of a cluster. Requests are hedged across cabinets, so a silent cabinet costs
// 100 ms. Each method blocks, and throws Error. Process::get_admin_address of each listed process
// carries the administrator's credentials.
class AdminClient {
 public:
  // Reads the addresses from cluster.json in `directory`.
  // An empty `credentials_directory` selects the administrator's credentials in `directory`.
  explicit AdminClient(const std::filesystem::path& directory,
                       const std::filesystem::path& credentials_directory = {});
  // `addresses` are admin addresses of controllers. For get_channel, they may be those of nodes.
  AdminClient(std::vector<net::HttpAddress> addresses,
              const std::filesystem::path& credentials_directory);

  // `request` is the body of POST /v1/channels. Returns {"channel", "stream_key"}. An empty
  // `idempotency_key` selects a random one.
  [[nodiscard]] Json create_channel(const Json& request,
                                    const std::string& idempotency_key = {}) const;
  [[nodiscard]] Json get_channel(const std::string& name) const;
  // Asks `nodes`, which are admin addresses.
  [[nodiscard]] Json get_channel(const std::string& name,
                                 const std::vector<net::HttpAddress>& nodes) const;
  // `request` is the body of PATCH /v1/channels/NAME. Returns the settings. An empty `etag` matches
  // any.
  [[nodiscard]] Json update_channel(const std::string& name, const Json& request,
                                    const std::string& etag) const;
  // `filter` has further parameters of GET /v1/channels, each after an "&".
  [[nodiscard]] Json list_channels(const std::string& filter = {}) const;
  // Returns the one page of GET /v1/channels?`query`.
  [[nodiscard]] Json get_channel_page(const std::string& query) const;
  // GET /v1/recorded-channels, from a controller with a complete list if one answers. Never throws.
  [[nodiscard]] net::ClientResponse fetch_recorded_channels(const std::string& prefix) const;
  void delete_channel(const std::string& name) const;
  void end_broadcast(const std::string& name) const;
  void recover_channel(const std::string& name) const;
  // As create_channel.
  [[nodiscard]] Json rotate_stream_key(const std::string& name,
                                       const std::string& idempotency_key = {}) const;
  // Each returns the response's body.
  [[nodiscard]] Json create_playback_key(const std::string& body) const;
  [[nodiscard]] Json list_playback_keys() const;
  [[nodiscard]] Json delete_playback_key(const std::string& id) const;
  [[nodiscard]] Json get_event_page(const std::string& cursor) const;
  [[nodiscard]] Json create_webhook(const std::string& url) const;
  [[nodiscard]] Json list_webhooks() const;
  [[nodiscard]] Json delete_webhook(const std::string& id) const;
  // `resource` is "cues" or "metadata".
  [[nodiscard]] Json submit_cue(const std::string& channel, const std::string& resource,
                                const std::string& body) const;
  [[nodiscard]] Json revoke_viewers(const std::string& channel,
                                    const std::vector<std::string>& viewer_ids) const;
  // Returns {"nodes", "channels", "policy", "revoked_ids", "authorities"}.
  [[nodiscard]] Json get_backup() const;
  // Waits for a store that accepts a restore, and returns its {"nodes", "channels"}. Returns an
  // empty object if it has no channel.
  [[nodiscard]] Json get_restore_target() const;
  // Returns the key digests of the authorities that the caller's credentials trust.
  [[nodiscard]] std::vector<std::string> list_authorities() const;
  // Returns {"restored_nodes", "restored_channels"}.
  // The caller checks the origin of `backup`, which a single page need not show.
  [[nodiscard]] Json restore_backup(const Json& backup) const;
  void accept_store() const;
  // Returns {"protocol_level"}.
  [[nodiscard]] Json finalize_upgrade() const;
  // `lifecycle` is "active", "drained" or "removing". Does not wait for the nodes.
  void set_lifecycle(const std::vector<std::string>& node_ids, const std::string& lifecycle) const;

  // Sends the revocation to every controller, and returns those that stored it. They pass it on to
  // all other processes.
  [[nodiscard]] std::vector<net::HttpAddress> revoke_credentials(const std::string& id) const;
  [[nodiscard]] const security::Identity& get_identity() const {
    return credentials_->get_identity();
  }

  // A backend may not list the cluster's processes.
  [[nodiscard]] bool is_backend() const { return get_identity().role == security::Role::kBackend; }

  // Returns the body of GET /v1/cluster, from an authoritative controller if one answers.
  [[nodiscard]] Json get_overview() const;
  // Returns the body of GET /v1/primaries from each controller of `overview` that answers in 800
  // ms.
  [[nodiscard]] std::vector<Json> list_primaries(const Json& overview,
                                                 const std::string& query = {}) const;
  // Needs no controller in a local cluster.
  [[nodiscard]] std::vector<cluster::Process> list_processes() const;
  // Returns the nodes in a random order that cycles through the cabinets.
  [[nodiscard]] std::vector<cluster::Process> list_shuffled_nodes() const;
  // Returns a random node that is up and in service, or else the nearest to that.
  [[nodiscard]] cluster::Process select_serving_node() const;
  // Returns the public host and `port` of each of list_shuffled_nodes().
  [[nodiscard]] std::vector<net::HttpAddress> list_viewer_addresses(
      std::uint16_t cluster::Process::*port = &cluster::Process::http_port) const;

 private:
  // Returns `request` for unrevoked servers with `role` only.
  [[nodiscard]] net::ClientRequest restrict_servers(
      net::ClientRequest request, security::Role role = security::Role::kController) const;
  // Returns the answer to GET /v1/cluster with the highest rank, or the first with `max_rank`.
  [[nodiscard]] net::ClientResponse find_best_overview(int (*get_rank)(const Json& overview),
                                                       int max_rank) const;
  // Also those that are not in `controllers_`.
  [[nodiscard]] std::vector<net::HttpAddress> list_controller_addresses() const;
  [[nodiscard]] IdSet collect_revoked_ids(const std::string& required_controller_id) const;
  [[nodiscard]] Json fetch_from_controllers(const net::ClientRequest& request) const;
  [[nodiscard]] net::HttpAddress find_ready_controller() const;
  Json send_mutation(net::ClientRequest request) const;
  // Repeats `request`, for up to a minute, while the cluster is unavailable.
  Json send_idempotent_mutation(const net::ClientRequest& request) const;
  [[nodiscard]] Json request_stream_key(const std::string& target, Json body,
                                        std::string idempotency_key) const;
  [[nodiscard]] std::vector<net::HttpAddress> list_node_addresses() const;

  std::vector<cluster::Process> local_processes_;  // Empty for a remote cluster.
  security::MutualTlsPointer credentials_;
  std::vector<net::HttpAddress> controllers_;
  std::shared_ptr<RevokedIdCache> revoked_ids_ = std::make_shared<RevokedIdCache>();
};

}  // namespace vmesh::client
