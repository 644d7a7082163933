#include "link/link.h"

#include <gmock/gmock.h>

#include <numeric>

#include "core/error.h"
#include "link/parity.h"
#include "link/test_path.h"

namespace vmesh::link {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::string create_random_bytes(std::mt19937_64& random, std::size_t size) {
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, std::ref(random));
  return bytes;
}

std::vector<std::size_t> take_sizes(TestPath& path) {
  std::vector<std::size_t> sizes;
  for (const Delivery& delivery : std::exchange(path.ends[1].deliveries, {})) {
    sizes.push_back(delivery.bytes.size());
  }
  return sizes;
}

// Returns the time until a message of `size` bytes arrives.
Duration measure_delay(TestPath& path, Lane lane, std::size_t size) {
  const MonotonicTime start_time = path.now;
  path.send_message(lane, std::string(size, 'm'), 9);
  path.run_for(2s);
  const auto deliveries = std::exchange(path.ends[1].deliveries, {});
  const auto delivery = std::ranges::find(deliveries, std::string(size, 'm'), &Delivery::bytes);
  return delivery == deliveries.end() ? Duration::max() : delivery->time - start_time;
}

TEST(ParityTest, RestoresAnyMissingShardsOfABlock) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    const std::string message = create_random_bytes(random, random() % (trial % 2 ? 80'000 : 3000));
    const BlockLayout block(message.size(), random() % BlockLayout::count_blocks(message.size()),
                            trial % 3 == 0);
    std::vector<std::size_t> indexes(kMaxShardCount);
    std::iota(indexes.begin(), indexes.end(), 0);
    std::ranges::shuffle(indexes, random);
    std::string copy = message;
    copy.replace(block.offset, block.size, block.size, '\0');
    std::uint64_t received_mask = 0;
    std::vector<ParityShard> parity;
    for (const std::size_t index : std::span(indexes).first(block.data_count)) {
      received_mask |= std::uint64_t{1} << index;
      const std::size_t offset = block.offset + index * block.shard_size;
      if (index < block.data_count) {
        message.copy(copy.data() + offset, block.get_shard_size(index), offset);
      } else {
        parity.push_back(
            {index, compute_parity_shard(message.substr(block.offset, block.size), block, index)});
      }
    }
    restore_data_shards(copy, block, received_mask, parity);
    ASSERT_TRUE(copy == message) << "trial=" << trial;
  }
}

TEST(ParityTest, GrowsWithLossUpToAQuarter) {
  EXPECT_EQ(count_parity_shards(20, 0), 0);
  EXPECT_EQ(count_parity_shards(1, 0.01), 1);
  EXPECT_EQ(count_parity_shards(20, 0.01), 3);
  EXPECT_EQ(count_parity_shards(20, 0.03), 5);
  EXPECT_EQ(count_parity_shards(20, 0.9), 6);
}

TEST(LinkTest, DeliversEachMessageOnceAndInTheOrderOfItsLogOnAnyPath) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    std::mt19937_64 random(seed);
    TestPath path({.delay = 1us + random() % 40 * 1ms,
                   .jitter = random() % 30 * 1ms,
                   .reorders = seed % 2 == 0,
                   .loss_ratio = static_cast<double>(1 + random() % 25) / 100,
                   .burst_duration = seed % 3 == 0 ? 10ms : 0ms,
                   .rate = (seed % 5 == 0 ? 20 : 1000) * kMegabit},
                  seed);
    std::array<std::map<char, std::vector<std::string>>, 2> expected;
    for (int index = 0; index < 200; ++index) {
      const auto stream = static_cast<char>(random() % 6);
      const std::size_t source = random() % 2;
      const std::size_t size = std::array<std::size_t, 7>{
          1,         kShardSize - 1, kShardSize, kWideShardSize - 1, kWideShardSize, kBlockSize - 1,
          kBlockSize}[random() % 7];
      const std::string bytes =
          stream + create_random_bytes(random, seed % 4 ? random() % size : size);
      path.send_message(stream < 3 ? Lane::kStream : Lane::kBulk, bytes, stream % 3, source,
                        seed % 7 < 3 && index % 3 != 0 ? Urgency::kAhead : Urgency::kAwaited);
      if (seed % 3 == 1 && index % 20 == 0)
        path.options.mtu = std::array{1280, 1500, 1500, 9000}[random() % 4];
      expected[1 - source][stream].push_back(bytes);
      path.run_for(random() % 40 * 1ms);
    }
    path.run_for(10s);
    for (std::size_t index = 0; index < 2; ++index) {
      std::map<char, std::vector<std::string>> actual;
      for (const auto& [bytes, time] : path.ends[index].deliveries)
        actual[bytes[0]].push_back(bytes);
      ASSERT_TRUE(actual == expected[index]) << "seed=" << seed;
      ASSERT_EQ(path.ends[index].link->get_queued_bytes(), 0) << "seed=" << seed;
      ASSERT_EQ(path.ends[index].link->get_deadline(), MonotonicTime::max()) << "seed=" << seed;
    }
  }
}

TEST(LinkTest, KeepsOrderAndProgressThroughRestartsAndOutages) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    std::mt19937_64 random(seed);
    TestPath path({.jitter = 10ms, .reorders = true}, seed);
    for (int index = 0; index < 300; ++index) {
      if (random() % 20 == 0) path.options.loss_ratio = std::array{0.0, 0.3, 1.0}[random() % 3];
      if (random() % 30 == 0) {
        path.restart_end(random() % 2);
        path.ends[1].deliveries.clear();
      }
      std::string bytes = std::to_string(index);
      bytes.resize(5 + random() % (index % 4 ? 100 : 50'000));
      path.send_message(Lane::kStream, bytes);
      path.run_for(random() % 50 == 0 ? 4s : random() % 20 * 1ms);
      const auto& deliveries = path.ends[1].deliveries;
      ASSERT_EQ(
          std::ranges::adjacent_find(deliveries, std::greater_equal(),
                                     [](const Delivery& item) { return std::stoi(item.bytes); }),
          deliveries.end())
          << "seed=" << seed;
    }
    path.options.loss_ratio = 0;
    path.send_message(Lane::kStream, "last");
    path.run_for(3s);
    ASSERT_EQ(path.ends[1].deliveries.back().bytes, "last") << "seed=" << seed;
    ASSERT_EQ(path.ends[0].link->get_queued_bytes(), 0) << "seed=" << seed;
  }
}

TEST(LinkTest, PeerThatReceivesNothingCountsAsSilent) {
  TestPath path;
  const auto exchange_datagrams = [&] {
    for (int count = 0; count < 20; ++count) {
      path.send_message(Lane::kDatagram, "request");
      path.send_message(Lane::kDatagram, "reply", 0, 1);
      path.run_for(50ms);
    }
    return path.now - path.ends[0].link->get_estimate(path.now).last_ack_time;
  };
  EXPECT_LE(exchange_datagrams(), 50ms);
  path.is_dropped = [](const Packet& packet) {
    return std::ranges::count(packet.datagrams, "request") > 0;
  };
  EXPECT_GE(exchange_datagrams(), 900ms);
}

TEST(LossDetectorTest, LeavesNoDeadlineDueAfterTheFirstLoss) {
  struct : LossDetector::Listener {
    void handle_delivery(const SentPacket&) override {}
    void handle_loss(const SentPacket&) override {}
  } listener;
  LossHistory process_loss;
  LinkEstimator estimator(process_loss);
  LossDetector detector(estimator, listener);
  const MonotonicTime start_time(1h);
  // Packet 0 is lost, which is recorded only when it is forgotten.
  detector.record_packet({.send_time = start_time});
  detector.record_packet({.send_time = start_time + 1ms});
  detector.handle_ack({.ranges = {{1, 1}}}, start_time + 30ms);
  for (int count = 0; count < 2; ++count) {
    detector.record_packet(
        {.send_time = start_time + 1s, .urgency = AckUrgency::kDelayed, .shards = {ShardId{}}});
  }
  const MonotonicTime now = start_time + LossDetector::kMaxPacketAge + 1ms;
  detector.detect_losses(now);
  EXPECT_GT(detector.get_deadline(), now);
}

TEST(LinkTest, LossDelaysOnlyItsOwnLog) {
  TestPath path;
  path.is_dropped = [&](const Packet& packet) { return packet.header.number == 0 && !packet.ack; };
  for (const auto& [size, log] : {std::pair(1000, 1), {1001, 1}, {1002, 2}}) {
    path.send_message(Lane::kStream, std::string(size, 'x'), log);
  }
  path.run_for(16ms);
  EXPECT_THAT(take_sizes(path), ElementsAre(1002));
  path.run_for(100ms);
  EXPECT_THAT(take_sizes(path), ElementsAre(1000, 1001));
}

TEST(LinkTest, SendsDatagramsThenShortThenLongThenBulkMessages) {
  TestPath path;
  path.send_message(Lane::kBulk, std::string(2000, 'x'), 1);
  path.send_message(Lane::kStream, std::string(300'000, 'x'), 1);
  path.run_for(1ms);
  path.send_message(Lane::kStream, std::string(20'000, 'x'), 2);
  path.send_message(Lane::kStream, std::string(100, 'x'), 3);
  path.send_message(Lane::kDatagram, std::string(1000, 'x'));
  path.run_for(1s);
  EXPECT_THAT(take_sizes(path), ElementsAre(1000, 100, 20'000, 300'000, 2000));
}

TEST(LinkTest, JoinsSmallMessagesAndThenSendsNothing) {
  TestPath path;
  for (LogNumber log = 0; log < 10; ++log) path.send_message(Lane::kStream, "notice", log % 2);
  path.run_for(60s);
  EXPECT_EQ(take_sizes(path).size(), 10);
  EXPECT_EQ(path.ends[0].sent_count, 1);
  EXPECT_EQ(path.ends[1].sent_count, 1);
}

TEST(LinkTest, DatagramSharesTheLastPacketOfAShortMessage) {
  TestPath path;
  path.send_message(Lane::kDatagram, "heartbeat");
  path.send_message(Lane::kStream, std::string(2 * kShardSize + 100, 'x'));
  path.run_for(16ms);
  EXPECT_EQ(take_sizes(path).size(), 2);
  EXPECT_EQ(path.ends[0].sent_count, 3);
}

TEST(LinkTest, AddsParityOnlyToALossyLink) {
  TestPath clean_path;
  EXPECT_LT(run_live_stream(clean_path, 10s).overhead_ratio, 0.11);
  TestPath path({.jitter = 5ms, .loss_ratio = 0.03});
  run_live_stream(path, 2s);
  const LiveResult result = run_live_stream(path, 20s);
  EXPECT_LT(get_percentile(result.frame_delays, 99), 30ms);  // No retransmission is that fast.
  EXPECT_LT(result.overhead_ratio, 0.4);
  EXPECT_NEAR(path.ends[0].link->get_estimate(path.now - 1s).loss_ratio, 0.03, 0.02);
}

TEST(LinkTest, NewLinkStartsWithTheLossOfTheOthersAndTheFullRate) {
  TestPath path({.jitter = 5ms, .loss_ratio = 0.03});
  run_live_stream(path, 4s);
  std::vector<Duration> delays;
  for (int trial = 0; trial < 21; ++trial) {
    path.restart_end(0);
    measure_delay(path, Lane::kStream, 10);
    delays.push_back(measure_delay(path, Lane::kStream, 600'000));
  }
  std::ranges::sort(delays);
  EXPECT_LT(get_percentile(delays, 50), 50ms);
  EXPECT_LT(delays.back(), 100ms);
}

TEST(LinkTest, RepairsLostTailAfterAboutOneRoundTrip) {
  TestPath path({.loss_ratio = 0.01});
  run_live_stream(path, 2s);
  path.options.loss_ratio = 0;
  path.is_dropped = [&, end_time = path.now + 10ms](const Packet&) { return path.now < end_time; };
  EXPECT_LT(measure_delay(path, Lane::kStream, 23'000), 60ms);
}

TEST(LinkTest, ResumesAtFullRateAfterAnOutageThatCountsAsNoLoss) {
  TestPath path;
  run_live_stream(path, 2s);
  const MonotonicTime start_time = path.now + 1s;
  path.is_dropped = [&](const Packet&) {
    return path.now >= start_time && path.now < start_time + 500ms;
  };
  const LiveResult result = run_live_stream(path, 1600ms);
  EXPECT_EQ(result.frame_delays.size(), result.frame_count);
  // The next probe, its answer, and the first frame's trip.
  EXPECT_LT(result.frame_delays.back(), 500ms + 30ms + 30ms + 20ms);
  EXPECT_EQ(result.send_rates.front(), 200 * kMegabit);
  EXPECT_LT(path.ends[0].link->get_estimate(path.now).loss_ratio, 0.01);
}

TEST(LinkTest, BreaksTheCircuitToASilentPeerAndClosesItAgain) {
  TestPath path({.loss_ratio = 1});
  for (int second = 0; second < 10; ++second) {
    path.ends[0].sent_bytes = 0;
    path.send_message(Lane::kStream, std::string(750'000, 'x'));
    path.run_for(1s);
  }
  EXPECT_LT(path.ends[0].sent_bytes, 1000);
  EXPECT_LT(path.ends[0].link->get_queued_bytes(), 4 * 750'000);
  path.run_for(5s);
  EXPECT_FALSE(path.ends[0].link->has_messages());
  EXPECT_EQ(path.ends[0].link->get_deadline(), MonotonicTime::max());
  EXPECT_EQ(path.ends[0].group.statistics.dropped_message_count, 10);
  path.options.loss_ratio = 0;
  EXPECT_LT(measure_delay(path, Lane::kStream, 100), 50ms);
}

TEST(LinkTest, KeepsItsRateUnderRandomLossBurstsAndALongerPath) {
  for (const PathOptions& options : {PathOptions{.jitter = 5ms, .loss_ratio = 0.03},
                                     {.jitter = 5ms, .loss_ratio = 0.01, .burst_duration = 10ms}}) {
    TestPath path(options);
    EXPECT_EQ(run_live_stream(path, 30s).send_rates.front(), 200 * kMegabit);
    EXPECT_GT(run_bulk_transfer(path, 1s), 140 * kMegabit);
  }
  TestPath path({.rate = 100 * kMegabit});
  run_bulk_transfer(path, 1s);
  path.options.delay = 50ms;
  run_bulk_transfer(path, 8s);
  EXPECT_GT(run_bulk_transfer(path, 2s), 70 * kMegabit);
}

TEST(LinkTest, BulkTrafficAdaptsToAQueueOrAPolicer) {
  for (const PathOptions& options :
       {PathOptions{.rate = 20 * kMegabit},
        {.rate = 20 * kMegabit, .max_queue_delay = 1s},
        {.rate = 20 * kMegabit, .max_queue_delay = 10ms, .polices = true},
        {.rate = 60 * kMegabit, .cross_rate = 40 * kMegabit}}) {
    TestPath path(options);
    run_bulk_transfer(path, 2s);
    TestPath::End& end = path.ends[0];
    end.sent_count = end.overflow_count = 0;
    EXPECT_GT(run_bulk_transfer(path, 5s), 14 * kMegabit);
    EXPECT_LT(end.overflow_count, end.sent_count / 10);
    EXPECT_LT(end.drain_time - path.now, 100ms);
  }
}

TEST(LinkTest, QueueOfOtherTrafficDoesNotStarveEitherLane) {
  TestPath path({.delay = 1ms, .rate = 200 * kMegabit});
  run_bulk_transfer(path, 1s);
  path.options.delay = 16ms;
  EXPECT_GT(run_bulk_transfer(path, 1s), 30 * kMegabit);

  TestPath full_path({.rate = 60 * kMegabit, .cross_rate = 62 * kMegabit});
  const LiveResult result = run_live_stream(full_path, 10s);
  EXPECT_EQ(result.frame_delays.size(), result.frame_count);
}

TEST(LinkTest, NeitherRepeatsItsWindowToALatePeerNorBlamesThePath) {
  TestPath path({.delay = 1ms});
  run_live_stream(path, 1s);
  path.is_dropped = [](const Packet& packet) { return packet.shards.empty(); };
  path.ends[0].sent_bytes = 0;
  path.send_message(Lane::kStream, std::string(100'000, 'x'));
  path.run_for(100ms);
  EXPECT_LT(path.ends[0].sent_bytes, 115'000);
  path.send_message(Lane::kStream, std::string(1'000'000, 'x'));
  path.run_for(1s);
  EXPECT_LT(path.ends[0].link->get_estimate(path.now).queue_delay, 50ms);
}

TEST(LinkTest, KeepsItsRateWhenItsProcessWakesLate) {
  LinkGroup group;
  Link link(1, group);
  const MonotonicTime start_time{1h};
  link.queue_message({Lane::kBulk, {}, std::string(1'000'000, 'x')}, start_time);
  std::size_t sent_bytes = 0;
  for (const MonotonicTime time : {start_time, start_time + 10ms}) {
    for (std::string packet; link.write_packet(packet, time);) sent_bytes += packet.size();
  }
  EXPECT_NEAR(static_cast<double>(sent_bytes), 200 * kMegabit * 0.012, 3000);
}

TEST(LinkTest, DoesNotFloodALinkThatCannotCarryTheStream) {
  for (const PathOptions& options : {PathOptions{.rate = 3 * kMegabit}, {.rate = 5 * kMegabit}}) {
    TestPath path(options);
    run_live_stream(path, 10s);
    TestPath::End& end = path.ends[0];
    end.sent_count = end.overflow_count = 0;
    run_live_stream(path, 20s);
    EXPECT_LT(end.overflow_count, end.sent_count / 10);
    EXPECT_GT(path.ends[0].link->get_estimate(path.now).queue_delay, 1s);
    EXPECT_LT(path.ends[0].link->get_queued_bytes(), 3'000'000);
  }
}

TEST(LinkTest, DoesNotFloodAShortQueue) {
  for (const double cross_rate : {0.0, 11 * kMegabit, 24 * kMegabit}) {
    TestPath path(
        {.delay = 100us, .rate = 12 * kMegabit, .max_queue_delay = 2ms, .cross_rate = cross_rate});
    run_live_stream(path, 10s);
    EXPECT_LT(static_cast<double>(path.ends[0].sent_bytes), 10 * 1.5 * path.options.rate)
        << "cross_rate=" << cross_rate;
  }
}

TEST(LinkTest, UsesLargePacketsOnlyWhileThePathPassesThemWithoutLoss) {
  TestPath path({.mtu = 9000});
  const auto count_packets_per_frame = [&] {
    run_live_stream(path, 5s);
    path.ends[0].sent_count = 0;
    const LiveResult result = run_live_stream(path, 2s);
    EXPECT_EQ(result.frame_delays.size(), result.frame_count);
    return path.ends[0].sent_count / result.frame_count;
  };
  EXPECT_LE(count_packets_per_frame(), 5);
  path.options.mtu = 1500;
  EXPECT_LT(measure_delay(path, Lane::kStream, 23'000), 150ms);  // A timeout, a probe, a repair.
  EXPECT_GE(count_packets_per_frame(), 18);
  EXPECT_EQ(path.ends[0].link->get_estimate(path.now).loss_ratio, 0);
  path.options.mtu = 9000;
  EXPECT_LE(count_packets_per_frame(), 5);
  path.options.loss_ratio = 0.01;
  run_live_stream(path, 5s);
  EXPECT_GE(count_packets_per_frame(), 18);
}

TEST(LinkTest, UsesWidePacketsDespiteLossUntilThePathDropsThem) {
  TestPath path({.loss_ratio = 0.01, .mtu = 1500});
  run_live_stream(path, 2s);
  const auto count_packets_per_block = [&] {
    path.ends[0].sent_count = 0;
    path.send_message(Lane::kBulk, std::string(100 * kBlockSize, 'x'), 0, 0, Urgency::kAhead);
    path.run_for(4s);
    EXPECT_THAT(take_sizes(path), ElementsAre(100 * kBlockSize));
    return path.ends[0].sent_count / 100;
  };
  EXPECT_EQ(count_packets_per_block(), 27);
  path.options.mtu = 1400;
  EXPECT_LT(measure_delay(path, Lane::kStream, 1300), 250ms);
  EXPECT_EQ(count_packets_per_block(), 32);
  path.options.mtu = 1500;
  count_packets_per_block();
  EXPECT_EQ(count_packets_per_block(), 27);
}

TEST(LinkTest, ExchangesMessagesOnlyIfTheProtocolLevelsOverlap) {
  TestPath path;
  path.ends[1].group.levels = {kMaxProtocolLevel, kMaxProtocolLevel + 1};
  EXPECT_LT(measure_delay(path, Lane::kStream, 10), 20ms);
  path.ends[1].group.levels.min = kMaxProtocolLevel + 1;
  path.restart_end(1);
  path.send_message(Lane::kStream, "request", 0, 1);
  EXPECT_THROW(path.run_for(1s), Error);
  EXPECT_THAT(path.ends[0].deliveries, IsEmpty());
}

TEST(PacketTest, SkipsUnknownFramesAndUnknownFieldsOfSizedOnes) {
  using std::string_literals::operator""s;
  std::string bytes = std::string(kPacketHeaderSize, '\0') + "\x63\0\3new\5\0\5\0\1\0\2!"s;
  ASSERT_TRUE(try_append_datagram(bytes, "message"));
  Packet packet;
  parse_packet(bytes, packet);
  EXPECT_THAT(packet.datagrams, ElementsAre("message"));
  EXPECT_EQ(packet.levels.value_or(ProtocolLevelRange{}).max, 2);
  EXPECT_THROW(parse_packet(bytes + "\x63\0\3"s, packet), Error);
}

TEST(LaneReceiverTest, AdmitsOnlyTheOldestMessageBeyondItsMemoryLimit) {
  LaneReceiver receiver;
  std::vector<IncomingMessage> messages;
  const std::string bytes(kShardSize, 'x');
  const auto receive_shard = [&](MessageNumber number, std::size_t size) {
    return receiver.handle_shard(
        {.number = number, .predecessor = number, .message_size = size, .bytes = bytes}, messages);
  };
  EXPECT_TRUE(receive_shard(1, LaneReceiver::kMaxBufferedBytes));
  EXPECT_FALSE(receive_shard(2, kShardSize));
  EXPECT_THAT(messages, IsEmpty());
  EXPECT_TRUE(receive_shard(0, kShardSize));
  EXPECT_THAT(messages, ElementsAre(testing::Field(&IncomingMessage::bytes, bytes)));
  EXPECT_THROW(receive_shard(1, kShardSize), Error);
}

}  // namespace
}  // namespace vmesh::link
