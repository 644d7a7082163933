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

  // Replaces the watch of the controller at `address`. `send_result` runs at the store.
  void start_watch(Address address, const control::StoreWatch& watch,
                   std::function<void(control::StoreWatchResult)> send_result);
  // Each affects the open watches. A stalled one delivers nothing more, and does not end.
  void end_watches();
  void stall_watches() { watches_.clear(); }
  void compact_history() { store_.compact_history(); }

  [[nodiscard]] const control::MemoryStore& get_content() const { return store_; }
  [[nodiscard]] std::optional<MonotonicTime> get_restore_time() const { return restore_time_; }
  void set_content(control::MemoryStore content, MonotonicTime now) {
    end_watches();
    store_ = std::move(content);
    restore_time_ = now;
  }

  // The configuration that was last committed, by name.
  [[nodiscard]] const std::map<std::string, pb::ChannelConfig>& get_channels() const {
    return channels_;
  }

 private:
  struct Watch {
    control::StoreWatch request;
    std::function<void(control::StoreWatchResult)> send_result;
  };

  control::MemoryStore store_;
  std::map<Address, Watch> watches_;
  std::map<std::string, pb::ChannelConfig> channels_;
  std::optional<MonotonicTime> restore_time_;  // Of the last set_content.
};

// Runs the production ControllerCore, and executes its effects in simulation.
class ControllerHost : public Process {
 public:
  using ResponseCallback = std::function<void(const AdminResponse&)>;
  // Returns the status, or 0 for no response. Runs at kStoreAddress, which is outside the cabinets.
  using WebhookReceiver = std::function<int(const events::WebhookRequest&)>;

  ControllerHost(ProcessContext& context, const control::ControllerSettings& settings,
                 ConfigurationStore& store)
      : Process(context, settings.self), settings_(settings), store_(store) {}

  // `callback` never runs if the controller stops first.
  void send_request(control::ControlRequest request, ResponseCallback callback);
  [[nodiscard]] bool is_ready() const { return core_ && core_->is_ready(); }
  void set_webhook_receiver(WebhookReceiver receiver) { receive_webhook_ = std::move(receiver); }

 private:
  void handle_start() override;
  void handle_stop() override;
  void handle_peer_message(PeerMessage message, Thread /*thread*/) override {
    handle_input(std::move(message));
  }
  void handle_input(control::ControllerInput input);
  void schedule_tick();
  void call_webhook(events::WebhookRequest request);
  // Answers with the store's result, or with `timeout_result` if a message is lost.
  template <typename Request, typename Result>
  void call_store(Request request, Result timeout_result);
  // The results arrive in order, so after a lost one the watch is silent.
  void start_watch(const control::StoreWatch& watch);
  void receive_watch_result(std::uint64_t index, control::StoreWatchResult result);

  control::ControllerSettings settings_;
  ConfigurationStore& store_;
  std::optional<control::ControllerCore> core_;
  std::map<RequestId, ResponseCallback> requests_;
  RequestId last_request_id_ = 0;
  WebhookReceiver receive_webhook_;
  std::uint64_t watch_number_ = 0;  // Rises when a watch is replaced.
  std::uint64_t next_result_index_ = 0;
  std::map<std::uint64_t, control::StoreWatchResult> early_results_;  // By index.
};

}  // namespace vmesh::sim
