#include "security/packet_cipher.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <algorithm>
#include <cstring>

#include "core/big_endian.h"

namespace vmesh::security {
namespace {

using Bytes = std::span<const std::uint8_t>;
using Tag = AesGcmEngine::Tag;

Bytes to_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

}  // namespace

bool ReplayWindow::is_new(std::uint64_t counter) const {
  return counter >= limit_ || (limit_ - counter <= kSize && !seen_[counter % kSize]);
}

void ReplayWindow::record_counter(std::uint64_t counter) {
  if (counter >= limit_ + kSize) {
    seen_.reset();
    limit_ = counter;
  }
  for (; limit_ <= counter; ++limit_) seen_[limit_ % kSize] = false;
  seen_[counter % kSize] = true;
}

// Uses the engine of `backend`, or OpenSSL if that has none.
class PacketCipher::Direction {
 public:
  Direction(const Secret& secret, bool is_encrypting, AesGcmBackend backend)
      : initialization_vector_(secret.initialization_vector),
        is_encrypting_(is_encrypting),
        engine_(create_aes_gcm_engine(backend)),
        context_(engine_ ? nullptr : EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
    if (engine_ ? !engine_->set_key(secret.key)
                : !context_ ||
                      EVP_CipherInit_ex2(context_.get(), EVP_aes_128_gcm(), secret.key.data(),
                                         nullptr, static_cast<int>(is_encrypting), nullptr) != 1) {
      throw Error("internal", "cannot set an AES-128-GCM key");
    }
  }

  // `header` ends with the counter. Computes `tag` when encrypting, and verifies it otherwise.
  bool transform_packet(Bytes header, Bytes input, char* output, Tag& tag) {
    AesGcmEngine::Nonce nonce = initialization_vector_;
    const auto nonce_end = std::span(nonce).last(kCounterSize);
    std::ranges::transform(nonce_end, header.last(kCounterSize), nonce_end.begin(),
                           std::bit_xor<std::uint8_t>());
    auto* bytes = reinterpret_cast<std::uint8_t*>(output);
    if (!engine_) return transform_with_openssl(nonce, header, input, bytes, tag);
    const Tag expected = tag;
    return engine_->transform_message(is_encrypting_, nonce, header, input, bytes, tag) &&
           (is_encrypting_ || CRYPTO_memcmp(tag.data(), expected.data(), tag.size()) == 0);
  }

 private:
  bool transform_with_openssl(const AesGcmEngine::Nonce& nonce, Bytes header, Bytes input,
                              std::uint8_t* output, Tag& tag) {
    EVP_CIPHER_CTX* context = context_.get();
    const auto transfer_tag = [&](int command) {
      return EVP_CIPHER_CTX_ctrl(context, command, sizeof tag, tag.data()) == 1;
    };
    int size = 0;
    const auto update = [&](std::uint8_t* target, Bytes source) {
      return EVP_CipherUpdate(context, target, &size, source.data(),
                              static_cast<int>(source.size())) == 1;
    };
    return EVP_CipherInit_ex2(context, nullptr, nullptr, nonce.data(), -1, nullptr) == 1 &&
           update(nullptr, header) && update(output, input) &&
           (is_encrypting_ || transfer_tag(EVP_CTRL_AEAD_SET_TAG)) &&
           EVP_CipherFinal_ex(context, output, &size) == 1 &&
           (!is_encrypting_ || transfer_tag(EVP_CTRL_AEAD_GET_TAG));
  }

  AesGcmEngine::Nonce initialization_vector_;
  bool is_encrypting_;
  std::unique_ptr<AesGcmEngine> engine_;
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_;
};

PacketCipher::PacketCipher(const Secret& send_secret, const Secret& receive_secret,
                           AesGcmBackend backend)
    : sender_(std::make_unique<Direction>(send_secret, true, backend)),
      receiver_(std::make_unique<Direction>(receive_secret, false, backend)) {}

PacketCipher::~PacketCipher() = default;

void PacketCipher::seal_packet(std::string_view plaintext, std::span<char> output) {
  const std::size_t header_size = output.size() - plaintext.size() - sizeof(Tag);
  char* ciphertext = output.data() + header_size;
  store_big_endian(ciphertext - kCounterSize, sealed_count_, kCounterSize);
  Tag tag{};
  if (sealed_count_ >= kMaxPacketCount ||
      !sender_->transform_packet(to_bytes({output.data(), header_size}), to_bytes(plaintext),
                                 ciphertext, tag)) {
    throw Error("internal", "cannot encrypt the packet with counter={}", sealed_count_);
  }
  ++sealed_count_;
  std::memcpy(ciphertext + plaintext.size(), tag.data(), tag.size());
}

std::optional<std::string_view> PacketCipher::open_packet(std::string_view packet,
                                                          std::size_t header_size,
                                                          std::span<char> buffer) {
  if (packet.size() < header_size + kOverhead) return std::nullopt;
  const std::size_t size = packet.size() - header_size - kOverhead;
  const std::uint64_t counter =
      ByteReader(packet.substr(header_size), "a packet").read_integer(kCounterSize);
  if (size > buffer.size() || !replay_window_.is_new(counter)) return std::nullopt;
  const Bytes bytes = to_bytes(packet);
  Tag tag{};
  std::ranges::copy(bytes.last(tag.size()), tag.begin());
  if (!receiver_->transform_packet(bytes.first(header_size + kCounterSize),
                                   bytes.subspan(header_size + kCounterSize, size), buffer.data(),
                                   tag)) {
    return std::nullopt;
  }
  replay_window_.record_counter(counter);
  return std::string_view(buffer.data(), size);
}

}  // namespace vmesh::security
