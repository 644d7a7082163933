#include "delivery/access/access_policy.h"

#include <gmock/gmock.h>

#include <random>

#include "delivery/access/access_gate.h"
#include "support/error_text.h"
#include "support/token_signer.h"

namespace vmesh::delivery {
namespace {

using nlohmann::json;
using test::get_error_text;
using testing::HasSubstr;

constexpr std::int64_t kTimeS = 1000;

class AccessPolicyTest : public testing::Test {
 protected:
  AccessPolicyTest() {
    config.set_name("final");
    config.set_creation_id(5);
    config.set_playback(pb::PLAYBACK_SIGNED);
    add_key("main", signer);
  }

  void add_key(const std::string& id, const TokenSigner& owner) {
    pb::PlaybackKey& key = *key_set.add_keys();
    key.set_serial(static_cast<std::uint64_t>(key_set.keys_size()));
    key.set_id(id);
    key.set_public_key_pem(owner.format_public_key());
    key.set_session_secret("secret of " + id);
  }

  std::shared_ptr<AccessPolicy> create_policy() {
    RevokedViewers revoked_viewers;
    EXPECT_TRUE(revoked_viewers.update_index(config, PolicyStore()));
    return std::make_shared<AccessPolicy>(
        ++policy_count, config, std::make_shared<KeyRing>(key_set, KeyRing()), revoked_viewers);
  }

  // A null in either patch removes the field.
  std::string sign_token(const json& header_patch = json::object(),
                         const json& payload_patch = json::object()) const {
    json header = {{"alg", "ES256"}, {"kid", "main"}};
    json payload = {{"sub", "final"}, {"exp", kTimeS + 1}, {"viewer_id", "ann"}};
    header.merge_patch(header_patch);
    payload.merge_patch(payload_patch);
    return signer.sign_token(header, payload);
  }

  std::string get_token_error(const std::string& token) {
    return get_error_text([&] { return create_policy()->verify_token(token, kTimeS); });
  }
  std::string get_session_error(const Session& session) {
    return get_error_text([&] { create_policy()->check_session(session); });
  }

  TokenSigner signer;
  pb::ChannelConfig config;
  pb::PlaybackKeySet key_set;
  std::uint64_t policy_count = 0;
};

TEST_F(AccessPolicyTest, NamesTheCauseOfEachRefusedToken) {
  const json none = json::object();
  const std::string valid = sign_token();
  const std::string unsigned_part = valid.substr(0, valid.rfind('.') + 1);
  const std::string other = sign_token(none, {{"viewer_id", "bob"}});
  const std::string none_token = sign_token({{"alg", "none"}});
  for (const auto& [token, expected] : std::vector<std::pair<std::string, std::string>>{
           {valid, "no error"},
           {sign_token(none, {{"viewer_id", nullptr}, {"exp", kTimeS + 0.5}}), "no error"},
           {sign_token(none, {{"nbf", kTimeS + 0.5}}), "no error"},
           {"", "no JWT"},
           {valid + ".", "no JWT"},
           {valid + "%3D", "no JWT"},
           {"..", "header is not"},
           {encode_base64url(std::string(2000, '[')) + "..", "header is not a JSON object"},
           {sign_token(none, {{"padding", std::string(4000, 'x')}}), "too large"},
           {none_token.substr(0, none_token.rfind('.') + 1), "alg=\"none\""},
           {sign_token({{"alg", "HS256"}}), "alg=\"HS256\""},
           {sign_token({{"alg", "RS256"}}), "but kid=main needs ES256"},
           {sign_token({{"alg", 1}}), "alg has type number"},
           {sign_token({{"crit", {"b64"}}}), "crit"},
           {sign_token({{"kid", nullptr}}), "has no kid"},
           {sign_token({{"kid", "other"}}), "unknown_key"},
           {sign_token(none, {{"sub", "other"}}), "wrong_channel"},
           {sign_token(none, {{"sub", {"final"}}}), "sub has type array"},
           {sign_token(none, {{"exp", nullptr}}), "has no exp"},
           {sign_token(none, {{"exp", "2000"}}), "exp has type string"},
           {sign_token(none, {{"exp", kTimeS}}), "token_expired"},
           {sign_token(none, {{"nbf", kTimeS + 1}}), "nbf=1001"},
           {sign_token(none, {{"viewer_id", 7}}), "viewer_id has type number"},
           {sign_token(none, {{"viewer_id", ""}}), "viewer_id has 0 bytes"},
           {unsigned_part, "signature"},
           {unsigned_part + encode_base64url(std::string(64, '\0')), "signature is not of"},
           {unsigned_part + other.substr(other.rfind('.') + 1), "signature is not of"}}) {
    EXPECT_THAT(get_token_error(token), HasSubstr(expected)) << token;
  }
}

TEST_F(AccessPolicyTest, RefusesEveryTokenWithAChangedCharacter) {
  const auto policy = create_policy();
  const std::string valid = sign_token();
  // The last character has bits that encode nothing.
  for (std::size_t index = 0; index + 1 < valid.size(); ++index) {
    std::string token = valid;
    token[index] = token[index] == 'A' ? 'Q' : 'A';
    EXPECT_THROW(std::ignore = policy->verify_token(token, kTimeS), AccessError) << token;
  }
}

TEST_F(AccessPolicyTest, AcceptsRs256OnlyFromItsOwnKey) {
  const TokenSigner rsa_signer(EVP_RSA_gen(2048));
  add_key("rsa", rsa_signer);
  const json header = {{"alg", "RS256"}, {"kid", "rsa"}};
  EXPECT_EQ(get_token_error(rsa_signer.sign_token(header, {{"sub", "final"}, {"exp", 2000}})),
            "no error");
  EXPECT_THAT(get_token_error(sign_token(header)), HasSubstr("signature is not of kid=rsa"));
}

TEST(PublicKeyTest, RefusesKeysThatAreWeakOrOfAnotherKind) {
  const auto get_key_error = [](EVP_PKEY* key) {
    return get_error_text([&] { return PublicKey(TokenSigner(key).format_public_key()); });
  };
  EXPECT_THAT(get_key_error(EVP_RSA_gen(1024)), HasSubstr("1024 bits"));
  EXPECT_THAT(get_key_error(EVP_EC_gen("P-384")), HasSubstr("curve=secp384r1"));
  EXPECT_THAT(get_key_error(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519")), HasSubstr("ED25519"));
  EXPECT_THAT(get_error_text([] { return PublicKey(""); }), HasSubstr("no PEM text"));
  EXPECT_THAT(get_error_text([] { return PublicKey("-----BEGIN EC PRIVATE KEY-----"); }),
              HasSubstr("has a private key"));
}

TEST_F(AccessPolicyTest, SessionEndsWithItsViewerKeyOrChannel) {
  const Session session = create_policy()->verify_token(sign_token(), kTimeS);
  EXPECT_EQ(parse_session(format_session(session)), session);
  EXPECT_EQ(get_session_error(session), "no error");
  EXPECT_THAT(get_session_error({session.key_serial, kAnonymousViewer, session.tag}),
              HasSubstr("invalid_session"));
  config.add_revocation_logs()->add_viewer_digests(compute_viewer_digest("ann"));
  EXPECT_THAT(get_session_error(session), HasSubstr("viewer_revoked"));
  EXPECT_THAT(get_token_error(sign_token()), HasSubstr("viewer_revoked"));
  config.set_creation_id(6);
  EXPECT_THAT(get_session_error(session), HasSubstr("invalid_session"));
  key_set.add_deleted_serials(session.key_serial);
  EXPECT_THAT(get_session_error(session), HasSubstr("key_deleted"));
}

TEST_F(AccessPolicyTest, GateForgetsAnOutdatedPolicyAndChecksAcceptedViewersAgain) {
  AccessGate gate;
  ViewerCredentials viewer{.token = sign_token()};
  ViewerCredentials intruder;
  EXPECT_FALSE(gate.check_request("final", intruder, kTimeS));
  const auto first = create_policy();
  gate.check_response(first, viewer, kTimeS);
  EXPECT_TRUE(gate.check_request("final", viewer, kTimeS + 100));  // `exp` limits only the join.
  EXPECT_THROW(std::ignore = gate.check_request("final", intruder, kTimeS), AccessError);
  first->mark_outdated();
  EXPECT_FALSE(gate.check_request("final", viewer, kTimeS));
  config.set_suspended(true);
  EXPECT_THAT(get_error_text([&] { gate.check_response(create_policy(), viewer, kTimeS); }),
              HasSubstr("channel_suspended"));
}

TEST(SessionTest, PrefixesEachRelativeUriOfAJoin) {
  const std::string prefix = format_session({}) + '/';
  EXPECT_EQ(
      add_session_to_relative_uris("#EXTM3U\n#X:URI=\"a.m3u8\",B=1\n\n720p/b?c\nhttp://d/\n", {}),
      "#EXTM3U\n#X:URI=\"" + prefix + "a.m3u8\",B=1\n\n" + prefix + "720p/b?c\nhttp://d/\n");
}

TEST(RevokedViewersTest, FollowsAGrowingLogAndWaitsForEachPage) {
  std::mt19937_64 random(1);
  PolicyStore store;
  RevokedViewers index;
  pb::ChannelConfig config;
  pb::RevocationLog& log = *config.add_revocation_logs();
  std::vector<ViewerDigest> digests;
  for (int page_count = 1; page_count <= 5; ++page_count) {
    pb::RevocationPage page;
    page.set_channel("final");
    page.set_previous_id(log.last_page_id());
    while (page.viewer_digests_size() < kPageDigestCount) {
      page.add_viewer_digests(digests.emplace_back(random()));
    }
    page.set_id(compute_page_id(page));
    log.set_last_page_id(page.id());
    log.set_page_count(static_cast<std::uint32_t>(page_count));
    log.add_viewer_digests(digests.emplace_back(random()));
    EXPECT_FALSE(index.update_index(config, store));
    ASSERT_TRUE(store.add_page(page));
    if (page_count == 3) continue;  // The next update reads two pages.
    ASSERT_TRUE(index.update_index(config, store));
    for (const ViewerDigest digest : digests) {
      ASSERT_TRUE(index.contains(digest));
      ASSERT_FALSE(index.contains(digest + 1));
    }
  }
  ASSERT_TRUE(index.update_index(pb::ChannelConfig(), store));
  EXPECT_FALSE(index.contains(digests[0]));
}

}  // namespace
}  // namespace vmesh::delivery
