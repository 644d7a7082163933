#include "ingest/cue_step.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "log/cue_ids.h"
#include "log/sessions.h"
#include "source/id3.h"
#include "source/timeline.h"
#include "support/media_frames.h"
#include "support/splice_sections.h"

namespace vmesh::ingest {
namespace {

using test::create_insert;
using test::create_segmentation;
using test::create_time_signal;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::int64_t kFrame = 3600;  // 25 frames a second.
constexpr std::int64_t kReorderDelay = 2 * kFrame;

// An H.264 input whose 33-bit clock wraps at picture 120.
class CueStepTest : public testing::Test {
 protected:
  static std::uint64_t get_timestamp(std::int64_t index) {
    return (source::kMpegTsWrapPeriod + (index - 120) * kFrame) % source::kMpegTsWrapPeriod;
  }
  static std::uint64_t get_pts(int index) { return get_timestamp(index + kReorderDelay / kFrame); }

  void add_section(int index, const std::string& section) {
    pb::InputSignal& signal = signals[index].emplace_back();
    signal.set_scte35_section(section);
    signal.set_timestamp(get_timestamp(index));
  }
  void add_tag(int index, const std::string& tag, std::int64_t offset = 0) {
    pb::InputSignal& signal = signals[index].emplace_back();
    signal.set_id3_tag(tag);
    signal.set_offset(offset);
  }
  pb::CueRequest& add_request(int index, const std::string& id) {
    pb::CueRequest& request = requests[index].emplace_back();
    request.set_id(id);
    return request;
  }

  void run_until(int end_index) {
    for (; next_index < end_index; ++next_index) {
      const bool is_keyframe = next_index % gop_size == 0 || extra_keyframes.contains(next_index);
      pb::MediaFrame frame = test::create_video_frame(next_index * kFrame, kFrame, is_keyframe);
      frame.mutable_video()->set_composition_offset(kReorderDelay);
      frame.mutable_signals()->Add(signals[next_index].begin(), signals[next_index].end());
      CueStep step(state, ids, requests[next_index], is_enabled);
      FrameStates states = add_media_frame(state, frame.SerializeAsString(),
                                           unix_time_ms + 40 * std::int64_t{next_index},
                                           std::bind_front(&CueStep::begin_media_frame, &step));
      const bool begins_segment = states.before || state.segment_frame_count() == 0;
      state = states.after;
      pb::Frame record;
      step.finish_frame(begins_segment, state, record);
      log::add_cue_ids(ids, record.cue_ids());
      metadata.insert(metadata.end(), record.metadata().begin(), record.metadata().end());
      results.insert(results.end(), step.get_results().begin(), step.get_results().end());
      for (const auto& signal : step.get_skipped_signals()) skipped.push_back(signal.result);
      if (begins_segment) record_segment();
    }
  }

  void record_segment() {
    segment_starts.push_back(next_index);
    for (const pb::Cue& cue : state.cues().cues()) {
      const pb::AdBreak& ad_break = cue.ad_break();
      if (!ad_break.has_end_sequence()) continue;
      breaks.push_back(fmt::format(
          "{} {}-{}{}{}", ad_break.id(), segment_starts.at(ad_break.start_sequence()), next_index,
          ad_break.is_nested() ? " nested" : "", ad_break.in_section().empty() ? "" : " returned"));
    }
  }

  int gop_size = 25;
  std::set<int> extra_keyframes;
  bool is_enabled = true;
  std::int64_t unix_time_ms = 1'800'000'000'000;
  std::map<int, std::vector<pb::InputSignal>> signals;
  std::map<int, std::vector<pb::CueRequest>> requests;
  int next_index = 0;
  pb::FrameState state;
  pb::CueIds ids;

  std::vector<int> segment_starts;
  std::vector<std::string> breaks;  // The ended ones, with their first frame and the next.
  std::vector<pb::TimedMetadata> metadata;
  std::vector<pb::CueReply::Result> results;
  std::vector<SignalResult> skipped;
};

TEST_F(CueStepTest, SplicesAtAddedKeyframesAcrossTheWrapAndRealigns) {
  gop_size = 50;
  extra_keyframes = {130, 210};
  for (const int index : {30, 80, 129, 140, 205})  // Repeats, also inside the break.
    add_section(index, create_insert({.time = get_pts(130), .duration = 80 * kFrame}));
  run_until(360);
  EXPECT_THAT(breaks, ElementsAre("splice-1-3 130-210"));
  EXPECT_THAT(segment_starts, ElementsAre(0, 50, 100, 130, 150, 200, 210, 250, 300, 350));
  EXPECT_THAT(skipped, IsEmpty());
}

TEST_F(CueStepTest, WaitsForTheNextKeyframeOfALongGop) {
  gop_size = 208;
  add_section(10, create_insert({.time = get_pts(60), .duration = 25 * kFrame}));
  run_until(420);
  EXPECT_THAT(breaks, ElementsAre("splice-1-5 208-416"));
}

TEST_F(CueStepTest, AppliesUpdatesAndCancellationsOnlyBeforeTheSplice) {
  add_section(5, create_insert({.event_id = 1, .time = get_pts(50), .duration = 25 * kFrame}));
  add_section(20, test::create_cancellation(1));
  add_section(30, create_insert({.event_id = 2, .time = get_pts(75), .duration = 100 * kFrame}));
  add_section(40, create_insert({.event_id = 2, .time = get_pts(100), .duration = 100 * kFrame}));
  add_section(110, create_insert({.event_id = 2, .is_out = false, .time = get_pts(150)}));
  add_section(120, test::create_cancellation(2));
  run_until(260);
  EXPECT_THAT(breaks, ElementsAre("splice-2-2 100-200"));
}

TEST_F(CueStepTest, ReturnsEarlyUnderAnotherEventIdAndReusesIds) {
  add_section(10, create_insert({.duration = 2000 * kFrame}));
  add_section(30, create_insert({.duration = 2000 * kFrame}));
  add_section(60, create_insert({.event_id = 7, .is_out = false}));
  add_section(70, create_insert({.event_id = 7, .is_out = false}));
  add_section(110, create_insert({}));
  add_section(160, create_insert({.is_out = false, .time = get_pts(200)}));
  add_section(170, create_insert({.time = get_pts(200), .duration = 25 * kFrame}));
  run_until(260);
  EXPECT_THAT(breaks, ElementsAre("splice-1-1 25-75 returned", "splice-1-5 125-200 returned",
                                  "splice-1-7 200-225"));
}

TEST_F(CueStepTest, WithoutAutoReturnWaitsTenSecondsForTheReturn) {
  const test::SpliceInsert insert{
      .time = get_pts(50), .duration = 50 * kFrame, .auto_return = false};
  add_section(10, create_insert(insert));
  add_section(140, create_insert({.is_out = false, .time = get_pts(150)}));
  add_section(190, create_insert({2, true, get_pts(200), 50 * kFrame, false}));
  run_until(510);
  EXPECT_THAT(breaks, ElementsAre("splice-1-1 50-150 returned", "splice-2-4 200-500"));
}

TEST_F(CueStepTest, NestsAdvertisementsInAPlacementOpportunity) {
  add_section(10, create_time_signal(get_pts(50), create_segmentation(1, 0x34, 200 * kFrame) +
                                                      create_segmentation(2, 0x30) +
                                                      create_segmentation(9, 0x36)));
  add_section(20, create_time_signal({}, create_segmentation(9, {})));
  add_section(70, create_time_signal(get_pts(100), create_segmentation(2, 0x31) +
                                                       create_segmentation(3, 0x30, 25 * kFrame)));
  add_section(200, create_time_signal(get_pts(250), create_segmentation(1, 0x35)));
  run_until(260);
  EXPECT_THAT(breaks, ElementsAre("segmentation-30-2-1 50-100 nested returned",
                                  "segmentation-30-3-2 100-125 nested",
                                  "segmentation-34-1-1 50-250 returned"));
}

TEST_F(CueStepTest, IgnoresTheSignalsThatABackupRepeatsAfterTheBreak) {
  const std::string start = create_insert({});
  const std::string end = create_insert({.is_out = false});
  add_section(10, start);
  add_section(60, end);
  add_tag(98, source::create_text_tag("a", "b"), 5);
  for (const auto& [section, age] : {std::pair(start, 90), {end, 40}}) {
    add_section(100, section);
    signals[100].back().set_offset(-age * kFrame);
  }
  add_tag(100, source::create_text_tag("a", "b"), 5 - 2 * kFrame);
  add_tag(101, source::create_text_tag("a", "b"));
  run_until(200);
  EXPECT_THAT(breaks, ElementsAre("splice-1-1 25-75 returned"));
  EXPECT_EQ(state.cues().cues_size(), 1);
  ASSERT_EQ(metadata.size(), 2);
  EXPECT_EQ(metadata[1].time() - metadata[0].time(), 3 * kFrame - 5);
}

TEST_F(CueStepTest, RequestsTakeEffectOnceAndEachEndsThePreviousBreak) {
  for (const int index : {10, 10, 200}) add_request(index, "a").set_duration_ms(2000);
  add_request(90, "b").set_duration_ms(60'000);
  add_request(130, "c").set_duration_ms(60'000);
  add_request(160, "c").set_ends_break(true);
  add_request(170, "d").set_ends_break(true);
  for (const int index : {20, 30}) add_request(index, "a").set_text("text");
  run_until(300);
  EXPECT_THAT(breaks, ElementsAre("a 25-75", "b 100-150", "c 150-175"));
  EXPECT_EQ(std::ranges::count(results, pb::CueReply::RESULT_UNKNOWN_ID), 1);
  ASSERT_EQ(metadata.size(), 1);
  EXPECT_EQ(metadata[0].id3_tag(), source::create_text_tag("a", "text"));
  EXPECT_THAT(state.cues().cues(), IsEmpty());
}

TEST_F(CueStepTest, ALongPauseBetweenSessionsEndsTheBreakAndDropsThePendingOne) {
  add_request(10, "open").set_duration_ms(30'000);
  add_request(60, "pending").set_duration_ms(1000);
  run_until(75);
  pb::Record record;
  *record.mutable_state()->mutable_frames() = state;
  log::begin_session(record, 2, 1);
  state = record.state().frames();
  unix_time_ms += 100'000;
  run_until(200);
  EXPECT_THAT(breaks, ElementsAre("open 25-75"));
}

TEST_F(CueStepTest, RefusesRequestsOverTheLimitsWithoutRememberingThem) {
  for (int count = 0; count < 21; ++count) add_request(1, std::to_string(count)).set_text("x");
  for (int count = 0; count < 17; ++count) add_request(2, std::to_string(count)).set_duration_ms(1);
  add_request(60, "20").set_text("x");
  add_request(60, "16").set_duration_ms(1);
  run_until(110);
  EXPECT_EQ(std::ranges::count(results, pb::CueReply::RESULT_OVER_LIMIT), 2);
  EXPECT_EQ(metadata.size(), 21);
  EXPECT_EQ(breaks.size(), 17);
}

TEST_F(CueStepTest, SkipsBadSignalsWithoutState) {
  add_section(1, "\xfc");
  add_tag(2, "ID3");
  add_tag(3, source::create_text_tag("a", std::string(9000, 'x')));
  add_tag(4, source::create_text_tag("a", "b"), INT64_MIN);
  add_section(5, create_insert({.time = get_pts(20'000)}));
  add_section(6, create_insert({.time = get_pts(-100), .duration = kFrame}));
  add_section(7, test::create_section(0, ""));
  add_section(11, create_insert({}));
  run_until(10);
  is_enabled = false;
  run_until(60);
  using enum SignalResult;
  EXPECT_THAT(skipped, ElementsAre(kMalformed, kMalformed, kOverLimit, kOutOfRange, kOutOfRange,
                                   kOutOfRange, kProtocolLevel));
  EXPECT_FALSE(state.has_cues());
  EXPECT_THAT(segment_starts, ElementsAre(0, 50));
}

}  // namespace
}  // namespace vmesh::ingest
