#include "net/curl_client.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <future>

#include "net/admin_server.h"
#include "support/io_thread.h"

namespace vmesh::net {
namespace {

using boost::asio::ip::tcp;
using testing::HasSubstr;

class CurlClientTest : public testing::Test {
 protected:
  void SetUp() override {
    thread.run_function([&] {
      server.emplace(thread.get_io_context(), AdminServerOptions{.host = "127.0.0.1"});
      server->add_public_route("PUT", "/", [](const AdminRequest& received, const auto& respond) {
        respond({.status = 201, .body = received.body, .etag = received.if_match});
      });
      request.url = fmt::format("http://127.0.0.1:{}/", server->get_port());
    });
  }
  void TearDown() override {
    thread.run_function([&] { server.reset(); });
  }
  CurlResponse send_request(CurlClient::AddressFilter filter = {}) {
    CurlClient client(thread.get_io_context(), std::move(filter));
    const auto result = std::make_shared<std::promise<CurlResponse>>();
    std::future<CurlResponse> future = result->get_future();
    client.send_request(
        request, [result](CurlResponse response) { result->set_value(std::move(response)); });
    return future.get();
  }

  test::IoThread thread;
  std::optional<AdminServer> server;
  CurlRequest request{.method = "PUT",
                      .headers = {"If-Match: \"7\""},
                      .body = std::make_shared<const std::string>(std::string("a\0b", 3))};
};

TEST_F(CurlClientTest, TransfersHeadersAndBinaryBodies) {
  const CurlResponse response = send_request();
  EXPECT_EQ(response.status, 201);
  EXPECT_EQ(response.body, *request.body);
  EXPECT_EQ(response.headers.at("etag"), "\"7\"");
}

TEST_F(CurlClientTest, FailsIfBodyExceedsLimitUnlessItMayBeIncomplete) {
  request.max_response_size = 2;
  EXPECT_THAT(send_request().error, HasSubstr("exceeds 2 bytes"));
  request.accepts_incomplete_body = true;
  EXPECT_EQ(send_request().status, 201);
}

TEST_F(CurlClientTest, ConnectsOnlyToAllowedAddresses) {
  const CurlResponse response =
      send_request([](const auto& address) { return !address.is_loopback(); });
  EXPECT_TRUE(response.is_address_refused);
  EXPECT_THAT(response.error, HasSubstr("address=127.0.0.1"));
  EXPECT_EQ(send_request([](const auto& address) { return address.is_loopback(); }).status, 201);
}

TEST_F(CurlClientTest, TimesOutAtSilentServer) {
  const tcp::acceptor acceptor(thread.get_io_context(),
                               {boost::asio::ip::address_v4::loopback(), 0});
  request.url = fmt::format("http://127.0.0.1:{}/", acceptor.local_endpoint().port());
  request.timeout = 50ms;
  request.accepts_incomplete_body = true;
  const CurlResponse response = send_request();
  EXPECT_EQ(response.status, 0);
  EXPECT_THAT(response.error, HasSubstr("timed out"));
}

}  // namespace
}  // namespace vmesh::net
