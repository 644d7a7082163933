#include "host/process.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <thread>
#include <utility>

#include "core/error.h"
#include "net/peer_transport.h"
#include "system/system.h"

namespace vmesh::node {
namespace {

constexpr Duration kStallThreshold = 20ms;
constexpr Duration kLoggedStallThreshold = 250ms;
// Bounds the handlers that precede a late tick, so that sustained input cannot starve ticks.
constexpr Duration kMaxDrainDuration = 20ms;
// A killed predecessor keeps its locks until the kernel has released its memory.
constexpr Duration kLockTimeout = 1s;

void lock_file(const storage::File& file, std::string_view key) {
  const MonotonicTime deadline = MonotonicClock::now() + kLockTimeout;
  while (!file.try_lock()) {
    if (MonotonicClock::now() > deadline) {
      throw Error("already_running", "another process holds the lock on {} {}", key,
                  file.get_path().string());
    }
    std::this_thread::sleep_for(5ms);
  }
}

std::optional<storage::File> create_pid_file(const std::filesystem::path& path) {
  if (path.empty()) return std::nullopt;
  storage::File file(path, O_RDWR | O_CREAT);
  lock_file(file, "pid_file");
  file.truncate(0);
  file.write_bytes({std::to_string(::getpid()), "\n"});
  return file;
}

storage::File lock_data_directory(const std::filesystem::path& path) {
  return storage::retry_file_operation([&] {
    storage::ensure_directory(path);
    storage::File directory(path, O_RDONLY | O_DIRECTORY);
    lock_file(directory, "data_directory");
    return directory;
  });
}

}  // namespace

Process::Process(const ProcessConfig& config)
    : pid_file_(create_pid_file(config.pid_file)),
      data_directory_lock_(lock_data_directory(config.data_directory)),
      event_log_(config.self.id(), config.log_file, config.log_level),
      revocations_(io_context_, config.data_directory,
                   std::bind_front(&Process::report_event, this)),
      signals_(io_context_, SIGINT, SIGTERM),
      tick_timer_(io_context_) {
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));
  static_cast<void>(std::signal(SIGXFSZ, SIG_IGN));
  wait_for_signal();
  metrics_.add_counter("process_cpu_seconds_total", "User and system CPU time.",
                       [] { return to_seconds(read_cpu_time(CLOCK_PROCESS_CPUTIME_ID)); });
  metrics_.add_counter("vmesh_log_dropped_lines_total", "Log lines lost to a stalled output.",
                       [this] { return event_log_.get_dropped_line_count(); });
  report_event({.name = "process_started",
                .detail = fmt::format("pid={}, host={}, descriptor_limit={}", ::getpid(),
                                      config.bind_host, raise_descriptor_limit())});
}

void Process::wait_for_signal() {
  signals_.async_wait([this](const boost::system::error_code& error, int signal_number) {
    if (error) return;
    report_event({.name = "process_stopping", .detail = fmt::format("signal={}", signal_number)});
    if (signal_number != SIGTERM || !termination_handler_) return stop();
    wait_for_signal();
    std::exchange(termination_handler_, nullptr)();
  });
}

void Process::report_event(const Event& event) {
  metrics_.count_event(event.name);
  event_log_.write_event(event);
}

void Process::add_transport_metrics(const net::PeerTransport& transport) {
  using Statistics = net::PeerStatistics;
  const auto create_reader = [&transport](std::uint64_t Statistics::*field) {
    return [&transport, field] { return transport.get_statistics().*field; };
  };
  metrics_.add_counter("vmesh_peer_sent_bytes_total", "Bytes sent to peers.",
                       create_reader(&Statistics::sent_bytes));
  metrics_.add_counter("vmesh_peer_received_bytes_total", "Bytes received from peers.",
                       create_reader(&Statistics::received_bytes));
  metrics_.add_counter("vmesh_peer_dropped_messages_total", "Messages dropped before sending.",
                       create_reader(&Statistics::dropped_message_count));
  metrics_.add_counter("vmesh_peer_rejected_inputs_total", "Malformed or unauthenticated input.",
                       create_reader(&Statistics::rejected_input_count));
  metrics_.add_counter("vmesh_peer_sent_packets_total", "Packets sent to peers.",
                       create_reader(&Statistics::sent_packet_count));
  metrics_.add_counter_family(
      "vmesh_peer_sent_messages_total", "Messages sent to peers.", {"kind"}, [&transport] {
        Metrics::Family values;
        const Statistics statistics = transport.get_statistics();
        for (const auto& [kind, count] : statistics.sent_message_counts) {
          values[{net::format_message_kind(kind)}] = static_cast<double>(count);
        }
        return values;
      });
  metrics_.add_counter("vmesh_peer_lost_packets_total", "Packets of messages that peers missed.",
                       create_reader(&Statistics::lost_packet_count));
  metrics_.add_counter("vmesh_peer_handshakes_total", "Completed handshakes with peers.",
                       create_reader(&Statistics::handshake_count));
  metrics_.add_gauge("vmesh_revoked_ids", "Ids whose credentials this process refuses.",
                     [this] { return revocations_.get_list().get_ids().size(); });
  metrics_.add_gauge("vmesh_credentials_expiry_time_seconds",
                     "Unix time at which the certificate expires.",
                     [expiry_time = transport.get_credentials().get_expiry_time()] {
                       return expiry_time.time_since_epoch().count();
                     });
  metrics_.add_gauge("vmesh_peer_connections", "DTLS associations with peers.",
                     create_reader(&Statistics::connection_count));
  metrics_.add_gauge("vmesh_peer_queued_bytes", "Bytes that peers have not acknowledged.",
                     create_reader(&Statistics::queued_bytes));
  const auto add_link_gauge = [&](const char* name, const char* help,
                                  double (*get_value)(const net::LinkStatus&)) {
    metrics_.add_gauge_family(name, help, {"peer"}, [&transport, get_value] {
      Metrics::Family values;
      for (const net::LinkStatus& link : transport.list_links())
        values[{link.peer}] = get_value(link);
      return values;
    });
  };
  add_link_gauge("vmesh_link_round_trip_seconds", "Smoothed round trip to a peer.",
                 [](const auto& link) { return to_seconds(link.estimate.round_trip); });
  add_link_gauge("vmesh_link_queue_delay_seconds",
                 "Wait of a message to a peer, here and in the network.",
                 [](const auto& link) { return to_seconds(link.estimate.queue_delay); });
  add_link_gauge("vmesh_link_loss_ratio", "Share of recent packets that a peer missed.",
                 [](const auto& link) { return link.estimate.loss_ratio; });
  add_link_gauge("vmesh_link_pacing_bytes_per_second", "Rate at which bursts are sent to a peer.",
                 [](const auto& link) { return link.send_bytes_per_second; });
}

void Process::schedule_tick(MonotonicTime time) {
  if (tick_time_ == time) return;
  tick_time_ = time;
  tick_timer_.expires_at(std::max(time, MonotonicClock::now()));
  tick_timer_.async_wait([this](const boost::system::error_code& error) {
    if (!error) tick_due_ = true;
  });
}

void Process::run(const std::function<void()>& on_tick) {
  try {
    while (io_context_.run_one() > 0) {
      if (!tick_due_) continue;
      const Duration delay = MonotonicClock::now() - tick_timer_.expiry();
      if (delay > kLoggedStallThreshold) {
        report_event({.severity = Severity::kWarning,
                      .name = "event_loop_stalled",
                      .detail = fmt::format("tick_delay_ms={}", delay / 1ms)});
      }
      if (delay > kStallThreshold) run_ready_handlers();
      tick_due_ = false;
      tick_time_.reset();
      on_tick();
    }
  } catch (const std::exception& error) {
    report_event(
        {.severity = Severity::kWarning, .name = "process_failed", .detail = error.what()});
    throw;
  }
}

void Process::stop() { io_context_.stop(); }

void Process::run_ready_handlers() {
  const MonotonicTime deadline = MonotonicClock::now() + kMaxDrainDuration;
  while (io_context_.poll_one() > 0 && MonotonicClock::now() < deadline) {
  }
}

}  // namespace vmesh::node
