#include <gmock/gmock.h>

#include "core/error.h"
#include "ingest/media_segmenter.h"
#include "support/media_frames.h"

namespace vmesh::ingest {
namespace {

void expect_refusal(const pb::MediaFrame& frame) {
  EXPECT_THAT([&] { std::ignore = parse_media_frame(frame.SerializeAsString()); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("8192 protobuf fields")));
}

TEST(MediaFrameLimitsTest, RefusesExcessiveFieldCountsBeforeParsing) {
  pb::MediaFrame frame = test::create_video_frame(0, 3000, true);
  pb::MediaFrame nested = frame;
  pb::VideoConfig& config = *nested.mutable_config()->mutable_video();
  for (int count = 1; count <= 10'000; ++count) {
    pb::AudioPacket& packet = *frame.add_audio();
    packet.set_data("x");
    packet.set_pts(count);
    packet.set_sample_count(1024);
    pb::VideoConfig::GetReflection()->MutableUnknownFields(&config)->AddVarint(99, 0);
    if (count != 1024) continue;
    EXPECT_EQ(parse_media_frame(frame.SerializeAsString()).audio_size(), count);
  }
  expect_refusal(frame);
  expect_refusal(nested);
}

}  // namespace
}  // namespace vmesh::ingest
