#pragma once

#include <map>
#include <optional>
#include <string>

#include "recording/broadcast_recorder.h"

namespace vmesh::recording {

// Polls one channel's catalog, and runs a BroadcastRecorder for each unfinished recording.
class ChannelRecorder {
 public:
  // Without set_access, it only closes the channel's unfinished recordings. `on_change` runs after
  // a response, and must lead to advance_recordings.
  ChannelRecorder(RecorderContext& context, const std::string& channel,
                  std::function<void()> on_change)
      : context_(context),
        on_change_(std::move(on_change)),
        mesh_(context, channel),
        index_(context, channel) {}
  ChannelRecorder(const ChannelRecorder&) = delete;
  ChannelRecorder& operator=(const ChannelRecorder&) = delete;

  void set_access(ChannelAccess access);
  // The channel is deleted, or no longer recorded.
  void stop_recording() { is_stopping_ = true; }
  void advance_recordings();

  // True if it has stopped, and has no request or further work.
  [[nodiscard]] bool is_finished() const;
  [[nodiscard]] std::size_t count_pending_segments() const;
  // Returns the time since the last catalog, or since the start.
  [[nodiscard]] Duration get_catalog_age() const { return context_.get_time() - catalog_time_; }

 private:
  BroadcastRecorder& ensure_broadcast(const std::string& id);
  void replace_obsolete_broadcasts();
  [[nodiscard]] std::string format_known_sequences() const;
  void poll_catalog();
  void handle_catalog(const std::string& json);

  RecorderContext& context_;
  std::function<void()> on_change_;
  MeshClient mesh_;
  BroadcastIndex index_;
  // By the length of the id and then the id, which puts the oldest first.
  std::map<std::pair<std::size_t, std::string>, BroadcastRecorder> broadcasts_;
  pb::Catalog catalog_;  // The last one.
  bool has_resumed_ = false;
  bool is_stopping_ = true;
  bool is_polling_ = false;
  MonotonicTime poll_time_ = kDistantPast;
  MonotonicTime catalog_time_ = context_.get_time();
  MonotonicTime growth_time_ = context_.get_time();  // Of the last catalog with a new segment.
};

}  // namespace vmesh::recording
