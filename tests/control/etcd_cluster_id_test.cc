// EtcdClient with mock members of two etcd clusters.

#include <gmock/gmock.h>

#include <list>

#include "etcd/etcd_client.h"
#include "net/admin_server.h"
#include "support/tcp_client.h"
#include "support/test_authority.h"

namespace vmesh::control {
namespace {

class EtcdClusterIdTest : public testing::Test {
 protected:
  // `get_cluster_id` runs for each request.
  net::HttpAddress start_member(const std::function<int()>& get_cluster_id) {
    net::AdminServer& server = servers.emplace_back(
        io_context,
        net::AdminServerOptions{.host = test::kLoopbackHost, .credentials = credentials});
    server.add_public_route(
        "POST", "/v3/kv/range",
        [get_cluster_id](const net::AdminRequest&, const net::AdminResponder& respond) {
          respond({200, fmt::format(R"({{"header":{{"cluster_id":"{}","revision":"5"}}}})",
                                    get_cluster_id())});
        });
    return {test::kLoopbackHost, server.get_port()};
  }
  StoreReadResult read_store(EtcdClient& client) {
    std::vector<StoreReadResult> results;
    client.read_entries({.is_full = true},
                        [&](StoreReadResult result) { results.push_back(std::move(result)); });
    while (results.empty()) io_context.run_one();
    return results.front();
  }

  boost::asio::io_context io_context;
  security::MutualTlsPointer credentials =
      test::get_test_authority().issue_credentials(security::Role::kController, "controller");
  std::list<net::AdminServer> servers;
};

TEST_F(EtcdClusterIdTest, FailsReadWhosePagesComeFromTwoClusters) {
  int cluster_id = 0;
  EtcdClient client(io_context, test::kLoopbackHost, {start_member([&] { return ++cluster_id; })},
                    credentials);
  // A handshake may exceed the client's timeout on a busy machine.
  std::string error;
  for (int count = 0; count < 20 && error.find("cluster_id") == std::string::npos; ++count) {
    error = read_store(client).error;
  }
  EXPECT_THAT(error, testing::HasSubstr("cluster_id changed"));
}

}  // namespace
}  // namespace vmesh::control
