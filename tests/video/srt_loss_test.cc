// After a loss, the demultiplexer gets media before it gets the next program tables.

#include <gmock/gmock.h>

#include <algorithm>
#include <cstdint>

#include "video/pipeline_fixture.h"

namespace vmesh::test {
namespace {

constexpr std::uint16_t kPacketSize = 188;

class SrtLossTest : public PipelineTest {
 protected:
  // Writes three files: "head" ends with a loss, "picture" follows it, and "tail" has one audio
  // packet before its first tables.
  void SetUp() override {
    encode_input(create_video_input(6) + create_audio_input(6) +
                 "-g 15 -bf 0 -pes_payload_size 0 -pat_period 1");
    // Each unit is a table or a PES packet, in the gateway's framing.
    std::vector<std::string> units;
    std::string kinds;
    const std::string stream = run_command("cat in.ts");
    for (std::size_t offset = 0; offset < stream.size(); offset += kPacketSize) {
      if ((stream[offset + 1] & 0x40) != 0) {
        units.emplace_back();
        const char media_kind = stream[offset + 2] == 0 ? 'v' : 'a';  // PID 0x100 or 0x101.
        kinds += stream[offset + 1] == 0x41 ? media_kind : 't';
      }
      units.back().append(reinterpret_cast<const char*>(&kPacketSize), sizeof(kPacketSize));
      units.back().append(stream, offset, kPacketSize);
    }
    const auto join_units = [&](std::size_t first, std::size_t end) {
      std::string bytes;
      for (; first < end; ++first) bytes += units.at(first);
      return bytes;
    };
    const std::size_t index = kinds.find("va", kinds.size() * 5 / 12);
    ASSERT_NE(index, std::string::npos);
    write_input("head", join_units(0, units.size() / 4) + std::string(sizeof(kPacketSize), '\0'));
    write_input("picture", units.at(index));
    write_input("tail", units.at(index + 1) + join_units(kinds.find('t', index), units.size()));
  }

  [[nodiscard]] std::ptrdiff_t count_pictures(const std::string& command) const {
    return std::ranges::count_if(demux_output(command, "--srt"), &pb::MediaFrame::has_video);
  }
};

TEST_F(SrtLossTest, PauseBeforeTheTablesChangesNoCodec) {
  const std::ptrdiff_t expected_count = count_pictures("cat head picture tail");
  EXPECT_GE(expected_count, 60);
  EXPECT_EQ(count_pictures("cat head picture; sleep 1; cat tail"), expected_count);
}

}  // namespace
}  // namespace vmesh::test
