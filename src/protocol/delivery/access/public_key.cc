#include "delivery/access/public_key.h"

#include <cjose/cjose.h>
#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include <array>
#include <cstdint>
#include <vector>

#include "core/error.h"

namespace vmesh::delivery {
namespace {

constexpr std::size_t kMaxPemSize = 4096;
constexpr int kMinRsaBitCount = 2048;
// With the exponent's size, this bounds the cost of one verification.
constexpr int kMaxRsaBitCount = 4096;
constexpr std::size_t kMaxExponentSize = 4;
constexpr int kCoordinateSize = 32;

using Bio = std::unique_ptr<BIO, decltype(&BIO_free)>;

// Returns a big-endian number, padded to `min_size`.
std::vector<std::uint8_t> get_parameter(const EVP_PKEY* key, const char* name, int min_size = 0) {
  BIGNUM* number = nullptr;
  if (EVP_PKEY_get_bn_param(key, name, &number) != 1) return {};
  const int size = std::max(BN_num_bytes(number), min_size);
  std::vector<std::uint8_t> bytes(static_cast<std::size_t>(size));
  BN_bn2binpad(number, bytes.data(), size);
  BN_free(number);
  return bytes;
}

cjose_jwk_t* create_ec_key(const EVP_PKEY* key) {
  std::array<char, 64> curve{};
  EVP_PKEY_get_group_name(key, curve.data(), curve.size(), nullptr);
  if (std::string_view(curve.data()) != SN_X9_62_prime256v1) {
    throw Error("bad_key", "public_key_pem has curve={}, expected P-256", curve.data());
  }
  auto x = get_parameter(key, OSSL_PKEY_PARAM_EC_PUB_X, kCoordinateSize);
  auto y = get_parameter(key, OSSL_PKEY_PARAM_EC_PUB_Y, kCoordinateSize);
  const cjose_jwk_ec_keyspec specification{
      .crv = CJOSE_JWK_EC_P_256, .x = x.data(), .xlen = x.size(), .y = y.data(), .ylen = y.size()};
  return cjose_jwk_create_EC_spec(&specification, nullptr);
}

cjose_jwk_t* create_rsa_key(const EVP_PKEY* key) {
  const int bit_count = EVP_PKEY_get_bits(key);
  if (bit_count < kMinRsaBitCount || bit_count > kMaxRsaBitCount) {
    throw Error("bad_key", "public_key_pem is an RSA key of {} bits, expected {} to {}", bit_count,
                kMinRsaBitCount, kMaxRsaBitCount);
  }
  auto exponent = get_parameter(key, OSSL_PKEY_PARAM_RSA_E);
  auto modulus = get_parameter(key, OSSL_PKEY_PARAM_RSA_N);
  // With the exponent 1, anybody could sign.
  if (exponent.empty() || exponent.size() > kMaxExponentSize || exponent.back() % 2 == 0 ||
      exponent == std::vector<std::uint8_t>{1}) {
    throw Error("bad_key", "public_key_pem needs an odd RSA exponent from 3 to 2^32");
  }
  const cjose_jwk_rsa_keyspec specification{
      .e = exponent.data(), .elen = exponent.size(), .n = modulus.data(), .nlen = modulus.size()};
  return cjose_jwk_create_RSA_spec(&specification, nullptr);
}

std::string format_pem(const EVP_PKEY* key) {
  const Bio output(BIO_new(BIO_s_mem()), BIO_free);
  PEM_write_bio_PUBKEY(output.get(), key);
  std::string pem(BIO_ctrl_pending(output.get()), '\0');
  BIO_read(output.get(), pem.data(), static_cast<int>(pem.size()));
  return pem;
}

// TLS sessions read the thread's queue of OpenSSL errors, and must not find these.
struct ErrorQueueCleaner {
  ~ErrorQueueCleaner() { ERR_clear_error(); }
};

}  // namespace

PublicKey::PublicKey(std::string_view pem) {
  const ErrorQueueCleaner cleaner;
  if (pem.find("PRIVATE KEY") != std::string_view::npos) {
    throw Error("bad_key",
                "public_key_pem has a private key; send the output of `openssl pkey -pubout`");
  }
  if (pem.size() > kMaxPemSize) {
    throw Error("bad_key", "public_key_pem has {} bytes, expected at most {}", pem.size(),
                kMaxPemSize);
  }
  const Bio input(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  const auto refuse_passphrase = [](char*, int, int, void*) { return -1; };
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      input ? PEM_read_bio_PUBKEY(input.get(), nullptr, refuse_passphrase, nullptr) : nullptr,
      EVP_PKEY_free);
  if (!key) throw Error("bad_key", "public_key_pem is no PEM text with a valid PUBLIC KEY");
  const bool is_rsa = EVP_PKEY_is_a(key.get(), "RSA") == 1;
  if (!is_rsa && EVP_PKEY_is_a(key.get(), "EC") != 1) {
    throw Error("bad_key", "public_key_pem has type={}, expected EC or RSA",
                EVP_PKEY_get0_type_name(key.get()));
  }
  cjose_jwk_t* converted = is_rsa ? create_rsa_key(key.get()) : create_ec_key(key.get());
  if (converted == nullptr) throw Error("bad_key", "public_key_pem has invalid parameters");
  key_.reset(converted, cjose_jwk_release);
  algorithm_ = is_rsa ? CJOSE_HDR_ALG_RS256 : CJOSE_HDR_ALG_ES256;
  pem_ = format_pem(key.get());
}

bool PublicKey::verify_signature(std::string_view token) const {
  const ErrorQueueCleaner cleaner;
  const std::unique_ptr<cjose_jws_t, decltype(&cjose_jws_release)> signature(
      cjose_jws_import(token.data(), token.size(), nullptr), cjose_jws_release);
  if (!signature) return false;
  const char* algorithm =
      cjose_header_get(cjose_jws_get_protected(signature.get()), CJOSE_HDR_ALG, nullptr);
  return algorithm != nullptr && algorithm == algorithm_ &&
         cjose_jws_verify(signature.get(), key_.get(), nullptr);
}

}  // namespace vmesh::delivery
