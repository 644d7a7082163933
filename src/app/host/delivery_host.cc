#include "host/delivery_host.h"

#include <fmt/core.h>
#include <pthread.h>

#include <boost/asio/post.hpp>

#include "core/delivery_port.h"
#include "core/overloaded.h"
#include "host/overload_metrics.h"
#include "system/system.h"

namespace vmesh::node {
namespace {

constexpr Duration kBusySampleInterval = 250ms;
constexpr Duration kIdleSampleInterval = 1s;

std::uint16_t to_port(std::uint32_t port) { return static_cast<std::uint16_t>(port); }

// A transport addresses the peer_port.
pb::NodeInfo select_delivery_port(pb::NodeInfo node) {
  node.set_peer_port(get_delivery_port(node));
  return node;
}

security::RevocationList copy_ids(const security::RevocationList& list) {
  security::RevocationList copy;
  for (const std::string& id : list.get_ids()) copy.add_id(id);
  return copy;
}

}  // namespace

DeliveryHost::DeliveryHost(Process& process, const NodeConfig& config,
                           security::MutualTlsPointer credentials,
                           net::RevocationState revocation_state,
                           Mailbox<DeliveryRequest>& log_mailbox)
    : process_(process),
      log_mailbox_(log_mailbox),
      mailbox_(loop_.get_io_context(), [this] { handle_updates(); }),
      revocations_(copy_ids(process.get_revocations().get_list())),
      core_(config.settings, generate_seed(), MonotonicClock::now()),
      transport_(
          loop_.get_io_context(),
          {.self = select_delivery_port(config.settings.self),
           .bind_host = config.process.bind_host,
           .credentials = std::move(credentials),
           .revocations = &revocations_,
           .revocation_state = revocation_state,
           .on_handshake_started =
               [this](const NodeId& peer) { handle_input(PeerHandshakeStarted{peer}); },
           .traffic_class = net::TrafficClass::kRelay},
          [this](const NodeId& source, pb::Message message) {
            handle_input(PeerMessage{source, std::move(message)});
          },
          [this](const Event& event) { process_.report_event(event); }),
      sample_timer_(loop_.get_io_context()),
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
          [this](ViewerRequest request) {
            boost::asio::post(loop_.get_io_context(), [this, request = std::move(request),
                                                       time = MonotonicClock::now()]() mutable {
              request_waits_.add_wait(MonotonicClock::now() - time);
              // The first viewers of a surge can fill the uplink within
              // kIdleSampleInterval.
              schedule_sample(kBusySampleInterval);
              handle_input(std::move(request));
            });
          }) {
  pthread_getcpuclockid(pthread_self(), &log_cpu_clock_);
  // The state machines rely on estimates that stay constant while they handle one input.
  core_.set_link_source(
      [this](const NodeId& peer) { return transport_.get_link(peer, input_time_); });
  update_snapshot();
}

DeliveryHost::~DeliveryHost() {
  loop_.stop();
  if (thread_.joinable()) thread_.join();
}

void DeliveryHost::start_thread() {
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "vmesh-delivery");
    lower_thread_priority(kDeliveryNiceIncrement);
    try {
      run_loop();
    } catch (const std::exception& error) {
      process_.report_event(
          {.severity = Severity::kWarning, .name = "process_failed", .detail = error.what()});
      error_ = std::current_exception();
      process_.stop();
    }
  });
}

void DeliveryHost::stop_thread() {
  loop_.stop();
  thread_.join();
  if (error_) std::rethrow_exception(error_);
}

void DeliveryHost::record_log_bytes(std::uint64_t total) {
  const std::uint64_t size = total - log_bytes_total_.exchange(total);
  if (size > 0) viewer_server_.charge_peer_bytes(size);
}

void DeliveryHost::revoke_id(const std::string& id) {
  boost::asio::post(loop_.get_io_context(), [this, id] { revocations_.add_id(id); });
}

void DeliveryHost::confirm_revocations() {
  boost::asio::post(loop_.get_io_context(), [this] { transport_.confirm_revocations(); });
}

void DeliveryHost::set_faults(const net::EmulatedFaults& faults) {
  boost::asio::post(loop_.get_io_context(), [this, faults] { transport_.set_faults(faults); });
  viewer_server_.set_frozen(faults.freezes_clients);
}

void DeliveryHost::add_metrics(Metrics& metrics) const {
  metrics.add_gauge("vmesh_subscribed_renditions",
                    "Renditions that the node follows for viewers or peers.",
                    [this] { return get_snapshot().subscribed_rendition_count; });
  add_overload_metrics(
      metrics, [this] { return get_snapshot().overload; }, viewer_server_);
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

DeliveryHost::Snapshot DeliveryHost::get_snapshot() const {
  const std::lock_guard lock(snapshot_mutex_);
  return snapshot_;
}

// Thread-safe.
void DeliveryHost::report_certificate_reload(const std::string& error) {
  process_.report_event(
      {.severity = error.empty() ? Severity::kInfo : Severity::kWarning,
       .name = error.empty() ? "https_certificate_reloaded" : "https_certificate_rejected",
       .detail = error});
}

// Thread-safe.
void DeliveryHost::post_thumbnail(delivery::ThumbnailResult result) {
  boost::asio::post(loop_.get_io_context(), [this, result = std::move(result)]() mutable {
    handle_updates();
    input_time_ = MonotonicClock::now();
    execute_effects(core_.handle_thumbnail(std::move(result), input_time_));
  });
}

void DeliveryHost::run_loop() {
  sample_resources();
  loop_.run(
      [this] {
        handle_input(Tick{});
        update_snapshot();
      },
      [this](Duration delay) {
        process_.report_event({.severity = Severity::kWarning,
                               .name = "delivery_loop_stalled",
                               .detail = fmt::format("tick_delay_ms={}", delay / 1ms)});
      });
}

void DeliveryHost::handle_updates() {
  std::vector<LogUpdate> updates = mailbox_.take_messages();
  if (updates.empty()) return;
  input_time_ = MonotonicClock::now();
  execute_effects(core_.handle(std::move(updates), input_time_));
}

void DeliveryHost::handle_input(Input input) {
  handle_updates();
  input_time_ = MonotonicClock::now();
  execute_effects(core_.handle(std::move(input), input_time_));
}

void DeliveryHost::execute_effects(std::vector<Effect> effects) {
  if (auto snapshot = core_.find_steering_snapshot(); snapshot != steering_snapshot_) {
    steering_snapshot_ = std::move(snapshot);
    viewer_server_.set_steering_snapshot(steering_snapshot_);
  }
  std::vector<ViewerResponse> responses;
  for (Effect& effect : effects) {
    std::visit(
        Overloaded{[this](SendMessage& send) { transport_.send(std::move(send)); },
                   [this](UpdatePeer& update) {
                     transport_.update_peer(select_delivery_port(std::move(update.node)));
                   },
                   [&](ViewerResponse& response) { responses.push_back(std::move(response)); },
                   [this](Event& event) { process_.report_event(event); },
                   [&effect](auto&) {
                     throw Error("internal", "the delivery core emitted effect_index={}",
                                 effect.index());
                   }},
        effect);
  }
  viewer_server_.execute(std::move(responses));
  log_mailbox_.post_batch(core_.take_requests());
  if (auto job = core_.take_thumbnail_job()) thumbnail_worker_.start_job(*std::move(job));
  const std::uint64_t total = transport_.get_statistics().sent_bytes;
  const std::uint64_t size = total - std::exchange(charged_peer_bytes_, total);
  if (size > 0) viewer_server_.charge_peer_bytes(size);
  loop_.schedule_tick(core_.get_next_tick_time());
}

void DeliveryHost::sample_resources() {
  const http::ViewerStatistics viewers = viewer_server_.get_statistics();
  handle_input(
      ResourceSample{.viewer_bytes_total = viewers.bytes_total,
                     .viewer_unacknowledged_bytes = viewers.unacknowledged_bytes,
                     .peer_bytes_total = transport_.get_statistics().sent_bytes + log_bytes_total_,
                     .received_bytes_total = transport_.get_statistics().received_bytes,
                     .viewer_connection_count = viewers.connection_count,
                     .viewer_queue_delay = viewers.queue_delay,
                     .viewer_start_total = viewers.start_total,
                     .viewer_playing_time_total = viewers.playing_time_total,
                     .viewer_busy_time_total = viewers.busy_time_total,
                     .viewer_active_time_total = viewers.active_time_total,
                     .viewer_cpu_time_total = viewers.cpu_time_total,
                     .protocol_cpu_time_total = read_cpu_time(CLOCK_THREAD_CPUTIME_ID),
                     .log_cpu_time_total = read_cpu_time(log_cpu_clock_),
                     .request_waits = request_waits_,
                     .response_waits = viewers.response_waits,
                     .handshake_waits = viewers.handshake_waits,
                     .dropped_syn_total = viewers.dropped_syn_total,
                     .viewer_orders = viewers.viewer_orders,
                     .unix_time_ms = read_unix_time_ms()});
  overload_status_ = core_.get_overload_manager().get_status();
  viewer_server_.set_limits({.egress_bps = overload_status_.egress_limit_bps,
                             .cores = overload_status_.cpu_limit_cores,
                             .is_short_of_cpu = overload_status_.is_short_of_cpu,
                             .deflects_viewers = overload_status_.deflects_viewers,
                             .max_viewer_order = overload_status_.max_viewer_order,
                             .shed_retry_delay = overload_status_.shed_retry_delay,
                             .steering_interval = overload_status_.steering_interval,
                             .repeats_refusals = overload_status_.repeats_refusals,
                             .sends_progress = overload_status_.sends_progress,
                             .join_share = overload_status_.join_share,
                             .connection_share = overload_status_.connection_share,
                             .handshakes_per_second = overload_status_.handshake_limit});
  update_snapshot();
  sample_time_ = MonotonicClock::now();
  schedule_sample(viewers.connection_count > 0 ? kBusySampleInterval : kIdleSampleInterval);
}

void DeliveryHost::schedule_sample(Duration interval) {
  if (sample_timer_.expiry() == sample_time_ + interval) return;
  sample_timer_.expires_at(sample_time_ + interval);
  sample_timer_.async_wait([this](boost::system::error_code error) {
    // A timer that has already expired cannot be cancelled.
    if (!error && MonotonicClock::now() >= sample_timer_.expiry()) sample_resources();
  });
}

void DeliveryHost::update_snapshot() {
  const Snapshot snapshot{.peers = transport_.get_statistics(),
                          .subscribed_rendition_count = core_.count_subscribed_renditions(),
                          .overload = overload_status_};
  const std::lock_guard lock(snapshot_mutex_);
  snapshot_ = snapshot;
}

}  // namespace vmesh::node
