#include "http/viewer_server.h"

#include <sys/resource.h>

#include <algorithm>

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

}  // namespace

ViewerServer::ViewerServer(const ViewerServerOptions& options,
                           const RequestHandler& request_handler)
    : port_(options.port) {
  if (options.thread_count == 0) throw Error("bad_config", "thread_count=0, expected at least 1");
  ViewerServerOptions worker_options = options;
  worker_options.max_connection_count =
      std::min(options.max_connection_count, get_connection_capacity());

  boost::asio::io_context io_context;
  const auto connection_count = std::make_shared<std::atomic<std::size_t>>(0);
  for (std::size_t index = 0; index < options.thread_count; ++index) {
    const auto sharing = index == 0 ? net::PortSharing::kFirst : net::PortSharing::kAdditional;
    auto acceptor = net::open_acceptor(io_context, options.host, port_, sharing);
    port_ = acceptor.local_endpoint().port();
    workers_.push_back(std::make_unique<Worker>(worker_options, index,
                                                FileDescriptor(acceptor.release()),
                                                connection_count, request_handler));
  }
  set_frozen(false);  // Only now, because the handler may call execute, which reads workers_.
}

ViewerServer::~ViewerServer() {
  for (const auto& worker : workers_) worker->stop_thread();
}

void ViewerServer::execute(ViewerResponse response) {
  Worker& worker = *workers_[response.request_id % workers_.size()];
  worker.post_response(std::move(response));
}

void ViewerServer::set_frozen(bool frozen) {
  for (const auto& worker : workers_) worker->set_frozen(frozen);
}

ViewerStatistics ViewerServer::get_statistics() const {
  ViewerStatistics statistics;
  for (const auto& worker : workers_) {
    const WorkerCounters& counters = worker->get_counters();
    statistics.bytes_total += counters.bytes_total;
    statistics.connection_count += counters.connection_count;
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
