#include "http/viewer_server.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <deque>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "delivery/access/access_policy.h"
#include "delivery/serving/steering_snapshot.h"
#include "http/syn_filter.h"
#include "support/blocking_queue.h"
#include "support/tcp_client.h"
#include "support/token_signer.h"
#include "system/file_descriptor.h"

namespace vmesh::http {
namespace {

using test::TcpClient;
using testing::HasSubstr;

constexpr std::string_view kSegment = "/live/a/720p/5.seg";
constexpr std::string_view kPlaylist = "/live/a/720p/playlist.m3u8";
constexpr std::string_view kHeldSegment = "/live/held/720p/5.seg";

std::shared_ptr<const std::string> create_body(std::string text) {
  return std::make_shared<const std::string>(std::move(text));
}

// Larger than the socket buffers.
std::shared_ptr<const std::string> create_large_body() {
  std::string text(std::size_t{24} << 20, '\0');
  for (std::size_t index = 0; index < text.size(); index += 251) text[index] = index % 127;
  return create_body(std::move(text));
}

// The test answers requests for the channel "held". The fixture answers all others at once.
class ViewerServerTest : public testing::Test {
 protected:
  std::uint16_t start_server(ViewerServerOptions options = {}) {
    options.host = test::kLoopbackHost;
    server_.emplace(options, [this](ViewerRequest request) {
      if (request.channel == "held") return held_requests_.push(std::move(request));
      const bool is_segment = request.kind == ViewerRequest::Kind::kSegment;
      get_server().execute({.request_id = request.request_id,
                            .status = 200,
                            .body = create_body(is_segment ? "0123456789" : "#EXTM3U\n"),
                            .etag = is_segment ? "tag" : "",
                            .next_sequence = is_segment ? 0U : 6U});
    });
    return get_server().get_port();
  }

  ViewerServer& get_server() { return *server_; }  // NOLINT(bugprone-unchecked-optional-access)

  void answer_held_request(ViewerResponse response) {
    response.request_id = held_requests_.pop().request_id;
    get_server().execute(std::move(response));
  }

  bool wait_for_connection_count(std::uint64_t expected) {
    return test::wait_until(
        [&] { return get_server().get_statistics().connection_count == expected; });
  }

  test::BlockingQueue<ViewerRequest> held_requests_;
  std::optional<ViewerServer> server_;
};

// The channel "held" is signed.
class SignedViewerServerTest : public ViewerServerTest {
 protected:
  SignedViewerServerTest() {
    pb::ChannelConfig config;
    config.set_name("held");
    pb::PlaybackKeySet key_set;
    pb::PlaybackKey& key = *key_set.add_keys();
    key.set_id("main");
    key.set_public_key_pem(signer_.format_public_key());
    key.set_session_secret("secret");
    policy_ = std::make_shared<delivery::AccessPolicy>(
        1, config, std::make_shared<delivery::KeyRing>(key_set, delivery::KeyRing()),
        RevokedViewers());
  }

  TokenSigner signer_;
  delivery::AccessPolicyPointer policy_;
  const std::string path_ =
      "/live/held/" + format_session(delivery::create_session("secret", {"held"}, 0, 0)) + '/';
};

TEST_F(SignedViewerServerTest, RepeatsAJoinAfterAChallengeAndClosesAfterARefusedToken) {
  TcpClient client(start_server({.thread_count = 1}));
  const std::string token =
      signer_.sign_token({{"alg", "ES256"}, {"kid", "main"}}, {{"sub", "held"}, {"exp", 1e12}});
  client.send_request("GET", "/live/held/index.m3u8?token=" + token);
  answer_held_request({.status = 401, .policy = policy_});
  const ViewerRequest repeated = held_requests_.pop();
  EXPECT_TRUE(repeated.is_authorized);
  get_server().execute({.request_id = repeated.request_id,
                        .status = 200,
                        .body = create_body("http://a/live/held/720p/playlist.m3u8\n"),
                        .policy = policy_});
  EXPECT_EQ(client.read_response().body, "http://a" + path_ + "720p/playlist.m3u8\n");
  EXPECT_EQ(client.fetch_target("/live/held/index.m3u8?token=a" + token).status, 401);
  EXPECT_EQ(client.read_until_closed(), "");
  EXPECT_EQ(get_server().get_statistics().core_requests_total, 2);
}

TEST_F(SignedViewerServerTest, ChecksEachViewerOfASharedResponse) {
  const std::uint16_t port = start_server({.thread_count = 1});
  TcpClient viewer(port);
  TcpClient intruder(port);
  // Neither request is checked on arrival, since the channel may still be public.
  viewer.send_request("GET", path_ + "720p/5.seg");
  const ViewerRequest request = held_requests_.pop();
  intruder.send_request("GET", kHeldSegment);
  get_server().execute({.request_id = request.request_id,
                        .status = 200,
                        .body = create_body("media"),
                        .etag = "tag",
                        .policy = policy_});
  EXPECT_EQ(viewer.read_response().body, "media");
  EXPECT_EQ(intruder.read_response().status, 401);
  // The connection that had a session has no claim without it.
  EXPECT_EQ(viewer.fetch_target(kHeldSegment).status, 401);

  viewer.send_request("GET", path_ + "720p/playlist.m3u8");
  answer_held_request(
      {.status = 307, .location = "http://b/live/held/720p/playlist.m3u8", .policy = policy_});
  EXPECT_EQ(viewer.read_response().fields["Location"], "http://b" + path_ + "720p/playlist.m3u8");
}

TEST_F(ViewerServerTest, ReleasesBodyAboveBudgetAndResumesItAfterRefusal) {
  const auto expected = create_large_body();
  const std::uint16_t port = start_server({.max_held_body_size = expected->size()});
  std::deque<TcpClient> clients;
  std::vector<std::weak_ptr<const std::string>> bodies;
  for (int index = 0; index < 3; ++index) {
    clients.emplace_back(port).send_request("GET", fmt::format("/live/held/720p/{}.seg", index));
    const auto body = create_body(*expected);
    bodies.emplace_back(body);
    answer_held_request({.status = 200, .body = body, .etag = "tag"});
    ASSERT_EQ(clients.back().read_response_header().status, 200);
  }
  ASSERT_TRUE(test::wait_until([&] { return bodies[1].expired() && bodies[2].expired(); }));
  EXPECT_TRUE(clients[0].read_bytes(expected->size()) == *expected);
  ASSERT_TRUE(test::wait_until([&] { return bodies[0].expired(); }));

  std::jthread core([&] {
    answer_held_request({.status = 503});
    answer_held_request({.status = 200, .body = expected, .etag = "tag"});
    answer_held_request({.status = 410, .body = create_body("expired")});
  });
  EXPECT_TRUE(clients[1].read_bytes(expected->size()) == *expected);
  const std::string truncated = clients[2].read_until_closed();
  EXPECT_LT(truncated.size(), expected->size());
  EXPECT_TRUE(expected->starts_with(truncated));
}

TEST_F(ViewerServerTest, SendsLargeGzipBodyFromItsFile) {
  TcpClient client(start_server());
  const auto body = create_large_body();
  const auto gzip_body = create_body(body->substr(1, 1 << 20));
  for (int index = 0; index < 5; ++index) {
    client.send_request("GET", "/live/held/720p/playlist.m3u8", "Accept-Encoding: gzip\r\n");
    answer_held_request({.status = 200, .body = body, .gzip_body = gzip_body});
    ASSERT_EQ(client.read_response_header().status, 200);
    ASSERT_TRUE(client.read_bytes(gzip_body->size()) == *gzip_body);
  }
}

TEST_F(ViewerServerTest, CountsLoadOnlyOfConnectionsThatRequestSegments) {
  TcpClient client(start_server());
  for (int index = 0; index < 20; ++index) client.fetch_target("/live/a/index.m3u8");
  EXPECT_EQ(get_server().get_statistics().busy_time_total, 0s);
  EXPECT_EQ(get_server().get_statistics().start_total, 0U);
  for (int index = 0; index < 3; ++index) client.fetch_target(kSegment);
  EXPECT_GT(get_server().get_statistics().busy_time_total, 0s);
  EXPECT_EQ(get_server().get_statistics().start_total, 1U);
}

TEST_F(ViewerServerTest, UsesNoMoreCpuThanItsLimit) {
  TcpClient client(start_server());
  get_server().set_limits({.egress_bps = 1e12, .cores = 0.05});
  client.fetch_target(kSegment);
  const MonotonicTime start_time = MonotonicClock::now();
  const Duration end_cpu_time = get_server().get_statistics().cpu_time_total + 40ms;
  while (get_server().get_statistics().cpu_time_total < end_cpu_time) client.fetch_target(kSegment);
  EXPECT_GT(MonotonicClock::now() - start_time, 400ms);
}

TEST_F(ViewerServerTest, DeflectsOnlyTheFirstPlaylistRequestOfAConnectionThatHasNotJoined) {
  const std::uint16_t port = start_server();
  TcpClient earlier_client(port);
  EXPECT_EQ(earlier_client.fetch_target(kPlaylist).status, 200);
  get_server().set_limits({.egress_bps = 1e12, .cores = 1, .deflects_viewers = true});
  EXPECT_EQ(earlier_client.fetch_target(kPlaylist).status, 200);

  TcpClient arriving_client(port);
  EXPECT_EQ(arriving_client.fetch_target(kSegment).status, 200);
  auto refusal = arriving_client.fetch_target(kPlaylist);
  EXPECT_EQ(refusal.status, 503);
  EXPECT_EQ(refusal.fields["Retry-After"], "1");
  EXPECT_EQ(arriving_client.fetch_target(kPlaylist).status, 200);

  TcpClient joining_client(port);
  joining_client.fetch_target("/live/a/index.m3u8");
  EXPECT_EQ(joining_client.fetch_target(kPlaylist).status, 200);
  const std::string proxied_target = fmt::format("{}?{}", kPlaylist, kRelativeParameter);
  EXPECT_EQ(TcpClient(port).fetch_target(proxied_target).status, 200);
}

TEST_F(ViewerServerTest, NeverDeflectsAViewerThatThisNodeAdmitted) {
  const std::uint16_t port = start_server({.node_id = "c1-n1"});
  get_server().set_limits({.egress_bps = 1e12, .cores = 1, .deflects_viewers = true});
  const auto fetch_status = [&](std::string_view node_id) {
    return TcpClient(port).fetch_target(fmt::format("{}?node={}", kPlaylist, node_id)).status;
  };
  EXPECT_EQ(fetch_status("c1-n1"), 200);
  EXPECT_EQ(fetch_status("c1-n10"), 503);
  EXPECT_EQ(fetch_status(""), 503);
}

TEST_F(ViewerServerTest, RefusesPlaylistsAndJoinsOfViewersBeyondTheLastOrder) {
  TcpClient client(start_server());
  get_server().set_limits(
      {.egress_bps = 1e12, .cores = 1, .max_viewer_order = 0x20, .shed_retry_delay = 8s});
  const auto fetch_playlist = [&](std::string_view order) {
    return client.fetch_target(fmt::format("{}?admitted=0000000a{}&node=n", kPlaylist, order));
  };
  EXPECT_EQ(fetch_playlist("20").status, 200);
  EXPECT_EQ(fetch_playlist("").status, 200);
  EXPECT_EQ(fetch_playlist("zz").status, 200);
  auto refusal = fetch_playlist("21");
  EXPECT_EQ(refusal.status, 503);
  EXPECT_THAT(refusal.body, HasSubstr("overloaded"));
  EXPECT_THAT(std::stoi(refusal.fields["Retry-After"]),
              testing::AllOf(testing::Ge(4), testing::Le(12)));
  EXPECT_EQ(client.fetch_target("/live/a/index.m3u8?admitted=0000000a21").status, 503);
  const ViewerStatistics statistics = get_server().get_statistics();
  EXPECT_EQ(statistics.shed_viewer_total, 2);
  EXPECT_THAT(statistics.viewer_orders.orders, testing::ElementsAre(0x20, 0x21));
  EXPECT_EQ(statistics.viewer_orders.served_total, 1);
}

TEST_F(ViewerServerTest, SendsTheStatusLineOfALateResponseEarlyWhileCongested) {
  TcpClient client(start_server());
  get_server().set_limits({.egress_bps = 1e12, .cores = 1, .sends_progress = true});
  client.send_request("GET", "/live/held/720p/playlist.m3u8");
  EXPECT_EQ(client.read_bytes(2), "HT");
  answer_held_request({.status = 503, .body = create_body("{}")});
  EXPECT_EQ(client.read_bytes(10), "TP/1.1 503");
  while (client.read_bytes(1) != "}") {
  }
  EXPECT_EQ(client.fetch_target(kPlaylist).status, 200);

  client.send_request("GET", "/live/held/720p/playlist.m3u8?_HLS_msn=7");
  EXPECT_FALSE(client.wait_for_input(700ms));
}

TEST_F(ViewerServerTest, DropsNewConnectionsButServesOpenOnes) {
  if (!set_answered_syn_share(FileDescriptor(socket(AF_INET, SOCK_STREAM, 0)).get_value(), 0)) {
    GTEST_SKIP() << "the kernel requires CAP_NET_ADMIN for a filter on a TCP socket";
  }
  const std::uint16_t port = start_server();
  TcpClient client(port);
  get_server().set_limits({.egress_bps = 1e12, .cores = 1, .connection_share = 0});
  auto new_status = std::async(std::launch::async,
                               [&] { return TcpClient(port).fetch_target(kPlaylist).status; });
  EXPECT_TRUE(
      test::wait_until([&] { return get_server().get_statistics().dropped_syn_total > 0; }));
  EXPECT_EQ(client.fetch_target(kPlaylist).status, 200);
  get_server().set_limits({.egress_bps = 1e12, .cores = 1});
  EXPECT_EQ(new_status.get(), 200);
}

TEST_F(ViewerServerTest, ServesSegmentWithImmutableCachingAndCors) {
  auto response = TcpClient(start_server()).fetch_target(kSegment);
  EXPECT_EQ(response.status, 200);
  EXPECT_EQ(response.body, "0123456789");
  EXPECT_EQ(response.fields["ETag"], "\"tag\"");
  EXPECT_THAT(response.fields["Cache-Control"], HasSubstr("immutable"));
  EXPECT_EQ(response.fields["Access-Control-Allow-Origin"], "*");
  EXPECT_THAT(response.fields["Date"], testing::MatchesRegex("..., .. ... .... ..:..:.. GMT"));
}

TEST_F(ViewerServerTest, PermitsCachingOnlyOfBlockingPlaylists) {
  TcpClient client(start_server());
  auto response = client.fetch_target(kPlaylist);
  EXPECT_EQ(response.fields["Content-Type"], "application/vnd.apple.mpegurl");
  EXPECT_EQ(response.fields["Cache-Control"], "no-store");
  EXPECT_EQ(client.fetch_target("/live/a/index.m3u8").fields["Cache-Control"], "no-store");
  response = client.fetch_target(fmt::format("{}?_HLS_msn=5", kPlaylist));
  EXPECT_EQ(response.fields["Cache-Control"], "max-age=0, s-maxage=12");
}

TEST_F(ViewerServerTest, ServesPlayerPageWithSecurityPolicyAndRevalidation) {
  TcpClient client(start_server());
  auto page = client.fetch_target("/play/a?x=1");
  EXPECT_EQ(page.fields["Content-Type"], "text/html; charset=utf-8");
  EXPECT_THAT(page.fields["Content-Security-Policy"], HasSubstr("script-src 'self';"));
  for (const char* target : {"/play/b", "/play/Final", "/play/<b>", "/play/a/"}) {
    EXPECT_EQ(client.fetch_target(target).body, page.body);
  }
  auto script = client.fetch_target("/assets/hls.js");
  EXPECT_THAT(script.body, HasSubstr("CONTENT-STEERING"));
  const std::string condition = fmt::format("If-None-Match: {}\r\n", script.fields["ETag"]);
  EXPECT_EQ(client.fetch_target("/assets/hls.js", condition).status, 304);
  for (const char* target : {"/assets/", "/assets/../run", "/assets/dashboard.js"}) {
    EXPECT_EQ(client.fetch_target(target).status, 404) << target;
  }
}

TEST_F(ViewerServerTest, SharesNoSteeringResponseBetweenViewers) {
  const std::uint16_t port = start_server();
  TcpClient first(port);
  TcpClient second(port);
  first.send_request("GET", "/live/held/steering.json?listed=a.b");
  const ViewerRequest request = held_requests_.pop();
  second.send_request("GET", "/live/held/steering.json?listed=c.d");
  EXPECT_EQ(held_requests_.pop().query, "listed=c.d");
  get_server().execute({.request_id = request.request_id, .status = 200});
  auto response = first.read_response();
  EXPECT_EQ(response.fields["Content-Type"], "application/json");
  EXPECT_EQ(response.fields["Cache-Control"], "no-store");
}

TEST_F(ViewerServerTest, AnswersSteeringFromSnapshotUntilDeletion) {
  TcpClient client(start_server());
  const auto count_core_requests = [&](std::string_view target) {
    client.send_request("GET", target);
    EXPECT_EQ(client.read_response().status, 200);
    return get_server().get_statistics().core_requests_total;
  };
  const Context context({}, 1, {});
  const auto plan = std::make_shared<delivery::SteeringPlan>();
  get_server().set_steering_snapshot(std::make_shared<delivery::SteeringSnapshot>(
      delivery::SteeringSnapshot{std::make_shared<delivery::SteeringNodes>(context),
                                 {{"a", {plan, true}}, {"signed", {plan, false}}},
                                 0}));
  EXPECT_EQ(count_core_requests("/live/b/steering.json?listed=x.y"), 1);
  EXPECT_EQ(count_core_requests("/live/a/steering.json?listed=x.y"), 1);
  EXPECT_EQ(count_core_requests("/live/signed/steering.json?listed=x.y"), 2);
  get_server().set_cache_generation(1);
  EXPECT_EQ(count_core_requests("/live/a/steering.json?listed=x.y"), 3);
}

TEST_F(ViewerServerTest, AnswersHeadAndOptionsWithoutBody) {
  TcpClient client(start_server());
  client.send_request("HEAD", kSegment);
  EXPECT_EQ(client.read_response_header().fields["Content-Length"], "10");
  client.send_request("OPTIONS", kSegment, "Connection: close\r\n");
  auto response = client.read_response();
  EXPECT_EQ(response.status, 204);
  EXPECT_EQ(response.fields["Access-Control-Allow-Headers"], "*");
  EXPECT_EQ(client.read_until_closed(), "");
}

TEST_F(ViewerServerTest, ServesSingleRangesAndIgnoresOthers) {
  TcpClient client(start_server());
  const auto fetch_range = [&](std::string_view range) {
    auto response = client.fetch_target(kSegment, fmt::format("Range: {}\r\n", range));
    return fmt::format("{}|{}|{}", response.status, response.fields["Content-Range"],
                       response.body);
  };
  EXPECT_EQ(fetch_range("bytes=2-4"), "206|bytes 2-4/10|234");
  EXPECT_EQ(fetch_range("bytes=8-"), "206|bytes 8-9/10|89");
  EXPECT_EQ(fetch_range("bytes=9-99"), "206|bytes 9-9/10|9");
  EXPECT_EQ(fetch_range("bytes=-3"), "206|bytes 7-9/10|789");
  EXPECT_EQ(fetch_range("bytes=-99"), "206|bytes 0-9/10|0123456789");
  EXPECT_EQ(fetch_range("bytes=0-0\r\nIf-Range: \"tag\""), "206|bytes 0-0/10|0");
  for (const char* range : {"bytes=10-", "bytes=-0"}) {
    EXPECT_THAT(fetch_range(range), testing::StartsWith("416|bytes */10|{")) << range;
  }
  for (const char* range : {"bytes=4-2", "bytes=-", "bytes=1", "bytes=0-1,3-4", "items=0-1",
                            "bytes=0-0\r\nIf-Range: \"other\""}) {
    EXPECT_EQ(fetch_range(range), "200||0123456789") << range;
  }
}

TEST_F(ViewerServerTest, Answers304OnlyForMatchingEtag) {
  TcpClient client(start_server());
  EXPECT_EQ(client.fetch_target(kSegment, "If-None-Match: \"x\", W/\"tag\"\r\n").status, 304);
  EXPECT_EQ(client.fetch_target(kSegment, "If-None-Match: *\r\n").status, 304);
  EXPECT_EQ(client.fetch_target(kSegment, "If-None-Match: \"tags\"\r\n").status, 200);
}

TEST_F(ViewerServerTest, AnswersPipelinedRequestsInOrderAfterClientShutdown) {
  TcpClient client(start_server());
  client.send_request("GET", kHeldSegment);
  for (int index = 0; index < 300; ++index) {
    client.send_request("GET", index % 2 == 0 ? kSegment : "/unknown");
  }
  client.shut_down_output();
  answer_held_request({.status = 410});
  EXPECT_EQ(client.read_response().status, 410);
  for (int index = 0; index < 300; ++index) {
    ASSERT_EQ(client.read_response().status, index % 2 == 0 ? 200 : 404);
  }
  EXPECT_EQ(client.read_until_closed(), "");
  EXPECT_EQ(get_server().get_statistics().responses_total,
            (std::map<int, std::uint64_t>{{200, 150}, {404, 150}, {410, 1}}));
}

TEST_F(ViewerServerTest, ReassemblesRequestSentByteByByte) {
  TcpClient client(start_server());
  for (const char byte : fmt::format("GET {} HTTP/1.0\r\n\r\n", kSegment)) {
    ASSERT_FALSE(client.wait_for_input(1ms));
    client.send_bytes({&byte, 1});
  }
  const std::string response = client.read_until_closed();
  EXPECT_THAT(response, testing::EndsWith("Connection: close\r\n\r\n0123456789"));
  EXPECT_EQ(get_server().get_statistics().bytes_total, response.size());
}

TEST_F(ViewerServerTest, ForwardsRetryAfterAndLocationButNoControlCharacters) {
  TcpClient client(start_server());
  const auto fetch_with = [&](const ViewerResponse& response) {
    client.send_request("GET", "/live/held/index.m3u8");
    answer_held_request(response);
    return client.read_response();
  };
  EXPECT_EQ(fetch_with({.status = 503, .retry_after_s = 3}).fields["Retry-After"], "3");
  EXPECT_EQ(fetch_with({.status = 307, .location = "/other"}).fields["Location"], "/other");
  EXPECT_EQ(fetch_with({.status = 307, .location = "/a\r\nX: y"}).status, 500);
}

TEST_F(ViewerServerTest, RejectsMalformedAndOversizedRequestsThenCloses) {
  const std::uint16_t port = start_server();
  const std::string padding(1'000'000, 'a');
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"bad_request", "\x16\x03\x01 nonsense\r\n\r\n"},
      {"bad_request", "GET / HTTP/2.0\r\n\r\n"},
      {"bad_request", "GET / HTTP/1.1\n\n"},
      {"bad_request", "GET / HTTP/1.1\r\nno colon\r\n\r\n"},
      {"bad_request", "GET / HTTP/1.1\r\nContent-Length: 1000000\r\n\r\n" + padding},
      {"bad_request", "GET / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"},
      {"method_not_allowed", "POST / HTTP/1.1\r\nContent-Length: 1\r\n\r\nx"},
      {"header_too_large", "GET /" + padding},
      {"header_too_large", "GET / HTTP/1.1\r\nX: " + padding + "\r\n\r\n"}};
  for (const auto& [expected_code, request] : cases) {
    SCOPED_TRACE(request.substr(0, 50));
    TcpClient client(port);
    client.send_bytes(request);
    EXPECT_EQ(nlohmann::json::parse(client.read_response().body)["code"], expected_code);
    EXPECT_EQ(client.read_until_closed(), "");
  }
  EXPECT_TRUE(wait_for_connection_count(0));
}

TEST_F(ViewerServerTest, SendsOneCoreRequestPerThreadForManyViewers) {
  const std::uint16_t port = start_server({.thread_count = 3});
  get_server().set_frozen(true);
  std::vector<TcpClient> clients;
  while (clients.size() < 100) clients.emplace_back(port).send_request("GET", kHeldSegment);
  get_server().set_frozen(false);
  ASSERT_TRUE(wait_for_connection_count(clients.size()));
  for (int count = 0; count < 3; ++count) {
    answer_held_request({.status = 200, .body = create_body("shared")});
  }
  for (TcpClient& client : clients) EXPECT_EQ(client.read_response().body, "shared");
  EXPECT_EQ(get_server().get_statistics().core_requests_total, 3);
}

TEST_F(ViewerServerTest, DoesNotSendResponseOfClosedConnectionToItsSuccessor) {
  const std::uint16_t port = start_server();
  TcpClient closed_client(port);
  closed_client.send_request("GET", kHeldSegment);
  const RequestId first_id = held_requests_.pop().request_id;
  closed_client.reset_connection();
  ASSERT_TRUE(wait_for_connection_count(0));
  TcpClient client(port);
  client.send_request("GET", "/live/held/720p/6.seg");
  const RequestId second_id = held_requests_.pop().request_id;
  get_server().execute({first_id, 200, create_body("5")});
  EXPECT_FALSE(client.wait_for_input(50ms));
  get_server().execute({second_id, 200, create_body("6")});
  EXPECT_EQ(client.read_response().body, "6");
}

TEST_F(ViewerServerTest, ServesOthersWhileSlowClientReceivesLargeBody) {
  const std::uint16_t port = start_server();
  const auto body = create_large_body();
  TcpClient slow_client(port);
  slow_client.send_request("GET", kHeldSegment);
  answer_held_request({.status = 200, .body = body});
  EXPECT_EQ(TcpClient(port).fetch_target(kSegment).status, 200);
  EXPECT_TRUE(slow_client.read_response().body == *body);
}

TEST_F(ViewerServerTest, AnswersPlaylistWhileSegmentWaitsForTheUplink) {
  const std::uint16_t port = start_server({.uplink_bps = 100'000});
  TcpClient waiting_client(port);
  waiting_client.send_request("GET", kHeldSegment);
  answer_held_request({.status = 200, .body = create_large_body()});
  EXPECT_TRUE(test::wait_until([&] { return get_server().get_statistics().queue_delay > 0s; }));
  EXPECT_EQ(TcpClient(port).fetch_target(kPlaylist).status, 200);
  EXPECT_EQ(waiting_client.read_response_header().status, 200);
  waiting_client.reset_connection();
  EXPECT_TRUE(test::wait_until([&] { return get_server().get_statistics().queue_delay == 0s; }));
}

TEST_F(ViewerServerTest, ClosesStalledClientAndReleasesBody) {
  TcpClient client(start_server({.write_timeout = 50ms}));
  const auto body = create_large_body();
  client.send_request("GET", kHeldSegment);
  answer_held_request({.status = 200, .body = body});
  EXPECT_TRUE(wait_for_connection_count(0));
  EXPECT_TRUE(test::wait_until([&] { return body.use_count() == 1; }));
}

// To the server, the pause equals a slow read of the client's receive buffer.
TEST_F(ViewerServerTest, KeepsClientWhoseReceiveWindowStaysClosedForOneWriteTimeout) {
  TcpClient client(start_server({.write_timeout = 1s}));
  const auto body = create_large_body();
  client.send_request("GET", kHeldSegment);
  answer_held_request({.status = 200, .body = body});
  std::this_thread::sleep_for(1700ms);
  EXPECT_TRUE(client.read_response().body == *body);
}

TEST_F(ViewerServerTest, CountsBytesThatClientHasNotAcknowledged) {
  TcpClient client(start_server());
  client.send_request("GET", kHeldSegment);
  answer_held_request({.status = 200, .body = create_large_body()});
  const auto has_backlog = [&] { return get_server().get_statistics().unacknowledged_bytes > 0; };
  EXPECT_TRUE(test::wait_until(has_backlog));
  EXPECT_EQ(client.read_response().status, 200);
  EXPECT_TRUE(test::wait_until([&] { return !has_backlog(); }));
}

TEST_F(ViewerServerTest, ClosesIdleConnection) {
  EXPECT_EQ(TcpClient(start_server({.idle_timeout = 20ms})).read_until_closed(), "");
}

TEST_F(ViewerServerTest, TimesOutIncompleteRequestAndMissingCoreResponse) {
  TcpClient client(start_server({.request_timeout = 20ms, .response_timeout = 20ms}));
  EXPECT_EQ(client.fetch_target(kHeldSegment).status, 503);
  client.send_bytes("GET /live");
  EXPECT_EQ(client.read_response().status, 408);
}

TEST_F(ViewerServerTest, RefusesConnectionsAboveLimitWithRetryAfter) {
  const std::uint16_t port = start_server({.thread_count = 2, .max_connection_count = 1});
  TcpClient admitted(port);
  EXPECT_EQ(admitted.fetch_target(kSegment).status, 200);
  auto response = TcpClient(port).fetch_target(kSegment);
  EXPECT_EQ(response.status, 503);
  EXPECT_EQ(response.fields["Retry-After"], "1");
  EXPECT_EQ(admitted.fetch_target(kSegment).status, 200);
}

TEST_F(ViewerServerTest, LeavesHalfOfASmallDescriptorLimitToOtherUses) {
  rlimit original_limit{};
  getrlimit(RLIMIT_NOFILE, &original_limit);
  const rlimit small_limit{200, original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &small_limit), 0);
  const std::uint16_t port = start_server();
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &original_limit), 0);
  std::deque<TcpClient> admitted;
  while (admitted.size() < 100) {
    ASSERT_EQ(admitted.emplace_back(port).fetch_target(kSegment).status, 200);
  }
  EXPECT_THAT(TcpClient(port).fetch_target(kSegment).body, HasSubstr("limit of 100 viewer"));
  for (TcpClient& client : admitted) EXPECT_EQ(client.fetch_target(kSegment).status, 200);
}

TEST_F(ViewerServerTest, TransfersNothingWhileFrozen) {
  TcpClient client(start_server());
  client.send_request("GET", kHeldSegment);
  ASSERT_TRUE(held_requests_.wait_for_value(10s));
  get_server().set_frozen(true);
  answer_held_request({.status = 410});
  EXPECT_FALSE(client.wait_for_input(50ms));
  get_server().set_frozen(false);
  EXPECT_EQ(client.read_response().status, 410);
}

TEST_F(ViewerServerTest, FailsToListenOnPortOfAnotherServer) {
  const ViewerServerOptions options{test::kLoopbackHost, start_server({.thread_count = 2})};
  EXPECT_THROW(ViewerServer(options, [](const ViewerRequest&) {}), Error);
}

}  // namespace
}  // namespace vmesh::http
