#pragma once

#include <functional>
#include <list>
#include <map>
#include <vector>

#include "delivery/relay/read_barrier.h"
#include "delivery/relay/stream.h"
#include "delivery/relay/subscriber_table.h"
#include "delivery/relay/update_timer.h"
#include "delivery/relay/upstream.h"

namespace vmesh::delivery {

// A node's position in one channel's tree: the subscription and the barrier that its renditions
// share, and the requests of nodes further down.
//
// Inputs only change state, and call `request_update`. The owner then runs update once, which sends
// one message per peer for all of them.
class ChannelRelay {
 public:
  // Runs for a stream whose live edge, retention floor, tickets or fetches have changed.
  using Listener = std::function<void(Stream&, const std::vector<FetchResult>&)>;

  ChannelRelay(const RelayResources& resources, const pb::ChannelConfig& config,
               std::function<void()> request_update);
  ChannelRelay(const ChannelRelay&) = delete;
  ChannelRelay& operator=(const ChannelRelay&) = delete;

  void set_route(const Route& route);
  // Cancels the subscriptions, and drops the streams.
  void close();

  // Creates the stream on first use.
  [[nodiscard]] Stream& get_stream(LogNumber number);
  [[nodiscard]] Stream* find_stream(LogNumber number);
  [[nodiscard]] std::size_t get_stream_count() const { return streams_.size(); }
  [[nodiscard]] std::size_t count_subscribed_renditions() const {
    return static_cast<std::size_t>(std::popcount(reported_mask_));
  }
  [[nodiscard]] bool has_feeder() const { return upstream_.has_feeder(); }

  void handle_message(const NodeId& source, pb::Message message);
  void update(const Listener& listener);
  // Removes lapsed subscribers and the streams without demand, and updates the reported audience.
  void remove_expired();

 private:
  struct BarrierWaiter {
    NodeId node_id;
    pb::BarrierRequest request;  // Its mask has the renditions that are yet to be confirmed.
    ReadBarrier::Ticket ticket = 0;
    MonotonicTime arrival_time;
  };

  [[nodiscard]] bool is_upstream(const NodeId& source, std::uint64_t token) const;
  [[nodiscard]] RenditionView get_view(LogNumber number);
  void handle_subscribe(const NodeId& source, const pb::Subscribe& request);
  void handle_barrier_request(const NodeId& source, pb::BarrierRequest request);
  void handle_barrier_reply(const NodeId& source, const pb::Message& message);
  void answer_barrier_waiters(LogMask changed_mask);
  // Returns false if the demand is unchanged.
  bool update_demand();
  void report_subscriptions(LogMask notice_mask);

  RelayResources resources_;
  ChannelId channel_id_;
  LogMask rendition_mask_;
  UpdateTimer timer_;
  Upstream upstream_;
  ReadBarrier barrier_;
  SubscriberTable subscribers_;
  std::map<LogNumber, Stream> streams_;
  std::list<BarrierWaiter> barrier_waiters_;  // Oldest first. An empty deque would take 600 bytes.
  LogMask reported_mask_ = 0;
};

}  // namespace vmesh::delivery
