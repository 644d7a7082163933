#include "log/wal_replay.h"

#include <utility>

namespace vmesh::log {
namespace {

void replay_record(StoredLog& log, pb::Record&& record) {
  // A repeated record was rewritten into a newer file. Another epoch means a truncation.
  const auto existing = log.records.find(record.index());
  if (existing != log.records.end() && existing->second.epoch() != record.epoch()) {
    log.records.erase(existing, log.records.end());
  }
  const LogIndex index = record.index();
  log.records.try_emplace(index, std::move(record));
}

}  // namespace

std::map<ChannelId, StoredChannel> replay_wal(
    const std::vector<std::string>& wal_entries,
    const std::map<SegmentKey, std::uint64_t>& segment_sizes) {
  std::map<ChannelId, StoredChannel> channels;
  for (const std::string& bytes : wal_entries) {
    pb::WalEntry entry;
    if (!entry.ParseFromString(bytes)) continue;
    if (entry.has_channel_header()) {
      channels[entry.channel_id()].header = entry.channel_header();
    } else if (entry.has_log_header()) {
      StoredLog& log = channels[entry.channel_id()].logs[entry.log_number()];
      log.header = entry.log_header();
      log.records.erase(log.records.begin(),
                        log.records.upper_bound(log.header->base().summary().index()));
    } else if (entry.has_record()) {
      replay_record(channels[entry.channel_id()].logs[entry.log_number()],
                    std::move(*entry.mutable_record()));
    } else if (entry.has_channel_dropped()) {
      channels.erase(entry.channel_id());
    }
  }
  for (const auto& [key, size] : segment_sizes) {
    channels[key.log_id.channel_id].logs[key.log_id.number].segment_sizes[key.sequence] = size;
  }
  return channels;
}

}  // namespace vmesh::log
