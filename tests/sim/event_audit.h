#pragma once

#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "sim/cluster.h"
#include "sim/history.h"

namespace vmesh::sim {

// A backend that polls the events, and has a reliable webhook and a failing one. Checks P32 for
// each of the three.
class EventAudit {
 public:
  EventAudit(Cluster& cluster, const History& history, std::uint64_t seed)
      : cluster_(cluster),
        environment_(cluster.get_environment()),
        history_(history),
        random_(seed) {}

  // Call before the channels are created.
  void start_consumers();
  // Requires a cluster without faults so far, whose sessions began at least 2 s ago.
  void check_prompt_starts() const;
  // Requires a cluster whose faults so far were too short to be a problem.
  void check_no_degradation() const;
  // Requires a cluster in full service. No channel may stay degraded.
  void check_recovery();
  // Call once no broadcaster is active. Ends the webhook's failures. Every consumer must come to
  // have every start and end.
  void check_completeness();

 private:
  struct SessionEvents {
    bool has_start = false;
    // Set at its end: the number of frames that the broadcaster had sent by then.
    std::optional<std::size_t> sent_count;
  };
  struct ChannelState {
    std::optional<std::uint64_t> open_session_id;
    bool is_degraded = false;
    bool has_gap = false;  // An event has said so.
  };
  struct Consumer {
    const char* name = "";
    std::map<std::string, nlohmann::json> events;  // By id.
    std::map<std::uint64_t, SessionEvents> sessions;
    std::map<std::string, ChannelState> channels;
    bool knows_of_restore = false;  // The API has told it.
  };

  [[nodiscard]] int receive_webhook(const events::WebhookRequest& request);
  void poll_events();
  void poll_webhooks();
  void record_event(Consumer& consumer, const nlohmann::json& event);
  void check_order(const Consumer& consumer, const nlohmann::json& event,
                   ChannelState& channel) const;
  [[nodiscard]] std::string find_missing_event(const Consumer& consumer) const;
  // True if faults have destroyed records from which the channel's events follow.
  [[nodiscard]] bool has_lost_records(const std::string& channel) const;

  Cluster& cluster_;
  Environment& environment_;
  const History& history_;
  Random random_;
  Consumer poller_{"poller"};
  std::array<Consumer, 2> webhooks_{{{"reliable"}, {"failing"}}};  // Each name is also the URL.
  std::string cursor_;
  bool have_sessions_ended_ = false;
};

}  // namespace vmesh::sim
