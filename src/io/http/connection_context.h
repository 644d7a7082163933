#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <queue>
#include <random>
#include <string>
#include <vector>

#include "delivery/access/access_gate.h"
#include "delivery/serving/steering.h"
#include "delivery/serving/steering_snapshot.h"
#include "http/body_budget.h"
#include "http/body_file_store.h"
#include "http/egress_scheduler.h"
#include "http/heap_trimmer.h"
#include "http/join_gate.h"
#include "http/request_coalescer.h"
#include "http/send_batch.h"
#include "http/socket_backlog.h"
#include "http/tls_session.h"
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
  SendBatch send_batch;  // Its tags are the ids of connections.
  std::uint32_t id_count = 0;

  // Returns a new id for a connection or one of its streams. The lower half is `slot_key`.
  [[nodiscard]] WaiterId create_id(std::uint32_t slot_key) {
    return WaiterId{++id_count} << 32 | slot_key;
  }

  // Records one write of `size` bytes. It `is_paced` if it has bytes that the scheduler granted.
  void charge_write(const ClientSocket& socket, std::size_t size, bool is_paced) {
    counters.bytes_total.fetch_add(size, std::memory_order_relaxed);
    scheduler.charge_write(size, now);
    if (!is_paced) return;
    counters.unacknowledged_bytes.fetch_add(size, std::memory_order_relaxed);
    backlog.record_write(socket.get_descriptor(), now);
  }
};

}  // namespace vmesh::http
