#include "sim/fleet/audience.h"

#include <algorithm>
#include <set>

#include "core/digest.h"
#include "core/topology.h"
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

Audience::Audience(Fleet& fleet, const Scenario& scenario, std::vector<std::uint64_t> bitrates_bps,
                   std::size_t ladder_count)
    : fleet_(fleet),
      scenario_(scenario),
      bitrates_bps_(std::move(bitrates_bps)),
      ladder_count_(ladder_count),
      cabinets_(fleet.get_cabinet_count()),
      channels_(scenario.topology.channel_count) {}

void Audience::join_channel(Shard& entry, std::size_t channel_index, bool replaces_viewer) {
  const bool was_stalled = channels_[channel_index].is_stalled;
  const auto handle_response = [=, this, &entry](const ViewerResponse& response) {
    Totals& totals = cabinets_[entry.get_index()].totals;
    if (response.status != 200) {
      if (!was_stalled && !channels_[channel_index].is_stalled) ++totals.refusal_count;
      return entry.get_environment().schedule(
          std::max<Duration>(kRetryDelay, std::chrono::seconds(response.retry_after_s)),
          [=, this, &entry] { join_channel(entry, channel_index, replaces_viewer); });
    }
    const std::string& body = *response.body;
    NodeHost* node = &fleet_.get_node_by_host(parse_host(body, body.find(kScheme)));
    NodeHost* backup = &fleet_.get_node_by_host(parse_host(body, body.rfind(kScheme)));
    require(get_zone(backup->get_info()) != get_zone(node->get_info()), "P30",
            "node={} has its backup={} in its own zone", node->get_id(), backup->get_id());
    const Offer offer = channel_index < ladder_count_ ? nullptr : parse_offer(body);
    if (offer && offer->size() > 1) {
      totals.ladder_times.try_emplace(channel_index, entry.get_environment().get_time());
    }
    if (fleet_.get_shard(node->get_address()).is_lost()) node = std::exchange(backup, nullptr);
    const Shard& target = fleet_.get_shard(node->get_address());
    if (target.is_lost()) {
      return entry.get_environment().schedule(
          kRetryDelay, [=, this, &entry] { join_channel(entry, channel_index, replaces_viewer); });
    }
    if (&target != &entry && !replaces_viewer) ++totals.remote_viewer_count;
    entry.post_task(
        target, [=, this] { add_viewer(*node, backup, channel_index, offer, replaces_viewer); });
  };
  entry.get_environment()
      .get_random()
      .draw_element(entry.get_nodes())
      ->send_viewer_request({.channel = format_channel_name(channel_index)}, handle_response);
}

// Below the whole ladder, viewers play the source.
Audience::Offer Audience::parse_offer(const std::string& playlist) const {
  std::vector<std::string> names;
  for (const Rendition& rendition : scenario_.renditions) {
    const std::size_t offset = playlist.find('/' + rendition.name);
    if (offset == std::string::npos) break;
    names.push_back(playlist.substr(offset + 1, playlist.find('/', offset + 1) - offset - 1));
  }
  require(!names.empty(), "P10", "a join does not list the source: {}", playlist);
  if (names.size() < scenario_.renditions.size()) names.resize(1);
  return std::make_shared<const std::vector<std::string>>(std::move(names));
}

void Audience::add_viewer(NodeHost& node, NodeHost* backup, std::size_t channel_index,
                          const Offer& offer, bool replaces_viewer) {
  const Shard& shard = fleet_.get_shard(node.get_address());
  Environment& environment = shard.get_environment();
  Cabinet& cabinet = cabinets_[shard.get_index()];
  if (replaces_viewer && cabinet.viewers.empty()) return;
  const std::size_t rendition_index =
      offer && offer->size() == 1 ? 0 : environment.get_random().draw_element(kRenditionIndexes);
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
  follower = {&node, channel_index, rendition_index,        rendition_index,
              1,     true,          environment.get_time(), environment.get_time(),
              offer};
  send_request(follower, Kind::kPlaylist, std::nullopt);
}

void Audience::send_request(Follower& follower, Kind kind, std::optional<Sequence> sequence) {
  ViewerRequest request{.kind = kind,
                        .channel = format_channel_name(follower.channel_index),
                        .rendition = follower.offer
                                         ? follower.offer->at(follower.rendition_index)
                                         : scenario_.renditions[follower.rendition_index].name,
                        .sequence = sequence};
  if (kind == Kind::kSegment) request.request_count = std::max(follower.viewer_count, 1U);
  follower.node->send_viewer_request(request, [=, this, &follower](const ViewerResponse& response) {
    if (!follower.is_fetching) return;  // Its cabinet was lost.
    if (response.status != 200) {
      require(response.status == 503, "P3", "node={} answered {}", follower.node->get_id(),
              *response.body);
      if (response.body->find("overloaded") != std::string::npos &&
          follower.rendition_index + 1 <
              (follower.offer ? follower.offer->size() : bitrates_bps_.size())) {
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
  const Shard& shard = fleet_.get_shard(follower.node->get_address());
  const MonotonicTime now = shard.get_environment().get_time();
  const MonotonicTime due_time =
      fleet_.get_start_time(follower.channel_index) +
      from_seconds(static_cast<double>((sequence + 1) * kSegmentSeconds) - 1.0 / kFps);
  {
    Channel& channel = channels_[follower.channel_index];
    const std::scoped_lock lock(channel.mutex);
    const auto entry =
        channel.segment_hashes.try_emplace({follower.rendition_index, sequence}, hash).first;
    require(entry->second == hash, "P5", "channel={}, sequence={} has two bodies",
            format_channel_name(follower.channel_index), sequence);
    if (due_time > follower.start_time) {
      Duration& max_delay = channel.max_delays[follower.rendition_index];
      max_delay = std::max(max_delay, now - due_time);
    }
  }
  Duration& max_wait = cabinets_[shard.get_index()].totals.max_wait;
  max_wait = std::max(max_wait, get_wait(follower, now));
  follower.advance_time = now;
  follower.node->add_viewer_bytes(follower.viewer_count * kSegmentSeconds *
                                  bitrates_bps_[follower.rendition_index] / 8);
  if (sequence % kStepUpInterval == 0) follower.rendition_index = follower.preferred_index;
  follower.is_fetching = follower.viewer_count > 0;
  if (follower.is_fetching) send_request(follower, Kind::kPlaylist, sequence + 1);
}

Duration Audience::get_wait(const Follower& follower, MonotonicTime now) const {
  const Channel& channel = channels_[follower.channel_index];
  return channel.is_stalled ? 0s : now - std::max(follower.advance_time, channel.wait_start_time);
}

void Audience::set_stalled(std::size_t channel_index, bool is_stalled) {
  channels_[channel_index].is_stalled = is_stalled;
  channels_[channel_index].wait_start_time = fleet_.get_time();
}

std::vector<double> Audience::take_delays_s(std::size_t channel_index) {
  std::vector<double> delays_s;
  for (const auto& [index, delay] : std::exchange(channels_[channel_index].max_delays, {})) {
    delays_s.push_back(to_seconds(delay));
  }
  return delays_s;
}

Audience::Totals Audience::take_totals() {
  Totals totals;
  for (const Channel& channel : channels_) {
    if (channel.is_stalled) totals.stalled_rejoin_count += channel.rejoin_count;
  }
  for (std::size_t index = 0; index < cabinets_.size(); ++index) {
    if (fleet_.get_shards()[index]->is_lost()) continue;
    Cabinet& cabinet = cabinets_[index];
    totals.remote_viewer_count += cabinet.totals.remote_viewer_count;
    totals.refusal_count += cabinet.totals.refusal_count;
    totals.max_wait = std::max(totals.max_wait, std::exchange(cabinet.totals.max_wait, {}));
    for (const auto& [channel_index, time] : cabinet.totals.ladder_times) {
      MonotonicTime& first_time =
          totals.ladder_times.try_emplace(channel_index, time).first->second;
      first_time = std::min(first_time, time);
    }
    for (const auto& [key, follower] : cabinet.followers) {
      if (!follower.is_fetching) continue;
      ++totals.follower_count;
      totals.viewer_count += follower.viewer_count;
      if (follower.rendition_index != follower.preferred_index) {
        totals.stepped_down_viewer_count += follower.viewer_count;
      }
      totals.max_wait = std::max(totals.max_wait, get_wait(follower, fleet_.get_time()));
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

void Audience::fail_over_viewers(std::size_t cabinet_index, Shard& entry, Duration max_delay) {
  for (const Viewer& viewer : std::exchange(cabinets_[cabinet_index].viewers, {})) {
    viewer.follower->viewer_count = 0;
    const bool has_backup = viewer.backup != nullptr && !fleet_.is_lost(viewer.backup->get_id());
    if (!has_backup) ++channels_[viewer.follower->channel_index].rejoin_count;
    Environment& environment =
        (has_backup ? fleet_.get_shard(viewer.backup->get_address()) : entry).get_environment();
    environment.schedule(environment.get_random().draw_duration(0s, max_delay), [=, this, &entry] {
      const Follower& follower = *viewer.follower;
      if (!has_backup)
        return join_channel(entry, follower.channel_index, /*replaces_viewer=*/false);
      add_viewer(*viewer.backup, nullptr, follower.channel_index, follower.offer,
                 /*replaces_viewer=*/false);
    });
  }
  for (auto& [key, follower] : cabinets_[cabinet_index].followers) follower.is_fetching = false;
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
