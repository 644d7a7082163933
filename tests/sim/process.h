#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "delivery/access/session.h"
#include "runtime/inputs.h"
#include "sim/environment.h"
#include "sim/network.h"
#include "sim/peer_links.h"

namespace vmesh::sim {

class Process;

// What the processes of one cluster share.
struct ProcessContext {
  Environment& environment;
  const Scenario& scenario;
  Network& network;
  std::map<NodeId, Process*> processes;
  std::map<std::string_view, std::uint64_t> event_counts;
  std::function<void(Process&, const Event&)> observe_event;  // May be empty.
  // Sees each process that has stopped itself with unsupported_protocol_level. If it is empty, that
  // error ends the run.
  std::function<void(Process&)> observe_exit;
  // Sees each peer message and its size, at the sender. May be empty.
  std::function<void(const Process& source, const Process& destination, const pb::Message&,
                     std::size_t)>
      observe_message;
  // Sees each event that needs the main thread of a process, with its cause. May be empty.
  std::function<void(const Process&, std::string_view)> observe_activity;
  // Returns the session of a viewer of a channel that brings no credentials. May be empty.
  std::function<delivery::Session(const std::string&)> create_session;
  // Messages of these kinds (see get_message_kind) are lost. Each entry is one fault.
  std::multiset<int> dropped_message_kinds;
};

// Returns the field number of a pb::LogMessage's body, or the negated one of any other message.
[[nodiscard]] inline int get_message_kind(const pb::Message& message) {
  return message.has_log() ? static_cast<int>(message.log().body_case()) : -message.body_case();
}

// A thread of a process, with its own port and links. A controller has only the first.
enum class Thread : std::uint8_t { kMain, kDelivery };

// A node or a controller: its lifecycle, its clock and its peer messages.
class Process {
 public:
  Process(ProcessContext& context, pb::NodeInfo info);
  virtual ~Process() = default;
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  [[nodiscard]] const pb::NodeInfo& get_info() const { return info_; }
  [[nodiscard]] const NodeId& get_id() const { return info_.id(); }
  [[nodiscard]] Address get_address() const { return address_; }
  [[nodiscard]] bool is_running() const { return stop_count_ == 0; }
  [[nodiscard]] bool is_paused() const {
    return threads_.front().pause_count > 0;
  }  // The main one.

  // A new process is stopped. Calls nest: it runs again after as many start calls as stop calls.
  void start();
  void stop();
  // Calls nest. Inputs wait while the process is paused, and its clock continues.
  void pause();
  void resume();
  void pause(Thread thread) { ++get_state(thread).pause_count; }
  void resume(Thread thread);
  void set_clock_rate(double clock_rate);
  // Installs another program, which runs from the next start.
  void set_max_protocol_level(std::uint32_t level) { info_.set_max_protocol_level(level); }
  // One operation is an input or a sent message. The count includes earlier runs.
  [[nodiscard]] std::uint64_t get_operation_count() const { return operation_count_; }
  // Like a control group: the process pauses for a `period` whenever it has used up that period's
  // share of `operations_per_second`. A rate of 0 ends the limit.
  void set_cpu_quota(double operations_per_second, Duration period);
  // Each thread then waits for its share of `pool` after every turn. Packets count as operations.
  void attach_cpu_pool(CpuPool& pool) { cpu_pool_ = &pool; }
  // Includes earlier runs.
  [[nodiscard]] link::LinkStatistics get_link_statistics(Thread thread) const;

 protected:
  [[nodiscard]] ProcessContext& get_context() const { return context_; }
  [[nodiscard]] Environment& get_environment() const { return context_.environment; }
  [[nodiscard]] MonotonicTime get_local_time() const;
  [[nodiscard]] Duration to_real_duration(Duration local_duration) const;

  // Returns a task that runs `task` once `thread` is not paused, unless the process has stopped.
  [[nodiscard]] Task bind_to_run(Task task, Thread thread = Thread::kMain);
  // Runs `task` once `thread` is not paused. Drops it if the process is stopped.
  void deliver(Task task, Thread thread = Thread::kMain);

  [[nodiscard]] LinkEstimate get_link(const NodeId& peer, Thread thread = Thread::kMain) const;

  void count_operation(Thread thread = Thread::kMain);
  // Counts operations for the CpuPool alone.
  void add_cpu_work(Thread thread, std::size_t operation_count = 1);
  void report_activity(std::string_view cause, Thread thread = Thread::kMain) const {
    if (context_.observe_activity && thread == Thread::kMain)
      context_.observe_activity(*this, cause);
  }
  // The message goes to the same thread of its destination.
  void execute(SendMessage& effect, Thread thread = Thread::kMain);
  void execute(const Event& event);

 private:
  struct ThreadState {
    int pause_count = 0;
    std::vector<Task> deferred_tasks;
    std::optional<PeerLinks> links;                   // Empty while stopped.
    MonotonicTime flush_time = MonotonicTime::max();  // Of the scheduled flush_links.
    // Replaces the links' estimates on a network that carries none.
    std::map<NodeId, MonotonicTime> receive_times;
    link::LinkStatistics earlier_statistics;
    std::size_t unpaid_operation_count = 0;  // Of the current turn, if the CpuPool has a limit.
  };

  virtual void handle_start() = 0;
  virtual void handle_stop() = 0;
  virtual void handle_peer_message(PeerMessage message, Thread thread) = 0;

  [[nodiscard]] ThreadState& get_state(Thread thread) {
    return threads_.at(static_cast<std::size_t>(thread));
  }
  // Runs `task`, and stops the process if its core refuses the cluster's protocol level.
  template <typename Function>
  void run_task(const Function& task);
  [[nodiscard]] Task create_delivery(Process& peer, pb::Message message, Thread thread);
  void receive_packet(Process& source, const std::string& packet, Thread thread);
  void handle_packet(Process& source, const std::string& packet, MonotonicTime arrival_time,
                     Thread thread);
  void handle_message(const link::Inbox<NodeId>::Message& message, Thread thread);
  void flush_links(Thread thread);
  void wait_for_cpu_quota();
  void wait_for_cpu_pool(Thread thread);

  ProcessContext& context_;
  pb::NodeInfo info_;
  Address address_;
  int stop_count_ = 1;
  std::uint64_t run_number_ = 0;
  std::array<ThreadState, 2> threads_;
  std::map<Address, Process*> peers_;
  std::uint64_t operation_count_ = 0;
  Duration operation_cost_{};
  Duration quota_period_{};
  MonotonicTime quota_time_;  // The real time up to which the quota is used up.
  CpuPool* cpu_pool_ = nullptr;
  bool is_throttled_ = false;
  double clock_rate_ = 1;
  MonotonicTime real_origin_;
  MonotonicTime local_origin_;  // The local time at real_origin_.
};

}  // namespace vmesh::sim
