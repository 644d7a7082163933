#pragma once

#include <optional>
#include <vector>

#include "log/reconciler.h"

namespace vmesh::log {

// One replica's decision whether a broadcast may start. Unless a log core is overloaded, it asks
// the candidates of the lowest rendition in turn to reserve its cores, since that rendition is
// never shed.
class BroadcastAdmission {
 public:
  enum class Decision : std::uint8_t { kPending, kAdmitted, kRefused };

  static constexpr Duration kAdmissionLifetime = 2s;

  BroadcastAdmission(Context& context, const ReplicaLogs& logs) : context_(context), logs_(logs) {}

  // `message` has a lease request. Its repetitions advance a pending decision.
  [[nodiscard]] Decision handle_request(const NodeId& source, const pb::Message& message,
                                        const pb::ChannelConfig& config);
  // Returns the last pending request, which the caller must handle again.
  [[nodiscard]] std::optional<std::pair<NodeId, pb::Message>> handle_reply(
      const NodeId& candidate, const pb::ReservationReply& reply);

 private:
  struct Round {
    std::vector<NodeId> candidates;  // In the order in which the broadcast wakes them.
    MonotonicTime end_time;
    std::size_t asked_count = 0;
    MonotonicTime reply_deadline = kDistantPast;  // Of the last one asked.
    bool has_refusal = false;
    Decision decision = Decision::kPending;
    std::optional<std::pair<NodeId, pb::Message>> request;
  };

  void ask_next_candidate(std::uint32_t fps);
  void decide(Decision decision);

  Context& context_;
  const ReplicaLogs& logs_;
  std::optional<Round> round_;
};

}  // namespace vmesh::log
