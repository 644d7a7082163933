#pragma once

#include <optional>
#include <string>
#include <vector>

#include "recording/recorder_context.h"

namespace vmesh::recording {

// Proves that the destination honors the conditions of writes, and then lists its directories. A
// store that ignored them would let one recorder undo another's work.
class DestinationCheck {
 public:
  explicit DestinationCheck(RecorderContext& context) : context_(context) {}

  // Starts the next request, if it is due. Its response throws Error "bad_destination", unless
  // waiting can help.
  void advance_check();
  // Empty until the check has passed.
  [[nodiscard]] const std::optional<std::vector<std::string>>& get_directories() const {
    return directories_;
  }

 private:
  enum class Step : std::uint8_t { kCreate, kCreateAgain, kReplaceOtherVersion, kList };

  void handle_response(const StorageResponse& response);

  RecorderContext& context_;
  Step step_ = Step::kCreate;
  MonotonicTime request_time_ = kDistantPast;
  std::optional<std::vector<std::string>> directories_;
};

}  // namespace vmesh::recording
