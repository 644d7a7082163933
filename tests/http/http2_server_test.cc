#include <gmock/gmock.h>

#include <csignal>
#include <random>

#include "delivery/access/access_policy.h"
#include "http/http2_session.h"
#include "http/viewer_server.h"
#include "support/blocking_queue.h"
#include "support/http2_client.h"
#include "support/temporary_directory.h"
#include "support/token_signer.h"

namespace vmesh::http {
namespace {

using test::Http2Client;
using testing::HasSubstr;

constexpr const char* kSegment = "/live/a/720p/5.seg";
constexpr const char* kPlaylist = "/live/a/720p/playlist.m3u8";
constexpr const char* kHeldReload = "/live/held/720p/playlist.m3u8?_HLS_msn=6&_HLS_part=2";

std::shared_ptr<const std::string> create_body(std::string text) {
  return std::make_shared<const std::string>(std::move(text));
}

std::shared_ptr<const std::string> create_random_body(std::size_t size) {
  std::string text(size, '\0');
  std::mt19937 random(1);
  for (char& byte : text) byte = static_cast<char>(random());
  return create_body(std::move(text));
}

std::string format_held_segment(std::size_t sequence) {
  return fmt::format("/live/held/720p/{}.seg", sequence);
}

// `payload` is shorter than 256 bytes.
std::string format_frame(std::uint8_t type, std::uint8_t flags, std::uint8_t stream_id,
                         const std::string& payload) {
  const std::array<std::uint8_t, 9> header{
      0, 0, static_cast<std::uint8_t>(payload.size()), type, flags, 0, 0, 0, stream_id};
  return std::string(header.begin(), header.end()) + payload;
}

std::string repeat_text(const std::string& text, std::size_t count) {
  std::string result;
  for (std::size_t index = 0; index < count; ++index) result += text;
  return result;
}

// The test answers requests for the channel "held". The fixture answers all others at once.
class Http2ServerTest : public testing::Test {
 protected:
  void start_server(ViewerServerOptions options = {}) {
    std::signal(SIGPIPE, SIG_IGN);  // OpenSSL's writes to a closed connection would raise it.
    const security::Credentials authority = security::create_authority("authority");
    options.host = test::kLoopbackHost;
    options.max_handshake_wait = 60s;
    options.tls.paths = {directory_.get_path() / "node.pem", directory_.get_path() / "node.key"};
    security::write_credentials({authority_file_, directory_.get_path() / "ca.key"}, authority);
    security::write_credentials(options.tls.paths, security::issue_certificate(authority, {"a"}));
    server_ = std::make_unique<ViewerServer>(options, [this](ViewerRequest request) {
      if (request.channel == "held") return held_requests_.push(std::move(request));
      if (request.kind == ViewerRequest::Kind::kSegment) {
        return server_->execute({request.request_id, 200, segment_, "tag"});
      }
      server_->execute({.request_id = request.request_id,
                        .status = 200,
                        .body = create_body(request.secure ? "secure" : "plain"),
                        .gzip_body = create_body("compressed")});
    });
  }

  Http2Client connect_client(Http2Client::Options options = {}) {
    return {server_->get_https_port(), authority_file_, options};
  }

  void answer_held_request(ViewerResponse response) {
    response.request_id = held_requests_.pop().request_id;
    server_->execute(std::move(response));
  }

  // Answers with a copy of segment_, to which only the server refers. After 1 s, its cache does
  // not.
  std::weak_ptr<const std::string> answer_held_segment() {
    const auto body = create_body(*segment_);
    answer_held_request({.status = 200, .body = body, .etag = "tag"});
    return body;
  }

  bool wait_for_connection_count(std::uint64_t expected) {
    return test::wait_until([&] { return server_->get_statistics().connection_count == expected; });
  }

  test::TemporaryDirectory directory_;
  std::filesystem::path authority_file_ = directory_.get_path() / "ca.pem";
  std::shared_ptr<const std::string> segment_ = create_random_body(750'001);
  test::BlockingQueue<ViewerRequest> held_requests_;
  std::unique_ptr<ViewerServer> server_;
};

TEST_F(Http2ServerTest, ServesHttp11ToClientsThatDoNotOfferHttp2) {
  start_server();
  for (const std::string_view offer : {"\x08http/1.1", "\x04spdy"}) {
    test::TlsClient client(server_->get_https_port(), authority_file_, nullptr,
                           [&](SSL* tls) { test::offer_protocols(tls, offer); });
    EXPECT_THAT(client.exchange_bytes("GET /live/a/index.m3u8 HTTP/1.0\r\n\r\n"),
                testing::StartsWith("HTTP/1.1 200"));
  }
}

TEST_F(Http2ServerTest, AppliesMethodsRangesConditionsAndEncodings) {
  start_server();
  Http2Client client = connect_client();
  const auto& whole = client.fetch_target(kSegment);
  EXPECT_TRUE(whole.body == *segment_);
  EXPECT_EQ(whole.fields.at("cache-control"), "public, max-age=31536000, immutable");
  EXPECT_EQ(whole.fields.at("access-control-allow-origin"), "*");
  const auto& head = client.fetch_target(kSegment, {{":method", "HEAD"}});
  EXPECT_EQ(head.fields.at("content-length"), "750001");
  EXPECT_EQ(head.close_code, NGHTTP2_NO_ERROR);
  const auto& range = client.fetch_target(kSegment, {{"range", "bytes=2-4"}});
  EXPECT_EQ(range.fields.at("content-range"), "bytes 2-4/750001");
  EXPECT_EQ(range.body, segment_->substr(2, 3));
  EXPECT_THAT(client.fetch_target(kSegment, {{"range", "bytes=750001-"}}).body,
              HasSubstr("range_not_satisfiable"));
  EXPECT_EQ(client.fetch_target(kSegment, {{"range", "bytes=2-4"}, {"if-range", "old"}}).status,
            200);
  EXPECT_EQ(client.fetch_target(kSegment, {{"if-none-match", "\"tag\""}}).status, 304);
  EXPECT_EQ(client.fetch_target(kSegment, {{":method", "OPTIONS"}}).status, 204);
  EXPECT_EQ(client.fetch_target(kPlaylist).body, "secure");
  EXPECT_EQ(client.fetch_target(kPlaylist, {{"accept-encoding", "gzip"}}).body, "compressed");
  EXPECT_EQ(client.fetch_target("/other").status, 404);
  EXPECT_THAT(client.fetch_target("/play/a").fields.at("content-security-policy"),
              HasSubstr("img-src 'self' data:;"));
  const std::int32_t id = client.send_request(kHeldReload);
  answer_held_request({.status = 307, .location = "https://b:8443/live/held/index.m3u8"});
  EXPECT_EQ(client.read_response(id).fields.at("location"), "https://b:8443/live/held/index.m3u8");
}

TEST_F(Http2ServerTest, SendsConcurrentRangesIntactThroughSmallWindowsAndFullSocket) {
  start_server({.tls = {.key_usage_limit = 1'000'000}, .uplink_bps = 400'000'000});
  const auto get_size = [](std::size_t index) {
    return index % 20 == 0 ? 700'000 : index % 2 == 0 ? 16'340 + index : index * 67;
  };
  for (const Http2Client::Options options : {Http2Client::Options{}, {20'000, 65'535}}) {
    Http2Client client = connect_client(options);
    std::vector<std::int32_t> ids;
    for (std::size_t index = 0; index < kMaxStreamCount; ++index) {
      const std::string range = fmt::format("bytes={}-{}", index, index + get_size(index) - 1);
      ids.push_back(client.submit_request(kSegment, {{"range", range}}));
    }
    for (std::size_t index = 0; index < ids.size(); ++index) {
      ASSERT_TRUE(client.read_response(ids[index]).body == segment_->substr(index, get_size(index)))
          << index;
    }
  }
  EXPECT_EQ(server_->get_statistics().start_total, 2);  // One viewer for each connection.
}

TEST_F(Http2ServerTest, SendsSegmentWhileReloadIsBlocked) {
  start_server({.response_timeout = 60s});
  Http2Client client = connect_client();
  const std::int32_t reload = client.send_request(kHeldReload);
  EXPECT_TRUE(client.fetch_target(kSegment).body == *segment_);
  EXPECT_EQ(client.get_response(reload).status, 0);
  answer_held_request({.status = 200, .body = create_body("#EXTM3U\n")});
  EXPECT_EQ(client.read_response(reload).body, "#EXTM3U\n");
}

TEST_F(Http2ServerTest, AnswersPlaylistWhileSegmentWaitsForTheUplinkUntilItsReset) {
  start_server({.uplink_bps = 50'000});  // The segment takes two minutes.
  Http2Client client = connect_client();
  const std::int32_t id = client.send_request(format_held_segment(1));
  const auto body = answer_held_segment();
  client.read_header(id);
  EXPECT_EQ(client.fetch_target(kPlaylist).body, "secure");
  EXPECT_LT(client.get_response(id).body.size(), segment_->size());
  ASSERT_TRUE(test::wait_until([&] { return server_->get_statistics().queue_delay > 0s; }));
  client.reset_stream(id);
  EXPECT_TRUE(test::wait_until(
      [&] { return body.expired() && server_->get_statistics().queue_delay == 0s; }));
  EXPECT_EQ(client.fetch_target(kPlaylist).body, "secure");
}

TEST_F(Http2ServerTest, ReleasesBodiesAboveBudgetWhileWindowsAreClosed) {
  start_server({.max_held_body_size = 0});
  Http2Client client = connect_client({.stream_window_size = 0});
  std::vector<std::int32_t> ids;
  std::vector<std::weak_ptr<const std::string>> bodies;
  for (std::size_t index = 0; index < 2; ++index) {
    ids.push_back(client.send_request(format_held_segment(index), {{"range", "bytes=7-3006"}}));
    bodies.push_back(answer_held_segment());
    ASSERT_EQ(client.read_header(ids.back()).status, 206);
  }
  ASSERT_TRUE(test::wait_until([&] { return bodies[0].expired() && bodies[1].expired(); }));
  client.set_stream_window(65'535);
  client.send_frames();
  answer_held_request({.status = 503});
  answer_held_request({.status = 410});
  answer_held_segment();
  EXPECT_TRUE(client.read_response(ids[0]).body == segment_->substr(7, 3000));
  EXPECT_EQ(client.read_response(ids[1]).close_code, NGHTTP2_CANCEL);
}

TEST_F(Http2ServerTest, RefusesPlaylistWhileTooManyAreUnsent) {
  start_server();
  Http2Client client = connect_client({.stream_window_size = 0});
  const std::int32_t id = client.send_request(kHeldReload);
  answer_held_request({.status = 200, .body = create_body(std::string(5 << 20, '#'))});
  client.read_header(id);
  EXPECT_EQ(client.read_header(client.send_request(kPlaylist)).status, 503);
  client.reset_stream(id);
  EXPECT_EQ(client.read_header(client.send_request(kPlaylist)).status, 200);
}

TEST_F(Http2ServerTest, ResetsStreamWhoseWindowStaysClosed) {
  start_server({.write_timeout = 100ms});
  Http2Client client = connect_client({.stream_window_size = 0});
  EXPECT_EQ(client.fetch_target(kSegment).close_code, NGHTTP2_CANCEL);
  EXPECT_EQ(client.fetch_target(kSegment, {{":method", "HEAD"}}).status, 200);
}

TEST_F(Http2ServerTest, ClosesClientThatStopsReadingAndReleasesBody) {
  start_server({.write_timeout = 100ms});
  for (const std::int32_t window_size : {65'535, 1 << 30}) {
    Http2Client client = connect_client({.connection_window_size = window_size});
    client.send_request(format_held_segment(window_size));
    const auto body = answer_held_segment();
    EXPECT_TRUE(wait_for_connection_count(0));
    EXPECT_TRUE(test::wait_until([&] { return body.expired(); }));
  }
}

TEST_F(Http2ServerTest, ClosesIdleConnectionButNotOneThatAwaitsTheCore) {
  start_server({.idle_timeout = 2s, .response_timeout = 3s});
  Http2Client client = connect_client();
  EXPECT_EQ(client.fetch_target(kHeldReload).status, 503);
  EXPECT_EQ(client.read_until_closed(), NGHTTP2_NO_ERROR);
}

TEST_F(Http2ServerTest, TimesOutIncompleteRequestAndIncompleteHeader) {
  start_server({.request_timeout = 50ms});
  Http2Client client = connect_client();
  EXPECT_EQ(client.read_response(client.submit_request(kSegment, {}, /*flags=*/0)).status, 408);
  EXPECT_EQ(client.read_until_closed(), NGHTTP2_NO_ERROR);

  Http2Client other = connect_client();
  other.send_frames(format_frame(NGHTTP2_HEADERS, /*flags=*/0, 1, "\x82"));
  EXPECT_TRUE(wait_for_connection_count(0));
}

TEST_F(Http2ServerTest, RejectsBadRequestsAndKeepsTheConnection) {
  start_server();
  Http2Client client = connect_client();
  const std::map<int, Http2Client::Fields> cases{
      {400, {}},
      {405, {{":method", "POST"}}},
      {431, {{"cookie", std::string(kMaxHeaderSize, 'a')}}}};
  for (const auto& [status, fields] : cases) {
    const std::int32_t id = client.submit_request(kSegment, fields, /*flags=*/0);
    client.send_frames(format_frame(NGHTTP2_DATA, /*flags=*/0, id, "body"));
    EXPECT_EQ(client.read_response(id).status, status);
    EXPECT_EQ(client.get_response(id).close_code, NGHTTP2_NO_ERROR);
  }
  EXPECT_EQ(client.fetch_target(kPlaylist).status, 200);
}

TEST_F(Http2ServerTest, RefusesStreamsBeyondTheLimitOfRetainedFields) {
  start_server({.response_timeout = 60s});
  Http2Client client = connect_client();
  const Http2Client::Fields fields{{"if-none-match", std::string(15'000, 'a')}};
  for (int index = 0; index < 4; ++index) client.send_request(kHeldReload, fields);
  EXPECT_EQ(client.fetch_target(kPlaylist, fields).close_code, NGHTTP2_REFUSED_STREAM);
  EXPECT_EQ(client.fetch_target(kPlaylist).status, 200);
}

TEST_F(Http2ServerTest, RefusesStreamsBeyondTheAnnouncedLimit) {
  start_server({.response_timeout = 60s});
  Http2Client client = connect_client();
  for (std::size_t index = 0; index < kMaxStreamCount; ++index) client.submit_request(kHeldReload);
  // The client has not read the server's SETTINGS yet.
  EXPECT_EQ(client.fetch_target(kPlaylist).close_code, NGHTTP2_REFUSED_STREAM);
  EXPECT_EQ(nghttp2_session_get_remote_settings(client.get_session(),
                                                NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS),
            kMaxStreamCount);
  // nghttp2 would no longer send a request. This one is GET / of the authority "a".
  client.send_frames(format_frame(NGHTTP2_HEADERS,
                                  NGHTTP2_FLAG_END_HEADERS | NGHTTP2_FLAG_END_STREAM,
                                  2 * kMaxStreamCount + 3, "\x82\x87\x84\x01\x01\x61"));
  EXPECT_EQ(client.read_until_closed(), NGHTTP2_PROTOCOL_ERROR);
}

TEST_F(Http2ServerTest, CountsResetStreamsUntilTheCoreHasAnswered) {
  start_server({.response_timeout = 60s});
  Http2Client client = connect_client();
  std::vector<ViewerResponse> responses;
  for (std::size_t index = 0; index < 2 * kMaxStreamCount; ++index) {
    const std::int32_t id = client.send_request(format_held_segment(index));
    responses.push_back({held_requests_.pop().request_id, 404});
    if (index <= kMaxStreamCount) client.reset_stream(id);
  }
  EXPECT_EQ(client.fetch_target(kPlaylist).close_code, NGHTTP2_REFUSED_STREAM);
  server_->execute(responses);
  EXPECT_TRUE(test::wait_until([&] { return client.fetch_target(kPlaylist).status == 200; }));
  EXPECT_EQ(server_->get_statistics().responses_total.at(404), kMaxStreamCount - 1);
}

TEST_F(Http2ServerTest, EndsConnectionThatResetsTooManyStreams) {
  start_server();
  Http2Client client = connect_client();
  // Fewer frames than the limit of all frames.
  for (int index = 0; index < 480; ++index) client.reset_stream(client.send_request("/other"));
  EXPECT_EQ(client.read_until_closed(), NGHTTP2_INTERNAL_ERROR);
}

TEST_F(Http2ServerTest, EndsConnectionThatFloodsControlFrames) {
  start_server();
  const std::string window_update = format_frame(NGHTTP2_WINDOW_UPDATE, 0, 0, {0, 0, 0, 1});
  Http2Client client = connect_client();
  client.send_frames(repeat_text(window_update, 900));
  EXPECT_EQ(client.fetch_target(kPlaylist).status, 200);
  client.send_frames(repeat_text(window_update, 5000));
  EXPECT_EQ(client.read_until_closed(), NGHTTP2_ENHANCE_YOUR_CALM);

  for (const std::string& flood :
       {repeat_text(format_frame(NGHTTP2_PING, 0, 0, "12345678"), 200),
        repeat_text(format_frame(NGHTTP2_SETTINGS, 0, 0, ""), 200),
        format_frame(NGHTTP2_HEADERS, 0, 1, "\x82") +
            repeat_text(format_frame(NGHTTP2_CONTINUATION, 0, 1, ""), 9)}) {
    Http2Client flooder = connect_client();
    flooder.send_frames(flood);
    EXPECT_EQ(flooder.read_until_closed(), std::nullopt);
  }
  EXPECT_EQ(connect_client().fetch_target(kPlaylist).status, 200);
}

// The client sends one WINDOW_UPDATE for each 511 bytes, about 4,400 in all.
TEST_F(Http2ServerTest, CreditsTheBytesOfShortDataFramesToTheFrameLimit) {
  start_server();
  Http2Client client = connect_client({.stream_window_size = 511});
  for (int index = 0; index < 3; ++index)
    EXPECT_TRUE(client.fetch_target(kSegment).body == *segment_);
}

TEST_F(Http2ServerTest, RefusesConnectionAboveLimitWithRetryAfter) {
  start_server({.max_connection_count = 1});
  Http2Client admitted = connect_client();
  Http2Client refused = connect_client();
  const auto& response = refused.fetch_target(kPlaylist);
  EXPECT_THAT(response.body, HasSubstr("limit of 1 viewer connections"));
  EXPECT_EQ(response.fields.at("retry-after"), "1");
  EXPECT_EQ(refused.read_until_closed(), NGHTTP2_NO_ERROR);
  EXPECT_EQ(admitted.fetch_target(kPlaylist).status, 200);
}

TEST_F(Http2ServerTest, DeflectsFirstPlaylistRequestAndPingsWhileResponseIsLate) {
  start_server({.response_timeout = 60s});
  server_->set_limits(
      {.egress_bps = 1e12, .cores = 1, .deflects_viewers = true, .sends_progress = true});
  Http2Client client = connect_client();
  EXPECT_EQ(client.fetch_target(kPlaylist).status, 503);
  const std::int32_t id = client.send_request("/live/held/720p/playlist.m3u8");
  client.read_until([&] { return client.get_ping_count() >= 2; });
  answer_held_request({.status = 200, .body = create_body("#EXTM3U\n")});
  EXPECT_EQ(client.read_response(id).body, "#EXTM3U\n");
}

TEST_F(Http2ServerTest, EndsTls12ConnectionAfterItsStreamsAtUsageLimit) {
  start_server({.tls = {.key_usage_limit = 100'000}, .response_timeout = 60s});
  Http2Client client = connect_client({.max_tls_version = TLS1_2_VERSION});
  const std::int32_t reload = client.send_request(kHeldReload);
  EXPECT_TRUE(client.fetch_target(kSegment).body == *segment_);
  EXPECT_TRUE(client.fetch_target(kSegment).body == *segment_);
  answer_held_request({.status = 200, .body = create_body("#EXTM3U\n")});
  EXPECT_EQ(client.read_response(reload).body, "#EXTM3U\n");
  EXPECT_EQ(client.read_until_closed(), NGHTTP2_NO_ERROR);
}

TEST_F(Http2ServerTest, ChecksTheSessionOfEachStreamAndOnlyOneRefusedToken) {
  const TokenSigner signer;
  pb::ChannelConfig config;
  config.set_name("held");
  pb::PlaybackKeySet key_set;
  pb::PlaybackKey& key = *key_set.add_keys();
  key.set_id("main");
  key.set_public_key_pem(signer.format_public_key());
  key.set_session_secret("secret");
  const auto policy = std::make_shared<delivery::AccessPolicy>(
      1, config, std::make_shared<delivery::KeyRing>(key_set, delivery::KeyRing()),
      RevokedViewers());
  const std::string token =
      signer.sign_token({{"alg", "ES256"}, {"kid", "main"}}, {{"sub", "held"}, {"exp", 1e12}});
  start_server();
  Http2Client client = connect_client();
  const std::int32_t join = client.send_request("/live/held/index.m3u8?token=" + token);
  answer_held_request({.status = 401, .policy = policy});
  answer_held_request(
      {.status = 200, .body = create_body("https://a/live/held/720p/5.seg\n"), .policy = policy});
  const std::string url = client.read_response(join).body;
  const std::int32_t signed_id = client.send_request(url.substr(9, url.size() - 10));
  EXPECT_EQ(client.fetch_target(format_held_segment(5)).status, 401);
  answer_held_request(
      {.status = 200, .body = create_body("media"), .etag = "tag", .policy = policy});
  EXPECT_EQ(client.read_response(signed_id).body, "media");
  EXPECT_EQ(client.fetch_target(format_held_segment(5)).status, 401);

  const std::int32_t first = client.submit_request("/live/held/index.m3u8?token=a" + token);
  const std::int32_t second = client.submit_request("/live/held/index.m3u8?token=b" + token);
  EXPECT_EQ(client.read_response(first).status, 401);
  EXPECT_EQ(client.read_response(second).close_code, NGHTTP2_REFUSED_STREAM);
  EXPECT_EQ(client.read_until_closed(), NGHTTP2_NO_ERROR);
}

}  // namespace
}  // namespace vmesh::http
