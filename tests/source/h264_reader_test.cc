#include "source/h264_reader.h"

#include <gmock/gmock.h>

#include "core/error.h"
#include "support/media_samples.h"

namespace vmesh::source {
namespace {

using test::kStartCode;

TEST(H264ReaderTest, RefusesAnOversizedConfigurationAtItsFirstKeyframe) {
  H264Reader reader;
  reader.set_configuration(kStartCode + test::kSps320x240 + kStartCode + test::kPps +
                           std::string(2000, 'x'));
  EXPECT_THAT([&] { std::ignore = reader.read_picture(kStartCode + "\x65\x88\x84"); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("avc_decoder_configuration_size")));
}

TEST(H264ReaderTest, KeepsABoundedNumberOfUnitsForTheNextPicture) {
  H264Reader reader;
  std::string units;
  for (int count = 0; count < 4000; ++count) units += kStartCode + "\x06\x80";
  EXPECT_FALSE(reader.read_picture(units));
  EXPECT_THAT(reader.read_picture(test::create_picture(true)).value_or(Picture()).data.size(),
              testing::AllOf(testing::Gt(100), testing::Lt(2000)));
}

}  // namespace
}  // namespace vmesh::source
