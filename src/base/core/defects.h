#pragma once

#include <string_view>

namespace vmesh {

// Deliberate defects, which prove that the tests detect a broken guarantee. They exist only in
// builds with VMESH_TEST_HOOKS, where the environment variable VMESH_DEFECT or set_defect names
// one:
//
//   no_fencing              replicas accept appends from any epoch, and holders ignore deposition
//   early_acknowledgement   ingest acknowledges a frame before it is replicated
//   single_copy_commit      a record commits after one replica has it
//   no_sync                 replicas acknowledge before the write-ahead log is synced
//   counter_reset           a takeover restarts the segment counter
//   stale_playlist          delivery nodes skip the read barrier
//   unconfirmed_live_edge   a replica's vote in a read barrier ignores its uncommitted segments
//   empty_disk_votes        a restarted replica votes without reconciling
//   unchecked_evidence      any log of the process that saved the evidence counts as current
//   merge_keeps_names       a merge keeps the old name for segments that may be uncommitted
//   stale_policy            a node ignores the policy version that a segment requires
//   failover_event          each epoch of a frame log ends its session, and starts another
//   webhook_skips_pending   the next owner of a webhook forgets the events that had failed
//   early_expiry            segments expire after a tenth of the retention period
//   no_final_segment        the partial GOP at the end of a session is dropped
//   forgotten_cue_ids       a new writer of the frame log forgets the ids of earlier cues
//   early_finalization      the protocol level rises although a process does not support it
//   zombie_primary          a deposed primary keeps encoding, and offers its output to replicas and
//                           delivery nodes. No guarantee may break under this one
#ifdef VMESH_TEST_HOOKS
[[nodiscard]] bool has_defect(std::string_view name);
// Not thread-safe. An empty `name` removes the defect.
void set_defect(std::string_view name);
#else
[[nodiscard]] constexpr bool has_defect(std::string_view /*name*/) { return false; }
#endif

}  // namespace vmesh
