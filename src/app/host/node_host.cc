#include "host/node_host.h"

#include <fmt/core.h>
#include <google/protobuf/util/json_util.h>

#include <boost/asio/post.hpp>
#include <stdexcept>

#include "core/overloaded.h"
#include "host/core_metrics.h"
#include "host/data_directory.h"
#include "host/process_routes.h"
#include "system/system.h"

namespace vmesh::node {
namespace {

constexpr Duration kSampleInterval = 1s;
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
      process_(check_data_directory(config.process, config.settings.controllers), "log"),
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
           .revocation_state = get_revocation_state(),
           .on_handshake_started =
               [this](const NodeId& peer) { handle_input(PeerHandshakeStarted{peer}); },
           .on_revocations_confirmed = [this] { delivery_.confirm_revocations(); }},
          [this](const NodeId& source, pb::Message message) {
            handle_input(PeerMessage{source, std::move(message)});
          },
          [this](const Event& event) { process_.report_event(event); }),
      encoder_pool_({.cores = config.settings.self.cores(), .cost_mode = config.encoder_cost_mode},
                    [this](EncoderFinished result) { post_input(std::move(result)); }),
      mailbox_(process_.get_io_context(), [this] { handle_requests(); }),
      delivery_(process_, config, credentials_, get_revocation_state(), mailbox_),
      ingest_(process_, config, delivery_.get_viewer_server().find_tls_context(),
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
  if (config.encoder_cost_mode == codec::CostMode::kCpu) {
    cpu_probe_.emplace([this](EncoderCpuMeasured measurement) { post_input(measurement); });
  }
  // The state machines rely on estimates that stay constant while they handle one input.
  core_.set_link_source(
      [this](const NodeId& peer) { return transport_.get_link(peer, input_time_); });
  for (const pb::NodeInfo& controller : config.settings.controllers) {
    transport_.update_peer(controller);
  }
  process_.get_revocations().set_listener(
      [this](const std::string& id) { delivery_.revoke_id(id); });
  save_authorities(config.process, [this](const Event& event) { process_.report_event(event); });
  add_admin_routes(config.process);
  add_metrics();
}

void NodeHost::run() {
  process_.set_credentials({credentials_},
                           [this] { delivery_.get_viewer_server().reload_certificate(); });
  process_.set_termination_handler([this] { handle_input(StopRequest{}); });
  sample_resources();
  delivery_.start_thread();
  process_.run([this] { handle_input(Tick{}); });
  delivery_.stop_thread();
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

LogCore NodeHost::create_core(const Settings& settings) {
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

// Only a controller registers a node, and it sends its revocations first.
net::RevocationState NodeHost::get_revocation_state() const {
  return core_.is_ready() ? net::RevocationState::kSaved : net::RevocationState::kUnknown;
}

void NodeHost::add_admin_routes(const ProcessConfig& config) {
  add_process_routes(
      admin_server_, process_, config, [this] { return core_.find_readiness_error(); },
      [this](const net::EmulatedFaults& faults) { set_faults(faults); });
  admin_server_.add_route("GET", "/v1/node",
                          [this](const net::AdminRequest&, const net::AdminResponder& respond) {
                            handle_requests();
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
      },
      net::Access::kBackend);
}

void NodeHost::add_metrics() {
  process_.add_transport_metrics(transport_, [this] { return delivery_.get_peer_statistics(); });
  Metrics& metrics = process_.get_metrics();
  add_core_metrics(metrics, core_);
  metrics.add_gauge("vmesh_disk_used_bytes", "Size of the files in the data directory.",
                    [this] { return disk_.get_used_bytes(); });
  metrics.add_gauge("vmesh_disk_free_bytes", "Free space within storage_limit_mib.",
                    [this] { return disk_.get_free_bytes(); });
  metrics.add_gauge("vmesh_ingest_connections", "Open broadcaster connections.",
                    [this] { return ingest_.get_connection_count(); });
  delivery_.add_metrics(metrics);
}

void NodeHost::set_faults(const net::EmulatedFaults& faults) {
  transport_.set_faults(faults);
  disk_.set_faults(faults);
  encoder_pool_.set_hung(faults.hangs_encoders);
  ingest_.set_frozen(faults.freezes_clients);
  delivery_.set_faults(faults);
}

void NodeHost::sample_resources() {
  handle_input(ResourceSample{.disk_free_bytes = disk_.get_free_bytes(),
                              .unix_time_ms = read_unix_time_ms()});
  sample_timer_.expires_after(kSampleInterval);
  sample_timer_.async_wait([this](boost::system::error_code error) {
    if (!error) sample_resources();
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
  handle_requests();
  input_time_ = MonotonicClock::now();
  execute_effects(core_.handle(std::move(input), input_time_));
}

void NodeHost::handle_requests() {
  std::vector<DeliveryRequest> requests = mailbox_.take_messages();
  if (requests.empty()) return;
  input_time_ = MonotonicClock::now();
  execute_effects(core_.handle(std::move(requests), input_time_));
}

void NodeHost::execute_effects(std::vector<Effect> effects) {
  for (Effect& effect : effects) execute_effect(std::move(effect));
  publish_updates();
  process_.schedule_tick(core_.get_next_tick_time());
  if (core_.can_exit()) process_.stop();
}

// The transport sends nothing before the current handler returns, so this precedes every message
// that tells of the updates.
void NodeHost::publish_updates() {
  delivery_.post_updates(core_.take_updates());
  // A request that misses the cache from now on is handled after those updates.
  delivery_.get_viewer_server().set_cache_generation(core_.get_deletion_count());
  delivery_.record_log_bytes(transport_.get_statistics().sent_bytes);
}

// The messages of one burst then share a sync.
void NodeHost::queue_wal_command(storage::WalCommand command) {
  wal_commands_.push_back(std::move(command));
  if (wal_commands_.size() > 1) return;
  boost::asio::post(process_.get_io_context(),
                    [this] { wal_.submit_commands(std::exchange(wal_commands_, {})); });
}

void NodeHost::execute_effect(Effect effect) {
  std::visit(
      Overloaded{
          [this](SendMessage& send) { transport_.send(std::move(send)); },
          [this](UpdatePeer& update) { transport_.update_peer(update.node); },
          [this](AppendWal& append) { queue_wal_command(std::move(append)); },
          [this](RotateWal& rotate) { queue_wal_command(rotate); },
          [this](TrimWal& trim) { queue_wal_command(trim); },
          [this](SaveEvidence& save) { evidence_file_.save_evidence(save.evidence); },
          [this](StoreSegment& store) { segment_store_.execute(std::move(store)); },
          [this](LoadSegment& load) { segment_store_.execute(load); },
          [this](DeleteSegment& deletion) { segment_store_.execute(deletion); },
          [this](SaveDirectory& save) { directory_store_.execute(std::move(save)); },
          [this](StartEncoder& start) { encoder_pool_.execute(std::move(start)); },
          [this](RunEncoder& job) { encoder_pool_.execute(std::move(job)); },
          [this](StopEncoder& stop) { encoder_pool_.execute(stop); },
          [this](MeasureEncoderCpu&) {
            if (cpu_probe_) cpu_probe_->start_measurement();
          },
          [this](SendIngest& send) { ingest_.get_server(send.connection_id).execute(send); },
          [this](CloseIngest& close) { ingest_.get_server(close.connection_id).execute(close); },
          [this](PauseIngest& pause) { ingest_.get_server(pause.connection_id).execute(pause); },
          [this](PassphraseResponse& response) { srt_launcher_.execute(response); },
          [](ViewerResponse&) {},
          [this](AdminResponse& response) { send_admin_response(std::move(response)); },
          [this](Event& event) { process_.report_event(event); },
      },
      effect);
}

void NodeHost::send_admin_response(AdminResponse response) {
  if (const auto entry = admin_responders_.extract(response.request_id)) {
    entry.mapped()({.status = response.status,
                    .body = std::move(response.json),
                    .etag = std::move(response.etag)});
  }
}

}  // namespace vmesh::node
