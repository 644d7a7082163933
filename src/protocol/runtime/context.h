#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "core/settings.h"
#include "core/time.h"
#include "runtime/directory.h"
#include "runtime/effects.h"
#include "runtime/host_delay.h"
#include "runtime/link_estimate.h"
#include "runtime/liveness_sessions.h"
#include "runtime/piggyback_queue.h"
#include "runtime/queue_meter.h"
#include "runtime/saturation_detector.h"
#include "runtime/statistics.h"
#include "runtime/timer_queue.h"

namespace vmesh {

// What the state machines of one core share: settings, the current time, the directory, a seeded
// random generator and the queue of effects. Performs no I/O. Not thread-safe.
class Context {
 public:
  Context(Settings settings, std::uint64_t seed, MonotonicTime now)
      : settings_(std::move(settings)), random_(seed), now_(now) {}
  Context(const Context&) = delete;
  Context& operator=(const Context&) = delete;

  [[nodiscard]] const Settings& get_settings() const { return settings_; }
  [[nodiscard]] const NodeId& get_node_id() const { return settings_.self.id(); }
  // Distinguishes this process from every other one of the same node.
  [[nodiscard]] std::uint64_t get_process_token() const { return process_token_; }
  [[nodiscard]] Directory& get_directory() { return directory_; }
  [[nodiscard]] const Directory& get_directory() const { return directory_; }
  [[nodiscard]] MonotonicTime get_time() const { return now_; }
  void set_time(MonotonicTime now) { now_ = now; }
  // Wall-clock time, extrapolated from the last sample, or 0 without one. It dates and paces.
  [[nodiscard]] std::int64_t get_unix_time_ms() const;
  void set_unix_time_ms(std::int64_t unix_time_ms) { wall_clock_sample_ = {now_, unix_time_ms}; }

  // The process exits once it has handed over its work. Final.
  void begin_stop() { is_stopping_ = true; }
  [[nodiscard]] bool is_stopping() const { return is_stopping_; }
  // True if the node is stopping, or an operator has drained or removed it.
  [[nodiscard]] bool is_draining() const;

  [[nodiscard]] LivenessSessions& get_liveness_sessions() { return liveness_sessions_; }
  [[nodiscard]] const LivenessSessions& get_liveness_sessions() const { return liveness_sessions_; }
  [[nodiscard]] Statistics& get_statistics() { return statistics_; }
  [[nodiscard]] const Statistics& get_statistics() const { return statistics_; }

  // The core runs the due timers at the start of each tick. The log core also does after an input.
  [[nodiscard]] TimerQueue& get_timers() { return timers_; }
  [[nodiscard]] MonotonicTime get_wakeup_time() const { return timers_.get_wakeup_time(); }

  void set_link_source(LinkEstimateSource source) { link_source_ = std::move(source); }
  // The link of a node to itself has only the processing delay of this process, and is never
  // silent.
  [[nodiscard]] LinkEstimate get_link(const NodeId& peer) const;

  // Call at each tick.
  void update_saturation();
  // True while this core's thread lacks CPU time. A log core then sheds renditions, and a delivery
  // core refuses joins.
  [[nodiscard]] bool is_saturated() const { return saturation_detector_.is_saturated(); }
  // The standing delay of the messages for this core. See QueueMeter.
  [[nodiscard]] Duration get_queue_delay() const { return queue_meter_.get_delay(); }
  // For the log core: true while relaying and viewers take more CPU time than it does. They are
  // then the cause of its delay, and the OverloadManager sheds them.
  [[nodiscard]] bool is_delivery_dominant() const { return is_delivery_dominant_; }
  void set_delivery_dominant(bool value) { is_delivery_dominant_ = value; }
  [[nodiscard]] Duration get_host_delay() const { return host_delay_.get_delay(); }
  // True while the log core is saturated by its own work.
  [[nodiscard]] bool is_log_overloaded() const { return is_saturated() && !is_delivery_dominant_; }
  // `is_shedding` is true while renditions are paused for that. `sheddable_rank` is the lowest
  // priority of a running rendition that can pause.
  void set_shedding(bool is_shedding, int sheddable_rank) {
    is_shedding_ = is_shedding;
    sheddable_rank_ = sheddable_rank;
  }
  [[nodiscard]] bool refuses_broadcast(int priority_rank) const {
    return (is_log_overloaded() || is_shedding_) && priority_rank <= sheddable_rank_;
  }

  void record_handshake(const NodeId& peer);
  // True shortly after record_handshake. The peer's host is then reachable, but a reply may wait
  // for a handshake in each direction, so silence is no sign of a failure.
  [[nodiscard]] bool is_connecting(const NodeId& peer) const;

  // Returns a non-zero random number.
  [[nodiscard]] std::uint64_t generate_token() { return random_() | 1U; }

  // Returns an envelope for `log_id`, with the directory's versions of its channel.
  [[nodiscard]] pb::Message create_message(LogId log_id) const;

  // `destination` may be this node: the message is then handled after the current input.
  void send(const NodeId& destination, pb::Message message, Lane lane = Lane::kStream,
            Urgency urgency = Urgency::kAwaited) {
    emit(SendMessage{destination, lane, std::move(message), {}, urgency});
  }
  // Sends `message` together with the next one to `destination`, or else at `deadline`. Later
  // messages may overtake it.
  void send_lazily(const NodeId& destination, pb::Message message, Lane lane,
                   MonotonicTime deadline) {
    piggyback_queue_.push_message({.destination = destination,
                                   .lane = lane,
                                   .message = std::move(message),
                                   .urgency = Urgency::kAhead},
                                  deadline);
  }
  void emit(Effect effect) { effects_.push_back(std::move(effect)); }

  // Emits `event` after filling in the channel and rendition names of event.log_id.
  void report(Event event);

  [[nodiscard]] std::vector<Effect> take_effects();
  // The same, but passes the messages to this node to `handle_message`, which may emit more.
  [[nodiscard]] std::vector<Effect> drain_effects(
      const std::function<void(pb::Message)>& handle_message);
  // Emits UpdatePeer for each changed node, and calls `handle_change` for each changed channel.
  // Call after each update of the directory, so that no state machine outlives its channel.
  void apply_directory_changes(const std::function<void(ChannelId)>& handle_change);

 private:
  Settings settings_;
  Directory directory_;
  std::mt19937_64 random_;
  std::uint64_t process_token_ = generate_token();
  MonotonicTime now_;
  TimerQueue timers_;
  std::pair<MonotonicTime, std::int64_t> wall_clock_sample_;
  std::map<NodeId, MonotonicTime> handshake_times_;
  LinkEstimateSource link_source_ = [this](const NodeId&) {
    return LinkEstimate{.last_ack_time = now_};
  };
  bool is_stopping_ = false;
  SaturationDetector saturation_detector_;
  QueueMeter queue_meter_;
  HostDelay host_delay_;
  bool is_delivery_dominant_ = false;
  bool is_shedding_ = false;
  int sheddable_rank_ = std::numeric_limits<int>::max();
  LivenessSessions liveness_sessions_{*this};
  Statistics statistics_;
  std::vector<Effect> effects_;
  PiggybackQueue piggyback_queue_{timers_, effects_};
};

[[nodiscard]] inline LogId get_log_id(const pb::Message& message) {
  return {message.channel_id(), message.log_number()};
}

}  // namespace vmesh
