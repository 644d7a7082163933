#include "sim/viewers.h"

#include <algorithm>

#include "sim/playlist_parser.h"

namespace vmesh::sim {
namespace {

using Kind = ViewerRequest::Kind;

constexpr Duration kSegmentDuration = 2s;
constexpr int kMaxRedirectCount = 5;

constexpr double kRaidProbability = 0.2;
constexpr int kRaidJoinCount = 24;

ViewerRequest create_request(Kind kind, const RenditionKey& key, std::optional<Sequence> sequence) {
  return {.kind = kind,
          .channel = key.channel,
          .rendition = kind == Kind::kJoin ? "" : key.rendition,
          .sequence = sequence};
}

// Enough joins at one node to extend the channel's delivery set to every node.
void send_raid(ViewerClient& client, const ViewerRequest& request) {
  NodeHost& node = client.get_cluster().select_random_node();
  for (int index = 0; index < kRaidJoinCount; ++index) client.send_request(node, request, {});
}

// Requests a recent part, a guessed one, or a playlist with or without parts.
void send_random_part_request(ViewerClient& client, const RenditionKey& key) {
  Random& random = client.get_cluster().get_environment().get_random();
  const Sequence next_sequence = client.get_history().get_next_listed_part(key).sequence;
  const MediaId part(next_sequence - random.draw_index(std::min<Sequence>(next_sequence, 2) + 1),
                     random.draw_index(kMaxPartCount / 2));
  ViewerRequest request =
      create_part_request(random.draw_bool(0.7) ? Kind::kSegment : Kind::kPlaylist, key, part);
  request.omits_parts = request.kind == Kind::kPlaylist && random.draw_bool(0.3);
  client.send_request(client.get_cluster().select_random_node(), request, {});
}

// Shedding, lag and trimmed frames may rename a rendition, but must not end its playlist.
void check_playlist_end(Cluster& cluster, const History& history, const RenditionKey& key) {
  const auto rendition = history.get_renditions().find(key);
  if (rendition == history.get_renditions().end() || !rendition->second.end_sequence) return;
  if (cluster.get_store().get_restore_time()) return;  // The record may be an earlier one.
  const pb::ChannelConfig& config = cluster.get_channels().at(key.channel);
  require(config.end_count() > 0 || !config.merges().empty() || config.generation() > 0 ||
              config.deleted(),
          "P20", "channel={}, rendition={} has ended without an operator's request or a merge",
          key.channel, key.rendition);
}

}  // namespace

ViewerRequest create_part_request(Kind kind, const RenditionKey& key, MediaId part) {
  ViewerRequest request = create_request(kind, key, part.sequence);
  request.part_index = part.part_index;
  return request;
}

bool is_shed(const ViewerResponse& response) {
  return response.status == 503 && response.body->find("rendition_shed") != std::string::npos;
}

void ViewerClient::send_request(NodeHost& node, const ViewerRequest& request,
                                const NodeHost::ResponseCallback& callback) {
  Environment& environment = cluster_.get_environment();
  const MonotonicTime request_time = environment.get_time();
  const Sequence listed_sequence =
      history_.get_next_listed_sequence({request.channel, request.rendition});
  node.send_viewer_request(request, [=, this, &node, &environment](const ViewerResponse& response) {
    if (environment.is_tracing(TraceLevel::kClients)) {
      environment.trace(
          TraceLevel::kClients, "viewer",
          "{} at {:.3f}: kind={} {}/{} sequence={} part={}: status={}, next_sequence={} {}",
          node.get_id(), to_seconds(request_time.time_since_epoch()),
          static_cast<int>(request.kind), request.channel, request.rendition,
          request.sequence ? std::to_string(*request.sequence) : "none",
          request.part_index ? std::to_string(*request.part_index) : "none", response.status,
          response.next_sequence, response.status >= 400 ? *response.body : "");
    }
    history_.record_response(request, request_time, listed_sequence, response);
    check_playlist_end(cluster_, history_, {request.channel, request.rendition});
    if (callback) callback(response);
  });
}

void ViewerClient::send_hedged_request(NodeHost& node, const ViewerRequest& request,
                                       Duration first_timeout, Acceptor accept) {
  send_attempt(node, request, first_timeout, true, std::make_shared<Acceptor>(std::move(accept)));
}

void ViewerClient::send_repeated_request(NodeHost& node, const ViewerRequest& request,
                                         Acceptor accept) {
  send_attempt(node, request, kHedgeInterval, false, std::make_shared<Acceptor>(std::move(accept)));
}

void ViewerClient::send_attempt(NodeHost& node, const ViewerRequest& request, Duration timeout,
                                bool changes_node, const std::shared_ptr<Acceptor>& accept) {
  follow_redirects(node, request, kMaxRedirectCount, accept);
  cluster_.get_environment().schedule(timeout, [=, this, &node] {
    if (!*accept) return;
    send_attempt(changes_node ? cluster_.select_fallback_node(node) : node, request, kHedgeInterval,
                 changes_node, accept);
  });
}

void ViewerClient::follow_redirects(NodeHost& node, const ViewerRequest& request,
                                    int redirect_count, const std::shared_ptr<Acceptor>& accept) {
  send_request(node, request, [=, this, &node](const ViewerResponse& response) {
    if (!*accept) return;
    NodeHost* target = cluster_.find_node_of_url(response.location);
    if (target != nullptr && redirect_count > 0) {
      return follow_redirects(*target, request, redirect_count - 1, accept);
    }
    if ((*accept)(node, response)) *accept = nullptr;
  });
}

Probe::Probe(ViewerClient& client, RenditionKey key)
    : client_(client),
      environment_(client.get_cluster().get_environment()),
      key_(std::move(key)),
      node_(&client.get_cluster().select_random_node()),
      advance_time_(environment_.get_time()) {
  reload_playlist(0);
}

void Probe::reload_playlist(std::optional<Sequence> sequence) {
  const Duration timeout =
      std::max(advance_time_ + kSegmentDuration - segment_delay_ - environment_.get_time(),
               Duration::zero()) +
      kHedgeInterval;
  ViewerRequest request = create_request(Kind::kPlaylist, key_, sequence);
  request.is_playing = sequence.has_value();
  client_.send_hedged_request(
      *node_, request, timeout, [this, sequence](NodeHost& node, const ViewerResponse& response) {
        if (const std::optional<std::string> name = find_redirected_name(response)) {
          key_.rendition = *name;
          reload_playlist(sequence);
          return true;
        }
        if (is_shed(response) || response.status == 410) {
          ++shed_count_;
          environment_.schedule(kHedgeInterval, [this] { rejoin_channel(); });
          return true;
        }
        if (response.status != 200) return false;
        node_ = &node;
        const MediaPlaylist playlist = parse_media_playlist(*response.body);
        if (playlist.has_ended) {
          environment_.schedule(kHedgeInterval, [this] { rejoin_channel(); });
        } else if (playlist.entries.empty()) {
          reload_playlist(playlist.first_sequence);
        } else {
          fetch_segment(std::max(sequence.value_or(playlist.entries.back().sequence),
                                 playlist.first_sequence));
        }
        return true;
      });
}

void Probe::fetch_segment(Sequence sequence) {
  client_.send_hedged_request(
      *node_, create_request(Kind::kSegment, key_, sequence), kHedgeInterval,
      [this, sequence](NodeHost& node, const ViewerResponse& response) {
        // History allows a 404 only for a segment that two failed disks have lost.
        if (is_shed(response) || response.status == 404) {
          environment_.schedule(kHedgeInterval, [this] { rejoin_channel(); });
          return true;
        }
        if (response.status != 200 && response.status != 410) return false;
        if (response.status == 200) {
          const History& history = client_.get_history();
          segment_delay_ = history.compute_delay(history.find_segment(key_, sequence)->parsed);
          advance_time_ = environment_.get_time();
        }
        node_ = &node;
        next_sequence_ = sequence + 1;
        reload_playlist(next_sequence_);
        return true;
      });
}

void Probe::rejoin_channel() {
  client_.send_hedged_request(
      *node_, create_request(Kind::kJoin, key_, {}), kHedgeInterval,
      [this](NodeHost& node, const ViewerResponse& response) {
        if (response.status != 200) return false;
        for (const std::string& name : parse_variant_names(*response.body)) {
          if (strip_generation(name) != strip_generation(key_.rendition)) continue;
          key_.rendition = name;
          node_ = &node;
          reload_playlist({});
          return true;
        }
        return false;
      });
}

PartProbe::PartProbe(ViewerClient& client, const Probe& probe)
    : client_(client),
      environment_(client.get_cluster().get_environment()),
      probe_(probe),
      node_(&client.get_cluster().select_random_node()),
      advance_time_(environment_.get_time()) {
  restart();
}

void PartProbe::restart() {
  environment_.schedule(kHedgeInterval, [this] {
    key_ = probe_.get_key();
    reload_playlist({});
  });
}

void PartProbe::reload_playlist(std::optional<MediaId> awaited) {
  const ViewerRequest request = awaited ? create_part_request(Kind::kPlaylist, key_, *awaited)
                                        : create_request(Kind::kPlaylist, key_, {});
  client_.send_hedged_request(
      *node_, request, kPartTarget + kHedgeInterval,
      [this, awaited](NodeHost& node, const ViewerResponse& response) {
        if (response.status != 200 && key_ == probe_.get_key()) return false;
        const MediaPlaylist playlist =
            response.status == 200 ? parse_media_playlist(*response.body) : MediaPlaylist();
        if (playlist.parts.empty() || playlist.has_ended) {
          restart();
          return true;
        }
        node_ = &node;
        // The preload hint.
        client_.send_request(node, create_part_request(Kind::kSegment, key_, playlist.next_part),
                             {});
        const auto next = awaited ? playlist.parts.lower_bound(*awaited) : playlist.parts.end();
        fetch_part(next != playlist.parts.end() ? next->first : playlist.parts.rbegin()->first);
        return true;
      });
}

void PartProbe::fetch_part(MediaId part) {
  client_.send_hedged_request(*node_, create_part_request(Kind::kSegment, key_, part),
                              kHedgeInterval,
                              [this, part](NodeHost& node, const ViewerResponse& response) {
                                if (response.status == 503 && key_ == probe_.get_key())
                                  return false;
                                if (response.status != 200) {
                                  restart();
                                  return true;
                                }
                                node_ = &node;
                                advance_time_ = environment_.get_time();
                                reload_playlist(MediaId(part.sequence, part.part_index + 1));
                                return true;
                              });
}

void send_random_request(ViewerClient& client, const Probe& probe) {
  Random& random = client.get_cluster().get_environment().get_random();
  const RenditionKey& key = probe.get_key();
  const Sequence next_sequence = client.get_history().get_next_listed_sequence(key);
  if (client.get_cluster().get_scenario().low_latency) send_random_part_request(client, key);
  const std::size_t percentile = random.draw_index(100);
  ViewerRequest request = create_request(Kind::kPlaylist, key, {});
  request.is_playing = percentile >= 70;
  if (percentile < 3) {
    request = create_request(Kind::kJoin, key, {});
  } else if (percentile < 4) {
    request = create_request(Kind::kJoin, key, {});
    if (random.draw_bool(kRaidProbability)) send_raid(client, request);
  } else if (percentile < 5) {
    request = create_request(Kind::kSteering, key, {});
    for (const char* separator : {"listed=", "."}) {
      request.query += separator + client.get_cluster().select_random_node().get_id();
    }
  } else if (percentile >= 90) {
    request.rendition = strip_generation(key.rendition);  // A stock player keeps its first URL.
  } else if (percentile < 15) {
    request.sequence = next_sequence - random.draw_index(std::min<Sequence>(next_sequence, 2) + 1);
  } else if (percentile < 35) {
    request = create_request(Kind::kSegment, key, next_sequence + random.draw_index(2));
  } else if (percentile < 55) {
    request = create_request(Kind::kSegment, key, random.draw_index(next_sequence + 1));
  }
  client.send_request(client.get_cluster().select_random_node(), request, {});
}

}  // namespace vmesh::sim
