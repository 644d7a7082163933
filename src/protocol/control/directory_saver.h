#pragma once

#include <deque>
#include <functional>

#include "proto/control.pb.h"
#include "runtime/context.h"
#include "runtime/inputs.h"

namespace vmesh::control {

// Persists the context's directory. A save holds only the entries that have changed, until those
// add up to a fraction of the whole. Protobuf merges the concatenation of the saves.
class DirectorySaver {
 public:
  // `create_header` returns a snapshot without nodes and channels.
  DirectorySaver(Context& context, std::function<pb::DirectorySnapshot()> create_header)
      : context_(context), create_header_(std::move(create_header)) {}

  // The present state has been loaded from the disk.
  void mark_saved();
  void handle_tick();
  void handle_saved(const DirectorySaved& saved);
  // Runs `callback` once the present state is durable, which may be at once.
  void sync_directory(std::function<void()> callback);
  [[nodiscard]] std::size_t get_waiter_count() const { return waiters_.size(); }

 private:
  struct Waiter {
    std::uint64_t save_number = 0;
    std::function<void()> callback;
  };

  // Returns the header without its revision, which is saved only with another change.
  [[nodiscard]] std::string serialize_settings() const;
  [[nodiscard]] bool has_changes() const;
  void advance_waiters();
  void save_directory();
  [[nodiscard]] SaveDirectory create_complete_save(const pb::DirectorySnapshot& header) const;
  [[nodiscard]] SaveDirectory create_increment(const Directory::Keys& keys,
                                               std::uint64_t revision) const;

  Context& context_;
  std::function<pb::DirectorySnapshot()> create_header_;
  // As of the last save.
  std::uint64_t change_count_ = 0;
  std::string settings_;
  std::uint64_t revision_ = 0;
  std::size_t increment_budget_ = 0;
  bool is_increment_ = false;
  MonotonicTime save_time_ = kDistantPast;
  MonotonicTime next_save_time_ = kDistantPast;
  std::uint64_t save_number_ = 0;
  std::uint64_t durable_save_number_ = 0;
  std::deque<Waiter> waiters_;
};

}  // namespace vmesh::control
