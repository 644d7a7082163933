#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

// What a node tells the controllers and `channel show` about its disk.
class DiskReportTest : public testing::Test, public ScriptedCluster {
 protected:
  void SetUp() override {
    config.mutable_renditions(0)->add_candidates("x");
    start_cluster();
    send_hello("y");
    send_frames(25);
  }

  pb::NodeReport create_report() { return nodes["a"].core->create_report(); }
};

TEST_F(DiskReportTest, OffAirReplicaWithoutSpaceRequestsAMove) {
  send_ingest(ingest::kEnd);
  advance_time(5s);
  deliver_input("a", ResourceSample{nodes["a"].settings.disk_reserve_bytes});
  advance_time(13s);
  EXPECT_TRUE(create_report().replicas(0).lacks_space());
}

TEST_F(DiskReportTest, LastingSegmentWriteFailureMakesTheDiskUnavailable) {
  nodes["a"].fails_segment_writes = true;
  send_frames(50);
  EXPECT_FALSE(create_report().disk_unavailable());
  send_frames(80);
  EXPECT_TRUE(create_report().disk_unavailable());
  EXPECT_THAT(get_status("a").disk_error(), testing::HasSubstr("injected failure"));
  nodes["a"].fails_segment_writes = false;
  send_frames(20);
  EXPECT_FALSE(create_report().disk_unavailable());
}

TEST_F(DiskReportTest, DiskThatFailsOffAirBecomesUnavailable) {
  send_ingest(ingest::kEnd);
  advance_time(20s);
  nodes["a"].fails_syncs = nodes["a"].fails_opens = nodes["a"].fails_segment_writes = true;
  advance_time(45s);
  EXPECT_TRUE(create_report().disk_unavailable());
}

}  // namespace
}  // namespace vmesh::test
