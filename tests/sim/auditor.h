#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>

#include "sim/cluster.h"
#include "sim/history.h"
#include "support/fan_in_audit.h"

namespace vmesh::sim {

// Checks the promises that only a node's own state can show, from its disk writes, its messages and
// its events. Throws Error with the promise's name as its code.
class Auditor : public NodeObserver, public DurabilityOracle {
 public:
  // Call before any process starts.
  void attach(const Cluster& cluster, History& history);

  void observe_effect(NodeHost& node, const Effect& effect) override;
  void observe_durable_entry(NodeHost& node, const std::string& entry) override;
  [[nodiscard]] bool is_segment_saved(const RenditionKey& key, Sequence sequence,
                                      std::string_view body) const override;
  [[nodiscard]] bool is_part_saved(const RenditionKey& key, MediaId part,
                                   std::string_view body) const override;
  [[nodiscard]] bool is_frame_saved(std::uint64_t session_id, std::uint64_t frame_index,
                                    const std::string& payload) const override;

  // Forgets what `node` has promised, because a fault destroyed its synced data.
  void record_data_loss(const NodeHost& node);

  // See History::record_lost_suffix. A segment number may then recur under a new name.
  void record_lost_suffix(ChannelId channel_id);

  // Returns null if the log has had no holder.
  [[nodiscard]] NodeHost* find_holder(LogId log_id) const;
  // Returns how often the lease went to another node.
  [[nodiscard]] std::size_t get_move_count(LogId log_id) const;
  // Returns the number of cabinets, other than the sender's, that were sent the checkpoint before
  // segment key.sequence.
  [[nodiscard]] std::size_t get_standby_count(SegmentKey key) const;
  [[nodiscard]] LogId get_log_id(const RenditionKey& key) const;

 private:
  using Cabinets = std::set<std::string>;
  // Copies count together only if they are the same record.
  using RecordVersion = std::tuple<Epoch, LogIndex, std::string>;
  using Copies = std::map<RecordVersion, Cabinets>;

  struct LogAudit {
    std::map<Epoch, NodeHost*> holders;
    std::size_t move_count = 0;
    std::map<std::pair<Epoch, LogIndex>, std::uint64_t> record_hashes;
    std::map<Address, Epoch> granted_epochs;
    std::map<Sequence, Epoch> segment_epochs;
  };

  void observe_lease(NodeHost& node, const Event& event);
  void observe_message(const NodeHost& node, const SendMessage& send);
  void observe_stored_segment(const StoreSegment& store);
  void observe_deletion(NodeHost& node, SegmentKey key) const;
  [[nodiscard]] LogId get_first_log_id(const RenditionKey& key) const;
  [[nodiscard]] const pb::ChannelConfig* find_channel(ChannelId channel_id) const;

  const Cluster* cluster_ = nullptr;
  // Of the last lease of a node, channel name and log. Two generations can overlap.
  std::map<std::tuple<Address, std::string, LogNumber>, ChannelId> channel_ids_;
  History* history_ = nullptr;
  FanInAudit fan_in_;
  std::map<LogId, LogAudit> logs_;
  std::map<SegmentKey, Copies> last_chunks_;
  std::map<std::pair<LogId, MediaId>, Copies> last_part_chunks_;
  std::map<std::pair<std::uint64_t, std::uint64_t>, Copies> frames_;  // By session and index.
  std::map<SegmentKey, Cabinets> standby_cabinets_;
  std::map<std::pair<Address, EncoderId>, LogId> encoder_logs_;
};

}  // namespace vmesh::sim
