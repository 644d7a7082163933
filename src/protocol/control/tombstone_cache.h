#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "proto/control.pb.h"

namespace vmesh::control {

// The last tombstone that a controller has read under each name. It outlives the store's data: a
// store that is rebuilt from nodes which missed a deletion has that channel again.
class TombstoneCache {
 public:
  // Of a channel that is not deleted, it records only that there was one.
  void add_tombstone(const pb::ChannelConfig& config);
  // Returns the tombstone that deleted `config`, or a later generation of it, or null.
  [[nodiscard]] const pb::ChannelConfig* find_tombstone(const pb::ChannelConfig& config) const;

  void record_channel();
  // True if the cluster has had a channel, so that a store without any has lost its data.
  [[nodiscard]] bool has_seen_channel() const { return change_count_ > 0; }

  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }
  [[nodiscard]] std::size_t get_size() const { return tombstones_.size(); }
  [[nodiscard]] pb::DirectoryEntries create_entries() const;

 private:
  std::map<std::string, pb::ChannelConfig> tombstones_;
  std::uint64_t change_count_ = 0;
};

}  // namespace vmesh::control
