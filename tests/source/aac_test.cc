#include "source/aac.h"

#include <gmock/gmock.h>

namespace vmesh::source {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// Ignores characters other than 0 and 1, and pads with zeros.
std::string pack_bits(std::string bits) {
  std::erase_if(bits, [](char c) { return c != '0' && c != '1'; });
  bits.resize((bits.size() + 7) / 8 * 8, '0');
  std::string bytes;
  for (std::size_t start = 0; start < bits.size(); start += 8) {
    bytes.push_back(static_cast<char>(std::stoi(bits.substr(start, 8), nullptr, 2)));
  }
  return bytes;
}

std::string create_loas_frame(const std::string& bits) {
  const std::string element = pack_bits(bits);
  return "\x56\xe0" + std::string(1, static_cast<char>(element.size())) + element;
}

AacFormat read_format(const std::string& bits) {
  AacReader reader;
  reader.set_configuration(pack_bits(bits));
  return reader.read_frames("x").at(0).format;
}

constexpr const char* kHeAacV2 = "11101 0110 0001 0011 00010 000";

TEST(AacReaderTest, ReadsTheCoreFormatOfEachPlayableConfiguration) {
  const auto describe = [](const std::string& bits) {
    const AacFormat format = read_format(bits);
    return std::tuple(format.sample_rate, format.channel_count, format.frame_sample_count);
  };
  EXPECT_EQ(describe("00010 0000 0111 100"), std::tuple(96000, 8, 960));
  EXPECT_EQ(describe("00101 0111 0010 0100 00010 000"), std::tuple(22050, 2, 1024));
  EXPECT_EQ(describe(kHeAacV2), std::tuple(24000, 1, 1024));
  EXPECT_EQ(describe("00010 1111 000000001001001110101000 0110 000"), std::tuple(37800, 6, 1024));
}

TEST(AacReaderTest, NamesWhatBrowsersCannotPlay) {
  for (const auto& [bits, cause] : {std::pair("00010 0011 0000 000", "program config element"),
                                    {"00010 0011 1101 000", "channel_configuration=13"},
                                    {"00001 0011 0010 000", "AAC Main"},
                                    {"11111 000111 0011 0010 0", "AAC-ELD"},
                                    {"11111 001010 0011 0010 0", "xHE-AAC"}}) {
    EXPECT_THAT([bits = bits] { read_format(bits); }, ThrowsMessage<Error>(HasSubstr(cause)));
  }
}

TEST(AacReaderTest, UnpacksBothVersionsOfLatm) {
  const std::string payloads = "00000001 01111000  00000001 01111001";  // "x" and "y".
  for (const std::string& config :
       {"0 1 000001 0000 000" + std::string(kHeAacV2) + "000 11111111 1 100000001 000000010 0",
        "1 0 00 11111111 1 000001 0000 000 00 00011001" + std::string(kHeAacV2) +
            "000 11111111 0 1 10101010"}) {
    AacReader reader;
    EXPECT_TRUE(reader.read_frames(create_loas_frame("1" + payloads)).empty());
    std::string data;
    for (const AacFrame& frame :
         reader.read_frames(create_loas_frame(std::string("0").append(config).append(payloads)) +
                            create_loas_frame("1" + payloads))) {
      EXPECT_EQ(frame.format, read_format(kHeAacV2));
      data += frame.data;
    }
    EXPECT_EQ(data, "xyxy");
  }
}

TEST(AacReaderTest, RefusesAudioThatNeverGetsAConfiguration) {
  AacReader reader;
  for (int count = 0; count < 100; ++count) EXPECT_TRUE(reader.read_frames("raw").empty());
  EXPECT_THAT([&] { std::ignore = reader.read_frames("raw"); },
              ThrowsMessage<Error>(HasSubstr("no configuration")));
}

}  // namespace
}  // namespace vmesh::source
