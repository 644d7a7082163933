#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <condition_variable>
#include <ctime>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "http/backlog_limiter.h"
#include "http/connection.h"
#include "http/cpu_pacer.h"
#include "http/slot_map.h"
#include "http/time_divider.h"
#include "system/system.h"

namespace vmesh::http {

struct Listener {
  enum class State : std::uint8_t { kEmpty, kReadable, kFailed };

  FileDescriptor descriptor;
  bool secure = false;
  State state = State::kEmpty;
  BacklogLimiter backlog_limiter;
};

// Connections above max_connection_count that receive 503. Further ones are only closed.
inline constexpr std::size_t kMaxRefusedCount = 256;

// One thread of the viewer server, with its epoll loop, listening sockets and connections. Its
// request ids are congruent to `index` modulo options.thread_count. Public methods are thread-safe.
//
// Requests, TLS handshakes and segment bodies each have a queue and a time slice per iteration, so
// a backlog of one kind neither starves another nor delays it by more than a few milliseconds.
// A TimeDivider divides the time between connections that play and the others.
class Worker {
 public:
  // Starts the thread, frozen. Throws Error("listen_failed").
  Worker(const ViewerServerOptions& options, std::size_t index, std::vector<Listener> listeners,
         std::shared_ptr<SharedServerState> shared, ViewerServer::RequestHandler request_handler);
  ~Worker();
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;

  // Joins the thread. Only the owner may call it.
  void stop_thread();

  void post_responses(std::vector<ViewerResponse> responses);
  void set_steering_snapshot(delivery::SteeringSnapshotPointer snapshot);
  void set_frozen(bool frozen);
  [[nodiscard]] const WorkerCounters& get_counters() const { return context_.counters; }
  [[nodiscard]] Duration read_cpu_time() const;

 private:
  struct Slot {
    Connection connection;
    bool is_in_request_queue = false;
    bool is_in_handshake_queue = false;
    MonotonicTime queue_time;  // When it last entered one of them.
  };
  using SlotKey = SlotMap<Slot>::Key;

  void run_loop();
  [[nodiscard]] int get_wait_timeout_ms() const;
  [[nodiscard]] bool needs_ticks() const;
  [[nodiscard]] bool has_join_work() const;
  [[nodiscard]] bool may_run_handshake() const;
  [[nodiscard]] bool has_listener(Listener::State state) const;
  // Blocks while the server is frozen. Returns false when the worker stops.
  [[nodiscard]] bool receive_responses();
  void update_time();
  void handle_event(const epoll_event& event);
  void handle_tick();
  void accept_connections(Listener& listener, std::size_t max_count);
  void add_connection(FileDescriptor descriptor, bool secure);
  void distribute_responses();
  void send_progress();
  void set_response(WaiterId id, const ResponsePointer& response);
  // Returns null if the connection has been closed.
  [[nodiscard]] Slot* find_slot(WaiterId id);
  void schedule_slot(SlotKey key);
  void run_joins();
  [[nodiscard]] bool is_playing_queue_late();
  // True if the oldest request has waited long. First closes the oldest whose clients have left.
  [[nodiscard]] bool is_backlogged(std::deque<WaiterId>& queue);
  void run_handshakes();
  void close_late_handshakes();
  void run_requests(std::deque<WaiterId>& queue, bool takes_newest);
  // Returns true if its time slice ended before the grants did.
  [[nodiscard]] bool run_granted_connections();
  void run_connection(SlotKey key);
  void remove_connection(SlotKey key);
  void send_batched_responses();
  void send_requests();
  void publish_load(MonotonicTime wake_time);
  [[nodiscard]] bool watch_descriptor(int descriptor, std::uint32_t events, std::uint64_t tag);
  void wake_thread() const;

  const ViewerServer::RequestHandler request_handler_;
  const FileDescriptor epoll_;
  const FileDescriptor wake_event_;
  const std::size_t max_refused_count_ = fit_descriptor_share(kMaxRefusedCount, 32);

  // Used only by the thread.
  std::vector<Listener> listeners_;
  ConnectionContext context_;
  CpuPacer cpu_pacer_;
  SlotMap<Slot> slots_;
  // Oldest first. All can hold connections that have since been closed.
  std::deque<WaiterId> playing_queue_;  // Requests of connections that play.
  std::deque<WaiterId> join_queue_;     // Those of other connections.
  std::deque<WaiterId> handshake_queue_;
  TimeDivider time_divider_;
  MonotonicTime next_handshake_time_ = kDistantPast;
  bool has_body_files_ = false;  // As of the last tick.
  MonotonicTime next_tick_time_ = kDistantPast;
  Duration playing_time_{};                    // Spent on playing connections in this iteration.
  std::optional<MonotonicTime> backlog_time_;  // When the last iteration left segments waiting.
  std::time_t date_time_ = 0;

  std::mutex mutex_;  // Guards the members after state_changed_.
  std::condition_variable state_changed_;
  std::vector<ViewerResponse> responses_;
  MonotonicTime post_time_;  // Of the first of them.
  delivery::SteeringSnapshotPointer steering_snapshot_;
  bool frozen_ = true;
  bool stopping_ = false;

  std::thread thread_;
  clockid_t cpu_clock_{};  // Of thread_.
};

}  // namespace vmesh::http
