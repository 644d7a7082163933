#pragma once

#include "core/cue_limits.h"
#include "proto/cues.pb.h"

namespace vmesh::log {

// Appends `added` to `ids`, and forgets the oldest beyond kRememberedIdCount.
inline void add_cue_ids(pb::CueIds& ids, const pb::CueIds& added) {
  ids.MergeFrom(added);
  for (auto* digests : {ids.mutable_cue_digests(), ids.mutable_metadata_digests()}) {
    if (digests->size() > kRememberedIdCount)
      digests->erase(digests->begin(), digests->end() - kRememberedIdCount);
  }
}

}  // namespace vmesh::log
