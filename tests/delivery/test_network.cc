#include "delivery/test_network.h"

#include <fmt/core.h>

#include "core/channel.h"
#include "core/digest.h"
#include "core/error.h"
#include "delivery/relay/messages.h"
#include "runtime/payload_field.h"

namespace vmesh::delivery {
namespace {

constexpr int kWindowSize = 6;
constexpr std::string_view kBodyPrefix = "body";
constexpr Duration kSampleInterval = 250ms;

pb::ChannelConfig create_config() {
  pb::ChannelConfig config;
  config.set_id(kChannelId);
  config.set_name("final");
  config.set_initialized(true);
  for (const auto& [name, bitrate_bps] :
       {std::pair{"source", 0}, std::pair{"720p", 3'000'000}, std::pair{"360p", 750'000}}) {
    pb::RenditionConfig& rendition = *config.add_renditions();
    rendition.set_name(name);
    rendition.set_bitrate_bps(bitrate_bps);
  }
  config.mutable_membership()->set_number(1);
  for (const char* node_id : {"c0-n0", "c1-n0", "c2-n0"}) {
    config.mutable_membership()->add_replicas(node_id);
  }
  return config;
}

}  // namespace

const pb::LiveEdge* FakeReplica::find_live_edge(LogId log_id) const {
  if (!active) return nullptr;
  static const pb::LiveEdge kPausedLiveEdge = [] {
    pb::LiveEdge live_edge;
    live_edge.set_paused(true);
    return live_edge;
  }();
  if (log_id.number == paused_log_number) return &kPausedLiveEdge;
  if (other_live_edges.contains(log_id.number)) return &other_live_edges.at(log_id.number);
  return log_id == kLogId ? &live_edge_ : &pb::LiveEdge::default_instance();
}

SegmentPointer FakeReplica::find_open_part(LogId /*log_id*/, MediaId media_id) const {
  return active && open_parts.contains(media_id) ? open_parts.at(media_id) : nullptr;
}

void FakeReplica::confirm_live_edge(LogId log_id,
                                    std::function<void(const pb::LiveEdge&)> callback) {
  if (active && log_id.number != stalled_log_number) callback(*find_live_edge(log_id));
}

void FakeReplica::read_segment(SegmentKey key,
                               std::function<void(const log::SegmentRead&)> callback) {
  using Status = log::SegmentRead::Status;
  if (key.sequence < retention_floor) {
    callback({Status::kExpired});
  } else if (key.log_id == kLogId && segments.contains(key.sequence)) {
    callback({Status::kFound, segments[key.sequence]});
  } else {
    callback({Status::kUnknown});
  }
}

void FakeReplica::commit(const pb::LiveEdge& live_edge, const SegmentPointer& segment) {
  live_edge_ = live_edge;
  if (segment && segment->info().has_part_index()) {
    open_parts[get_media_id(segment->info())] = segment;
  } else if (segment) {
    segments[segment->info().sequence()] = segment;
    open_parts.clear();
  }
  listener_.on_live_edge(kLogId, live_edge, segment);
}

void FakeReplica::commit_other(LogNumber number, const SegmentPointer& segment) {
  pb::LiveEdge& live_edge = other_live_edges[number];
  live_edge.set_log_index(live_edge.log_index() + 1);
  live_edge.set_next_sequence(segment->info().sequence() + 1);
  live_edge.clear_window();
  *live_edge.add_window() = segment->info();
  listener_.on_live_edge({kChannelId, number}, live_edge, segment);
}

TestNetwork::TestNetwork(int cabinet_count, int nodes_per_cabinet, std::uint64_t seed,
                         const std::function<void(pb::NodeInfo&)>& configure_node,
                         bool inlines_segments, std::size_t root_cabinet_count)
    : config(create_config()), random_(seed) {
  for (int index = 0; index < cabinet_count * nodes_per_cabinet; ++index) {
    Settings settings;
    settings.root_cabinet_count = root_cabinet_count;
    if (!inlines_segments) settings.max_inline_segment_bytes = 0;
    pb::NodeInfo& self = settings.self;
    self.set_cabinet(fmt::format("c{}", index / nodes_per_cabinet));
    self.set_slot(index % nodes_per_cabinet);
    self.set_id(fmt::format("{}-n{}", self.cabinet(), self.slot()));
    self.set_host(self.id());
    self.set_http_port(8080);
    self.set_https_port(8443);
    self.set_uplink_bps(kUplinkBps);
    self.set_version(1);
    if (configure_node) configure_node(self);
    nodes_[self.id()] = std::make_unique<TestNode>(settings, random_());
  }
  for (auto& [node_id, node] : nodes_) {
    node->replica.active = is_member(config.membership(), node_id);
    node->context.set_link_source([this, cabinet = get_cabinet(node_id)](const NodeId& peer) {
      return LinkEstimate{.round_trip =
                              (get_cabinet(peer) == cabinet ? 2ms : 10ms) + added_delays[peer]};
    });
    for (const auto& [peer_id, peer] : nodes_) {
      node->context.get_directory().update_node(peer->context.get_settings().self);
    }
  }
  live_edge.set_epoch(1);
  update_config();
}

std::string TestNetwork::get_cabinet(const NodeId& node_id) {
  return node_id.substr(0, node_id.find('-'));
}

std::string TestNetwork::create_body(Sequence sequence, std::string_view chunks) {
  return fmt::format("{}{} {}", kBodyPrefix, chunks, sequence);
}

std::vector<NodeId> TestNetwork::get_node_ids() const {
  std::vector<NodeId> node_ids;
  node_ids.reserve(nodes_.size());
  for (const auto& [node_id, node] : nodes_) node_ids.push_back(node_id);
  return node_ids;
}

void TestNetwork::update_config() {
  config.set_version(config.version() + 1);
  for (auto& [node_id, node] : nodes_) {
    node->context.get_directory().update_channel(config);
    node->service.handle_channel_change(kChannelId);
    execute_effects(node_id);
  }
}

void TestNetwork::update_nodes(const std::function<void(pb::NodeInfo&)>& change) {
  for (auto& [node_id, node] : nodes_) {
    pb::NodeInfo info = *node->context.get_directory().find_node(node_id);
    change(info);
    info.set_version(info.version() + 1);
    for (auto& [peer_id, peer] : nodes_) peer->context.get_directory().update_node(info);
  }
}

void TestNetwork::save_segments(int count) {
  for (int index = 0; index < count; ++index) {
    auto segment = std::make_shared<pb::Segment>();
    segment->set_body(create_body(live_edge.next_sequence(), std::exchange(chunks_, {})));
    segment->set_payload_offset(kBodyPrefix.size());
    pb::SegmentInfo& info = *segment->mutable_info();
    info.set_sequence(live_edge.next_sequence());
    info.set_generation(live_edge.generation());
    info.set_epoch(live_edge.epoch());
    info.set_duration_us(2'000'000);
    info.set_size(segment->body().size());
    info.set_digest(compute_digest(segment->body()));
    if (config.low_latency()) {
      *info.mutable_parts() = live_edge.open_segment().parts();
      info.set_parts_offset(kBodyPrefix.size());
      const std::size_t offset = info.parts_offset() + get_parts_size(info, info.parts_size());
      info.add_parts()->set_size(info.size() - offset);
      live_edge.clear_open_segment();
    }
    *live_edge.add_window() = info;
    if (live_edge.window_size() > kWindowSize) live_edge.mutable_window()->DeleteSubrange(0, 1);
    live_edge.set_next_sequence(info.sequence() + 1);
    commit_live_edge(segment);
  }
}

void TestNetwork::save_ladder(const std::vector<LogNumber>& numbers) {
  for (const NodeId& node_id : get_members(config.membership())) {
    TestNode& node = get_node(node_id);
    for (const LogNumber number : numbers) {
      auto segment = std::make_shared<pb::Segment>();
      pb::SegmentInfo& info = *segment->mutable_info();
      info.set_sequence(node.replica.other_live_edges[number].next_sequence());
      segment->set_body(create_body(info.sequence()));
      info.set_duration_us(2'000'000);
      info.set_size(segment->body().size());
      info.set_digest(compute_digest(segment->body()));
      node.replica.commit_other(number, segment);
    }
    node.service.finish_batch();
    execute_effects(node_id);
  }
}

void TestNetwork::commit_chunk(std::string_view payload) {
  chunks_ += payload;
  for (const NodeId& node_id : get_members(config.membership())) {
    if (lagging_replicas.contains(node_id)) continue;
    get_node(node_id).replica.commit_chunks({live_edge.next_sequence(), {chunks_}});
    execute_effects(node_id);
  }
}

void TestNetwork::commit_part(const std::string& body) {
  chunks_ += body;
  const SegmentPointer part = create_part(get_next_part(live_edge), body);
  live_edge.mutable_open_segment()->set_sequence(live_edge.next_sequence());
  pb::PartInfo& info = *live_edge.mutable_open_segment()->add_parts();
  info.set_size(body.size());
  info.set_digest(part->info().digest());
  commit_live_edge(part);
}

void TestNetwork::commit_live_edge(const SegmentPointer& segment) {
  live_edge.set_log_index(live_edge.log_index() + 10);
  for (const NodeId& node_id : get_members(config.membership())) {
    if (lagging_replicas.contains(node_id)) continue;
    get_node(node_id).replica.commit(live_edge, segment);
    get_node(node_id).service.finish_batch();
    execute_effects(node_id);
  }
}

void TestNetwork::run_for(Duration duration) {
  for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) run_step();
}

RequestId TestNetwork::start_request(const NodeId& node_id, ViewerRequest::Kind kind,
                                     std::optional<Sequence> sequence, const std::string& rendition,
                                     const std::string& channel) {
  return send_request(node_id, {0, kind, channel, rendition, sequence, false, query});
}

RequestId TestNetwork::start_part_request(const NodeId& node_id, ViewerRequest::Kind kind,
                                          MediaId part) {
  return send_request(node_id, {.kind = kind,
                                .channel = "final",
                                .rendition = "720p",
                                .sequence = part.sequence,
                                .part_index = part.part_index});
}

void TestNetwork::watch_segment(const NodeId& node_id, std::uint32_t viewer_count) {
  ViewerRequest request{.kind = ViewerRequest::Kind::kSegment,
                        .channel = "final",
                        .rendition = "720p",
                        .sequence = live_edge.next_sequence() - 1};
  request.request_count = viewer_count;
  send_request(node_id, std::move(request));
}

RequestId TestNetwork::send_request(const NodeId& node_id, ViewerRequest request) {
  request.request_id = request_times_.size() + 1;
  request.secure = is_secure;
  request.is_playing = is_playing;
  if (query == kRewindParameter) request.rewind.emplace();
  request.omits_parts = query == kNoPartsParameter;
  request_times_[request.request_id] = now_;
  get_node(node_id).service.handle_request(request);
  execute_effects(node_id);
  return request.request_id;
}

TimedResponse TestNetwork::wait_for_response(RequestId request_id) {
  while (!responses_.contains(request_id)) {
    if (now_ - request_times_.at(request_id) > 7s) {
      throw Error("timeout", "no response to request_id={} within 7 s", request_id);
    }
    run_step();
  }
  return responses_[request_id];
}

TimedResponse TestNetwork::get_playlist(const NodeId& node_id, std::optional<Sequence> sequence,
                                        const std::string& rendition) {
  return wait_for_response(
      start_request(node_id, ViewerRequest::Kind::kPlaylist, sequence, rendition));
}

TimedResponse TestNetwork::get_segment(const NodeId& node_id, Sequence sequence,
                                       const std::string& rendition) {
  return wait_for_response(
      start_request(node_id, ViewerRequest::Kind::kSegment, sequence, rendition));
}

TimedResponse TestNetwork::join_channel(const NodeId& node_id, const std::string& channel) {
  return wait_for_response(start_request(node_id, ViewerRequest::Kind::kJoin, {}, "", channel));
}

Duration TestNetwork::measure_delivery(const std::vector<NodeId>& node_ids) {
  const Sequence sequence = live_edge.next_sequence();
  std::map<NodeId, RequestId> requests;
  for (const NodeId& node_id : node_ids) {
    requests[node_id] = start_request(node_id, ViewerRequest::Kind::kPlaylist, sequence);
  }
  run_for(2s);
  const MonotonicTime save_time = now_;
  save_segments();
  for (auto& [node_id, request_id] : requests) {
    if (wait_for_response(request_id).next_sequence != sequence + 1) return Duration::max();
    request_id = start_request(node_id, ViewerRequest::Kind::kSegment, sequence);
  }
  for (const auto& [node_id, request_id] : requests) {
    if (*wait_for_response(request_id).body != create_body(sequence)) return Duration::max();
  }
  return now_ - save_time;
}

void TestNetwork::inject_message(const NodeId& source, const NodeId& destination,
                                 pb::DeliveryMessage body) {
  send_message(get_node(source).context, destination, kLogId, std::move(body));
  execute_effects(source);
}

void TestNetwork::execute_effects(const NodeId& node_id) {
  for (Effect& effect : get_node(node_id).context.take_effects()) {
    if (auto* send = std::get_if<SendMessage>(&effect)) {
      transmit_message(node_id, std::move(*send));
    } else if (const auto* event = std::get_if<Event>(&effect)) {
      ++event_counts[std::string(event->name)];
    } else {
      const ViewerResponse& response = std::get<ViewerResponse>(effect);
      const TimedResponse timed{response, now_ - request_times_.at(response.request_id)};
      if (!responses_.emplace(response.request_id, timed).second) {
        throw Error("duplicate_response", "request_id={}", response.request_id);
      }
    }
  }
}

void TestNetwork::transmit_message(const NodeId& source, SendMessage send) {
  ++message_count;
  max_peer_count = std::max(max_peer_count, fan_in_.record_message(source, send, now_));
  inline_payload(send);
  const std::string cabinet = get_cabinet(send.destination);
  const bool is_remote = get_cabinet(source) != cabinet;
  const bool is_isolated =
      isolated_cabinets.contains(cabinet) || isolated_cabinets.contains(get_cabinet(source));
  // A join passes between a node's own roles without a packet.
  const pb::DeliveryMessage& body = send.message.delivery();
  if (source == send.destination && (body.has_admit_request() || body.has_admit_reply())) {
    --message_count;
    packets_.emplace(now_, Packet{source, std::move(send)});
    return;
  }
  if (dead_nodes.contains(source) || dead_nodes.contains(send.destination) ||
      (is_remote && is_isolated) || (filter && !filter(source, send)) ||
      std::bernoulli_distribution(loss_probability)(random_)) {
    return;
  }
  if (send.lane == Lane::kBulk) {
    ++received_segment_counts[send.destination];
    if (is_remote) ++inbound_segment_counts[cabinet];
  }
  const Duration jitter{
      std::uniform_int_distribution<Duration::rep>(0, max_jitter.count())(random_)};
  packets_.emplace(now_ + (is_remote ? 5ms : 1ms) + jitter + added_delays[source],
                   Packet{source, std::move(send)});
}

void TestNetwork::run_step() {
  now_ += 1ms;
  const bool is_sample_due = now_.time_since_epoch() % kSampleInterval == Duration::zero();
  if (is_sample_due) {
    playing_time_total_ += from_seconds(server_utilization * to_seconds(kSampleInterval));
    busy_time_total_ +=
        from_seconds(std::max(server_utilization, backlog_share) * to_seconds(kSampleInterval));
  }
  for (auto& [node_id, node] : nodes_) {
    node->context.set_time(now_);
    if (is_sample_due) {
      sent_bytes_[node_id] += egress_bps[node_id] * to_seconds(kSampleInterval) / 8;
      node->service.handle_resource_sample(
          {.viewer_bytes_total = static_cast<std::uint64_t>(sent_bytes_[node_id]),
           .viewer_queue_delay = queue_delay,
           .viewer_playing_time_total = playing_time_total_,
           .viewer_busy_time_total = busy_time_total_});
    }
    if (now_ >= std::min(node->tick_time + 250ms, node->context.get_wakeup_time())) {
      node->tick_time = now_;
      ++tick_count;
      node->context.get_timers().run_due_timers(now_);
      node->service.handle_tick();
      execute_effects(node_id);
    }
  }
  while (!packets_.empty() && packets_.begin()->first <= now_) {
    auto [source, send] = std::move(packets_.extract(packets_.begin()).mapped());
    get_node(send.destination).service.handle_message(source, std::move(send.message));
    execute_effects(send.destination);
  }
}

}  // namespace vmesh::delivery
