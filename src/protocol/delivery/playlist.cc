#include "delivery/playlist.h"

#include <fmt/chrono.h>

#include "codec/media_config.h"

namespace vmesh::delivery {
namespace {

// Returns the tags of an fMP4 segment. `map_name` is the EXT-X-MAP in effect.
std::string format_media_tags(const pb::SegmentMedia& media, std::string& map_name) {
  std::string text;
  if (std::string name = codec::format_initialization_name(media.config()); name != map_name) {
    map_name = std::move(name);
    text = fmt::format("#EXT-X-MAP:URI=\"{}\"\n", map_name);
  }
  return text + fmt::format("#EXT-X-PROGRAM-DATE-TIME:{:%Y-%m-%dT%H:%M:%S}.{:03}Z\n",
                            fmt::gmtime(media.unix_time_ms() / 1000), media.unix_time_ms() % 1000);
}

}  // namespace

std::string_view get_segment_extension(pb::Codec codec) {
  return codec == pb::CODEC_H264 ? "m4s" : "seg";
}

std::string format_media_playlist(const pb::LiveEdge& live_edge, Sequence next_sequence,
                                  pb::Codec codec) {
  const auto& window = live_edge.window();
  std::uint64_t discontinuity_sequence = window.empty() ? 0 : window[0].discontinuity_sequence();
  std::string text = fmt::format(
      "#EXTM3U\n"
      "#EXT-X-VERSION:{}\n"
      "#EXT-X-TARGETDURATION:{}\n"
      "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n"
      "#EXT-X-MEDIA-SEQUENCE:{}\n"
      "#EXT-X-DISCONTINUITY-SEQUENCE:{}\n",
      codec == pb::CODEC_H264 ? 6 : 3,  // EXT-X-MAP needs version 6.
      kTargetDuration.count(), window.empty() ? next_sequence : Sequence{window[0].sequence()},
      discontinuity_sequence);
  std::string map_name;
  for (const pb::SegmentInfo& info : window) {
    for (; discontinuity_sequence < info.discontinuity_sequence(); ++discontinuity_sequence) {
      text += "#EXT-X-DISCONTINUITY\n";
    }
    if (info.has_media()) text += format_media_tags(info.media(), map_name);
    text += fmt::format("#EXTINF:{:.3f},\n{}.{}\n",
                        to_seconds(std::chrono::microseconds(info.duration_us())), info.sequence(),
                        get_segment_extension(codec));
  }
  return text;
}

std::string format_multivariant_playlist(const std::vector<Variant>& variants,
                                         const std::vector<Pathway>& pathways,
                                         std::string_view steering_url, std::string_view query) {
  std::string text = "#EXTM3U\n#EXT-X-INDEPENDENT-SEGMENTS\n";
  if (!steering_url.empty()) {
    text += fmt::format("#EXT-X-CONTENT-STEERING:SERVER-URI=\"{}\",PATHWAY-ID=\"{}\"\n",
                        steering_url, pathways.front().node_id);
  }
  for (const Pathway& pathway : pathways) {
    for (const Variant& variant : variants) {
      text +=
          fmt::format("#EXT-X-STREAM-INF:PATHWAY-ID=\"{}\",BANDWIDTH={}{}\n{}{}/playlist.m3u8?{}\n",
                      pathway.node_id, variant.bandwidth_bps, variant.attributes,
                      pathway.channel_url, variant.name, query);
    }
  }
  return text;
}

}  // namespace vmesh::delivery
