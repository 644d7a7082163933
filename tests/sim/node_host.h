#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "delivery/access/access_gate.h"
#include "node/delivery_core.h"
#include "node/log_core.h"
#include "sim/disk.h"
#include "sim/process.h"

namespace vmesh::sim {

inline constexpr std::int64_t kStartUnixTimeMs = 1'800'000'000'000;

class NodeHost;

// Sees what happens inside the nodes.
class NodeObserver {
 public:
  virtual ~NodeObserver() = default;
  // Called before the host executes `effect`.
  virtual void observe_effect(NodeHost& node, const Effect& effect) = 0;
  virtual void observe_durable_entry(NodeHost& node, const std::string& entry) = 0;
};

// Each field counts the overlapping faults of one kind.
struct EncoderFaults {
  int hung_count = 0;
  int slow_count = 0;
  int failing_count = 0;
};

// One native ingest connection.
struct IngestConnection {
  ConnectionId id = 0;
  std::shared_ptr<Stream> to_node;
  std::shared_ptr<Stream> to_client;
  std::function<void(std::uint8_t type, const std::string& body)> handle_message;
  Task handle_close;
  bool was_accepted = false;
};

// Runs the production LogCore and DeliveryCore as two threads, and executes their effects in
// simulation. Each learns of the other's batches after a random delay, or at its next input.
class NodeHost : public Process {
 public:
  using ResponseCallback = std::function<void(const ViewerResponse&)>;

  NodeHost(ProcessContext& context, const Settings& settings, NodeObserver& observer);

  // The client's side of the network. `callback` never runs if the request or response is lost.
  // With a token in `credentials`, the URLs of the response have its session. Tokens are verified
  // at the Unix time 0. `on_progress` runs for each early byte of a late response.
  void send_viewer_request(ViewerRequest request, ResponseCallback callback,
                           std::optional<delivery::ViewerCredentials> credentials = {},
                           Task on_progress = {});
  // These cost what a TCP connection does. `on_open` never runs if a packet is lost.
  void open_viewer_connection(Task on_open);
  void close_viewer_connection();
  [[nodiscard]] std::shared_ptr<IngestConnection> open_ingest();
  void send_ingest(const std::shared_ptr<IngestConnection>& connection, std::uint8_t type,
                   std::string body);
  void close_ingest(const std::shared_ptr<IngestConnection>& connection);

  // Adds to the egress that the node measures.
  void add_viewer_bytes(std::uint64_t byte_count) { viewer_byte_count_ += byte_count; }
  // Counts a connection that requests its first segment.
  void add_viewer_connections(int count) { viewer_connection_count_ += count; }
  void add_viewer_start() { ++viewer_start_count_; }

  // Returns the report of a stopped node as an empty one.
  [[nodiscard]] pb::NodeReport create_report() const;
  [[nodiscard]] bool is_ready() const { return core_ && core_->is_ready(); }
  [[nodiscard]] bool passes_readiness_probe() const {
    return core_ && !core_->find_readiness_error();
  }
  // As SIGTERM. The caller stops the process once can_exit.
  void request_stop() {
    deliver([this] { handle_input(StopRequest{}); });
  }
  [[nodiscard]] bool can_exit() const { return !core_ || core_->can_exit(); }
  [[nodiscard]] Disk& get_disk() { return disk_; }
  [[nodiscard]] EncoderFaults& get_encoder_faults() { return encoder_faults_; }

 private:
  struct RunningEncoder {
    std::unique_ptr<codec::Encoder> encoder;
    Duration frame_cost{};
    std::deque<std::pair<codec::EncoderJob, bool>> jobs;  // The flag marks the last of a batch.
    EncoderFinished result;                               // Not reported yet.
    MonotonicTime result_start_time;
  };

  struct ViewerCall {
    ViewerRequest request;
    ResponseCallback callback;
    delivery::ViewerCredentials credentials;
    bool has_token = false;
  };

  void handle_start() override;
  void handle_stop() override;
  void handle_peer_message(PeerMessage message, Thread thread) override;
  void handle_input(Input input);
  void handle_requests();
  void execute_log_effects(std::vector<Effect> effects);
  void handle_delivery_input(Input input);
  void handle_updates();
  void schedule_progress(RequestId request_id, bool is_first, Task on_progress);
  void submit_call(ViewerCall call);
  void answer_call(ViewerCall call, ViewerResponse response);
  void execute_delivery_effects(std::vector<Effect> effects);
  // Appends to `mailbox`. If the batch is urgent, `thread` soon runs `on_wakeup`.
  template <typename Message>
  void post_batch(node::CoreBatch<Message> batch, std::vector<Message>& mailbox, Thread thread,
                  Task on_wakeup);
  void schedule_tick(Thread thread, MonotonicTime time);
  void sample_resources(Thread thread);
  void schedule_encoder_job(EncoderId encoder_id);
  void finish_encoder_job(EncoderId encoder_id, Duration run_time);

  using Process::execute;
  void execute(const StartEncoder& effect);
  void execute(RunEncoder& effect);
  void execute(SendIngest& effect);
  void execute(const CloseIngest& effect);
  void execute(const PauseIngest& effect);
  void execute(ViewerResponse& response);

  Settings settings_;
  NodeObserver& observer_;
  Disk disk_;
  EncoderFaults encoder_faults_;
  std::optional<node::LogCore> core_;
  std::optional<node::DeliveryCore> delivery_core_;
  std::vector<node::LogUpdate> updates_;
  std::vector<node::DeliveryRequest> requests_;
  std::map<Thread, MonotonicTime> tick_times_;  // Local times of the scheduled ticks.
  std::map<EncoderId, RunningEncoder> encoders_;
  std::map<ConnectionId, std::shared_ptr<IngestConnection>> connections_;
  delivery::AccessGate access_gate_;
  std::map<RequestId, ViewerCall> viewer_requests_;
  ViewerOrderSampler viewer_orders_;
  std::uint64_t last_id_ = 0;
  std::uint64_t viewer_byte_count_ = 0;
  std::uint64_t viewer_start_count_ = 0;
  std::uint64_t dropped_syn_count_ = 0;
  std::int64_t viewer_connection_count_ = 0;
};

}  // namespace vmesh::sim
