#include "log/frame_trimming.h"

#include <algorithm>

#include "core/channel.h"
#include "core/defects.h"
#include "core/ingest_protocol.h"
#include "log/frame_reader.h"

namespace vmesh::log {
namespace {

constexpr Duration kSegmentDuration = std::chrono::seconds(ingest::kSegmentSeconds);
// Above this, only the source rendition keeps frames from being trimmed.
constexpr std::size_t kMaxBackfillFrameBytes = 64 << 20;

}  // namespace

void trim_frames(const ReplicaLogs& logs, const std::map<LogNumber, PrimarySupervisor>& supervisors,
                 Duration max_lag) {
  RecordLog& frames = logs[kFrameLog]->get_records();
  // A deposed primary can encode a second version only from frames that its successor has consumed.
  if (has_defect("zombie_primary") && frames.get_byte_count() <= kMaxBackfillFrameBytes) return;
  const Sequence live_sequence =
      frames.get_state(frames.get_commit_index()).frames().next_sequence();
  LogIndex trim_index = frames.get_commit_index();
  for (LogNumber number = kSourceLog; number < logs.size(); ++number) {
    const RecordLog& records = logs[number]->get_records();
    const pb::Checkpoint& checkpoint = records.get_state(records.get_commit_index()).checkpoint();
    const bool abandoned =
        frames.get_byte_count() > kMaxBackfillFrameBytes ||
        (checkpoint.next_sequence() + max_lag / kSegmentDuration < live_sequence &&
         supervisors.at(number).get_stall_duration() > max_lag);
    if (number == kSourceLog || !abandoned) {
      trim_index = std::min<LogIndex>(trim_index, get_resume_index(checkpoint) - 1);
    } else if (trim_index > 0) {
      // The rendition's next generation starts within kSessionTailSeconds of the commit index.
      const LogIndex commit_index = frames.get_commit_index();
      const std::uint64_t tail_count =
          frames.get_byte_count() > kMaxBackfillFrameBytes
              ? 0
              : kSessionTailSeconds * frames.get_state(commit_index).frames().fps();
      trim_index = std::min<LogIndex>(
          trim_index, commit_index - std::min<std::uint64_t>(commit_index, tail_count + 1));
    }
  }
  if (trim_index > frames.get_base_index()) frames.trim(trim_index, {});
}

}  // namespace vmesh::log
