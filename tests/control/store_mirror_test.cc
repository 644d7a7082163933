#include "control/store_mirror.h"

#include <gtest/gtest.h>

#include "support/memory_store.h"

namespace vmesh::control {
namespace {

class StoreMirrorTest : public testing::Test {
 protected:
  void read_store() {
    std::ignore = mirror.request_barrier();
    mirror.handle_read_result(store.execute(std::get<StoreRead>(context.take_effects().at(0))));
    mirror.set_verified(true);
  }

  // Returns false if the store refuses the write.
  bool write_channel(const std::string& name, std::uint64_t membership_number = 1) {
    pb::ChannelRecord record;
    record.mutable_config()->set_name(name);
    record.mutable_config()->mutable_membership()->set_number(membership_number);
    mirror.write_channel(record, [] {});
    const StoreWriteResult result =
        store.execute(std::get<StoreWrite>(context.take_effects().at(0)));
    mirror.handle_write_result(result);
    return result.revision != 0;
  }

  MemoryStore store;
  ControllerContext context{{}, 1, {}};
  StoreMirror mirror{context};
};

TEST_F(StoreMirrorTest, WritesNothingToStoreThatWasRestoredAfterItsLastRead) {
  read_store();
  const MemoryStore old_store = store;
  ASSERT_TRUE(write_channel("first"));
  store = old_store;
  EXPECT_FALSE(write_channel("second"));
}

TEST_F(StoreMirrorTest, DetectsAnotherStoreWithEqualRevision) {
  read_store();
  store = MemoryStore(mirror.get_store_id() + 1);
  read_store();
  EXPECT_TRUE(mirror.has_diverged());
}

TEST_F(StoreMirrorTest, DetectsLostOwnWriteWhoseRevisionAnotherControllerRepeated) {
  read_store();
  const MemoryStore old_store = store;
  ASSERT_TRUE(write_channel("first"));
  store = old_store;
  ASSERT_NE(store.execute(StoreWrite{.key = "other", .value = "1"}).revision, 0);
  read_store();
  EXPECT_TRUE(mirror.has_diverged());
}

TEST_F(StoreMirrorTest, DetectsLostWriteThatItHadReadByItsNextConflict) {
  read_store();
  const MemoryStore old_store = store;
  ASSERT_TRUE(write_channel("first"));
  read_store();
  store = old_store;
  ASSERT_NE(store.execute(StoreWrite{.key = "other", .value = "1"}).revision, 0);
  ASSERT_FALSE(write_channel("second"));
  read_store();
  EXPECT_TRUE(mirror.has_diverged());
}

TEST_F(StoreMirrorTest, PausesAllWritesAfterRefusal) {
  read_store();
  mirror.write_era(1);
  const RequestId request_id = std::get<StoreWrite>(context.take_effects().at(0)).request_id;
  mirror.handle_write_result({.request_id = request_id, .refusal = "database space exceeded"});
  EXPECT_FALSE(mirror.can_write_channel("final"));
  EXPECT_EQ(mirror.find_refusal(context.get_time()), "database space exceeded");
  context.set_time(context.get_time() + 2s);
  EXPECT_TRUE(mirror.can_write_channel("final"));
}

TEST_F(StoreMirrorTest, WritesNothingToStoreThatStartedEraAfterItsLastRead) {
  read_store();
  ASSERT_NE(store.execute(StoreWrite{.key = std::string(kEraKey), .value = "1"}).revision, 0);
  EXPECT_FALSE(write_channel("first"));
}

TEST_F(StoreMirrorTest, GivesChangedMembershipNumberAboveThoseOfEarlierEras) {
  ASSERT_NE(store.execute(StoreWrite{.key = std::string(kEraKey), .value = "7"}).revision, 0);
  const auto write_number = [&](std::uint64_t number) {
    EXPECT_TRUE(write_channel("final", number));
    return mirror.find_channel("final")->config().membership().number();
  };
  read_store();
  EXPECT_EQ(write_number(1), 1);
  EXPECT_EQ(write_number(1), 1);
  EXPECT_EQ(write_number(2), create_version(7, 0));
}

}  // namespace
}  // namespace vmesh::control
