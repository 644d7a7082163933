#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "control/controller_core.h"
#include "sim/process.h"
#include "support/memory_store.h"

namespace vmesh::sim {

// Stands in for etcd, as one linearizable service at kStoreAddress.
class ConfigurationStore {
 public:
  [[nodiscard]] control::StoreReadResult execute(const control::StoreRead& read) const {
    return store_.execute(read);
  }
  [[nodiscard]] control::StoreWriteResult execute(const control::StoreWrite& write);

  [[nodiscard]] const control::MemoryStore& get_content() const { return store_; }
  void set_content(control::MemoryStore content) { store_ = std::move(content); }

  // The configuration that was last committed, by name.
  [[nodiscard]] const std::map<std::string, pb::ChannelConfig>& get_channels() const {
    return channels_;
  }

 private:
  control::MemoryStore store_;
  std::map<std::string, pb::ChannelConfig> channels_;
};

// Runs the production ControllerCore, and executes its effects in simulation.
class ControllerHost : public Process {
 public:
  using ResponseCallback = std::function<void(const AdminResponse&)>;

  ControllerHost(ProcessContext& context, const control::ControllerSettings& settings,
                 ConfigurationStore& store)
      : Process(context, settings.self), settings_(settings), store_(store) {}

  // `callback` never runs if the controller stops first.
  void send_request(control::ControlRequest request, ResponseCallback callback);
  [[nodiscard]] bool is_ready() const { return core_ && core_->is_ready(); }

 private:
  void handle_start() override;
  void handle_stop() override;
  void handle_peer_message(PeerMessage message, Thread /*thread*/) override {
    handle_input(std::move(message));
  }
  void handle_input(control::ControllerInput input);
  void schedule_tick();
  // Answers with the store's result, or with `timeout_result` if a message is lost.
  template <typename Request, typename Result>
  void call_store(Request request, Result timeout_result);

  control::ControllerSettings settings_;
  ConfigurationStore& store_;
  std::optional<control::ControllerCore> core_;
  std::map<RequestId, ResponseCallback> requests_;
  RequestId last_request_id_ = 0;
};

}  // namespace vmesh::sim
