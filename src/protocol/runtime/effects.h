#pragma once

// What the state machines ask their host to do. The server and the simulator each execute these.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "codec/encoder.h"
#include "core/compact_message.h"
#include "core/error.h"
#include "core/ids.h"
#include "core/payload.h"
#include "proto/message.pb.h"
#include "proto/segment.pb.h"
#include "runtime/viewer.h"

namespace vmesh {

using SegmentPointer = std::shared_ptr<const pb::Segment>;

// In descending priority. Every lane may lose a message. kStream and kBulk otherwise preserve the
// order within each log; the protocols need that only for speed.
enum class Lane : std::uint8_t {
  kDatagram,  // Sent once and at once. At most kMaxDatagramMessageSize.
  kStream,    // Log records and small messages.
  kBulk,      // Segments and checkpoints.
};
inline constexpr std::size_t kMaxDatagramMessageSize = 1150;

// Whether anyone would notice the round trip that repairs a lost packet of a message.
enum class Urgency : std::uint8_t {
  kAwaited,  // On a lossy link, it gets parity or a duplicate.
  kAhead,    // It gets neither, and its acknowledgement waits for other traffic.
};

// The receiver's queue for a message of a reliable lane, in descending priority. Leases use
// Lane::kDatagram, which precedes them all. The order within a log holds only within a class.
enum class MessageClass : std::uint8_t {
  kRecord,     // Log records and control messages.
  kPush,       // The traffic of established subscriptions.
  kBarrier,    // Read barriers.
  kFetch,      // Segments on request.
  kAdmission,  // New streams and joins.
};

struct SendMessage {
  NodeId destination;
  Lane lane = Lane::kStream;
  pb::Message message;
  // Travels beside `message` without being serialized, and arrives in its find_payload_field.
  Payload payload;
  Urgency urgency = Urgency::kAwaited;
  MessageClass message_class = MessageClass::kRecord;
};

// Tells the transport the address of a peer.
struct UpdatePeer {
  pb::NodeInfo node;
};

// The host executes the three write-ahead log effects in order. It answers AppendWal with
// WalSynced or WalFailed. After a failure it discards AppendWal and TrimWal until RotateWal.
struct AppendWal {
  std::uint64_t entry_number = 0;  // Consecutive, starting at 1 in each process.
  std::string entry;
};
struct RotateWal {};  // Continues in a new file.
struct TrimWal {};    // Syncs the current file, then deletes all earlier ones.

// Names the last synced entry of the write-ahead log. See log::DiskLineage.
struct DiskEvidence {
  std::uint64_t lineage_id = 0;  // 0: there is no evidence.
  std::uint64_t process_token = 0;
  std::uint64_t entry_index = 0;
};
// Replaces RecoveredState::evidence before any later effect is executed. The host keeps it outside
// the data directory, and may lose it, but never returns an earlier value.
struct SaveEvidence {
  DiskEvidence evidence;
};

// The host executes the effects on one segment in order.
struct StoreSegment {  // Writes and syncs; answered by SegmentStored.
  SegmentKey key;
  SegmentPointer segment;
};
struct LoadSegment {  // Answered by SegmentLoaded.
  SegmentKey key;
};
struct DeleteSegment {
  SegmentKey key;
};

// Atomically replaces the persisted directory, which becomes RecoveredState::directory.
struct SaveDirectory {
  std::string snapshot;
  std::uint64_t save_number = 0;  // Rises with each save. See DirectorySaved.
  // `snapshot` is appended to the persisted one instead. The previous save is durable, and is this
  // process's own.
  bool is_increment = false;
  // Serialized ChannelConfigs that `snapshot` still lacks. With 100,000, copying them takes 0.15 s.
  std::vector<SharedBytes> channels;

  // Moves `channels` into `snapshot`. The host calls it first, outside the core's thread.
  void append_channels();

  // Bounds the increments after a snapshot of `size` bytes, each with kIncrementOverhead.
  static constexpr std::size_t get_increment_budget(std::size_t size) { return size / 4 + 16384; }
  static constexpr std::size_t kIncrementOverhead = 64;
};

struct StartEncoder {
  EncoderId encoder_id = 0;
  codec::EncoderParameters parameters;
};
// A batch. The jobs of one encoder run in order. EncoderFinished answers them: see is_result_due.
struct RunEncoder {
  EncoderId encoder_id = 0;
  std::vector<codec::EncoderJob> jobs;
};
struct StopEncoder {  // Discards the queued jobs.
  EncoderId encoder_id = 0;
};
struct MeasureEncoderCpu {};  // EncoderCpuMeasured answers it, unless encoders need no CPU.

// Sends one native ingest message. The host adds the length prefix.
struct SendIngest {
  ConnectionId connection_id = 0;
  std::uint8_t type = 0;
  std::string body;
};
struct CloseIngest {  // Closes after the queued messages. No IngestClosed follows.
  ConnectionId connection_id = 0;
};
struct PauseIngest {  // Stops or resumes reading from the connection.
  ConnectionId connection_id = 0;
  bool paused = false;
};

// Answers a PassphraseRequest at once. With neither field, a lookup has begun, and another follows.
struct PassphraseResponse {
  RequestId request_id = 0;
  std::string passphrase;
  std::optional<Error> refusal;
  bool accepts_key = false;  // Answers a request with stream_key.
};

struct AdminResponse {
  RequestId request_id = 0;
  int status = 0;  // HTTP status code.
  std::string json;
  std::string etag{};  // With its quotes. Empty to send none.
};

enum class Severity : std::uint8_t { kDebug, kInfo, kWarning };

// One structured log line, which also increments the counter vmesh_events_total{event=name}.
struct Event {
  Severity severity = Severity::kInfo;
  std::string_view name;  // A string literal.
  LogId log_id;           // Zero if the event concerns no channel.
  std::string channel;
  std::string rendition;  // Empty for the frame log.
  Epoch epoch = 0;
  std::optional<Sequence> sequence;
  std::string detail;
};

using Effect = std::variant<SendMessage, UpdatePeer, AppendWal, RotateWal, TrimWal, SaveEvidence,
                            StoreSegment, LoadSegment, DeleteSegment, SaveDirectory, StartEncoder,
                            RunEncoder, StopEncoder, MeasureEncoderCpu, SendIngest, CloseIngest,
                            PauseIngest, PassphraseResponse, ViewerResponse, AdminResponse, Event>;

}  // namespace vmesh
