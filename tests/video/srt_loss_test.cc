// After a loss, the demultiplexer gets media before it gets the next program tables.

#include <gmock/gmock.h>

#include <algorithm>
#include <cstdint>

#include "video/pipeline_fixture.h"

namespace vmesh::test {
namespace {

constexpr std::uint16_t kPacketSize = 188;
// The first bytes of a packet that starts a PES packet on ffmpeg's PID 0x100 or 0x101.
constexpr std::string_view kVideoStart{"\x47\x41\x00", 3};
constexpr std::string_view kAudioStart{"\x47\x41\x01", 3};

// Returns `stream` as the gateway passes it on.
std::string frame_packets(std::string_view stream) {
  std::string bytes;
  for (; !stream.empty(); stream.remove_prefix(kPacketSize)) {
    bytes.append(reinterpret_cast<const char*>(&kPacketSize), sizeof(kPacketSize));
    bytes.append(stream.substr(0, kPacketSize));
  }
  return bytes;
}

using SrtLossTest = PipelineTest;

// The short tones give audio packets of many sizes, of which libavformat misidentifies a few.
TEST_F(SrtLossTest, PauseBeforeTheTablesChangesNoCodec) {
  run_ffmpeg(
      "-f lavfi -i testsrc=r=15:d=6 "
      "-f lavfi -i \"aevalsrc='0.5*sin(3000*t)*lt(mod(t,1),0.2)':s=48000:d=6\" "
      "-c:v libx264 -threads 1 -pix_fmt yuv420p -g 15 -bf 0 -c:a aac in.ts");
  const std::string stream = run_command("cat in.ts");
  const std::string loss(sizeof(kPacketSize), '\0');
  std::size_t picture_offset = 0;
  int loss_count = 0;
  for (std::size_t offset = 0; offset < stream.size(); offset += kPacketSize) {
    const std::string_view packet = std::string_view(stream).substr(offset);
    if (packet.starts_with(kVideoStart)) picture_offset = offset;
    if (!packet.starts_with(kAudioStart) || offset < stream.size() / 4) continue;
    write_input("head", frame_packets(stream.substr(0, picture_offset)) + loss +
                            frame_packets(stream.substr(picture_offset, offset - picture_offset)));
    write_input("tail", frame_packets(packet));
    const auto frames = demux_output("cat head; sleep 0.5; cat tail", "--srt");
    // A loss takes the two pictures before it, and the rest of its GOP.
    EXPECT_GE(std::ranges::count_if(frames, &pb::MediaFrame::has_video), 90 - 17) << offset;
    ++loss_count;
  }
  EXPECT_GE(loss_count, 5);
}

}  // namespace
}  // namespace vmesh::test
