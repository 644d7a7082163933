#pragma once

#include <optional>

#include "control/admin_operation.h"
#include "control/cluster_state.h"

namespace vmesh::control {

inline constexpr int kMaxArchiveCount = 8;

// Returns an error if the store has no room for a new channel. `stored` is the record that it would
// replace, or null.
[[nodiscard]] std::optional<Error> find_capacity_error(const StoreMirror& mirror,
                                                       const pb::ChannelRecord* stored);

// Returns the next generation of `stored`, with its pending settings, and not yet placed. The
// current replicas keep their segments.
[[nodiscard]] pb::ChannelRecord create_next_generation(const pb::ChannelRecord& stored);

// True if a change of the ladder ended `archive`, and no recovery.
[[nodiscard]] inline bool is_retired(const pb::ArchivedGeneration& archive) {
  return archive.end_count() != 0;
}

// True between the two writes of a change of the ladder.
[[nodiscard]] inline bool is_changing_ladder(const pb::ChannelConfig& config) {
  return !config.initialized() && !config.archives().empty() &&
         is_retired(*config.archives().rbegin());
}

// Places a new channel, or the next generation of one, and initializes it.
class ChannelCreator {
 public:
  ChannelCreator(ControllerContext& context, ClusterState& state)
      : context_(context), state_(state) {}

  std::optional<AdminReply> advance_creation(AdminOperation& operation,
                                             const pb::ChannelRecord* stored);
  // Places `record` under a new id.
  std::optional<AdminReply> write_placement(AdminOperation& operation, pb::ChannelRecord record);
  // Initializes `stored` once its replicas are active.
  std::optional<AdminReply> await_replicas(AdminOperation& operation,
                                           const pb::ChannelRecord& stored);

 private:
  // Returns false until the generation before `record` has ended its broadcast, if a change of the
  // ladder ended it. Then notes its sessions, or drops its archive if it had none.
  [[nodiscard]] bool finish_retirement(AdminOperation& operation, pb::ChannelRecord& record);

  ControllerContext& context_;
  ClusterState& state_;
};

}  // namespace vmesh::control
