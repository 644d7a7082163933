#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <queue>
#include <random>
#include <string>
#include <string_view>
#include <vector>

#include "delivery/serving/steering.h"
#include "delivery/serving/steering_snapshot.h"
#include "http/body_budget.h"
#include "http/body_file_store.h"
#include "http/client_socket.h"
#include "http/egress_scheduler.h"
#include "http/heap_trimmer.h"
#include "http/join_gate.h"
#include "http/request_coalescer.h"
#include "http/socket_backlog.h"
#include "http/tls_session.h"
#include "http/viewer_access.h"
#include "http/viewer_server.h"
#include "http/wait_counter.h"
#include "system/system.h"

namespace vmesh::http {

// Written by one worker, read by any thread.
struct WorkerCounters {
  std::atomic<std::uint64_t> bytes_total = 0;
  std::atomic<std::uint64_t> unacknowledged_bytes = 0;
  std::atomic<std::uint64_t> connection_count = 0;
  std::atomic<std::uint64_t> core_requests_total = 0;
  std::atomic<std::uint64_t> start_total = 0;
  std::atomic<std::uint64_t> closed_handshake_total = 0;
  std::atomic<std::uint64_t> shed_viewer_total = 0;
  ViewerOrderSampler viewer_orders;
  WaitCounter response_waits;
  WaitCounter handshake_waits;
  std::atomic<Duration> queue_delay{};
  std::atomic<Duration> playing_time_total{};
  std::atomic<Duration> active_time_total{};
  std::atomic<Duration> busy_time_total{};
  std::array<std::atomic<std::uint64_t>, 600> responses_total{};  // Indexed by status code.
};

// What the workers of one server share. Thread-safe.
struct SharedServerState {
  explicit SharedServerState(const ViewerServerOptions& options)
      : pacer(options.uplink_bps), held_bodies(options.max_held_body_size) {}

  UplinkPacer pacer;
  BodyBudget held_bodies;
  std::atomic<std::size_t> connection_count = 0;
  std::atomic<std::uint64_t> cache_generation = 0;
  std::atomic<double> cores_per_thread = 1;
  std::atomic<Duration> handshake_interval{};  // Of each worker.
  std::atomic<double> join_share = 0.8;
  std::atomic<bool> deflects_viewers = false;
  std::atomic<bool> repeats_refusals = false;
  std::atomic<bool> sends_progress = false;
  std::atomic<ViewerOrder> max_viewer_order = kLastViewerOrder;
  std::atomic<Duration> shed_retry_delay{};
  std::atomic<Duration> steering_interval = delivery::kSteeringInterval;
  std::atomic<bool> is_short_of_cpu = false;
  HeapTrimmer heap_trimmer;
  BodyFileStore body_files;
  std::unique_ptr<TlsContext> tls_context;  // Null without HTTPS.
};

// When to call Connection::send_progress, earliest first.
using ProgressEntry = std::pair<MonotonicTime, WaiterId>;
using ProgressQueue =
    std::priority_queue<ProgressEntry, std::vector<ProgressEntry>, std::greater<>>;

// What the connections of one worker share, so that an idle connection owns no buffer.
struct ConnectionContext {
  ViewerServerOptions options;
  std::shared_ptr<SharedServerState> shared;
  RequestCoalescer coalescer;
  EgressScheduler scheduler{shared->pacer};
  JoinGate join_gate;
  ProgressQueue progress_queue;
  SocketBacklog backlog;
  WorkerCounters counters;
  MonotonicTime now;
  std::string date_field;
  std::vector<char> read_buffer = std::vector<char>(4096);
  std::string header_buffer;
  TlsBuffers tls_buffers;
  delivery::AccessGate access_gate;
  delivery::SteeringSnapshotPointer steering_snapshot;  // May be null.
  std::mt19937_64 random{generate_seed()};
  SendBatch send_batch;  // Its tags are WaiterIds.
};

// One viewer connection. Handles its requests one at a time, in order, and reads no further input
// while a response is pending. Movable between calls. Not thread-safe.
class Connection {
 public:
  enum class Progress : std::uint8_t {
    kBlocked,   // Waits for a socket event, a timeout, or a call of another method.
    kRunnable,  // Has more work: call advance again after other connections have had a turn.
    kFinished,  // Remove the connection from the scheduler, and destroy it.
  };

  // A connection that is `secure` starts with a TLS handshake.
  Connection(ConnectionContext& context, WaiterId id, FileDescriptor descriptor, bool secure);

  [[nodiscard]] WaiterId get_id() const { return id_; }
  [[nodiscard]] int get_descriptor() const { return socket_.get_descriptor(); }
  [[nodiscard]] bool is_overdue() const { return context_.now >= deadline_; }
  // True once the client has requested a segment.
  [[nodiscard]] bool is_playing() const { return is_playing_; }
  [[nodiscard]] bool has_input_ended() const { return socket_.has_input_ended(); }
  [[nodiscard]] bool needs_tick() const { return is_overdue() || released_body_; }
  // True if advance may perform a key exchange, which costs as much as 30 requests.
  [[nodiscard]] bool needs_key_exchange() const;

  void handle_events(std::uint32_t epoll_events) { socket_.handle_events(epoll_events); }

  // Answers the current request. On a new connection, sends `response` and closes.
  void set_response(ResponsePointer response);

  // Sends the next of delivery::kProgressBytes, if the response is still late.
  void send_progress();

  // Lets the next advance send `size` bytes of a body that waits in the scheduler.
  void grant_bytes(std::size_t size) { granted_size_ = size; }

  // Takes the result of the entry that advance has added to send_batch. Returns whether
  // advance has more work.
  [[nodiscard]] bool finish_batched_write(const SendBatch::Entry& entry);

  // Does a bounded amount of work, and handles a timeout. Requires capacity in send_batch.
  [[nodiscard]] Progress process_io();

 private:
  enum class State : std::uint8_t {
    kReading,
    kAwaitingResponse,
    kResponseReady,
    kBatched,  // The whole response is in send_batch.
    kWriting,
    kBodyReleased,  // Waits for the socket or for retry_time, and then requests released_body_.
    kDraining,      // Discards input, because closing with unread input would reset the connection.
  };

  // The unsent part of a segment that did not fit the BodyBudget.
  struct ReleasedBody {
    ViewerRequest request;
    std::string etag;
    std::size_t offset = 0;
    std::size_t size = 0;
    MonotonicTime retry_time = kDistantPast;
  };

  [[nodiscard]] bool awaits_hello() const;
  // These return false if the connection is blocked.
  bool run_step();
  bool establish_tls();
  bool read_request();
  bool handle_input(std::string_view& input);
  bool handle_response();
  bool start_response();
  bool write_response(std::string_view header);
  bool start_batched_write(std::string_view response);
  bool request_released_body();
  bool resume_response();

  // Returns the part of unsent_body_ that may be sent now.
  [[nodiscard]] std::string_view select_body_part();
  [[nodiscard]] std::size_t write_bytes(std::string_view header, std::string_view body);
  void extend_write_deadline();
  void charge_write(std::size_t size);
  void leave_scheduler();
  void hold_or_release_body();
  void release_response();
  void handle_request(Request request);
  // A request that `is_repeated` has passed a challenge of the core.
  void request_resource(std::string_view target, bool is_repeated);
  // Returns null unless `resource` is a steering request that needs no core request.
  [[nodiscard]] ResponsePointer find_steering_response(const Resource& resource);
  // Returns null unless the viewer is shed, or the JoinGate answers the request.
  [[nodiscard]] ResponsePointer find_refusal(const Resource& resource);
  [[nodiscard]] bool should_deflect(const Resource& resource);
  void schedule_progress();
  void reject_input(int status, const Error& error);
  void finish_response();
  void start_draining();

  ConnectionContext& context_;
  WaiterId id_;
  ClientSocket socket_;
  std::unique_ptr<TlsSession> tls_;  // Null for plain HTTP, before any input, and while draining.
  bool needs_tls_session_;
  State state_ = State::kReading;
  MonotonicTime deadline_;
  std::string input_;  // An incomplete request, or pipelined ones.
  RequestOptions request_options_;
  ViewerAccess access_;
  ResponsePointer response_;
  BodyBudget::Reservation body_reservation_;
  std::unique_ptr<ReleasedBody> released_body_;
  std::string unsent_header_;
  std::string_view unsent_body_;  // Points into response_.
  FilePosition body_file_;        // Where unsent_body_ starts, if sendfile can send it.
  bool is_paced_ = false;
  bool is_playing_ = false;
  bool has_requested_playlist_ = false;  // A join counts.
  // A viewer that has just joined or changed node has little to play until it has these segments.
  int remaining_urgent_count_ = 2;
  std::size_t granted_size_ = 0;
  MonotonicTime progress_time_ = MonotonicTime::max();
  std::size_t progress_size_ = 0;         // The bytes of the next response that are already sent.
  std::uint64_t acknowledged_total_ = 0;  // At the last call of extend_write_deadline.
};

}  // namespace vmesh::http
