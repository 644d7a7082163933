#include "system/faults.h"

#include <gmock/gmock.h>

#include "net/link_emulator.h"
#include "support/error_text.h"

namespace vmesh::net {
namespace {

constexpr MonotonicTime kStartTime{1h};

TEST(FaultsTest, ParsesEveryField) {
  const EmulatedFaults faults = parse_faults(R"({
      "isolated": {"direction": "in", "except_hosts": ["127.77.1.1"], "clients": true},
      "delay_ms": 10, "jitter_ms": 2.5, "loss_pct": 1, "delay_scope": "all",
      "disk": {"full": true, "iops": 20, "fail_sync": true}, "hang_encoders": true})");
  EXPECT_TRUE(faults.drops_inbound && !faults.drops_outbound && faults.freezes_clients);
  EXPECT_THAT(faults.except_hosts, testing::ElementsAre("127.77.1.1"));
  EXPECT_EQ(faults.delay, 10ms);
  EXPECT_EQ(faults.jitter, 2500us);
  EXPECT_DOUBLE_EQ(faults.loss_probability, 0.01);
  EXPECT_EQ(faults.disk_iops, 20);
  EXPECT_TRUE(faults.delays_own_cabinet && faults.disk_full && faults.disk_fails_sync &&
              faults.hangs_encoders);
}

TEST(FaultsTest, NamesTheInvalidField) {
  for (const auto& [json, expected] :
       {std::pair{"", "the body must be a JSON object"},
        {R"({"delay": 1})", "unknown field delay"},
        {R"({"loss_pct": 101})", "loss_pct must be a number from 0 to 100"},
        {R"({"isolated": {"direction": 1}})", "direction must be one of"},
        {R"({"isolated": {"except_hosts": ["c1"]}})", "except_hosts must be an IP address"},
        {R"({"disk": {"full": "yes"}})", "full must be true or false"}}) {
    EXPECT_THAT(test::get_error_text([body = json] { return parse_faults(body); }),
                testing::HasSubstr(expected));
  }
}

TEST(LinkEmulatorTest, KeepsStreamOrderUnderJitterAndLossAndAfterFaultsAreCleared) {
  LinkEmulator emulator(1);
  emulator.set_faults({.delay = 5ms, .jitter = 50ms, .loss_probability = 0.1});
  for (int index = 0; index < 200; ++index) {
    if (index == 150) emulator.set_faults({});
    ASSERT_FALSE(emulator.submit_packet({"b", Lane::kStream, std::to_string(index)}, false,
                                        kStartTime + index * 1ms));
  }
  EXPECT_FALSE(emulator.take_due_packet(kStartTime + 4ms));
  for (int index = 0; index < 200; ++index) {
    ASSERT_EQ(emulator.take_due_packet(kStartTime + 1h).value_or(Packet{}).bytes,
              std::to_string(index));
  }
  EXPECT_TRUE(emulator.submit_packet({"b", Lane::kStream, "x"}, false, kStartTime + 1h));
}

TEST(LinkEmulatorTest, DropsDatagramsAtTheConfiguredRate) {
  LinkEmulator emulator(1);
  emulator.set_faults({.loss_probability = 0.25});
  int sent_count = 0;
  for (int index = 0; index < 4000; ++index) {
    if (emulator.submit_packet({"b", Lane::kDatagram, "x"}, false, kStartTime)) ++sent_count;
  }
  EXPECT_NEAR(sent_count, 3000, 100);
  EXPECT_FALSE(emulator.get_next_release_time());
}

TEST(LinkEmulatorTest, DelaysOwnCabinetOnlyWhenScopeIsAll) {
  LinkEmulator emulator(1);
  emulator.set_faults({.delay = 5ms});
  EXPECT_TRUE(emulator.submit_packet({"b", Lane::kStream, "x"}, true, kStartTime));
  emulator.set_faults({.delay = 5ms, .delays_own_cabinet = true});
  EXPECT_FALSE(emulator.submit_packet({"b", Lane::kStream, "x"}, true, kStartTime));
  EXPECT_EQ(emulator.get_next_release_time(), kStartTime + 5ms);
}

}  // namespace
}  // namespace vmesh::net
