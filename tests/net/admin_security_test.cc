#include <gmock/gmock.h>

#include "net/admin_server.h"
#include "net/http_client.h"
#include "security/certificates.h"
#include "storage/file.h"
#include "support/io_thread.h"
#include "support/test_authority.h"

namespace vmesh::net {
namespace {

using security::Role;
using testing::HasSubstr;

class AdminSecurityTest : public testing::Test {
 protected:
  void SetUp() override {
    port_ = thread_.run_function([this] {
      server_ = std::make_unique<AdminServer>(
          thread_.get_io_context(),
          AdminServerOptions{
              .host = "127.0.0.1",
              .credentials = test::get_test_authority().issue_credentials(Role::kNode, "a"),
              .revocations = &revocations_});
      const auto echo = [](const AdminRequest& request, const AdminResponder& respond) {
        respond({.body = request.body});
      };
      server_->add_route("POST", "/private", echo);
      server_->add_public_route("POST", "/public", echo);
      return server_->get_port();
    });
  }
  void TearDown() override {
    thread_.run_function([this] { server_.reset(); });
  }

  [[nodiscard]] HttpAddress get_address(Role role) const {
    return {"127.0.0.1", port_, test::get_test_authority().issue_credentials(role, "alice")};
  }

  test::IoThread thread_;
  security::RevocationList revocations_;
  std::unique_ptr<AdminServer> server_;
  std::uint16_t port_ = 0;
  ClientRequest request_{.method = "POST", .target = "/private", .timeout = 30s};
};

TEST_F(AdminSecurityTest, CarriesLargeBodiesForAdministrator) {
  for (std::size_t index = 0; index < 500'000; ++index)
    request_.body += static_cast<char>(index % 251);
  const ClientResponse response = send_request(get_address(Role::kAdmin), request_);
  EXPECT_EQ(response.status, 200);
  EXPECT_TRUE(response.body == request_.body);
}

TEST_F(AdminSecurityTest, ServesOnlyPublicRoutesOverPlainHttp) {
  EXPECT_EQ(send_request({"127.0.0.1", port_}, request_).status, 401);
  request_.target = "/public";
  EXPECT_EQ(send_request({"127.0.0.1", port_}, request_).status, 200);
}

TEST_F(AdminSecurityTest, RefusesNodeAndControllerCredentials) {
  for (const Role role : {Role::kNode, Role::kController}) {
    const ClientResponse response = send_request(get_address(role), request_);
    EXPECT_EQ(response.status, 403);
    EXPECT_THAT(response.body, HasSubstr("expected role=admin"));
  }
}

TEST_F(AdminSecurityTest, FailsHandshakeWithAdministratorOfForeignAuthority) {
  const ClientResponse response = send_request(
      {"127.0.0.1", port_, test::TestAuthority().issue_credentials(Role::kAdmin, "alice")},
      request_);
  EXPECT_EQ(response.status, 0);
  EXPECT_THAT(response.error, HasSubstr("certificate verify failed"));
}

TEST_F(AdminSecurityTest, RefusesRevokedAdministratorOnOpenConnection) {
  boost::asio::io_context io_context;
  HttpClient client(io_context);
  const HttpAddress address = get_address(Role::kAdmin);
  const auto fetch_status = [&] {
    int status = 0;
    client.send_request(address, request_,
                        [&](const ClientResponse& response) { status = response.status; });
    io_context.restart();
    io_context.run();
    return status;
  };
  EXPECT_EQ(fetch_status(), 200);
  thread_.run_function([this] { revocations_.add_id("alice"); });
  EXPECT_EQ(fetch_status(), 403);
}

TEST_F(AdminSecurityTest, SendsNothingToNodeInPlaceOfController) {
  request_.server_role = Role::kController;
  EXPECT_THAT(send_request(get_address(Role::kAdmin), request_).error,
              HasSubstr("no certificate with role=controller"));
}

// Each step of the procedure in docs/security.md must work with its predecessor.
TEST(AuthorityReplacementTest, ConnectsAdjacentStepsAndFinallyRefusesTheOldAuthority) {
  test::TestAuthority old_authority;
  test::TestAuthority new_authority;
  const std::string old_pem = storage::read_file(old_authority.get_directory() / "ca.pem");
  const std::string new_pem = storage::read_file(new_authority.get_directory() / "ca.pem");
  const auto issue_credentials = [](test::TestAuthority& issuer, const std::string& trusted_pem) {
    const std::filesystem::path directory = issuer.issue_files(Role::kAdmin, "a");
    security::replace_file(directory / "ca.pem", trusted_pem, {.is_synced = false});
    return std::make_shared<security::MutualTlsContext>(directory);
  };
  const std::vector<security::MutualTlsPointer> steps = {
      issue_credentials(old_authority, old_pem),
      issue_credentials(old_authority, old_pem + new_pem),
      issue_credentials(new_authority, old_pem + new_pem),
      issue_credentials(new_authority, new_pem)};
  const auto can_connect = [&](std::size_t client_step, std::size_t server_step) {
    test::IoThread thread;
    std::unique_ptr<AdminServer> server;
    const std::uint16_t port = thread.run_function([&] {
      server = std::make_unique<AdminServer>(
          thread.get_io_context(),
          AdminServerOptions{.host = "127.0.0.1", .credentials = steps[server_step]});
      return server->get_port();
    });
    const int status =
        send_request({"127.0.0.1", port, steps[client_step]}, {.timeout = 30s}).status;
    thread.run_function([&] { server.reset(); });
    return status != 0;
  };
  for (std::size_t step = 1; step < steps.size(); ++step) {
    EXPECT_TRUE(can_connect(step - 1, step)) << step;
    EXPECT_TRUE(can_connect(step, step - 1)) << step;
  }
  EXPECT_FALSE(can_connect(1, 3));
}

}  // namespace
}  // namespace vmesh::net
