#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/time.h"
#include "delivery/serving/steering.h"
#include "http/tls_context.h"
#include "runtime/queue_meter.h"
#include "runtime/viewer.h"
#include "runtime/viewer_order.h"

namespace vmesh::http {

struct ViewerServerOptions {
  std::string host;              // An IP address.
  std::uint16_t port = 0;        // 0 selects a free port.
  std::uint16_t https_port = 0;  // Likewise.
  TlsOptions tls;  // Without a certificate file, the server does not listen on https_port.
  std::string congestion_control;  // Empty for the system's default.
  std::size_t thread_count = 1;
  std::uint64_t uplink_bps = 0;  // Segments are paced to stay below it. 0 is unlimited.
  // Of all threads, and lowered to fit RLIMIT_NOFILE. Further connections get 503.
  std::size_t max_connection_count = 500'000;
  // Bytes of the distinct segments that slow viewers keep in memory. Further ones release their
  // segment while their socket is full, and request it again.
  std::size_t max_held_body_size = std::size_t{128} << 20;
  Duration handshake_timeout = 10s;  // From the accept to the end of the TLS handshake.
  // A connection whose ClientHello has waited this long is closed without a handshake.
  Duration max_handshake_wait = 1s;
  Duration idle_timeout = 60s;      // Between requests.
  Duration request_timeout = 10s;   // From the first to the last byte of a request.
  Duration write_timeout = 30s;     // Without a write, plus the time to read the last ones.
  Duration response_timeout = 10s;  // Without a ViewerResponse; viewers then get 503.
  NodeId node_id;                   // Viewers whose playlist URL names it are never deflected.
};

struct ViewerStatistics {
  std::uint64_t bytes_total = 0;           // Bytes of responses, counted when sent.
  std::uint64_t unacknowledged_bytes = 0;  // The part of them that is still in the sockets.
  std::uint64_t connection_count = 0;
  Duration queue_delay{};  // How long the oldest paced response has been waiting.
  Duration cpu_time_total{};
  std::uint64_t start_total = 0;  // Connections that have requested a segment.
  // Elapsed times, as means over the threads.
  Duration playing_time_total{};  // Of the work for those connections.
  Duration busy_time_total{};     // Of that work, or with segments left waiting.
  Duration active_time_total{};   // Of all work.
  WaitTotals response_waits;  // For the threads: of the core's responses, and of playing viewers.
  WaitTotals handshake_waits;
  ViewerOrderSample viewer_orders;
  std::uint64_t shed_viewer_total = 0;  // Requests beyond ViewerLimits::max_viewer_order.
  std::uint64_t dropped_syn_total = 0;
  std::uint64_t closed_handshake_total = 0;      // After max_handshake_wait.
  std::uint64_t core_requests_total = 0;         // Calls of the RequestHandler.
  std::map<int, std::uint64_t> responses_total;  // By status code; omits counts of 0.
};

// What the overload manager asks of the server.
struct ViewerLimits {
  double egress_bps = 0;  // Replaces ViewerServerOptions::uplink_bps. Above 0.
  double cores = 0;       // The threads share them equally. Above 0.
  // Small segments are sent first, and TLS 1.3 handshakes issue no session ticket.
  bool is_short_of_cpu = false;
  // The first media playlist request of a connection that has not joined gets 503, so that its
  // player tries another node. A retry on that connection, or a request through a proxy, is served.
  bool deflects_viewers = false;
  // A playlist request or a join with a later order gets 503, and about this Retry-After.
  ViewerOrder max_viewer_order = kLastViewerOrder;
  Duration shed_retry_delay{};
  Duration steering_interval = delivery::kSteeringInterval;
  bool repeats_refusals = false;  // See JoinGate.
  bool sends_progress = false;    // See delivery/overload/progress_schedule.h.
  double join_share = 1;          // Of a busy thread, for the connections that do not play yet.
  double connection_share = 1;    // The kernel ignores the other SYN packets.
  double handshakes_per_second = 1e6;  // The threads share them equally. Above 0.
};

struct SharedServerState;
class Worker;

// The HTTP/1.1 server for viewers, on threads of its own. Each thread coalesces requests, so the
// number of ViewerRequests follows the number of streams and joins, not of viewers. Thread-safe.
class ViewerServer {
 public:
  // Called concurrently on the server's threads, and not after the destructor returns. Must not
  // block. Request ids are unique within the server.
  using RequestHandler = std::function<void(ViewerRequest)>;

  // Starts listening. Throws Error "listen_failed" or "bad_certificate".
  ViewerServer(const ViewerServerOptions& options, const RequestHandler& request_handler);
  ~ViewerServer();
  ViewerServer(const ViewerServer&) = delete;
  ViewerServer& operator=(const ViewerServer&) = delete;

  // Ignores an unknown request_id.
  void execute(ViewerResponse response);
  void execute(std::vector<ViewerResponse> responses);  // Wakes each thread once.

  // Records `size` bytes that the node has sent to peers, so that viewers leave capacity for them.
  void charge_peer_bytes(std::size_t size);

  void set_limits(const ViewerLimits& limits);
  // After a change of `generation`, no request shares the response to an earlier one.
  void set_cache_generation(std::uint64_t generation);
  // The threads answer steering requests from `snapshot`, which may be null, while its
  // deletion_count is that generation.
  void set_steering_snapshot(const std::shared_ptr<const delivery::SteeringSnapshot>& snapshot);

  // See TlsContext::request_reload. Does nothing without a certificate.
  void reload_certificate();

  // Emulates a partition: while frozen, the server neither accepts, reads, writes nor closes.
  void set_frozen(bool frozen);

  [[nodiscard]] std::uint16_t get_port() const { return port_; }
  [[nodiscard]] std::uint16_t get_https_port() const { return https_port_; }
  // Null without a certificate.
  [[nodiscard]] const TlsContext* find_tls_context() const;
  [[nodiscard]] ViewerStatistics get_statistics() const;

 private:
  std::uint16_t port_ = 0;
  std::uint16_t https_port_ = 0;
  std::vector<int> listener_descriptors_;  // The workers own them.
  std::atomic<double> connection_share_ = 1;
  std::shared_ptr<SharedServerState> shared_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

// Throws the error that ViewerServer would for this ViewerServerOptions::congestion_control.
void check_congestion_control(const std::string& algorithm);

}  // namespace vmesh::http
