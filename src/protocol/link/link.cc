#include "link/link.h"

#include <algorithm>
#include <utility>

#include "core/error.h"

namespace vmesh::link {
namespace {

// A datagram waits only for a handshake.
constexpr std::size_t kMaxDatagramCount = 256;
constexpr Duration kMaxDatagramAge = 1s;
constexpr std::size_t kMaxDatagramDeferral = 6;  // In packets that are due at the same time.
// A message that has not begun by then is dropped: its sender has repeated or abandoned it.
constexpr Duration kMaxStreamAge = 3s;
constexpr Duration kMaxBulkAge = 10s;
constexpr Duration kMinProbeInterval = 30ms;
constexpr Duration kMaxProbeInterval = 250ms;
constexpr Duration kProbeSpacing = 1ms;  // Between the repeated probes of all links.
constexpr Duration kMaxProbeReservation = 1s;
// Such loss on all links together is more likely a shared bottleneck than a faulty path.
constexpr double kMaxProcessLossRatio = 0.12;
// Of both processes together. Above the first, acknowledgements are often late for a timeout.
// Beside the second, nobody notices the round trip of a repair. The third bounds what a pause
// leaves behind.
constexpr Duration kMaxPromptProcessingDelay = 30ms;
constexpr Duration kMaxProcessingDelay = 200ms;
constexpr Duration kMaxTimeoutProcessingDelay = 750ms;
// Above the jitter of a healthy network. Redundant packets would then lengthen a shared queue.
constexpr Duration kMaxCongestionDelay = 30ms;
// Beside such a queue, nobody notices a late acknowledgement.
constexpr Duration kRelaxedCongestionDelay = 100ms;
// Only links that carry channels measure congestion. Those to controllers may take another path.
constexpr Duration kChannelMessageLifetime = 5s;
// Beyond it, a receiver keeps further bulk messages at their senders.
constexpr Duration kMaxBacklogWait = 50ms;
// A quarter of the smallest window.
constexpr std::size_t kMaxUnreportedBytes = 48 << 10;
// A prompt acknowledgement would add too many packets to a shorter message.
constexpr std::size_t kMinPromptMessageSize = 8 * kShardSize;

std::size_t get_lane_index(Lane lane) { return lane == Lane::kBulk ? 1 : 0; }

}  // namespace

LinkEstimate LinkGroup::get_estimate(MonotonicTime now) const {
  return {.processing_delay = processing_delay.get_delay(now),
          .congestion_delay = congestion.get_delay(now),
          .waits = processing_delay.get_totals()};
}

bool Link::queue_message(OutgoingMessage message, MonotonicTime now) {
  if (message.log_id.channel_id != 0) channel_message_time_ = now;
  if (message.lane == Lane::kStream) rate_controller_.record_demand(message.get_size(), now);
  bool is_queued = false;
  if (message.lane != Lane::kDatagram) {
    LaneSender& sender = senders_[get_lane_index(message.lane)];
    is_queued = sender.queue_message(std::move(message), 2 * estimator_.get_round_trip(), now);
  } else if (datagrams_.size() < kMaxDatagramCount) {
    datagrams_.push_back(
        {std::move(message.envelope.insert(0, message.payload.copy_bytes())), now});
    is_queued = true;
  }
  if (!is_queued) ++group_.statistics.dropped_message_count;
  return is_queued;
}

void Link::handle_packet(std::string_view bytes, MonotonicTime arrival_time,
                         std::vector<IncomingMessage>& messages) {
  Packet& packet = group_.parsed_packet;
  parse_packet(bytes, packet);
  if (packet.levels) check_levels(*packet.levels);
  if (peer_id_ && peer_id_ != packet.header.link_id) reset_peer_state();
  peer_id_ = packet.header.link_id;
  const Duration inbound_delay =
      queue_meter_.measure_arrival(packet.header.send_time, arrival_time);
  if (packet.ack) report_time_ = std::max(report_time_, arrival_time - inbound_delay);
  const std::optional<Duration> round_trip = packet.ack && packet.ack->link_id == id_
                                                 ? handle_ack(*packet.ack, arrival_time)
                                                 : std::nullopt;
  if (round_trip && !queue_meter_.has_round_trip()) {
    queue_meter_.limit_base_round_trip(group_.congestion.get_max_base_round_trip(arrival_time));
  }
  record_queue_delay(
      round_trip ? queue_meter_.measure_round_trip(*round_trip, arrival_time) : inbound_delay,
      arrival_time);
  for (const std::string_view datagram : packet.datagrams) {
    messages.push_back({.lane = Lane::kDatagram, .bytes = std::string(datagram)});
  }
  AckUrgency urgency = packet.header.urgency;
  bool is_stored = true;
  for (const ShardFrame& shard : packet.shards) {
    is_stored &= receivers_[get_lane_index(shard.lane)].handle_shard(shard, messages);
    if (shard.lane == Lane::kBulk && get_bulk_pause(arrival_time) > Duration::zero()) {
      urgency = std::max(urgency, AckUrgency::kPrompt);
    }
  }
  if (!is_stored) return;
  ack_tracker_.record_packet(packet.header, urgency, get_repair_urgency(), arrival_time);
}

void Link::check_levels(ProtocolLevelRange peer_levels) const {
  const ProtocolLevelRange levels = group_.levels;
  if (std::max(levels.min, peer_levels.min) <= std::min(levels.max, peer_levels.max)) return;
  throw Error("unsupported_version", "protocol_levels={}-{}, expected one of {}-{}",
              peer_levels.min, peer_levels.max, levels.min, levels.max);
}

// Far shorter than the backlog, so that the receiver stays busy. It bounds what many senders add.
Duration Link::get_bulk_pause(MonotonicTime now) const {
  return group_.ordered_backlog_time < now - kMaxBacklogWait
             ? (now - group_.ordered_backlog_time) / 8
             : Duration::zero();
}

std::optional<Duration> Link::handle_ack(const AckFrame& ack, MonotonicTime arrival_time) {
  peer_processing_delay_.record_wait(ack.load.processing_delay, arrival_time);
  peer_ack_wait_.add_sample(std::min(ack.load.processing_delay, kMaxTimeoutProcessingDelay),
                            arrival_time);
  peer_congestion_delay_.add_sample(std::min(ack.load.congestion_delay, CongestionMeter::kMaxDelay),
                                    arrival_time);
  const std::size_t unacked_bytes = loss_detector_.get_bytes_in_flight();
  const auto stall_time = loss_detector_.get_stall_time();
  const auto round_trip = loss_detector_.handle_ack(ack, arrival_time);
  bulk_credit_.handle_ack(ack.load.bulk_pause, unacked_bytes - loss_detector_.get_bytes_in_flight(),
                          rate_controller_.get_window(), arrival_time);
  unreported_bytes_ = std::min(unreported_bytes_, loss_detector_.get_bytes_in_flight());
  if (loss_detector_.get_stall_time()) return round_trip;
  is_circuit_open_ = false;
  if (stall_time && arrival_time - *stall_time > 4 * estimator_.get_round_trip()) {
    rate_controller_.discard_round(arrival_time);
  }
  if (!round_trip) return std::nullopt;
  rate_controller_.record_round_trip(
      *round_trip,
      {estimator_.get_isolated_loss_ratio(),
       arrival_time - senders_[0].find_oldest_queue_time().value_or(arrival_time)},
      arrival_time);
  if (rate_controller_.is_congested()) estimator_.record_congestion(arrival_time);
  return round_trip;
}

// A rate controller that has drained the network's queue keeps the backlog here.
void Link::record_queue_delay(Duration network_delay, MonotonicTime now) {
  if (is_local_ || !queue_meter_.has_round_trip() ||
      now - channel_message_time_ > kChannelMessageLifetime)
    return;
  group_.congestion.record_queue_delay(id_, network_delay + get_backlog_delay(), now,
                                       queue_meter_.get_base_round_trip());
}

// The age of the backlog would also count the wait for a peer that is short of CPU time.
Duration Link::get_backlog_delay() const {
  return from_seconds(static_cast<double>(senders_[0].get_unsent_bytes()) / get_send_rate());
}

void Link::update_load_delays(MonotonicTime now) {
  const Duration delay =
      std::max(group_.congestion.get_delay(now), peer_congestion_delay_.get_delay(now));
  congestion_delay_ = delay > kMaxCongestionDelay ? delay : Duration::zero();
  const Duration wait = group_.processing_delay.get_delay(now) + peer_ack_wait_.get_delay(now);
  processing_delay_ = wait > kMaxPromptProcessingDelay ? std::min(wait, kMaxTimeoutProcessingDelay)
                                                       : Duration::zero();
  loss_detector_.set_load_delay(congestion_delay_ + 2 * processing_delay_);
}

// The peer has restarted, or has discarded its link.
void Link::reset_peer_state() {
  receivers_ = {};
  ack_tracker_ = {};
  peer_processing_delay_ = {};
  peer_ack_wait_ = DecayingPeak(kReportHalfLife);
  queue_meter_.reset_offset();
  bulk_credit_ = {};
  has_delivered_levels_ = false;
  loss_detector_.abandon_packets();
  for (LaneSender& sender : senders_) sender.restart_messages();
}

void Link::handle_delivery(const SentPacket& packet) {
  path_mtu_.handle_delivery(packet.size, packet.send_time);
  has_delivered_levels_ |= packet.has_levels;
  if (packet.shards.empty()) return;
  rate_controller_.record_delivery(packet.size);
  for (const ShardId& shard : packet.shards) senders_[get_lane_index(shard.lane)].handle_ack(shard);
}

void Link::handle_loss(const SentPacket& packet) {
  path_mtu_.handle_loss(packet.size, packet.send_time);
  if (packet.state == SentPacket::State::kOvertaken) {
    ++group_.statistics.lost_packet_count;
    rate_controller_.record_loss(packet.send_time, packet.follows_delivery);
  }
  for (const ShardId& shard : packet.shards) {
    senders_[get_lane_index(shard.lane)].handle_loss(shard);
  }
}

bool Link::write_packet(std::string& packet, MonotonicTime now) {
  if (std::exchange(write_time_, now) != now) update_load_delays(now);
  loss_detector_.detect_losses(now);
  expire_messages(now);
  packet.assign(kPacketHeaderSize, '\0');
  SentPacket sent{.send_time = now, .has_levels = !has_delivered_levels_};
  if (sent.has_levels) append_levels(packet, group_.levels);
  const std::size_t empty_size = packet.size();
  const std::size_t datagram_count = datagrams_.size();
  PacketCause cause = PacketCause::kAck;
  // A datagram goes first, unless it might share the last of a few packets.
  const bool defers_datagrams = !datagrams_.empty() &&
                                get_unsent_bytes() <= kMaxDatagramDeferral * kShardSize &&
                                datagrams_.front().deferral_count++ < kMaxDatagramDeferral;
  if (!defers_datagrams) write_datagrams(packet);
  const bool is_clean = !estimator_.has_recent_loss();
  const bool uses_wide_shards = path_mtu_.passes_wide_packets() && !sent.has_levels;
  // No datagram depends on the path's MTU.
  const std::size_t max_size =
      packet.size() == kPacketHeaderSize ? path_mtu_.get_max_size(is_clean) : kBasePacketSize;
  if (rate_controller_.can_send(now) && get_shard_time() <= now) {
    PacketDraft draft{packet, group_.shard_buffer, max_size, loss_detector_.get_next_number(),
                      uses_wide_shards};
    sent.urgency = write_shards(draft, now);
    cause = draft.cause;
    sent.shards = std::move(draft.shards);
    if (!sent.shards.empty()) path_mtu_.record_shard_packet();
  }
  if (defers_datagrams) write_datagrams(packet);
  if (datagrams_.size() < datagram_count) cause = std::min(cause, PacketCause::kDatagram);
  if (get_probe_time() <= now && packet.size() <= kBasePacketSize) {
    cause = std::min(cause, PacketCause::kProbe);
    last_probe_time_ = now;
    reserved_probe_time_ = group_.probe_time =
        std::clamp(group_.probe_time, now, now + kMaxProbeReservation) + kProbeSpacing;
    sent.urgency = get_repair_urgency();
  } else if (packet.size() == empty_size && ack_tracker_.get_deadline() > now) {
    // A probe goes last, because the kernel refuses the whole batch of an oversized packet.
    const auto probe_size = path_mtu_.take_probe(is_clean);
    if (!probe_size) {
      rate_controller_.set_waiting(get_shard_time() <= now);
      return false;
    }
    pad_packet(packet, *probe_size);
    cause = PacketCause::kProbe;
  }
  if (ack_tracker_.has_new_packet()) {
    ack_tracker_.write_ack(packet, max_size,
                           {group_.processing_delay.get_delay(now),
                            group_.congestion.get_delay(now), get_bulk_pause(now)},
                           now);
  }
  store_header(packet, {id_, loss_detector_.get_next_number(), sent.urgency, to_timestamp(now)});
  sent.size = static_cast<std::uint16_t>(packet.size());
  if (!sent.shards.empty()) rate_controller_.record_transmission(packet.size(), now);
  loss_detector_.record_packet(std::move(sent));
  ++group_.statistics.sent_packet_counts[static_cast<std::size_t>(cause)];
  return true;
}

void Link::write_datagrams(std::string& packet) {
  while (!datagrams_.empty() && try_append_datagram(packet, datagrams_.front().bytes)) {
    datagrams_.pop_front();
  }
}

std::size_t Link::get_unsent_bytes() const {
  return senders_[0].get_unsent_bytes() + senders_[1].get_unsent_bytes();
}

AckUrgency Link::write_shards(PacketDraft& draft, MonotonicTime now) {
  // Parity would add to a queue, and a backlog leaves time for retransmissions.
  const auto backlog = static_cast<double>(get_unsent_bytes());
  const bool has_backlog = backlog > get_send_rate() * to_seconds(estimator_.get_round_trip());
  const bool is_congested = rate_controller_.is_congested();
  const bool adds_redundancy = estimator_.has_recent_loss() && !is_stressed();
  const double loss_ratio =
      adds_redundancy && !is_congested ? estimator_.get_isolated_loss_ratio() : 0;
  if (senders_[0].has_shards()) senders_[0].write_shards(draft, loss_ratio);
  if ((!senders_[0].has_shards() || draft.shards.empty()) &&
      now >= bulk_credit_.get_send_time(loss_detector_.get_bytes_in_flight())) {
    senders_[1].write_shards(draft, has_backlog ? 0 : loss_ratio);
  }
  if (draft.shards.empty()) return AckUrgency::kNone;

  // The rate controller needs answers in every round.
  const bool is_lazy = !draft.awaited_message_size && !is_congested && !bulk_credit_.is_limited() &&
                       backlog < static_cast<double>(rate_controller_.get_window());
  unreported_bytes_ += draft.bytes.size();
  if (unreported_bytes_ >= (is_lazy ? rate_controller_.get_window() / 3 : kMaxUnreportedBytes)) {
    unreported_bytes_ = 0;
    return AckUrgency::kImmediate;
  }
  if (is_lazy) return AckUrgency::kLazy;
  if (allows_late_acks()) return AckUrgency::kRelaxed;
  // A burst of loss takes a message with its parity, which only the timeout then repairs.
  if (draft.awaited_message_size > kMinPromptMessageSize && adds_redundancy)
    return AckUrgency::kPrompt;
  return loss_ratio > 0 && !has_backlog && group_.loss.has_only_isolated_losses()
             ? AckUrgency::kRelaxed
             : AckUrgency::kDelayed;
}

// Of the acknowledgement of a gap or a probe.
AckUrgency Link::get_repair_urgency() const {
  return allows_late_acks() ? AckUrgency::kRelaxed : AckUrgency::kImmediate;
}

// Redundant packets would then add to the cause.
bool Link::is_stressed() const {
  return congestion_delay_ > Duration::zero() || processing_delay_ > kMaxProcessingDelay ||
         group_.loss.get_ratio() > kMaxProcessLossRatio;
}

bool Link::allows_late_acks() const {
  return congestion_delay_ > kRelaxedCongestionDelay || processing_delay_ > kMaxProcessingDelay;
}

void Link::expire_messages(MonotonicTime now) {
  std::uint64_t& dropped_count = group_.statistics.dropped_message_count;
  for (; !datagrams_.empty() && now - datagrams_.front().queue_time > kMaxDatagramAge;
       ++dropped_count) {
    datagrams_.pop_front();
  }
  const auto stall_time = loss_detector_.get_stall_time();
  if (stall_time && now - *stall_time >= kStallTimeout && !std::exchange(is_circuit_open_, true)) {
    loss_detector_.abandon_packets();
    for (LaneSender& sender : senders_) dropped_count += sender.drop_started_messages();
  }
  dropped_count += senders_[0].drop_waiting_messages(now - kMaxStreamAge);
  dropped_count +=
      senders_[1].drop_waiting_messages(now - (is_circuit_open_ ? kMaxStreamAge : kMaxBulkAge));
}

MonotonicTime Link::get_shard_time() const {
  if (is_circuit_open_ || loss_detector_.get_bytes_in_flight() >= rate_controller_.get_window()) {
    return MonotonicTime::max();
  }
  if (senders_[0].has_shards()) return kDistantPast;
  return senders_[1].has_shards() ? bulk_credit_.get_send_time(loss_detector_.get_bytes_in_flight())
                                  : MonotonicTime::max();
}

// A stalled link probes, so that it resumes as soon as the path does.
MonotonicTime Link::get_probe_time() const {
  const auto stall_time = loss_detector_.get_stall_time();
  if (!stall_time || std::ranges::all_of(senders_, &LaneSender::is_empty)) {
    return MonotonicTime::max();
  }
  return std::max(
      reserved_probe_time_,
      last_probe_time_ + 2 * (congestion_delay_ + processing_delay_) +
          std::clamp((last_probe_time_ - *stall_time) / 16, kMinProbeInterval, kMaxProbeInterval));
}

MonotonicTime Link::get_deadline() const {
  return std::min({ack_tracker_.get_deadline(), loss_detector_.get_deadline(), get_probe_time(),
                   std::max(get_shard_time(), rate_controller_.get_resume_time())});
}

bool Link::has_messages() const {
  return !datagrams_.empty() || !std::ranges::all_of(senders_, &LaneSender::is_empty);
}

std::size_t Link::get_queued_bytes() const {
  return senders_[0].get_queued_bytes() + senders_[1].get_queued_bytes();
}

LinkEstimate Link::get_estimate(MonotonicTime now) const {
  LinkEstimate estimate = estimator_.get_estimate(now);
  estimate.network_queue_delay = rate_controller_.get_queue_delay();
  estimate.base_round_trip = rate_controller_.get_base_round_trip();
  estimate.queue_delay = estimate.network_queue_delay + get_backlog_delay();
  estimate.congestion_delay = group_.congestion.get_delay(now);
  estimate.peer_congestion_delay =
      std::max(peer_congestion_delay_.get_delay(now),
               group_.congestion.is_report_outdated(report_time_, now) ? estimate.congestion_delay
                                                                       : Duration::zero());
  estimate.processing_delay =
      group_.processing_delay.get_delay(now) + peer_processing_delay_.get_delay(now);
  return estimate;
}

}  // namespace vmesh::link
