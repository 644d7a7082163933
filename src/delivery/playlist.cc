#include "delivery/playlist.h"

#include <fmt/core.h>

namespace vmesh::delivery {

std::string format_media_playlist(const pb::LiveEdge& live_edge, Sequence next_sequence) {
  const auto& window = live_edge.window();
  std::uint64_t discontinuity_sequence = window.empty() ? 0 : window[0].discontinuity_sequence();
  std::string text = fmt::format(
      "#EXTM3U\n"
      "#EXT-X-VERSION:3\n"
      "#EXT-X-TARGETDURATION:{}\n"
      "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n"
      "#EXT-X-MEDIA-SEQUENCE:{}\n"
      "#EXT-X-DISCONTINUITY-SEQUENCE:{}\n",
      kTargetDuration.count(), window.empty() ? next_sequence : window[0].sequence(),
      discontinuity_sequence);
  for (const pb::SegmentInfo& info : window) {
    for (; discontinuity_sequence < info.discontinuity_sequence(); ++discontinuity_sequence) {
      text += "#EXT-X-DISCONTINUITY\n";
    }
    text += fmt::format("#EXTINF:{:.3f},\n{}.seg\n",
                        to_seconds(std::chrono::microseconds(info.duration_us())), info.sequence());
  }
  return text;
}

std::string format_multivariant_playlist(const std::vector<Variant>& variants,
                                         const std::vector<std::string>& channel_urls) {
  std::string text = "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-INDEPENDENT-SEGMENTS\n";
  for (const std::string& channel_url : channel_urls) {
    for (const Variant& variant : variants) {
      text += fmt::format("#EXT-X-STREAM-INF:BANDWIDTH={}\n{}{}/playlist.m3u8\n",
                          variant.bandwidth_bps, channel_url, variant.name);
    }
  }
  return text;
}

}  // namespace vmesh::delivery
