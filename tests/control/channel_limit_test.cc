#include <fmt/core.h>
#include <gtest/gtest.h>

#include "control/channel_creator.h"

namespace vmesh::control {
namespace {

// A mirror of a store that has kMaxChannelCount channels, named by their indexes.
class ChannelLimitTest : public testing::Test {
 protected:
  void SetUp() override {
    std::ignore = mirror.request_barrier();
    StoreReadResult result{std::get<StoreRead>(context.take_effects().at(0)).request_id};
    for (std::size_t index = 0; index < kMaxChannelCount; ++index) {
      result.entries.push_back(create_entry(std::to_string(index), /*is_deleted=*/false));
    }
    result.revision = revision;
    mirror.handle_read_result(result);
    mirror.set_verified(true);
  }

  StoreEntry create_entry(const std::string& name, bool is_deleted) {
    pb::ChannelRecord record;
    record.mutable_config()->set_name(name);
    record.mutable_config()->set_deleted(is_deleted);
    return {fmt::format("{}{}", kChannelKeyPrefix, name), record.SerializeAsString(), ++revision};
  }

  void write_channel(const std::string& name, bool is_deleted) {
    pb::ChannelRecord record;
    record.ParseFromString(create_entry(name, is_deleted).value);
    mirror.write_channel(record, {});
    const auto write = std::get<StoreWrite>(context.take_effects().back());
    mirror.handle_write_result({write.request_id, revision});
  }

  std::string get_refusal_code(const std::string& name) {
    const std::optional<Error> error = find_capacity_error(mirror, mirror.find_channel(name));
    return error ? error->get_code() : "";
  }

  ControllerContext context{{}, 1, MonotonicTime(1h)};
  StoreMirror mirror{context};
  Revision revision = 1;
};

TEST_F(ChannelLimitTest, CountsOnlyChannelsThatExist) {
  EXPECT_EQ(get_refusal_code("new"), "too_many_channels");
  write_channel("0", /*is_deleted=*/true);
  EXPECT_EQ(get_refusal_code("new"), "");
  EXPECT_EQ(get_refusal_code("0"), "");

  write_channel("new", /*is_deleted=*/false);
  EXPECT_EQ(mirror.get_channels().size(), kMaxChannelCount + 1);  // The tombstone stays.
  EXPECT_EQ(get_refusal_code("other"), "too_many_channels");
  EXPECT_EQ(get_refusal_code("0"), "too_many_channels");
}

}  // namespace
}  // namespace vmesh::control
