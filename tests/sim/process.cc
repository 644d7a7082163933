#include "sim/process.h"

#include <chrono>

namespace vmesh::sim {

Process::Process(ProcessContext& context, pb::NodeInfo info)
    : context_(context),
      info_(std::move(info)),
      address_(static_cast<Address>(context.processes.size())) {
  context.processes[info_.id()] = this;
}

void Process::start() {
  if (--stop_count_ > 0) return;
  // A monotonic clock restarts at boot, so its readings may repeat or jump.
  Random& random = get_environment().get_random();
  real_origin_ = get_environment().get_time();
  local_origin_ = MonotonicTime(random.draw_duration(0s, random.draw_bool(0.5) ? 30s : 1000h));
  handle_start();
}

void Process::stop() {
  if (stop_count_++ > 0) return;
  ++run_number_;
  deferred_tasks_.clear();
  handle_stop();
}

void Process::resume() {
  if (--pause_count_ > 0) return;
  for (const Task& task : std::exchange(deferred_tasks_, {})) task();
}

void Process::set_clock_rate(double clock_rate) {
  local_origin_ = get_local_time();
  real_origin_ = get_environment().get_time();
  clock_rate_ = clock_rate;
}

MonotonicTime Process::get_local_time() const {
  return local_origin_ + std::chrono::duration_cast<Duration>(
                             (get_environment().get_time() - real_origin_) * clock_rate_);
}

Duration Process::to_real_duration(Duration local_duration) const {
  return std::chrono::ceil<Duration>(local_duration / clock_rate_) + 1us;
}

Task Process::bind_to_run(Task task) {
  return [this, run_number = run_number_, task = std::move(task)]() mutable {
    if (run_number == run_number_) deliver(std::move(task));
  };
}

void Process::deliver(Task task) {
  if (!is_running()) return;
  if (pause_count_ > 0) return deferred_tasks_.push_back(std::move(task));
  task();
}

void Process::execute(SendMessage& effect) {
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
  Task receive = [this, peer, message = std::move(effect.message)]() mutable {
    peer->handle_peer_message({get_id(), std::move(message)});
  };
  context_.network.send_to_peer(
      address_, peer->address_, effect.lane,
      [peer, receive = std::move(receive)]() mutable { peer->deliver(std::move(receive)); });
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
