#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "control/controller_context.h"
#include "events/event_store.h"

namespace vmesh::events {

// A webhook reads no further events while it has this many that the receiver has not accepted.
inline constexpr std::size_t kMaxPendingEventCount = 4096;

// Returns the stored progress of `webhook`, or its initial one, as it applies in `era`.
[[nodiscard]] pb::WebhookProgress get_progress(const EventStore& store, control::StoreEra era,
                                               const pb::Webhook& webhook);

// Delivers the store's events to one webhook: in order within a channel, and several channels at
// once. An event that fails delays only its own channel.
class WebhookQueue {
 public:
  WebhookQueue(control::ControllerContext& context, const EventStore& store, pb::Webhook webhook,
               pb::WebhookProgress progress);

  // Reads new events, and starts the requests that are due.
  void send_requests();
  // Returns false if `result` is of another queue's request.
  bool handle_result(const WebhookResult& result);
  [[nodiscard]] pb::WebhookProgress create_progress() const;

 private:
  struct PendingEvent {
    Offset offset = 0;
    std::string id;
    std::string body;
  };
  struct Channel {
    std::deque<PendingEvent> events;
    int failure_count = 0;  // Of the first event.
  };

  void read_events();
  void add_event(Offset offset);
  void handle_success(const std::string& name);
  void handle_failure(const std::string& name, const WebhookResult& result);
  void report_event(const char* name, Severity severity, const std::string& detail) const;

  control::ControllerContext& context_;
  const EventStore& store_;
  const pb::Webhook webhook_;
  pb::WebhookProgress progress_;  // Without pending_offsets.
  std::set<Offset> pending_offsets_;
  std::map<std::string, Channel> channels_;  // Each is in one of the next two.
  std::multimap<MonotonicTime, std::string> schedule_;
  std::map<RequestId, std::string> requests_;
  int concurrency_;
  int consecutive_failure_count_ = 0;
  int failing_channel_count_ = 0;
  MonotonicTime resume_time_ = kDistantPast;  // No request starts earlier.
  Throttle retry_throttle_;
  Throttle warning_throttle_;
  Throttle expiry_throttle_;
};

}  // namespace vmesh::events
