#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "core/channel.h"
#include "core/ingest_protocol.h"
#include "core/overloaded.h"
#include "core/protocol_level.h"
#include "runtime/encoder_results.h"
#include "runtime/payload_field.h"
#include "support/joined_cores.h"

namespace vmesh::test {

inline constexpr ChannelId kChannelId = 7;
inline constexpr int kFps = 10;

// Channel "live" with replicas a, b and c, and only the source rendition, which has no candidates.
inline pb::ChannelConfig create_channel_config() {
  pb::ChannelConfig config;
  config.set_id(kChannelId);
  config.set_name("live");
  config.set_stream_key_hash(hash_stream_key("key"));
  config.add_renditions()->set_name("source");
  config.mutable_membership()->set_number(1);
  for (const char* node_id : {"a", "b", "c"}) config.mutable_membership()->add_replicas(node_id);
  return config;
}

inline std::string create_hello(std::uint64_t session_id, std::uint64_t attempt) {
  return R"({"version":1,"channel":"live","stream_key":"key","fps":10,"gop_frames":20,)"
         R"("session_id":)" +
         std::to_string(session_id) + R"(,"attempt":)" + std::to_string(attempt) + "}";
}

struct ScriptedJob {
  EncoderId encoder_id = 0;
  codec::EncoderJob job;
  bool ends_batch = false;
};

// One node with an in-memory disk and encoder. Tests set the switches and read the outputs.
struct ScriptedNode {
  Settings settings;
  std::unique_ptr<JoinedCores> core;  // Null after a crash.
  bool syncs_automatically = true;
  bool fails_syncs = false;
  bool fails_segment_writes = false;
  bool fails_opens = false;  // Of segment files.
  std::set<SegmentKey> unreadable_segments;
  bool encoder_hangs = false;
  bool encoder_fails = false;
  int lost_decoder_count = 0;  // This many further jobs answer with needs_replay.
  Duration frame_cost{};   // If not 0, all encoders share one thread that takes this long per job.
  Duration result_wait{};  // The part of frame_cost in which the encoder idles.

  std::vector<std::string> wal_entries;  // The synced ones.
  std::vector<AppendWal> unsynced_entries;
  DiskEvidence evidence;
  std::size_t wal_file_start = 0;  // Index in wal_entries.
  int trim_count = 0;
  std::map<SegmentKey, SegmentPointer> segments;  // Null stands for a corrupt file.
  std::map<EncoderId, std::string> encoder_states;
  std::string last_encoder_name;
  std::deque<ScriptedJob> encoder_jobs;
  MonotonicTime job_start_time;                          // Of the first one.
  std::map<EncoderId, EncoderFinished> encoder_results;  // Not reported yet.
  std::vector<Event> events;
  AdminResponse admin_response;                                    // The last one.
  ViewerResponse viewer_response;                                  // The last one.
  std::map<ConnectionId, std::vector<SendIngest>> ingest_replies;  // Without keepalives.
  std::vector<PassphraseResponse> passphrase_responses;
  std::set<ConnectionId> closed_connections;
  std::set<ConnectionId> paused_connections;
  int encoded_frame_count = 0;
  std::map<NodeId, MonotonicTime> receive_times;  // By peer.
};

// Replicas a, b and c, and further nodes d, x, y and z. Messages arrive in order and without delay.
// The encoder's output for a frame is the number of earlier frames, according to its checkpoint.
class ScriptedCluster {
 public:
  pb::ChannelConfig config = create_channel_config();
  std::map<NodeId, ScriptedNode> nodes;
  std::set<NodeId> isolated_nodes;
  // Sees every message. Returning true drops it.
  std::function<bool(const NodeId& source, const SendMessage&)> drop_filter;
  // What the transport estimates of every link of these nodes. Other links have no loss or delay.
  std::map<NodeId, double> loss_ratios;
  std::map<NodeId, Duration> queue_delays;
  std::map<NodeId, Duration> processing_delays;
  std::vector<pb::Message> script_inbox;  // Messages to senders that are not in `nodes`.

  ScriptedCluster() {
    for (const char* node_id : {"a", "b", "c", "d", "x", "y", "z"}) {
      Settings& settings = nodes[node_id].settings;
      settings.self.set_id(node_id);
      settings.self.set_cores(4);
      settings.self.set_max_protocol_level(kMaxProtocolLevel);
      settings.frame_batch_duration = {};
      settings.controllers.emplace_back().set_id("controller");
    }
  }

  void start_cluster() {
    for (const auto& [node_id, node] : nodes) start_node(node_id);
    advance_time(300ms);
    config.set_initialized(true);
    publish_config();
    advance_time(300ms);
  }

  // Starts a node, or restarts it after a power loss.
  void start_node(const NodeId& node_id) {
    nodes.at(node_id).evidence = {};
    restart_process(node_id);
  }

  // Unsynced entries are lost.
  void restart_process(const NodeId& node_id) {
    ScriptedNode& node = nodes.at(node_id);
    RecoveredState recovered{.wal_entries = node.wal_entries, .evidence = node.evidence};
    for (const auto& [key, segment] : node.segments) {
      recovered.segment_sizes[key] = segment ? segment->body().size() : 0;
    }
    node.unsynced_entries.clear();
    node.wal_file_start = node.wal_entries.size();
    node.core = std::make_unique<JoinedCores>(node.settings, recovered, ++seed_, now_);
    node.core->set_link_source([this, node_id](const NodeId& peer) {
      return LinkEstimate{
          .round_trip = {},
          .round_trip_variation = {},
          .queue_delay = std::max(queue_delays[node_id], queue_delays[peer]),
          .processing_delay = std::max(processing_delays[node_id], processing_delays[peer]),
          .loss_ratio = std::max(loss_ratios[node_id], loss_ratios[peer]),
          .last_ack_time = nodes.at(node_id).receive_times[peer]};
    });
    deliver_input(node_id, ResourceSample{.unix_time_ms = 1 + (now_ - kStartTime) / 1ms});
    push_config(node_id);
  }

  void publish_config() {
    config.set_version(config.version() + 1);
    for (const auto& [node_id, node] : nodes) push_config(node_id);
  }

  // Handles `input` and everything that it causes.
  void deliver_input(const NodeId& node_id, Input input) {
    queue_.emplace_back(node_id, std::move(input));
    while (!queue_.empty()) {
      auto [destination, next] = std::move(queue_.front());
      queue_.pop_front();
      ScriptedNode& node = nodes.at(destination);
      if (!node.core) continue;
      if (const auto* peer = std::get_if<PeerMessage>(&next))
        node.receive_times[peer->source] = now_;
      for (Effect& effect : node.core->handle(std::move(next), now_)) execute_effect(node, effect);
      if (node.syncs_automatically && !node.unsynced_entries.empty()) {
        queue_.emplace_back(destination, sync_entries(node));
      }
    }
  }

  void sync_wal(const NodeId& node_id) { deliver_input(node_id, sync_entries(nodes.at(node_id))); }

  [[nodiscard]] MonotonicTime get_time() const { return now_; }

  void advance_time(Duration duration) {
    for (const MonotonicTime end = now_ + duration; now_ < end;) {
      now_ += 10ms;
      for (auto& [node_id, node] : nodes) {
        while (std::optional<EncoderFinished> result = run_due_jobs(node)) {
          deliver_input(node_id, std::move(*result));
        }
        if (node.core && node.core->get_next_tick_time() <= now_) deliver_input(node_id, Tick{});
      }
    }
  }

  [[nodiscard]] pb::Message create_message(LogNumber number = kFrameLog) const {
    pb::Message message;
    message.set_channel_id(kChannelId);
    message.set_log_number(number);
    message.set_config_version(config.version());
    message.set_membership_number(config.membership().number());
    return message;
  }

  // Returns the log message that `node_id` sends at once in reply, or an empty one.
  pb::LogMessage send_request(const NodeId& node_id, const pb::Message& message) {
    script_inbox.clear();
    deliver_input(node_id, PeerMessage{"script", message});
    return script_inbox.empty() ? pb::LogMessage{} : script_inbox.back().log();
  }

  pb::ReplicaStatus get_status(const NodeId& node_id) {
    pb::Message message = create_message();
    message.mutable_log()->mutable_status_request();
    return send_request(node_id, message).status_reply();
  }

  pb::LogStatus get_log_status(const NodeId& node_id, LogNumber number) {
    return get_status(node_id).logs(static_cast<int>(number));
  }

  // Opens a new connection to `node_id`, which the ingest methods below then use.
  void send_hello(const NodeId& node_id, const std::string& body = create_hello(1, 1)) {
    ingest_node_ = node_id;
    ++connection_id_;
    send_ingest(ingest::kHello, body);
    const std::vector<SendIngest>& replies = get_ingest_replies();
    const bool ready = !replies.empty() && replies[0].type == ingest::kReady;
    frame_index_ = ready ? ingest::decode_frame_index(replies[0].body) : 0;
  }

  void send_ingest(std::uint8_t type, const std::string& body = {}) {
    if (nodes.at(ingest_node_).closed_connections.contains(connection_id_)) return;
    deliver_input(ingest_node_, IngestMessage{connection_id_, type, body});
  }

  // Sends frames in real time.
  void send_frames(int frame_count) {
    for (int count = 0; count < frame_count; ++count) {
      send_ingest(ingest::kFrame, ingest::encode_frame_index(frame_index_++) + "payload");
      advance_time(Duration(1s) / kFps);
    }
  }

  const std::vector<SendIngest>& get_ingest_replies() {
    return nodes.at(ingest_node_).ingest_replies[connection_id_];
  }

  // Returns "READY n", "ACK n", "END", the body of an ERROR, or "none".
  std::string describe_last_reply() {
    if (get_ingest_replies().empty()) return "none";
    const SendIngest& reply = get_ingest_replies().back();
    if (reply.type == ingest::kError) return reply.body;
    if (reply.type == ingest::kEnd) return "END";
    return (reply.type == ingest::kReady ? "READY " : "ACK ") +
           std::to_string(ingest::decode_frame_index(reply.body));
  }

 private:
  void push_config(const NodeId& node_id) {
    pb::Message message;
    *message.mutable_control()->mutable_push()->add_channels() = config;
    deliver_input(node_id, PeerMessage{"controller", message});
  }

  static Input sync_entries(ScriptedNode& node) {
    const std::vector<AppendWal> entries = std::exchange(node.unsynced_entries, {});
    if (node.fails_syncs) return WalFailed{"injected failure"};
    for (const AppendWal& append : entries) node.wal_entries.push_back(append.entry);
    return WalSynced{entries.empty() ? 0 : entries.back().entry_number};
  }

  void route_message(const NodeId& source, SendMessage& send) {
    inline_payload(send);
    if ((drop_filter && drop_filter(source, send)) || isolated_nodes.contains(source) ||
        isolated_nodes.contains(send.destination) || send.destination == "controller") {
      return;
    }
    if (nodes.contains(send.destination)) {
      queue_.emplace_back(send.destination, PeerMessage{source, std::move(send.message)});
    } else {
      script_inbox.push_back(std::move(send.message));
    }
  }

  static codec::EncoderOutput run_job(ScriptedNode& node, EncoderId encoder_id,
                                      const codec::EncoderJob& job) {
    if (node.lost_decoder_count > 0) {
      --node.lost_decoder_count;
      return {.needs_replay = true};
    }
    codec::EncoderOutput output;
    std::string& state = node.encoder_states[encoder_id];
    if (job.frame) {
      output.payload = std::to_string(state.size()) + ",";
      state += '.';
      ++node.encoded_frame_count;
    }
    output.state = state;
    return output;
  }

  // Stops at the first result.
  std::optional<EncoderFinished> run_due_jobs(ScriptedNode& node) const {
    while (!node.encoder_jobs.empty() && node.job_start_time + node.frame_cost <= now_) {
      const auto [encoder_id, job, ends_batch] = std::move(node.encoder_jobs.front());
      node.encoder_jobs.pop_front();
      node.job_start_time += node.frame_cost;
      EncoderFinished& result = node.encoder_results[encoder_id];
      result.encoder_id = encoder_id;
      result.run_time += node.frame_cost - node.result_wait;
      if (node.encoder_fails) {
        result.error = "injected failure";
      } else {
        result.outputs.push_back(run_job(node, encoder_id, job));
      }
      NextJob next_job = ends_batch ? NextJob::kNextBatch : NextJob::kSameBatch;
      if (std::ranges::count(node.encoder_jobs, encoder_id, &ScriptedJob::encoder_id) == 0) {
        next_job = NextJob::kNone;
      }
      if (node.encoder_fails ||
          is_result_due(job, next_job, node.frame_cost * std::ssize(result.outputs))) {
        return std::exchange(result, {});
      }
    }
    return std::nullopt;
  }

  void start_jobs(ScriptedNode& node, RunEncoder& run) {
    if (node.encoder_hangs) return;
    if (node.encoder_jobs.empty()) node.job_start_time = now_;
    for (codec::EncoderJob& job : run.jobs)
      node.encoder_jobs.push_back({run.encoder_id, std::move(job)});
    node.encoder_jobs.back().ends_batch = true;
    while (std::optional<EncoderFinished> result = run_due_jobs(node)) {
      queue_.emplace_back(node.settings.self.id(), std::move(*result));
    }
  }

  void execute_effect(ScriptedNode& node, Effect& effect) {
    const NodeId& node_id = node.settings.self.id();
    std::visit(
        Overloaded{
            [&](SendMessage& send) { route_message(node_id, send); },
            [&](AppendWal& append) { node.unsynced_entries.push_back(std::move(append)); },
            [&](RotateWal&) {
              node.wal_file_start = node.wal_entries.size() + node.unsynced_entries.size();
            },
            [&](TrimWal&) {
              queue_.emplace_back(node_id, sync_entries(node));
              if (node.fails_syncs) return;
              const auto begin = node.wal_entries.begin();
              node.wal_entries.erase(begin, begin + std::exchange(node.wal_file_start, 0));
              ++node.trim_count;
            },
            [&](SaveEvidence& save) { node.evidence = save.evidence; },
            [&](StoreSegment& store) {
              const bool fails = node.fails_segment_writes;
              if (!fails) node.segments[store.key] = store.segment;
              queue_.emplace_back(node_id,
                                  SegmentStored{store.key, fails ? "injected failure" : ""});
            },
            [&](LoadSegment& load) {
              const bool fails = node.fails_opens || node.unreadable_segments.contains(load.key);
              queue_.emplace_back(node_id, fails
                                               ? SegmentLoaded{load.key, nullptr, true}
                                               : SegmentLoaded{load.key, node.segments[load.key]});
            },
            [&](DeleteSegment& deletion) { node.segments.erase(deletion.key); },
            [&](StartEncoder& start) {
              node.encoder_states[start.encoder_id] = start.parameters.state;
              node.last_encoder_name = start.parameters.rendition;
            },
            [&](RunEncoder& run) { start_jobs(node, run); },
            [&](SendIngest& send) {
              if (send.type == ingest::kKeepalive) return;
              node.ingest_replies[send.connection_id].push_back(std::move(send));
            },
            [&](CloseIngest& close) { node.closed_connections.insert(close.connection_id); },
            [&](PauseIngest& pause) {
              node.paused_connections.erase(pause.connection_id);
              if (pause.paused) node.paused_connections.insert(pause.connection_id);
            },
            [&](PassphraseResponse& response) { node.passphrase_responses.push_back(response); },
            [&](AdminResponse& response) { node.admin_response = std::move(response); },
            [&](ViewerResponse& response) { node.viewer_response = std::move(response); },
            [&](Event& event) { node.events.push_back(std::move(event)); }, [](auto&) {}},
        effect);
  }

  static constexpr MonotonicTime kStartTime{1h};
  MonotonicTime now_ = kStartTime;
  std::uint64_t seed_ = 0;
  std::deque<std::pair<NodeId, Input>> queue_;
  NodeId ingest_node_;
  ConnectionId connection_id_ = 0;
  std::uint64_t frame_index_ = 0;
};

}  // namespace vmesh::test
