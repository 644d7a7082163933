#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "delivery/admission/overload_controller.h"
#include "delivery/relay/stream_table.h"
#include "delivery/serving/playlist.h"
#include "runtime/context.h"

namespace vmesh::delivery {

// Answers joins with a multivariant playlist that leads to a node with capacity, without a
// controller.
//
// The entry node asks candidates in turn. A candidate's reply both proves that it is alive and
// reserves bandwidth under its own bound, so no decision rests on a stale load report.
//
// A read barrier of the source rendition runs beside that search. The response waits for it, since
// a stale live edge would name the playlists of an ended broadcast.
class JoinRouter {
 public:
  // Answers a playlist request at this node.
  using LocalHandler = std::function<void(const ViewerRequest&, const pb::ChannelConfig&,
                                          MonotonicTime arrival_time)>;

  JoinRouter(Context& context, StreamTable& streams, OverloadController& overload,
             LocalHandler serve_locally)
      : context_(context),
        streams_(streams),
        overload_(overload),
        serve_locally_(std::move(serve_locally)) {}

  // Answers within 1 s. Subscribes to the notices of every rendition.
  void handle_join(const ViewerRequest& request, const pb::ChannelConfig& config);
  // Redirects a playlist request to a node of another cabinet that confirms that it is not
  // draining, or else serves it locally. Returns false if the caller must serve it.
  [[nodiscard]] bool redirect_viewer(const ViewerRequest& request, const pb::ChannelConfig& config);
  void handle_reply(const NodeId& source, const pb::AdmitReply& reply);
  void handle_heartbeat(const NodeId& source, MonotonicTime time, bool has_release);
  // Continues the joins of `channel_id` that wait for its live edges.
  void handle_live_edge(ChannelId channel_id);
  void handle_tick();
  void remove_expired();

  [[nodiscard]] bool is_busy() const {
    return !joins_.empty() || !admitted_joins_.empty() || !held_refusals_.empty();
  }

 private:
  using Bound = pb::AdmitRequest::Bound;
  struct Candidate {
    NodeId node_id;
    Bound bound = pb::AdmitRequest::BOUND_PACK;
  };
  struct Join {
    ViewerRequest request;  // A playlist request ends in a redirect.
    ChannelId channel_id = 0;
    MonotonicTime start_time;
    ReadBarrier::Ticket ticket = 0;
    std::deque<Candidate> candidates;
    std::optional<MonotonicTime> admit_request_time;  // Set until candidates.front() replies.
    // The least loaded node that has refused below BOUND_CAPACITY.
    NodeId spare_node_id;
    double spare_utilization = 0;
  };
  struct AdmittedJoin {
    ViewerRequest request;
    MonotonicTime start_time;
    pb::NodeInfo target;
    pb::AdmitReply admission;
  };
  struct JoinRate {
    double count = 0;  // Decays exponentially.
    MonotonicTime update_time;
  };
  struct Refusal {
    Bound bound = pb::AdmitRequest::BOUND_PACK;  // The node refuses this and every lower bound.
    MonotonicTime expiry_time;
    double spare_utilization = 0;
  };

  [[nodiscard]] bool is_reply_overdue(const Join& join) const;
  void advance_join(std::uint64_t token);
  [[nodiscard]] bool has_live_edges(const pb::ChannelConfig& config);
  // Starts a barrier for each rendition that is not paused, and lacks the name of the newest
  // broadcast. Returns false if there is none.
  [[nodiscard]] bool request_new_names(const pb::ChannelConfig& config);
  [[nodiscard]] std::uint32_t get_broadcast_number(const pb::ChannelConfig& config);
  // Counts one join. Returns true if the channel is hot at this node.
  [[nodiscard]] bool count_join(ChannelId channel_id);
  [[nodiscard]] std::deque<Candidate> select_candidates(const pb::ChannelConfig& config,
                                                        const ViewerRequest& request);
  // Returns null unless the node has recently refused at the candidate's bound.
  [[nodiscard]] const Refusal* find_refusal(const Candidate& candidate) const;
  // Returns a cabinet whose heartbeats have just stopped, or an empty name.
  [[nodiscard]] std::string find_silent_cabinet() const;
  [[nodiscard]] const pb::NodeInfo* select_backup(const pb::ChannelConfig& config,
                                                  const ViewerRequest& request,
                                                  const pb::NodeInfo& target);
  // Returns default values before the first notice.
  [[nodiscard]] const pb::LiveEdge& get_live_edge(const pb::ChannelConfig& config,
                                                  LogNumber number);
  [[nodiscard]] const pb::LiveEdge& select_source_playlist(const pb::ChannelConfig& config,
                                                           bool is_rewind);
  [[nodiscard]] std::vector<Variant> list_variants(const pb::ChannelConfig& config,
                                                   std::size_t withdrawn_count, bool is_rewind);
  [[nodiscard]] pb::AdmitRequest create_admit_request(const pb::ChannelConfig& config,
                                                      std::uint64_t token, Bound bound);
  void accept_join(std::uint64_t token, const pb::ChannelConfig& config, const pb::NodeInfo& target,
                   const pb::AdmitReply& admission);
  // Answers the admitted joins whose names are confirmed, or whose timeout has passed.
  void answer_admitted_joins(ChannelId channel_id);
  void send_playlist(const AdmittedJoin& join, const pb::ChannelConfig& config);
  void send_redirect(const ViewerRequest& request, const pb::NodeInfo& target);
  // Sends the 503 no earlier than `send_time`.
  void refuse_join(const ViewerRequest& request, std::string_view code, std::string_view reason,
                   MonotonicTime send_time = kDistantPast);

  Context& context_;
  StreamTable& streams_;
  OverloadController& overload_;
  LocalHandler serve_locally_;
  MonotonicTime active_time_ = kDistantPast;  // The last tick at which the node was not draining.
  std::map<std::uint64_t, Join> joins_;       // By token.
  std::map<ChannelId, std::vector<std::uint64_t>> live_edge_waiters_;
  std::map<ChannelId, std::multimap<ReadBarrier::Ticket, AdmittedJoin>> admitted_joins_;
  std::size_t admitted_join_count_ = 0;
  std::map<ChannelId, JoinRate> join_rates_;
  std::map<std::string, MonotonicTime> heartbeat_times_;  // The last of each cabinet.
  std::map<NodeId, Refusal> refusals_;
  std::multimap<MonotonicTime, ViewerResponse> held_refusals_;  // By the time to send them.
};

}  // namespace vmesh::delivery
