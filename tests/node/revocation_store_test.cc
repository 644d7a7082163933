#include "host/revocation_store.h"

#include <gmock/gmock.h>

#include "net/test_peer.h"
#include "security/certificates.h"
#include "support/error_text.h"

namespace vmesh::node {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class RevocationStoreTest : public testing::Test {
 public:
  RevocationStoreTest() { restart_store(); }

  void restart_store() {
    store = std::make_unique<RevocationStore>(
        io_context, directory.get_path(), [this](const Event& event) { event_text += event.name; });
  }
  std::string save_list() {
    std::optional<std::string> result;
    store->save_list([&](const std::string& error) { result = error; });
    net::run_until(
        io_context, [&] { return result.has_value(); }, 60s);
    return result.value_or("no result");
  }

  test::TemporaryDirectory directory;
  boost::asio::io_context io_context;
  std::string event_text;
  std::unique_ptr<RevocationStore> store;
};

TEST_F(RevocationStoreTest, KeepsIdAddedDuringWriteAcrossRestart) {
  store->get_list().add_id("b");
  store->get_list().add_id("a");
  const std::uint64_t digest = store->get_list().get_digest();
  ASSERT_EQ(save_list(), "");
  restart_store();
  EXPECT_THAT(store->get_list().get_ids(), ElementsAre("a", "b"));
  EXPECT_EQ(store->get_list().get_digest(), digest);
}

TEST_F(RevocationStoreTest, ReportsFailedWriteAndStillRefusesTheId) {
  std::filesystem::create_directories(directory.get_path() / "revoked-ids" / "obstacle");
  store->get_list().add_id("a");
  EXPECT_THAT(save_list(), HasSubstr("revoked-ids"));
  EXPECT_TRUE(store->get_list().contains("a"));
}

TEST_F(RevocationStoreTest, StartsEmptyAndWarnsWhenFileIsDamaged) {
  security::replace_file(directory.get_path() / "revoked-ids", "damaged", {});
  restart_store();
  EXPECT_THAT(store->get_list().get_ids(), testing::IsEmpty());
  EXPECT_EQ(event_text, "revocations_discarded");
}

TEST_F(RevocationStoreTest, RefusesToStartWhenFileIsUnreadable) {
  std::filesystem::create_directories(directory.get_path() / "revoked-ids" / "obstacle");
  EXPECT_THAT(test::get_error_text([&] { restart_store(); }), HasSubstr("io_error"));
}

TEST_F(RevocationStoreTest, RefusesInvalidId) {
  EXPECT_THAT(test::get_error_text([&] { store->get_list().add_id("a\nb"); }),
              HasSubstr("bad_name"));
}

}  // namespace
}  // namespace vmesh::node
