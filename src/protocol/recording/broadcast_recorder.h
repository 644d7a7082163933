#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "recording/broadcast_index.h"
#include "recording/file_publisher.h"
#include "recording/progress_store.h"
#include "recording/segment_copier.h"

namespace vmesh::recording {

// Records one broadcast: it copies segments, commits them to the head, and publishes the playlists.
class BroadcastRecorder {
 public:
  // `on_change` runs after each response, and must lead to advance_recording.
  BroadcastRecorder(RecorderContext& context, MeshClient& mesh, BroadcastIndex& index,
                    std::string id, const std::function<void()>& on_change);
  BroadcastRecorder(const BroadcastRecorder&) = delete;
  BroadcastRecorder& operator=(const BroadcastRecorder&) = delete;

  // `broadcast` has no playlist if the catalog lacks it. Throws Error "bad_playlist".
  void handle_catalog(const pb::Catalog::Broadcast& broadcast);
  // Starts the work that is due, with at most `copy_limit` running copies. If `is_stopping`, the
  // channel is deleted or no longer recorded.
  void advance_recording(std::size_t copy_limit, bool is_stopping);

  // Returns the end of the segments of the rendition `name` that the catalogs have described.
  [[nodiscard]] Sequence get_known_sequence(const std::string& name) const;
  [[nodiscard]] const SegmentCopier& get_copier() const { return copier_; }
  // True if the recording is closed, and this object has no request or further work.
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  // True if a user has removed the recording's directory, and this object has no request. What it
  // knows of the destination is then void.
  [[nodiscard]] bool is_obsolete() const {
    return progress_.is_removed() && copier_.count_running() == 0;
  }

 private:
  [[nodiscard]] pb::RecordingState select_state(bool is_stopping, std::size_t added_count) const;
  [[nodiscard]] pb::RecordingHead create_next_head(bool is_stopping) const;
  [[nodiscard]] bool is_commit_due();
  [[nodiscard]] bool is_publication_due() const;
  [[nodiscard]] std::function<void(bool)> begin_operation();
  void publish_files();
  void finish_publication();
  void update_index(const pb::RecordingHead& head);

  RecorderContext& context_;
  BroadcastIndex& index_;
  std::string channel_;
  std::string id_;
  std::function<void()> on_change_;
  ProgressStore progress_;
  FilePublisher publisher_;
  SegmentCopier copier_;

  // By name, without their text. The segments of each range have been given to copier_.
  std::map<std::string, pb::Catalog::Playlist> playlists_;
  bool is_listed_ = true;      // By the last catalog.
  bool has_ended_ = false;     // And `playlists_` is complete.
  bool is_off_air_ = false;    // The catalogs have had no new segment for a while.
  bool may_differ_ = true;     // From the head.
  MonotonicTime growth_time_;  // Of the last catalog with a new segment.
  MonotonicTime commit_time_ = MonotonicTime::max();

  bool is_busy_ = false;  // With progress_ or publisher_.
  bool is_finished_ = false;
  MonotonicTime retry_time_ = kDistantPast;
  std::uint64_t published_revision_ = 0;
  std::size_t published_segment_count_ = 0;
  std::optional<pb::RecordingState> published_state_;
  bool has_unpublished_loss_ = false;
  std::set<std::tuple<std::string, Sequence, Sequence>> reported_gaps_;
};

}  // namespace vmesh::recording
