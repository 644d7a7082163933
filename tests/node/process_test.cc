#include "host/process.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <csignal>
#include <thread>

#include "host/process_routes.h"
#include "net/http_client.h"
#include "net/test_peer.h"
#include "support/error_text.h"
#include "support/tcp_client.h"
#include "support/temporary_directory.h"

namespace vmesh::node {
namespace {

using testing::HasSubstr;

class ProcessTest : public testing::Test {
 public:
  test::TemporaryDirectory directory;
  ProcessConfig config{.data_directory = directory.get_path() / "data",
                       .pid_file = directory.get_path() / "pid",
                       .log_file = directory.get_path() / "log"};
};

TEST_F(ProcessTest, RefusesPidFileAndDataDirectoryOfRunningProcess) {
  const Process process(config);
  EXPECT_THAT(test::get_error_text([&] { Process{config}; }), HasSubstr("lock on pid_file"));
  EXPECT_EQ(storage::read_file(config.pid_file), fmt::format("{}\n", getpid()));
  config.pid_file.clear();
  EXPECT_THAT(test::get_error_text([&] { Process{config}; }), HasSubstr("lock on data_directory"));
}

TEST_F(ProcessTest, StopsOnSigtermAndFlushesLog) {
  {
    Process process(config);
    process.schedule_tick(kDistantPast);
    process.run([] { ASSERT_EQ(std::raise(SIGTERM), 0); });
  }
  EXPECT_THAT(storage::read_file(config.log_file), HasSubstr(R"("event":"process_stopping")"));
}

TEST_F(ProcessTest, HandlesReadableSocketsBeforeLateTick) {
  Process process(config);
  net::TestPeer sender(process.get_io_context(), net::create_peer_options("a", "127.0.0.1"));
  net::TestPeer receiver(process.get_io_context(), net::create_peer_options("b", "127.0.0.1"));
  sender.transport.update_peer(receiver.info);
  sender.transport.send("b", Lane::kStream, net::create_numbered_message(0));
  ASSERT_TRUE(net::run_until(process.get_io_context(), [&] { return !receiver.numbers.empty(); }));
  // The tick's timer becomes readable before the socket, so the event loop reaches it first.
  boost::asio::post(process.get_io_context(), [&] {
    process.schedule_tick(kDistantPast);
    std::this_thread::sleep_for(50ms);
    sender.transport.send("b", Lane::kDatagram, net::create_numbered_message(1));
  });
  process.run([&] {
    EXPECT_THAT(receiver.numbers, testing::Contains(1));
    process.stop();
  });
}

TEST_F(ProcessTest, AdminRoutesReportStateAndRefuseFaultsByDefault) {
  Process process(config);
  net::AdminServer server(
      process.get_io_context(),
      {.host = test::kLoopbackHost,
       .credentials = test::get_test_authority().issue_credentials(security::Role::kNode, "a")});
  add_process_routes(
      server, process, config, [] { return Error("not_ready", "no controller answered"); },
      [](const net::EmulatedFaults&) { ADD_FAILURE() << "faults were set"; });
  process.report_event({.severity = Severity::kDebug, .name = "unlogged"});
  test::TcpClient client(server.get_port());
  const std::jthread core_thread([&](const std::stop_token& token) {
    const std::stop_callback stop_process(token, [&] { process.stop(); });
    process.run([] {});
  });
  EXPECT_EQ(client.fetch_target("/healthz").status, 200);
  EXPECT_EQ(client.fetch_target("/readyz").status, 503);
  EXPECT_THAT(client.fetch_target("/metrics").body,
              HasSubstr(R"(vmesh_events_total{event="unlogged"} 1)"));
  client.send_request("POST", "/v1/faults", "Content-Length: 0\r\n");
  EXPECT_EQ(client.read_response().status, 401);
  const net::HttpAddress address{
      test::kLoopbackHost, server.get_port(),
      test::get_test_authority().issue_credentials(security::Role::kAdmin, "alice")};
  EXPECT_THAT(net::send_request(address, {.method = "POST", .target = "/v1/faults"}).body,
              HasSubstr("fault_injection_disabled"));
}

TEST_F(ProcessTest, LogDropsLinesInsteadOfBlockingWhenOutputStalls) {
  ASSERT_EQ(mkfifo(config.log_file.c_str(), 0600), 0);
  const storage::File pipe(config.log_file, O_RDWR);
  const int saved_descriptor = dup(STDERR_FILENO);
  const int pipe_descriptor = open(config.log_file.c_str(), O_WRONLY);
  dup2(pipe_descriptor, STDERR_FILENO);
  close(pipe_descriptor);
  std::jthread reader;
  {
    EventLog log("a", {}, Severity::kInfo);
    for (int index = 0; index < 10'000; ++index) log.write_event({.name = "repeated"});
    EXPECT_GT(log.get_dropped_line_count(), 0);
    log.write_event({.name = "last"});
    reader = std::jthread([&] {
      for (std::string text; !text.ends_with("\"last\"}\n");) text += pipe.read_bytes(1);
    });
  }
  dup2(saved_descriptor, STDERR_FILENO);
  close(saved_descriptor);
}

TEST(EventFormatTest, EscapesTextAndKeepsSequenceZero) {
  const Event event{Severity::kWarning, "lease_lost", {0xab, 2}, "final", "720p", 7, 0,
                    "a\n\"\xff"};
  EXPECT_EQ(format_event(event, "c1-n1", std::chrono::system_clock::time_point(1500ms),
                         MonotonicTime(42ns)),
            R"({"time":"1970-01-01T00:00:01.500000Z","monotonic_ns":42,"level":"warning",)"
            R"("node":"c1-n1","event":"lease_lost","channel":"final","rendition":"720p",)"
            R"("channel_id":"00000000000000ab","log_number":2,"epoch":7,"sequence":0,)"
            "\"detail\":\"a\\n\\\"\xEF\xBF\xBD\"}");
}

}  // namespace
}  // namespace vmesh::node
