#include "sim/channel_lifecycle.h"

#include <algorithm>
#include <memory>

#include "core/channel.h"

namespace vmesh::sim {
namespace {

constexpr double kEndProbability = 0.4;
constexpr double kUpdateProbability = 0.6;
constexpr double kStoreRestoreProbability = 0.3;
constexpr int kMaxAttemptCount = 10;
constexpr Duration kAttemptTimeout = 3s;
constexpr Duration kResponseTimeout = 20s;
constexpr Duration kDeletionTimeout = 60s;
constexpr Duration kRepairTimeout = 120s;  // P19.
constexpr std::size_t kReplicaCount = 3;
constexpr Duration kReloadInterval = 500ms;

ViewerRequest create_playlist_request(const RenditionKey& key) {
  return {
      .kind = ViewerRequest::Kind::kPlaylist, .channel = key.channel, .rendition = key.rendition};
}

}  // namespace

Scenario draw_channel_lifecycle_scenario(Random& random, Topology topology) {
  Scenario scenario = draw_scenario(random, topology);
  while (scenario.profile != Profile::kChaos) scenario = draw_scenario(random, topology);
  scenario.profile = Profile::kChannelLifecycle;
  return scenario;
}

Scenario draw_channel_recovery_scenario(Random& random, Topology topology) {
  topology.channel_count = 1;
  Scenario scenario = draw_scenario(random, topology);
  while (scenario.profile != Profile::kSingleFault) scenario = draw_scenario(random, topology);
  scenario.profile = Profile::kChannelRecovery;
  scenario.retention = kDefaultRetention;
  return scenario;
}

void ChannelLifecycle::reload_open_playlists() {
  for (const auto& [key, rendition] : history_.get_renditions()) {
    if (rendition.end_sequence) continue;
    client_.send_request(cluster_.select_random_node(), create_playlist_request(key),
                         [this, key = key](const ViewerResponse& response) {
                           if (response.status == 410) history_.record_expired_playlist(key);
                         });
  }
}

void ChannelLifecycle::end_broadcasts_with_faults() {
  environment_.schedule_periodically(kReloadInterval, [this] { reload_open_playlists(); });
  const MonotonicTime end_time = environment_.get_time() + random_.draw_duration(8s, 30s);
  const Duration max_gap = random_.draw_element({700ms, 2000ms, 5000ms});
  if (random_.draw_bool(kStoreRestoreProbability))
    faults_.schedule_store_restore(random_.draw_duration(0s, 8s));
  while (environment_.get_time() < end_time) {
    if (random_.draw_bool(kUpdateProbability))
      updater_.send_random_update(faults_.draw_channel().name());
    environment_.run_for(random_.draw_duration(0s, max_gap));
    if (random_.draw_bool(kEndProbability)) {
      send_request(RequestKind::kEndBroadcast, faults_.draw_channel().name(),
                   [](const AdminResponse&) {});
    } else {
      faults_.inject_any_fault();
    }
  }
  faults_.heal_all();
  updater_.resume_channels();
}

void ChannelLifecycle::check_ended_playlists() {
  for (const std::string& channel : list_channels()) {
    execute_request(RequestKind::kEndBroadcast, channel);
  }
  updater_.check_ladders();
  for (const auto& [key, rendition] : history_.get_renditions()) {
    if (rendition.next_listed_sequence == 0) continue;
    // History::record_redirect excludes a cycle.
    for (std::optional<std::string> name = key.rendition; name;) {
      wait_for_response(
          "PLAY-10", cluster_.select_random_node(), create_playlist_request({key.channel, *name}),
          [&name](const ViewerResponse& response) {
            name = find_redirected_name(response);
            return name || response.status == 410 || response.body->ends_with("#EXT-X-ENDLIST\n");
          });
    }
  }
}

void ChannelLifecycle::check_deletion() {
  faults_.inject_local_fault(faults_.draw_target(), random_.draw_duration(0s, 16s));
  environment_.run_for(random_.draw_duration(0s, 2s));
  const std::vector<std::string> channels = list_channels();
  for (const std::string& channel : channels) {
    history_.record_deletion(channel);
    execute_request(RequestKind::kDeleteChannel, channel);
  }
  environment_.run_for(random_.draw_duration(0s, 16s));
  faults_.heal_all();
  for (NodeHost* node : cluster_.get_nodes()) {
    const auto& segments = node->get_disk().get_image().segments;
    const bool is_empty = environment_.run_until(
        [&] { return node->is_ready() && segments.empty(); }, kDeletionTimeout);
    require(is_empty, "P22", "node={} has segment_count={} after the deletion of every channel",
            node->get_id(), segments.size());
    for (const std::string& channel : channels) {
      wait_for_response("CLI-5", *node, create_playlist_request({channel, "source"}),
                        [](const ViewerResponse& response) { return response.status == 404; });
    }
  }
}

void ChannelLifecycle::recover_channel(Workload& workload, Auditor& auditor) {
  environment_.run_for(random_.draw_duration(0s, 10s));
  workload.set_limits({});
  const pb::ChannelConfig config = faults_.draw_channel();
  const NodeId& survivor_id = random_.draw_element(config.membership().replicas());
  for (const NodeId& node_id : config.membership().replicas()) {
    if (node_id == survivor_id) continue;
    faults_.erase_disk(cluster_.get_node(node_id),
                       random_.draw_duration(0s, random_.draw_element({2s, 20s})));
  }
  for (const auto& [key, segment] :
       cluster_.get_node(survivor_id).get_disk().get_image().segments) {
    surviving_segments_[key] = {
        .kind = ViewerRequest::Kind::kSegment,
        .channel = config.name(),
        .rendition = format_rendition_name(get_rendition(config, key.log_id.number).name(),
                                           segment->info().generation()),
        .sequence = key.sequence};
  }
  history_.record_lost_suffix(config.name());
  auditor.record_lost_suffix(config.id());
  Broadcaster& broadcaster = workload.get_channels().front().broadcaster;
  broadcaster.vanish();
  // No further fault loses synced data: the surviving disk has the only copy.
  for (std::size_t count = random_.draw_index(4); count > 0; --count) {
    const Duration duration = random_.draw_duration(0s, 8s);
    faults_.schedule_fault(random_.draw_duration(0s, 12s), [this, duration] {
      const Target target = faults_.draw_target();
      random_.draw_bool(0.5) ? faults_.crash_or_cut_power(target, duration)
                             : faults_.isolate(target, duration);
    });
  }
  environment_.run_for(random_.draw_duration(0s, 8s));
  const auto is_recovered = [&] {
    const pb::ChannelConfig& current = cluster_.get_channels().at(config.name());
    return current.id() != config.id() && current.initialized();
  };
  // The command is refused until the controllers know that the quorum is lost.
  for (const MonotonicTime deadline = environment_.get_time() + kRepairTimeout; !is_recovered();) {
    require(environment_.get_time() < deadline, "recovery", "channel={} was not recovered",
            config.name());
    send_request(RequestKind::kRecoverChannel, config.name(), [](const AdminResponse&) {});
    std::ignore = environment_.run_until(is_recovered, kResponseTimeout);
  }
  broadcaster.start_session();
  environment_.run_for(random_.draw_duration(0s, 12s));
  faults_.heal_all();
}

void ChannelLifecycle::check_recovered_segments() {
  for (const auto& [key, request] : surviving_segments_) {
    wait_for_response("P3", cluster_.select_random_node(), request,
                      [](const ViewerResponse& response) { return response.status == 200; });
    const auto count_cabinets = [this, key = key] {
      std::set<std::string> cabinets;
      for (NodeHost* node : cluster_.get_nodes()) {
        if (node->get_disk().has_valid_segment(key)) cabinets.insert(node->get_info().cabinet());
      }
      return cabinets.size();
    };
    const bool is_copied =
        environment_.run_until([&] { return count_cabinets() >= kReplicaCount; }, kRepairTimeout);
    require(is_copied, "P19", "rendition={}, sequence={} is in {} cabinets, expected {}",
            request.rendition, key.sequence, count_cabinets(), kReplicaCount);
  }
}

void ChannelLifecycle::send_request(RequestKind kind, const std::string& channel,
                                    const ControllerHost::ResponseCallback& callback) {
  environment_.trace(TraceLevel::kEvents, "OPERATOR", "{} channel={}",
                     kind == RequestKind::kEndBroadcast     ? "ends"
                     : kind == RequestKind::kRecoverChannel ? "recovers"
                                                            : "deletes",
                     channel);
  random_.draw_element(cluster_.get_cabinets())
      .controller->send_request({.kind = kind, .channel = channel}, callback);
}

void ChannelLifecycle::execute_request(RequestKind kind, const std::string& channel) {
  const auto last_response = std::make_shared<AdminResponse>();
  // An attempt whose answer is late or lost may have deleted the channel.
  const auto is_done = [&] {
    return last_response->status == 200 ||
           (last_response->status == 404 && kind == RequestKind::kDeleteChannel);
  };
  for (int attempt = 0; !is_done(); ++attempt) {
    require(attempt < kMaxAttemptCount, "lifecycle", "channel={} got status={}: {}", channel,
            last_response->status, last_response->json);
    send_request(kind, channel,
                 [last_response](const AdminResponse& response) { *last_response = response; });
    std::ignore = environment_.run_until(is_done, kAttemptTimeout);
  }
}

void ChannelLifecycle::wait_for_response(
    const char* promise, NodeHost& node, const ViewerRequest& request,
    const std::function<bool(const ViewerResponse&)>& is_expected) {
  // Null once a response is accepted.
  const auto last_body = std::make_shared<std::optional<std::string>>("no response");
  client_.send_repeated_request(node, request, [=](NodeHost&, const ViewerResponse& response) {
    *last_body = is_expected(response) ? std::nullopt : std::optional(*response.body);
    return !*last_body;
  });
  const bool is_accepted = environment_.run_until([&] { return !*last_body; }, kResponseTimeout);
  require(is_accepted, promise, "node={}, channel={}, rendition={}: {}", node.get_id(),
          request.channel, request.rendition, last_body->value_or(""));
}

std::vector<std::string> ChannelLifecycle::list_channels() const {
  std::vector<std::string> names;
  for (const auto& [name, config] : cluster_.get_channels()) names.push_back(name);
  return names;
}

}  // namespace vmesh::sim
