#pragma once

// AES-128-GCM for datagrams, which may be lost or reordered. No class here is thread-safe.

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "security/openssl.h"

namespace vmesh::security {

class DatagramCipher {
 public:
  static constexpr std::size_t kKeySize = 16;
  static constexpr std::size_t kTagSize = 16;

  DatagramCipher();

  // Returns `header`, the ciphertext, and a tag that covers both. `key` has kKeySize bytes.
  // `counter` is the nonce, and must never repeat under one key.
  [[nodiscard]] std::string seal_payload(std::string_view key, std::uint64_t counter,
                                         std::string_view header, std::string_view payload);

  // `body` is the ciphertext and the tag. Returns nothing unless the tag is valid.
  [[nodiscard]] std::optional<std::string> open_payload(std::string_view key, std::uint64_t counter,
                                                        std::string_view header,
                                                        std::string_view body);

 private:
  bool transform_bytes(bool encrypts, std::string_view key, std::uint64_t counter,
                       std::string_view header, std::span<char> bytes);

  OpenSslPointer<EVP_CIPHER_CTX> context_;
};

// Accepts each counter once, and none that is kSize or more below the highest.
class ReplayWindow {
 public:
  static constexpr std::size_t kSize = 1024;

  // Refuses `last_counter` and all below it.
  explicit ReplayWindow(std::uint64_t last_counter = 0) : highest_counter_(last_counter) {
    seen_.set();
  }

  [[nodiscard]] bool try_accept(std::uint64_t counter);

 private:
  std::uint64_t highest_counter_;
  std::bitset<kSize> seen_;  // Bit i is for highest_counter_ - i.
};

}  // namespace vmesh::security
