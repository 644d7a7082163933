#pragma once

// One interface to the libraries whose AES-128-GCM uses VAES, which that of OpenSSL 3.0 does not.
// See journal/https-delivery.md.

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

namespace vmesh::security {

enum class AesGcmBackend : std::uint8_t { kOpenSsl, kLibgcrypt, kIpsecMb };

// Processes one message at a time: start_message, any number of transform_bytes, finish_message.
// start_message discards an unfinished message. Methods return false if the library reports an
// error. Not thread-safe.
class AesGcmEngine {
 public:
  using Key = std::array<std::uint8_t, 16>;
  using Nonce = std::array<std::uint8_t, 12>;
  using Tag = std::array<std::uint8_t, 16>;

  virtual ~AesGcmEngine() = default;

  [[nodiscard]] virtual bool set_key(const Key& key) = 0;
  [[nodiscard]] virtual bool start_message(bool is_encrypting, const Nonce& nonce,
                                           std::span<const std::uint8_t> associated_data) = 0;
  // `output` has the size of `input`, and either equals it or does not overlap it.
  [[nodiscard]] virtual bool transform_bytes(std::span<const std::uint8_t> input,
                                             std::uint8_t* output) = 0;
  // Computes `tag`, also when decrypting.
  [[nodiscard]] virtual bool finish_message(Tag& tag) = 0;
  // The three steps in one call, which is faster for a short message.
  [[nodiscard]] virtual bool transform_message(bool is_encrypting, const Nonce& nonce,
                                               std::span<const std::uint8_t> associated_data,
                                               std::span<const std::uint8_t> input,
                                               std::uint8_t* output, Tag& tag) {
    return start_message(is_encrypting, nonce, associated_data) && transform_bytes(input, output) &&
           finish_message(tag);
  }
};

// Returns null for kOpenSsl, and if this build or host cannot use `backend`. Thread-safe.
[[nodiscard]] std::unique_ptr<AesGcmEngine> create_aes_gcm_engine(AesGcmBackend backend);

// Returns the fastest backend for this CPU.
[[nodiscard]] AesGcmBackend select_aes_gcm_backend();

}  // namespace vmesh::security
