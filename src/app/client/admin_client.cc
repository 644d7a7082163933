#include "client/admin_client.h"

#include <algorithm>
#include <map>
#include <random>
#include <thread>
#include <tuple>
#include <utility>

#include "core/error.h"
#include "security/key_digests.h"
#include "security/secret.h"

namespace vmesh::client {
namespace {

using cluster::Process;

constexpr Duration kHedgeDelay = 100ms;
constexpr Duration kComparisonMargin = 500ms;
constexpr Duration kMutationTimeout = 30s;
constexpr Duration kStoreReadTimeout = 7s;  // A controller reports an unavailable etcd after 5 s.
constexpr Duration kRevocationListTimeout = 5s;
constexpr Duration kRetryTimeout = 60s;
constexpr Duration kRetryInterval = 500ms;
constexpr std::size_t kMaxQueriedNodeCount = 8;
constexpr int kReadPageSize = 1000;
constexpr std::ptrdiff_t kRestorePageSize = 64;  // The largest entries fit in a request of 1 MiB.

bool is_transient(const Error& error) {
  const std::string& code = error.get_code();
  return code == "unavailable" || code == "overloaded" || code == "unknown_outcome" ||
         code == "timeout";
}

bool is_ok(const net::ClientResponse& response) { return response.status == 200; }

constexpr int kMaxStoreRank = 3;
constexpr int kMaxViewRank = 2 * kMaxStoreRank;

// Orders controllers by their ability to execute a change.
int get_store_rank(const Json& overview) {
  if (overview.value("store_fenced", false)) return 0;
  if (!overview.value("store_available", false)) return 1;
  return overview.value("store_verified", false) ? kMaxStoreRank : 2;
}

// Orders controllers by their knowledge of the nodes.
int get_view_rank(const Json& overview) {
  const int store_rank = get_store_rank(overview);
  return store_rank + (store_rank > 0 && overview.value("hears_fleet", false) ? kMaxStoreRank : 0);
}

Json parse_controller_response(const net::ClientResponse& response, std::string_view target) {
  if (response.server_role && response.server_role != security::Role::kController) {
    throw Error("bad_address", "{}, expected the admin_port of a controller", response.error);
  }
  if (response.status == 0) throw Error("unavailable", "no controller answers: {}", response.error);
  if (response.status == 404) {
    throw Error("bad_address",
                "address={} has no route {}, expected the admin_port of a controller",
                net::format_http_address(response.address), target);
  }
  return parse_response(response);
}

void append_processes(const Json& entries, std::string_view role, std::vector<Process>& processes) {
  for (const Json& entry : entries) {
    Process process{.id = entry.value("id", ""),
                    .role = std::string(role),
                    .cabinet = entry.value("cabinet", ""),
                    .host = entry.value("host", "")};
    process.http_port = entry.value("http_port", process.http_port);
    process.ingest_port = entry.value("ingest_port", process.ingest_port);
    process.rtmp_port = entry.value("rtmp_port", process.rtmp_port);
    process.srt_port = entry.value("srt_port", process.srt_port);
    process.https_port = entry.value("https_port", process.https_port);
    process.ingest_tls_port = entry.value("ingest_tls_port", process.ingest_tls_port);
    process.rtmps_port = entry.value("rtmps_port", process.rtmps_port);
    process.public_host = entry.value("public_host", "");
    process.admin_port = entry.value("admin_port", process.admin_port);
    processes.push_back(std::move(process));
  }
}

// Returns the last page of `path`, with the channels and revocation pages of all pages.
Json fetch_pages(std::string_view path, const std::function<Json(const std::string&)>& fetch_page) {
  const Json::json_pointer revocations_path("/policy/revocation_pages");
  Json channels = Json::array();
  Json revocations = Json::array();
  for (std::string cursor;;) {
    Json page = fetch_page(fmt::format("{}?limit={}&cursor={}", path, kReadPageSize, cursor));
    const bool has_channels = page.contains("channels");
    if (has_channels) std::ranges::move(page["channels"], std::back_inserter(channels));
    if (page.contains(revocations_path)) {
      std::ranges::move(page[revocations_path], std::back_inserter(revocations));
    }
    const Json next_cursor = page.value("next_cursor", Json());
    cursor = next_cursor.is_null() ? "" : next_cursor.get<std::string>();
    if (!cursor.empty()) continue;
    page.erase("next_cursor");
    if (has_channels || !channels.empty()) page["channels"] = std::move(channels);
    if (!revocations.empty()) page[revocations_path] = std::move(revocations);
    return page;
  }
}

}  // namespace

Json parse_response(const net::ClientResponse& response) {
  if (response.status == 0) throw Error("unavailable", "{}", response.error);
  Json body = response.body.empty() ? Json::object() : Json::parse(response.body, nullptr, false);
  if (response.status / 100 == 2 && !body.is_discarded()) return body;
  if (body.contains("code")) throw Error(body.value("code", ""), "{}", body.value("message", ""));
  throw Error("bad_response", "{} answered status={} with an unexpected body: {:.200}",
              net::format_http_address(response.address), response.status, response.body);
}

bool is_authoritative(const Json& overview) { return get_view_rank(overview) == kMaxViewRank; }

AdminClient::AdminClient(const std::filesystem::path& directory,
                         const std::filesystem::path& credentials_directory)
    : local_processes_(cluster::read_manifest(directory).processes),
      credentials_(std::make_shared<security::MutualTlsContext>(
          credentials_directory.empty() ? cluster::get_admin_credentials_directory(directory)
                                        : credentials_directory)) {
  local_processes_ = attach_credentials(std::move(local_processes_), credentials_);
  for (const Process& process : filter_by_role(local_processes_, cluster::kControllerRole)) {
    controllers_.push_back(process.get_admin_address());
  }
}

AdminClient::AdminClient(std::vector<net::HttpAddress> addresses,
                         const std::filesystem::path& credentials_directory)
    : credentials_(std::make_shared<security::MutualTlsContext>(credentials_directory)),
      controllers_(std::move(addresses)) {
  for (net::HttpAddress& address : controllers_) address.credentials = credentials_;
}

Json AdminClient::create_channel(const Json& request, const std::string& idempotency_key) const {
  return request_stream_key("/v1/channels", request, idempotency_key);
}

Json AdminClient::get_channel(const std::string& name) const {
  if (!is_backend()) return get_channel(name, list_node_addresses());
  return parse_response(
      net::send_hedged_request(controllers_, {.target = "/v1/channels/" + name,
                                              .timeout = kStoreReadTimeout,
                                              .server_role = security::Role::kController}));
}

Json AdminClient::update_channel(const std::string& name, const Json& request,
                                 const std::string& etag) const {
  // A shell removes the quotes of a pasted tag.
  const bool needs_quotes = !etag.empty() && etag != "*" && !etag.starts_with('"');
  return send_mutation({.method = "PATCH",
                        .target = "/v1/channels/" + name,
                        .body = request.dump(),
                        .if_match = needs_quotes ? '"' + etag + '"' : etag});
}

Json AdminClient::get_channel_page(const std::string& query) const {
  return fetch_from_controllers({.target = "/v1/channels?" + query, .timeout = kStoreReadTimeout});
}

Json AdminClient::get_channel(const std::string& name,
                              const std::vector<net::HttpAddress>& nodes) const {
  std::vector<net::HttpAddress> addresses = nodes;
  for (net::HttpAddress& address : addresses) address.credentials = credentials_;
  return parse_response(net::send_hedged_request(
      addresses, restrict_servers({.target = "/v1/channels/" + name}, security::Role::kNode)));
}

Json AdminClient::list_channels(const std::string& filter) const {
  return fetch_pages("/v1/channels", [&](const std::string& target) {
    return fetch_from_controllers({.target = target + filter, .timeout = kStoreReadTimeout});
  });
}

net::ClientResponse AdminClient::fetch_recorded_channels(const std::string& prefix) const {
  net::ClientResponse incomplete;
  net::ClientResponse response = net::send_hedged_request(
      controllers_, restrict_servers({.target = "/v1/recorded-channels?prefix=" + prefix}),
      kHedgeDelay, [&](const net::ClientResponse& candidate) {
        if (!is_ok(candidate)) return false;
        incomplete = candidate;
        return candidate.body.find(R"("is_complete":true)") != std::string::npos;
      });
  return is_ok(incomplete) ? incomplete : response;
}

void AdminClient::delete_channel(const std::string& name) const {
  send_mutation({.method = "DELETE", .target = "/v1/channels/" + name});
}

void AdminClient::end_broadcast(const std::string& name) const {
  send_mutation({.method = "POST", .target = "/v1/channels/" + name + "/end"});
}

void AdminClient::recover_channel(const std::string& name) const {
  send_mutation({.method = "POST", .target = "/v1/channels/" + name + "/recover"});
}

std::vector<net::HttpAddress> AdminClient::list_controller_addresses() const {
  std::vector<net::HttpAddress> addresses = controllers_;
  for (const Process& process : filter_by_role(list_processes(), cluster::kControllerRole)) {
    const net::HttpAddress address = process.get_admin_address();
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  }
  return addresses;
}

std::vector<net::HttpAddress> AdminClient::revoke_credentials(const std::string& id) const {
  std::vector<net::HttpAddress> stored_addresses;
  const net::ClientResponse failure = net::send_hedged_request(
      list_controller_addresses(),
      restrict_servers({.method = "PUT", .target = "/v1/revocations/" + id}), 0s,
      [&](const net::ClientResponse& response) {
        if (is_ok(response)) stored_addresses.push_back(response.address);
        return false;  // Waits for the others too.
      });
  if (stored_addresses.empty()) parse_response(failure);
  return stored_addresses;
}

Json AdminClient::rotate_stream_key(const std::string& name,
                                    const std::string& idempotency_key) const {
  return request_stream_key("/v1/channels/" + name + "/rotate-key", Json::object(),
                            idempotency_key);
}

Json AdminClient::get_backup() const {
  std::string controller_id;
  Json backup = fetch_pages("/v1/backup", [&](const std::string& target) {
    const net::ClientResponse response = net::send_hedged_request(
        controllers_, restrict_servers({.target = target, .timeout = kMutationTimeout}));
    controller_id = response.server_id;
    return parse_controller_response(response, "/v1/backup");
  });
  backup["revoked_ids"] = collect_revoked_ids(controller_id);
  backup["authorities"] = list_authorities();
  return backup;
}

Json AdminClient::get_restore_target() const {
  // Unlike a backup, an empty restore is answered by a store that may be new.
  const Json result = send_idempotent_mutation({"POST", "/v1/restore", "{}"});
  if (result.at("stored_channel_count") == 0) return Json::object();
  return fetch_pages("/v1/backup", [&](const std::string& target) {
    return send_idempotent_mutation({.target = target});
  });
}

std::vector<std::string> AdminClient::list_authorities() const {
  return security::list_key_digests(credentials_->get_files().authority_file);
}

// One controller suffices to confirm a revocation, so any single list may lack it.
IdSet AdminClient::collect_revoked_ids(const std::string& required_controller_id) const {
  const std::vector<net::HttpAddress> controllers = list_controller_addresses();
  const std::map<std::string, IdSet> lists = fetch_revocation_lists(
      controllers, security::Role::kController, kRevocationListTimeout, controllers.size());
  if (!lists.contains(required_controller_id)) {
    throw Error("unavailable", "controller={} did not list its revocations",
                required_controller_id);
  }
  const IdSet known_ids = revoked_ids_->get_ids(controllers_);
  IdSet revoked_ids;
  for (const auto& [controller_id, ids] : lists) {
    if (!known_ids.contains(controller_id)) revoked_ids.insert(ids.begin(), ids.end());
  }
  if (lists.size() == controllers.size()) return revoked_ids;

  // The nodes have what a silent controller passed on. A single node may lie.
  const std::vector<net::HttpAddress> nodes = list_node_addresses();
  IdSet reported_ids;
  for (const auto& [node_id, ids] :
       fetch_revocation_lists(nodes, security::Role::kNode, kRevocationListTimeout, nodes.size())) {
    if (revoked_ids.contains(node_id)) continue;
    for (const std::string& id : ids) {
      if (!reported_ids.insert(id).second) revoked_ids.insert(id);
    }
  }
  return revoked_ids;
}

Json AdminClient::restore_backup(const Json& backup) const {
  for (const Json& id : backup.value("revoked_ids", Json::array()))
    std::ignore = revoke_credentials(id);
  Json result = {{"restored_nodes", Json::array()}, {"restored_channels", Json::array()}};
  const auto restore_page = [&](Json page) {
    page["protocol_level"] = backup.value("protocol_level", 0U);
    page["allow_foreign"] = true;
    const Json reply = send_idempotent_mutation({"POST", "/v1/restore", page.dump()});
    for (const char* key : {"restored_nodes", "restored_channels"}) {
      result[key].insert(result[key].end(), reply.at(key).begin(), reply.at(key).end());
    }
  };
  if (const Json::json_pointer path("/policy/playback_keys"); backup.contains(path)) {
    restore_page({{"policy", {{"playback_keys", backup.at(path)}}}});
  }
  // The store takes a channel only after its nodes, and a revocation page only after its channel.
  for (const char* kind : {"/nodes", "/channels", "/policy/revocation_pages"}) {
    const Json::json_pointer path(kind);
    const Json entries = backup.value(path, Json::array());
    for (auto first = entries.begin(); first != entries.end();) {
      const auto last = first + std::min(kRestorePageSize, entries.end() - first);
      Json page;
      page[path] = Json::array_t(std::exchange(first, last), last);
      restore_page(std::move(page));
    }
  }
  return result;
}

Json AdminClient::create_playback_key(const std::string& body) const {
  std::ignore = find_ready_controller();  // Without one, the command fails at once.
  return send_idempotent_mutation({"POST", "/v1/playback-keys", body});
}

Json AdminClient::list_playback_keys() const {
  return fetch_from_controllers({.target = "/v1/playback-keys", .timeout = kStoreReadTimeout});
}

Json AdminClient::delete_playback_key(const std::string& id) const {
  return send_mutation({.method = "DELETE", .target = "/v1/playback-keys/" + id});
}

Json AdminClient::get_event_page(const std::string& cursor) const {
  return fetch_from_controllers(
      {.target = "/v1/events?after=" + cursor, .timeout = kStoreReadTimeout});
}

Json AdminClient::create_webhook(const std::string& url) const {
  const std::string body = Json{{"url", url}}.dump(-1, ' ', false, Json::error_handler_t::replace);
  return send_mutation({"POST", "/v1/webhooks", body});
}

Json AdminClient::list_webhooks() const {
  return fetch_from_controllers({.target = "/v1/webhooks", .timeout = kStoreReadTimeout});
}

Json AdminClient::delete_webhook(const std::string& id) const {
  return send_mutation({.method = "DELETE", .target = "/v1/webhooks/" + id});
}

Json AdminClient::submit_cue(const std::string& channel, const std::string& resource,
                             const std::string& body) const {
  return send_idempotent_mutation({"POST", "/v1/channels/" + channel + "/" + resource, body});
}

Json AdminClient::revoke_viewers(const std::string& channel,
                                 const std::vector<std::string>& viewer_ids) const {
  std::ignore = find_ready_controller();
  return send_idempotent_mutation({"POST", "/v1/channels/" + channel + "/revocations",
                                   Json{{"viewer_ids", viewer_ids}}.dump()});
}

void AdminClient::accept_store() const { send_idempotent_mutation({"POST", "/v1/accept-store"}); }

Json AdminClient::finalize_upgrade() const {
  return send_idempotent_mutation({"POST", "/v1/finalize-upgrade"});
}

void AdminClient::set_lifecycle(const std::vector<std::string>& node_ids,
                                const std::string& lifecycle) const {
  send_mutation({.method = "POST",
                 .target = "/v1/lifecycle",
                 .body = Json{{"nodes", node_ids}, {"lifecycle", lifecycle}}.dump()});
}

Json AdminClient::get_overview() const {
  return parse_controller_response(find_best_overview(get_view_rank, kMaxViewRank), "/v1/cluster");
}

net::ClientResponse AdminClient::find_best_overview(int (*get_rank)(const Json& overview),
                                                    int max_rank) const {
  net::ClientRequest request = restrict_servers({.target = "/v1/cluster"});
  const MonotonicTime start_time = MonotonicClock::now();
  net::ClientResponse best_response =
      net::send_hedged_request(controllers_, request, kHedgeDelay, is_ok);
  if (!is_ok(best_response)) return best_response;
  int best_rank = get_rank(parse_response(best_response));
  if (best_rank == max_rank) return best_response;

  // The first answer shows how long one takes, so a silent controller need not be waited for.
  request.timeout = MonotonicClock::now() - start_time + kComparisonMargin;
  std::vector<net::HttpAddress> others = controllers_;
  std::erase(others, best_response.address);
  const auto compare_response = [&](const net::ClientResponse& response) {
    const int rank = is_ok(response) ? get_rank(parse_response(response)) : -1;
    if (rank > best_rank) {
      best_rank = rank;
      best_response = response;
    }
    return rank == max_rank;
  };
  std::ignore = net::send_hedged_request(others, request, 0s, compare_response);
  return best_response;
}

net::ClientRequest AdminClient::restrict_servers(net::ClientRequest request,
                                                 security::Role role) const {
  request.server_role = role;
  if (get_identity().role == security::Role::kAdmin) {
    request.revoked_ids = revoked_ids_->get_ids(controllers_);
  }
  return request;
}

std::vector<Json> AdminClient::list_primaries(const Json& overview,
                                              const std::string& query) const {
  std::vector<net::HttpAddress> addresses;
  for (const Json& controller : overview.at("controllers")) {
    if (controller.at("up") == true)
      addresses.push_back({controller.at("host"), controller.at("admin_port"), credentials_});
  }
  std::vector<Json> bodies;
  std::ignore = net::send_hedged_request(
      addresses, restrict_servers({.target = "/v1/primaries?" + query, .timeout = 800ms}), 0s,
      [&](const net::ClientResponse& response) {
        if (is_ok(response)) bodies.push_back(parse_response(response));
        return false;  // Waits for the others too.
      });
  return bodies;
}

std::vector<Process> AdminClient::list_processes() const {
  if (!local_processes_.empty()) return local_processes_;
  const Json overview = get_overview();
  std::vector<Process> processes;
  append_processes(overview.at("etcd"), cluster::kEtcdRole, processes);
  append_processes(overview.at("controllers"), cluster::kControllerRole, processes);
  append_processes(overview.at("nodes"), cluster::kNodeRole, processes);
  return attach_credentials(std::move(processes), credentials_);
}

std::vector<Process> AdminClient::list_shuffled_nodes() const {
  std::vector<Process> nodes = filter_by_role(list_processes(), cluster::kNodeRole);
  if (nodes.empty()) throw Error("unavailable", "no node has registered with the controllers");
  std::shuffle(nodes.begin(), nodes.end(), std::random_device());
  std::map<std::string, std::size_t> cabinet_indexes;
  std::map<std::string, std::size_t> node_counts;
  std::map<std::pair<std::size_t, std::size_t>, Process> ordered;
  for (const Process& node : nodes) {
    cabinet_indexes.try_emplace(node.cabinet, cabinet_indexes.size());
    ordered[{node_counts[node.cabinet]++, cabinet_indexes[node.cabinet]}] = node;
  }
  nodes.clear();
  for (const auto& [rank, node] : ordered) nodes.push_back(node);
  return nodes;
}

Process AdminClient::select_serving_node() const {
  Json::array_t entries = get_overview().at("nodes");
  if (entries.empty()) return list_shuffled_nodes().front();
  std::shuffle(entries.begin(), entries.end(), std::random_device());
  const auto best = std::ranges::max_element(entries, {}, [](const Json& node) {
    return std::tuple(node.value("up", false), node.value("lifecycle", "") == "active",
                      !node.value("suppressed", false));
  });
  std::vector<Process> nodes;
  append_processes(Json::array({*best}), cluster::kNodeRole, nodes);
  return nodes.front();
}

std::vector<net::HttpAddress> AdminClient::list_viewer_addresses(
    std::uint16_t Process::*port) const {
  std::vector<net::HttpAddress> addresses;
  for (const Process& node : list_shuffled_nodes()) {
    addresses.push_back({node.get_public_host(), node.*port});
  }
  return addresses;
}

Json AdminClient::fetch_from_controllers(const net::ClientRequest& request) const {
  return parse_controller_response(
      net::send_hedged_request(controllers_, restrict_servers(request)), request.target);
}

Json AdminClient::request_stream_key(const std::string& target, Json body,
                                     std::string idempotency_key) const {
  if (idempotency_key.empty()) idempotency_key = security::generate_secret();
  body["idempotency_key"] = idempotency_key;
  std::ignore = find_ready_controller();  // Without one, the command fails at once.
  try {
    return send_idempotent_mutation({"POST", target, body.dump()});
  } catch (const Error& error) {
    if (!is_transient(error)) throw;
    throw Error(error.get_code(),
                "{}. To get the stream key, repeat the command with --idempotency-key {}",
                error.get_message(), idempotency_key);
  }
}

Json AdminClient::send_idempotent_mutation(const net::ClientRequest& request) const {
  const MonotonicTime deadline = MonotonicClock::now() + kRetryTimeout;
  while (true) {
    try {
      return send_mutation(request);
    } catch (const Error& error) {
      if (!is_transient(error) || MonotonicClock::now() >= deadline) throw;
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

// A mutation may not be idempotent, so only the search for a ready controller is hedged.
net::HttpAddress AdminClient::find_ready_controller() const {
  const net::ClientResponse probe = net::send_hedged_request(
      controllers_, restrict_servers({.target = "/readyz"}), kHedgeDelay, is_ok);
  if (probe.status == 0) parse_controller_response(probe, "/readyz");
  if (is_ok(probe)) return probe.address;
  // With two cabinets up, no controller is ready, but most changes need only etcd.
  const net::ClientResponse overview = find_best_overview(get_store_rank, kMaxStoreRank);
  return is_ok(overview) ? overview.address : probe.address;
}

Json AdminClient::send_mutation(net::ClientRequest request) const {
  request.timeout = kMutationTimeout;
  const net::ClientResponse response =
      net::send_request(find_ready_controller(), restrict_servers(request));
  if (response.status == 0) {
    throw Error("unknown_outcome", "{} {} may or may not have taken effect: {}", request.method,
                request.target, response.error);
  }
  return parse_response(response);
}

std::vector<net::HttpAddress> AdminClient::list_node_addresses() const {
  if (local_processes_.empty() &&
      net::send_hedged_request(controllers_, {.target = "/v1/cluster"}).status == 404) {
    return controllers_;  // They are nodes.
  }
  std::vector<net::HttpAddress> addresses;
  for (const Process& node : list_shuffled_nodes()) {
    if (addresses.size() < kMaxQueriedNodeCount) addresses.push_back(node.get_admin_address());
  }
  return addresses;
}

}  // namespace vmesh::client
