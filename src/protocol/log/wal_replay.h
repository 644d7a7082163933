#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/ids.h"
#include "proto/log.pb.h"

namespace vmesh::log {

struct StoredLog {
  std::optional<pb::LogHeader> header;
  // May hold records that do not continue the header's base. RecordLog::append refuses those.
  std::map<LogIndex, pb::Record> records;
  std::map<Sequence, std::uint64_t> segment_sizes;
};

struct StoredChannel {
  std::optional<pb::ChannelHeader> header;
  std::map<LogNumber, StoredLog> logs;
};

// Returns the latest stored state of each channel.
[[nodiscard]] std::map<ChannelId, StoredChannel> replay_wal(
    const std::vector<std::string>& wal_entries,
    const std::map<SegmentKey, std::uint64_t>& segment_sizes);

}  // namespace vmesh::log
