#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/parts.h"
#include "delivery/relay/relay_tree.h"
#include "runtime/context.h"

namespace vmesh::delivery {

// One rendition's subscriptions to its sources, and the health of each.
//
// Every subscribed source sends notices, and at most one pushes segments. A source is unhealthy if
// it leaves a renewal unanswered, reports no path to a replica, or lags behind another source's
// notice. The push then moves to the next source.
//
// The relay that an edge asks to push may name a feeder, which then pushes in its stead. An edge
// whose feeder fails declines feeders for a while, and the relay pushes again.
class Upstream {
 public:
  struct Link {
    Source source;
    std::uint64_t token = 0;  // Identifies the link in requests and replies.
    bool subscribed = false;
    bool push_requested = false;
    bool accepts_feeder = false;  // As of request_time.
    NodeId feeder_id;             // From the last notice.
    bool connected = true;
    std::optional<MediaId> first_push_id;
    LogIndex next_log_index = 0;
    MonotonicTime request_time = kDistantPast;
    std::uint32_t audience = 0;                      // As of request_time.
    MonotonicTime announcement_time = kDistantPast;  // Of the last notice that was no reply.
    MonotonicTime unhealthy_time = kDistantPast;     // Last time at which the link was unhealthy.
    std::optional<MonotonicTime> unanswered_since;
    std::optional<MonotonicTime> lagging_since;
  };

  Upstream(Context& context, LogId log_id) : context_(context), log_id_(log_id) {}

  // Keeps the links whose source stays, and cancels the others. Invalidates pointers to links.
  void set_route(const Route& route);
  // Records that this node's live edge advanced, from any source.
  void set_next_log_index(LogIndex next_log_index);
  // Sets the audience that later push subscriptions report.
  void set_audience(std::uint32_t audience) { audience_ = audience; }
  // An edge without viewers declines feeders. The relay then also reassigns its leaves.
  void set_has_viewers(bool has_viewers) { has_viewers_ = has_viewers; }
  // Requires that find_link(notice.token()) is not null.
  void handle_notice(const pb::Notice& notice);
  // Sends the subscription requests that are due. `push` asks one source for segments.
  // Invalidates pointers to links.
  void update_subscriptions(bool push);
  // Renews the subscription early, so that a dead source is detected within the reply timeout.
  void probe_link(std::uint64_t token);
  void send_request(const Link& link, pb::DeliveryMessage request);

  [[nodiscard]] const Link* find_link(std::uint64_t token) const;
  [[nodiscard]] const std::vector<Link>& get_links() const { return links_; }
  // Returns every link, best first.
  [[nodiscard]] std::vector<const Link*> rank_links() const;
  [[nodiscard]] bool is_healthy(const Link& link) const;
  [[nodiscard]] static bool will_push(const Link& link, MediaId media_id);
  // True if a subscribed source is responsive.
  [[nodiscard]] bool is_connected() const;
  // True if no regular source was responsive at the last update.
  [[nodiscard]] bool is_using_fallback() const { return using_fallback_; }
  [[nodiscard]] bool has_feeder() const {
    return !links_.empty() && links_.front().source.role == Source::Role::kFeeder;
  }
  [[nodiscard]] LogIndex get_next_log_index() const { return next_log_index_; }
  // The factor by which to lengthen retry timers: 1 unless the link estimate of every regular
  // source is slow. Retries and fallbacks would then only add to the load.
  [[nodiscard]] int get_backoff_factor() const { return backoff_factor_; }

 private:
  [[nodiscard]] bool has_failed(const Link& feeder) const;
  [[nodiscard]] bool is_responsive(const Link& link) const;
  [[nodiscard]] bool is_enabled(const Link& link) const;
  [[nodiscard]] int compute_penalty(const Link& link) const;
  [[nodiscard]] Link* find_mutable_link(std::uint64_t token);
  [[nodiscard]] Duration get_renewal_interval(const Link& link) const;
  [[nodiscard]] bool accepts_feeder(const Link& link) const;
  // Returns the link that should push or name a feeder. Null if no link is enabled.
  [[nodiscard]] const Link* select_push_link() const;
  void update_feeder(bool push);
  void send_subscribe(Link& link, bool push);
  void cancel_subscription(Link& link);

  Context& context_;
  LogId log_id_;
  Tier tier_ = pb::DeliveryMessage::TIER_EDGE;
  std::vector<Link> links_;  // A feeder is first.
  MonotonicTime feeder_failure_time_ = kDistantPast;
  LogIndex next_log_index_ = 0;
  std::uint32_t audience_ = 0;
  int backoff_factor_ = 1;
  bool has_viewers_ = true;
  bool using_fallback_ = false;
};

}  // namespace vmesh::delivery
