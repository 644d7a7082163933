#include "transcode/transcode_fixture.h"

namespace vmesh::test {
namespace {

TEST_F(TranscodeTest, PrimaryStopsWhenRecoveryArchivesItsGeneration) {
  start_stream();
  ASSERT_EQ(nodes["x"].core->create_report().primaries_size(), 3);
  pb::ArchivedGeneration& archive = *config.add_archives();
  archive.set_id(kChannelId);
  archive.mutable_membership()->set_number(2);
  *archive.mutable_membership()->mutable_retiring_replicas() = config.membership().replicas();
  config.set_id(kChannelId + 2);
  config.set_generation(1);
  config.set_initialized(false);
  publish_config();
  advance_time(10s);
  EXPECT_EQ(nodes["x"].core->create_report().primaries_size(), 0);
}

}  // namespace
}  // namespace vmesh::test
