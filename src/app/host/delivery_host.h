#pragma once

#include <atomic>
#include <exception>
#include <mutex>
#include <thread>

#include "delivery/overload/overload_manager.h"
#include "host/event_loop.h"
#include "host/mailbox.h"
#include "host/node_config.h"
#include "host/process.h"
#include "host/thumbnail_worker.h"
#include "http/viewer_server.h"
#include "net/peer_transport.h"
#include "node/delivery_core.h"

namespace vmesh::node {

// Runs a DeliveryCore on a thread of its own, below the log core's priority, with the delivery port
// and the viewer server. Its public methods are for the log core's thread.
class DeliveryHost {
 public:
  // Binds the ports. `revocation_state` is that of the revocations of `process`. Throws Error.
  DeliveryHost(Process& process, const NodeConfig& config, security::MutualTlsPointer credentials,
               net::RevocationState revocation_state, Mailbox<DeliveryRequest>& log_mailbox);
  ~DeliveryHost();
  DeliveryHost(const DeliveryHost&) = delete;
  DeliveryHost& operator=(const DeliveryHost&) = delete;

  // An exception on the thread stops the process.
  void start_thread();
  // Rethrows that exception.
  void stop_thread();

  void post_updates(LogUpdates updates) { mailbox_.post_batch(std::move(updates)); }
  // `total` counts the bytes that the log core has sent. They take from the viewers' uplink.
  void record_log_bytes(std::uint64_t total);
  void revoke_id(const std::string& id);
  void confirm_revocations();
  void set_faults(const net::EmulatedFaults& faults);

  // The metrics lag by up to a second, and by 250 ms while the node has viewers or subscribers.
  void add_metrics(Metrics& metrics) const;
  [[nodiscard]] net::PeerStatistics get_peer_statistics() const { return get_snapshot().peers; }
  [[nodiscard]] http::ViewerServer& get_viewer_server() { return viewer_server_; }

 private:
  struct Snapshot {
    net::PeerStatistics peers;
    std::size_t subscribed_rendition_count = 0;
    delivery::OverloadManager::Status overload;
  };

  [[nodiscard]] Snapshot get_snapshot() const;
  void report_certificate_reload(const std::string& error);
  void post_thumbnail(delivery::ThumbnailResult result);

  // These run on the delivery thread.
  void run_loop();
  void handle_updates();
  void handle_input(Input input);
  void execute_effects(std::vector<Effect> effects);
  void sample_resources();
  void schedule_sample(Duration interval);  // Counted from the last sample.
  void update_snapshot();

  Process& process_;
  Mailbox<DeliveryRequest>& log_mailbox_;
  // A longer interval would limit a link inside a cabinet, whose window is 192 KiB.
  EventLoop loop_{/*batch_interval=*/1ms};
  Mailbox<LogUpdate> mailbox_;
  security::RevocationList revocations_;
  DeliveryCore core_;
  net::PeerTransport transport_;
  boost::asio::steady_timer sample_timer_;
  MonotonicTime sample_time_;
  MonotonicTime input_time_ = MonotonicClock::now();
  std::shared_ptr<const delivery::SteeringSnapshot> steering_snapshot_;  // The viewer server's.
  std::uint64_t charged_peer_bytes_ = 0;
  clockid_t log_cpu_clock_{};
  WaitTotals request_waits_;
  delivery::OverloadManager::Status overload_status_ = core_.get_overload_manager().get_status();
  std::atomic<std::uint64_t> log_bytes_total_ = 0;
  mutable std::mutex snapshot_mutex_;
  Snapshot snapshot_;
  std::exception_ptr error_;
  ThumbnailWorker thumbnail_worker_{std::bind_front(&DeliveryHost::post_thumbnail, this)};
  http::ViewerServer viewer_server_;
  std::thread thread_;
};

}  // namespace vmesh::node
