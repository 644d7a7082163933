#include "recording/segment_copier.h"

#include <algorithm>

#include "delivery/serving/responses.h"
#include "recording/recording_files.h"

namespace vmesh::recording {
namespace {

constexpr Duration kUnlistedTimeout = 30s;
constexpr Duration kMeshFailurePause = 200ms;
// Above the longest retention of nine renditions. It matters only if no attempt ever ends.
constexpr std::size_t kMaxSegmentCount = 500'000;

}  // namespace

void SegmentCopier::add_segment(const std::string& name, ListedSegment listed) {
  if (copies_.size() >= kMaxSegmentCount &&
      copies_.begin()->second.state == Copy::State::kWaiting) {
    copies_.erase(copies_.begin());
    has_loss_ = true;
  }
  Copies::key_type key(listed.segment.sequence(), listed.segment.rendition());
  copies_.try_emplace(std::move(key), Copy{name, std::move(listed)});
}

void SegmentCopier::start_copies(std::size_t limit) {
  const MonotonicTime now = context_.get_time();
  if (now < resume_time_) return;
  if (is_destination_failing_) limit = std::min<std::size_t>(limit, 1);
  for (auto entry = copies_.begin(); entry != copies_.end() && running_count_ < limit; ++entry) {
    Copy& copy = entry->second;
    if (copy.state != Copy::State::kWaiting || now < copy.retry_time) continue;
    copy.state = Copy::State::kRunning;
    ++running_count_;
    copy_next_file(entry);
  }
}

void SegmentCopier::copy_next_file(Copies::iterator entry) {
  const Copy& copy = entry->second;
  const pb::RecordedSegment& segment = copy.listed.segment;
  const bool is_mp4 = segment.initialization_id() != 0;
  if (const std::string path = format_initialization_path(segment);
      is_mp4 && !initialization_paths_.contains(path)) {
    return copy_file(entry,
                     {.kind = ViewerRequest::Kind::kInitialization,
                      .rendition = copy.name,
                      .query = copy.listed.initialization_name},
                     path, [=, this](std::size_t) {
                       initialization_paths_.insert(path);
                       copy_next_file(entry);
                     });
  }
  copy_file(entry,
            {.kind = ViewerRequest::Kind::kSegment,
             .rendition = copy.name,
             .sequence = segment.sequence(),
             .fragmented_mp4 = is_mp4},
            format_segment_path(segment), [=, this](std::size_t size) {
              ++context_.get_statistics().segment_count;
              context_.get_statistics().byte_count += size;
              finish_attempt(entry, Outcome::kCopied);
            });
}

// A URL has one body, so an object that exists has these bytes.
void SegmentCopier::copy_file(Copies::iterator entry, ViewerRequest request,
                              const std::string& path,
                              const std::function<void(std::size_t size)>& on_success) {
  mesh_.send_request(std::move(request), [=, this](const ViewerResponse& response) {
    if (response.status == delivery::kStatusGone) {
      // A recorder may have ended between the copy and its commit.
      return context_.read_object(directory_ + path, [=, this](const StorageResponse& result) {
        if (result.status == StorageResponse::Status::kOk) return on_success(0);
        finish_attempt(entry,
                       result.has_failed() ? Outcome::kDestinationFailed : Outcome::kExpired);
      });
    }
    if (response.status != delivery::kStatusOk) return finish_attempt(entry, Outcome::kMeshFailed);
    context_.write_object(directory_ + path, response.body, {},
                          [=, this, size = response.body->size()](const StorageResponse& result) {
                            if (!result.has_failed()) return on_success(size);
                            finish_attempt(entry, Outcome::kDestinationFailed);
                          });
  });
}

void SegmentCopier::finish_attempt(Copies::iterator entry, Outcome outcome) {
  --running_count_;
  Copy& copy = entry->second;
  copy.state = Copy::State::kWaiting;
  is_destination_failing_ = outcome == Outcome::kDestinationFailed;
  switch (outcome) {
    case Outcome::kCopied:
      copy.state = Copy::State::kCopied;
      ++copied_count_;
      break;
    case Outcome::kExpired:
      copies_.erase(entry);
      has_loss_ = true;
      break;
    case Outcome::kMeshFailed:
      copy.last_failure_time = context_.get_time();
      copy.first_failure_time = std::min(copy.first_failure_time, copy.last_failure_time);
      copy.retry_time = context_.draw_retry_time();
      resume_time_ = context_.draw_retry_time(kMeshFailurePause);
      break;
    case Outcome::kDestinationFailed:
      resume_time_ = context_.draw_retry_time();
      copy.retry_time = resume_time_ + 1s;  // One object's failure must not stop the others.
      break;
  }
  on_change_();
}

void SegmentCopier::remove_recorded(const Recording& recording) {
  std::erase_if(copies_, [&](const auto& entry) {
    const Copy& copy = entry.second;
    if (copy.state == Copy::State::kRunning || !recording.has_segment(copy.listed.segment)) {
      return false;
    }
    if (copy.state == Copy::State::kCopied) --copied_count_;
    return true;
  });
}

void SegmentCopier::remove_unavailable(const pb::Catalog::Broadcast& broadcast) {
  has_loss_ |= 0 != std::erase_if(copies_, [&](const auto& entry) {
                 const Copy& copy = entry.second;
                 if (copy.state != Copy::State::kWaiting ||
                     copy.last_failure_time - kUnlistedTimeout < copy.first_failure_time) {
                   return false;
                 }
                 return std::ranges::none_of(broadcast.playlists(), [&](const auto& playlist) {
                   return playlist.name() == copy.name &&
                          playlist.retention_floor() <= entry.first.first &&
                          entry.first.first < playlist.range().end();
                 });
               });
}

void SegmentCopier::remove_waiting() {
  has_loss_ |= 0 != std::erase_if(copies_, [](const auto& entry) {
                 return entry.second.state == Copy::State::kWaiting;
               });
}

std::vector<pb::RecordedSegment> SegmentCopier::list_copied(std::size_t limit) const {
  std::vector<pb::RecordedSegment> segments;
  for (const auto& [key, copy] : copies_) {
    if (segments.size() == std::min(limit, copied_count_)) break;
    if (copy.state == Copy::State::kCopied) segments.push_back(copy.listed.segment);
  }
  return segments;
}

std::optional<Sequence> SegmentCopier::find_first_unresolved(
    const std::string& rendition, const std::vector<pb::RecordedSegment>& recorded) const {
  for (const auto& entry : copies_) {
    const Copies::key_type& key = entry.first;
    if (key.second == rendition && std::ranges::none_of(recorded, [&](const auto& segment) {
          return segment.sequence() == key.first && segment.rendition() == rendition;
        })) {
      return key.first;
    }
  }
  return std::nullopt;
}

}  // namespace vmesh::recording
