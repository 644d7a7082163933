#pragma once

#include <openssl/ssl.h>

#include <cstdint>

namespace vmesh::security {

// RFC 8446, section 5.5, permits about 2^38.5 bytes under one AES-GCM key.
inline constexpr std::uint64_t kDefaultKeyUsageLimit = std::uint64_t{1} << 32;

// Replaces the traffic keys of one TLS session each time that its records, of both directions, have
// reached `usage_limit` bytes. OpenSSL never does that by itself.
class KeyUpdater {
 public:
  explicit KeyUpdater(std::uint64_t usage_limit) : usage_limit_(usage_limit) {}

  // Call it before a write. That write then sends a KeyUpdate, which also requests the peer's.
  // Does nothing in TLS 1.2, which has no such message, so is_due() stays true.
  void update_keys_if_due(SSL* session);
  [[nodiscard]] bool is_due(const SSL* session) const;

 private:
  std::uint64_t usage_limit_;
  std::uint64_t updated_byte_count_ = 0;  // The session's total at the last update.
};

}  // namespace vmesh::security
