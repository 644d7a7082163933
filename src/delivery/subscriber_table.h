#pragma once

#include <map>
#include <optional>

#include "core/context.h"
#include "proto/delivery.pb.h"

namespace vmesh::delivery {

// The subscribers of one rendition at a replica or a relay. A subscription lapses unless renewed.
class SubscriberTable {
 public:
  SubscriberTable(Context& context, LogId log_id) : context_(context), log_id_(log_id) {}

  // Applies `request` and answers it. `live_edge` is null if the publisher has none yet.
  void handle_subscribe(const NodeId& source, const pb::Subscribe& request,
                        const pb::LiveEdge* live_edge, bool connected);

  // Sends a notice to every subscriber.
  void publish_live_edge(const pb::LiveEdge& live_edge);
  // Sends `segment` to every subscriber for which is_pushed is true.
  void publish_segment(const pb::LiveEdge& live_edge, const pb::Segment& segment);
  // Makes later notices state that no segment below `sequence` will be pushed.
  void skip_pushes(Sequence sequence);

  void remove_expired();

  [[nodiscard]] bool is_pushed(const NodeId& node_id, Sequence sequence) const;
  [[nodiscard]] bool has_push_subscriber() const { return push_count_ > 0; }
  // Returns the sum of the audiences that the push subscribers reported.
  [[nodiscard]] std::uint32_t get_audience() const;
  [[nodiscard]] bool is_empty() const { return subscribers_.empty(); }

 private:
  struct Subscriber {
    std::uint64_t token = 0;
    MonotonicTime renewal_time;
    bool push = false;
    std::uint32_t audience = 0;
    std::optional<Sequence> first_push_sequence;  // Empty without `push` or a live edge.
  };

  [[nodiscard]] static pb::DeliveryMessage create_notice(Subscriber& subscriber,
                                                         const pb::LiveEdge* live_edge);
  void set_push(Subscriber& subscriber, bool push);

  Context& context_;
  LogId log_id_;
  std::map<NodeId, Subscriber> subscribers_;
  std::size_t push_count_ = 0;
};

}  // namespace vmesh::delivery
