#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/parts.h"
#include "delivery/relay/log_mask.h"
#include "delivery/relay/relay_tree.h"
#include "delivery/relay/retry_budget.h"
#include "delivery/relay/update_timer.h"
#include "runtime/context.h"

namespace vmesh::delivery {

// One channel's subscriptions to its sources, and the health of each.
//
// Every enabled source sends notices, and one pushes segments. A source is unresponsive if it
// leaves a request unanswered, is busy, or reports no path to a quorum. It is also unhealthy if it
// lags behind another source's notice. The pushes then move to the next source. So do the pushes
// and barriers of a source on a slow host, whose timeouts are too long for it to be unhealthy.
//
// The relay that an edge asks to push may name a feeder, which then pushes in its stead. An edge
// whose feeder fails declines feeders for a while, and the relay pushes again.
class Upstream {
 public:
  struct Demand {
    LogMask notice_mask = 0;
    LogMask push_mask = 0;
    bool accepts_feeder = false;
    bool operator==(const Demand&) const = default;
  };
  // What a source has reported of one rendition.
  struct Progress {
    LogIndex next_log_index = 0;
    std::optional<MediaId> first_push_id;
    std::optional<MonotonicTime> lagging_since;
    std::uint32_t sent_audience = 0;
  };
  struct Link {
    Source source;
    std::uint64_t token = 0;         // Identifies the link in requests and replies.
    std::vector<Progress> progress;  // By log number.
    std::uint64_t request_count = 0;
    Demand demand;
    Demand sent_demand;
    NodeId feeder_id;  // From the last notice.
    bool connected = true;
    bool is_probe_requested = false;
    // The next three are as of the last select_sources.
    bool is_enabled = false;
    bool is_silent = false;
    bool is_healthy = true;
    MonotonicTime request_time = kDistantPast;       // Of the last Subscribe.
    MonotonicTime probe_time = kDistantPast;         // Of the last one that needed a reply.
    MonotonicTime announcement_time = kDistantPast;  // Of the last notice that was no reply.
    MonotonicTime unhealthy_time = kDistantPast;     // Last time at which the link was unhealthy.
    MonotonicTime slow_time = kDistantPast;          // Last time at which its host was slow.
    std::optional<MonotonicTime> unanswered_since;
    std::optional<MonotonicTime> unresponsive_since;
    std::optional<MonotonicTime> retry_time;  // Set from a Busy until the next reply.
  };

  Upstream(Context& context, UpdateTimer& timer, RetryBudget& budget, ChannelId channel_id,
           LogNumber log_count);

  // Keeps the links whose source stays, and cancels the others. Invalidates pointers to links.
  void set_route(const Route& route);
  // Only an edge with viewers accepts a feeder. Returns false if nothing changes.
  bool set_demand(const Demand& demand);
  // Sets the audience that later requests report. Returns true if one may be due sooner.
  bool set_audience(LogNumber number, std::uint32_t audience);
  // Records that this node's live edge has changed, by any source. 0 if it was dropped.
  void set_next_log_index(LogNumber number, LogIndex next_log_index);

  // Each requires that find_link returns a link for the token.
  void handle_notice(const pb::Notice& notice);
  void handle_barrier_reply(const pb::BarrierReply& reply);
  void handle_busy(const pb::Busy& busy);

  // The first step of an update: rates the sources, and divides the demand among them. Returns true
  // if it has enabled a source. Invalidates pointers to links.
  bool select_sources();
  // Asks for a reply, so that a dead source is detected within the reply timeout.
  void probe_link(std::uint64_t token);
  // Adds the subscription to `request`, and the states of request.mask() that it lacks.
  void send_barrier(const Link& link, pb::BarrierRequest request);
  void send_request(const Link& link, LogNumber number, pb::DeliveryMessage request);
  // The last step of an update.
  void send_due_subscriptions();

  [[nodiscard]] const Link* find_link(std::uint64_t token) const;
  [[nodiscard]] const std::vector<Link>& get_links() const { return links_; }
  // Returns the enabled links and those for fetches only, best first.
  [[nodiscard]] std::vector<const Link*> rank_links() const;
  [[nodiscard]] static bool will_push(const Link& link, LogNumber number, MediaId media_id);
  [[nodiscard]] const pb::Membership& get_membership() const { return membership_; }
  [[nodiscard]] int get_depth() const { return depth_; }
  // False if a subscriber would gain from another source, since no barrier can succeed here.
  [[nodiscard]] bool is_connected() const { return is_connected_; }
  [[nodiscard]] bool has_feeder() const {
    return !links_.empty() && links_.front().source.role == Source::Role::kFeeder;
  }
  // The factor by which to lengthen retry timers: 1 unless the link estimate of every regular
  // source is slow. Retries would then only add to the load.
  [[nodiscard]] int get_backoff_factor() const { return backoff_factor_; }

  // The delay that a shortage of CPU time or a shared queue adds on the way to every regular
  // source.
  [[nodiscard]] Duration get_load_delay() const { return load_delay_; }
  // For how much longer a notice or a segment may then be late before anything is asked again.
  [[nodiscard]] Duration get_load_allowance() const;

 private:
  struct Rendition {
    LogIndex next_log_index = 0;
    std::uint32_t audience = 0;
  };

  [[nodiscard]] Link create_link(Source source, std::uint64_t token) const;
  [[nodiscard]] Link& get_link(std::uint64_t token);
  void record_progress(Link& link, const pb::RenditionNotice& notice);
  void update_backoff();
  void update_health(Link& link);
  [[nodiscard]] bool is_lagging(const Link& link);
  // True if the source's host has recently had far longer queues than this node.
  [[nodiscard]] bool is_slow(const Link& link) const;
  // True if `link` has been unresponsive for `duration`.
  [[nodiscard]] bool has_failed(const Link& link, Duration duration);
  bool enable_links();
  void update_connected();
  [[nodiscard]] int compute_penalty(const Link& link) const;
  // Returns the link that should push or name a feeder. Null if no link is enabled.
  const Link* select_push_link();
  void update_feeder(const NodeId& feeder_id);
  [[nodiscard]] bool is_probe_due(const Link& link);
  [[nodiscard]] bool is_renewal_due(const Link& link);
  void fill_subscription(Link& link, bool needs_reply, pb::Subscribe& request);
  // Cancels the subscription, and forgets the health.
  void disable_link(Link& link);

  Context& context_;
  UpdateTimer& timer_;
  RetryBudget& budget_;
  ChannelId channel_id_;
  Tier tier_ = pb::DeliveryMessage::TIER_EDGE;
  int depth_ = 0;
  pb::Membership membership_;
  std::vector<Link> links_;            // A feeder is first.
  std::vector<Rendition> renditions_;  // By log number.
  Demand demand_;
  std::uint64_t push_token_ = 0;
  MonotonicTime feeder_failure_time_ = kDistantPast;
  int backoff_factor_ = 1;
  Duration load_delay_{};
  bool is_connected_ = true;
};

}  // namespace vmesh::delivery
