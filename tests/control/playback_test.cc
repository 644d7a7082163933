#include <gmock/gmock.h>

#include "control/change_sync.h"
#include "control/playback_request.h"
#include "control/test_cluster.h"
#include "runtime/revoked_viewers.h"
#include "support/error_text.h"
#include "support/token_signer.h"

namespace vmesh::control {
namespace {

using Kind = ControlRequest::Kind;
using nlohmann::json;
using testing::HasSubstr;

// Revokes the viewers "FIRST" and onward.
ControlRequest create_revocation(int first, int count = 1) {
  json ids = json::array();
  for (int index = first; index < first + count; ++index) ids.push_back(std::to_string(index));
  return {
      .kind = Kind::kRevokeViewers, .channel = "final", .body = json{{"viewer_ids", ids}}.dump()};
}

class PlaybackTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(create_signed_channel(), 200); }

  // Repeats the request after each 503, as a client does.
  TestCluster::Reply send_request(const ControlRequest& request, int attempt_count = 5) {
    const auto reply = cluster.wait_for_reply(cluster.start_request("c2-controller", request));
    return reply.status == 503 && attempt_count > 1 ? send_request(request, attempt_count - 1)
                                                    : reply;
  }
  int create_signed_channel() {
    return send_request({.kind = Kind::kCreateChannel,
                         .body = R"({"channel": "final", "playback": "signed"})"})
        .status;
  }
  int create_key(const std::string& id, const TokenSigner& owner) {
    const json body = {{"id", id}, {"public_key_pem", owner.format_public_key()}};
    return send_request({.kind = Kind::kCreatePlaybackKey, .body = body.dump()}).status;
  }
  int delete_key(const std::string& id) {
    return send_request({.kind = Kind::kDeletePlaybackKey, .channel = id}, 1).status;
  }

  void expect_policy_at_every_node(int revoked_count, int key_count) {
    cluster.run_for(8s);
    for (const auto& [id, node] : cluster.get_nodes()) {
      const Directory& directory = node.context->get_directory();
      RevokedViewers index;
      ASSERT_TRUE(
          index.update_index(*directory.find_channel("final"), directory.get_policy_store()))
          << id;
      for (int viewer = 0; viewer <= revoked_count; ++viewer) {
        ASSERT_EQ(index.contains(compute_viewer_digest(std::to_string(viewer))),
                  viewer < revoked_count)
            << id << ", viewer=" << viewer;
      }
      EXPECT_EQ(directory.get_policy_store().get_keys().keys_size(), key_count) << id;
    }
  }

  std::size_t count_stored_pages() const {
    return static_cast<std::size_t>(
        std::ranges::count_if(cluster.get_store().get_entries(), [](const auto& entry) {
          return entry.first.starts_with("revocations/") && !entry.second.value.empty();
        }));
  }

  TestCluster cluster{6, 1, 3};
  TokenSigner signer;
};

TEST(PlaybackRequestTest, NamesTheInvalidField) {
  for (const auto& [body, expected] : std::vector<std::pair<std::string, std::string>>{
           {"[]", "not a JSON object"},
           {"{}", "viewer_id is missing"},
           {R"({"viewer_id": 5})", "of type number"},
           {R"({"viewer_id": ""})", "0 bytes"},
           {R"({"viewer": "a"})", "unknown field \"viewer\""},
           {R"({"viewer_ids": []})", "1 to 1000"},
           {R"({"viewer_ids": ["a"], "viewer_id": "b"})", "both"}}) {
    EXPECT_THAT(test::get_error_text([&, &body = body] { return parse_revocation_request(body); }),
                HasSubstr(expected));
  }
  EXPECT_THAT(test::get_error_text([] { return parse_key_request(R"({"id": "a/b"})"); }),
              HasSubstr("bad_name"));
}

TEST(SyncBackoffTest, DoublesEachNodesIntervalUpToALimit) {
  SyncBackoff backoff;
  std::vector<std::int64_t> times_ms;
  for (Duration time{}; time < 12s; time += 250ms) {
    if (backoff.try_acquire("a", MonotonicTime(time))) times_ms.push_back(time / 1ms);
  }
  EXPECT_THAT(times_ms, testing::ElementsAre(0, 500, 1500, 3500, 7500, 11500));
  EXPECT_TRUE(backoff.try_acquire("b", MonotonicTime(12s)));
}

TEST_F(PlaybackTest, ConcurrentRevocationsShareWritesAndLeaveTheRecordSmall) {
  constexpr int kRequestCount = 600;
  std::vector<RequestId> request_ids;
  request_ids.reserve(kRequestCount);
  for (int index = 0; index < kRequestCount; ++index) {
    request_ids.push_back(cluster.start_request(fmt::format("c{}-controller", 1 + index % 3),
                                                create_revocation(2 * index, 3)));
  }
  for (const RequestId id : request_ids) ASSERT_EQ(cluster.wait_for_reply(id).status, 200);
  const pb::ChannelConfig config = cluster.get_stored_config("final");
  EXPECT_EQ(count_revocations(config), 2 * kRequestCount + 1);
  EXPECT_LT(config.revocation_logs(0).viewer_digests_size(), kPageDigestCount);
  EXPECT_EQ(count_stored_pages(), config.revocation_logs(0).page_count());
  EXPECT_LT(cluster.get_event_count("viewers_revoked"), 10);
  expect_policy_at_every_node(2 * kRequestCount + 1, 0);
}

TEST_F(PlaybackTest, DeletionOfAChannelFreesItsPagesAndEndsItsSessions) {
  ASSERT_EQ(send_request(create_revocation(0, 300)).status, 200);
  const ChannelId creation_id = cluster.get_stored_config("final").creation_id();
  ASSERT_EQ(send_request({.kind = Kind::kDeleteChannel, .channel = "final"}).status, 200);
  EXPECT_EQ(send_request(create_revocation(0)).status, 404);
  ASSERT_EQ(create_signed_channel(), 200);
  expect_policy_at_every_node(0, 0);
  EXPECT_NE(cluster.get_stored_config("final").creation_id(), creation_id);
  EXPECT_EQ(count_stored_pages(), 0);
  const Directory& directory = cluster.get_node("c1-n1").context->get_directory();
  EXPECT_TRUE(directory.get_policy_store().get_pages().empty());
}

TEST_F(PlaybackTest, ConfirmsNoChangeThatOnlyOneReplicaHasSynced) {
  ASSERT_EQ(create_key("main", signer), 200);
  const pb::Membership membership = cluster.get_stored_config("final").membership();
  for (const int index : {0, 1})
    cluster.get_node(membership.replicas(index)).syncs_directory = false;
  EXPECT_EQ(send_request(create_revocation(0), 1).status, 503);
  EXPECT_EQ(delete_key("main"), 503);
  EXPECT_EQ(delete_key("main"), 503);
  cluster.get_node(membership.replicas(0)).syncs_directory = true;
  cluster.start_node(membership.replicas(0));
  EXPECT_EQ(send_request(create_revocation(0)).status, 200);
  EXPECT_EQ(delete_key("main"), 404);
}

TEST_F(PlaybackTest, CreationOfAKeyIsIdempotentAndReplacesNone) {
  EXPECT_EQ(create_key("main", signer), 200);
  EXPECT_EQ(create_key("main", signer), 200);
  EXPECT_EQ(create_key("main", TokenSigner()), 409);
  const json keys = send_request({.kind = Kind::kListPlaybackKeys}).body["keys"];
  ASSERT_EQ(keys.size(), 1);
  EXPECT_EQ(keys[0]["public_key_pem"], signer.format_public_key());
  EXPECT_THAT(keys.dump(), testing::Not(HasSubstr("secret")));
}

TEST_F(PlaybackTest, BackupListsEveryPageOnceAcrossItsCursors) {
  ASSERT_EQ(send_request(create_revocation(0, 5 * kPageDigestCount)).status, 200);
  std::multiset<std::string> page_ids;
  std::string cursor;
  do {
    json body = send_request({.kind = Kind::kGetBackup, .query = "limit=2&cursor=" + cursor}).body;
    for (const json& page : body["policy"]["revocation_pages"]) page_ids.insert(page["id"]);
    cursor = body.value("next_cursor", "");
    EXPECT_EQ(body.contains("nodes"), cursor.empty());
  } while (!cursor.empty());
  EXPECT_EQ(page_ids.size(), 5);
  EXPECT_EQ(std::set(page_ids.begin(), page_ids.end()).size(), 5);
}

// The parameter says whether the store is emptied, or restored from an older copy.
class PlaybackRollbackTest : public PlaybackTest, public testing::WithParamInterface<bool> {};

TEST_P(PlaybackRollbackTest, RevivesNoViewerAndNoKeyAfterAPowerLoss) {
  ASSERT_EQ(create_key("kept", signer), 200);
  ASSERT_EQ(create_key("deleted", signer), 200);
  ASSERT_EQ(send_request(create_revocation(0, 200)).status, 200);
  const MemoryStore old_store = GetParam() ? MemoryStore() : cluster.get_store();
  ASSERT_EQ(delete_key("deleted"), 200);
  ASSERT_EQ(send_request(create_revocation(200, 200)).status, 200);
  cluster.run_for(GetParam() ? 3s : 0s);  // An empty store needs every node's own record.
  cluster.set_store(old_store);
  cluster.restart_controllers();
  for (const auto& [id, node] : cluster.get_nodes()) cluster.start_node(id);
  EXPECT_EQ(send_request(create_revocation(350, 250)).body["revocation_count"], 600);
  EXPECT_EQ(send_request({.kind = Kind::kListPlaybackKeys}).body["keys"].size(), 1);
  expect_policy_at_every_node(600, 1);
}

INSTANTIATE_TEST_SUITE_P(IsEmptied, PlaybackRollbackTest, testing::Bool());

}  // namespace
}  // namespace vmesh::control
