#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "delivery/admission/delivery_set.h"
#include "proto/delivery.pb.h"
#include "runtime/context.h"

namespace vmesh::delivery {

// Runs at a channel's relay, and finds a member of the channel's DeliverySet for each join of its
// cabinet. A member is thus asked by one node per cabinet, which has a link to it already.
//
// No node knows the audience. Each router keeps its own size of the set: two full members in one
// search make it larger, and one that is less than half full makes it smaller.
class SetRouter {
 public:
  // The viewers of one channel that a member admits.
  static constexpr std::uint32_t kMemberViewerCount = 500;

  explicit SetRouter(Context& context) : context_(context) {}

  // Answers `source` with the admission and the variants of a member, or with a refusal.
  void route_join(const NodeId& source, const pb::ChannelConfig& config,
                  const pb::AdmitRequest& request);
  // Each ignores the tokens of other requests than this object's.
  void handle_reply(const NodeId& source, const pb::AdmitReply& reply);
  void handle_variants(const pb::VariantList& variants);
  void remove_expired();

 private:
  struct SetState {
    double size = 0;
    MonotonicTime growth_time = kDistantPast;
    MonotonicTime use_time;
  };
  struct Search {
    NodeId entry_id;
    ChannelId channel_id = 0;
    pb::AdmitRequest request;  // With the entry node's token.
    MonotonicTime start_time;
    std::unique_ptr<Timer> timer;
    std::vector<NodeId> asked_ids;  // The last one has yet to answer, unless it has admitted.
    std::size_t set_size = 0;       // When that one was asked.
    int full_count = 0;             // Of those asked.
    NodeId backup_id;
    bool is_admitted = false;
    bool has_variants = false;
  };

  // Asks the next member, or refuses the join.
  void advance_search(std::uint64_t token);
  // Returns null if none is left.
  const pb::NodeInfo* select_member(const DeliverySet& set, Search& search);
  void handle_timeout(std::uint64_t token);
  void update_size(Search& search, const pb::AdmitReply& reply);
  void send_reply(const Search& search, pb::AdmitReply reply);

  Context& context_;
  std::map<ChannelId, SetState> sets_;
  std::map<std::uint64_t, Search> searches_;       // By token.
  std::map<NodeId, MonotonicTime> silence_times_;  // Of the members that have not answered.
};

}  // namespace vmesh::delivery
