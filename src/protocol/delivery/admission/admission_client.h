#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <unordered_map>
#include <vector>

#include "delivery/admission/peer_table.h"
#include "delivery/relay/token_bucket.h"

namespace vmesh::delivery {

// Sends the AdmitRequests of one viewer to one node after another, until a node admits it.
//
// A timeout starts the next attempt but abandons none, so a slow node still wins if it is first.
// Every attempt after the first draws on a budget that only admissions and time refill. A stressed
// fleet therefore spends fewer messages on a join than a healthy one.
class AdmissionClient {
 public:
  struct Attempt {
    NodeId node_id;
    pb::AdmitRequest request;  // The client sets its token, load and variants_timeout_ms.
    bool has_replied = false;
    bool has_refused = false;
  };
  // What the next attempt may be.
  enum class Allowance : std::uint8_t {
    kLocal,  // Only to this node.
    kLast,   // Without load limits, since no other could follow a refusal.
    kAny,
  };
  struct Search {
    ChannelId channel_id = 0;
    Duration timeout{};
    bool needs_variants = true;
    // Returns the next attempt, if there is one.
    std::function<std::optional<Attempt>(const pb::ChannelConfig&, const std::vector<Attempt>&,
                                         Allowance)>
        select_attempt;
    // Runs for the first reply to each attempt. May be empty.
    std::function<void(const Attempt&, const pb::AdmitReply&)> observe_reply;
    // Runs once. `admission` is null unless a node has admitted the viewer, and then has its
    // node_id. `has_timed_out` is true if a node that was asked has yet to decide.
    std::function<void(pb::AdmitReply* admission, bool has_timed_out)> finish;
  };

  AdmissionClient(Context& context, OverloadManager& overload, PeerTable& peers);

  [[nodiscard]] bool is_full() const;
  // May finish the search before it returns.
  void start_search(Search search);
  void handle_reply(const NodeId& source, pb::AdmitReply reply);
  // Asks the node for its load, which the PeerTable then has.
  void send_probe(const NodeId& node_id, ChannelId channel_id);

 private:
  struct State {
    Search search;
    MonotonicTime start_time;
    MonotonicTime attempt_time;  // Of the last one.
    std::vector<Attempt> attempts;
    std::unique_ptr<Timer> timer;
  };

  void advance_search(std::uint64_t search_id);
  [[nodiscard]] Allowance get_allowance(const State& state) const;
  void send_attempt(std::uint64_t search_id, State& state, Attempt attempt);
  void schedule_timeout(State& state);
  void handle_timeout(std::uint64_t search_id);
  void finish_search(std::uint64_t search_id, pb::AdmitReply* admission);

  Context& context_;
  OverloadManager& overload_;
  PeerTable& peers_;
  TokenBucket retries_;
  std::unordered_map<std::uint64_t, State> searches_;  // By the token of the first attempt.
};

[[nodiscard]] bool has_asked(const std::vector<AdmissionClient::Attempt>& attempts,
                             const NodeId& node_id);

void send_admit_reply(Context& context, const NodeId& destination, ChannelId channel_id,
                      pb::AdmitReply reply);

}  // namespace vmesh::delivery
