// Renditions that share a worker process, which may lag, stop or die.

#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <list>
#include <random>
#include <thread>

#include "video/pipeline_fixture.h"

namespace vmesh::test {
namespace {

using SharedWorkerTest = PipelineTest;

TEST_F(SharedWorkerTest, SharedDecoderChangesNoByteWhicheverRenditionLeads) {
  publish_input(create_video_input(6) + "-g 20");
  std::array renditions = {start_rendition(kTranscoded), start_rendition(kTranscoded),
                           start_rendition(kTranscoded)};
  std::mt19937 random(1);
  while (!std::ranges::all_of(renditions, &Rendition::has_finished)) {
    Rendition& rendition = renditions.at(random() % renditions.size());
    for (auto count = random() % 10; count > 0 && !rendition.has_finished(); --count) {
      ASSERT_TRUE(rendition.encode_record());
    }
  }
  const Segments expected = encode_rendition(kTranscoded);
  for (const Rendition& rendition : renditions) {
    EXPECT_TRUE(
        std::ranges::equal(rendition.get_segments(), expected, {}, &Segment::body, &Segment::body));
  }
}

// Requires that the calling thread has one child.
pid_t find_worker_pid() {
  pid_t pid = 0;
  if (!(std::ifstream("/proc/thread-self/children") >> pid)) throw std::runtime_error("no worker");
  return pid;
}

void kill_worker(int signal_number) {
  const pid_t pid = find_worker_pid();
  siginfo_t status{};
  ASSERT_TRUE(kill(pid, signal_number) == 0 && waitid(P_PID, pid, &status, WEXITED | WNOWAIT) == 0);
}

TEST_F(SharedWorkerTest, StarvedWorkerLosesNoPicture) {
  publish_input(create_video_input(0.4, "15", "1920x1080") + "-preset superfast -bf 0");
  const auto connection = get_worker().open_connection();  // Starts the process.
  // Emulates a CPU quota that is too small for an answer within 4 s.
  const std::jthread throttle([pid = find_worker_pid()] {
    for (int period_index = 0; period_index < 80; ++period_index) {
      kill(pid, SIGSTOP);
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
      kill(pid, SIGCONT);
    }
  });
  Rendition starved = start_rendition(kTranscoded);
  while (!starved.has_finished()) ASSERT_TRUE(starved.encode_record());
  expect_pictures(decode_pictures(write_segments(starved.get_segments())),
                  decode_pictures("in.ts", kFit));
}

TEST_F(SharedWorkerTest, StoppedOrKilledWorkerIsReplacedAndLosesNoPicture) {
  publish_input(create_video_input(3));
  const Pictures expected = decode_pictures("in.ts", kFit);
  std::array renditions = {start_rendition(kTranscoded), start_rendition(kTranscoded)};
  for (const int signal_number : {SIGSTOP, SIGKILL, SIGSYS}) {
    for (int index = 0; index < 10; ++index) {
      for (Rendition& rendition : renditions) ASSERT_TRUE(rendition.encode_record());
    }
    const pid_t pid = find_worker_pid();
    ASSERT_EQ(kill(pid, signal_number), 0);
    siginfo_t status{};
    ASSERT_EQ(waitid(P_PID, pid, &status, WSTOPPED | WEXITED | WNOWAIT), 0);
    for (Rendition& rendition : renditions) EXPECT_FALSE(rendition.encode_record());
    EXPECT_NE(kill(pid, 0), 0);
  }
  for (Rendition& rendition : renditions) {
    while (!rendition.has_finished()) ASSERT_TRUE(rendition.encode_record());
    expect_pictures(decode_pictures(write_segments(rendition.get_segments())), expected);
  }
}

TEST_F(SharedWorkerTest, FailureThatRepeatsWithoutProgressIsConcealed) {
  publish_input(create_video_input(1));
  std::list<Rendition> renditions;  // They keep the worker, so that only one child exists.
  for (const auto& [signal_number, replay_count] : {std::pair{SIGSYS, 1}, {SIGKILL, 5}}) {
    Rendition& rendition = renditions.emplace_back(start_rendition(kTranscoded));
    ASSERT_TRUE(rendition.encode_record());
    for (int count = 0; count < replay_count; ++count) {
      kill_worker(signal_number);
      ASSERT_FALSE(rendition.encode_record());
    }
    kill_worker(signal_number);
    EXPECT_THAT([&] { rendition.encode_record(); },
                testing::ThrowsMessage<std::runtime_error>(
                    testing::StartsWith("worker_failed: vmesh-media was terminated by SIG")));
  }
}

TEST_F(SharedWorkerTest, PacketThatEndsTheWorkerRepeatsThePreviousPicture) {
  publish_input(create_video_input(4) + "-g 30 -sc_threshold 0 -b_strategy 0");
  const Pictures input = decode_pictures("in.ts", kFit);
  std::list<Rendition> renditions;  // They keep the worker, so that only one child exists.
  // SIGPROF is the signal of the CPU limit.
  for (const auto& [signal_number, failure_count] : {std::pair{SIGPROF, 1}, {SIGSYS, 2}}) {
    Rendition& rendition = renditions.emplace_back(start_rendition(kTranscoded));
    for (int index = 0; index < 10; ++index) ASSERT_TRUE(rendition.encode_record());
    std::string warnings;
    for (int count = 0; count < failure_count; ++count) {
      kill_worker(signal_number);
      rendition.encode_record(&warnings);
    }
    for (int index = 0; !rendition.has_finished(); ++index) {
      ASSERT_TRUE(rendition.encode_record(&warnings));
      if (index == 10) rendition.take_over();
    }
    EXPECT_THAT(warnings, testing::StartsWith("worker_failed: vmesh-media "));
    Pictures expected = input;
    for (int index = 8; index < 30; ++index) expected[index].pixels = input[7].pixels;
    expect_pictures(decode_pictures(write_segments(rendition.get_segments())), expected);
  }
}

TEST_F(SharedWorkerTest, StalledRenditionDelaysNoOtherAndLosesNoPictureBeyondTheDecoderCache) {
  publish_input(create_video_input(4, "15", "1920x1080") + "-preset superfast");
  Rendition stalled = start_rendition(kTranscoded);
  Rendition leading = start_rendition(kTranscoded);
  for (int index = 0; index < 5; ++index)
    ASSERT_TRUE(stalled.encode_record() && leading.encode_record());
  while (!leading.has_finished()) ASSERT_TRUE(leading.encode_record());
  EXPECT_FALSE(stalled.encode_record());
  while (!stalled.has_finished()) ASSERT_TRUE(stalled.encode_record());
  const Pictures expected = decode_pictures("in.ts", kFit);
  for (const Rendition* rendition : {&stalled, &leading}) {
    expect_pictures(decode_pictures(write_segments(rendition->get_segments())), expected);
  }
}

}  // namespace
}  // namespace vmesh::test
