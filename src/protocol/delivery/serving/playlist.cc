#include "delivery/serving/playlist.h"

#include <fmt/format.h>

#include "codec/media_config.h"
#include "delivery/serving/cue_tags.h"
#include "log/segment_history.h"

namespace vmesh::delivery {
namespace {

// Covers one part, a failover of 0.8 s and its replay. See journal/low-latency-playback.md.
constexpr Duration kPartHoldBack = 1450ms;
// video.js starts this far before the open segment's nominal end. It can take the first part for
// the second, and then never plays unless that position is inside the second.
static_assert(kTargetDuration - kPartHoldBack > kPartTarget &&
              kTargetDuration - kPartHoldBack < 2 * kPartTarget * 85 / 100);
// A segment's parts are listed until it ends this long before the playlist does.
constexpr Duration kPartWindow = 3 * kTargetDuration;

std::string format_part_uri(MediaId part, pb::Codec codec) {
  return fmt::format("{}.{}.{}", part.sequence, part.part_index, get_segment_extension(codec));
}

std::string format_parts(const pb::SegmentInfo& info, pb::Codec codec) {
  std::string text;
  PartIndex index = 0;
  for (const pb::PartInfo& part : info.parts()) {
    text += fmt::format("#EXT-X-PART:DURATION={:.5g},URI=\"{}\"{}\n",
                        to_seconds(std::chrono::microseconds(part.duration_us())),
                        format_part_uri({info.sequence(), index++}, codec),
                        part.independent() ? ",INDEPENDENT=YES" : "");
  }
  return text;
}

std::string format_part_settings() {
  return fmt::format(",PART-HOLD-BACK={}\n#EXT-X-PART-INF:PART-TARGET={}",
                     to_seconds(kPartHoldBack), to_seconds(kPartTarget));
}

Duration get_playlist_duration(const pb::LiveEdge& live_edge) {
  std::uint64_t duration_us = 0;
  for (const pb::SegmentInfo& info : live_edge.window()) duration_us += info.duration_us();
  for (const pb::PartInfo& part : live_edge.open_segment().parts())
    duration_us += part.duration_us();
  return std::chrono::microseconds(duration_us);
}

}  // namespace

std::string format_media_tags(const pb::MediaConfig& config, std::int64_t unix_time_ms,
                              std::string& map_name) {
  std::string text;
  if (std::string name = codec::format_initialization_name(config); name != map_name) {
    map_name = std::move(name);
    text = fmt::format("#EXT-X-MAP:URI=\"{}\"\n", map_name);
  }
  return text + format_date_tag(unix_time_ms);
}

std::string format_date_tag(std::int64_t unix_time_ms) {
  return fmt::format("#EXT-X-PROGRAM-DATE-TIME:{}\n", format_date(unix_time_ms));
}

std::string format_duration_tag(std::uint32_t duration_us) {
  return fmt::format("#EXTINF:{:.3f},\n", to_seconds(std::chrono::microseconds(duration_us)));
}

std::string_view get_segment_extension(pb::Codec codec) {
  return codec == pb::CODEC_H264 ? "m4s" : "seg";
}

std::string format_media_playlist(const pb::LiveEdge& live_edge, Sequence next_sequence,
                                  pb::Codec codec, bool lists_parts) {
  const auto& window = live_edge.window();
  const pb::SegmentInfo& first = window.empty() ? live_edge.open_segment() : window[0];
  std::uint64_t discontinuity_sequence = first.discontinuity_sequence();
  std::string text = fmt::format(
      "#EXTM3U\n"
      "#EXT-X-VERSION:{}\n"
      "#EXT-X-TARGETDURATION:{}\n"
      "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES{}\n"
      "#EXT-X-MEDIA-SEQUENCE:{}\n"
      "#EXT-X-DISCONTINUITY-SEQUENCE:{}\n",
      codec == pb::CODEC_H264 ? 6 : 3,  // EXT-X-MAP needs version 6.
      kTargetDuration.count(), lists_parts ? format_part_settings() : "",
      window.empty() ? next_sequence : Sequence{window[0].sequence()}, discontinuity_sequence);
  std::string map_name;
  const auto begin_segment = [&](const pb::SegmentInfo& info) {
    for (; discontinuity_sequence < info.discontinuity_sequence(); ++discontinuity_sequence) {
      text += "#EXT-X-DISCONTINUITY\n";
    }
    if (info.has_media())
      text += format_media_tags(info.media().config(), info.media().unix_time_ms(), map_name);
    if (info.unix_time_ms() != 0) text += format_date_tag(info.unix_time_ms());
    if (&info == &first) text += format_earlier_ranges(live_edge, info.sequence(), info.sequence());
    text += format_cue_tags(live_edge, info.sequence(), log::get_unix_time_ms(info));
  };
  Duration remaining = get_playlist_duration(live_edge);
  for (const pb::SegmentInfo& info : window) {
    begin_segment(info);
    remaining -= std::chrono::microseconds(info.duration_us());
    if (lists_parts && remaining < kPartWindow) text += format_parts(info, codec);
    text += fmt::format("{}{}.{}\n", format_duration_tag(info.duration_us()), info.sequence(),
                        get_segment_extension(codec));
  }
  if (lists_parts && live_edge.has_open_segment()) {
    begin_segment(live_edge.open_segment());
    text += format_parts(live_edge.open_segment(), codec);
  }
  return text;
}

std::string format_preload_hint(MediaId next_part, pb::Codec codec) {
  return fmt::format("#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"{}\"\n",
                     format_part_uri(next_part, codec));
}

std::string format_rendition_report(std::string_view name, const pb::LiveEdge& live_edge) {
  const pb::SegmentInfo& last = live_edge.has_open_segment() || live_edge.window().empty()
                                    ? live_edge.open_segment()
                                    : *live_edge.window().rbegin();
  if (last.parts().empty()) return {};
  return fmt::format(
      "#EXT-X-RENDITION-REPORT:URI=\"../{}/playlist.m3u8\",LAST-MSN={},LAST-PART={}\n", name,
      last.sequence(), last.parts_size() - 1);
}

PartCounts get_part_counts(const pb::LiveEdge& live_edge) {
  const int count = live_edge.window().empty() ? 0 : live_edge.window().rbegin()->parts_size();
  return {static_cast<PartIndex>(count), get_next_part(live_edge).part_index};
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
      text += fmt::format(
          "#EXT-X-STREAM-INF:PATHWAY-ID=\"{}\",BANDWIDTH={}{}\n{}{}/playlist.m3u8?{}{}\n",
          pathway.node_id, variant.bandwidth_bps, variant.attributes, pathway.channel_url,
          variant.name, query, pathway.query_suffix);
    }
  }
  return text;
}

}  // namespace vmesh::delivery
