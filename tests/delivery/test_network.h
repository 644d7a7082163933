#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "delivery/delivery_service.h"
#include "support/fan_in_audit.h"

namespace vmesh::delivery {

inline constexpr ChannelId kChannelId = 77;
inline constexpr LogId kLogId{kChannelId, 2};  // "720p".

// A replica whose contents the test sets. It holds one rendition; the others are empty.
class FakeReplica : public log::SavedSegments {
 public:
  void set_listener(Listener listener) override { listener_ = std::move(listener); }
  [[nodiscard]] const pb::LiveEdge* find_live_edge(LogId log_id) const override;
  [[nodiscard]] SegmentPointer find_open_part(LogId log_id, MediaId media_id) const override;
  void confirm_live_edge(LogId log_id, std::function<void(const pb::LiveEdge&)> callback) override;
  [[nodiscard]] pb::Incarnations get_incarnations(ChannelId) const override { return incarnations; }
  [[nodiscard]] Sequence get_listing_floor(LogId) const override { return listing_floor; }
  void read_segment(SegmentKey key, std::function<void(const log::SegmentRead&)> callback) override;

  // `segment` may be null.
  void commit(const pb::LiveEdge& live_edge, const SegmentPointer& segment);
  // Commits `segment` in another rendition than kLogId, whose live edge then lists only that.
  void commit_other(LogNumber number, const SegmentPointer& segment);
  void commit_chunks(const PartialSegment& partial) const { listener_.on_chunks(kLogId, partial); }

  bool active = false;
  pb::Incarnations incarnations;
  std::optional<LogNumber> paused_log_number;          // One of the empty renditions.
  std::map<LogNumber, pb::LiveEdge> other_live_edges;  // Changes send no notice.
  std::optional<LogNumber> stalled_log_number;         // No barrier confirms it.
  Sequence retention_floor = 0;
  Sequence listing_floor = 0;
  std::map<Sequence, SegmentPointer> segments;
  std::map<MediaId, SegmentPointer> open_parts;

 private:
  Listener listener_;
  pb::LiveEdge live_edge_;
};

class FakeResolver : public ChannelResolver {
 public:
  void resolve_channel(const std::string& /*name*/,
                       std::function<void(Resolution)> callback) override {
    callback(resolution);
  }
  void confirm_channel(const std::string& name, std::function<void(Resolution)> callback) override {
    resolve_channel(name, std::move(callback));
  }
  Resolution resolution = Resolution::kUnknown;
};

struct TestNode {
  TestNode(const Settings& settings, std::uint64_t seed) : context(settings, seed, {}) {}

  Context context;
  FakeReplica replica;
  FakeResolver resolver;
  DeliveryService service{context, resolver, replica};
  MonotonicTime tick_time;
};

struct TimedResponse : ViewerResponse {
  Duration latency{};
};

// DeliveryServices on a simulated network, with the channel "final". Node n of cabinet c is
// "c{c}-n{n}", counted from 0. The replicas are node 0 of cabinets 0 to 2, and the relays are nodes
// 0 and 1. One-way delay is 1 ms inside a cabinet and 5 ms between cabinets.
class TestNetwork {
 public:
  static constexpr std::uint64_t kUplinkBps = 100'000'000;
  // Below the default, so that a few cabinets fill every position of the tree.
  static constexpr std::size_t kRootCabinetCount = 8;
  // May change the message. Returns false to drop it.
  using Filter = std::function<bool(const NodeId& source, SendMessage& send)>;

  // The short bodies stand for large segments, unless `inlines_segments` is true.
  TestNetwork(int cabinet_count, int nodes_per_cabinet, std::uint64_t seed = 1,
              const std::function<void(pb::NodeInfo&)>& configure_node = {},
              bool inlines_segments = false, std::size_t root_cabinet_count = kRootCabinetCount);

  [[nodiscard]] static std::string get_cabinet(const NodeId& node_id);
  [[nodiscard]] static std::string create_body(Sequence sequence, std::string_view chunks = {});
  [[nodiscard]] TestNode& get_node(const NodeId& node_id) { return *nodes_.at(node_id); }
  [[nodiscard]] std::vector<NodeId> get_node_ids() const;
  [[nodiscard]] MonotonicTime get_time() const { return now_; }

  // Publishes `config` to every node.
  void update_config();
  // Applies `change` to each node's record, in every directory.
  void update_nodes(const std::function<void(pb::NodeInfo&)>& change);
  // Each commits at the replicas that are not in `lagging_replicas`.
  void save_segments(int count = 1);
  // Saves the next segment of each of `numbers`, which excludes kLogId, in one batch.
  void save_ladder(const std::vector<LogNumber>& numbers);
  void commit_chunk(std::string_view payload);  // Of the next segment.
  void commit_part(const std::string& body);    // Likewise. The segment's own end is its last part.
  void commit_live_edge(const SegmentPointer& segment = nullptr);

  void run_for(Duration duration);
  RequestId start_request(const NodeId& node_id, ViewerRequest::Kind kind,
                          std::optional<Sequence> sequence = {},
                          const std::string& rendition = "720p",
                          const std::string& channel = "final");
  RequestId send_request(const NodeId& node_id, ViewerRequest request);
  RequestId start_part_request(const NodeId& node_id, ViewerRequest::Kind kind, MediaId part);
  // Starts the requests of `viewer_count` viewers for the newest segment.
  void watch_segment(const NodeId& node_id, std::uint32_t viewer_count);
  // Throws after 7 s without a response.
  TimedResponse wait_for_response(RequestId request_id);
  TimedResponse get_playlist(const NodeId& node_id, std::optional<Sequence> sequence = {},
                             const std::string& rendition = "720p");
  TimedResponse get_segment(const NodeId& node_id, Sequence sequence,
                            const std::string& rendition = "720p");
  TimedResponse join_channel(const NodeId& node_id, const std::string& channel = "final");
  // Saves a segment. Returns the time until the last of `node_ids` has listed and served it.
  Duration measure_delivery(const std::vector<NodeId>& node_ids);

  void inject_message(const NodeId& source, const NodeId& destination, pb::DeliveryMessage body);
  // Call after a direct call of the node's service.
  void execute_effects(const NodeId& node_id);

  pb::ChannelConfig config;
  pb::LiveEdge live_edge;
  std::set<NodeId> lagging_replicas;
  std::set<NodeId> dead_nodes;
  std::set<std::string> isolated_cabinets;
  std::map<NodeId, double> egress_bps;
  std::map<NodeId, Duration> added_delays;  // Of the messages that a node sends.
  double server_utilization = 0;            // Of every node.
  double backlog_share = 0;                 // Of the time, for which segments wait at every node.
  Duration queue_delay{};                   // Of every node's viewer server.
  std::string query;                        // Of every request.
  bool is_secure = false;                   // Likewise.
  bool is_playing = false;                  // Likewise.
  Filter filter;
  double loss_probability = 0;
  Duration max_jitter{};

  std::map<std::string, int> event_counts;
  std::map<std::string, int> inbound_segment_counts;  // Across each cabinet's uplink.
  std::map<NodeId, int> received_segment_counts;
  int message_count = 0;
  int tick_count = 0;
  std::size_t max_peer_count = 0;  // That one node has served at a time.

 private:
  struct Packet {
    NodeId source;
    SendMessage send;
  };

  void transmit_message(const NodeId& source, SendMessage send);
  void run_step();

  std::map<NodeId, std::unique_ptr<TestNode>> nodes_;
  std::multimap<MonotonicTime, Packet> packets_;
  FanInAudit fan_in_;
  std::map<NodeId, double> sent_bytes_;
  Duration playing_time_total_{};
  Duration busy_time_total_{};
  std::map<RequestId, MonotonicTime> request_times_;
  std::map<RequestId, TimedResponse> responses_;
  std::string chunks_;  // Of the segment in progress.
  std::mt19937_64 random_;
  MonotonicTime now_;
};

}  // namespace vmesh::delivery
