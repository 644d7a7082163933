#pragma once

#include <deque>

#include "connection.h"
#include "context.h"
#include "session.h"

namespace vmesh::bench {

// Publishes one broadcast over the native ingest protocol, on schedule whatever the node does.
// Resumes at a node in another zone after a failure. If the cluster closed the session during
// an outage, continues with a new session.
class Broadcaster : private Connection::Listener {
 public:
  // Appends its sessions to `sessions`.
  Broadcaster(const Context& context, const ChannelPlan& channel, const BroadcastPlan& broadcast,
              std::deque<Session>& sessions);

  void apply_fault(const ClientFaultPlan& fault);
  // Records the session, unless it is over already.
  void finish_session(std::string_view outcome);

 private:
  enum class State : std::uint8_t { kDisconnected, kAwaitingReady, kSending, kAwaitingEnd };

  void start_session(const ChannelPlan& channel, const BroadcastPlan& broadcast);
  // Starts another session after `delay`, which lasts until the scheduled end of this one.
  void restart_session(Seconds delay);
  void handle_timer();
  void connect();
  void disconnect(std::string_view cause, Seconds retry_time);
  void send_due_frames();
  [[nodiscard]] std::string encode_frame(std::uint64_t frame_index) const;
  void handle_data(std::string_view data) override;
  void handle_close() override;
  void handle_message(int type, std::string_view body);
  void handle_ready(std::uint64_t next_frame_index);
  void handle_acknowledgement(std::uint64_t next_frame_index);
  void handle_error(std::string_view body);
  void record_event(std::string_view event, nlohmann::json fields);

  const Context& context_;
  std::deque<Session>& sessions_;
  Session* session_ = nullptr;
  Connection connection_;
  Timer timer_;
  State state_ = State::kDisconnected;
  std::string host_;
  std::string received_;
  std::uint64_t attempt_ = 0;
  std::uint64_t next_frame_index_ = 0;
  std::uint64_t acknowledged_count_ = 0;
  std::vector<std::int64_t> acknowledgement_delays_ms_;  // The worst of each GOP.
  Seconds hello_time_ = 0;
  Seconds receive_time_ = 0;
  ClientFaultPlan delay_fault_;
};

}  // namespace vmesh::bench
