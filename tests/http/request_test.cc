#include "http/request.h"

#include <gtest/gtest.h>

#include <random>

namespace vmesh::http {
namespace {

// Returns 0 if `target` is valid.
int get_error_status(std::string_view target) {
  try {
    (void)parse_resource(target);
    return 0;
  } catch (const RequestError& error) {
    return error.get_status();
  }
}

TEST(ResourceTest, ParsesJoinPlaylistAndSegment) {
  const Resource join = parse_resource("/live/final/index.m3u8?a=1");
  EXPECT_EQ(join.kind, ViewerRequest::Kind::kJoin);
  EXPECT_EQ(join.channel, "final");
  EXPECT_EQ(join.query, "a=1");

  const Resource playlist = parse_resource("/live/a/720p.2/playlist.m3u8?_HLS_part=0&_HLS_msn=12");
  EXPECT_EQ(playlist.kind, ViewerRequest::Kind::kPlaylist);
  EXPECT_EQ(playlist.rendition, "720p.2");
  EXPECT_EQ(playlist.sequence, 12);
  EXPECT_FALSE(parse_resource("/live/a/720p/playlist.m3u8?x_HLS_msn=1").sequence);

  const Resource segment = parse_resource("http://node:8080/live/a/source/0.seg?token=1");
  EXPECT_EQ(segment.kind, ViewerRequest::Kind::kSegment);
  EXPECT_EQ(segment.sequence, 0);
  EXPECT_FALSE(segment.part_index);

  const Resource part = parse_resource("/live/a/source/7.3.m4s");
  EXPECT_EQ(part.sequence, 7);
  EXPECT_EQ(part.part_index, 3);
  EXPECT_TRUE(part.fragmented_mp4);
}

TEST(ResourceTest, RejectsNonCanonicalPaths) {
  for (const char* target : {"/",
                             "*",
                             "http://node",
                             "/live/",
                             "/live/a",
                             "/live//index.m3u8",
                             "/live/A/index.m3u8",
                             "/live/a/index.m3u8/",
                             "/live/a/../1.seg",
                             "/live/a/b./1.seg",
                             "/live/a/b/01.seg",
                             "/live/a/b/+1.seg",
                             "/live/a/b/-1.seg",
                             "/live/a/b/.seg",
                             "/live/a/b/1.segx",
                             "/live/a/b/c/1.seg",
                             "/live/a/b/1.01.seg",
                             "/live/a/b/1..seg",
                             "/live/a/b/1.2.3.seg",
                             "/live/a/b/18446744073709551616.seg"}) {
    EXPECT_EQ(get_error_status(target), 404) << target;
  }
}

TEST(ResourceTest, RejectsMalformedBlockingReload) {
  for (const char* query : {"_HLS_part=1", "_HLS_msn", "_HLS_msn=", "_HLS_msn=-1", "_HLS_msn=1x",
                            "_HLS_msn=1&_HLS_part=x", "_HLS_msn=18446744073709551615"}) {
    EXPECT_EQ(get_error_status(std::string("/live/a/b/playlist.m3u8?") + query), 400) << query;
  }
}

TEST(RequestTest, AcceptsGzipOnlyIfListedWithAWeightAboveZero) {
  const auto accepts_gzip = [](const std::string& value) {
    const std::string text = "GET /a HTTP/1.1\r\nAccept-Encoding: " + value + "\r\n\r\n";
    return parse_request(text).value_or(Request{}).options.accepts_gzip;
  };
  for (const char* value : {"gzip", "deflate, GZIP, br", "br;q=1.0, gzip;q=0.5"})
    EXPECT_TRUE(accepts_gzip(value)) << value;
  for (const char* value : {"", "identity", "x-gzipped", "br, gzip; q=0.0"})
    EXPECT_FALSE(accepts_gzip(value)) << value;
}

TEST(RequestTest, IsIncompleteAtEveryPrefix) {
  const std::string text = "\r\nGET /a HTTP/1.1\r\nHost: b\r\nRange: bytes=1-2\r\n\r\n";
  for (std::size_t size = 0; size < text.size(); ++size) {
    EXPECT_FALSE(parse_request(text.substr(0, size))) << "size=" << size;
  }
  EXPECT_EQ(parse_request(text + "GET").value_or(Request{}).size, text.size());
}

TEST(RequestTest, AcceptsHeaderUpToLimit) {
  std::string text = "GET /a HTTP/1.1\r\nX: \r\n\r\n";
  text.insert(20, kMaxHeaderSize - text.size(), 'x');
  EXPECT_TRUE(parse_request(text));
  text.insert(20, "x");
  EXPECT_THROW((void)parse_request(text), RequestError);
}

TEST(RequestTest, ParsesOrRejectsMutatedRequests) {
  const std::string original =
      "GET /live/a/b.2/playlist.m3u8?_HLS_msn=7 HTTP/1.1\r\nRange: bytes=1-2\r\n"
      "If-None-Match: \"a\",\r\n \"b\"\r\nContent-Length: 0\r\n\r\n";
  std::mt19937 random(1);
  int accepted_count = 0;
  for (int iteration = 0; iteration < 5000; ++iteration) {
    std::string text = original;
    text.replace(random() % text.size(), random() % 3, random() % 3, static_cast<char>(random()));
    try {
      if (const auto request = parse_request(text)) {
        EXPECT_LE(request->size, text.size());
        EXPECT_FALSE(parse_resource(request->target).channel.empty());
        ++accepted_count;
      }
    } catch (const RequestError& error) {
      EXPECT_EQ(error.get_status() / 100, 4);
    }
  }
  EXPECT_GT(accepted_count, 0);
}

}  // namespace
}  // namespace vmesh::http
