#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "control/controller_context.h"
#include "control/store.h"
#include "control/store_watcher.h"
#include "control/upgrade.h"
#include "core/write_stamp.h"
#include "events/event_store.h"
#include "runtime/policy_store.h"

namespace vmesh::control {

inline constexpr std::string_view kNodeKeyPrefix = "nodes/";
inline constexpr std::string_view kChannelKeyPrefix = "channels/";
inline constexpr std::string_view kControllerKeyPrefix = "controllers/";
inline constexpr std::string_view kLifecycleKey = "lifecycle";
inline constexpr std::string_view kCompleteEraKey = "complete_era";
inline constexpr std::string_view kPlaybackKeysKey = "playback_keys";
// The value is empty once the page's channel is deleted.
inline constexpr std::string_view kPageKeyPrefix = "revocations/";
inline constexpr std::size_t kMaxNodeCount = 20'000;
inline constexpr std::size_t kMaxChannelCount = 200'000;  // Without deleted ones.
// Includes tombstones, which every process keeps, so that no name reuses a generation.
inline constexpr std::size_t kMaxChannelNameCount = 2'000'000;

// A controller's copy of the store, kept current by a watch. Each write is a compare-and-swap on
// the revision of the copy, so a decision made from a stale copy never commits.
class StoreMirror {
 public:
  template <typename Record>
  struct Entry {
    Record record;
    Revision revision = 0;
    MonotonicTime update_time;  // When this controller learned of `revision`.
    std::uint64_t checksum = 0;
  };
  template <typename Record>
  using Table = std::map<std::string, Entry<Record>, std::less<>>;

  struct Changes {
    std::set<NodeId> nodes;
    std::set<NodeId> controllers;
    std::set<std::string> channels;  // Includes channels whose write failed.
  };

  explicit StoreMirror(ControllerContext& context) : context_(context) {}

  void handle_tick();
  void handle_read_result(const StoreReadResult& result);
  void handle_watch_result(StoreWatchResult result);
  void handle_write_result(const StoreWriteResult& result);

  [[nodiscard]] const Table<pb::NodeRecord>& get_nodes() const { return nodes_; }
  [[nodiscard]] const Table<pb::ChannelRecord>& get_channels() const { return channels_; }
  [[nodiscard]] const Table<pb::NodeInfo>& get_controllers() const { return controllers_; }
  [[nodiscard]] const Entry<pb::LifecycleRecord>& get_lifecycle() const { return lifecycle_; }
  [[nodiscard]] const pb::PlaybackKeySet& get_playback_keys() const { return playback_keys_; }
  [[nodiscard]] const events::EventStore& get_events() const { return events_; }
  // Has the revocation pages, except those of deleted channels, and no keys.
  [[nodiscard]] const PolicyStore& get_policy_store() const { return policy_store_; }
  // The pages of deleted channels that the store still has.
  [[nodiscard]] const std::set<PageId>& get_orphan_page_ids() const { return orphan_page_ids_; }
  [[nodiscard]] std::size_t get_channel_count() const { return channel_count_; }  // Not deleted.
  // Rises with each change of a node's record.
  [[nodiscard]] std::uint64_t get_node_change_count() const { return node_change_count_; }
  [[nodiscard]] std::uint32_t get_protocol_level() const {
    return std::max(protocol_level_, kFirstProtocolLevel);
  }
  // Each returns null for a missing key. find_channel also returns tombstones.
  [[nodiscard]] const Entry<pb::NodeRecord>* find_node(const NodeId& node_id) const;
  [[nodiscard]] const pb::ChannelRecord* find_channel(const std::string& name) const;
  [[nodiscard]] Changes take_changes() { return std::exchange(changes_, {}); }

  // The mirror holds every change up to this revision. 0 before the first read.
  [[nodiscard]] Revision get_revision() const { return revision_; }
  [[nodiscard]] StoreEra get_era() const { return era_; }
  [[nodiscard]] StoreId get_store_id() const { return store_id_; }
  // Of the newest write. Controllers' registrations do not count, since they precede verification.
  [[nodiscard]] Version get_version() const { return create_version(era_, newest_revision_); }
  // True once the store has lost a write that the mirror holds, or has started another era. The
  // mirror must then be discarded.
  [[nodiscard]] bool has_diverged() const { return has_lost_write_ || has_later_era_; }
  [[nodiscard]] bool has_lost_write() const { return has_lost_write_; }
  // True if the fleet knows nothing newer than the store. An interruption of the reads clears it
  // when it ends, since the store may have been restored meanwhile.
  [[nodiscard]] bool is_verified() const { return is_verified_; }
  void set_verified(bool is_verified) { is_verified_ = is_verified; }
  // True in era 0, and once the mirror holds every write up to this era's mark_complete.
  [[nodiscard]] bool is_marked_complete() const;
  // A fenced store is never fresh or verified again, so nothing is written to it or taken from it.
  // Reads continue, and the mirror diverges when they reach another store.
  [[nodiscard]] bool is_fenced() const { return is_fenced_; }
  void fence_store();
  // True if a read succeeded recently.
  [[nodiscard]] bool is_fresh() const;

  // Once has_passed(barrier), the mirror holds every write that committed before this call.
  [[nodiscard]] std::uint64_t request_barrier();
  // The same, but waits for the next regular read.
  [[nodiscard]] std::uint64_t get_next_barrier() const { return read_count_ + 1; }
  [[nodiscard]] bool has_passed(std::uint64_t barrier) const { return passed_barrier_ >= barrier; }

  // True if the mirror is fresh and verified, and knows the outcome of its last write of this key.
  [[nodiscard]] bool can_write_node(const NodeId& node_id) const;
  [[nodiscard]] bool can_write_channel(const std::string& name) const;
  [[nodiscard]] bool can_write_event_entry(const std::string& key) const {
    return is_verified_ && can_write(key);
  }

  // Each requires can_write_*, and gives the record a new version. `on_commit` runs if the store
  // confirms the write.
  void write_node(pb::NodeRecord record, std::function<void()> on_commit);
  void write_channel(pb::ChannelRecord record, std::function<void()> on_commit);
  // Writes a key of the EventStore. Does nothing unless can_write_event_entry.
  void write_event_entry(std::string key, std::string value);
  // These need no verification, and do nothing while the outcome of the key's last write is
  // unknown. An imported record keeps its stamps, and its version unless that has only an era.
  void import_node(const pb::NodeRecord& record, std::function<void()> on_commit = {});
  void import_channel(const pb::ChannelRecord& record, std::function<void()> on_commit = {});
  void import_playback_keys(const pb::PlaybackKeySet& key_set);
  void write_playback_keys(pb::PlaybackKeySet key_set, std::function<void()> on_commit = {});
  void write_page(const pb::RevocationPage& page);
  void erase_page(PageId page_id);
  void write_controller(const pb::NodeInfo& controller);
  void write_lifecycle(pb::LifecycleRecord record);
  void write_era(StoreEra era);
  void raise_protocol_level(std::uint32_t level);  // Does nothing until the store is verified.
  // Records that this era awaits no further upload. Does nothing until the store is verified.
  void mark_complete(std::string_view cause);
  void write_fence();  // Fences the store at every controller, for good.
  // Counts the writes that are queued or running.
  [[nodiscard]] std::size_t get_pending_write_count() const {
    return queued_writes_.size() + running_writes_.size();
  }
  // Returns the store's message if it has refused a write since `start_time`, or an empty string.
  [[nodiscard]] std::string_view find_refusal(MonotonicTime start_time) const;

  // Returns one page of the changes after `from_revision`.
  [[nodiscard]] pb::ReportResponse create_delta(Revision from_revision) const;

 private:
  struct PendingWrite {
    StoreWrite write;
    std::function<void()> on_commit;
  };

  // A read whose barrier passes once the watch has reached `revision`.
  struct AnsweredRead {
    std::uint64_t number = 0;
    Revision revision = 0;
    MonotonicTime start_time;
    MonotonicTime answer_time;
  };
  // A failed condition, which the read of `barrier` must explain by a change of `key`.
  struct Conflict {
    std::string key;
    Revision expected_revision = 0;
    std::uint64_t barrier = 0;
  };

  [[nodiscard]] bool can_write(const std::string& key) const;
  [[nodiscard]] Stamp create_stamp() const;
  void start_read();
  [[nodiscard]] bool needs_read() const;
  void apply_watched_entries();
  void pass_barriers();
  // True if `result` is of a full read, and lacks a write that this controller has committed.
  [[nodiscard]] bool lacks_own_write(const StoreReadResult& result) const;
  // Does nothing unless can_write(key).
  void enqueue_write(std::string key, std::string value, std::function<void()> on_commit = {});
  [[nodiscard]] Revision get_key_revision(std::string_view key) const;
  void start_writes();
  void fail_write(const std::string& key);
  void apply_entry(const StoreEntry& entry);
  // Each returns false if the value is malformed or empty.
  bool apply_playback_keys(const StoreEntry& entry);
  bool apply_page(PageId page_id, const std::string& value);
  void remove_orphan_pages(const pb::ChannelConfig& config);

  ControllerContext& context_;
  Table<pb::NodeRecord> nodes_;
  Table<pb::ChannelRecord> channels_;
  Table<pb::NodeInfo> controllers_;
  Entry<pb::LifecycleRecord> lifecycle_;
  pb::PlaybackKeySet playback_keys_;
  PolicyStore policy_store_;
  std::set<PageId> orphan_page_ids_;
  events::EventStore events_{context_.get_settings().event_page_count};
  std::uint64_t checksum_ = 0;  // See ReportResponse.checksum.
  std::map<std::string, Revision, std::less<>> revisions_by_key_;
  std::map<Revision, std::string> keys_by_revision_;
  Changes changes_;
  std::size_t channel_count_ = 0;
  std::uint64_t node_change_count_ = 0;
  std::uint32_t protocol_level_ = 0;
  Revision revision_ = 0;
  StoreEra era_ = 0;
  StoreEra complete_era_ = 0;
  std::string newest_key_{kEraKey};
  Revision newest_revision_ = 0;
  Revision min_read_revision_ = 0;  // The store had reached it when the last read started.
  std::map<Revision, std::string> unwatched_writes_;  // The keys of own writes above revision_.
  StoreId store_id_ = 0;
  bool has_lost_write_ = false;
  bool has_later_era_ = false;
  bool is_fenced_ = false;
  bool is_verified_ = false;

  StoreWatcher watcher_{context_};
  RequestId read_id_ = 0;
  std::uint64_t read_count_ = 0;  // A barrier is a value of this.
  std::uint64_t requested_barrier_ = 0;
  std::uint64_t passed_barrier_ = 0;
  std::uint64_t answered_read_number_ = 0;
  std::deque<AnsweredRead> answered_reads_;
  bool is_reading_ = false;
  bool is_full_read_ = false;
  MonotonicTime read_start_time_ = kDistantPast;
  MonotonicTime fresh_time_ = kDistantPast;  // Start of the read of passed_barrier_.

  std::deque<PendingWrite> queued_writes_;
  std::map<RequestId, std::pair<PendingWrite, MonotonicTime>> running_writes_;
  // Keys that cannot be written until their barrier passes.
  std::map<std::string, std::uint64_t> busy_keys_;
  std::deque<Conflict> conflicts_;
  std::string refusal_;
  MonotonicTime refusal_time_ = kDistantPast;
};

}  // namespace vmesh::control
