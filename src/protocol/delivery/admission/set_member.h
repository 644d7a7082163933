#pragma once

#include <cstdint>
#include <map>

#include "delivery/admission/decaying_count.h"
#include "delivery/admission/peer_table.h"
#include "delivery/relay/stream_table.h"
#include "delivery/relay/token_bucket.h"
#include "delivery/serving/variant_reader.h"

namespace vmesh::delivery {

// Admits viewers to this node. Its reply proves that it is alive, reserves capacity, and has the
// variants, which prove that it reaches the replicas. It subscribes to nothing.
class SetMember {
 public:
  // A member's share of one channel's viewers, unless they would take over 15% of its uplink.
  static constexpr std::uint32_t kMaxShare = 500;
  // The viewers that steering moves for one admitted relocation.
  static constexpr int kRelocatedViewerCount = 16;

  SetMember(Context& context, StreamTable& streams, OverloadManager& overload,
            VariantReader& variant_reader, PeerTable& peers);

  void handle_request(const NodeId& source, const pb::ChannelConfig& config,
                      pb::AdmitRequest request);
  void remove_expired();

  // Includes those that have just joined.
  [[nodiscard]] double count_viewers(const pb::ChannelConfig& config);

  // True if a join here is answered at once, without a barrier.
  [[nodiscard]] bool has_current_variants(const pb::ChannelConfig& config) {
    return variant_reader_.has_current_variants(config);
  }

  // True if a member with this `reply` has its share of the channel, and no room to exceed it.
  [[nodiscard]] static bool is_full(const pb::AdmitReply& reply, double max_full_load);

 private:
  [[nodiscard]] double compute_fill_ratio(const pb::ChannelConfig& config,
                                          const pb::VariantList& variants);
  [[nodiscard]] pb::AdmitReply admit_viewer(const pb::ChannelConfig& config,
                                            pb::AdmitRequest& request);

  Context& context_;
  StreamTable& streams_;
  OverloadManager& overload_;
  VariantReader& variant_reader_;
  PeerTable& peers_;
  std::map<ChannelId, DecayingCount> join_counts_;  // Of those that no audience meter shows yet.
  TokenBucket substitutions_;  // Of the channels that this node takes outside their sets.
};

}  // namespace vmesh::delivery
