#include "sim/process.h"

#include <chrono>

#include "runtime/context.h"
#include "runtime/payload_field.h"

namespace vmesh::sim {
namespace {

// Under a CpuPool, a turn handles waiting messages for as long as its other input, or this long.
constexpr std::size_t kMinSliceOperationCount = 16;

}  // namespace

Process::Process(ProcessContext& context, pb::NodeInfo info)
    : context_(context),
      info_(std::move(info)),
      address_(static_cast<Address>(context.processes.size())) {
  context.processes[info_.id()] = this;
}

template <typename Function>
void Process::run_task(const Function& task) {
  try {
    task();
  } catch (const Error& error) {
    if (error.get_code() != "unsupported_protocol_level" || !context_.observe_exit) throw;
    stop();
    context_.observe_exit(*this);
  }
}

void Process::start() {
  if (--stop_count_ > 0) return;
  // A monotonic clock restarts at boot, so its readings may repeat or jump.
  Random& random = get_environment().get_random();
  real_origin_ = get_environment().get_time();
  local_origin_ = MonotonicTime(random.draw_duration(0s, random.draw_bool(0.5) ? 30s : 1000h));
  for (ThreadState& state : threads_) state.links.emplace(random);
  run_task([this] { handle_start(); });
}

void Process::stop() {
  if (stop_count_++ > 0) return;
  ++run_number_;
  for (ThreadState& state : threads_) {
    state.deferred_tasks.clear();
    if (state.links) state.earlier_statistics += state.links->get_statistics();
    state.links.reset();
    state.flush_time = MonotonicTime::max();
    state.receive_times.clear();
  }
  handle_stop();
}

void Process::pause() {
  for (ThreadState& state : threads_) ++state.pause_count;
}

void Process::resume() {
  resume(Thread::kMain);
  resume(Thread::kDelivery);
}

void Process::resume(Thread thread) {
  ThreadState& state = get_state(thread);
  if (--state.pause_count > 0) return;
  for (const Task& task : std::exchange(state.deferred_tasks, {})) {
    if (is_running()) run_task(task);
  }
  flush_links(thread);
}

void Process::set_clock_rate(double clock_rate) {
  local_origin_ = get_local_time();
  real_origin_ = get_environment().get_time();
  clock_rate_ = clock_rate;
}

void Process::set_cpu_quota(double operations_per_second, Duration period) {
  operation_cost_ = operations_per_second == 0 ? 0s : from_seconds(1 / operations_per_second);
  quota_period_ = period;
}

link::LinkStatistics Process::get_link_statistics(Thread thread) const {
  const ThreadState& state = threads_.at(static_cast<std::size_t>(thread));
  link::LinkStatistics statistics = state.earlier_statistics;
  if (state.links) statistics += state.links->get_statistics();
  return statistics;
}

void Process::add_cpu_work(Thread thread, std::size_t operation_count) {
  if (cpu_pool_ == nullptr) return;
  cpu_pool_->count_operations(operation_count);
  if (cpu_pool_->has_limit()) get_state(thread).unpaid_operation_count += operation_count;
}

void Process::wait_for_cpu_pool(Thread thread) {
  ThreadState& state = get_state(thread);
  if (state.unpaid_operation_count == 0) return;
  pause(thread);
  cpu_pool_->run_operations(std::exchange(state.unpaid_operation_count, 0),
                            [this, thread] { resume(thread); });
}

void Process::count_operation(Thread thread) {
  add_cpu_work(thread);
  ++operation_count_;
  const MonotonicTime now = get_environment().get_time();
  quota_time_ = std::max(quota_time_, now - quota_period_) + operation_cost_;
  if (quota_time_ <= now || std::exchange(is_throttled_, true)) return;
  pause();
  wait_for_cpu_quota();
}

void Process::wait_for_cpu_quota() {
  const Duration wait = quota_time_ + quota_period_ - get_environment().get_time();
  if (wait > 0s) return get_environment().schedule(wait, [this] { wait_for_cpu_quota(); });
  is_throttled_ = false;
  resume();
}

MonotonicTime Process::get_local_time() const {
  return local_origin_ + std::chrono::duration_cast<Duration>(
                             (get_environment().get_time() - real_origin_) * clock_rate_);
}

Duration Process::to_real_duration(Duration local_duration) const {
  return std::chrono::ceil<Duration>(local_duration / clock_rate_) + 1us;
}

Task Process::bind_to_run(Task task, Thread thread) {
  return [this, thread, run_number = run_number_, task = std::move(task)]() mutable {
    if (run_number == run_number_) deliver(std::move(task), thread);
  };
}

void Process::deliver(Task task, Thread thread) {
  ThreadState& state = get_state(thread);
  if (!is_running()) return;
  if (state.pause_count > 0) return state.deferred_tasks.push_back(std::move(task));
  run_task(task);
  flush_links(thread);
}

LinkEstimate Process::get_link(const NodeId& peer, Thread thread) const {
  const ThreadState& state = threads_.at(static_cast<std::size_t>(thread));
  const auto process = context_.processes.find(peer);
  if (!state.links || process == context_.processes.end()) return {};
  if (context_.network.carries_links()) {
    return state.links->get_estimate(process->second->address_, get_local_time());
  }
  const auto time = state.receive_times.find(peer);
  return {.last_ack_time = time == state.receive_times.end() ? kDistantPast : time->second};
}

void Process::execute(SendMessage& effect, Thread thread) {
  ThreadState& state = get_state(thread);
  count_operation(thread);
  inline_payload(effect);
  Environment& environment = get_environment();
  const std::size_t size = effect.message.ByteSizeLong();
  environment.add_to_fingerprint(size);
  require(effect.lane != Lane::kDatagram || size <= kMaxDatagramMessageSize, "interface",
          "node={} sent a datagram of {} bytes", get_id(), size);
  const auto destination = context_.processes.find(effect.destination);
  require(destination != context_.processes.end() && destination->second != this, "interface",
          "node={} sent a message to destination=\"{}\", expected a peer", get_id(),
          effect.destination);
  if (environment.is_tracing(TraceLevel::kMessages)) {
    environment.trace(TraceLevel::kMessages, get_id(), "-> {} {}", effect.destination,
                      effect.message.ShortDebugString());
  }
  if (context_.dropped_message_kinds.contains(get_message_kind(effect.message))) return;
  Process* peer = destination->second;
  if (context_.observe_message) context_.observe_message(*this, *peer, effect.message, size);
  Network& network = context_.network;
  if (!network.carries_links()) {
    return network.send_packet(address_, peer->address_,
                               create_delivery(*peer, std::move(effect.message), thread));
  }
  if (!state.links || (network.has_noise() &&
                       !network.apply_noise(address_, peer->address_,
                                            create_delivery(*peer, effect.message, thread)))) {
    return;
  }
  peers_[peer->address_] = peer;
  link::Link& link = state.links->use_link(peer->address_);
  link.set_local(peer->info_.cabinet() == info_.cabinet());
  link.queue_message(link::encode_message(std::move(effect)), get_local_time());
}

Task Process::create_delivery(Process& peer, pb::Message message, Thread thread) {
  Task receive = [this, &peer, thread, message = std::move(message)]() mutable {
    peer.get_state(thread).receive_times[get_id()] = peer.get_local_time();
    peer.handle_peer_message({get_id(), std::move(message)}, thread);
  };
  return [&peer, thread, receive = std::move(receive)]() mutable {
    peer.deliver(std::move(receive), thread);
  };
}

void Process::receive_packet(Process& source, const std::string& packet, Thread thread) {
  if (get_state(thread).pause_count > 0) {
    return deliver(
        [this, thread, &source, packet, arrival_time = get_local_time()] {
          handle_packet(source, packet, arrival_time, thread);
        },
        thread);
  }
  handle_packet(source, packet, get_local_time(), thread);
  flush_links(thread);
}

void Process::handle_packet(Process& source, const std::string& packet, MonotonicTime arrival_time,
                            Thread thread) {
  ThreadState& state = get_state(thread);
  if (!state.links) return;
  report_activity("packet", thread);
  add_cpu_work(thread);
  std::vector<link::IncomingMessage> messages;
  peers_[source.address_] = &source;
  state.links->use_link(source.address_).handle_packet(packet, arrival_time, messages);
  for (auto& [lane, message_class, bytes] : messages) {
    if (!state.links) return;
    link::Inbox<NodeId>::Message message{source.get_id(), std::move(bytes), arrival_time};
    if (lane == Lane::kDatagram) {
      handle_message(message, thread);
    } else {
      state.links->get_inbox().push_message(message_class, std::move(message));
    }
  }
}

void Process::handle_message(const link::Inbox<NodeId>::Message& message, Thread thread) {
  ThreadState& state = get_state(thread);
  const MonotonicTime now = get_local_time();
  state.links->get_processing_delay().record_wait(
      std::max(now - message.arrival_time, state.links->get_inbox().get_wait(now)), now);
  run_task([&] {
    handle_peer_message({message.source, link::decode_message(message.bytes)}, thread);
  });
}

void Process::flush_links(Thread thread) {
  ThreadState& state = get_state(thread);
  const std::size_t max_operation_count =
      2 * std::max(state.unpaid_operation_count, kMinSliceOperationCount);
  while (state.links && state.pause_count == 0 &&
         state.unpaid_operation_count < max_operation_count) {
    const auto message = state.links->get_inbox().pop_message(get_local_time());
    if (!message) break;
    handle_message(*message, thread);
  }
  if (!state.links) return;
  const MonotonicTime now = get_local_time();
  const MonotonicTime time =
      state.links->flush_links(now, [this, thread](Address address, const std::string& packet) {
        Process& peer = *peers_.at(address);
        add_cpu_work(thread);
        // Another run of the peer would lack the keys.
        context_.network.send_link_packet(
            address_, address, packet.size(),
            [this, &peer, thread, packet, run_number = peer.run_number_] {
              if (run_number == peer.run_number_) peer.receive_packet(*this, packet, thread);
            });
      });
  wait_for_cpu_pool(thread);
  if (std::exchange(state.flush_time, time) == time || time == MonotonicTime::max()) return;
  Task expire = [this, &state, thread, time] {
    if (state.flush_time != time) return;
    state.flush_time = MonotonicTime::max();
    report_activity("link_timer", thread);
  };
  get_environment().schedule(to_real_duration(time - now), bind_to_run(std::move(expire), thread));
}

void Process::execute(const Event& event) {
  ++context_.event_counts[event.name];
  if (context_.observe_event) context_.observe_event(*this, event);
  get_environment().trace(TraceLevel::kEvents, get_id(), "{} {}/{} epoch={} {}{}", event.name,
                          event.channel, event.rendition, event.epoch,
                          event.sequence ? fmt::format("sequence={} ", *event.sequence) : "",
                          event.detail);
}

}  // namespace vmesh::sim
