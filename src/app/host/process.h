#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <optional>

#include "host/event_log.h"
#include "host/metrics.h"
#include "host/process_config.h"
#include "host/revocation_store.h"
#include "storage/file.h"

namespace vmesh::net {
class PeerTransport;
}

namespace vmesh::node {

// What the node and controller processes share: the pid file, the lock on the data directory, the
// log, metrics, signals and the core thread's event loop. Construct it before, and destroy it
// after, everything that uses its io_context. Not thread-safe, except where stated.
class Process {
 public:
  // Creates the data directory if it is missing, raises RLIMIT_NOFILE and ignores SIGPIPE and
  // SIGXFSZ. Throws Error if another process holds the pid file or the data directory.
  explicit Process(const ProcessConfig& config);

  [[nodiscard]] boost::asio::io_context& get_io_context() { return io_context_; }
  [[nodiscard]] Metrics& get_metrics() { return metrics_; }
  [[nodiscard]] RevocationStore& get_revocations() { return revocations_; }

  // Logs `event`, and counts it in vmesh_events_total.
  void report_event(const Event& event);
  // Exports the statistics of `transport`, which must outlive each Metrics::format_text call.
  void add_transport_metrics(const net::PeerTransport& transport);

  // Replaces the time of the next call of `on_tick`. Each call of `on_tick` must set it again.
  void schedule_tick(MonotonicTime time);

  // Runs the event loop until SIGINT, SIGTERM or stop(). When a tick is late, as after SIGSTOP,
  // the handlers of readable sockets run first, so that no peer is judged silent while its messages
  // wait in the kernel. Logs an exception from a handler, and rethrows it.
  void run(const std::function<void()>& on_tick);
  void stop();  // Thread-safe.
  // The first SIGTERM then calls `handler`, which must lead to stop(). Other signals still stop.
  void set_termination_handler(std::function<void()> handler) {
    termination_handler_ = std::move(handler);
  }

 private:
  void run_ready_handlers();
  void wait_for_signal();

  std::optional<storage::File> pid_file_;
  storage::File data_directory_lock_;
  EventLog event_log_;
  Metrics metrics_;
  boost::asio::io_context io_context_{1};
  RevocationStore revocations_;
  boost::asio::signal_set signals_;
  std::function<void()> termination_handler_;
  boost::asio::steady_timer tick_timer_;
  std::optional<MonotonicTime> tick_time_;
  bool tick_due_ = false;
};

}  // namespace vmesh::node
