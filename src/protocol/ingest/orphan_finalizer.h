#pragma once

#include "ingest/frame_log_owner.h"
#include "log/channel_replica.h"

namespace vmesh::ingest {

// Runs on a replica after the broadcaster or its ingest node has vanished. It commits the frame
// log's tail, and ends an expired session so that its partial GOP is saved.
class OrphanFinalizer : public FrameLogOwner {
 public:
  OrphanFinalizer(Context& context, const log::OrphanedFrameLog& orphan);

 private:
  [[nodiscard]] pb::Record create_first_record(const log::Grant& grant) override;
  void update_state() override;

  log::OrphanedFrameLog orphan_;
};

}  // namespace vmesh::ingest
