#include "node/config_exchange.h"

#include <gtest/gtest.h>

namespace vmesh::node {
namespace {

TEST(ConfigExchangeTest, NodeThatMissedRecoveryLearnsItFromPeer) {
  Context stale({}, 1, {});
  Context current({}, 2, {});
  pb::ChannelConfig config;
  config.set_name("final");
  config.set_id(1);
  config.set_version(1);
  ASSERT_TRUE(stale.get_directory().update_channel(config));
  config.add_archives()->set_id(1);
  config.set_id(3);
  config.set_generation(1);
  config.set_version(2);
  ASSERT_TRUE(current.get_directory().update_channel(config));

  EXPECT_TRUE(
      ConfigExchange(current).handle_message("stale", stale.create_message({1, kFrameLog})));
  for (const Effect& effect : current.take_effects()) {
    EXPECT_FALSE(
        ConfigExchange(stale).handle_message("current", std::get<SendMessage>(effect).message));
  }
  EXPECT_EQ(stale.get_directory().find_channel("final")->id(), config.id());
}

}  // namespace
}  // namespace vmesh::node
