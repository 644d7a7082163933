#include "http/worker.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <iterator>
#include <limits>
#include <span>
#include <system_error>
#include <utility>

#include "system/system.h"

namespace vmesh::http {
namespace {

// The tag of a connection in epoll is the key of its slot, as is the lower half of its WaiterIds.
constexpr std::uint64_t kFirstListenerTag = std::uint64_t{1} << 32;
constexpr std::uint64_t kWakeTag = std::numeric_limits<std::uint64_t>::max();

// These bound one iteration of the loop, and so the delay of core requests and responses.
constexpr std::size_t kMaxEventCount = 512;
constexpr std::size_t kMaxAcceptCount = 64;
constexpr std::size_t kMinAcceptCount = 8;
constexpr Duration kRequestTimeSlice = 2ms;
constexpr Duration kSegmentTimeSlice = 4ms;
constexpr Duration kHandshakeTimeSlice = 4ms;
constexpr Duration kHandshakeBurstDuration = 100ms;  // Of the handshakes that their limit allows.
// Above either limit of the backlog the newest handshake runs first. In order of arrival, an
// overloaded worker would serve each client just as it times out and reconnects, and so would serve
// none.
constexpr std::size_t kMaxOrderedHandshakeCount = 256;
constexpr Duration kMaxOrderedDelay = 300ms;  // Also of the requests of new connections.
// A playing viewer that times out becomes a new connection, so new ones yield before that happens.
constexpr Duration kMaxPlayingDelay = 150ms;
constexpr double kLateJoinShare = 0.15;
// After this wait, a client that has closed its side has given up.
constexpr Duration kMaxAbandonedDelay = 1s;

Duration get_tick_interval(const ViewerServerOptions& options) {
  const Duration shortest_timeout =
      std::min({options.handshake_timeout, options.idle_timeout, options.request_timeout,
                options.write_timeout, options.response_timeout});
  return std::clamp<Duration>(shortest_timeout / 4, 1ms, 1s);
}

// For a connection that has just been accepted, this is its wait in the kernel's queue.
Duration query_idle_time(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::chrono::milliseconds(info.tcpi_last_data_recv);
}

// sendfile has no MSG_NOSIGNAL.
void block_pipe_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

Worker::Worker(const ViewerServerOptions& options, std::size_t index,
               std::vector<Listener> listeners, std::shared_ptr<SharedServerState> shared,
               ViewerServer::RequestHandler request_handler)
    : request_handler_(std::move(request_handler)),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      wake_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      listeners_(std::move(listeners)),
      context_{options, std::move(shared),
               RequestCoalescer({.first_request_id = options.thread_count + index,
                                 .request_id_stride = options.thread_count,
                                 .response_timeout = options.response_timeout})} {
  bool is_watching = watch_descriptor(wake_event_.get_value(), EPOLLIN, kWakeTag);
  std::uint64_t tag = kFirstListenerTag;
  for (const Listener& listener : listeners_) {
    is_watching = is_watching && watch_descriptor(listener.descriptor.get_value(), EPOLLIN, tag++);
  }
  if (!is_watching) {
    throw Error("listen_failed", "cannot create the event loop of viewer thread {}: {}", index,
                std::generic_category().message(errno));
  }
  thread_ = std::thread([this] { run_loop(); });
  pthread_getcpuclockid(thread_.native_handle(), &cpu_clock_);
}

Worker::~Worker() { stop_thread(); }

void Worker::stop_thread() {
  if (!thread_.joinable()) return;
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  state_changed_.notify_one();
  wake_thread();
  thread_.join();
}

void Worker::post_responses(std::vector<ViewerResponse> responses) {
  if (responses.empty()) return;
  std::unique_lock lock(mutex_);
  const bool is_first = responses_.empty();
  std::ranges::move(responses, std::back_inserter(responses_));
  if (is_first) post_time_ = MonotonicClock::now();
  lock.unlock();
  if (is_first) wake_thread();
}

void Worker::set_steering_snapshot(delivery::SteeringSnapshotPointer snapshot) {
  const std::lock_guard lock(mutex_);
  steering_snapshot_ = std::move(snapshot);
}

void Worker::set_frozen(bool frozen) {
  const std::lock_guard lock(mutex_);
  frozen_ = frozen;
  state_changed_.notify_one();
}

Duration Worker::read_cpu_time() const { return vmesh::read_cpu_time(cpu_clock_); }

// Each write is an edge for epoll, so the counter is never read.
void Worker::wake_thread() const { eventfd_write(wake_event_.get_value(), 1); }

bool Worker::watch_descriptor(int descriptor, std::uint32_t events, std::uint64_t tag) {
  epoll_event event{.events = events | EPOLLET, .data = {.u64 = tag}};
  return epoll_ctl(epoll_.get_value(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

void Worker::run_loop() {
  pthread_setname_np(pthread_self(), "vmesh-http");
  lower_thread_priority(kDeliveryNiceIncrement);
  block_pipe_signal();
  std::array<epoll_event, kMaxEventCount> events{};
  bool has_grants = false;
  while (true) {
    const int event_count =
        epoll_wait(epoll_.get_value(), events.data(), kMaxEventCount, get_wait_timeout_ms());
    if (!receive_responses()) return;
    const MonotonicTime wake_time = context_.now;
    for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
      handle_event(event);
    }
    if (context_.now >= next_tick_time_) handle_tick();
    if (context_.now >= context_.backlog.get_next_measurement_time()) {
      context_.counters.unacknowledged_bytes = context_.backlog.measure_size(context_.now);
    }
    context_.coalescer.expire_waiters(context_.now);
    distribute_responses();
    send_progress();
    close_late_handshakes();
    if (time_divider_.may_run_joins()) run_joins();
    const bool are_requests_late = is_playing_queue_late();
    if (are_requests_late || !time_divider_.are_joins_behind() || !has_join_work()) {
      run_requests(playing_queue_, /*takes_newest=*/false);
      send_batched_responses();
      has_grants = run_granted_connections();
    }
    send_batched_responses();
    send_requests();
    time_divider_.record_iteration(
        {.active_time = context_.now - wake_time,
         .playing_time = playing_time_,
         .join_share = are_requests_late ? kLateJoinShare : context_.shared->join_share.load(),
         .has_playing_work = has_grants || !playing_queue_.empty()});
    publish_load(wake_time);
  }
}

int Worker::get_wait_timeout_ms() const {
  if (!playing_queue_.empty() || has_join_work()) return 0;
  if (!needs_ticks()) return -1;
  const MonotonicTime wake_time = std::min(
      {next_tick_time_, context_.scheduler.get_next_grant_time(),
       context_.coalescer.get_next_deadline(), context_.backlog.get_next_measurement_time(),
       context_.progress_queue.empty() ? MonotonicTime::max() : context_.progress_queue.top().first,
       handshake_queue_.empty()
           ? MonotonicTime::max()
           : std::min(next_handshake_time_, context_.now + kHandshakeBurstDuration)});
  const Duration remaining = std::max(wake_time - MonotonicClock::now(), Duration::zero());
  return static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(remaining).count());
}

bool Worker::needs_ticks() const {
  return !slots_.empty() || !context_.coalescer.is_idle() || has_body_files_ ||
         context_.counters.unacknowledged_bytes > 0 || has_listener(Listener::State::kFailed) ||
         context_.shared->heap_trimmer.is_due(context_.shared->connection_count);
}

bool Worker::has_join_work() const {
  return !join_queue_.empty() || may_run_handshake() || has_listener(Listener::State::kReadable);
}

bool Worker::may_run_handshake() const {
  return !handshake_queue_.empty() && next_handshake_time_ <= context_.now;
}

bool Worker::has_listener(Listener::State state) const {
  return std::any_of(listeners_.begin(), listeners_.end(),
                     [state](const Listener& listener) { return listener.state == state; });
}

bool Worker::receive_responses() {
  std::unique_lock lock(mutex_);
  state_changed_.wait(lock, [this] { return !frozen_ || stopping_; });
  if (stopping_) return false;
  const std::vector<ViewerResponse> responses = std::exchange(responses_, {});
  if (context_.steering_snapshot != steering_snapshot_)
    context_.steering_snapshot = steering_snapshot_;
  const MonotonicTime post_time = post_time_;
  lock.unlock();
  update_time();
  if (!responses.empty()) context_.counters.response_waits.add_wait(context_.now - post_time);
  for (const ViewerResponse& response : responses) {
    context_.join_gate.record_response(response, context_.now);
    context_.coalescer.handle_response(response, context_.now);
  }
  return true;
}

void Worker::update_time() {
  context_.now = MonotonicClock::now();
  const std::time_t time = std::time(nullptr);
  if (std::exchange(date_time_, time) != time) context_.date_field = format_date_field(time);
}

void Worker::handle_event(const epoll_event& event) {
  const std::uint64_t tag = event.data.u64;
  if (tag == kWakeTag) return;
  if (tag >= kFirstListenerTag) {
    listeners_[tag - kFirstListenerTag].state = Listener::State::kReadable;
  } else if (Slot* slot = slots_.find_value(static_cast<SlotKey>(tag))) {
    slot->connection.handle_events(event.events);
    schedule_slot(static_cast<SlotKey>(tag));
  }
}

void Worker::handle_tick() {
  next_tick_time_ = context_.now + get_tick_interval(context_.options);
  context_.coalescer.handle_tick(context_.now);
  context_.join_gate.remove_expired(context_.now);
  has_body_files_ = context_.shared->body_files.remove_idle_bodies(context_.now);
  for (Listener& listener : listeners_) {
    if (listener.state == Listener::State::kFailed) listener.state = Listener::State::kReadable;
  }
  for (const auto& [key, slot] : slots_) {
    if (slot.connection.needs_tick()) schedule_slot(key);
  }
  context_.shared->heap_trimmer.trim_if_due(context_.shared->connection_count);
}

void Worker::accept_connections(Listener& listener, std::size_t max_count) {
  if (listener.state != Listener::State::kReadable) return;
  Duration wait{};
  for (std::size_t count = 0; count < max_count && listener.state == Listener::State::kReadable;
       ++count) {
    const int descriptor =
        accept4(listener.descriptor.get_value(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (descriptor >= 0) {
      if (count + 1 == max_count) wait = query_idle_time(descriptor);
      add_connection(FileDescriptor(descriptor), listener.secure);
    } else if (errno == EAGAIN) {
      listener.state = Listener::State::kEmpty;
    } else if (errno != ECONNABORTED) {
      listener.state = Listener::State::kFailed;  // Such as EMFILE. The next tick retries.
    }
  }
  if (const auto length = listener.backlog_limiter.record_wait(wait, context_.now)) {
    listen(listener.descriptor.get_value(), *length);
  }
}

void Worker::add_connection(FileDescriptor descriptor, bool secure) {
  const SlotKey key = slots_.get_next_key();
  const std::size_t limit = context_.options.max_connection_count;
  const std::size_t count = ++context_.shared->connection_count;
  if (count > limit + max_refused_count_ ||
      !watch_descriptor(descriptor.get_value(), EPOLLIN | EPOLLOUT | EPOLLRDHUP, key)) {
    --context_.shared->connection_count;
    return;
  }
  ++context_.counters.connection_count;
  context_.scheduler.charge_write(0, context_.now);  // The packets that open and close it.
  const WaiterId id = context_.create_id(key);
  Connection& connection =
      slots_.insert_value({Connection(context_, id, std::move(descriptor), secure)}).connection;
  if (count > limit) {
    connection.refuse_requests(render_error(
        503, {"overloaded", "node has reached its limit of {} viewer connections", limit}));
    schedule_slot(key);
  }
}

void Worker::distribute_responses() {
  for (const RequestCoalescer::Delivery& delivery : context_.coalescer.take_deliveries()) {
    for (const WaiterId waiter : delivery.waiters) set_response(waiter, delivery.response);
  }
}

void Worker::send_progress() {
  for (ProgressQueue& queue = context_.progress_queue;
       !queue.empty() && queue.top().first <= context_.now;) {
    const WaiterId id = queue.top().second;
    queue.pop();
    const auto key = static_cast<SlotKey>(id);
    Slot* slot = slots_.find_value(key);
    if (slot != nullptr && slot->connection.send_progress(id)) schedule_slot(key);
  }
}

void Worker::set_response(WaiterId id, const ResponsePointer& response) {
  const auto key = static_cast<SlotKey>(id);
  Slot* slot = slots_.find_value(key);
  if (slot == nullptr || !slot->connection.set_response(id, response)) return;
  // A playlist has waited for its barrier, and the request for a segment follows.
  if (!response->accepts_ranges) delay_acknowledgements(slot->connection.get_descriptor());
  schedule_slot(key);
}

Worker::Slot* Worker::find_slot(WaiterId id) {
  Slot* slot = slots_.find_value(static_cast<SlotKey>(id));
  return slot != nullptr && slot->connection.get_id() == id ? slot : nullptr;
}

void Worker::schedule_slot(SlotKey key) {
  Slot& slot = *slots_.find_value(key);
  const WaiterId id = slot.connection.get_id();
  if (slot.connection.needs_key_exchange()) {
    if (std::exchange(slot.is_in_handshake_queue, true)) return;
    slot.queue_time = context_.now;
    handshake_queue_.push_back(id);
  } else if (!std::exchange(slot.is_in_request_queue, true)) {
    if (!slot.is_in_handshake_queue) slot.queue_time = context_.now;
    (slot.connection.is_playing() ? playing_queue_ : join_queue_).push_back(id);
  }
}

// Accepts slow down while requests wait, since those complete the joins that have had a handshake.
// But the kernel's queue serves the oldest first, so a long wait there would make every join late.
void Worker::run_joins() {
  const bool is_late = is_backlogged(join_queue_);
  run_requests(join_queue_, is_late);
  const std::size_t accept_count =
      join_queue_.size() < kMaxAcceptCount || is_late ? kMaxAcceptCount : kMinAcceptCount;
  for (Listener& listener : listeners_) accept_connections(listener, accept_count);
  run_handshakes();
}

bool Worker::is_playing_queue_late() {
  const Slot* oldest = playing_queue_.empty() ? nullptr : find_slot(playing_queue_.front());
  return oldest != nullptr && context_.now - oldest->queue_time >= kMaxPlayingDelay;
}

bool Worker::is_backlogged(std::deque<WaiterId>& queue) {
  for (; !queue.empty(); queue.pop_front()) {
    const Slot* slot = find_slot(queue.front());
    if (slot == nullptr) continue;
    if (context_.now - slot->queue_time < kMaxOrderedDelay) return false;
    if (!slot->connection.has_input_ended()) return true;
    if (context_.now - slot->queue_time < kMaxAbandonedDelay) return true;
    remove_connection(static_cast<SlotKey>(queue.front()));
  }
  return false;
}

void Worker::run_handshakes() {
  const MonotonicTime end_time = context_.now + kHandshakeTimeSlice;
  while (may_run_handshake() && context_.now < end_time) {
    const Slot* oldest = find_slot(handshake_queue_.front());
    const bool takes_oldest =
        oldest == nullptr || (handshake_queue_.size() <= kMaxOrderedHandshakeCount &&
                              context_.now - oldest->queue_time < kMaxOrderedDelay);
    const WaiterId id = takes_oldest ? handshake_queue_.front() : handshake_queue_.back();
    takes_oldest ? handshake_queue_.pop_front() : handshake_queue_.pop_back();
    if (Slot* slot = find_slot(id)) {
      slot->is_in_handshake_queue = false;
      next_handshake_time_ =
          std::max(next_handshake_time_, context_.now - kHandshakeBurstDuration) +
          context_.shared->handshake_interval.load();
      context_.counters.handshake_waits.add_wait(context_.now - slot->queue_time);
      run_connection(static_cast<SlotKey>(id));
    }
  }
}

// No answer could reach these clients in time, and a refusal would cost the whole handshake.
void Worker::close_late_handshakes() {
  for (; !handshake_queue_.empty(); handshake_queue_.pop_front()) {
    const Slot* slot = find_slot(handshake_queue_.front());
    if (slot == nullptr) continue;
    if (context_.now - slot->queue_time < context_.options.max_handshake_wait) return;
    ++context_.counters.closed_handshake_total;
    remove_connection(static_cast<SlotKey>(handshake_queue_.front()));
  }
}

void Worker::run_requests(std::deque<WaiterId>& queue, bool takes_newest) {
  const MonotonicTime end_time = context_.now + kRequestTimeSlice;
  for (std::size_t count = queue.size(); count > 0 && context_.now < end_time; --count) {
    const WaiterId id = takes_newest ? queue.back() : queue.front();
    takes_newest ? queue.pop_back() : queue.pop_front();
    Slot* slot = find_slot(id);
    if (slot == nullptr) continue;
    slot->is_in_request_queue = false;
    if (slot->connection.is_playing()) {
      context_.counters.response_waits.add_wait(context_.now - slot->queue_time);
    }
    const auto key = static_cast<SlotKey>(id);
    // Its ClientHello may have arrived since it was queued.
    slot->connection.needs_key_exchange() ? schedule_slot(key) : run_connection(key);
  }
}

bool Worker::run_granted_connections() {
  context_.scheduler.set_prefers_small_segments(context_.shared->is_short_of_cpu);
  const MonotonicTime end_time = context_.now + kSegmentTimeSlice;
  while (context_.now < end_time) {
    const auto grant = context_.scheduler.take_grant(context_.now);
    if (!grant) return false;
    const auto key = static_cast<SlotKey>(grant->waiter_id);
    slots_.find_value(key)->connection.grant_bytes(grant->waiter_id, grant->size);
    run_connection(key);
  }
  return true;
}

void Worker::run_connection(SlotKey key) {
  Connection& connection = slots_.find_value(key)->connection;
  const Connection::Progress progress = connection.process_io();
  cpu_pacer_.pace_thread(context_.shared->cores_per_thread);
  // With an old time, the pacer would withhold credit.
  const MonotonicTime start_time = std::exchange(context_.now, MonotonicClock::now());
  if (connection.is_playing()) playing_time_ += context_.now - start_time;
  if (progress == Connection::Progress::kRunnable) schedule_slot(key);
  if (progress == Connection::Progress::kFinished) remove_connection(key);
  if (context_.send_batch.is_full()) send_batched_responses();
}

void Worker::remove_connection(SlotKey key) {
  const Connection& connection = slots_.find_value(key)->connection;
  --context_.shared->connection_count;
  --context_.counters.connection_count;
  context_.scheduler.remove_waiter(connection.get_id());
  context_.backlog.remove_socket(connection.get_descriptor());
  slots_.remove_value(key);
}

void Worker::send_batched_responses() {
  const std::span<const SendBatch::Entry> entries = context_.send_batch.send_entries();
  std::ptrdiff_t playing_count = 0;
  for (const SendBatch::Entry& entry : entries) {
    Connection& connection = find_slot(entry.tag)->connection;
    if (connection.is_playing()) ++playing_count;
    if (connection.finish_batched_write(entry)) schedule_slot(static_cast<SlotKey>(entry.tag));
  }
  if (!entries.empty()) cpu_pacer_.pace_thread(context_.shared->cores_per_thread);
  const MonotonicTime start_time = std::exchange(context_.now, MonotonicClock::now());
  if (playing_count > 0) {
    playing_time_ += (context_.now - start_time) * playing_count / std::ssize(entries);
  }
}

void Worker::publish_load(MonotonicTime wake_time) {
  WorkerCounters& counters = context_.counters;
  const Duration busy_time = backlog_time_ ? context_.now - *backlog_time_ : playing_time_;
  counters.busy_time_total = counters.busy_time_total.load() + busy_time;
  counters.queue_delay = context_.scheduler.get_queue_delay(context_.now);
  counters.playing_time_total = counters.playing_time_total.load() + playing_time_;
  counters.active_time_total = counters.active_time_total.load() + (context_.now - wake_time);
  playing_time_ = {};
  backlog_time_ = context_.scheduler.has_waiters() ? std::optional(context_.now) : std::nullopt;
}

void Worker::send_requests() {
  for (ViewerRequest& request : context_.coalescer.take_requests()) {
    ++context_.counters.core_requests_total;
    context_.join_gate.record_request(request, context_.now);
    request_handler_(std::move(request));
  }
}

}  // namespace vmesh::http
