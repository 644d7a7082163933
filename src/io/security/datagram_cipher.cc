#include "security/datagram_cipher.h"

#include <openssl/err.h>

#include <stdexcept>

#include "core/little_endian.h"
#include "security/aes_gcm_provider.h"

namespace vmesh::security {
namespace {

constexpr std::size_t kNonceSize = 12;

const unsigned char* to_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

}  // namespace

DatagramCipher::DatagramCipher() : context_(EVP_CIPHER_CTX_new()) {
  const OpenSslPointer<EVP_CIPHER> cipher(
      EVP_CIPHER_fetch(get_accelerated_library().context, "AES-128-GCM", "provider=default"));
  if (!context_ || !cipher ||
      EVP_CipherInit_ex2(context_.get(), cipher.get(), nullptr, nullptr, 1, nullptr) != 1) {
    throw std::runtime_error("cannot initialize AES-128-GCM: " + take_openssl_error());
  }
}

std::string DatagramCipher::seal_payload(std::string_view key, std::uint64_t counter,
                                         std::string_view header, std::string_view payload) {
  std::string datagram;
  datagram.reserve(header.size() + payload.size() + kTagSize);
  datagram.append(header).append(payload).append(kTagSize, '\0');
  if (!transform_bytes(true, key, counter, header, std::span(datagram).subspan(header.size()))) {
    throw std::runtime_error("cannot encrypt a datagram: " + take_openssl_error());
  }
  return datagram;
}

std::optional<std::string> DatagramCipher::open_payload(std::string_view key, std::uint64_t counter,
                                                        std::string_view header,
                                                        std::string_view body) {
  std::string payload(body);
  if (body.size() < kTagSize || !transform_bytes(false, key, counter, header, payload)) {
    ERR_clear_error();
    return std::nullopt;
  }
  payload.resize(body.size() - kTagSize);
  return payload;
}

// Encrypts or decrypts `bytes` in place. Their last kTagSize are the tag.
bool DatagramCipher::transform_bytes(bool encrypts, std::string_view key, std::uint64_t counter,
                                     std::string_view header, std::span<char> bytes) {
  std::string nonce;
  append_little_endian(nonce, counter);
  nonce.resize(kNonceSize);
  EVP_CIPHER_CTX* context = context_.get();
  auto* text = reinterpret_cast<unsigned char*>(bytes.data());
  const auto text_size = static_cast<int>(bytes.size() - kTagSize);
  unsigned char* tag = text + text_size;
  int size = 0;
  return key.size() == kKeySize &&
         EVP_CipherInit_ex2(context, nullptr, to_bytes(key), to_bytes(nonce), encrypts ? 1 : 0,
                            nullptr) == 1 &&
         EVP_CipherUpdate(context, nullptr, &size, to_bytes(header),
                          static_cast<int>(header.size())) == 1 &&
         EVP_CipherUpdate(context, text, &size, text, text_size) == 1 &&
         (encrypts || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagSize, tag) == 1) &&
         EVP_CipherFinal_ex(context, tag, &size) == 1 &&
         (!encrypts || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagSize, tag) == 1);
}

bool ReplayWindow::try_accept(std::uint64_t counter) {
  if (counter > highest_counter_) {
    seen_ <<= counter - highest_counter_;
    highest_counter_ = counter;
  }
  const std::uint64_t index = highest_counter_ - counter;
  if (index >= kSize || seen_[index]) return false;
  seen_[index] = true;
  return true;
}

}  // namespace vmesh::security
