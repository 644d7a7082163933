#include "system/faults.h"

#include <gmock/gmock.h>

#include "support/error_text.h"

namespace vmesh::net {
namespace {

TEST(FaultsTest, ParsesEveryField) {
  const EmulatedFaults faults = parse_faults(R"({
      "isolated": {"direction": "in", "except_hosts": ["127.77.1.1"], "clients": true},
      "disk": {"full": true, "iops": 20, "fail_sync": true}, "hang_encoders": true})");
  EXPECT_TRUE(faults.drops_inbound && !faults.drops_outbound && faults.freezes_clients);
  EXPECT_THAT(faults.except_hosts, testing::ElementsAre("127.77.1.1"));
  EXPECT_EQ(faults.disk_iops, 20);
  EXPECT_TRUE(faults.disk_full && faults.disk_fails_sync && faults.hangs_encoders);
}

TEST(FaultsTest, NamesTheInvalidField) {
  for (const auto& [json, expected] :
       {std::pair{"", "the body must be a JSON object"},
        {R"({"delay": 1})", "unknown field delay"},
        {R"({"disk": {"iops": -1}})", "iops must be a number from 0 to"},
        {R"({"isolated": {"direction": 1}})", "direction must be one of"},
        {R"({"isolated": {"except_hosts": ["c1"]}})", "except_hosts must be an IP address"},
        {R"({"disk": {"full": "yes"}})", "full must be true or false"}}) {
    EXPECT_THAT(test::get_error_text([body = json] { return parse_faults(body); }),
                testing::HasSubstr(expected));
  }
}

}  // namespace
}  // namespace vmesh::net
