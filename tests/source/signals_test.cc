#include <gmock/gmock.h>

#include "source/id3.h"
#include "source/normalizer.h"
#include "source/scte35.h"
#include "source/section_reader.h"
#include "support/media_samples.h"
#include "support/splice_sections.h"

namespace vmesh::source {
namespace {

using Action = SpliceEvent::Action;
using test::encode_integer;

constexpr Ticks kSecond = kTicksPerSecond;

TEST(Scte35Test, AddsTheAdjustmentModulo33Bits) {
  const auto events = parse_splice_section(test::create_insert(
      {.event_id = 9, .time = kMpegTsWrapPeriod - 5, .duration = 1ULL << 32U, .adjustment = 12}));
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0].action, Action::kStart);
  EXPECT_EQ(events[0].event_id, 9);
  EXPECT_EQ(events[0].timestamp, 7);
  EXPECT_EQ(events[0].duration, 1LL << 32U);
  EXPECT_FALSE(events[0].awaits_return);
}

TEST(Scte35Test, ReadsComponentSpliceWithUnspecifiedCommandLength) {
  const std::string command = encode_integer(3, 4) + "\x7f\x0f\x02" + "\x01" +
                              test::encode_splice_time(500) + "\x02" +
                              test::encode_splice_time({}) + encode_integer(0, 4);
  const auto events = parse_splice_section(test::seal_section(
      encode_integer(0, 7) + "\xff\xff\xff\x05" + command + encode_integer(0, 2)));
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0].action, Action::kReturn);
  EXPECT_EQ(events[0].timestamp, 500);
}

TEST(Scte35Test, KeepsOnlyTheAdvertisementDescriptorsOfATimeSignal) {
  const auto events = parse_splice_section(test::create_time_signal(
      77, test::create_segmentation(1, 0x35) + test::create_segmentation(2, 0x10) + "\x01\x02xx" +
              test::create_segmentation(3, 0x30, 900) + test::create_segmentation(4, {})));
  ASSERT_EQ(events.size(), 3);
  EXPECT_EQ(events[0].action, Action::kReturn);
  EXPECT_EQ(events[0].type, 0x34);
  EXPECT_EQ(events[1].action, Action::kStart);
  EXPECT_EQ(events[1].duration, 900);
  EXPECT_EQ(events[1].timestamp, 77);
  EXPECT_EQ(events[2].action, Action::kCancel);
  EXPECT_TRUE(parse_splice_section(test::create_section(0, "")).empty());
}

TEST(Scte35Test, RefusesEachFlippedBitAndEachTruncation) {
  const std::string section = test::create_time_signal(1, test::create_segmentation(1, 0x34, 2));
  for (std::size_t bit = 0; bit < 8 * section.size(); ++bit) {
    std::string damaged = section;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    EXPECT_THROW(std::ignore = parse_splice_section(damaged), Error) << bit;
  }
  for (std::size_t size = 0; size < section.size() - 7; ++size) {
    EXPECT_THROW(std::ignore = parse_splice_section(test::seal_section(section.substr(3, size))),
                 Error)
        << size;
  }
}

TEST(Id3Test, AcceptsItsOwnTagsAndRefusesTheirTruncations) {
  const std::string tag = create_text_tag("goal", std::string(200, 'x'));
  EXPECT_EQ(tag.substr(0, 26), std::string("ID3\4\0\0\0\0\1\x58TXXX\0\0\1\x4e\0\0\3goal\0", 26));
  EXPECT_NO_THROW(check_id3_tags(tag + tag));
  for (std::size_t size = 0; size < tag.size(); ++size)
    EXPECT_THROW(check_id3_tags(tag.substr(0, size)), Error) << size;
  std::string oversized_frame = tag;
  ++oversized_frame[17];
  EXPECT_THROW(check_id3_tags(oversized_frame), Error);
}

std::string create_packet(bool starts_unit, std::string payload) {
  payload.resize(184, '\xff');
  return encode_integer(0x4701f410 + (starts_unit ? 0x400000 : 0), 4) + payload;
}

TEST(SectionReaderTest, JoinsSectionsAcrossAndWithinPackets) {
  const std::string small = test::create_cancellation(1);
  const std::string large = test::create_section(0xff, std::string(200, 'x'));
  const std::string rest = large.substr(183 - 2 * small.size());
  SectionReader reader;
  reader.add_packet(create_packet(true, '\0' + small + small + large), 0);
  reader.add_packet(create_packet(true, encode_integer(rest.size(), 1) + rest + large), 188);
  reader.add_packet(create_packet(true, '\0' + small), 376);  // A packet is lost before it.
  EXPECT_EQ(reader.pop_section(0).value().bytes, small);
  EXPECT_EQ(reader.pop_section(0).value().pid, 0x1f4);
  EXPECT_FALSE(reader.pop_section(187));
  EXPECT_EQ(reader.pop_section(188).value().bytes, large);
  EXPECT_EQ(reader.pop_section(376).value().bytes, large.substr(0, 183 - rest.size()));
  EXPECT_EQ(reader.pop_section(376).value().bytes, small);
  EXPECT_FALSE(reader.pop_section(376));
}

TEST(SectionReaderTest, JoinsAMetadataPacketAndReadsItsTime) {
  const std::string tag = create_text_tag("id", std::string(300, 'x'));
  const std::string packet = std::string("\0\0\1\xbd", 4) + encode_integer(8 + tag.size(), 2) +
                             "\x84\x80\x05" + encode_integer(0x2f'ffff'fffd, 5) + tag;
  SectionReader reader;
  reader.add_packet(create_packet(true, packet), 0);
  reader.add_packet(create_packet(false, packet.substr(184)), 188);
  EXPECT_EQ(reader.pop_section(188).value().bytes, packet);
  EXPECT_EQ(parse_metadata_packet(packet).bytes, tag);
  EXPECT_EQ(parse_metadata_packet(packet).pts, kMpegTsWrapPeriod - 2);
  EXPECT_EQ(parse_metadata_packet(packet.substr(0, 13)).bytes, "");
}

// 25 pictures a second from `start`, with a jump of the timestamps at picture 50. `add_signals`
// runs before each picture, with its index and timestamp.
std::vector<pb::MediaFrame> normalize_pictures(
    Ticks start, const std::function<void(SignalQueue&, int, Ticks)>& add_signals) {
  Normalizer normalizer(kMpegTsWrapPeriod);
  std::vector<pb::MediaFrame> frames;
  for (int index = 0; index < 150; ++index) {
    const Ticks timestamp =
        (start + index * Ticks{3600} + (index < 50 ? 0 : 1000 * kSecond)) % kMpegTsWrapPeriod;
    add_signals(normalizer.get_signals(), index, timestamp);
    normalizer.add_video(test::create_picture(index % 50 == 0), timestamp, 0);
    while (auto frame = normalizer.pop_frame()) frames.push_back(std::move(*frame));
  }
  return frames;
}

TEST(SignalQueueTest, TimesSignalsAcrossAWrapAndAJump) {
  const auto frames = normalize_pictures(
      kMpegTsWrapPeriod - kSecond, [](SignalQueue& queue, int index, Ticks timestamp) {
        if (index != 20 && index != 60) return;
        queue.add_tag("tag", (timestamp + kSecond / 2) % kMpegTsWrapPeriod);
        queue.add_section("section", 100);
      });
  std::vector<Ticks> times;
  std::vector<std::uint64_t> timestamps;
  for (const pb::MediaFrame& frame : frames) {
    for (const pb::InputSignal& signal : frame.signals()) {
      times.push_back(frame.video().dts() + signal.offset());
      if (signal.has_scte35_section()) timestamps.push_back(signal.timestamp());
    }
  }
  EXPECT_THAT(times, testing::ElementsAre(117'000, 72'000, 261'000, 216'000));
  EXPECT_THAT(timestamps, testing::ElementsAre(kMpegTsWrapPeriod - 18'100, 90'125'900));
}

TEST(SignalQueueTest, BoundsAFloodAndReportsEachDroppedSignal) {
  const auto frames = normalize_pictures(0, [](SignalQueue& queue, int index, Ticks) {
    for (int count = 0; index == 40 && count < 1000; ++count)
      queue.add_tag(std::string(4000, 'x'), {});
  });
  int signal_count = 0;
  for (const pb::MediaFrame& frame : frames) {
    EXPECT_LT(frame.ByteSizeLong(), 40'000);
    signal_count += frame.signals_size();
  }
  EXPECT_EQ(signal_count, 1000);
}

}  // namespace
}  // namespace vmesh::source
