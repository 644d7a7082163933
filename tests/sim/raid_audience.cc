#include "sim/raid_audience.h"

#include "core/channel.h"
#include "sim/playlist_parser.h"

namespace vmesh::sim {
namespace {

using Kind = ViewerRequest::Kind;

constexpr Duration kTickInterval = 500ms;
constexpr Duration kSegmentDuration = 2s;
constexpr std::uint32_t kViewerCount = 5 * RaidAudience::kMinViewerCount;
constexpr Duration kLadderTimeout = 6s + 4s;  // With one failover.
// The hold of 60 s, the lifetimes of the audience's window and subscription, and a segment.
constexpr Duration kStopTimeout = 85s;

}  // namespace

RaidAudience::RaidAudience(ViewerClient& client, const Probe& source_probe,
                           std::function<bool()> is_live)
    : client_(client),
      environment_(client.get_cluster().get_environment()),
      source_probe_(source_probe),
      is_live_(std::move(is_live)),
      live_time_(environment_.get_time()),
      next_start_time_(live_time_ + environment_.get_random().draw_duration(0s, 15s)) {
  environment_.schedule_periodically(kTickInterval, [this] { handle_tick(); });
}

void RaidAudience::handle_tick() {
  const MonotonicTime now = environment_.get_time();
  if (!is_live_()) live_time_ = now;
  if (now >= next_start_time_) begin_raid();
  check_encoders();
  if (now >= end_time_) return;
  if (now - fetch_time_ >= kSegmentDuration) fetch_source_segment();
  join_channel();
  require(has_ladder_ || now - std::max(start_time_, live_time_) <= kLadderTimeout, "on_demand",
          "channel={}: no join has listed the ladder {} s after a raid began",
          source_probe_.get_key().channel, to_seconds(now - start_time_));
}

void RaidAudience::begin_raid() {
  Random& random = environment_.get_random();
  start_time_ = environment_.get_time();
  end_time_ = start_time_ + random.draw_duration(2s, 14s);
  next_start_time_ = end_time_ + random.draw_duration(55s, 100s);
  has_ladder_ = false;
  environment_.trace(TraceLevel::kEvents, source_probe_.get_key().channel, "a raid begins");
}

void RaidAudience::fetch_source_segment() {
  fetch_time_ = environment_.get_time();
  const RenditionKey& key = source_probe_.get_key();
  client_.send_request(source_probe_.get_node(),
                       {.kind = Kind::kSegment,
                        .channel = key.channel,
                        .rendition = key.rendition,
                        .sequence = std::max<Sequence>(source_probe_.get_next_sequence(), 1) - 1,
                        .request_count = kViewerCount},
                       {});
}

void RaidAudience::join_channel() {
  NodeHost& node = client_.get_cluster().select_random_node();
  client_.send_request(node, {.kind = Kind::kJoin, .channel = source_probe_.get_key().channel},
                       [this, &node](const ViewerResponse& response) {
                         if (response.status != 200) return;
                         const std::vector<std::string> names = parse_variant_names(*response.body);
                         has_ladder_ |= std::set(names.begin(), names.end()).size() ==
                                        client_.get_cluster().get_scenario().renditions.size();
                         fetch_variant(node, environment_.get_random().draw_element(names));
                       });
}

// The history checks both responses.
void RaidAudience::fetch_variant(NodeHost& node, const std::string& name) {
  ViewerRequest request{
      .kind = Kind::kPlaylist, .channel = source_probe_.get_key().channel, .rendition = name};
  client_.send_request(node, request, [this, &node, request](const ViewerResponse& response) {
    if (response.status != 200) return;
    const MediaPlaylist playlist = parse_media_playlist(*response.body);
    if (playlist.entries.empty()) return;
    ViewerRequest segment_request = request;
    segment_request.kind = Kind::kSegment;
    segment_request.sequence = playlist.entries.back().sequence;
    client_.send_request(node, segment_request, {});
  });
}

void RaidAudience::check_encoders() const {
  const Cluster& cluster = client_.get_cluster();
  const auto config = cluster.get_channels().find(source_probe_.get_key().channel);
  const MonotonicTime now = environment_.get_time();
  if (config == cluster.get_channels().end() ||
      (start_time_ != kDistantPast && now - std::max(end_time_, live_time_) < kStopTimeout)) {
    return;
  }
  for (const NodeHost* node : cluster.get_nodes()) {
    const pb::NodeReport report = node->create_report();
    for (const pb::PrimaryReport& primary : report.primaries()) {
      require(primary.channel_id() != config->second.id() || primary.cores() == 0, "on_demand",
              "node={} encodes log_number={} of channel={} without an audience", node->get_id(),
              primary.log_number(), config->first);
    }
  }
}

}  // namespace vmesh::sim
