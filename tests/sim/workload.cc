#include "sim/workload.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "core/channel.h"
#include "core/channel_settings.h"
#include "core/digest.h"

namespace vmesh::sim {
namespace {

constexpr Duration kCreationTimeout = 20s;
constexpr Duration kCheckInterval = 50ms;
constexpr Duration kRandomRequestInterval = 150ms;
constexpr double kRewindProbability = 0.1;
constexpr double kBadPublisherProbability = 0.01;
constexpr std::array<const char*, kPriorityCount> kPriorityNames{"low", "normal", "high"};
constexpr Duration kNormalDelay = 1s;
constexpr Duration kNormalAdvanceInterval = 2500ms;
constexpr Duration kEndTimeout = 4s;
constexpr Duration kVanishTimeout = 15s;
constexpr double kVanishProbability = 0.15;
// The slowest simulated disk reads this many segments in about 2 s.
constexpr std::size_t kMaxPendingRewindCount = 128;

}  // namespace

int select_priority_rank(const std::string& name, const Scenario& scenario) {
  return static_cast<int>(compute_hash(name, scenario.priority_seed) % kPriorityCount);
}

std::string format_channel_request(const std::string& name, const Scenario& scenario) {
  nlohmann::json ladder = nlohmann::json::array();
  for (const Rendition& rendition : scenario.renditions) {
    if (rendition.bitrate_bps == 0) continue;
    ladder.push_back({{"name", rendition.name},
                      {"bitrate_bps", rendition.bitrate_bps},
                      {"cpu_us_per_frame", rendition.cpu_us_per_frame}});
  }
  return nlohmann::json{
      {"channel", name},
      {"ladder", ladder},
      {"divergent", true},
      {"record", scenario.has_recorders},
      {"playback",
       scenario.has_signed_channels && !scenario.signs_channels_later ? "signed" : "public"},
      {"priority", kPriorityNames.at(select_priority_rank(name, scenario))},
      {"low_latency", scenario.low_latency}}
      .dump();
}

ChannelClients::ChannelClients(ViewerClient& client, const std::string& channel,
                               const std::string& stream_key, bool has_raids)
    : name(channel),
      broadcaster(client.get_cluster(), client.get_history(), channel, stream_key),
      competitor(client.get_cluster(), client.get_history(), channel, stream_key) {
  for (const Rendition& rendition : client.get_cluster().get_scenario().renditions) {
    if (has_raids && !probes.empty()) break;
    probes.emplace_back(client, RenditionKey{channel, rendition.name});
    if (client.get_cluster().get_scenario().low_latency)
      part_probes.emplace_back(client, probes.back());
  }
  broadcaster.start_session();
}

void Workload::create_channels() {
  const Scenario& scenario = cluster_.get_scenario();
  for (std::size_t index = 0; index < scenario.topology.channel_count; ++index) {
    const std::string name = fmt::format("channel{}", index + 1);
    const std::string stream_key = "key-of-" + name;
    if (scenario.max_creation_delay > 0s) {
      environment_.run_for(scenario.max_creation_delay / scenario.topology.channel_count);
    }
    const std::uint32_t min_viewer_count =
        index + 1 == scenario.topology.channel_count ? scenario.transcode_min_viewers : 0;
    nlohmann::json body = nlohmann::json::parse(format_channel_request(name, scenario));
    if (min_viewer_count != 0) {
      body.update({{"transcoding", "on_demand"}, {"transcode_min_viewers", min_viewer_count}});
    }
    environment_.get_random()
        .draw_element(cluster_.get_cabinets())
        .controller->send_request({.kind = control::ControlRequest::Kind::kCreateChannel,
                                   .body = body.dump(),
                                   .stream_key = stream_key},
                                  [=, this](const AdminResponse& response) {
                                    require(response.status == 200, "startup", "{}", response.json);
                                    add_channel(name, stream_key, min_viewer_count > 1);
                                  });
  }
  require(
      environment_.run_until([&] { return channels_.size() == scenario.topology.channel_count; },
                             kCreationTimeout),
      "startup", "only {} channels were created", channels_.size());
  environment_.schedule_periodically(kCheckInterval, [this] { check_liveness(); });
  environment_.schedule_periodically(kRandomRequestInterval, [this] { start_random_requests(); });
}

void Workload::add_channel(const std::string& name, const std::string& stream_key, bool has_raids) {
  const ChannelClients& channel = channels_.emplace_back(client_, name, stream_key, has_raids);
  if (!has_raids) return;
  raids_.emplace(client_, channel.probes.front(),
                 [this, &channel] { return limits_ && is_on_air_ && !channel.exceeds_limits; });
}

void Workload::set_limits(std::optional<LivenessLimits> limits) {
  limits_ = limits;
  ++limits_version_;
}

std::string Workload::find_lagging_client() const {
  for (const ChannelClients& channel : channels_) {
    if (channel.exceeds_limits) continue;
    const Duration delay = channel.broadcaster.compute_acknowledgement_delay();
    if (delay > kNormalDelay || channel.competitor.is_active()) {
      return fmt::format("channel={}: acknowledgement_delay={:.3f} s", channel.name,
                         to_seconds(delay));
    }
    const SessionHistory& session = history_.get_session(channel.broadcaster.get_session_id());
    for (const Probe& probe : channel.probes) {
      const Duration age = environment_.get_time() - probe.get_advance_time();
      if (session.listed_count == 0 || probe.get_next_sequence() == 0 ||
          age > kNormalAdvanceInterval || probe.get_segment_delay() > kNormalDelay) {
        return fmt::format(
            "channel={}, rendition={}: next_sequence={}, age={:.3f} s, delay={:.3f} s",
            channel.name, probe.get_key().rendition, probe.get_next_sequence(), to_seconds(age),
            to_seconds(probe.get_segment_delay()));
      }
    }
    for (const PartProbe& probe : channel.part_probes) {
      if (environment_.get_time() - probe.get_advance_time() > kNormalDelay) {
        return fmt::format("channel={}: a probe gets no parts", channel.name);
      }
    }
  }
  return "";
}

void Workload::check_liveness() {
  if (!limits_ || !is_on_air_) return;
  const LivenessLimits limits = *limits_;
  for (const ChannelClients& channel : channels_) {
    if (channel.exceeds_limits) continue;
    require(channel.broadcaster.compute_stall_duration() <= limits.acknowledgement_stall, "P13",
            "channel={}: no acknowledgement for {} s", channel.name,
            to_seconds(limits.acknowledgement_stall));
    for (const Probe& probe : channel.probes) {
      require(environment_.get_time() - probe.get_advance_time() <= limits.live_edge_stall, "P9",
              "channel={}, rendition={}: sequence={} is missing {} s after its predecessor",
              channel.name, probe.get_key().rendition, probe.get_next_sequence(),
              to_seconds(limits.live_edge_stall));
    }
    for (const PartProbe& probe : channel.part_probes) {
      require(environment_.get_time() - probe.get_advance_time() <= limits.live_edge_stall, "P9",
              "channel={}: no part for {} s", channel.name, to_seconds(limits.live_edge_stall));
    }
    // A frame is acknowledged after its send time, so this bound is stricter than the promise.
    const SessionHistory& session = history_.get_session(channel.broadcaster.get_session_id());
    const MonotonicTime send_time =
        session.start_time +
        from_seconds(static_cast<double>(session.listed_count) / cluster_.get_scenario().fps);
    require(environment_.get_time() - send_time <= limits.listing_delay, "P7 delay",
            "channel={}: frame_index={} is not listed after {} s", channel.name,
            session.listed_count, to_seconds(limits.listing_delay));
  }
}

void Workload::start_random_requests() {
  Random& random = environment_.get_random();
  for (const ChannelClients& channel : channels_) {
    const Probe& probe = channel.probes[random.draw_index(channel.probes.size())];
    send_random_request(client_, probe);
    if (limits_ && random.draw_bool(kRewindProbability)) {
      start_rewind(probe.get_key(), random.draw_index(probe.get_next_sequence() + 1), nullptr);
    }
    if (random.draw_bool(kBadPublisherProbability)) send_invalid_publish(cluster_, channel.name);
  }
}

void Workload::start_rewind(const RenditionKey& key, Sequence sequence, NodeHost* node) {
  const Duration timeout = LivenessLimits().rewind_delay;
  const SegmentHistory* segment = history_.find_segment(key, sequence);
  if (segment == nullptr || segment->retention_deadline < environment_.get_time() + timeout) return;
  const auto is_pending = std::make_shared<bool>(true);
  ++pending_rewind_count_;
  const ViewerRequest request{.kind = ViewerRequest::Kind::kSegment,
                              .channel = key.channel,
                              .rendition = key.rendition,
                              .sequence = sequence};
  const auto accept = [this, is_pending](NodeHost&, const ViewerResponse& response) {
    if (response.status != 200 && response.status != 410) return false;
    *is_pending = false;
    --pending_rewind_count_;
    return true;
  };
  if (node != nullptr) {
    client_.send_repeated_request(*node, request, accept);
  } else {
    client_.send_hedged_request(cluster_.select_random_node(), request, kHedgeInterval, accept);
  }
  environment_.schedule(timeout, [=, this, version = limits_version_] {
    require(!*is_pending || !limits_ || version != limits_version_, "P3 delay",
            "channel={}, rendition={}, sequence={} was not fetched within {} s", key.channel,
            key.rendition, sequence, to_seconds(timeout));
  });
}

void Workload::finish_sessions() {
  is_on_air_ = false;
  const bool vanishes = environment_.get_plan_random().draw_bool(kVanishProbability);
  for (ChannelClients& channel : channels_) {
    vanishes ? channel.broadcaster.vanish() : channel.broadcaster.end_session();
  }
  std::string problem;
  const auto is_listed = [&] {
    problem.clear();
    for (const auto& [session_id, session] : history_.get_sessions()) {
      if (session.has_lost_suffix || session.listed_count >= session.acknowledged_count) continue;
      problem = fmt::format("session_id={}: listed_count={}, expected acknowledged_count={}",
                            session_id, session.listed_count, session.acknowledged_count);
    }
    for (const ChannelClients& channel : channels_) {
      if (channel.broadcaster.is_active()) problem = "END was not echoed";
    }
    return problem.empty();
  };
  const bool is_complete =
      environment_.run_until(is_listed, vanishes ? kVanishTimeout : kEndTimeout);
  require(is_complete, "P7 delay", "{}", problem);
}

void Workload::check_source_has_no_gap() const {
  // By channel and generation, under any name.
  std::map<std::pair<std::string, std::uint64_t>, std::set<Sequence>> sequences;
  for (const auto& [key, rendition] : history_.get_renditions()) {
    if (strip_generation(key.rendition) != kSourceRenditionName) continue;
    for (const auto& [sequence, segment] : rendition.segments)
      sequences[{key.channel, get_generation(sequence)}].insert(sequence);
  }
  for (const auto& [start, saved] : sequences) {
    pb::ChannelConfig config;
    config.set_generation(start.second);
    require(get_first_sequence(config) + saved.size() == *saved.rbegin() + 1, "P7",
            "channel={} has a gap between source names", start.first);
  }
}

void Workload::fetch_retained_segments() {
  std::vector<NodeHost*> running_nodes;
  std::ranges::copy_if(cluster_.get_nodes(), std::back_inserter(running_nodes),
                       &NodeHost::is_running);
  std::vector<std::pair<RenditionKey, Sequence>> segment_keys;
  for (const auto& [key, rendition] : history_.get_renditions()) {
    if (rendition.has_lost_suffix) continue;
    const std::size_t expected_count =
        rendition.segments.empty()
            ? 0
            : rendition.segments.rbegin()->first - rendition.segments.begin()->first + 1;
    require(rendition.segments.size() == expected_count, "P4", "channel={}, rendition={} has a gap",
            key.channel, key.rendition);
    for (const auto& [sequence, segment] : rendition.segments) {
      segment_keys.emplace_back(key, sequence);
    }
  }
  check_source_has_no_gap();
  // Each rewind checks its own deadline.
  const auto wait_for_rewinds = [&](std::size_t limit) {
    std::ignore = environment_.run_until([&] { return pending_rewind_count_ <= limit; },
                                         LivenessLimits().rewind_delay);
  };
  for (const auto& [key, sequence] : segment_keys) {
    start_rewind(key, sequence, environment_.get_random().draw_element(running_nodes));
    wait_for_rewinds(kMaxPendingRewindCount);
  }
  wait_for_rewinds(0);
}

void Workload::fetch_interrupted_parts() {
  std::vector<std::pair<RenditionKey, MediaId>> ends;
  for (const auto& [key, rendition] : history_.get_renditions()) {
    const pb::ChannelConfig& config = cluster_.get_channels().at(key.channel);
    if (config.low_latency() && !config.merges().empty()) {
      ends.emplace_back(key, rendition.parts.get_next_part());
    }
  }
  for (const auto& [key, end] : ends) {
    const bool has_lost_suffix = history_.get_renditions().at(key).has_lost_suffix;
    // History compares every body with earlier ones, also that of a guessed part.
    for (MediaId part(end.sequence, 0); part.part_index < kMaxPartCount / 2; ++part.part_index) {
      fetch_part(key, part, /*is_listed=*/part < end && !has_lost_suffix);
    }
  }
  if (!ends.empty()) environment_.run_for(LivenessLimits().rewind_delay + kCheckInterval);
}

void Workload::check_merged_playlists() {
  bool has_requests = false;
  for (const auto& [key, rendition] : history_.get_renditions()) {
    if (cluster_.get_channels().at(key.channel).merges().empty()) continue;
    client_.send_request(cluster_.select_random_node(),
                         {.kind = ViewerRequest::Kind::kPlaylist,
                          .channel = key.channel,
                          .rendition = key.rendition},
                         {});
    has_requests = true;
  }
  if (has_requests) environment_.run_for(LivenessLimits().rewind_delay);
  for (const auto& [session_id, session] : history_.get_sessions()) {
    const pb::ChannelConfig& config = cluster_.get_channels().at(session.channel);
    if (!session.has_lost_suffix || !config.archives().empty()) continue;
    const pb::Merge& merge = config.merges(0);
    require(!merge.logs(kFrameLog).is_archived() || !merge.logs(kSourceLog).is_archived() ||
                session.saved_count >= session.acknowledged_count,
            "P7", "session_id={}: the archive ends after {} frames, expected acknowledged_count={}",
            session_id, session.saved_count, session.acknowledged_count);
  }
}

void Workload::fetch_part(const RenditionKey& key, MediaId part, bool is_listed) {
  const auto is_pending = std::make_shared<bool>(is_listed);
  client_.send_hedged_request(
      cluster_.select_random_node(), create_part_request(ViewerRequest::Kind::kSegment, key, part),
      kHedgeInterval, [this, is_pending](NodeHost&, const ViewerResponse& response) {
        if (!*is_pending) return true;
        if (response.status != 200 && response.status != 410) return false;
        ++cluster_.get_context().event_counts["merged_part_served"];
        *is_pending = false;
        return true;
      });
  environment_.schedule(LivenessLimits().rewind_delay, [=] {
    require(!*is_pending, "P3 delay",
            "channel={}, rendition={}, sequence={}, part_index={} was not fetched", key.channel,
            key.rendition, part.sequence, part.part_index);
  });
}

}  // namespace vmesh::sim
