#include <gtest/gtest.h>

#include "codec/encoder.h"
#include "codec/synthetic_segment.h"
#include "core/digest.h"
#include "core/error.h"
#include "encoding/encoder_factory.h"

namespace vmesh::codec {
namespace {

constexpr std::uint64_t kSessionId = 7;
constexpr std::uint32_t kFps = 30;
constexpr std::uint64_t kGopFrames = 60;

std::string get_payload(std::uint64_t frame_index) {
  return generate_payload(kSessionId, frame_index, 25000);
}

EncoderJob create_job(std::uint64_t frame_index, bool ends_segment = false) {
  return {
      InputFrame{kSessionId, frame_index, kFps, frame_index / kGopFrames, get_payload(frame_index)},
      ends_segment};
}

// Encodes frames [first, end) with a new encoder, appends to `body`, and updates parameters.state.
void encode_frames(EncoderParameters& parameters, std::uint64_t first, std::uint64_t end,
                   bool ends_segment, std::string& body) {
  const auto encoder = create_encoder(parameters);
  for (std::uint64_t index = first; index < end; ++index) {
    const EncoderOutput output =
        encoder->encode(create_job(index, ends_segment && index + 1 == end));
    body.insert(0, output.segment_prefix).append(output.payload);
    parameters.state = output.state;
  }
}

std::string encode_segment(EncoderParameters& parameters, Sequence sequence,
                           std::uint64_t frame_count = kGopFrames) {
  std::string body;
  encode_frames(parameters, sequence * kGopFrames, sequence * kGopFrames + frame_count, true, body);
  return body;
}

EncoderParameters create_parameters() { return {"demo", "360p", 750'000}; }

struct TestVector {
  std::string rendition;
  std::uint64_t bitrate_bps;
  Sequence sequence;
  std::uint64_t frame_count;
  std::uint64_t salt;
  std::size_t size;
  std::int64_t rate_debt;
  std::string sha256;
};

TEST(SyntheticCodecTest, MatchesReferenceVectors) {
  const std::vector<TestVector> vectors = {
      {"source", 0, 0, 60, 0, 1500832, 0,
       "9f51b2033f11b7d0457d0c3b357eab024eb4508bb8c780de245e3179099c3ce5"},
      {"source", 0, 1, 60, 0, 1500832, 0,
       "da374eacc4781920ee2610d21a3ecdd1a44a0ac482acffc2c77ee35d80265177"},
      {"source", 0, 2, 17, 12345, 425316, 0,
       "1e78a2f0a1c5fc8908e9127dc66e4d08aa26ffcedb17bdd19d5fc239ee091f16"},
      {"720p", 3000000, 0, 60, 0, 745051, -5781,
       "1e93ae1e428d90ba7e52ebdf1451e7d5de79de4ff1cc3c90e7a92255987ec2d5"},
      {"720p", 3000000, 1, 60, 0, 756556, -57,
       "753beca4ab5cf6455734d6feb8c4d6e85c466e629ac33e7494a8aa4e6aa4d66b"},
      {"720p", 3000000, 2, 17, 12345, 221006, 8133,
       "b011eab268e45808af26969d6d54cfcde21e7b69364e3893128782ddbd98e1a0"},
      {"360p", 750000, 0, 60, 0, 189703, 1371,
       "cdc92b846565c3eb9c64cc2075c914b545077e52839c575b39c78dc38386f3f4"},
      {"360p", 750000, 1, 60, 0, 188054, 1093,
       "955148690fd214b69d6c5638db2ad73ae5095e85e80e5f386d8ee97633880cbd"},
      {"360p", 750000, 2, 17, 12345, 53481, 1133,
       "6a3bcb13c8c54de1d4c037117cee743b55d5fd2a9ee855b5925584df361e74e9"},
  };
  EncoderParameters parameters;
  for (const TestVector& expected : vectors) {
    SCOPED_TRACE(fmt::format("{}/{}", expected.rendition, expected.sequence));
    if (expected.sequence == 0) parameters = {"demo", expected.rendition, expected.bitrate_bps};
    parameters.salt = expected.salt;
    const std::string body = encode_segment(parameters, expected.sequence, expected.frame_count);
    EXPECT_EQ(body.size(), expected.size);
    EXPECT_EQ(encode_hex(compute_sha256(body)), expected.sha256);
    const SyntheticSegment segment = parse_segment(body);
    EXPECT_EQ(segment.final_state.rate_debt, expected.rate_debt);
    EXPECT_NO_THROW(verify_segment(segment, expected.bitrate_bps, kFps, get_payload));
  }
}

TEST(SyntheticCodecTest, ProducesSameBytesWhenResumedAfterEveryFrame) {
  EncoderParameters parameters = create_parameters();
  std::string body;
  for (std::uint64_t index = 0; index < kGopFrames; ++index) {
    encode_frames(parameters, index, index + 1, false, body);
  }
  const EncoderOutput last = create_encoder(parameters)->encode({.ends_segment = true});
  parameters = create_parameters();
  EXPECT_TRUE(last.segment_prefix + body + last.payload == encode_segment(parameters, 0));
}

TEST(SyntheticCodecTest, ProducesDifferentValidSegmentWhenResumedWithAnotherSalt) {
  EncoderParameters parameters = create_parameters();
  const std::string previous = encode_segment(parameters, 0);
  EncoderParameters original = parameters;
  std::string body;
  encode_frames(parameters, 60, 85, false, body);
  parameters.salt = 99;
  encode_frames(parameters, 85, 120, true, body);

  const SyntheticSegment segment = parse_segment(body);
  EXPECT_EQ(segment.frames.at(24).salt, 0);
  EXPECT_EQ(segment.frames.at(25).salt, 99);
  EXPECT_NO_THROW(verify_segment(segment, parameters.bitrate_bps, kFps, get_payload));
  EXPECT_NO_THROW(verify_link(parse_segment(previous), segment));
  EXPECT_TRUE(body != encode_segment(original, 1));
  const std::string forked = encode_segment(original, 2, 1);
  EXPECT_THROW(verify_link(segment, parse_segment(forked)), Error);
}

TEST(SyntheticCodecTest, RejectsMalformedState) {
  EncoderParameters parameters = create_parameters();
  const std::string state = create_encoder(parameters)->encode(create_job(0)).state;
  for (const std::string& malformed : {state.substr(0, 50), state + "x", "\2" + state.substr(1)}) {
    parameters.state = malformed;
    EXPECT_THROW((void)create_encoder(parameters), Error);
  }
}

TEST(SyntheticCodecTest, RejectsEmptySegmentFrameGapAndExcessiveBitrate) {
  const auto encoder = create_encoder(create_parameters());
  EXPECT_THROW((void)encoder->encode({.ends_segment = true}), Error);
  EXPECT_FALSE(encoder->encode(create_job(0)).payload.empty());
  EXPECT_THROW((void)encoder->encode(create_job(2)), Error);
  EXPECT_THROW((void)create_encoder({"demo", "large", UINT64_MAX})->encode(create_job(0)), Error);
}

TEST(SyntheticSegmentTest, DetectsEveryTruncationAndChangedByte) {
  EncoderParameters parameters{"demo", "small", 8000};
  const std::string previous = encode_segment(parameters, 0);
  const std::string body = encode_segment(parameters, 1, 2);
  const auto verify_body = [&](std::string_view candidate) {
    const SyntheticSegment segment = parse_segment(candidate);
    verify_segment(segment, parameters.bitrate_bps, kFps, get_payload);
    verify_link(parse_segment(previous), segment);
  };
  EXPECT_NO_THROW(verify_body(body));
  EXPECT_THROW(verify_body(body + "x"), Error);
  for (std::size_t offset = 0; offset < body.size(); ++offset) {
    std::string changed = body;
    changed[offset] ^= 0x40;
    EXPECT_THROW(verify_body(changed), Error) << "offset=" << offset;
    EXPECT_THROW(verify_body(body.substr(0, offset)), Error) << "size=" << offset;
  }
}

TEST(SyntheticSegmentTest, RequiresConsecutiveFramesWithinSessionAndZeroInNewSession) {
  const SyntheticSegment previous{
      .sequence = 4, .session_id = 1, .first_frame_index = 60, .frames = {{}, {}}};
  EXPECT_NO_THROW(verify_link(previous, {5, 1, 62}));
  EXPECT_NO_THROW(verify_link(previous, {5, 2, 0}));
  EXPECT_THROW(verify_link(previous, {5, 1, 63}), Error);
  EXPECT_THROW(verify_link(previous, {5, 2, 62}), Error);
}

}  // namespace
}  // namespace vmesh::codec
