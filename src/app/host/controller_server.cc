#include "host/controller_server.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "core/overloaded.h"
#include "core/session_end.h"
#include "events/event_api.h"
#include "host/data_directory.h"
#include "host/process_routes.h"
#include "security/secret.h"
#include "system/system.h"
#include "web/assets.h"
#include "webhook/address_guard.h"

namespace vmesh::control {
namespace {

using net::Access;
using Kind = ControlRequest::Kind;

constexpr std::size_t kMaxAdminConnectionCount = 2048;
// A controller of a large fleet gets hundreds of small messages a second, none of them urgent.
constexpr Duration kBatchInterval = 8ms;
constexpr Duration kStoreWarningInterval = 10s;
constexpr std::size_t kWebhookSecretSize = 32;

}  // namespace

ControllerServer::ControllerServer(ControllerConfig config)
    : config_(std::move(config)),
      credentials_(node::load_credentials(config_.process, security::Role::kController)),
      process_(node::check_data_directory(config_.process, {}), "main", kBatchInterval),
      core_(config_.settings, generate_seed(), MonotonicClock::now()),
      tombstone_file_(config_.process.data_directory, core_.get_tombstones(),
                      [this](const Event& event) { process_.report_event(event); }),
      transport_(
          process_.get_io_context(),
          {.self = config_.process.self,
           .bind_host = config_.process.bind_host,
           .credentials = credentials_,
           .revocations = &process_.get_revocations().get_list()},
          [this](const NodeId& source, pb::Message message) {
            crl_writer_.handle_message(source, message);
            handle_input(PeerMessage{source, std::move(message)});
          },
          [this](const Event& event) { process_.report_event(event); }),
      admin_server_(process_.get_io_context(),
                    {.host = config_.process.bind_host,
                     .port = static_cast<std::uint16_t>(config_.process.self.admin_port()),
                     .max_connection_count = kMaxAdminConnectionCount,
                     .credentials = credentials_,
                     .revocations = &process_.get_revocations().get_list()}),
      etcd_(process_.get_io_context(), config_.process.bind_host, config_.etcd.endpoints,
            etcd_credentials_),
      etcd_members_(
          config_, etcd_, generate_seed(),
          [this](const Event& event) { process_.report_event(event); },
          [this] { return core_.list_zones(); }) {
  node::save_authorities(config_.process,
                         [this](const Event& event) { process_.report_event(event); });
  add_routes();
  add_metrics();
}

void ControllerServer::run() {
  process_.set_credentials({credentials_, etcd_credentials_});
  process_.schedule_tick(MonotonicClock::now());
  process_.run([this] {
    process_.schedule_tick(MonotonicClock::now() + kControllerTickInterval);
    handle_input(control::ControllerTick{read_unix_time_ms()});
    update_etcd_crl();
    webhooks_.remove_idle_clients();
    etcd_members_.handle_tick(core_.can_declare_failures(),
                              is_store_available_ ? core_.get_owner_count() : 0);
  });
  tombstone_file_.flush_changes();
}

void ControllerServer::add_routes() {
  node::add_process_routes(
      admin_server_, process_, config_.process,
      [this]() -> std::optional<Error> {
        if (core_.is_ready() && etcd_members_.has_members()) return std::nullopt;
        return Error(
            "not_ready",
            "etcd does not answer or is not verified, or fewer than three cabinets are up");
      },
      [this](const net::EmulatedFaults& faults) {
        transport_.set_faults(faults);
        etcd_.set_faults(faults);
      });
  admin_server_.add_public_route(
      "GET", "/v1/openapi.json", [](const net::AdminRequest&, const net::AdminResponder& respond) {
        respond(
            {.body = std::string(
                 std::ranges::find(web::get_assets(), "openapi.json", &web::Asset::name)->body)});
      });
  add_control_route("POST", "/v1/channels", Kind::kCreateChannel, Access::kBackend);
  add_control_route("GET", "/v1/channels", Kind::kListChannels, Access::kBackend);
  add_control_route("GET", "/v1/channels/*", Kind::kGetChannel, Access::kBackend);
  add_control_route("PATCH", "/v1/channels/*", Kind::kUpdateChannel, Access::kBackend);
  add_control_route("DELETE", "/v1/channels/*", Kind::kDeleteChannel, Access::kBackend);
  add_control_route("POST", "/v1/channels/*/recover", Kind::kRecoverChannel);
  add_control_route("POST", "/v1/channels/*/end", Kind::kEndBroadcast, Access::kBackend);
  add_control_route("POST", "/v1/channels/*/cues", Kind::kAddCue, Access::kBackend);
  add_control_route("POST", "/v1/channels/*/metadata", Kind::kAddMetadata, Access::kBackend);
  add_control_route("POST", "/v1/channels/*/rotate-key", Kind::kRotateKey, Access::kBackend);
  add_control_route("POST", "/v1/channels/*/revocations", Kind::kRevokeViewers, Access::kBackend);
  add_control_route("POST", "/v1/playback-keys", Kind::kCreatePlaybackKey, Access::kBackend);
  add_control_route("GET", "/v1/playback-keys", Kind::kListPlaybackKeys, Access::kBackend);
  add_control_route("DELETE", "/v1/playback-keys/*", Kind::kDeletePlaybackKey, Access::kBackend);
  add_control_route("GET", "/v1/events", Kind::kListEvents, Access::kBackend);
  add_control_route("POST", "/v1/webhooks", Kind::kCreateWebhook, Access::kBackend);
  add_control_route("GET", "/v1/webhooks", Kind::kListWebhooks, Access::kBackend);
  add_control_route("DELETE", "/v1/webhooks/*", Kind::kDeleteWebhook, Access::kBackend);
  add_control_route("GET", "/v1/cluster", Kind::kGetCluster);
  add_control_route("GET", "/v1/recorded-channels", Kind::kListRecordedChannels, Access::kRecorder);
  add_control_route("GET", "/v1/primaries", Kind::kListPrimaries);
  add_control_route("POST", "/v1/lifecycle", Kind::kSetLifecycle);
  add_control_route("GET", "/v1/backup", Kind::kGetBackup);
  add_control_route("POST", "/v1/restore", Kind::kRestoreBackup);
  add_control_route("POST", "/v1/accept-store", Kind::kAcceptStore);
  add_control_route("POST", "/v1/finalize-upgrade", Kind::kFinalizeUpgrade);
}

void ControllerServer::add_control_route(std::string method, std::string path, Kind kind,
                                         Access access) {
  admin_server_.add_route(
      std::move(method), std::move(path),
      [this, kind](const net::AdminRequest& request, const net::AdminResponder& respond) {
        const NodeId& id = config_.process.self.id();
        if (process_.get_revocations().get_list().contains(id)) {
          return respond(net::create_error_reply(
              503, "unavailable", fmt::format("controller={} is revoked; ask another one", id)));
        }
        const bool needs_key = kind == Kind::kCreateChannel || kind == Kind::kRotateKey ||
                               kind == Kind::kCreatePlaybackKey;
        std::string stream_key = needs_key ? security::generate_secret() : std::string();
        if (kind == Kind::kCreateWebhook) {
          webhook::check_url(events::parse_webhook_request(request.body),
                             config_.allows_private_webhooks);
          stream_key = security::generate_random_bytes(kWebhookSecretSize);
        }
        responders_[++last_request_id_] = [this, kind, respond](net::AdminReply reply) {
          if (kind == Kind::kGetCluster && reply.status == 200) {
            nlohmann::json body = nlohmann::json::parse(reply.body);
            body["etcd"] = etcd_members_.format_members();
            reply.body = body.dump();
          }
          respond(std::move(reply));
        };
        handle_input(ControlRequest{last_request_id_, kind, request.parameter, request.body,
                                    std::move(stream_key), read_unix_time_ms(), request.query,
                                    request.if_match});
      },
      access);
}

void ControllerServer::add_metrics() {
  process_.add_transport_metrics(transport_);
  node::Metrics& metrics = process_.get_metrics();
  metrics.add_gauge("vmesh_controller_store_available", "1 if the last read of etcd succeeded.",
                    [this] { return is_store_available_ ? 1 : 0; });
  metrics.add_gauge("vmesh_controller_store_verified",
                    "1 if etcd answers, and no node knows newer state.",
                    [this] { return core_.is_store_verified() ? 1 : 0; });
  metrics.add_gauge("vmesh_controller_store_fenced",
                    "1 if this controller has stopped, because the nodes use another etcd cluster.",
                    [this] { return core_.is_store_fenced() ? 1 : 0; });
  metrics.add_gauge("vmesh_controller_repair_enabled",
                    "1 if this controller hears enough of the fleet to declare failures.",
                    [this] { return core_.can_declare_failures() ? 1 : 0; });
  const auto add_count = [&](const char* name, const char* help, int HealthCounts::*field) {
    metrics.add_gauge(name, help, [this, field] { return core_.count_health().*field; });
  };
  add_count("vmesh_nodes_up", "Active nodes that report.", &HealthCounts::up_node_count);
  add_count("vmesh_nodes_down", "Active nodes that do not report.", &HealthCounts::down_node_count);
  add_count("vmesh_controllers_up", "Controllers that this one hears, and itself.",
            &HealthCounts::up_controller_count);
  add_count("vmesh_channels", "Channels that this controller owns.", &HealthCounts::channel_count);
  add_count("vmesh_under_replicated_channels", "Owned channels without three complete replicas.",
            &HealthCounts::under_replicated_count);
  add_count("vmesh_channels_without_quorum", "Owned channels without two active replicas.",
            &HealthCounts::no_quorum_count);
  metrics.add_gauge_family("vmesh_channel_viewers",
                           "Estimated viewers of each owned channel that is on air.", {"channel"},
                           [this] {
                             node::Metrics::Family values;
                             for (const auto& [name, activity] : core_.list_activities()) {
                               if (activity.is_on_air)
                                 values[{name}] = static_cast<double>(activity.viewer_count);
                             }
                             return values;
                           });
  metrics.add_gauge_family(
      "vmesh_channel_end_time_seconds",
      "When and why the broadcast of each owned off-air channel ended.", {"cause", "channel"},
      [this] {
        node::Metrics::Family values;
        for (const auto& [name, activity] : core_.list_activities()) {
          if (!activity.last_end) continue;
          const std::string cause = describe_session_end(*activity.last_end).at("cause");
          values[{cause, name}] = static_cast<double>(activity.last_end->unix_time_ms()) / 1000;
        }
        return values;
      });
  add_input_metrics();
  add_webhook_metrics();
  metrics.add_gauge("vmesh_etcd_alarms", "Active alarms of etcd, each of which stops all writes.",
                    [this] { return etcd_members_.list_alarms().size(); });
  metrics.add_gauge("vmesh_etcd_members_up", "Voting etcd members that answered the last poll.",
                    [this] { return etcd_members_.count_healthy_voters(); });
}

void ControllerServer::add_input_metrics() {
  using Input = pb::InputStatus;
  const auto add_family = [&](const char* name, const char* quantity, auto get_value,
                              double unit = 1) {
    process_.get_metrics().add_gauge_family(
        fmt::format("vmesh_channel_input_{}", name),
        fmt::format("{} of each owned channel's input.", quantity), {"channel"},
        [this, get_value, unit] {
          node::Metrics::Family values;
          for (const auto& [channel, input] : core_.list_inputs())
            values[{channel}] = static_cast<double>(std::invoke(get_value, input)) * unit;
          return values;
        });
  };
  add_family("bitrate_bps", "Bitrate", &Input::bitrate_kbps, 1000);
  add_family("fps", "Frame rate", &Input::fps);
  add_family("width", "Picture width", &Input::width);
  add_family("height", "Picture height", &Input::height);
  add_family("gop_seconds", "Keyframe interval", &Input::gop_ms, 0.001);
  add_family("lag_seconds", "Delay behind real time", &Input::lag_ms, 0.001);
  add_family("start_time_seconds", "Start", &Input::start_unix_time_ms, 0.001);
}

void ControllerServer::add_webhook_metrics() {
  using Status = events::WebhookStatus;
  const auto add_family = [&](const char* name, const char* help, auto get_value) {
    process_.get_metrics().add_gauge_family(name, help, {"webhook"}, [this, get_value] {
      node::Metrics::Family values;
      for (const Status& status : core_.list_webhooks())
        values[{status.id}] = static_cast<double>(std::invoke(get_value, status));
      return values;
    });
  };
  add_family("vmesh_webhook_up", "0 if the webhook is failing or disabled.",
             [](const Status& status) { return status.last_error.empty(); });
  add_family("vmesh_webhook_pending_events", "Events that the receiver has not accepted yet.",
             &Status::pending_event_count);
  add_family("vmesh_webhook_expired_events", "Events that were overwritten before their delivery.",
             &Status::expired_event_count);
}

void ControllerServer::handle_input(ControllerInput input) {
  for (ControllerEffect& effect : core_.handle(std::move(input), MonotonicClock::now())) {
    execute_effect(effect);
  }
  tombstone_file_.save_changes();
}

void ControllerServer::execute_effect(ControllerEffect& effect) {
  std::visit(
      Overloaded{
          [&](SendMessage& send) { transport_.send(std::move(send)); },
          [&](UpdatePeer& update) { transport_.update_peer(update.node); },
          [&](StoreRead& read) {
            etcd_.read_entries(read, [this](StoreReadResult result) {
              report_store_result(result.error);
              handle_input(std::move(result));
            });
          },
          [&](StoreWatch& watch) {
            etcd_.watch_entries(
                watch, [this](StoreWatchResult result) { handle_input(std::move(result)); });
          },
          [&](StoreWrite& write) {
            etcd_.write_entry(write,
                              [this](StoreWriteResult result) { handle_input(std::move(result)); });
          },
          [&](AdminResponse& response) {
            responders_.at(response.request_id)({.status = response.status,
                                                 .body = std::move(response.json),
                                                 .etag = std::move(response.etag)});
            responders_.erase(response.request_id);
          },
          [&](Event& event) { process_.report_event(event); },
          [&](events::WebhookRequest& request) { webhooks_.send_request(std::move(request)); },
      },
      effect);
}

void ControllerServer::update_etcd_crl() {
  try {
    crl_writer_.update_file(core_.can_declare_failures(), MonotonicClock::now());
  } catch (const std::exception& error) {
    process_.report_event(
        {.severity = Severity::kWarning, .name = "revocations_not_saved", .detail = error.what()});
  }
}

void ControllerServer::report_store_result(const std::string& error) {
  const bool was_available = std::exchange(is_store_available_, error.empty());
  if (is_store_available_ && !was_available) process_.report_event({.name = "etcd_available"});
  if (!is_store_available_ &&
      store_warning_throttle_.try_acquire(MonotonicClock::now(), kStoreWarningInterval)) {
    process_.report_event(
        {.severity = Severity::kWarning, .name = "etcd_unavailable", .detail = error});
  }
}

}  // namespace vmesh::control
