#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "recording/channel_recorder.h"
#include "recording/destination_check.h"

namespace vmesh::recording {

inline constexpr Duration kRecorderTickInterval = 100ms;

// All logic of one recorder. Its only durable state is in the destination. Performs no I/O and
// reads no clock; equal seeds and inputs give equal effects. Not thread-safe.
class Recorder {
 public:
  // The host's channel lists have only the names that start with `channel_prefix`.
  Recorder(std::string channel_prefix, std::uint64_t seed)
      : channel_prefix_(std::move(channel_prefix)), context_(seed) {}
  Recorder(const Recorder&) = delete;
  Recorder& operator=(const Recorder&) = delete;

  // `now` never decreases. The host sends a Tick every kRecorderTickInterval. Throws Error if the
  // destination or the controllers refuse the recorder before they have accepted it once.
  [[nodiscard]] std::vector<RecorderEffect> handle(const RecorderInput& input, MonotonicTime now);

  [[nodiscard]] const RecorderStatistics& get_statistics() { return context_.get_statistics(); }
  [[nodiscard]] const std::map<std::string, ChannelRecorder>& get_channels() const {
    return channels_;
  }

 private:
  ChannelRecorder& ensure_channel(const std::string& name);
  void handle_tick();
  void handle_channel_list(const AdminResponse& response);
  void apply_channel_list(const std::string& json);

  std::string channel_prefix_;
  RecorderContext context_;
  DestinationCheck check_{context_};
  std::map<std::string, ChannelRecorder> channels_;
  std::set<std::string> changed_channels_;
  MonotonicTime list_time_ = kDistantPast;
  bool has_list_ = false;
  bool has_complete_list_ = false;
  std::size_t resumed_directory_count_ = 0;
};

}  // namespace vmesh::recording
