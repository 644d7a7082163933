#pragma once

#include <functional>
#include <string>

#include "recording/recorder_context.h"
#include "recording/recording.h"

namespace vmesh::recording {

inline constexpr int kPageSegmentCount = 128;

// Keeps a Recording equal to its head and pages in the destination. One operation runs at a time.
class ProgressStore {
 public:
  using Callback = std::function<void(bool has_succeeded)>;

  // `directory` is that of the recording, and ends with "/".
  ProgressStore(RecorderContext& context, const std::string& directory)
      : context_(context), directory_(directory + ".progress/") {}

  // While this is false, the recording may mix two revisions.
  [[nodiscard]] bool is_loaded() const { return is_loaded_; }
  // True once a user has moved or deleted the loaded recording. No operation may follow.
  [[nodiscard]] bool is_removed() const { return is_removed_; }
  [[nodiscard]] const Recording& get_recording() const { return recording_; }

  // Reads the head, and the pages that this process lacks.
  void load_progress(Callback callback);
  // Requires is_loaded(). `head` is the current one with changes, and at most kPageSegmentCount
  // further segments. If another recorder has written first, this loads that revision instead.
  void commit_head(pb::RecordingHead head, Callback callback);

 private:
  [[nodiscard]] std::string get_page_key(std::uint64_t index) const;
  // Returns false, and reports why, unless `response` has an intact `message`.
  [[nodiscard]] bool decode_object(const std::string& key, const StorageResponse& response,
                                   google::protobuf::MessageLite& message);
  void load_pages();
  void write_head();
  void finish_operation(bool has_succeeded);

  RecorderContext& context_;
  std::string directory_;
  Recording recording_;
  std::string version_;
  std::uint64_t page_count_ = 0;   // Those that `recording_` includes.
  std::uint64_t incarnation_ = 0;  // Of the last head, even if its pages are unreadable.
  bool is_loaded_ = false;
  bool is_removed_ = false;
  Callback callback_;            // Of the running operation.
  pb::RecordingHead next_head_;  // Likewise.
};

}  // namespace vmesh::recording
