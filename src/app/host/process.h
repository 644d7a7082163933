#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <functional>
#include <future>
#include <optional>
#include <vector>

#include "host/event_log.h"
#include "host/event_loop.h"
#include "host/metrics.h"
#include "host/process_config.h"
#include "host/revocation_store.h"
#include "host/thread_times.h"
#include "storage/file.h"

namespace vmesh::net {
class PeerTransport;
struct PeerStatistics;
}  // namespace vmesh::net

namespace vmesh::node {

// What the node and controller processes share: the pid file, the lock on the data directory, the
// log, metrics, signals and the main thread's event loop. Construct it before, and destroy it
// after, everything that uses its io_context. Not thread-safe, except where stated.
class Process {
 public:
  // Creates the data directory if it is missing, raises RLIMIT_NOFILE and ignores SIGPIPE and
  // SIGXFSZ. Throws Error if another process holds the pid file or the data directory.
  // `thread_name` labels the CPU time of the main thread. See EventLoop for `batch_interval`.
  explicit Process(const ProcessConfig& config, std::string thread_name = "main",
                   Duration batch_interval = {});

  [[nodiscard]] boost::asio::io_context& get_io_context() { return loop_.get_io_context(); }
  [[nodiscard]] Metrics& get_metrics() { return metrics_; }
  [[nodiscard]] RevocationStore& get_revocations() { return revocations_; }

  // Logs `event`, and counts it in vmesh_events_total. Thread-safe.
  void report_event(const Event& event);
  // Exports the statistics of `transport`, which must outlive each Metrics::format_text call.
  // The totals include those that `read_other` returns, which may be empty.
  void add_transport_metrics(const net::PeerTransport& transport,
                             const std::function<net::PeerStatistics()>& read_other = {});

  // See EventLoop.
  void schedule_tick(MonotonicTime time) { loop_.schedule_tick(time); }
  // Runs until SIGINT, SIGTERM or stop(). Logs an exception from a handler, and rethrows it.
  void run(const std::function<void()>& on_tick);
  void stop() { loop_.stop(); }  // Thread-safe.
  // The first SIGTERM then calls `handler`, which must lead to stop(). Other signals still stop.
  void set_termination_handler(std::function<void()> handler) {
    termination_handler_ = std::move(handler);
  }

  // SIGHUP calls `on_reload`, which may be empty, and reloads `credentials` on another thread.
  void set_credentials(std::vector<std::shared_ptr<security::MutualTlsContext>> credentials,
                       std::function<void()> on_reload = {});

 private:
  void start_reload();
  void reload_credentials();
  void wait_for_signal();

  const ProcessConfig config_;
  std::optional<storage::File> pid_file_;
  storage::File data_directory_lock_;
  EventLog event_log_;
  Metrics metrics_;
  ThreadTimes thread_times_;
  EventLoop loop_;
  RevocationStore revocations_;
  boost::asio::signal_set signals_;
  std::function<void()> termination_handler_;
  std::vector<std::shared_ptr<security::MutualTlsContext>> credentials_;
  std::function<void()> reload_handler_;
  bool needs_reload_ = false;  // After the running one.
  std::future<void> reload_;   // Valid while one runs.
};

}  // namespace vmesh::node
