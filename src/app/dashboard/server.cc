#include "dashboard/server.h"

#include <fmt/core.h>

#include <algorithm>
#include <condition_variable>
#include <future>
#include <list>
#include <mutex>
#include <set>
#include <thread>

#include "core/channel.h"
#include "core/digest.h"
#include "core/error.h"
#include "dashboard/model.h"
#include "net/admin_server.h"
#include "security/secret.h"
#include "web/assets.h"

namespace vmesh::dashboard {
namespace {

constexpr const char* kHost = "127.0.0.1";
constexpr Duration kPollInterval = 1s;
constexpr Duration kChannelListInterval = 3s;
constexpr Duration kThumbnailTimeout = 7s;
constexpr Duration kThumbnailHedgeDelay = 1s;
constexpr std::size_t kMaxChannelQueryCount = 8;

std::int64_t get_unix_time_ms() {
  return std::chrono::floor<std::chrono::milliseconds>(
             std::chrono::system_clock::now().time_since_epoch())
      .count();
}

}  // namespace

class Server::Implementation {
 public:
  Implementation(client::AdminClient admin, std::uint16_t port)
      : admin_(std::move(admin)), server_(io_context_, {.host = kHost, .port = port}) {
    for (const web::Asset& asset : web::get_assets()) {
      server_.add_public_route(
          "GET", asset.name == "dashboard.html" ? "/" : fmt::format("/assets/{}", asset.name),
          [&asset](const net::AdminRequest&, const net::AdminResponder& respond) {
            respond(
                {.body = std::string(asset.body), .content_type = std::string(asset.content_type)});
          });
    }
    add_protected_route("/api/snapshot", &Implementation::send_snapshot);
    add_protected_route("/api/channels/*", &Implementation::query_channel);
    add_protected_route("/api/thumbnails/*", &Implementation::query_thumbnail);
    url_ = fmt::format("http://{}:{}/#{}", kHost, server_.get_port(), token_);
    io_thread_ = std::jthread([this](const std::stop_token& stop_token) {
      const std::stop_callback callback(stop_token, [this] { io_context_.stop(); });
      io_context_.run();
    });
    poll_thread_ =
        std::jthread([this](const std::stop_token& stop_token) { run_polls(stop_token); });
  }

  [[nodiscard]] const std::string& get_url() const { return url_; }

 private:
  using Handler = void (Implementation::*)(const net::AdminRequest&, const net::AdminResponder&);
  struct QueryNodes {
    std::vector<net::HttpAddress> admin_addresses;
    std::vector<net::HttpAddress> viewer_addresses;
  };
  using Query = std::function<net::AdminReply(const std::string& channel, const QueryNodes&)>;

  void add_protected_route(std::string path, Handler handler) {
    server_.add_public_route(
        "GET", std::move(path),
        [this, handler](const net::AdminRequest& request, const net::AdminResponder& respond) {
          // Comparing digests takes a time that says nothing about the token.
          if (compute_sha256(request.query) == compute_sha256("token=" + token_)) {
            return (this->*handler)(request, respond);
          }
          respond(net::create_error_reply(403, "bad_token",
                                          "open the URL that `vmesh dashboard` printed"));
        });
  }

  void send_snapshot(const net::AdminRequest&, const net::AdminResponder& respond) {
    const std::scoped_lock lock(mutex_);
    respond(snapshot_reply_);
  }

  void query_channel(const net::AdminRequest& request, const net::AdminResponder& respond) {
    start_query(request, respond, [this](const std::string& name, const QueryNodes& nodes) {
      return net::AdminReply{.body = admin_.get_channel(name, nodes.admin_addresses).dump()};
    });
  }

  void query_thumbnail(const net::AdminRequest& request, const net::AdminResponder& respond) {
    start_query(request, respond, [](const std::string& name, const QueryNodes& nodes) {
      const net::ClientResponse response = net::send_hedged_request(
          nodes.viewer_addresses,
          {.target = fmt::format("/live/{}/thumbnail.jpg", name), .timeout = kThumbnailTimeout},
          kThumbnailHedgeDelay);
      if (response.status == 0) throw Error("unavailable", "no node answered: {}", response.error);
      return net::AdminReply{response.status, response.body,
                             response.status == 200 ? "image/jpeg" : "application/json"};
    });
  }

  void start_query(const net::AdminRequest& request, const net::AdminResponder& respond,
                   Query query) {
    check_name("channel", request.parameter);
    channel_queries_.remove_if(
        [](const auto& future) { return future.wait_for(0s) == std::future_status::ready; });
    if (channel_queries_.size() >= kMaxChannelQueryCount) {
      return respond(net::create_error_reply(503, "overloaded", "too many queries are waiting"));
    }
    const std::scoped_lock lock(mutex_);
    channel_queries_.push_back(std::async(
        std::launch::async,
        [query = std::move(query), respond, name = request.parameter, nodes = query_nodes_] {
          try {
            respond(query(name, nodes));
          } catch (const Error& error) {
            respond(net::create_error_reply(503, error.get_code(), error.get_message()));
          }
        }));
  }

  void run_polls(const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const MonotonicTime start_time = MonotonicClock::now();
      net::AdminReply reply;
      try {
        poll_controllers();
        reply.body = model_.create_snapshot(MonotonicClock::now()).dump();
      } catch (const std::exception& error) {
        reply = net::create_error_reply(503, "unavailable", error.what());
      }
      std::unique_lock lock(mutex_);
      snapshot_reply_ = std::move(reply);
      poll_condition_.wait_until(lock, stop_token, start_time + kPollInterval,
                                 [] { return false; });
    }
  }

  void poll_controllers() {
    const Json overview = admin_.get_overview();
    model_.set_overview(overview);
    select_query_nodes(overview.at("nodes"));
    if (overview.at("store_available") == true && overview.at("store_verified") == true &&
        overview.at("store_revision") != list_revision_ &&
        MonotonicClock::now() - list_time_ >= kChannelListInterval) {
      list_time_ = MonotonicClock::now();
      model_.set_channels(admin_.list_channels());
      list_revision_ = overview.at("store_revision");
    }
    const std::vector<Json> answers = admin_.list_primaries(overview);
    const MonotonicTime now = MonotonicClock::now();
    for (const Json& body : answers) model_.add_primaries(body, now, get_unix_time_ms());
  }

  // Selects one responsive node in each of a few cabinets.
  void select_query_nodes(const Json& nodes) {
    constexpr std::size_t kCabinetCount = 4;
    std::set<std::string> cabinets;
    QueryNodes selection;
    for (const Json& node : nodes) {
      if (node.at("up") != true || cabinets.size() == kCabinetCount ||
          !cabinets.insert(node.at("cabinet").get<std::string>()).second) {
        continue;
      }
      selection.admin_addresses.push_back({node.at("host"), node.at("admin_port")});
      selection.viewer_addresses.push_back({node.at("host"), node.at("http_port")});
    }
    const std::scoped_lock lock(mutex_);
    query_nodes_ = std::move(selection);
  }

  const client::AdminClient admin_;
  const std::string token_ = security::generate_secret();
  std::string url_;
  boost::asio::io_context io_context_;
  net::AdminServer server_;

  // Only poll_thread_ uses these.
  Model model_;
  std::uint64_t list_revision_ = 0;
  MonotonicTime list_time_ = kDistantPast;

  std::mutex mutex_;  // Guards the next two members.
  net::AdminReply snapshot_reply_ =
      net::create_error_reply(503, "unavailable", "waiting for the controllers");
  QueryNodes query_nodes_;
  std::condition_variable_any poll_condition_;

  // Last, so that their threads end first.
  std::list<std::future<void>> channel_queries_;
  std::jthread io_thread_;
  std::jthread poll_thread_;
};

Server::Server(client::AdminClient admin, std::uint16_t port)
    : implementation_(std::make_unique<Implementation>(std::move(admin), port)) {}

Server::~Server() = default;

std::string Server::get_url() const { return implementation_->get_url(); }

}  // namespace vmesh::dashboard
