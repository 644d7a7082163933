#include "host/process.h"

#include <fcntl.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <csignal>
#include <thread>
#include <utility>

#include "core/error.h"
#include "host/data_directory.h"
#include "net/peer_transport.h"
#include "system/system.h"

namespace vmesh::node {
namespace {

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

Process::Process(const ProcessConfig& config, std::string thread_name, Duration batch_interval)
    : config_(config),
      pid_file_(create_pid_file(config.pid_file)),
      data_directory_lock_(lock_data_directory(config.data_directory)),
      event_log_(config.self.id(), config.log_file, config.log_level),
      thread_times_(std::move(thread_name)),
      loop_(batch_interval),
      revocations_(get_io_context(), config.data_directory,
                   std::bind_front(&Process::report_event, this)),
      signals_(get_io_context(), SIGINT, SIGTERM, SIGHUP) {
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));
  static_cast<void>(std::signal(SIGXFSZ, SIG_IGN));
  retain_freed_memory();
  wait_for_signal();
  metrics_.add_counter("process_cpu_seconds_total", "User and system CPU time.",
                       [] { return to_seconds(read_cpu_time(CLOCK_PROCESS_CPUTIME_ID)); });
  metrics_.add_counter_family("vmesh_thread_cpu_seconds_total", "CPU time by kind of thread.",
                              {"thread"}, [this] {
                                Metrics::Family values;
                                for (const auto& [name, seconds] : thread_times_.read_seconds()) {
                                  values[{name}] = seconds;
                                }
                                return values;
                              });
  metrics_.add_counter("vmesh_log_dropped_lines_total", "Log lines lost to a stalled output.",
                       [this] { return event_log_.get_dropped_line_count(); });
  report_event({.name = "process_started",
                .detail = fmt::format("pid={}, host={}, descriptor_limit={}", ::getpid(),
                                      config.bind_host, raise_descriptor_limit())});
}

void Process::wait_for_signal() {
  signals_.async_wait([this](const boost::system::error_code& error, int signal_number) {
    if (error) return;
    if (signal_number == SIGHUP) {
      if (reload_handler_) reload_handler_();
      start_reload();
      return wait_for_signal();
    }
    report_event({.name = "process_stopping", .detail = fmt::format("signal={}", signal_number)});
    if (signal_number != SIGTERM || !termination_handler_) return stop();
    wait_for_signal();
    std::exchange(termination_handler_, nullptr)();
  });
}

void Process::set_credentials(std::vector<std::shared_ptr<security::MutualTlsContext>> credentials,
                              std::function<void()> on_reload) {
  credentials_ = std::move(credentials);
  reload_handler_ = std::move(on_reload);
}

void Process::start_reload() {
  needs_reload_ = reload_.valid();
  if (needs_reload_) return;
  reload_ = std::async(std::launch::async, [this] {
    reload_credentials();
    boost::asio::post(get_io_context(), [this] {
      reload_.get();
      if (needs_reload_) start_reload();
    });
  });
}

void Process::reload_credentials() {
  try {
    check_data_directory(config_, {});
    for (const auto& credentials : credentials_) credentials->reload_files();
    save_authorities(config_, std::bind_front(&Process::report_event, this));
    report_event({.name = "credentials_reloaded"});
  } catch (const std::exception& error) {
    report_event(
        {.severity = Severity::kWarning, .name = "credentials_rejected", .detail = error.what()});
  }
}

void Process::report_event(const Event& event) {
  metrics_.count_event(event.name);
  event_log_.write_event(event);
}

void Process::add_transport_metrics(const net::PeerTransport& transport,
                                    const std::function<net::PeerStatistics()>& read_other) {
  using Statistics = net::PeerStatistics;
  const auto create_reader = [&](std::uint64_t Statistics::*field) {
    return [&transport, read_other, field] {
      return transport.get_statistics().*field + (read_other ? read_other().*field : 0);
    };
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
      "vmesh_peer_sent_messages_total", "Messages sent to peers.", {"kind"},
      [&transport, read_other] {
        Metrics::Family values;
        for (const Statistics& statistics :
             {transport.get_statistics(), read_other ? read_other() : Statistics()}) {
          for (const auto& [kind, count] : statistics.sent_message_counts) {
            values[{net::format_message_kind(kind)}] += static_cast<double>(count);
          }
        }
        return values;
      });
  metrics_.add_counter_family(
      "vmesh_peer_packet_causes_total", "Packets sent to peers, by their cause.", {"cause"},
      [&transport, read_other] {
        const Statistics statistics = transport.get_statistics();
        const Statistics other = read_other ? read_other() : Statistics();
        Metrics::Family values;
        for (std::size_t cause = 0; cause < link::kPacketCauseNames.size(); ++cause) {
          values[{std::string(link::kPacketCauseNames.at(cause))}] = static_cast<double>(
              statistics.sent_packet_counts.at(cause) + other.sent_packet_counts.at(cause));
        }
        return values;
      });
  metrics_.add_counter("vmesh_peer_lost_packets_total", "Packets of messages that peers missed.",
                       create_reader(&Statistics::lost_packet_count));
  metrics_.add_counter("vmesh_peer_handshakes_total", "Completed handshakes with peers.",
                       create_reader(&Statistics::handshake_count));
  metrics_.add_gauge("vmesh_revoked_ids", "Ids whose credentials this process refuses.",
                     [this] { return revocations_.get_list().get_ids().size(); });
  metrics_.add_gauge(
      "vmesh_credentials_expiry_time_seconds", "Unix time at which the certificate expires.",
      [&transport] {
        return transport.get_credentials().get_expiry_time().time_since_epoch().count();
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
  metrics_.add_gauge("vmesh_congestion_delay_seconds", "Queueing delay that most links share.",
                     [&transport] { return to_seconds(transport.get_link({}).congestion_delay); });
  add_link_gauge("vmesh_link_loss_ratio", "Share of recent packets that a peer missed.",
                 [](const auto& link) { return link.estimate.loss_ratio; });
  add_link_gauge("vmesh_link_pacing_bytes_per_second", "Rate at which bursts are sent to a peer.",
                 [](const auto& link) { return link.send_bytes_per_second; });
}

void Process::run(const std::function<void()>& on_tick) {
  try {
    loop_.run(on_tick, [this](Duration delay) {
      report_event({.severity = Severity::kWarning,
                    .name = "event_loop_stalled",
                    .detail = fmt::format("tick_delay_ms={}", delay / 1ms)});
    });
  } catch (const std::exception& error) {
    report_event(
        {.severity = Severity::kWarning, .name = "process_failed", .detail = error.what()});
    throw;
  }
}

}  // namespace vmesh::node
