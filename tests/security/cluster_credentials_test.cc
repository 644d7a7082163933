#include "security/cluster_credentials.h"

#include <gmock/gmock.h>

#include "storage/file.h"
#include "support/error_text.h"
#include "support/test_authority.h"

namespace vmesh::security {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class ClusterCredentialsTest : public testing::Test {
 public:
  static std::string get_load_error(const fs::path& path, TrustDomain domain = TrustDomain::kMesh) {
    return test::get_error_text([&] { MutualTlsContext(path, domain); });
  }
  std::string get_issue_error(const CredentialRequest& request) const {
    return test::get_error_text(
        [&] { issue_cluster_credentials(authority.get_directory(), request, output.get_path()); });
  }

  test::TestAuthority authority;
  test::TemporaryDirectory output;
};

TEST_F(ClusterCredentialsTest, OnlyTheOwnerCanReadKeys) {
  const fs::path issued = authority.issue_files(Role::kController, "c");
  for (const fs::path& path :
       {issued / "identity.pem", issued / "etcd-identity.pem", authority.get_directory() / "ca.key",
        authority.get_directory() / "etcd-ca.key"}) {
    EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write)
        << path;
  }
  fs::permissions(issued / "identity.pem", fs::perms::others_read, fs::perm_options::add);
  EXPECT_THAT(get_load_error(issued), HasSubstr("expected mode 0600"));
}

TEST_F(ClusterCredentialsTest, NeverReplacesAnAuthority) {
  const std::string key = storage::read_file(authority.get_directory() / "ca.key");
  EXPECT_THAT(test::get_error_text([&] { create_cluster_authority(authority.get_directory()); }),
              HasSubstr("authority_exists"));
  EXPECT_EQ(storage::read_file(authority.get_directory() / "ca.key"), key);
}

TEST_F(ClusterCredentialsTest, NodesAndAdministratorsGetNoEtcdCredentials) {
  for (const Role role : {Role::kNode, Role::kAdmin}) {
    EXPECT_THAT(get_load_error(authority.issue_files(role, "a"), TrustDomain::kEtcd),
                HasSubstr("No such file"));
  }
}

TEST_F(ClusterCredentialsTest, RefusesInvalidIdAndEtcdHolderWithoutHost) {
  EXPECT_THAT(get_issue_error({{Role::kNode, "Bad Id"}}), HasSubstr("bad_name"));
  EXPECT_THAT(get_issue_error({{Role::kController, "c"}}), HasSubstr("needs a host"));
}

TEST_F(ClusterCredentialsTest, RefusesToLoadExpiredCertificate) {
  ASSERT_EQ(get_issue_error({{Role::kNode, "a"}, {}, std::chrono::days(-1)}), "no error");
  EXPECT_THAT(get_load_error(output.get_path()), HasSubstr("certificate has expired"));
}

TEST_F(ClusterCredentialsTest, NamesBothIdentitiesWhenTheyDiffer) {
  const MutualTlsPointer credentials = authority.issue_credentials(Role::kNode, "a");
  EXPECT_THAT(test::get_error_text([&] {
                credentials->check_identity({Role::kController, "a"});
              }),
              HasSubstr("has role=node, id=a, expected role=controller, id=a"));
}

}  // namespace
}  // namespace vmesh::security
