#include "net/admin_server.h"

#include <gmock/gmock.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "support/blocking_queue.h"
#include "support/io_thread.h"
#include "support/tcp_client.h"

namespace vmesh::net {
namespace {

using test::TcpClient;
using testing::HasSubstr;

class AdminServerTest : public testing::Test {
 protected:
  void TearDown() override { stop_server(); }

  void stop_server() {
    thread_.run_function([this] { server_.reset(); });
  }

  std::uint16_t start_server(AdminServerOptions options = {}) {
    options.host = test::kLoopbackHost;
    return thread_.run_function([&] {
      server_ = std::make_unique<AdminServer>(thread_.get_io_context(), options);
      const auto echo = [](const AdminRequest& request, const AdminResponder& respond) {
        respond({.body = fmt::format("{}|{}|{}|{}", request.parameter, request.query,
                                     request.authorization, request.body)});
      };
      server_->add_public_route("GET", "/echo", echo);
      server_->add_public_route("POST", "/items/*/echo", echo);
      server_->add_public_route("GET", "/deferred",
                                [this](const AdminRequest&, AdminResponder respond) {
                                  responders_.push(std::move(respond));
                                });
      server_->add_public_route("GET", "/throw",
                                [](const AdminRequest& request, const AdminResponder&) {
                                  if (request.query.empty()) throw std::runtime_error("unexpected");
                                  throw Error("bad_name", "name={}", request.query);
                                });
      return server_->get_port();
    });
  }

  test::IoThread thread_;
  test::BlockingQueue<AdminResponder> responders_;
  std::unique_ptr<AdminServer> server_;
};

TEST_F(AdminServerTest, PassesParameterQueryAuthorizationAndBodyOfPipelinedRequests) {
  TcpClient client(start_server());
  client.send_bytes(
      "POST /items/a/echo?b=1 HTTP/1.1\r\nAuthorization: c\r\nContent-Length: 2\r\n\r\nde"
      "GET /echo HTTP/1.1\r\n\r\n");
  EXPECT_EQ(client.read_response().body, "a|b=1|c|de");
  EXPECT_EQ(client.read_response().body, "|||");
}

TEST_F(AdminServerTest, OmitsBodyForHead) {
  TcpClient client(start_server());
  client.send_request("HEAD", "/echo", "Connection: close\r\n");
  EXPECT_EQ(client.read_response_header().fields["Content-Length"], "3");
  EXPECT_EQ(client.read_until_closed(), "");
}

TEST_F(AdminServerTest, SendsContinueBeforeReadingBody) {
  TcpClient client(start_server());
  client.send_request("POST", "/items/a/echo", "Expect: 100-continue\r\nContent-Length: 1\r\n");
  EXPECT_EQ(client.read_response().status, 100);
  client.send_bytes("x");
  EXPECT_EQ(client.read_response().body, "a|||x");
}

TEST_F(AdminServerTest, DistinguishesUnknownPathFromWrongMethod) {
  TcpClient client(start_server());
  for (const char* target : {"/none", "/items//echo", "/items/a/b/echo", "/\xff\""}) {
    const auto response = client.fetch_target(target);
    EXPECT_EQ(response.status, 404) << target;
    EXPECT_EQ(nlohmann::json::parse(response.body)["code"], "not_found");
  }
  auto response = client.fetch_target("/items/a/echo");
  EXPECT_EQ(response.status, 405);
  EXPECT_EQ(response.fields["Allow"], "POST");
}

TEST_F(AdminServerTest, ConvertsHandlerExceptionsToErrors) {
  TcpClient client(start_server());
  const auto response = client.fetch_target("/throw?x");
  EXPECT_EQ(response.status, 400);
  EXPECT_EQ(response.body, R"({"code":"bad_name","message":"name=x"})");
  EXPECT_EQ(client.fetch_target("/throw").status, 500);
}

TEST_F(AdminServerTest, UsesOnlyFirstReplyFromAnotherThread) {
  TcpClient client(start_server());
  client.send_request("GET", "/deferred");
  const AdminResponder first = responders_.pop();
  first({.body = "first"});
  EXPECT_EQ(client.read_response().body, "first");
  client.send_request("GET", "/deferred");
  const AdminResponder second = responders_.pop();
  first({.body = "repeated"});
  second({.body = "second"});
  EXPECT_EQ(client.read_response().body, "second");
}

TEST_F(AdminServerTest, Answers504WhenHandlerTimesOut) {
  TcpClient client(start_server({.handler_timeout = 20ms}));
  EXPECT_EQ(client.fetch_target("/deferred").status, 504);
}

TEST_F(AdminServerTest, RejectsMalformedAndOversizedRequestsThenCloses) {
  const std::uint16_t port = start_server({.max_body_size = 100});
  const std::string padding(200'000, 'a');
  const std::map<int, std::string> requests = {
      {400, "\x01 nonsense\r\n\r\n"},
      {413, "POST /items/a/echo HTTP/1.1\r\nContent-Length: 200000\r\n\r\n" + padding},
      {431, "GET /echo HTTP/1.1\r\nX: " + padding + "\r\n\r\n"}};
  for (const auto& [expected_status, request] : requests) {
    TcpClient client(port);
    client.send_bytes(request);
    EXPECT_EQ(client.read_response().status, expected_status);
    EXPECT_EQ(client.read_until_closed(), "");
  }
}

TEST_F(AdminServerTest, RefusesConnectionsAboveLimitWhileAllAwaitHandlers) {
  const std::uint16_t port = start_server({.max_connection_count = 1});
  TcpClient admitted(port);
  admitted.send_request("GET", "/deferred");
  const AdminResponder respond = responders_.pop();
  EXPECT_THAT(TcpClient(port).fetch_target("/echo").body, HasSubstr("overloaded"));
  respond({});
  EXPECT_EQ(admitted.read_response().status, 200);
}

TEST_F(AdminServerTest, ReplacesOldestIdleConnectionAtLimit) {
  const std::uint16_t port = start_server({.max_connection_count = 8});
  TcpClient busy(port);
  busy.send_request("GET", "/deferred");
  const AdminResponder respond = responders_.pop();
  std::deque<TcpClient> idle_clients;
  while (idle_clients.size() < 100) idle_clients.emplace_back(port);
  EXPECT_EQ(TcpClient(port).fetch_target("/echo").status, 200);
  EXPECT_EQ(idle_clients.front().read_until_closed(), "");
  EXPECT_EQ(idle_clients.back().fetch_target("/echo").status, 200);
  respond({});
  EXPECT_EQ(busy.read_response().status, 200);
}

TEST_F(AdminServerTest, ClosesIdleConnection) {
  EXPECT_EQ(TcpClient(start_server({.idle_timeout = 20ms})).read_until_closed(), "");
}

TEST_F(AdminServerTest, IgnoresReplyAfterDestruction) {
  TcpClient client(start_server());
  client.send_request("GET", "/deferred");
  const AdminResponder respond = responders_.pop();
  stop_server();
  respond({});
  EXPECT_EQ(client.read_until_closed(), "");
}

}  // namespace
}  // namespace vmesh::net
