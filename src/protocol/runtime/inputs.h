#pragma once

// What a host tells the state machines.

#include <cstdint>
#include <limits>
#include <map>
#include <string>
#include <variant>
#include <vector>

#include "core/time.h"
#include "runtime/effects.h"
#include "runtime/queue_meter.h"
#include "runtime/viewer_order.h"

namespace vmesh {

// What a node finds on its disk at startup.
struct RecoveredState {
  std::vector<std::string> wal_entries;  // In order. Empty if the write-ahead log was corrupt.
  std::map<SegmentKey, std::uint64_t> segment_sizes;  // Of files that are not yet verified.
  std::string directory;                              // Empty if missing or corrupt.
  DiskEvidence evidence;
};

struct Tick {};  // Due at the core's get_next_tick_time.

struct PeerMessage {
  NodeId source;
  pb::Message message;
};

// The host of `peer` has accepted a connection, whose TLS handshake delays the messages to it.
struct PeerHandshakeStarted {
  NodeId peer;
};

struct WalSynced {
  std::uint64_t entry_number = 0;  // This and all earlier entries since RotateWal are durable.
};
struct WalFailed {
  std::string reason;
};

struct SegmentStored {
  SegmentKey key;
  std::string error;  // Empty on success.
};
struct SegmentLoaded {
  SegmentKey key;
  SegmentPointer segment;  // Null if the file is missing, unreadable or fails its checksums.
  // The failure says nothing about the file's content, as after EMFILE or EIO. Otherwise the
  // file is gone: the host has moved a corrupt one aside.
  bool may_be_intact = false;
};

struct DirectorySaved {
  std::uint64_t save_number = 0;  // This SaveDirectory is durable, and replaces the earlier ones.
};

struct EncoderFinished {
  EncoderId encoder_id = 0;
  std::vector<codec::EncoderOutput> outputs;  // Of the oldest unanswered jobs.
  std::string error;    // Non-empty if the job after those failed. No further job runs.
  Duration run_time{};  // Of those jobs, from start to end, including any wait for a CPU.
};
struct EncoderCpuMeasured {
  double cores = 0;  // What one more encoder thread gets at the moment. At most 1.
};

// One complete native ingest message, without its length prefix. The first opens the connection.
struct IngestMessage {
  ConnectionId connection_id = 0;
  std::uint8_t type = 0;
  std::string body;
  std::int64_t unix_time_ms = 0;  // Wall-clock time of arrival. Only labels segments.
};
// Asks for the passphrase of an SRT publisher. See SrtCredentials.
struct PassphraseRequest {
  RequestId request_id = 0;
  std::string channel;
  std::string token;
  std::string stream_key;  // Replaces token for an unencrypted caller.
};
// The SRT gateway has refused a caller that had no session.
struct CallerRefused {
  std::string channel;
  Error error;
};
struct IngestClosed {
  ConnectionId connection_id = 0;
};

// Asks for a channel's state as its replicas know it. Answered by AdminResponse within 2 s.
struct ChannelStatusRequest {
  RequestId request_id = 0;
  std::string channel;
};

// Measurements of the host. The log core gets disk_free_bytes and unix_time_ms every second. The
// delivery core gets the rest and unix_time_ms, every 250 ms while the node has viewers.
struct ResourceSample {
  std::uint64_t disk_free_bytes = std::numeric_limits<std::uint64_t>::max();
  std::uint64_t viewer_bytes_total = 0;           // Bytes sent to viewers.
  std::uint64_t viewer_unacknowledged_bytes = 0;  // The part of them that is still in the sockets.
  std::uint64_t peer_bytes_total = 0;             // Bytes sent to peers.
  std::uint64_t received_bytes_total = 0;         // Bytes that the delivery core got from peers.
  std::uint64_t viewer_connection_count = 0;
  Duration viewer_queue_delay{};         // How long the oldest response has waited to be sent.
  std::uint64_t viewer_start_total = 0;  // Connections that have requested a segment.
  // Elapsed times, as means over the viewer threads.
  Duration viewer_playing_time_total{};  // Of the work for those connections.
  Duration viewer_busy_time_total{};     // Of that work, or with segments left waiting.
  Duration viewer_active_time_total{};   // Of all work.
  Duration viewer_cpu_time_total{};      // Of all viewer threads.
  Duration protocol_cpu_time_total{};    // Of the delivery core.
  Duration log_cpu_time_total{};         // Of the log core.
  WaitTotals request_waits;              // Of viewers' requests, for the delivery core.
  WaitTotals response_waits;             // Of its responses, for the viewer threads.
  WaitTotals handshake_waits;            // Of viewers' TLS handshakes, for those threads.
  std::uint64_t dropped_syn_total = 0;   // Of new viewer connections.
  ViewerOrderSample viewer_orders;       // Of playlist requests, whether served or refused.
  std::int64_t unix_time_ms = 0;         // Wall-clock time. See Context::get_unix_time_ms.
};

// Asks the node to hand over its work. The host exits once LogCore::can_exit.
struct StopRequest {};

using Input =
    std::variant<Tick, PeerMessage, PeerHandshakeStarted, WalSynced, WalFailed, SegmentStored,
                 SegmentLoaded, DirectorySaved, EncoderFinished, EncoderCpuMeasured, IngestMessage,
                 IngestClosed, PassphraseRequest, CallerRefused, ViewerRequest,
                 ChannelStatusRequest, ResourceSample, StopRequest>;

}  // namespace vmesh
