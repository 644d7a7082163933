#pragma once

#include <cstdint>
#include <functional>
#include <string>

namespace vmesh {

enum class Resolution : std::uint8_t {
  kFound,        // The directory now has the channel, initialized.
  kUnknown,      // A controller confirmed, after the call, that the channel does not exist.
  kUnavailable,  // No controller answered in time. The client may retry.
};

// Looks up a channel name that may be missing from the node's directory.
class ChannelFinder {
 public:
  virtual ~ChannelFinder() = default;

  // Calls `callback` exactly once: before returning if the directory has the channel, and
  // otherwise within 1 s.
  virtual void resolve_channel(const std::string& name,
                               std::function<void(Resolution)> callback) = 0;
};

class ChannelResolver : public ChannelFinder {
 public:
  // Like resolve_channel, but waits for a controller's answer even if the directory has the
  // channel. With kFound, the directory's entry is at least as new as the store's at the call.
  virtual void confirm_channel(const std::string& name,
                               std::function<void(Resolution)> callback) = 0;
};

}  // namespace vmesh
