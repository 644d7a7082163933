#pragma once

#include <cstdint>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "control/controller_core.h"

namespace vmesh::control {

// What the parts of one ControllerCore share: settings, the time, randomness and the effects.
class ControllerContext {
 public:
  ControllerContext(ControllerSettings settings, std::uint64_t seed, MonotonicTime now)
      : settings_(std::move(settings)), random_(seed), now_(now) {}

  [[nodiscard]] const ControllerSettings& get_settings() const { return settings_; }
  [[nodiscard]] const NodeId& get_id() const { return settings_.self.id(); }
  [[nodiscard]] MonotonicTime get_time() const { return now_; }
  void set_time(MonotonicTime now) { now_ = now; }
  // Of the last admin request.
  [[nodiscard]] std::int64_t get_unix_time_ms() const { return unix_time_ms_; }
  void set_unix_time_ms(std::int64_t unix_time_ms) { unix_time_ms_ = unix_time_ms; }

  [[nodiscard]] TombstoneCache& get_tombstones() { return tombstones_; }

  // Returns a non-zero random number.
  [[nodiscard]] std::uint64_t generate_token() { return random_() | 1U; }

  [[nodiscard]] RequestId allocate_request_id() { return ++last_request_id_; }

  void send(const NodeId& destination, pb::ControlMessage control) {
    pb::Message message;
    *message.mutable_control() = std::move(control);
    emit(SendMessage{destination, Lane::kStream, std::move(message)});
  }
  void emit(ControllerEffect effect) { effects_.push_back(std::move(effect)); }
  [[nodiscard]] std::vector<ControllerEffect> take_effects() { return std::exchange(effects_, {}); }

 private:
  ControllerSettings settings_;
  TombstoneCache tombstones_;
  std::mt19937_64 random_;
  MonotonicTime now_;
  std::int64_t unix_time_ms_ = 0;
  RequestId last_request_id_ = 0;
  std::vector<ControllerEffect> effects_;
};

}  // namespace vmesh::control
