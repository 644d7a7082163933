#include "http/viewer_server.h"

#include <netinet/tcp.h>
#include <sys/resource.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "http/syn_filter.h"
#include "http/worker.h"
#include "net/tcp_listener.h"

namespace vmesh::http {
namespace {

// Viewers must not take the file descriptors that the write-ahead log and peers need.
std::size_t get_connection_capacity() {
  constexpr rlim_t kMaxReservedCount = 8192;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur - std::min(limit.rlim_cur / 2, kMaxReservedCount);
}

void select_congestion_control(int socket, const std::string& algorithm) {
  if (!algorithm.empty() &&
      setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, algorithm.data(), algorithm.size()) != 0) {
    throw Error(
        "listen_failed",
        "cannot select congestion_control={}: {}; see net.ipv4.tcp_allowed_congestion_control",
        algorithm, std::generic_category().message(errno));
  }
}

// Replaces a `port` of 0 with the selected one. Accepted sockets inherit the options.
Listener open_listener(const ViewerServerOptions& options, std::uint16_t& port,
                       std::size_t worker_index, bool secure) {
  boost::asio::io_context io_context;
  const auto sharing = worker_index == 0 ? net::PortSharing::kFirst : net::PortSharing::kAdditional;
  auto acceptor = net::open_acceptor(io_context, options.host, port, sharing);
  port = acceptor.local_endpoint().port();
  select_congestion_control(acceptor.native_handle(), options.congestion_control);
  if (secure) {  // Ciphertext is per viewer, so this bounds what a slow one holds in the kernel.
    const int max_unsent_size = kTlsBatchSize;
    setsockopt(acceptor.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &max_unsent_size,
               sizeof max_unsent_size);
  }
  return {FileDescriptor(acceptor.release()), secure};
}

}  // namespace

void check_congestion_control(const std::string& algorithm) {
  boost::asio::io_context io_context;
  boost::asio::ip::tcp::socket socket(io_context, boost::asio::ip::tcp::v4());
  select_congestion_control(socket.native_handle(), algorithm);
}

ViewerServer::ViewerServer(const ViewerServerOptions& options,
                           const RequestHandler& request_handler)
    : port_(options.port),
      https_port_(options.https_port),
      shared_(std::make_shared<SharedServerState>(options)) {
  if (options.thread_count == 0) throw Error("bad_config", "thread_count=0, expected at least 1");
  ViewerServerOptions worker_options = options;
  worker_options.max_connection_count =
      std::min(options.max_connection_count, get_connection_capacity());

  if (!options.tls.paths.certificate_file.empty()) {
    shared_->tls_context = std::make_unique<TlsContext>(options.tls);
  }
  for (std::size_t index = 0; index < options.thread_count; ++index) {
    std::vector<Listener> listeners;
    listeners.push_back(open_listener(options, port_, index, /*secure=*/false));
    if (shared_->tls_context) {
      listeners.push_back(open_listener(options, https_port_, index, /*secure=*/true));
    }
    for (const Listener& listener : listeners) {
      listener_descriptors_.push_back(listener.descriptor.get_value());
    }
    workers_.push_back(std::make_unique<Worker>(worker_options, index, std::move(listeners),
                                                shared_, request_handler));
  }
  set_frozen(false);  // Only now, because the handler may call execute, which reads workers_.
}

ViewerServer::~ViewerServer() {
  for (const auto& worker : workers_) worker->stop_thread();
}

void ViewerServer::execute(ViewerResponse response) { execute(std::vector{std::move(response)}); }

void ViewerServer::execute(std::vector<ViewerResponse> responses) {
  if (responses.empty()) return;
  std::vector<std::vector<ViewerResponse>> batches(workers_.size());
  for (ViewerResponse& response : responses) {
    batches[response.request_id % workers_.size()].push_back(std::move(response));
  }
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    workers_[index]->post_responses(std::move(batches[index]));
  }
}

void ViewerServer::charge_peer_bytes(std::size_t size) {
  shared_->pacer.charge_peer_bytes(size, MonotonicClock::now());
}

void ViewerServer::set_cache_generation(std::uint64_t generation) {
  if (shared_->cache_generation != generation) shared_->cache_generation = generation;
}

void ViewerServer::set_steering_snapshot(const delivery::SteeringSnapshotPointer& snapshot) {
  for (const auto& worker : workers_) worker->set_steering_snapshot(snapshot);
}

void ViewerServer::set_limits(const ViewerLimits& limits) {
  shared_->pacer.set_rate(limits.egress_bps);
  shared_->cores_per_thread = limits.cores / static_cast<double>(workers_.size());
  shared_->is_short_of_cpu = limits.is_short_of_cpu;
  shared_->deflects_viewers = limits.deflects_viewers;
  shared_->max_viewer_order = limits.max_viewer_order;
  shared_->shed_retry_delay = limits.shed_retry_delay;
  shared_->steering_interval = limits.steering_interval;
  shared_->handshake_interval =
      from_seconds(static_cast<double>(workers_.size()) / limits.handshakes_per_second);
  shared_->repeats_refusals = limits.repeats_refusals;
  shared_->sends_progress = limits.sends_progress;
  shared_->join_share = limits.join_share;
  if (connection_share_.exchange(limits.connection_share) == limits.connection_share) return;
  for (const int descriptor : listener_descriptors_) {
    set_answered_syn_share(descriptor, limits.connection_share);
  }
}

void ViewerServer::reload_certificate() {
  if (shared_->tls_context) shared_->tls_context->request_reload();
}

void ViewerServer::set_frozen(bool frozen) {
  for (const auto& worker : workers_) worker->set_frozen(frozen);
}

const TlsContext* ViewerServer::find_tls_context() const { return shared_->tls_context.get(); }

ViewerStatistics ViewerServer::get_statistics() const {
  ViewerStatistics statistics;
  for (const int descriptor : listener_descriptors_) {
    statistics.dropped_syn_total += count_dropped_syns(descriptor);
  }
  for (const auto& worker : workers_) {
    const WorkerCounters& counters = worker->get_counters();
    statistics.bytes_total += counters.bytes_total;
    statistics.unacknowledged_bytes += counters.unacknowledged_bytes;
    statistics.connection_count += counters.connection_count;
    statistics.queue_delay = std::max(statistics.queue_delay, counters.queue_delay.load());
    statistics.playing_time_total += counters.playing_time_total.load() / std::ssize(workers_);
    statistics.active_time_total += counters.active_time_total.load() / std::ssize(workers_);
    statistics.busy_time_total += counters.busy_time_total.load() / std::ssize(workers_);
    statistics.cpu_time_total += worker->read_cpu_time();
    counters.response_waits.add_to(statistics.response_waits);
    counters.handshake_waits.add_to(statistics.handshake_waits);
    counters.viewer_orders.add_to(statistics.viewer_orders);
    statistics.shed_viewer_total += counters.shed_viewer_total;
    statistics.closed_handshake_total += counters.closed_handshake_total;
    statistics.start_total += counters.start_total;
    statistics.core_requests_total += counters.core_requests_total;
    for (int status = 0; status < std::ssize(counters.responses_total); ++status) {
      if (const std::uint64_t count = counters.responses_total.at(status); count > 0) {
        statistics.responses_total[status] += count;
      }
    }
  }
  return statistics;
}

}  // namespace vmesh::http
