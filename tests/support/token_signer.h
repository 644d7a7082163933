#pragma once

#include <openssl/ec.h>
#include <openssl/pem.h>
#include <openssl/rsa.h>

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

namespace vmesh {

inline std::string encode_base64url(std::string_view data) {
  std::string text(4 * ((data.size() + 2) / 3) + 1, '\0');
  text.resize(static_cast<std::size_t>(EVP_EncodeBlock(
      reinterpret_cast<unsigned char*>(text.data()),
      reinterpret_cast<const unsigned char*>(data.data()), static_cast<int>(data.size()))));
  std::erase(text, '=');
  std::ranges::replace(text, '+', '-');
  std::ranges::replace(text, '/', '_');
  return text;
}

// Signs JWTs as a service's backend does, without the library that verifies them.
class TokenSigner {
 public:
  // Takes ownership of `key`. The default is a new P-256 key.
  explicit TokenSigner(EVP_PKEY* key = EVP_EC_gen("P-256")) : key_(key, EVP_PKEY_free) {}

  [[nodiscard]] std::string format_public_key() const {
    const std::unique_ptr<BIO, decltype(&BIO_free)> output(BIO_new(BIO_s_mem()), BIO_free);
    PEM_write_bio_PUBKEY(output.get(), key_.get());
    std::string pem(BIO_ctrl_pending(output.get()), '\0');
    BIO_read(output.get(), pem.data(), static_cast<int>(pem.size()));
    return pem;
  }

  [[nodiscard]] std::string sign_token(const nlohmann::json& header,
                                       const nlohmann::json& payload) const {
    const std::string input =
        encode_base64url(header.dump()) + '.' + encode_base64url(payload.dump());
    const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(),
                                                                          EVP_MD_CTX_free);
    auto size = static_cast<std::size_t>(EVP_PKEY_get_size(key_.get()));
    std::string signature(size, '\0');
    EVP_DigestSignInit(context.get(), nullptr, EVP_sha256(), nullptr, key_.get());
    EVP_DigestSign(context.get(), reinterpret_cast<unsigned char*>(signature.data()), &size,
                   reinterpret_cast<const unsigned char*>(input.data()), input.size());
    signature.resize(size);
    return input + '.' +
           encode_base64url(EVP_PKEY_is_a(key_.get(), "EC") == 1 ? convert_der(signature)
                                                                 : signature);
  }

 private:
  static std::string convert_der(const std::string& der) {
    constexpr int kNumberSize = 32;
    const auto* data = reinterpret_cast<const unsigned char*>(der.data());
    const std::unique_ptr<ECDSA_SIG, decltype(&ECDSA_SIG_free)> signature(
        d2i_ECDSA_SIG(nullptr, &data, static_cast<long>(der.size())), ECDSA_SIG_free);
    std::string numbers(std::size_t{2} * kNumberSize, '\0');
    auto* output = reinterpret_cast<unsigned char*>(numbers.data());
    BN_bn2binpad(ECDSA_SIG_get0_r(signature.get()), output, kNumberSize);
    BN_bn2binpad(ECDSA_SIG_get0_s(signature.get()), output + kNumberSize, kNumberSize);
    return numbers;
  }

  std::shared_ptr<EVP_PKEY> key_;
};

}  // namespace vmesh
