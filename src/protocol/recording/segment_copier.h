#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "recording/mesh_client.h"
#include "recording/playlist_parser.h"
#include "recording/recording.h"

namespace vmesh::recording {

// Copies the listed segments of one broadcast from the mesh to the destination, oldest first. It
// holds a segment's bytes only during one attempt: the mesh is the buffer.
class SegmentCopier {
 public:
  // `on_change` runs after each attempt.
  SegmentCopier(RecorderContext& context, MeshClient& mesh, std::string directory,
                std::function<void()> on_change)
      : context_(context),
        mesh_(mesh),
        directory_(std::move(directory)),
        on_change_(std::move(on_change)) {}

  // `name` is the rendition's in URLs.
  void add_segment(const std::string& name, ListedSegment listed);
  // Starts attempts until `limit` are running.
  void start_copies(std::size_t limit);
  // Forgets the segments that `recording` has.
  void remove_recorded(const Recording& recording);
  // Gives up the segments that the mesh has failed to supply for 30 s, and no longer lists.
  void remove_unavailable(const pb::Catalog::Broadcast& broadcast);
  void remove_waiting();

  [[nodiscard]] std::size_t count_running() const { return running_count_; }
  // Those that are neither recorded nor given up.
  [[nodiscard]] std::size_t count_segments() const { return copies_.size(); }
  [[nodiscard]] std::size_t count_copied() const { return copied_count_; }
  // Returns at most `limit` of the segments that await only their commit, oldest first.
  [[nodiscard]] std::vector<pb::RecordedSegment> list_copied(std::size_t limit) const;
  // Returns the first segment of `rendition` that is neither in `recorded` nor given up.
  [[nodiscard]] std::optional<Sequence> find_first_unresolved(
      const std::string& rendition, const std::vector<pb::RecordedSegment>& recorded) const;
  // True if a segment was given up since the last call.
  [[nodiscard]] bool take_loss() { return std::exchange(has_loss_, false); }

 private:
  struct Copy {
    enum class State : std::uint8_t { kWaiting, kRunning, kCopied };

    std::string name;
    ListedSegment listed;
    State state = State::kWaiting;
    MonotonicTime retry_time = kDistantPast;
    MonotonicTime first_failure_time = MonotonicTime::max();  // Of the mesh.
    MonotonicTime last_failure_time = kDistantPast;
  };
  using Copies = std::map<std::pair<Sequence, std::string>, Copy>;
  enum class Outcome : std::uint8_t { kCopied, kExpired, kMeshFailed, kDestinationFailed };

  void copy_next_file(Copies::iterator entry);
  void copy_file(Copies::iterator entry, ViewerRequest request, const std::string& path,
                 const std::function<void(std::size_t size)>& on_success);
  void finish_attempt(Copies::iterator entry, Outcome outcome);

  RecorderContext& context_;
  MeshClient& mesh_;
  std::string directory_;
  std::function<void()> on_change_;
  Copies copies_;
  std::set<std::string> initialization_paths_;  // Those in the destination.
  std::size_t running_count_ = 0;
  std::size_t copied_count_ = 0;
  MonotonicTime resume_time_ = kDistantPast;
  bool is_destination_failing_ = false;
  bool has_loss_ = false;
};

}  // namespace vmesh::recording
