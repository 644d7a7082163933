#include "destination/file_destination.h"

#include <gtest/gtest.h>

#include <future>

#include "storage/file.h"
#include "support/io_thread.h"
#include "support/temporary_directory.h"

namespace vmesh::destination {
namespace {

using recording::StorageRequest;
using recording::StorageResponse;
using Status = StorageResponse::Status;

class FileDestinationTest : public testing::Test {
 protected:
  StorageResponse execute_request(StorageRequest request) {
    const auto result = std::make_shared<std::promise<StorageResponse>>();
    std::future<StorageResponse> future = result->get_future();
    destination.execute_request(std::move(request), [result](StorageResponse response) {
      result->set_value(std::move(response));
    });
    return future.get();
  }
  StorageResponse read_object() { return execute_request({.key = "a/b"}); }
  StorageResponse write_object(std::string body, std::string version) {
    return execute_request({0, StorageRequest::Kind::kWrite, "a/b",
                            std::make_shared<const std::string>(std::move(body)),
                            std::move(version)});
  }

  test::TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "recordings";
  test::IoThread thread;
  FileDestination destination{thread.get_io_context(), path};
};

TEST_F(FileDestinationTest, WritesOnlyIfObjectHasExpectedVersion) {
  EXPECT_EQ(read_object().status, Status::kNotFound);
  EXPECT_EQ(write_object("0", "other").status, Status::kConflict);
  const std::string version = write_object("1", "").version;
  EXPECT_EQ(write_object("2", "").status, Status::kConflict);
  EXPECT_EQ(write_object("3", version).status, Status::kOk);
  EXPECT_EQ(write_object("4", version).status, Status::kConflict);
  EXPECT_EQ(read_object().body, "3");
  EXPECT_TRUE(storage::list_directory(path / ".temporary").empty());
}

TEST_F(FileDestinationTest, LosesNoIncrementOfConcurrentWriters) {
  constexpr int kWriterCount = 4;
  constexpr int kIncrementCount = 50;
  write_object("0", "");
  const auto add_increments = [&] {
    for (int count = 0; count < kIncrementCount;) {
      const StorageResponse current = read_object();
      const std::string next = std::to_string(std::stoi(current.body) + 1);
      if (write_object(next, current.version).status == Status::kOk) ++count;
    }
  };
  {
    std::vector<std::jthread> writers;
    writers.reserve(kWriterCount);
    for (int index = 0; index < kWriterCount; ++index) writers.emplace_back(add_increments);
  }
  EXPECT_EQ(read_object().body, std::to_string(kWriterCount * kIncrementCount));
}

TEST_F(FileDestinationTest, FailsInsteadOfLookingEmptyWhileDirectoryIsMissing) {
  std::filesystem::rename(path, directory.get_path() / "moved");
  EXPECT_EQ(read_object().status, Status::kFailed);
  EXPECT_EQ(write_object("1", "").status, Status::kFailed);
  EXPECT_FALSE(std::filesystem::exists(path));
}

}  // namespace
}  // namespace vmesh::destination
