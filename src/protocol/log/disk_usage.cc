#include "log/disk_usage.h"

#include <algorithm>

#include "core/channel.h"

namespace vmesh::log {
namespace {

// Of output in the write-ahead log. Each of its two files can span kSnapshotDelay, and holds the
// frames as well.
constexpr std::int64_t kWalSeconds = 2 * 2 * (kSnapshotDelay / 1s);
// A segment is written before the oldest one expires, and its records stay a moment longer.
constexpr Duration kSegmentPhase = 2s;
constexpr double kFullWindowFraction = 0.8;     // Allows for a bitrate that varies.
constexpr std::int64_t kMaxSegmentSeconds = 6;  // Three times the usual size.

// A playlist's window, and the records that are not archived yet.
constexpr Duration kUnretainedDuration = 12s + 2 * kOutputCopyCount * kSegmentPhase;

struct WindowSize {
  double byte_count = 0;
  Duration duration{};
};

WindowSize measure_window(const pb::LiveEdge& live_edge) {
  WindowSize size;
  for (const pb::SegmentInfo& info : live_edge.window()) {
    size.byte_count += static_cast<double>(info.size());
    size.duration += std::chrono::microseconds(info.duration_us());
  }
  return size;
}

}  // namespace

std::int64_t estimate_demand_bytes(const pb::ChannelConfig& config, LogNumber number,
                                   const pb::LiveEdge& live_edge) {
  const auto [window_bytes, window_duration] = measure_window(live_edge);
  const double rate = window_duration == Duration::zero()
                          ? static_cast<double>(get_rendition(config, number).bitrate_bps()) / 8
                          : window_bytes / to_seconds(window_duration);
  const Duration duration = get_retention(config) + kRetentionMargin + kSegmentPhase +
                            kUnretainedDuration + std::chrono::seconds(kWalSeconds);
  return static_cast<std::int64_t>(rate * to_seconds(duration) / kFullWindowFraction);
}

DiskUsage measure_disk_usage(const ReplicaLogs& logs, const pb::ChannelConfig& config,
                             std::uint64_t wal_bytes, bool is_member) {
  const RecordLog& frames = logs[kFrameLog]->get_records();
  const pb::FrameState& state = frames.get_state(frames.get_tail().index).frames();
  DiskUsage usage{.stored_bytes = static_cast<std::int64_t>(wal_bytes)};
  usage.is_archive = config.membership().replicas().empty();
  std::uint64_t pending_bytes = kOutputCopyCount * frames.get_byte_count();
  std::uint64_t archived_bytes = 0;
  double retained_bytes = 0;
  for (LogNumber number = kSourceLog; number < logs.size(); ++number) {
    const RenditionStore& store = logs[number]->get_store();
    const SegmentArchive& archive = store.get_archive();
    archived_bytes += archive.get_byte_count();
    usage.stored_bytes += static_cast<std::int64_t>(archive.get_synced_byte_count());

    const RecordLog& records = logs[number]->get_records();
    const pb::Checkpoint& checkpoint = records.get_state(records.get_tail().index).checkpoint();
    pending_bytes += records.get_byte_count();
    if (checkpoint.paused() || !is_member) continue;
    const std::uint64_t ladder_rate = get_rendition(config, number).bitrate_bps() / 8;
    const std::uint64_t frame_count =
        frames.get_tail().index - std::clamp<std::uint64_t>(checkpoint.input_index(),
                                                            frames.get_base_index(),
                                                            frames.get_tail().index);
    pending_bytes += kOutputCopyCount * frame_count * ladder_rate / std::max(state.fps(), 1U);
    usage.ladder_bytes_per_second += static_cast<std::int64_t>(ladder_rate);

    const auto [window_bytes, window_duration] = measure_window(store.get_live_edge());
    if (!state.open() || window_duration == Duration::zero()) continue;
    const double rate = window_bytes / to_seconds(window_duration);
    usage.bytes_per_second += static_cast<std::int64_t>(rate);
    retained_bytes +=
        window_bytes + rate * to_seconds(get_retention(config) + kRetentionMargin + kSegmentPhase);
  }
  // The frames show a rise of the bitrate before any window does.
  std::uint64_t segment_bytes = 0;
  for (LogIndex index = frames.get_base_index(); index <= frames.get_tail().index; ++index) {
    segment_bytes = std::max(segment_bytes, frames.get_state(index).frames().segment_byte_count());
  }
  usage.is_window_full =
      static_cast<double>(archived_bytes) >= kFullWindowFraction * retained_bytes &&
      static_cast<std::int64_t>(segment_bytes) <= kMaxSegmentSeconds * usage.bytes_per_second;
  usage.used_bytes = static_cast<std::int64_t>(archived_bytes + pending_bytes + wal_bytes);
  const std::uint64_t max_wal_bytes =
      std::max<std::uint64_t>(wal_bytes, usage.bytes_per_second * kWalSeconds);
  usage.demand_bytes =
      std::max(usage.used_bytes, static_cast<std::int64_t>(retained_bytes) +
                                     static_cast<std::int64_t>(pending_bytes + max_wal_bytes));
  return usage;
}

}  // namespace vmesh::log
