#include "sim/fleet/audience.h"

#include <algorithm>
#include <set>

#include "core/digest.h"
#include "sim/fleet/publisher.h"

namespace vmesh::sim::fleet {
namespace {

using Kind = ViewerRequest::Kind;

constexpr Duration kRetryDelay = 300ms;
constexpr std::uint64_t kSegmentSeconds = 2;
constexpr Sequence kStepUpInterval = 5;  // In segments.
// One element per tenth of the viewers.
constexpr std::array<std::size_t, 10> kRenditionIndexes = {0, 1, 1, 1, 1, 2, 2, 2, 3, 3};

constexpr std::string_view kScheme = "\nhttp://";

// `offset` is that of a kScheme in `playlist`.
std::string parse_host(const std::string& playlist, std::size_t offset) {
  offset += kScheme.size();
  return playlist.substr(offset, playlist.find(':', offset) - offset);
}

}  // namespace

Audience::Audience(Fleet& fleet, const Scenario& scenario, std::vector<std::uint64_t> bitrates_bps)
    : fleet_(fleet),
      scenario_(scenario),
      bitrates_bps_(std::move(bitrates_bps)),
      cabinets_(fleet.get_cabinet_count()),
      channels_(scenario.topology.channel_count) {}

void Audience::join_channel(Shard& entry, std::size_t channel_index, bool replaces_viewer) {
  const auto handle_response = [=, this, &entry](const ViewerResponse& response) {
    Totals& totals = cabinets_[entry.get_index()].totals;
    if (response.status != 200) {
      ++totals.refusal_count;
      return entry.get_environment().schedule(
          std::max<Duration>(kRetryDelay, std::chrono::seconds(response.retry_after_s)),
          [=, this, &entry] { join_channel(entry, channel_index, replaces_viewer); });
    }
    const std::string& body = *response.body;
    NodeHost* node = &fleet_.get_node_by_host(parse_host(body, body.find(kScheme)));
    NodeHost* backup = &fleet_.get_node_by_host(parse_host(body, body.rfind(kScheme)));
    require(backup->get_info().cabinet() != node->get_info().cabinet(), "P30",
            "node={} has its backup={} in its own cabinet", node->get_id(), backup->get_id());
    if (fleet_.get_shard(node->get_address()).is_lost()) node = std::exchange(backup, nullptr);
    const Shard& target = fleet_.get_shard(node->get_address());
    if (&target != &entry && !replaces_viewer) ++totals.remote_viewer_count;
    entry.post_task(target,
                    [=, this] { add_viewer(*node, backup, channel_index, replaces_viewer); });
  };
  entry.get_environment()
      .get_random()
      .draw_element(entry.get_nodes())
      ->send_viewer_request({.channel = format_channel_name(channel_index)}, handle_response);
}

void Audience::add_viewer(NodeHost& node, NodeHost* backup, std::size_t channel_index,
                          bool replaces_viewer) {
  const Shard& shard = fleet_.get_shard(node.get_address());
  Environment& environment = shard.get_environment();
  Cabinet& cabinet = cabinets_[shard.get_index()];
  if (replaces_viewer && cabinet.viewers.empty()) return;
  const std::size_t rendition_index = environment.get_random().draw_element(kRenditionIndexes);
  Follower& follower = cabinet.followers[{node.get_address(), channel_index, rendition_index}];
  if (replaces_viewer) {
    Viewer& viewer = cabinet.viewers[environment.get_random().draw_index(cabinet.viewers.size())];
    --std::exchange(viewer, {&follower, backup}).follower->viewer_count;
  } else {
    cabinet.viewers.push_back({&follower, backup});
  }
  node.add_viewer_start();
  ++follower.viewer_count;
  if (follower.is_fetching) return;
  follower = {&node, channel_index, rendition_index,       rendition_index,
              1,     true,          environment.get_time()};
  send_request(follower, Kind::kPlaylist, std::nullopt);
}

void Audience::send_request(Follower& follower, Kind kind, std::optional<Sequence> sequence) {
  ViewerRequest request{.kind = kind,
                        .channel = format_channel_name(follower.channel_index),
                        .rendition = scenario_.renditions[follower.rendition_index].name,
                        .sequence = sequence};
  if (kind == Kind::kSegment) request.request_count = std::max(follower.viewer_count, 1U);
  follower.node->send_viewer_request(request, [=, this, &follower](const ViewerResponse& response) {
    if (response.status != 200) {
      require(response.status == 503, "P3", "node={} answered {}", follower.node->get_id(),
              *response.body);
      if (response.body->find("overloaded") != std::string::npos &&
          follower.rendition_index + 1 < bitrates_bps_.size()) {
        ++follower.rendition_index;
      }
      fleet_.get_shard(follower.node->get_address())
          .get_environment()
          .schedule(kRetryDelay, [=, this, &follower] { send_request(follower, kind, sequence); });
    } else if (!sequence) {
      send_request(follower, Kind::kPlaylist, std::max<Sequence>(response.next_sequence, 1) - 1);
    } else if (kind == Kind::kPlaylist) {
      require(response.next_sequence > *sequence, "P8", "node={} does not list sequence={}",
              follower.node->get_id(), *sequence);
      send_request(follower, Kind::kSegment, sequence);
    } else {
      handle_segment(follower, *sequence, *response.body);
    }
  });
}

void Audience::handle_segment(Follower& follower, Sequence sequence, const std::string& body) {
  const std::uint64_t hash = compute_hash(body);
  {
    Channel& channel = channels_[follower.channel_index];
    const std::scoped_lock lock(channel.mutex);
    const auto entry =
        channel.segment_hashes.try_emplace({follower.rendition_index, sequence}, hash).first;
    require(entry->second == hash, "P5", "channel={}, sequence={} has two bodies",
            format_channel_name(follower.channel_index), sequence);
  }
  const Shard& shard = fleet_.get_shard(follower.node->get_address());
  const MonotonicTime now = shard.get_environment().get_time();
  Duration& max_wait = cabinets_[shard.get_index()].totals.max_wait;
  max_wait = std::max(max_wait, now - std::exchange(follower.advance_time, now));
  follower.node->add_viewer_bytes(follower.viewer_count * kSegmentSeconds *
                                  bitrates_bps_[follower.rendition_index] / 8);
  if (sequence % kStepUpInterval == 0) follower.rendition_index = follower.preferred_index;
  follower.is_fetching = follower.viewer_count > 0;
  if (follower.is_fetching) send_request(follower, Kind::kPlaylist, sequence + 1);
}

Audience::Totals Audience::take_totals() {
  Totals totals;
  for (std::size_t index = 0; index < cabinets_.size(); ++index) {
    if (fleet_.get_shards()[index]->is_lost()) continue;
    Cabinet& cabinet = cabinets_[index];
    totals.remote_viewer_count += cabinet.totals.remote_viewer_count;
    totals.refusal_count += cabinet.totals.refusal_count;
    totals.max_wait = std::max(totals.max_wait, std::exchange(cabinet.totals.max_wait, {}));
    for (const auto& [key, follower] : cabinet.followers) {
      if (!follower.is_fetching) continue;
      ++totals.follower_count;
      totals.viewer_count += follower.viewer_count;
      if (follower.rendition_index != follower.preferred_index) {
        totals.stepped_down_viewer_count += follower.viewer_count;
      }
      totals.max_wait = std::max(totals.max_wait, fleet_.get_time() - follower.advance_time);
    }
  }
  return totals;
}

std::vector<double> Audience::list_egress_bps() const {
  std::vector<double> rates;
  for (std::size_t index = 0; index < cabinets_.size(); ++index) {
    const Shard& shard = *fleet_.get_shards()[index];
    if (shard.is_lost()) continue;
    std::map<const NodeHost*, std::uint64_t> rates_bps;
    for (const auto& [key, follower] : cabinets_[index].followers) {
      rates_bps[follower.node] += follower.viewer_count * bitrates_bps_[follower.rendition_index];
    }
    for (const NodeHost* node : shard.get_nodes()) {
      rates.push_back(static_cast<double>(rates_bps[node]));
    }
  }
  return rates;
}

void Audience::fail_over_viewers(std::size_t cabinet_index, Duration max_delay) {
  for (const Viewer& viewer : cabinets_[cabinet_index].viewers) {
    Environment& environment = fleet_.get_shard(viewer.backup->get_address()).get_environment();
    environment.schedule(environment.get_random().draw_duration(0s, max_delay), [this, viewer] {
      add_viewer(*viewer.backup, nullptr, viewer.follower->channel_index,
                 /*replaces_viewer=*/false);
    });
  }
}

std::size_t Audience::count_serving_nodes(std::size_t channel_index) const {
  std::set<const NodeHost*> nodes;
  for (const Cabinet& cabinet : cabinets_) {
    for (const auto& [key, follower] : cabinet.followers) {
      if (follower.channel_index == channel_index && follower.viewer_count > 0)
        nodes.insert(follower.node);
    }
  }
  return nodes.size();
}

}  // namespace vmesh::sim::fleet
