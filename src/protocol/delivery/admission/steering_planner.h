#pragma once

#include <functional>
#include <map>
#include <string>

#include "delivery/admission/join_router.h"
#include "delivery/serving/steering_plan.h"

namespace vmesh::delivery {

// Makes the SteeringPlan of each channel whose viewers poll this node. For each, it asks the
// channel's router for the size of the set, and for a member that takes viewers from outside it.
class SteeringPlanner {
 public:
  // Runs when the plan that get_plan has returned for `channel` is outdated.
  using Listener = std::function<void(const std::string& channel)>;

  SteeringPlanner(Context& context, DeliverySetCache& sets, AdmissionClient& client,
                  JoinRouter& join_router, Listener listener)
      : context_(context),
        sets_(sets),
        client_(client),
        join_router_(join_router),
        listener_(std::move(listener)) {}

  // The plan is valid until the listener runs, or a node changes.
  [[nodiscard]] SteeringPlanPointer get_plan(const pb::ChannelConfig& config);
  void remove_expired();

 private:
  struct Entry {
    std::string channel;
    SteeringPlanPointer plan;
    std::uint64_t node_change_count = 0;
    MonotonicTime expiry_time;
  };

  [[nodiscard]] std::shared_ptr<SteeringPlan> create_plan(const pb::ChannelConfig& config);
  void request_relocation(const pb::ChannelConfig& config);
  void start_relocation(ChannelId channel_id, const pb::AdmitReply& admission);

  Context& context_;
  DeliverySetCache& sets_;
  AdmissionClient& client_;
  JoinRouter& join_router_;
  Listener listener_;
  std::map<ChannelId, Entry> entries_;
};

}  // namespace vmesh::delivery
