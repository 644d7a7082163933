// Which servers a command believes.

#include "client/admin_client.h"

#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <list>

#include "core/error.h"
#include "net/admin_server.h"
#include "support/io_thread.h"
#include "support/tcp_client.h"
#include "support/test_authority.h"

namespace vmesh::client {
namespace {

using security::Role;

struct MockProcess {
  std::string id;
  Role role = Role::kController;
  Json overview_changes = Json::object();
  std::set<std::string> revoked_ids;
  bool is_ready = true;
};

class AdminClientTest : public testing::Test {
 protected:
  void TearDown() override {
    thread_.run_function([this] { servers_.clear(); });
  }

  // Every answer has the field "server", with the id of `process`.
  net::HttpAddress start_server(const MockProcess& process) {
    Json body = {{"server", process.id},   {"revoked_ids", process.revoked_ids},
                 {"nodes", listed_nodes},  {"controllers", Json::array()},
                 {"etcd", Json::array()},  {"store_available", true},
                 {"store_verified", true}, {"store_fenced", false},
                 {"hears_fleet", true}};
    body.update(process.overview_changes);
    const net::AdminServerOptions options{
        .host = test::kLoopbackHost,
        .credentials = test::get_test_authority().issue_credentials(process.role, process.id)};
    return thread_.run_function([&] {
      net::AdminServer& server = servers_.emplace_back(thread_.get_io_context(), options);
      const auto create_handler = [&](int status) {
        return
            [reply = net::AdminReply{status, body.dump()}](
                const net::AdminRequest&, const net::AdminResponder& respond) { respond(reply); };
      };
      server.add_route("GET", "/readyz", create_handler(process.is_ready ? 200 : 503));
      server.add_route("GET", "/v1/*", create_handler(200));
      server.add_route("POST", "/v1/*", create_handler(200));
      return net::HttpAddress{test::kLoopbackHost, server.get_port()};
    });
  }

  static AdminClient create_client(std::vector<net::HttpAddress> addresses) {
    return {std::move(addresses), test::get_test_authority().issue_files(Role::kAdmin, "admin")};
  }

  Json listed_nodes = Json::array();

 private:
  test::IoThread thread_;
  std::list<net::AdminServer> servers_;
};

TEST_F(AdminClientTest, RefusesTheCertificateOfANodeAtTheAddressOfAController) {
  const AdminClient admin = create_client({start_server({.id = "n1", .role = Role::kNode})});
  EXPECT_THROW(std::ignore = admin.get_overview(), Error);
  EXPECT_THROW(std::ignore = admin.list_channels(), Error);
  EXPECT_THROW(std::ignore = admin.list_processes(), Error);
}

TEST_F(AdminClientTest, SkipsARevokedControllerThatDeniesItsRevocation) {
  const AdminClient admin =
      create_client({start_server({.id = "c1"}), start_server({.id = "c2", .revoked_ids = {"c1"}}),
                     start_server({.id = "c3", .revoked_ids = {"c1"}})});
  EXPECT_NE(admin.get_overview().at("server"), "c1");
  EXPECT_NE(admin.list_channels().at("server"), "c1");
  EXPECT_NE(admin.get_backup().at("server"), "c1");
  EXPECT_NE(admin.create_channel(Json::object()).at("server"), "c1");
}

TEST_F(AdminClientTest, IgnoresTheListOfAControllerThatMostOthersHaveRevoked) {
  const std::vector<net::HttpAddress> addresses{
      start_server({.id = "c1", .revoked_ids = {"c2", "c3"}}),
      start_server({.id = "c2", .revoked_ids = {"c1"}}),
      start_server({.id = "c3", .revoked_ids = {"c1"}})};
  for (int round = 0; round < 5; ++round) {  // The order of the answers varies.
    const Json backup = create_client(addresses).get_backup();
    EXPECT_NE(backup.at("server"), "c1");
    EXPECT_EQ(backup.at("revoked_ids"), Json::array({"c1"}));
  }
}

TEST_F(AdminClientTest, UsesNeitherOfTwoControllersThatRevokeEachOther) {
  const AdminClient admin = create_client({start_server({.id = "c1", .revoked_ids = {"c2"}}),
                                           start_server({.id = "c2", .revoked_ids = {"c1"}})});
  EXPECT_THROW(std::ignore = admin.get_overview(), Error);
}

TEST_F(AdminClientTest, TakesTheOverviewOfAControllerThatHearsTheFleetAndReadsItsStore) {
  const AdminClient admin =
      create_client({start_server({.id = "c1", .overview_changes = {{"store_fenced", true}}}),
                     start_server({.id = "c2", .overview_changes = {{"hears_fleet", false}}}),
                     start_server({.id = "c3", .overview_changes = {{"store_available", false}}}),
                     start_server({.id = "c4"})});
  EXPECT_EQ(admin.get_overview().at("server"), "c4");
}

TEST_F(AdminClientTest, DoesNotWaitForASilentControllerIfNoneReachesTheStore) {
  boost::asio::io_context io_context;
  const boost::asio::ip::tcp::acceptor silent_listener(
      io_context, {boost::asio::ip::make_address(test::kLoopbackHost), 0});
  const Json changes = {{"store_available", false}};
  const AdminClient admin =
      create_client({start_server({.id = "c1", .overview_changes = changes}),
                     start_server({.id = "c2", .overview_changes = changes}),
                     {test::kLoopbackHost, silent_listener.local_endpoint().port()}});
  const MonotonicTime start_time = MonotonicClock::now();
  EXPECT_FALSE(is_authoritative(admin.get_overview()));
  EXPECT_LT(MonotonicClock::now() - start_time, net::ClientRequest().timeout);
}

TEST_F(AdminClientTest, SendsAChangeToAControllerThatReachesTheStoreIfNoneIsReady) {
  const AdminClient admin = create_client(
      {start_server(
           {.id = "c1", .overview_changes = {{"store_available", false}}, .is_ready = false}),
       start_server({.id = "c2", .is_ready = false})});
  EXPECT_EQ(admin.create_channel(Json::object()).at("server"), "c2");
}

TEST_F(AdminClientTest, BackupHasTheRevocationsOfEveryController) {
  const AdminClient admin =
      create_client({start_server({.id = "c1"}), start_server({.id = "c2", .revoked_ids = {"a"}}),
                     start_server({.id = "c3", .revoked_ids = {"b"}})});
  EXPECT_EQ(admin.get_backup().at("revoked_ids"), Json::array({"a", "b"}));
}

TEST_F(AdminClientTest, BackupHasTheRevocationsThatASilentControllerGaveToTwoNodes) {
  for (const MockProcess& node :
       {MockProcess{.id = "n1", .role = Role::kNode, .revoked_ids = {"a"}},
        MockProcess{.id = "n2", .role = Role::kNode, .revoked_ids = {"a", "forged"}}}) {
    const net::HttpAddress address = start_server(node);
    listed_nodes.push_back({{"id", node.id}, {"host", address.host}, {"admin_port", address.port}});
  }
  // The client sends this server nothing.
  const net::HttpAddress silent_address = start_server({.id = "c2", .role = Role::kNode});
  const AdminClient admin = create_client({start_server({.id = "c1"}), silent_address});
  EXPECT_EQ(admin.get_backup().at("revoked_ids"), Json::array({"a"}));
}

}  // namespace
}  // namespace vmesh::client
