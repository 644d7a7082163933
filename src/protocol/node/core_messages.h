#pragma once

// All that the two cores of a node tell each other. Each direction is one ordered queue that loses
// nothing. A shared object is immutable. See README.md.

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "log/saved_segments.h"
#include "runtime/channel_resolver.h"
#include "runtime/directory.h"

namespace vmesh::node {

template <typename Message>
struct CoreBatch {
  std::vector<Message> messages;
  // If false, the host wakes nobody, and the batch waits for the receiver's next input.
  bool is_urgent = false;

  void add_urgent(Message message) {
    messages.push_back(std::move(message));
    is_urgent = true;
  }
};

using LiveEdgePointer = std::shared_ptr<const pb::LiveEdge>;

struct RenditionState {
  LiveEdgePointer live_edge;  // Null if the replica neither publishes nor votes.
  std::vector<SegmentPointer> open_parts;
  Sequence listing_floor = 0;
  log::PendingChanges pending_changes;
};

// Replaces the mirror of a channel's replica.
struct ReplicaState {
  ChannelId channel_id = 0;
  bool is_first = false;  // It answers StartMirror.
  pb::Incarnations incarnations;
  std::map<LogNumber, RenditionState> renditions;
};

// See SavedSegments::Listener::on_live_edge. A ReplicaState follows in the same batch.
struct LiveEdgeAdvanced {
  LogId log_id;
  LiveEdgePointer live_edge;
  SegmentPointer segment;
  Sequence listing_floor = 0;
};

// Continues the payloads of the segment in progress, or replaces them if `offset` is 0.
struct ChunksCommitted {
  LogId log_id;
  Sequence sequence = 0;
  std::size_t offset = 0;
  std::string payload;
};

// No DeliveryStatus has arrived for a long time, so no further state follows.
struct MirrorExpired {
  ChannelId channel_id = 0;
};

struct ReadResponse {
  RequestId request_id = 0;
  log::SegmentRead result;
};

struct LookupResponse {
  std::string name;
  Resolution resolution = Resolution::kUnavailable;
};

// A heartbeat or its reply has arrived.
struct HeartbeatObserved {
  NodeId source;
  MonotonicTime time;  // Of its arrival, plus what its interval exceeds the shortest one by.
  bool has_release = false;
};

// Sent when Context::get_queue_delay of the log core has changed by a millisecond.
struct LogDelayChanged {
  Duration queue_delay{};
};

struct StopBegun {};

struct ProtocolLevelRaised {
  std::uint32_t level = 0;
};

// A SendMessage is the forged push of the defect zombie_primary, for a peer's delivery port.
using LogUpdate = std::variant<DirectoryUpdate, ReplicaState, LiveEdgeAdvanced, ChunksCommitted,
                               MirrorExpired, ReadResponse, LookupResponse, HeartbeatObserved,
                               LogDelayChanged, StopBegun, ProtocolLevelRaised, SendMessage>;
// The changes of one input of the log core. Read barriers require that the delivery core handles a
// batch before any input that it takes after the log core's next input has begun.
using LogUpdates = CoreBatch<LogUpdate>;

struct StartMirror {
  ChannelId channel_id = 0;
};

struct ReadRequest {
  RequestId request_id = 0;
  SegmentKey key;
};

struct LookupRequest {
  std::string name;
};

// A peer has sent a configuration. Only the log core decides what enters the directory.
struct ConfigReceived {
  pb::Message message;
};

// A channel with an idle rendition has gained the first viewer of one of its renditions.
struct AudienceGained {
  ChannelId channel_id = 0;
  std::map<LogNumber, std::uint32_t> audiences;
};

// Sent at least once a second.
struct DeliveryStatus {
  // Estimated viewers by log number, for each mirrored channel. Every other mirror ends.
  std::map<ChannelId, std::map<LogNumber, std::uint32_t>> audiences;
  pb::NodeReport report;                     // The delivery core's fields.
  MonotonicTime client_time = kDistantPast;  // Of the last request of a viewer or a peer.
  bool is_port_silent = false;               // See PortMonitor.
  bool is_dominant = false;                  // See Context::is_delivery_dominant.
};

using DeliveryRequest = std::variant<StartMirror, ReadRequest, LookupRequest, ConfigReceived,
                                     AudienceGained, DeliveryStatus>;
using DeliveryRequests = CoreBatch<DeliveryRequest>;

}  // namespace vmesh::node
