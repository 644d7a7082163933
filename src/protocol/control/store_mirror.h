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

namespace vmesh::control {

inline constexpr std::string_view kNodeKeyPrefix = "nodes/";
inline constexpr std::string_view kChannelKeyPrefix = "channels/";
inline constexpr std::string_view kControllerKeyPrefix = "controllers/";

// A controller's copy of the store, kept current by polling. Each write is a compare-and-swap on
// the revision of the copy, so a decision made from a stale copy never commits.
class StoreMirror {
 public:
  template <typename Record>
  struct Entry {
    Record record;
    Revision revision = 0;
    MonotonicTime update_time;  // When this controller learned of `revision`.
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
  void handle_write_result(const StoreWriteResult& result);

  [[nodiscard]] const Table<pb::NodeRecord>& get_nodes() const { return nodes_; }
  [[nodiscard]] const Table<pb::ChannelRecord>& get_channels() const { return channels_; }
  [[nodiscard]] const Table<pb::NodeInfo>& get_controllers() const { return controllers_; }
  // Each returns null for a missing key. find_channel also returns tombstones.
  [[nodiscard]] const Entry<pb::NodeRecord>* find_node(const NodeId& node_id) const;
  [[nodiscard]] const pb::ChannelRecord* find_channel(const std::string& name) const;
  [[nodiscard]] Changes take_changes() { return std::exchange(changes_, {}); }

  // The mirror holds every change up to this revision. 0 before the first read.
  [[nodiscard]] Revision get_revision() const { return revision_; }
  // True if a read succeeded recently.
  [[nodiscard]] bool is_fresh() const;

  // Once has_passed(barrier), the mirror holds every write that committed before this call.
  [[nodiscard]] std::uint64_t request_barrier();
  [[nodiscard]] bool has_passed(std::uint64_t barrier) const { return passed_barrier_ >= barrier; }

  // True if the mirror is fresh and knows the outcome of its last write of this key.
  [[nodiscard]] bool can_write_node(const NodeId& node_id) const;
  [[nodiscard]] bool can_write_channel(const std::string& name) const;

  // Each requires can_write_*. `on_commit` runs if the store confirms the write.
  void write_node(pb::NodeRecord record, std::function<void()> on_commit);
  // Sets config.version.
  void write_channel(pb::ChannelRecord record, std::function<void()> on_commit);
  // Does nothing unless the key can be written.
  void write_controller(const pb::NodeInfo& controller);

  // Returns one page of the changes after `from_revision`.
  [[nodiscard]] pb::ReportResponse create_delta(Revision from_revision) const;

 private:
  struct PendingWrite {
    StoreWrite write;
    std::function<void()> on_commit;
  };

  [[nodiscard]] bool can_write(const std::string& key) const;
  void start_read();
  void enqueue_write(std::string key, std::string value, std::function<void()> on_commit);
  void start_writes();
  void fail_write(const std::string& key);
  void apply_entry(const StoreEntry& entry);

  ControllerContext& context_;
  Table<pb::NodeRecord> nodes_;
  Table<pb::ChannelRecord> channels_;
  Table<pb::NodeInfo> controllers_;
  std::map<std::string, Revision> revisions_by_key_;
  std::map<Revision, std::string> keys_by_revision_;
  Changes changes_;
  Revision revision_ = 0;

  // A barrier is the request_id of a read.
  std::uint64_t last_read_id_ = 0;
  std::uint64_t requested_barrier_ = 0;
  std::uint64_t passed_barrier_ = 0;
  bool is_reading_ = false;
  MonotonicTime read_start_time_ = kDistantPast;
  MonotonicTime fresh_time_ = kDistantPast;  // Start of the last successful read.

  RequestId last_write_id_ = 0;
  std::deque<PendingWrite> queued_writes_;
  std::map<RequestId, std::pair<PendingWrite, MonotonicTime>> running_writes_;
  // Keys that cannot be written until their barrier passes.
  std::map<std::string, std::uint64_t> busy_keys_;
};

}  // namespace vmesh::control
