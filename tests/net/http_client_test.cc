#include "net/http_client.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>

#include "core/error.h"
#include "net/admin_server.h"
#include "support/io_thread.h"

namespace vmesh::net {
namespace {

using boost::asio::ip::tcp;
using testing::HasSubstr;

class HttpClientTest : public testing::Test {
 protected:
  void TearDown() override {
    thread.run_function([&] { servers.clear(); });
  }
  // The server echoes the body of POST / with `status`.
  HttpAddress start_server(int status, std::uint16_t port = 0) {
    return thread.run_function([&] {
      servers.push_back(std::make_unique<AdminServer>(
          thread.get_io_context(), AdminServerOptions{.host = "127.0.0.1", .port = port}));
      servers.back()->add_public_route(
          "POST", "/", [status](const AdminRequest& received, const AdminResponder& respond) {
            respond({status, received.body});
          });
      return HttpAddress{"127.0.0.1", servers.back()->get_port()};
    });
  }

  test::IoThread thread;
  std::vector<std::unique_ptr<AdminServer>> servers;
  boost::asio::io_context io_context;
  // Completes handshakes, and never answers.
  tcp::acceptor silent_acceptor{io_context, {boost::asio::ip::address_v4::loopback(), 0}};
  HttpAddress silent_address{"127.0.0.1", silent_acceptor.local_endpoint().port()};
  ClientRequest request{.method = "POST", .body = "{}", .timeout = 30s};
};

TEST_F(HttpClientTest, ReportsTimeoutWithAddress) {
  const ClientResponse response = send_request(silent_address, {.timeout = 50ms});
  EXPECT_EQ(response.status, 0);
  EXPECT_THAT(response.error, HasSubstr(format_http_address(silent_address)));
}

TEST_F(HttpClientTest, HedgesPastSilentAndFailingServers) {
  const HttpAddress expected_address = start_server(404);
  const ClientResponse response =
      send_hedged_request({silent_address, start_server(503), expected_address}, request, 10ms);
  EXPECT_EQ(response.status, 404);
  EXPECT_EQ(response.address, expected_address);
  EXPECT_EQ(send_hedged_request({start_server(503)}, request).status, 503);
}

TEST_F(HttpClientTest, ReconnectsWhenServerClosedPooledConnection) {
  HttpClient client(io_context);
  const HttpAddress address = start_server(200);
  std::vector<int> statuses;
  for (int attempt = 0; attempt < 2; ++attempt) {
    client.send_request(address, request, [&](const ClientResponse& response) {
      statuses.push_back(response.status);
    });
    io_context.restart();
    io_context.run();
    thread.run_function([&] { servers.clear(); });
    start_server(201, address.port);
  }
  EXPECT_THAT(statuses, testing::ElementsAre(200, 201));
}

TEST_F(HttpClientTest, ConnectsFromSourceHost) {
  HttpClient client(io_context, "127.0.0.9");
  client.send_request(silent_address, request, [](const ClientResponse&) {});
  EXPECT_EQ(silent_acceptor.accept().remote_endpoint().address().to_string(), "127.0.0.9");
}

TEST(HttpAddressTest, ParsesUrlsAndRejectsMalformedOnes) {
  EXPECT_EQ(parse_http_address("http://[::1]:2379/"), (HttpAddress{"::1", 2379}));
  for (const char* text : {"", "host", "host:0", "host:65536", "https://host:1", ":1", "host:1x"}) {
    EXPECT_THROW(std::ignore = parse_http_address(text), Error) << text;
  }
}

}  // namespace
}  // namespace vmesh::net
