#pragma once

#include <string>

#include "proto/control.pb.h"

namespace vmesh::control {

// Returns the hash of the key at creation, which identifies the channel across recoveries.
[[nodiscard]] const std::string& get_first_key_hash(const pb::ChannelRecord& record);

// The stream key that a creation or a rotation issues. With an idempotency key it is derived from
// the request and a random salt. The channel keeps the salt, so a repeated request derives the same
// key.
class KeyRequest {
 public:
  KeyRequest() = default;
  // `secret` is new and random. `body` is empty, or has passed a check of channel_request.h.
  // Throws Error("bad_request").
  KeyRequest(std::string secret, const std::string& body);

  // Takes the key of `stored`, and returns true, if another attempt of this request issued it.
  bool adopt_key(const pb::ChannelRecord* stored);
  void set_key(pb::ChannelRecord& record) const;
  [[nodiscard]] bool is_key_of(const pb::ChannelRecord& record) const;
  [[nodiscard]] const std::string& get_key() const { return key_; }

 private:
  [[nodiscard]] std::string derive_stream_key(const std::string& salt) const;

  std::string canonical_body_;  // Empty without an idempotency key, and so is `salt_`.
  std::string salt_;
  std::string key_;
};

}  // namespace vmesh::control
