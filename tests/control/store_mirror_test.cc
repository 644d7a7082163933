#include "control/store_mirror.h"

#include <gtest/gtest.h>

#include "support/memory_store.h"

namespace vmesh::control {
namespace {

class StoreMirrorTest : public testing::Test {
 protected:
  // Answers the mirror's reads, and serves its watch, until it has nothing more to ask.
  void serve_mirror() {
    if (watch) mirror.handle_watch_result(store.advance_watch(*watch));
    for (auto effects = context.take_effects(); !effects.empty();
         effects = context.take_effects()) {
      for (const ControllerEffect& effect : effects) {
        if (const auto* read = std::get_if<StoreRead>(&effect)) {
          full_read_count += static_cast<int>(read->is_full);
          mirror.handle_read_result(store.execute(*read));
        } else if (const auto* request = std::get_if<StoreWatch>(&effect)) {
          watch = *request;
          mirror.handle_watch_result(store.advance_watch(*watch));
        }
      }
    }
  }

  void read_store() {
    std::ignore = mirror.request_barrier();
    serve_mirror();
    mirror.set_verified(true);
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end_time = context.get_time() + duration;
         context.get_time() < end_time && !mirror.has_diverged();) {
      context.set_time(context.get_time() + 50ms);
      mirror.handle_tick();
      serve_mirror();
    }
  }

  // As another controller does.
  void add_channel(const std::string& name, Revision era_revision = 0) {
    ASSERT_NE(
        store.execute(StoreWrite{.key = "channels/" + name, .era_revision = era_revision}).revision,
        0);
  }

  void restore_store(const MemoryStore& content) {
    mirror.handle_watch_result(
        {std::exchange(watch, {}).value_or(StoreWatch()).request_id, "reset"});
    store = content;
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
  std::optional<StoreWatch> watch;
  int full_read_count = 0;
  ControllerContext context{{}, 1, {}};
  StoreMirror mirror{context};
};

TEST_F(StoreMirrorTest, WritesNothingToStoreThatWasRestoredAfterItsLastRead) {
  read_store();
  const MemoryStore old_store = store;
  ASSERT_TRUE(write_channel("first"));
  restore_store(old_store);
  EXPECT_FALSE(write_channel("second"));
}

TEST_F(StoreMirrorTest, DetectsAnotherStoreWithEqualRevision) {
  read_store();
  restore_store(MemoryStore(mirror.get_store_id() + 1));
  read_store();
  EXPECT_TRUE(mirror.has_diverged());
}

TEST_F(StoreMirrorTest, DetectsLostOwnWriteWhoseRevisionAnotherControllerRepeated) {
  read_store();
  const MemoryStore old_store = store;
  ASSERT_TRUE(write_channel("first"));
  restore_store(old_store);
  ASSERT_NE(store.execute(StoreWrite{.key = "other", .value = "1"}).revision, 0);
  read_store();
  EXPECT_TRUE(mirror.has_diverged());
}

TEST_F(StoreMirrorTest, DetectsLostWriteThatItHadReadByItsNextConflict) {
  read_store();
  const MemoryStore old_store = store;
  ASSERT_TRUE(write_channel("first"));
  read_store();
  restore_store(old_store);
  ASSERT_NE(store.execute(StoreWrite{.key = "other", .value = "1"}).revision, 0);
  ASSERT_FALSE(write_channel("second"));
  read_store();
  EXPECT_TRUE(mirror.has_diverged());
}

TEST_F(StoreMirrorTest, FollowsWritesWithoutReadingAllEntriesAgain) {
  read_store();
  add_channel("first");
  serve_mirror();
  EXPECT_NE(mirror.find_channel("first"), nullptr);
  run_for(10s);
  EXPECT_TRUE(mirror.can_write_channel("first"));
  EXPECT_EQ(full_read_count, 1);
}

TEST_F(StoreMirrorTest, PassesNoBarrierWhileWatchIsStalledAndThenReplacesIt) {
  read_store();
  watch.reset();
  add_channel("first");
  const std::uint64_t barrier = mirror.request_barrier();
  run_for(500ms);
  EXPECT_FALSE(mirror.has_passed(barrier));
  run_for(1s);
  EXPECT_TRUE(mirror.has_passed(barrier));
  EXPECT_NE(mirror.find_channel("first"), nullptr);
  EXPECT_EQ(full_read_count, 1);
}

TEST_F(StoreMirrorTest, ReadsAllEntriesAfterCompactionOrGapInWatch) {
  read_store();
  watch.reset();
  add_channel("first");
  store.compact_history();
  run_for(3s);
  EXPECT_NE(mirror.find_channel("first"), nullptr);

  add_channel("second");
  std::ignore = store.advance_watch(watch.value());  // NOLINT(bugprone-unchecked-optional-access)
  add_channel("third");
  run_for(3s);
  EXPECT_NE(mirror.find_channel("second"), nullptr);
  EXPECT_EQ(full_read_count, 3);
  EXPECT_FALSE(mirror.has_diverged());
}

TEST_F(StoreMirrorTest, AppliesNothingFromStoreThatWasRestoredBeforeItsWatchOpened) {
  add_channel("first");
  std::ignore = mirror.request_barrier();
  mirror.handle_read_result(store.execute(std::get<StoreRead>(context.take_effects().at(0))));
  store = MemoryStore();
  const Revision era_revision =
      store.execute(StoreWrite{.key = std::string(kEraKey), .value = "7"}).revision;
  add_channel("second", era_revision);
  serve_mirror();
  EXPECT_EQ(mirror.find_channel("second"), nullptr);
  EXPECT_TRUE(mirror.has_diverged());
}

TEST_F(StoreMirrorTest, DivergesWhenItsKeyIsDeletedButNotThatOfAnotherApplication) {
  read_store();
  const RequestId request_id = watch.value_or(StoreWatch()).request_id;
  mirror.handle_watch_result({.request_id = request_id, .entries = {{"", "", 2, true}}});
  EXPECT_FALSE(mirror.has_diverged());
  mirror.handle_watch_result({.request_id = request_id, .entries = {{"nodes/a", "", 3, true}}});
  EXPECT_TRUE(mirror.has_lost_write());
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
