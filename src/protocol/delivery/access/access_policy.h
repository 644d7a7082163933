#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>

#include "delivery/access/public_key.h"
#include "delivery/access/session.h"
#include "runtime/revoked_viewers.h"

namespace vmesh::delivery {

// A PlaybackKeySet, with its keys parsed.
struct KeyRing {
  struct Key {
    std::string id;
    PublicKey public_key;
    std::string session_secret;
  };

  KeyRing() = default;
  // Takes the keys that `previous` has from there. Omits a key that cannot be parsed.
  KeyRing(const pb::PlaybackKeySet& key_set, const KeyRing& previous);

  std::map<std::uint64_t, Key> keys;  // By serial.
  std::set<std::uint64_t> deleted_serials;
};

// Who may watch a channel that is signed or suspended. Thread-safe: only the flag changes.
class AccessPolicy {
 public:
  // A later policy of this node has a higher `number`, which is not 0.
  AccessPolicy(std::uint64_t number, const pb::ChannelConfig& config,
               std::shared_ptr<const KeyRing> key_ring, RevokedViewers revoked_viewers);

  [[nodiscard]] std::uint64_t get_number() const { return number_; }
  [[nodiscard]] const std::string& get_channel() const { return channel_; }
  // True if `config` has the same policy.
  [[nodiscard]] bool matches_config(const pb::ChannelConfig& config) const;

  // False once the node has heard of a change, or has stopped following the channel's changes.
  [[nodiscard]] bool is_current() const { return is_current_; }
  void mark_outdated() { is_current_ = false; }

  // Each throws AccessError.
  void check_suspension() const;
  [[nodiscard]] Session verify_token(std::string_view token, std::int64_t unix_time_s) const;
  void check_session(const Session& session) const;

 private:
  void check_revocation(ViewerDigest digest) const;

  std::uint64_t number_;
  std::string channel_;
  ChannelId creation_id_;
  std::uint64_t policy_version_;
  bool is_suspended_;
  std::shared_ptr<const KeyRing> key_ring_;
  RevokedViewers revoked_viewers_;
  std::atomic<bool> is_current_ = true;
};

using AccessPolicyPointer = std::shared_ptr<const AccessPolicy>;

}  // namespace vmesh::delivery
