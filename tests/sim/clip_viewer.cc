#include "sim/clip_viewer.h"

#include <boost/algorithm/string/split.hpp>

#include "sim/playlist_parser.h"

namespace vmesh::sim {
namespace {

constexpr Duration kRequestInterval = 700ms;
constexpr Duration kSegmentDuration = 2s;
// A channel without lag has saved a whole segment since then.
constexpr Duration kRecentAge = 6s;

}  // namespace

void ClipViewer::start_requests() {
  cluster_.get_environment().schedule_periodically(kRequestInterval, [this] {
    const auto& channels = workload_.get_channels();
    const ChannelClients& channel = channels[random_.draw_index(channels.size())];
    request_clip(channel.name, !channel.exceeds_limits && workload_.find_lagging_client().empty());
  });
}

bool ClipViewer::has_one_history(const std::string& channel) const {
  const auto config = cluster_.get_channels().find(channel);
  return config != cluster_.get_channels().end() && !config->second.deleted() &&
         config->second.merges().empty() && config->second.generation() == 0 &&
         !history_.get_renditions().at({channel, "source"}).has_lost_suffix;
}

void ClipViewer::request_clip(const std::string& channel, bool is_live) {
  if (history_.get_next_listed_sequence({channel, "source"}) < 2) return;
  const bool is_recent = random_.draw_bool(0.3);
  const Duration age = is_recent ? kRecentAge : random_.draw_duration(0s, 40s);
  const Duration duration = is_recent ? Duration(1h) : random_.draw_duration(1ms, 12s);
  const std::int64_t start_ms =
      kStartUnixTimeMs + (cluster_.get_environment().get_time() - age).time_since_epoch() / 1ms;
  const bool must_exist = is_recent && is_live;
  const ViewerRequest request{
      .kind = ViewerRequest::Kind::kJoin,
      .channel = channel,
      .rewind = RewindQuery{.clip = ClipQuery{start_ms, start_ms + duration / 1ms}}};
  random_.draw_element(cluster_.get_nodes())
      ->send_viewer_request(request, [=, this](const ViewerResponse& response) {
        if (response.status == 410) ++cluster_.get_context().event_counts["clip_expired"];
        require(!must_exist || !has_one_history(channel) || response.status != 404, "clip",
                "the last {} s have no clip: {}", to_seconds(kRecentAge), *response.body);
        if (response.status != 200) return;
        std::vector<std::string> uris;
        boost::split(uris, *response.body, [](char character) { return character == '\n'; });
        std::erase_if(uris, [](const std::string& line) { return line.empty() || line[0] == '#'; });
        require(!uris.empty(), "clip", "channel={}: a clip has no variant", channel);
        request_playlist(channel, random_.draw_element(uris), duration);
      });
}

void ClipViewer::request_playlist(const std::string& channel, const std::string& uri,
                                  Duration duration) {
  const RenditionKey key{channel, uri.substr(0, uri.find('/'))};
  const ClipQuery clip{.first_sequence = std::stoull(uri.substr(uri.find('=') + 1)),
                       .last_sequence = std::stoull(uri.substr(uri.rfind('-') + 1))};
  const auto check_response = [=, this](const ViewerResponse& response) {
    const SegmentHistory* first = history_.find_segment(key, clip.first_sequence);
    const bool is_retained =
        first != nullptr && first->retention_deadline > cluster_.get_environment().get_time() + 30s;
    require((response.status != 404 && (response.status != 410 || !is_retained)) ||
                !has_one_history(channel),
            "clip", "uri={} was listed, but has {}", uri, *response.body);
    if (response.status != 200) return;
    const MediaPlaylist playlist = parse_media_playlist(*response.body);
    require(playlist.has_ended && playlist.first_sequence == clip.first_sequence &&
                playlist.entries.size() == clip.last_sequence + 1 - clip.first_sequence,
            "clip", "uri={} has {}", uri, *response.body);
    // The times of two sessions can overlap.
    require(playlist.entries[0].discontinuity_sequence !=
                    playlist.entries.back().discontinuity_sequence ||
                std::ssize(playlist.entries) <= duration / kSegmentDuration + 2,
            "clip", "uri={} exceeds {} s", uri, to_seconds(duration));
    for (const PlaylistEntry& entry : playlist.entries) {
      const SegmentHistory* segment = history_.find_segment(key, entry.sequence);
      require(segment == nullptr || !segment->listing_time ||
                  (segment->duration == entry.duration &&
                   segment->discontinuity_sequence == entry.discontinuity_sequence),
              "clip", "uri={}: sequence={} differs from the live playlist", uri, entry.sequence);
    }
    ++cluster_.get_context().event_counts["clip_playlist_served"];
  };
  random_.draw_element(cluster_.get_nodes())
      ->send_viewer_request({.kind = ViewerRequest::Kind::kPlaylist,
                             .channel = channel,
                             .rendition = key.rendition,
                             .rewind = RewindQuery{.clip = clip}},
                            check_response);
}

}  // namespace vmesh::sim
