#include "host/node_host.h"

#include <fmt/core.h>
#include <google/protobuf/util/json_util.h>

#include <boost/asio/post.hpp>
#include <stdexcept>

#include "core/overloaded.h"
#include "delivery/admission/overload_controller.h"
#include "host/core_metrics.h"
#include "host/data_directory.h"
#include "host/process_routes.h"
#include "system/system.h"

namespace vmesh::node {
namespace {

constexpr Duration kBusySampleInterval = 250ms;
constexpr Duration kIdleSampleInterval = 1s;
constexpr std::size_t kMaxAdminRequestCount = 1024;

std::string format_report(const pb::NodeReport& report) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  options.always_print_primitive_fields = true;
  std::string json;
  const auto status = google::protobuf::util::MessageToJsonString(report, &json, options);
  if (!status.ok()) throw std::runtime_error(status.ToString());
  return json;
}

std::uint16_t to_port(std::uint32_t port) { return static_cast<std::uint16_t>(port); }

}  // namespace

NodeHost::NodeHost(const NodeConfig& config)
    : credentials_(load_credentials(config.process, security::Role::kNode)),
      process_(check_data_directory(config.process, config.settings.controllers)),
      disk_(config.process.data_directory, config.storage_limit_bytes),
      evidence_file_(config.process.data_directory),
      wal_(disk_, create_storage_handlers()),
      segment_store_(disk_, create_storage_handlers(), [this] { return wal_.get_indexed_files(); }),
      directory_store_(disk_, create_storage_handlers()),
      core_(create_core(config.settings)),
      transport_(
          process_.get_io_context(),
          {.self = config.settings.self,
           .bind_host = config.process.bind_host,
           .credentials = credentials_,
           .revocations = &process_.get_revocations().get_list(),
           // Only a controller registers a node, and it sends its revocations first.
           .revocation_state =
               core_.is_ready() ? net::RevocationState::kSaved : net::RevocationState::kUnknown,
           .on_handshake_started =
               [this](const NodeId& peer) { handle_input(PeerHandshakeStarted{peer}); }},
          [this](const NodeId& source, pb::Message message) {
            handle_input(PeerMessage{source, std::move(message)});
          },
          [this](const Event& event) { process_.report_event(event); }),
      encoder_pool_({.cores = config.settings.self.cores(), .cost_mode = config.encoder_cost_mode},
                    [this](EncoderFinished result) { post_input(std::move(result)); }),
      viewer_server_(
          {.host = config.process.bind_host,
           .port = to_port(config.settings.self.http_port()),
           .https_port = to_port(config.settings.self.https_port()),
           .tls = {.paths = config.https_paths,
                   .reload_handler =
                       [this](const std::string& error) { report_certificate_reload(error); }},
           .congestion_control = config.congestion_control,
           .thread_count = config.http_thread_count,
           .uplink_bps = config.settings.self.uplink_bps(),
           .node_id = config.settings.self.id()},
          [this](ViewerRequest request) { post_input(std::move(request)); }),
      ingest_(process_, config, viewer_server_.find_tls_context(),
              [this](Input input) { handle_input(std::move(input)); }),
      srt_launcher_(process_, config, ingest_.get_native_endpoint(),
                    [this](Input input) { handle_input(std::move(input)); }),
      admin_server_(process_.get_io_context(),
                    {.host = config.process.bind_host,
                     .port = to_port(config.settings.self.admin_port()),
                     .max_connection_count =
                         fit_descriptor_share(net::AdminServerOptions().max_connection_count, 32),
                     .credentials = credentials_,
                     .revocations = &process_.get_revocations().get_list()}),
      sample_timer_(process_.get_io_context()) {
  // The state machines rely on estimates that stay constant while they handle one input.
  core_.set_link_source(
      [this](const NodeId& peer) { return transport_.get_link(peer, input_time_); });
  for (const pb::NodeInfo& controller : config.settings.controllers) {
    transport_.update_peer(controller);
  }
  save_authorities(config.process, [this](const Event& event) { process_.report_event(event); });
  add_admin_routes(config.process);
  add_metrics();
}

void NodeHost::run() {
  process_.set_termination_handler([this] { handle_input(StopRequest{}); });
  sample_resources();
  process_.run([this] { handle_input(Tick{}); });
}

storage::Handlers NodeHost::create_storage_handlers() {
  return {.on_input = [this](Input input) { post_input(std::move(input)); },
          .on_event =
              [this](Event event) {
                boost::asio::post(process_.get_io_context(), [this, event = std::move(event)] {
                  process_.report_event(event);
                });
              }};
}

NodeCore NodeHost::create_core(const Settings& settings) {
  const RecoveredState recovered{wal_.take_recovered_entries(), segment_store_.recover_sizes(),
                                 directory_store_.load_snapshot(),
                                 evidence_file_.get_recovered_evidence()};
  process_.report_event(
      {.name = "storage_recovered",
       .detail = fmt::format("wal_entry_count={}, segment_count={}, directory_size={}",
                             recovered.wal_entries.size(), recovered.segment_sizes.size(),
                             recovered.directory.size())});
  return {settings, recovered, generate_seed(), MonotonicClock::now()};
}

void NodeHost::add_admin_routes(const ProcessConfig& config) {
  add_process_routes(
      admin_server_, process_, config, [this] { return core_.find_readiness_error(); },
      [this](const net::EmulatedFaults& faults) { set_faults(faults); });
  admin_server_.add_route("GET", "/v1/node",
                          [this](const net::AdminRequest&, const net::AdminResponder& respond) {
                            respond({.body = format_report(core_.create_report())});
                          });
  admin_server_.add_route(
      "GET", "/v1/channels/*",
      [this](const net::AdminRequest& request, net::AdminResponder respond) {
        if (admin_responders_.size() >= kMaxAdminRequestCount) {
          respond(net::create_error_reply(
              503, "overloaded",
              fmt::format("the node has its limit of {} pending status requests",
                          kMaxAdminRequestCount)));
          return;
        }
        const RequestId request_id = next_admin_request_id_++;
        admin_responders_.emplace(request_id, std::move(respond));
        post_input(ChannelStatusRequest{request_id, request.parameter});
      });
}

void NodeHost::add_metrics() {
  process_.add_transport_metrics(transport_);
  Metrics& metrics = process_.get_metrics();
  add_core_metrics(metrics, core_);
  metrics.add_gauge("vmesh_disk_used_bytes", "Size of the files in the data directory.",
                    [this] { return disk_.get_used_bytes(); });
  metrics.add_gauge("vmesh_disk_free_bytes", "Free space within storage_limit_mib.",
                    [this] { return disk_.get_free_bytes(); });
  metrics.add_gauge("vmesh_ingest_connections", "Open broadcaster connections.",
                    [this] { return ingest_.get_connection_count(); });
  metrics.add_gauge("vmesh_viewer_connections", "Open viewer connections.",
                    [this] { return viewer_server_.get_statistics().connection_count; });
  metrics.add_counter("vmesh_viewer_bytes_total", "Bytes of responses to viewers.",
                      [this] { return viewer_server_.get_statistics().bytes_total; });
  metrics.add_gauge("vmesh_viewer_queue_delay_seconds",
                    "Wait of the oldest response for the uplink.",
                    [this] { return to_seconds(viewer_server_.get_statistics().queue_delay); });
  if (const http::TlsContext* tls = viewer_server_.find_tls_context()) {
    metrics.add_gauge("vmesh_https_certificate_expiry_time_seconds",
                      "Unix time at which the HTTPS certificate in use expires.",
                      [tls] { return tls->get_expiry_time().time_since_epoch().count(); });
  }
}

// Thread-safe.
void NodeHost::report_certificate_reload(const std::string& error) {
  boost::asio::post(process_.get_io_context(), [this, error] {
    process_.report_event(
        {.severity = error.empty() ? Severity::kInfo : Severity::kWarning,
         .name = error.empty() ? "https_certificate_reloaded" : "https_certificate_rejected",
         .detail = error});
  });
}

void NodeHost::set_faults(const net::EmulatedFaults& faults) {
  transport_.set_faults(faults);
  disk_.set_faults(faults);
  encoder_pool_.set_hung(faults.hangs_encoders);
  ingest_.set_frozen(faults.freezes_clients);
  viewer_server_.set_frozen(faults.freezes_clients);
}

void NodeHost::sample_resources() {
  const http::ViewerStatistics viewers = viewer_server_.get_statistics();
  handle_input(ResourceSample{.disk_free_bytes = disk_.get_free_bytes(),
                              .viewer_bytes_total = viewers.bytes_total,
                              .viewer_unacknowledged_bytes = viewers.unacknowledged_bytes,
                              .peer_bytes_total = transport_.get_statistics().sent_bytes,
                              .viewer_connection_count = viewers.connection_count,
                              .viewer_queue_delay = viewers.queue_delay,
                              .viewer_start_total = viewers.start_total,
                              .viewer_playing_time_total = viewers.playing_time_total,
                              .viewer_busy_time_total = viewers.busy_time_total,
                              .viewer_active_time_total = viewers.active_time_total,
                              .viewer_cpu_time_total = viewers.cpu_time_total,
                              .protocol_cpu_time_total = read_cpu_time(CLOCK_THREAD_CPUTIME_ID),
                              .unix_time_ms = read_unix_time_ms()});
  const delivery::OverloadController& overload = core_.get_overload_controller();
  viewer_server_.set_limits({.egress_bps = overload.get_monitor().get_egress_limit_bps(),
                             .cores = overload.get_monitor().get_cpu_limit_cores(),
                             .is_short_of_cpu = overload.is_short_of_cpu(),
                             .deflects_viewers = overload.is_deflecting_viewers()});
  sample_time_ = MonotonicClock::now();
  schedule_sample(viewers.connection_count > 0 ? kBusySampleInterval : kIdleSampleInterval);
}

void NodeHost::schedule_sample(Duration interval) {
  if (sample_timer_.expiry() == sample_time_ + interval) return;
  sample_timer_.expires_at(sample_time_ + interval);
  sample_timer_.async_wait([this](boost::system::error_code error) {
    // A timer that has already expired cannot be cancelled.
    if (!error && MonotonicClock::now() >= sample_timer_.expiry()) sample_resources();
  });
}

void NodeHost::post_input(Input input) {
  boost::asio::post(process_.get_io_context(),
                    [this, input = std::move(input)]() mutable { handle_input(std::move(input)); });
}

void NodeHost::handle_input(Input input) {
  if (auto* message = std::get_if<IngestMessage>(&input)) {
    message->unix_time_ms = read_unix_time_ms();
  }
  // The first viewers of a surge can fill the uplink within kIdleSampleInterval.
  if (std::holds_alternative<ViewerRequest>(input)) schedule_sample(kBusySampleInterval);
  input_time_ = MonotonicClock::now();
  std::vector<Effect> effects = core_.handle(std::move(input), input_time_);
  // Before any effect tells of a deletion.
  viewer_server_.set_cache_generation(core_.get_deletion_count());
  for (Effect& effect : effects) execute_effect(std::move(effect));
  wal_.submit_commands(std::exchange(wal_commands_, {}));
  charge_peer_traffic();
  process_.schedule_tick(core_.get_next_tick_time());
  if (core_.can_exit()) process_.stop();
}

void NodeHost::charge_peer_traffic() {
  const std::uint64_t total = transport_.get_statistics().sent_bytes;
  const std::uint64_t size = total - std::exchange(charged_peer_bytes_, total);
  if (size > 0) viewer_server_.charge_peer_bytes(size);
}

void NodeHost::execute_effect(Effect effect) {
  std::visit(
      Overloaded{
          [this](SendMessage& send) { transport_.send(std::move(send)); },
          [this](UpdatePeer& update) { transport_.update_peer(update.node); },
          [this](AppendWal& append) { wal_commands_.emplace_back(std::move(append)); },
          [this](RotateWal& rotate) { wal_commands_.emplace_back(rotate); },
          [this](TrimWal& trim) { wal_commands_.emplace_back(trim); },
          [this](SaveEvidence& save) { evidence_file_.save_evidence(save.evidence); },
          [this](StoreSegment& store) { segment_store_.execute(std::move(store)); },
          [this](LoadSegment& load) { segment_store_.execute(load); },
          [this](DeleteSegment& deletion) { segment_store_.execute(deletion); },
          [this](SaveDirectory& save) { directory_store_.execute(std::move(save)); },
          [this](StartEncoder& start) { encoder_pool_.execute(std::move(start)); },
          [this](RunEncoder& job) { encoder_pool_.execute(std::move(job)); },
          [this](StopEncoder& stop) { encoder_pool_.execute(stop); },
          [this](SendIngest& send) { ingest_.get_server(send.connection_id).execute(send); },
          [this](CloseIngest& close) { ingest_.get_server(close.connection_id).execute(close); },
          [this](PauseIngest& pause) { ingest_.get_server(pause.connection_id).execute(pause); },
          [this](PassphraseResponse& response) { srt_launcher_.execute(response); },
          [this](ViewerResponse& response) { viewer_server_.execute(std::move(response)); },
          [this](AdminResponse& response) { send_admin_response(std::move(response)); },
          [this](Event& event) { process_.report_event(event); },
      },
      effect);
}

void NodeHost::send_admin_response(AdminResponse response) {
  if (const auto entry = admin_responders_.extract(response.request_id)) {
    entry.mapped()({.status = response.status, .body = std::move(response.json)});
  }
}

}  // namespace vmesh::node
