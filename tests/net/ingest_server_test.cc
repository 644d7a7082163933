#include "net/ingest_server.h"

#include <gtest/gtest.h>

#include <boost/asio/post.hpp>
#include <deque>
#include <nlohmann/json.hpp>
#include <thread>

#include "net/ingest_framing.h"
#include "support/blocking_queue.h"
#include "support/io_thread.h"
#include "support/tcp_client.h"

namespace vmesh::net {
namespace {

using test::TcpClient;

void expect_final_error(TcpClient& client, std::string_view expected_code, bool retryable) {
  const std::string stream = client.read_until_closed();
  std::string_view input = stream;
  const FramedMessage message = IngestParser().parse_message(input).value_or(FramedMessage{});
  ASSERT_EQ(message.type, ingest::kError);
  const auto json = nlohmann::json::parse(message.body);
  EXPECT_EQ(json["code"].get<std::string>(), expected_code);
  EXPECT_EQ(json["retryable"], retryable);
  EXPECT_EQ(input, "");
}

class IngestServerTest : public testing::Test {
 protected:
  void TearDown() override {
    thread_.run_function([this] { server_.reset(); });
  }

  // The handler pauses the connection when it receives the body "pause".
  std::uint16_t start_server(IngestServerOptions options = {}) {
    options.host = test::kLoopbackHost;
    return thread_.run_function([&] {
      server_ =
          std::make_unique<IngestServer>(thread_.get_io_context(), options, [this](Input input) {
            const auto* message = std::get_if<IngestMessage>(&input);
            if (message != nullptr && message->body == "pause") {
              server_->execute(PauseIngest{message->connection_id, true});
            }
            inputs_.push(std::move(input));
          });
      return server_->get_port();
    });
  }

  template <typename IngestEffect>
  void execute_effect(const IngestEffect& effect) {
    thread_.run_function([&] { server_->execute(effect); });
  }

  void set_frozen(bool frozen) {
    thread_.run_function([&] { server_->set_frozen(frozen); });
  }

  IngestMessage pop_message() { return std::get<IngestMessage>(inputs_.pop()); }
  ConnectionId pop_closed_id() { return std::get<IngestClosed>(inputs_.pop()).connection_id; }

  ConnectionId send_hello(TcpClient& client) {
    client.send_bytes(encode_ingest_message(ingest::kHello, "{}"));
    return pop_message().connection_id;
  }

  bool wait_until_no_connections() {
    return test::wait_until([this] {
      return thread_.run_function([this] { return server_->get_connection_count(); }) == 0;
    });
  }

  test::IoThread thread_;
  test::BlockingQueue<Input> inputs_;
  std::unique_ptr<IngestServer> server_;
};

TEST_F(IngestServerTest, CarriesMessagesBothWaysAndReportsClose) {
  TcpClient client(start_server());
  const ConnectionId id = send_hello(client);
  const std::string body(kMaxIngestMessageSize - 1, 'x');
  client.send_bytes(encode_ingest_message(ingest::kFrame, body));
  const IngestMessage message = pop_message();
  EXPECT_EQ(message.type, ingest::kFrame);
  EXPECT_TRUE(message.body == body);
  execute_effect(SendIngest{id, ingest::kAck, "12345678"});
  EXPECT_EQ(client.read_bytes(13), encode_ingest_message(ingest::kAck, "12345678"));
  client.shut_down_output();
  EXPECT_EQ(pop_closed_id(), id);
  EXPECT_TRUE(wait_until_no_connections());
}

TEST_F(IngestServerTest, RejectsOversizedFirstMessageWithoutInput) {
  TcpClient client(start_server());
  client.send_request("GET", "/");
  expect_final_error(client, "bad_message", false);
  EXPECT_FALSE(inputs_.wait_for_value(0ms));
}

TEST_F(IngestServerTest, RejectsZeroLengthAndReportsClose) {
  TcpClient client(start_server());
  const ConnectionId id = send_hello(client);
  client.send_bytes(std::string(4, '\0'));
  expect_final_error(client, "bad_message", false);
  EXPECT_EQ(pop_closed_id(), id);
}

TEST_F(IngestServerTest, AppliesHelloTimeoutOnlyBeforeFirstMessage) {
  const std::uint16_t port = start_server({.hello_timeout = 300ms});
  TcpClient publisher(port);
  send_hello(publisher);
  TcpClient silent(port);
  expect_final_error(silent, "bad_message", false);
  EXPECT_FALSE(publisher.wait_for_input(20ms));
}

TEST_F(IngestServerTest, DeliversFinalErrorWithoutResetWhileClientKeepsSending) {
  TcpClient client(start_server({.close_timeout = 10s}));
  client.send_bytes(encode_ingest_message(ingest::kHello, "pause"));
  const ConnectionId id = pop_message().connection_id;
  client.send_bytes(encode_ingest_message(ingest::kFrame, "unread"));
  execute_effect(SendIngest{id, ingest::kError, R"({"code":"unauthorized","retryable":false})"});
  execute_effect(CloseIngest{id});
  client.send_bytes(std::string(std::size_t{16} << 20, 'x'));
  expect_final_error(client, "unauthorized", false);
  client.shut_down_output();
  EXPECT_TRUE(wait_until_no_connections());
  EXPECT_FALSE(inputs_.wait_for_value(0ms));
}

TEST_F(IngestServerTest, ReleasesClosingConnectionThatClientKeepsOpen) {
  TcpClient client(start_server({.close_timeout = 20ms}));
  execute_effect(CloseIngest{send_hello(client)});
  EXPECT_TRUE(wait_until_no_connections());
}

TEST_F(IngestServerTest, HoldsMessagesOfSameReadWhilePaused) {
  TcpClient client(start_server());
  client.send_bytes(encode_ingest_message(ingest::kHello, "pause") +
                    encode_ingest_message(ingest::kFrame, "first"));
  const ConnectionId id = pop_message().connection_id;
  client.send_bytes(encode_ingest_message(ingest::kFrame, "second"));
  EXPECT_FALSE(inputs_.wait_for_value(50ms));
  execute_effect(PauseIngest{id, false});
  EXPECT_EQ(pop_message().body, "first");
  EXPECT_EQ(pop_message().body, "second");
}

TEST_F(IngestServerTest, DefersReplyAfterABacklogAlthoughTheSocketIsEmpty) {
  TcpClient client(start_server({.defers_replies = true}));
  client.send_bytes(encode_ingest_message(ingest::kHello, "pause"));
  const ConnectionId id = pop_message().connection_id;
  client.send_bytes(encode_ingest_message(ingest::kFrame, std::string(20'000, 'x')));
  EXPECT_FALSE(inputs_.wait_for_value(50ms));
  const MonotonicTime resume_time = MonotonicClock::now();
  execute_effect(PauseIngest{id, false});
  EXPECT_EQ(pop_message().type, ingest::kFrame);
  execute_effect(SendIngest{id, ingest::kAck, "12345678"});
  EXPECT_EQ(client.read_bytes(13), encode_ingest_message(ingest::kAck, "12345678"));
  EXPECT_GE(MonotonicClock::now() - resume_time, 2s);
}

TEST_F(IngestServerTest, ClosesConnectionWhoseClientDoesNotRead) {
  TcpClient client(start_server());
  const ConnectionId id = send_hello(client);
  for (int count = 0; count < 64; ++count) {
    execute_effect(SendIngest{id, ingest::kAck, std::string(std::size_t{1} << 20, 'x')});
  }
  EXPECT_EQ(pop_closed_id(), id);
}

TEST_F(IngestServerTest, RefusesConnectionsAboveLimitWithRetryableError) {
  const std::uint16_t port = start_server({.max_connection_count = 1});
  TcpClient admitted(port);
  send_hello(admitted);
  TcpClient refused(port);
  expect_final_error(refused, "overloaded", true);
}

TEST_F(IngestServerTest, NewConnectionDisplacesOnlyTheOldestSilentOne) {
  const std::uint16_t port = start_server({.max_opening_count = 2});
  TcpClient active(port);
  const ConnectionId active_id = send_hello(active);
  TcpClient oldest(port);
  TcpClient second(port);
  TcpClient third(port);
  expect_final_error(oldest, "overloaded", true);
  EXPECT_NE(send_hello(second), send_hello(third));
  EXPECT_EQ(send_hello(active), active_id);
}

TEST_F(IngestServerTest, TransfersNothingWhileFrozen) {
  const std::uint16_t port = start_server();
  TcpClient client(port);
  const ConnectionId id = send_hello(client);
  set_frozen(true);
  execute_effect(SendIngest{id, ingest::kKeepalive, ""});
  client.send_bytes(encode_ingest_message(ingest::kFrame, "held"));
  TcpClient late_client(port);
  late_client.send_bytes(encode_ingest_message(ingest::kHello, "held"));
  EXPECT_FALSE(client.wait_for_input(50ms));
  EXPECT_FALSE(inputs_.wait_for_value(0ms));
  set_frozen(false);
  EXPECT_EQ(client.read_bytes(5), encode_ingest_message(ingest::kKeepalive, ""));
  EXPECT_EQ(pop_message().body, "held");
  EXPECT_EQ(pop_message().body, "held");
}

TEST_F(IngestServerTest, RefusedConnectionsKeepNoBroadcasterOut) {
  const std::uint16_t port = start_server({.max_connection_count = 2, .close_timeout = 60s});
  std::deque<TcpClient> refused_clients;
  for (int count = 0; count < 100; ++count) {
    refused_clients.emplace_back(port).send_request("GET", "/");
    expect_final_error(refused_clients.back(), "bad_message", false);
    ASSERT_FALSE(HasFailure());
  }
  TcpClient publisher(port);
  send_hello(publisher);
  EXPECT_LT(thread_.run_function([this] { return server_->get_connection_count(); }), 100);
}

TEST(IngestServerSchedulingTest, OtherHandlersRunBetweenExpensiveMessages) {
  constexpr int kClientCount = 20;
  constexpr int kMessageCount = 20;
  boost::asio::io_context io_context;
  int delivered_count = 0;
  const IngestServer server(io_context, {.host = test::kLoopbackHost}, [&](const Input&) {
    std::this_thread::sleep_for(1ms);
    ++delivered_count;
  });
  std::deque<TcpClient> clients;
  for (int index = 0; index < kClientCount * kMessageCount; ++index) {
    if (index % kMessageCount == 0) clients.emplace_back(server.get_port());
    clients.back().send_bytes(encode_ingest_message(ingest::kFrame, "x"));
  }
  while (delivered_count < kClientCount * kMessageCount) {
    const int previous_count = delivered_count;
    bool has_run = false;
    boost::asio::post(io_context, [&] { has_run = true; });
    while (!has_run) io_context.run_one();
    ASSERT_LE(delivered_count - previous_count, 4);
  }
}

TEST_F(IngestServerTest, AcceptsAHelloBodyOfTheMaximumSize) {
  TcpClient client(start_server());
  client.send_bytes(encode_ingest_message(ingest::kHello, std::string(ingest::kMaxHelloSize, ' ')));
  EXPECT_EQ(pop_message().body.size(), ingest::kMaxHelloSize);
}

}  // namespace
}  // namespace vmesh::net
