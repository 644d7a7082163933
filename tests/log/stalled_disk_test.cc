// A disk that blocks instead of failing.

#include <gmock/gmock.h>

#include "log/wal_queue.h"
#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

class StalledDiskTest : public testing::Test, public ScriptedCluster {
 protected:
  StalledDiskTest() {
    start_cluster();
    advance_time(log::kSnapshotDelay);  // The scripted disk syncs when it trims.
    send_hello("d");
    nodes["a"].syncs_automatically = false;
  }

  bool is_disk_unavailable() { return nodes["a"].core->create_report().disk_unavailable(); }
};

TEST_F(StalledDiskTest, IsReportedUntilTheNextSync) {
  send_frames(11 * kFps);
  EXPECT_TRUE(is_disk_unavailable());
  EXPECT_THAT(get_status("a").disk_error(), testing::StartsWith("disk_stalled"));
  sync_wal("a");
  EXPECT_FALSE(is_disk_unavailable());
  EXPECT_EQ(get_status("a").disk_error(), "");
}

TEST_F(StalledDiskTest, SlowOrIdleDiskIsNotReported) {
  for (int count = 0; count < 4; ++count) {
    send_frames(5 * kFps);
    EXPECT_FALSE(is_disk_unavailable());
    sync_wal("a");
  }
  nodes["a"].syncs_automatically = true;
  send_ingest(ingest::kEnd);
  advance_time(30s);
  nodes["a"].syncs_automatically = false;
  send_hello("d", create_hello(2, 1));
  send_frames(kFps);
  EXPECT_FALSE(is_disk_unavailable());
}

}  // namespace
}  // namespace vmesh::test
