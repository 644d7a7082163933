#include "rtmp/translator.h"

#include <gmock/gmock.h>

#include <bit>
#include <random>

#include "core/big_endian.h"
#include "support/media_samples.h"

namespace vmesh::rtmp {
namespace {

using testing::HasSubstr;

struct Connection {
  void receive_bytes(std::string_view bytes, std::size_t read_size = 1000) {
    for (; !bytes.empty(); bytes.remove_prefix(std::min(bytes.size(), read_size))) {
      std::string_view input = bytes.substr(0, read_size);
      std::optional<net::FramedMessage> message;
      while ((message = translator.parse_message(input, output)) || translator.has_yielded()) {
        if (!message) continue;
        if (message->type == ingest::kHello) translator.encode_message(ingest::kReady, "", output);
        messages.push_back(std::move(*message));
      }
    }
  }

  Translator translator{7};
  std::string output;
  std::vector<net::FramedMessage> messages;
};

void expect_refusal(const std::string& bytes, const std::string& cause) {
  EXPECT_THAT([&] { Connection().receive_bytes(bytes); },
              testing::ThrowsMessage<Error>(HasSubstr(cause)));
}

TEST(RtmpTranslatorTest, ConvertsASessionAcrossExtendedAndWrappedTimestamps) {
  for (const std::uint32_t start_ms : {0U, 0xffffffU - 46, 0xffffffffU - 100}) {
    for (const std::size_t read_size : {1, 100'000}) {
      Connection connection;
      connection.receive_bytes(test::create_rtmp_opening() + test::create_rtmp_media(10, start_ms),
                               read_size);
      ASSERT_EQ(connection.messages.size(), 11);
      EXPECT_THAT(connection.messages[0].body, HasSubstr(R"("stream_key":"secret")"));
      EXPECT_THAT(connection.output, HasSubstr("NetStream.Publish.Start"));
      pb::MediaFrame frame;
      ASSERT_TRUE(frame.ParseFromString(connection.messages[10].body.substr(8)));
      EXPECT_EQ(frame.video().dts(), 9 * 23 * 90);
      EXPECT_EQ(frame.video().composition_offset(), 46 * 90);
      const net::FramedMessage end = connection.translator.finish_input().at(0);
      EXPECT_EQ(end.type, ingest::kEnd);
      EXPECT_EQ(end.body, ingest::kImpliedEndBody);
    }
  }
}

using namespace std::string_literals;

// Returns the bodies of the FRAME messages.
std::vector<std::string> convert_media(const std::string& media, std::size_t read_size = 1000) {
  Connection connection;
  connection.receive_bytes(test::create_rtmp_opening() + media, read_size);
  std::vector<std::string> frames;
  for (const net::FramedMessage& message : connection.messages) {
    if (message.type == ingest::kFrame) frames.push_back(message.body);
  }
  return frames;
}

// Returns the messages of create_rtmp_media, each as `encode` returns it.
std::string rewrite_media(std::uint32_t start_ms,
                          const std::function<std::string(Message)>& encode) {
  const std::string bytes =
      '\3' + std::string(2 * kHandshakeSize, 'x') + test::create_rtmp_media(10, start_ms);
  std::string_view input = bytes;
  ChunkReader reader;
  std::string output;
  std::string result;
  while (auto message = reader.read_message(input, output)) result += encode(std::move(*message));
  return result;
}

TEST(RtmpTranslatorTest, AcceptsType3ChunksWithoutTheExtendedTimestamp) {
  const std::string media = rewrite_media(0x1000000, [](const Message& message) {
    std::string bytes = encode_chunks(message);
    for (std::size_t offset = 16 + 128 + 1; offset < bytes.size(); offset += 128 + 1)
      bytes.erase(offset, 4);
    return bytes;
  });
  for (const std::size_t read_size : {1, 1000}) {
    EXPECT_EQ(convert_media(media, read_size), convert_media(test::create_rtmp_media(10)));
  }
}

std::string encode_tag(const Message& message) {
  std::string tag(1, static_cast<char>(message.type));
  append_big_endian(tag, message.body.size(), 3);
  append_big_endian(tag, std::rotl(message.timestamp + 0xffffa0, 8), 4);
  tag += std::string(3, '\0') + message.body;
  append_big_endian(tag, tag.size(), 4);
  return tag;
}

TEST(RtmpTranslatorTest, SplitsAggregateMessages) {
  const std::string tags = rewrite_media(0, encode_tag);
  EXPECT_EQ(convert_media(encode_chunks({kAggregate, 1, 500, tags})),
            convert_media(test::create_rtmp_media(10)));
}

TEST(RtmpTranslatorTest, AcceptsEachEnhancedFormOfAvcAndAac) {
  // Each form has the code, the packet type, the multitrack type and the body.
  using Form = std::function<std::string(const std::string&, char, char, const std::string&)>;
  const Form plain = [](const auto& code, char type, char, const auto& body) {
    return type + code + body;
  };
  const Form modified = [](const auto& code, char type, char, const auto& body) {
    return "\7\2abc"s + type + code + body;
  };
  const Form one_track = [](const auto& code, char type, char multitrack, const auto& body) {
    return std::string{multitrack, type} + code + '\1' + body;
  };
  const Form many_codecs = [](const auto& code, char type, char multitrack, const auto& body) {
    std::string bytes = std::string{multitrack, static_cast<char>(0x20 + type)} + code + '\0';
    append_big_endian(bytes, body.size(), 3);
    return bytes + body + "Opus\1\0\0\1x"s + code + "\2\0\0\1x"s;
  };
  for (const Form& form : {plain, modified, one_track, many_codecs}) {
    const std::string media = rewrite_media(0, [&](Message message) {
      const bool is_video = message.type == kVideo;
      message.body = form(is_video ? "avc1" : "mp4a", message.body[1], is_video ? 6 : 5,
                          message.body.substr(2));
      message.body[0] = static_cast<char>(message.body[0] + 0x90);
      return encode_chunks(message);
    });
    EXPECT_EQ(convert_media(media), convert_media(test::create_rtmp_media(10)));
  }
}

TEST(RtmpTranslatorTest, ReadsAmf3Values) {
  // The object has a sealed integer and array, and a dynamic member that refers to a string.
  const std::string object = "\x11\x0a\x2b\x09live\3a\3b\4\x81\0\x09\3\1\3\7app\6\0\1"s;
  using nlohmann::json;
  Connection connection;
  connection.receive_bytes(
      '\3' + std::string(2 * kHandshakeSize, 'x') +
      encode_chunks(
          {.type = kAmf3Command, .body = '\0' + encode_amf(json::array({"connect", 1})) + object}) +
      encode_chunks(
          {.type = kAmf3Command,
           .body = encode_amf(json::array({"publish", 2})) + "\x11\1\x11\6\x17" + "final?key=k"}));
  EXPECT_THAT(connection.messages.at(0).body, HasSubstr(R"("channel":"final")"));
}

TEST(RtmpTranslatorTest, ReportsARefusalOfTheMediaBeforeEnd) {
  Connection connection;
  EXPECT_THROW(connection.receive_bytes(test::create_rtmp_opening() +
                                        encode_chunks({kAudio, 1, 0, "\x2fxx"})),
               Error);
  const std::vector<net::FramedMessage> messages = connection.translator.finish_input();
  ASSERT_EQ(messages.size(), 2);
  EXPECT_THAT(messages[0].body, HasSubstr("MP3"));
  EXPECT_EQ(messages[1].type, ingest::kEnd);
}

TEST(RtmpTranslatorTest, AppliesChunkSizeAndCompressedHeaders) {
  std::string bytes = '\3' + std::string(2 * kHandshakeSize, 'x');
  bytes += encode_chunks({.type = kSetChunkSize, .body = std::string("\0\0\0\2", 4)});
  bytes += std::string("\0\7\0\0\x0a\0\0\3\x08\1\0\0\0xy\xc0\7z", 18);  // Format 0, then 3.
  bytes += std::string("\x80\7\0\0\5xy\xc0\7z\xc0\7xy\xc0\7z", 17);     // Format 2, then 3.
  ChunkReader reader;
  std::string output;
  std::string_view input = bytes;
  std::vector<std::string> messages;
  while (const auto message = reader.read_message(input, output)) {
    if (message->type == kAudio)
      messages.push_back(std::to_string(message->timestamp) + message->body);
  }
  EXPECT_THAT(messages, testing::ElementsAre("10xyz", "15xyz", "20xyz"));
}

TEST(RtmpTranslatorTest, AcknowledgesOnlyTheBytesOfCommittedFrames) {
  const std::string opening =
      test::create_rtmp_opening() +
      encode_chunks({.type = kWindowSize, .body = std::string("\0\0\0\1", 4)});
  Connection connection;
  connection.receive_bytes(opening);
  connection.output.clear();
  connection.receive_bytes(test::create_rtmp_media(10));
  EXPECT_EQ(connection.output, "");
  connection.translator.encode_message(ingest::kAck, ingest::encode_frame_index(4),
                                       connection.output);
  const std::string byte_count =
      ingest::encode_frame_index(opening.size() + test::create_rtmp_media(4).size());
  EXPECT_EQ(connection.output,
            encode_chunks({.type = kAcknowledgement, .body = byte_count.substr(4)}));
}

TEST(RtmpTranslatorTest, RefusesBadInputAndNamesTheCause) {
  const std::string handshake = '\3' + std::string(2 * kHandshakeSize, 'x');
  const std::string opening = test::create_rtmp_opening();
  expect_refusal("GET / HTTP/1.1\r\n", "version=71");
  expect_refusal(handshake + encode_chunks({.type = kCommand, .body = std::string(70'000, 'x')}),
                 "at most 65536");
  expect_refusal(handshake + test::create_rtmp_media(1), "before NetStream.Publish.Start");
  expect_refusal(test::create_rtmp_opening("secret"), "bad_url");
  expect_refusal(opening + encode_chunks({kVideo, 1, 0, "\x90hvc1"}), "HEVC in enhanced RTMP");
  expect_refusal(opening + encode_chunks({kAudio, 1, 0, "\x2fxx"}), "MP3");
  nlohmann::json nested = nlohmann::json::object();
  std::string streams = handshake;
  for (char index = 2; index < 40; ++index) {
    nested = {{"a", nested}};
    streams += index + std::string(11, '\0');
  }
  expect_refusal(handshake + test::create_rtmp_command(nlohmann::json::array({nested})), "nesting");
  expect_refusal(streams, "32 RTMP chunk streams");
}

TEST(RtmpTranslatorTest, AcceptsOrRefusesMutatedInput) {
  const std::string seed = test::create_rtmp_opening() + test::create_rtmp_media(3);
  std::mt19937 random(1);
  int refusal_count = 0;
  for (int run = 0; run < 20'000; ++run) {
    std::string bytes = seed;
    for (int count = 0; count <= run % 4; ++count) {
      bytes[2 * kHandshakeSize + random() % (bytes.size() - 2 * kHandshakeSize)] =
          static_cast<char>(random());
    }
    Connection connection;
    try {
      connection.receive_bytes(bytes);
    } catch (const Error&) {
      ++refusal_count;
    }
    std::ignore = connection.translator.finish_input();
  }
  EXPECT_THAT(refusal_count, testing::AllOf(testing::Gt(0), testing::Lt(20'000)));
}

TEST(RtmpTranslatorTest, RefusesInputWhoseObjectCountExceedsALimit) {
  const std::string handshake = '\3' + std::string(2 * kHandshakeSize, 'x');
  const std::string amf3_array = "\x11\x09\xff\x7f" + std::string(8192, '\1');
  const std::string amf3_traits = "\x11\x0a\x8f\xff\x73" + std::string(60'000, '\1');
  for (const std::string& body : {amf3_array, amf3_traits, std::string(60'000, '\5')}) {
    expect_refusal(handshake + encode_chunks({.type = kCommand, .body = body}), "1024 AMF values");
  }
  std::string commands = handshake;
  std::string adts_frames = "\xaf\1";
  std::string tracks = "\x96\x11"s + "avc1";
  for (int index = 0; index < 2000; ++index) {
    commands += test::create_rtmp_command(nlohmann::json::array({"unknown"}));
    adts_frames += "\xff\xf1\x50\x80\x01\x3f\xfcxy";
    if (index < 200) tracks += "\0\0\0\3\0\0\0"s;
  }
  expect_refusal(commands, "128 RTMP messages");
  const std::string opening = test::create_rtmp_opening();
  expect_refusal(opening + encode_chunks({kAudio, 1, 0, adts_frames}), "1024 AAC frames");
  expect_refusal(opening + encode_chunks({kVideo, 1, 0, tracks}), "repeats track_id=0");
}

TEST(RtmpTranslatorTest, ReturnsBeforeItHasReadManyTagsWithoutAFrame) {
  Connection connection;
  connection.receive_bytes(test::create_rtmp_opening() + test::create_rtmp_media(3));
  std::string tags;
  for (int index = 0; index < 1000; ++index) {
    tags += encode_chunks({kVideo, 1, 0, "\x27\1\0\0\0\0\0\1\x09\xf0"s});
  }
  std::string_view input = tags;
  EXPECT_FALSE(connection.translator.parse_message(input, connection.output));
  EXPECT_GT(input.size(), tags.size() / 2);
}

TEST(RtmpTranslatorTest, ConvertsAnAggregateIncrementallyAndAcknowledgesItOnlyAsAWhole) {
  Connection connection;
  connection.receive_bytes(test::create_rtmp_opening() +
                           encode_chunks({.type = kWindowSize, .body = "\0\1\0\0"s}) +
                           test::create_rtmp_media(3));
  std::string tags;
  for (std::uint32_t index = 3; index < 10'000; ++index) {
    tags += encode_tag({kVideo, 1, 23 * index, "\x27\1\0\0\x2e"s + test::create_picture(false)});
  }
  const std::string bytes = encode_chunks({kAggregate, 1, 23 * 3, tags});
  std::string_view input = bytes;
  connection.output.clear();
  while (!connection.translator.parse_message(input, connection.output)) {
    ASSERT_TRUE(connection.translator.has_yielded());
  }
  connection.translator.encode_message(ingest::kAck, ingest::encode_frame_index(4),
                                       connection.output);
  EXPECT_EQ(connection.output, "");
  EXPECT_LT(connection.translator.finish_input().size(), 10);
}

TEST(RtmpTranslatorTest, SavesNoPictureOfASessionThatIsRefusedAtItsStart) {
  Connection connection;
  connection.receive_bytes(
      test::create_rtmp_opening() +
      encode_chunks({kVideo, 1, 0, "\x17\1\0\0\0"s + test::create_picture(true)}));
  EXPECT_THROW(connection.receive_bytes(encode_chunks({kAudio, 1, 0, "\x2fxx"})), Error);
  EXPECT_THAT(connection.translator.finish_input(),
              testing::ElementsAre(testing::Field(&net::FramedMessage::type, ingest::kError),
                                   testing::Field(&net::FramedMessage::type, ingest::kEnd)));
}

}  // namespace
}  // namespace vmesh::rtmp
