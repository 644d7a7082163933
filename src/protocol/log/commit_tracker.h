#pragma once

#include <map>
#include <string>

#include "log/record_log.h"
#include "proto/message.pb.h"

namespace vmesh::log {

// The commit rule of one log: a record is committed once a quorum in two cabinets has synced it, in
// the record's own epoch and under one membership. The writer applies the rule to acknowledgements.
// Replicas and readers apply it to copies of them, and so learn of a commit as early as the writer.
class CommitTracker {
 public:
  explicit CommitTracker(pb::Incarnations incarnations = {})
      : incarnations_(std::move(incarnations)) {}

  // Counts a RESULT_ACCEPTED `reply` that `replica` gave under `membership`. A higher epoch or
  // another membership discards the earlier replies.
  void add_acknowledgement(const NodeId& replica, const pb::AppendReply& reply,
                           const pb::Membership& membership);

  // The greatest position that is known to be committed.
  [[nodiscard]] Position get_commit() const { return commit_; }
  // Returns 0 unless `replica` has an acknowledgement that counts under `membership`. Beside
  // another replica of its cabinet, returns at most the commit index.
  [[nodiscard]] LogIndex get_synced_index(const NodeId& replica,
                                          const pb::Membership& membership) const;

 private:
  struct Acknowledgement {
    LogIndex synced_index = 0;
    std::uint64_t incarnation = 0;
    std::string cabinet;
  };

  [[nodiscard]] LogIndex get_acknowledged_index(const NodeId& replica,
                                                const pb::Membership& membership) const;

  Epoch epoch_ = 0;
  std::uint64_t membership_number_ = 0;
  std::map<NodeId, Acknowledgement> acknowledgements_;  // Of epoch_, under membership_number_.
  pb::Incarnations incarnations_;
  Position commit_;
};

}  // namespace vmesh::log
