#include <gtest/gtest.h>

#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

// Replicas b and c are lost within segment 2, and the channel continues on a, d and y.
class RecoveryArchiveTest : public testing::Test, public ScriptedCluster {
 protected:
  void SetUp() override {
    config.set_low_latency(true);
    config.mutable_renditions(0)->add_candidates("x");
    start_cluster();
    send_hello("y");
    send_frames(47);
    for (const char* node_id : {"b", "c"}) nodes[node_id].core.reset();
  }

  void recover_channel() {
    pb::ArchivedGeneration& archive = *config.add_archives();
    archive.set_id(config.id());
    archive.mutable_membership()->set_number(2);
    archive.mutable_membership()->add_survivors("a");
    *archive.mutable_membership()->mutable_retiring_replicas() = config.membership().replicas();
    config.set_id(kChannelId + 1);
    config.set_generation(1);
    config.set_initialized(false);
    config.mutable_membership()->set_replicas(1, "d");
    config.mutable_membership()->set_replicas(2, "y");
    publish_config();
    advance_time(300ms);
    config.set_initialized(true);
    publish_config();
    advance_time(3s);
  }

  void replace_disk(const NodeId& node_id) {
    nodes[node_id].wal_entries.clear();
    nodes[node_id].segments.clear();
    start_node(node_id);
    advance_time(3s);
  }

  const ViewerResponse& fetch_media(const std::string& rendition, Sequence sequence,
                                    std::optional<PartIndex> part_index = {}) {
    deliver_input("z", ViewerRequest{.kind = ViewerRequest::Kind::kSegment,
                                     .channel = "live",
                                     .rendition = rendition,
                                     .sequence = sequence,
                                     .part_index = part_index});
    advance_time(3s);
    return nodes["z"].viewer_response;
  }

  pb::ReplicaStatus get_channel_status(const NodeId& node_id) {
    pb::Message message = create_message();
    message.set_channel_id(config.id());
    message.mutable_log()->mutable_status_request()->set_token(1);
    return send_request(node_id, message).status_reply();
  }

  bool reports_copy(const NodeId& node_id, const NodeId& holder) {
    return std::ranges::any_of(nodes[node_id].core->create_report().replicas(),
                               [&](const pb::ReplicaReport& report) {
                                 return contains_node(report.copied_archive_holders(), holder);
                               });
  }
};

TEST_F(RecoveryArchiveTest, SegmentsSurviveTheReplacementOfEveryDisk) {
  const std::string body = nodes["a"].segments.begin()->second->body();
  recover_channel();
  for (const char* node_id : {"a", "d", "y"}) replace_disk(node_id);
  for (const char* node_id : {"a", "d", "y"}) EXPECT_EQ(nodes[node_id].segments.size(), 2);
  EXPECT_EQ(*fetch_media("source", 0).body, body);
}

TEST_F(RecoveryArchiveTest, SegmentsOfASurvivorWithoutLogsAreCopied) {
  nodes["a"].wal_entries.clear();
  start_node("a");
  recover_channel();
  EXPECT_EQ(nodes["d"].segments.size(), 2);
}

TEST_F(RecoveryArchiveTest, ReplicaReportsBackfillUntilItHoldsTheArchive) {
  drop_filter = [](const NodeId&, const SendMessage& send) {
    return send.message.log().has_backfill_reply();
  };
  recover_channel();
  EXPECT_FALSE(get_channel_status("a").backfilling());
  EXPECT_TRUE(get_channel_status("d").backfilling());
  isolated_nodes = {"a"};
  advance_time(5s);
  EXPECT_TRUE(get_channel_status("d").backfilling());
  isolated_nodes.clear();
  drop_filter = nullptr;
  advance_time(6s);
  EXPECT_FALSE(get_channel_status("d").backfilling());
}

TEST_F(RecoveryArchiveTest, ReplicaReportsOnlyTheHoldersThatItHasCopied) {
  drop_filter = [](const NodeId&, const SendMessage& send) {
    return send.message.log().has_backfill_reply();
  };
  recover_channel();
  EXPECT_FALSE(reports_copy("d", "a"));
  isolated_nodes = {"a"};
  advance_time(10s);
  EXPECT_FALSE(reports_copy("d", "a"));
  isolated_nodes.clear();
  drop_filter = nullptr;
  advance_time(7s);
  EXPECT_TRUE(reports_copy("d", "a"));
  EXPECT_FALSE(reports_copy("d", "b"));
  isolated_nodes = {"a"};
  advance_time(10s);
  EXPECT_TRUE(reports_copy("d", "a"));
}

TEST_F(RecoveryArchiveTest, CopyLeavesSpaceForTheNextBroadcast) {
  const Settings& settings = nodes["d"].settings;
  // Holds the archive many times, but not a retention period at its bitrate.
  const std::uint64_t free_bytes = settings.disk_reserve_bytes + settings.wal_file_bytes + 15'000;
  deliver_input("d", ResourceSample{.disk_free_bytes = free_bytes});
  recover_channel();
  EXPECT_TRUE(nodes["d"].segments.empty());
  EXPECT_FALSE(reports_copy("d", "a"));
  EXPECT_TRUE(get_channel_status("d").backfilling());
  deliver_input("d", ResourceSample{.disk_free_bytes = free_bytes + 100'000});
  advance_time(2s);
  EXPECT_EQ(nodes["d"].segments.size(), 2);
}

TEST_F(RecoveryArchiveTest, RetiringReplicaIsKeptWhileTheCopyLacksSpace) {
  const Settings& settings = nodes["d"].settings;
  const std::uint64_t free_bytes = settings.disk_reserve_bytes + settings.wal_file_bytes + 15'000;
  deliver_input("d", ResourceSample{.disk_free_bytes = free_bytes});
  recover_channel();
  const auto is_backfilled = [&] {
    return std::ranges::any_of(nodes["d"].core->create_report().replicas(),
                               [&](const pb::ReplicaReport& report) {
                                 return report.channel_id() == config.id() && report.backfilled();
                               });
  };
  EXPECT_TRUE(is_backfilled());
  config.mutable_membership()->add_retiring_replicas("x");
  publish_config();
  advance_time(3s);
  EXPECT_FALSE(is_backfilled());
  deliver_input("d", ResourceSample{.disk_free_bytes = free_bytes + 100'000});
  advance_time(3s);
  EXPECT_TRUE(is_backfilled());
}

TEST_F(RecoveryArchiveTest, CopiedEmptyArchiveIsCompleteWithoutItsSurvivor) {
  nodes["a"].wal_entries.clear();
  nodes["a"].segments.clear();
  start_node("a");
  recover_channel();
  isolated_nodes = {"a"};
  advance_time(5s);
  EXPECT_FALSE(get_channel_status("d").backfilling());
}

TEST_F(RecoveryArchiveTest, CopyWaitsForTheSilentSurvivorOfALaterRecovery) {
  recover_channel();
  drop_filter = [](const NodeId&, const SendMessage& send) {
    return send.message.log().has_backfill_reply();
  };
  for (const char* node_id : {"a", "y"}) replace_disk(node_id);
  pb::ArchivedGeneration& archive = *config.add_archives();
  archive.set_id(config.id());
  archive.set_generation(1);
  archive.mutable_membership()->set_number(2);
  archive.mutable_membership()->add_survivors("d");
  *archive.mutable_membership()->mutable_retiring_replicas() = config.membership().replicas();
  config.set_id(kChannelId + 2);
  config.set_generation(2);
  config.set_initialized(false);
  publish_config();
  advance_time(300ms);
  config.set_initialized(true);
  publish_config();
  advance_time(3s);
  isolated_nodes = {"d"};
  advance_time(5s);
  EXPECT_TRUE(get_channel_status("y").backfilling());
}

TEST_F(RecoveryArchiveTest, CopiesExpireWithTheSurvivors) {
  recover_channel();
  ASSERT_EQ(nodes["d"].segments.size(), 2);
  config.clear_archives();
  publish_config();
  for (const char* node_id : {"a", "d", "y"}) EXPECT_TRUE(nodes[node_id].segments.empty());
}

TEST_F(RecoveryArchiveTest, ListedPartsOfTheOpenSegmentKeepTheirUrls) {
  start_node("a");  // It forgets the commit index.
  recover_channel();
  EXPECT_EQ(*fetch_media("source", 2, 0).body, "40,41,42,");
  nodes["a"].core.reset();
  start_node("d");
  start_node("y");
  EXPECT_EQ(*fetch_media("source", 2, 1).body, "43,44,45,");
  EXPECT_NE(fetch_media("source", 2, 2).status, 200);
  EXPECT_NE(fetch_media("source", 2).status, 200);
  EXPECT_NE(fetch_media("source.2", 2, 0).status, 200);
  EXPECT_NE(fetch_media("source.2", 1, 0).status, 200);
}

}  // namespace
}  // namespace vmesh::test
