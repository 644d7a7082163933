#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "delivery/admission/set_router.h"
#include "delivery/overload/overload_manager.h"
#include "delivery/relay/stream_table.h"
#include "delivery/serving/variant_reader.h"
#include "runtime/context.h"

namespace vmesh::delivery {

// Answers joins with a multivariant playlist that leads to a node with capacity, without a
// controller.
//
// The entry node asks candidates in turn. A candidate's reply both proves that it is alive and
// reserves bandwidth under its own bound, so no decision rests on a stale load report.
//
// The node that admits the viewer also reads the variants, since it is about to serve them. The
// entry node reads them too if the search or that node is slow, and leaves a node that then has
// none. Neither subscribes to anything.
class JoinRouter {
 public:
  // Answers a playlist request at this node.
  using LocalHandler = std::function<void(const ViewerRequest&, const pb::ChannelConfig&,
                                          MonotonicTime arrival_time)>;

  JoinRouter(Context& context, StreamTable& streams, OverloadManager& overload,
             VariantReader& variant_reader, LocalHandler serve_locally)
      : context_(context),
        streams_(streams),
        overload_(overload),
        variant_reader_(variant_reader),
        serve_locally_(std::move(serve_locally)) {}

  // Answers within 1 s.
  void handle_join(const ViewerRequest& request, const pb::ChannelConfig& config);
  // Redirects a playlist request to a node of another cabinet that confirms that it is not
  // draining, or else serves it locally. Returns false if the caller must serve it.
  [[nodiscard]] bool redirect_viewer(const ViewerRequest& request, const pb::ChannelConfig& config);
  // Answers another node's join or redirect.
  void handle_admit_request(const NodeId& source, const pb::ChannelConfig& config,
                            const pb::AdmitRequest& request);
  void handle_reply(const NodeId& source, const pb::AdmitReply& reply);
  void handle_variants(std::uint64_t token, const pb::VariantList& variants);
  void handle_heartbeat(const NodeId& source, MonotonicTime time, bool has_release);
  void remove_expired();

 private:
  using Bound = pb::AdmitRequest::Bound;
  struct Candidate {
    NodeId node_id;
    Bound bound = pb::AdmitRequest::BOUND_PACK;
    bool is_router = false;
    bool is_pending = false;  // The router has answered, and asks the members.
  };
  struct Join {
    ViewerRequest request;  // A playlist request ends in a redirect.
    ChannelId channel_id = 0;
    MonotonicTime start_time;
    std::unique_ptr<Timer> timer;
    std::deque<Candidate> candidates;
    std::optional<MonotonicTime> admit_request_time;  // Set until candidates.front() replies.
    // The least loaded node that has refused below BOUND_CAPACITY.
    NodeId spare_node_id;
    double spare_utilization = 0;
    std::optional<pb::AdmitReply> admission;  // From candidates.front().
    bool is_reading_variants = false;         // At this node.
    std::optional<pb::VariantList> variants;
    // Set while the variants of candidates.front() are awaited. They prove that it can serve.
    std::optional<MonotonicTime> variants_deadline;
  };
  // A count of joins that decays exponentially.
  struct JoinRate {
    double count = 0;
    MonotonicTime update_time;

    void advance_time(MonotonicTime now, Duration time_constant);
  };
  struct Refusal {
    Bound bound = pb::AdmitRequest::BOUND_PACK;  // The node refuses this and every lower bound.
    MonotonicTime expiry_time;
    double spare_utilization = 0;
  };

  // Returns the join's token.
  std::uint64_t add_join(const ViewerRequest& request, ChannelId channel_id);
  void advance_join(std::uint64_t token);
  [[nodiscard]] MonotonicTime get_reply_deadline(const Join& join) const;
  void schedule_timer(Join& join);
  void handle_timer(std::uint64_t token);
  void read_variants(std::uint64_t token, const pb::ChannelConfig& config);
  [[nodiscard]] pb::AdmitReply admit_viewer(const pb::ChannelConfig& config,
                                            pb::AdmitRequest request);
  [[nodiscard]] pb::AdmitReply admit_as_member(const pb::ChannelConfig& config,
                                               pb::AdmitRequest request);
  // Counts one join. Returns true if the channel is hot at this node.
  [[nodiscard]] bool count_join(ChannelId channel_id);
  [[nodiscard]] std::deque<Candidate> select_candidates(const pb::ChannelConfig& config,
                                                        const ViewerRequest& request);
  // Returns null unless the node has recently refused at the candidate's bound.
  [[nodiscard]] const Refusal* find_refusal(const Candidate& candidate) const;
  // Returns a cabinet whose heartbeats have just stopped, or an empty name.
  [[nodiscard]] std::string find_silent_cabinet() const;
  [[nodiscard]] const pb::NodeInfo* select_backup(const pb::ChannelConfig& config, const Join& join,
                                                  const pb::NodeInfo& target);
  // Answers the join once it has both an admission and the variants.
  void finish_join(std::uint64_t token);
  void send_playlist(const Join& join, const pb::ChannelConfig& config, const pb::NodeInfo& target);
  void send_redirect(const ViewerRequest& request, const pb::NodeInfo& target);
  // Sends the 503 no earlier than `send_time`.
  void refuse_join(const ViewerRequest& request, std::string_view code, std::string_view reason,
                   MonotonicTime send_time = kDistantPast);
  void send_due_refusals();

  Context& context_;
  StreamTable& streams_;
  OverloadManager& overload_;
  VariantReader& variant_reader_;
  LocalHandler serve_locally_;
  MonotonicTime active_time_ = kDistantPast;  // The last sweep before a drain.
  std::map<std::uint64_t, Join> joins_;       // By token.
  SetRouter set_router_{context_};
  std::map<ChannelId, JoinRate> join_rates_;
  std::map<ChannelId, JoinRate> member_joins_;            // Those that no audience meter shows yet.
  std::map<std::string, MonotonicTime> heartbeat_times_;  // The last of each cabinet.
  std::map<NodeId, Refusal> refusals_;
  std::multimap<MonotonicTime, ViewerResponse> held_refusals_;  // By the time to send them.
  Timer refusal_timer_{context_.get_timers(), [this] { send_due_refusals(); }};
};

}  // namespace vmesh::delivery
