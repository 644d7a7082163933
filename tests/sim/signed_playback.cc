#include "sim/signed_playback.h"

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>

#include "core/playback.h"

namespace vmesh::sim {
namespace {

using Json = nlohmann::json;

constexpr const char* kMainKeyId = "main";
constexpr Duration kChangeInterval = 400ms;
constexpr Duration kRequestInterval = 100ms;
constexpr Duration kKeyTimeout = 20s;
constexpr Duration kRefusalTimeout = 60s;
constexpr std::size_t kSigningPercentile = 5;
constexpr std::size_t kRecentViewerCount = 6;

bool is_refusal(const ViewerResponse& response) {
  return response.status == delivery::kStatusUnauthorized ||
         response.status == delivery::kStatusForbidden;
}

}  // namespace

void SignedPlayback::create_main_key() {
  if (!cluster_.get_scenario().has_signed_channels) return;
  signer_.emplace();
  create_key(kMainKeyId, [this] { key_ids_.emplace_back(kMainKeyId); });
  require(environment_.run_until([&] { return !key_ids_.empty(); }, kKeyTimeout), "startup",
          "the playback key was not created");
  pb::PlaybackKeySet key_set;
  for (const auto& entry :
       cluster_.get_store().execute(control::StoreRead{.is_full = true}).entries) {
    if (entry.key == "playback_keys") key_set.ParseFromString(entry.value);
  }
  cluster_.get_context().create_session = [this, key = key_set.keys(0)](const std::string& name) {
    const auto channel = cluster_.get_channels().find(name);
    const bool exists = channel != cluster_.get_channels().end() && !channel->second.deleted();
    if (exists) creation_ids_[name] = channel->second.creation_id();
    return delivery::create_session(key.session_secret(), {name, creation_ids_[name]}, key.serial(),
                                    kAnonymousViewer);
  };
}

void SignedPlayback::start_changes() {
  if (!signer_) return;
  is_changing_ = true;
  for (const ChannelClients& channel : workload_.get_channels()) {
    if (!cluster_.get_scenario().signs_channels_later)
      add_signed_channel(channel.name, kDistantPast);
  }
  environment_.schedule_periodically(kChangeInterval, [this] {
    if (is_changing_) make_random_change();
  });
  environment_.schedule_periodically(kRequestInterval, [this] {
    if (viewers_.empty()) return;
    const std::size_t count = random_.draw_bool(0.2) ? viewers_.size() : kRecentViewerCount;
    const std::size_t age = random_.draw_index(std::min(count, viewers_.size()));
    if (is_changing_) request_segment(viewers_[viewers_.size() - 1 - age]);
  });
}

void SignedPlayback::add_signed_channel(const std::string& channel, MonotonicTime time) {
  if (!signed_channels_.insert(channel).second) return;
  for (const auto& session : {std::optional<delivery::Session>(), {delivery::Session()}}) {
    viewers_.push_back({.channel = channel,
                        .id = "intruder",
                        .credentials = {.session = session},
                        .may_be_refused = true,
                        .end_time = time});
  }
}

void SignedPlayback::sign_channel(const std::string& channel) {
  send_change(
      {.kind = Kind::kUpdateChannel, .channel = channel, .body = R"({"playback":"signed"})"},
      [this, channel] {
        ++cluster_.get_context().event_counts["signing_confirmed"];
        add_signed_channel(channel, environment_.get_time());
      });
}

void SignedPlayback::send_change(control::ControlRequest request, const Task& on_success) {
  const std::string description =
      fmt::format("kind={} {} {:.60}", static_cast<int>(request.kind), request.channel,
                  request.kind == Kind::kRevokeViewers ? request.body : request.stream_key);
  environment_.trace(TraceLevel::kEvents, "BACKEND", "sends {}", description);
  random_.draw_element(cluster_.get_cabinets())
      .controller->send_request(std::move(request), [=, this](const AdminResponse& response) {
        environment_.trace(TraceLevel::kEvents, "BACKEND", "{}: status={}", description,
                           response.status);
        if (response.status == 200) on_success();
      });
}

void SignedPlayback::create_key(const std::string& id, const Task& on_success) {
  const Json body = {{"id", id}, {"public_key_pem", signer_->format_public_key()}};
  send_change({.kind = Kind::kCreatePlaybackKey, .body = body.dump(), .stream_key = "secret-" + id},
              on_success);
}

void SignedPlayback::make_random_change() {
  const std::size_t percentile = random_.draw_index(100);
  const auto& channels = workload_.get_channels();
  const std::string& channel = channels[random_.draw_index(channels.size())].name;
  if (!signed_channels_.contains(channel)) {
    if (percentile < kSigningPercentile) sign_channel(channel);
    return;
  }
  if (percentile < 50) return join_viewer(channel);
  if (percentile < 75) {
    Viewer& viewer = viewers_[random_.draw_index(viewers_.size())];
    if (!viewer.end_time) revoke_viewer(viewer);
  } else if (percentile < 85 || key_ids_.size() == 1) {
    const std::string id = fmt::format("key{}", ++name_count_);
    if (key_ids_.size() < 3) create_key(id, [this, id] { key_ids_.push_back(id); });
  } else if (percentile < 92) {
    const std::string id = key_ids_[1];
    key_ids_.erase(key_ids_.begin() + 1);
    delete_key(id);
  }
}

void SignedPlayback::join_viewer(const std::string& channel) {
  const Viewer viewer{.channel = channel,
                      .id = fmt::format("viewer{}", ++name_count_),
                      .key_id = random_.draw_element(key_ids_)};
  const std::string token =
      signer_->sign_token({{"alg", "ES256"}, {"kid", viewer.key_id}},
                          {{"sub", viewer.channel}, {"exp", 1}, {"viewer_id", viewer.id}});
  const auto add_viewer = [this, viewer](const ViewerResponse& response) {
    const std::size_t start = response.body->find("/_");
    // A deletion that is under way would not count this viewer.
    if (response.status != 200 || std::ranges::count(key_ids_, viewer.key_id) == 0) return;
    // The node may not have heard that the channel is signed.
    if (start == std::string::npos && cluster_.get_scenario().signs_channels_later) return;
    require(start != std::string::npos, "P31", "the join of {} has no session", viewer.id);
    const std::string_view text = std::string_view(*response.body).substr(start + 1);
    viewers_.push_back(viewer);
    viewers_.back().credentials.session = delivery::parse_session(text.substr(0, text.find('/')));
  };
  random_.draw_element(cluster_.get_nodes())
      ->send_viewer_request({.kind = ViewerRequest::Kind::kJoin, .channel = viewer.channel},
                            add_viewer, delivery::ViewerCredentials{.token = token});
}

void SignedPlayback::revoke_viewer(Viewer& viewer) {
  Json ids = {viewer.id};
  for (int count = random_.draw_element({0, 0, kPageDigestCount / 2, 3 * kPageDigestCount});
       count > 0; --count) {
    ids.push_back(std::to_string(++name_count_));
  }
  viewer.may_be_refused = true;
  send_change({.kind = Kind::kRevokeViewers,
               .channel = viewer.channel,
               .body = Json{{"viewer_ids", ids}}.dump()},
              [this, &viewer] {
                ++cluster_.get_context().event_counts["revocation_confirmed"];
                if (!viewer.end_time) viewer.end_time = environment_.get_time();
              });
}

void SignedPlayback::delete_key(const std::string& id) {
  for (Viewer& viewer : viewers_) viewer.may_be_refused |= viewer.key_id == id;
  send_change({.kind = Kind::kDeletePlaybackKey, .channel = id}, [this, id] {
    ++cluster_.get_context().event_counts["key_deletion_confirmed"];
    for (Viewer& viewer : viewers_) {
      if (viewer.key_id == id && !viewer.end_time) viewer.end_time = environment_.get_time();
    }
  });
}

void SignedPlayback::request_segment(const Viewer& viewer) {
  const auto channel =
      std::ranges::find(workload_.get_channels(), viewer.channel, &ChannelClients::name);
  const RenditionKey& key = channel->probes[random_.draw_index(channel->probes.size())].get_key();
  const Sequence next_sequence = history_.get_next_listed_sequence(key);
  ViewerRequest request{
      .kind = ViewerRequest::Kind::kSegment,
      .channel = key.channel,
      .rendition = key.rendition,
      .sequence = next_sequence - (next_sequence > 0 ? random_.draw_index(2) : 0)};
  if (cluster_.get_scenario().low_latency && random_.draw_bool(0.5)) {
    request.part_index = random_.draw_index(3);
  }
  const auto check_response = [this, &viewer, request](const ViewerResponse& response) {
    const bool is_suspension = history_.may_be_suspended(viewer.channel) &&
                               response.body->find("channel_suspended") != std::string::npos;
    // A node that has not heard of a new key refuses its sessions.
    require(!is_refusal(response) || is_suspension || viewer.may_be_refused ||
                viewer.key_id != kMainKeyId,
            "P31 refusal", "{} was refused: {}", viewer.id, *response.body);
    if (response.status != 200) return;
    if (!request.part_index) {
      history_.record_segment({request.channel, request.rendition}, *request.sequence,
                              *response.body);
    }
    check_segment(viewer, request);
  };
  random_.draw_element(cluster_.get_nodes())
      ->send_viewer_request(request, check_response, viewer.credentials);
}

// This is stricter than the promise, which allows 5 s.
void SignedPlayback::check_segment(const Viewer& viewer, const ViewerRequest& request) const {
  if (!viewer.end_time) return;
  // A part's frames follow those of the previous segment.
  const SegmentHistory* segment = history_.find_segment(
      {request.channel, request.rendition}, *request.sequence - (request.part_index ? 1 : 0));
  if (viewer.end_time != kDistantPast && (segment == nullptr || segment->body.empty())) return;
  require(viewer.end_time != kDistantPast &&
              environment_.get_time() - history_.compute_delay(segment->parsed) <= *viewer.end_time,
          "P31",
          "{} of {} got channel={}, rendition={}, sequence={}, which follows its end at {:.3f}",
          viewer.id, viewer.key_id, request.channel, request.rendition, *request.sequence,
          to_seconds(viewer.end_time->time_since_epoch()));
}

void SignedPlayback::check_refusals() {
  if (!std::exchange(is_changing_, false)) return;
  const MonotonicTime deadline = environment_.get_time() + kRefusalTimeout;
  using Pair = std::pair<NodeHost*, const Viewer*>;
  const auto pending = std::make_shared<std::vector<Pair>>();
  for (NodeHost* node : cluster_.get_nodes()) {
    for (const Viewer& viewer : viewers_) {
      if (viewer.end_time && node->is_running()) pending->emplace_back(node, &viewer);
    }
  }
  while (!pending->empty()) {
    require(environment_.get_time() < deadline, "P31", "node={} still accepts {} of {}",
            pending->front().first->get_id(), pending->front().second->id,
            pending->front().second->key_id);
    for (const Pair& pair : *pending) {
      pair.first->send_viewer_request(
          {.kind = ViewerRequest::Kind::kSteering, .channel = pair.second->channel},
          [pending, pair](const ViewerResponse& response) {
            if (is_refusal(response)) std::erase(*pending, pair);
          },
          pair.second->credentials);
    }
    std::ignore = environment_.run_until([&] { return pending->empty(); }, 1s);
  }
}

}  // namespace vmesh::sim
