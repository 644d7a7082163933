#include "codec/fmp4.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "codec/media_config.h"
#include "core/digest.h"
#include "support/media_frames.h"

namespace vmesh::codec {
namespace {

TEST(InitializationSegmentTest, NameEncodesTheWholeConfiguration) {
  const pb::MediaConfig config = test::create_media_config();
  const auto parsed = parse_initialization_name(format_initialization_name(config));
  EXPECT_EQ(parsed.value_or(pb::MediaConfig()).SerializeAsString(), config.SerializeAsString());
  EXPECT_EQ(format_codecs(config), "avc1.64001f,mp4a.40.2");
}

TEST(InitializationSegmentTest, RejectsMalformedAndNonCanonicalNames) {
  const std::string token = encode_hex(test::create_media_config().SerializeAsString());
  for (const std::string& name :
       std::vector<std::string>{"", "init1-.mp4", "init1-0.mp4", "init1-zz.mp4", "init1-0a00.mp4",
                                "init2-" + token + ".mp4", "init1-" + token + "7801.mp4",
                                fmt::format("init1-{0}{0}.mp4", token)}) {
    EXPECT_FALSE(parse_initialization_name(name).has_value()) << name;
  }
}

// Caches hold these bytes as immutable. Other bytes need a new version in the name.
TEST(InitializationSegmentTest, VersionOneKeepsItsBytes) {
  EXPECT_EQ(encode_hex(compute_digest(create_initialization_segment(test::create_media_config()))),
            "769cf9b6b34e49249ef750f7225c3f90");
}

}  // namespace
}  // namespace vmesh::codec
