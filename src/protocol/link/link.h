#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "link/ack_tracker.h"
#include "link/bulk_credit.h"
#include "link/congestion_meter.h"
#include "link/lane_receiver.h"
#include "link/lane_sender.h"
#include "link/link_estimator.h"
#include "link/link_statistics.h"
#include "link/loss_detector.h"
#include "link/path_mtu.h"
#include "link/processing_delay.h"
#include "link/rate_controller.h"

namespace vmesh::link {

// What the links of one process share. Outlives them.
struct LinkGroup {
  // Returns the estimate for a peer that has no link, and for the process itself.
  [[nodiscard]] LinkEstimate get_estimate(MonotonicTime now) const;

  CongestionMeter congestion;
  LossHistory loss;
  ProcessingDelay processing_delay;  // The host records the wait of each message that it handles.
  LinkStatistics statistics;
  // When the oldest waiting message of a class that keeps its order arrived. See Inbox.
  MonotonicTime ordered_backlog_time = MonotonicTime::max();
  MonotonicTime probe_time = kDistantPast;  // Stalled links have reserved their probes up to it.
  ProtocolLevelRange levels{kMinProtocolLevel, kMaxProtocolLevel};
  Packet parsed_packet;  // Scratch space, like shard_buffer.
  std::string shard_buffer;
};

// One end of the exchange of messages with one peer, over a network that loses, delays and reorders
// authenticated packets. It survives a change of keys and a restart of the peer. An idle link sends
// nothing. Performs no I/O and reads no clock. See src/protocol/link/README.md.
//
// After queue_message or handle_packet, and at get_deadline, call write_packet until it is false.
class Link final : private LossDetector::Listener {
 public:
  // The circuit breaker: after this long without an acknowledgement, the link drops the messages
  // that have begun, and sends only probes and datagrams until the peer answers.
  static constexpr Duration kStallTimeout = LossDetector::kMaxPacketAge;

  Link(LinkId id, LinkGroup& group) : id_(id), group_(group), estimator_(group.loss) {}
  Link(const Link&) = delete;
  Link& operator=(const Link&) = delete;

  // Requires a size of at most get_max_message_size. Returns false if the queue is full.
  bool queue_message(OutgoingMessage message, MonotonicTime now);
  // Appends the messages that the packet makes deliverable, first those of Lane::kDatagram. Throws
  // Error("bad_message") and Error("unsupported_version").
  void handle_packet(std::string_view bytes, MonotonicTime arrival_time,
                     std::vector<IncomingMessage>& messages);
  // Replaces `packet` with the next one that is due. Returns false if there is none.
  [[nodiscard]] bool write_packet(std::string& packet, MonotonicTime now);
  // Drops stale messages. Call it instead of write_packet while no packet can be sent.
  void expire_messages(MonotonicTime now);
  // A link within a cabinet passes no shared uplink, and so does not measure congestion.
  void set_local(bool is_local) { is_local_ = is_local; }
  // The peer cannot decrypt the packets in flight.
  void abandon_packets() { loss_detector_.abandon_packets(); }

  [[nodiscard]] MonotonicTime get_deadline() const;
  [[nodiscard]] bool has_messages() const;
  [[nodiscard]] std::size_t get_queued_bytes() const;
  [[nodiscard]] double get_send_rate() const { return rate_controller_.get_rate(); }
  [[nodiscard]] LinkEstimate get_estimate(MonotonicTime now) const;

 private:
  static constexpr Duration kReportHalfLife = 1s;  // Bridges the pause between two heartbeats.

  struct Datagram {
    std::string bytes;
    MonotonicTime queue_time;
    std::size_t deferral_count = 0;
  };

  void handle_delivery(const SentPacket& packet) override;
  void handle_loss(const SentPacket& packet) override;
  // Returns a sample of the round trip, if `ack` gives one.
  std::optional<Duration> handle_ack(const AckFrame& ack, MonotonicTime arrival_time);
  void record_queue_delay(Duration network_delay, MonotonicTime now);
  void update_load_delays(MonotonicTime now);
  void reset_peer_state();
  void check_levels(ProtocolLevelRange peer_levels) const;
  void write_datagrams(std::string& packet);
  [[nodiscard]] std::size_t get_unsent_bytes() const;
  // Returns the urgency of the packet.
  AckUrgency write_shards(PacketDraft& draft, MonotonicTime now);
  // MonotonicTime::max() if there is no shard that only time holds back. Disregards the pacer.
  [[nodiscard]] MonotonicTime get_shard_time() const;
  [[nodiscard]] Duration get_backlog_delay() const;  // Of Lane::kStream.
  [[nodiscard]] AckUrgency get_repair_urgency() const;
  [[nodiscard]] bool is_stressed() const;
  [[nodiscard]] bool allows_late_acks() const;
  [[nodiscard]] Duration get_bulk_pause(MonotonicTime now) const;
  [[nodiscard]] MonotonicTime get_probe_time() const;

  const LinkId id_;
  LinkGroup& group_;
  std::optional<LinkId> peer_id_;
  LinkEstimator estimator_;
  LossDetector loss_detector_{estimator_, *this};
  RateController rate_controller_;
  std::deque<Datagram> datagrams_;
  std::array<LaneSender, 2> senders_{LaneSender(Lane::kStream), LaneSender(Lane::kBulk)};
  std::array<LaneReceiver, 2> receivers_;
  AckTracker ack_tracker_;
  ProcessingDelay peer_processing_delay_;
  DecayingPeak peer_congestion_delay_{kReportHalfLife};
  MonotonicTime report_time_ = kDistantPast;  // When the peer sent its latest report of that.
  // The higher one of both processes, or 0 if that is as low as on a healthy network.
  Duration congestion_delay_{};
  Duration processing_delay_{};                  // Likewise, their sum.
  DecayingPeak peer_ack_wait_{kReportHalfLife};  // peer_processing_delay_, with a longer memory.
  MonotonicTime write_time_ =
      kDistantPast;  // Of the last call of write_packet, which updates those.
  PathQueueMeter queue_meter_;
  MonotonicTime channel_message_time_ = kDistantPast;  // Of the last message that names a channel.
  MonotonicTime last_probe_time_ = kDistantPast;
  PathMtu path_mtu_;
  BulkCredit bulk_credit_;
  std::size_t unreported_bytes_ = 0;  // In flight since the last request for an immediate answer.
  MonotonicTime reserved_probe_time_ = kDistantPast;
  bool has_delivered_levels_ = false;
  bool is_local_ = false;
  bool is_circuit_open_ = false;
};

}  // namespace vmesh::link
