#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "security/aes_gcm_engine.h"

namespace vmesh::security {

// Remembers which of the latest kSize counters have been seen.
class ReplayWindow {
 public:
  static constexpr std::uint64_t kSize = 8192;

  // False for a counter that has been recorded, or that is too old to tell.
  [[nodiscard]] bool is_new(std::uint64_t counter) const;
  // Requires is_new(counter).
  void record_counter(std::uint64_t counter);

 private:
  std::uint64_t limit_ = 0;  // One above the highest recorded counter.
  std::bitset<kSize> seen_;  // By counter % kSize.
};

// Protects the packets of one association with AES-128-GCM. Each direction has its own key and
// initialization vector, and a nonce is that vector XOR the packet's counter, as in TLS 1.3. A
// sealed packet is a header, the counter, the ciphertext and the tag. Performs no I/O. Not
// thread-safe.
class PacketCipher {
 public:
  static constexpr std::size_t kCounterSize = 4;
  static constexpr std::size_t kOverhead = kCounterSize + sizeof(AesGcmEngine::Tag);
  static constexpr std::uint64_t kMaxPacketCount = std::uint64_t{1} << (8 * kCounterSize);

  struct Secret {
    AesGcmEngine::Key key{};
    AesGcmEngine::Nonce initialization_vector{};
  };

  // No other cipher may ever send with `send_secret`. Throws Error("internal").
  PacketCipher(const Secret& send_secret, const Secret& receive_secret,
               AesGcmBackend backend = select_aes_gcm_backend());
  ~PacketCipher();

  // `output` starts with the header, which is authenticated, and has plaintext.size() + kOverhead
  // further bytes. Throws Error("internal") after kMaxPacketCount packets.
  void seal_packet(std::string_view plaintext, std::span<char> output);
  // Returns the plaintext in `buffer`. Returns nothing if `packet` is forged, is replayed, or does
  // not fit.
  [[nodiscard]] std::optional<std::string_view> open_packet(std::string_view packet,
                                                            std::size_t header_size,
                                                            std::span<char> buffer);

  [[nodiscard]] std::uint64_t get_sealed_count() const { return sealed_count_; }

 private:
  class Direction;

  std::unique_ptr<Direction> sender_;
  std::unique_ptr<Direction> receiver_;
  std::uint64_t sealed_count_ = 0;
  ReplayWindow replay_window_;
};

}  // namespace vmesh::security
