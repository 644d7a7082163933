#include "core/digest.h"

#include <openssl/evp.h>
#include <openssl/kdf.h>
#include <openssl/sha.h>
#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Redirects the calls below to the widest vectors of this CPU.
#endif

#include <boost/algorithm/hex.hpp>
#include <iterator>
#include <memory>

#include "core/error.h"

namespace vmesh {

std::string compute_digest(std::string_view data) {
  XXH128_canonical_t canonical;
  XXH128_canonicalFromHash(&canonical, XXH3_128bits(data.data(), data.size()));
  return {std::begin(canonical.digest), std::end(canonical.digest)};
}

std::uint64_t compute_hash(std::string_view data, std::uint64_t seed) {
  return XXH3_64bits_withSeed(data.data(), data.size(), seed);
}

std::string compute_sha256(std::string_view data) {
  // OpenSSL 3 repeats the provider lookup on each call unless the algorithm is fetched once.
  static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  if (EVP_Digest(data.data(), data.size(), reinterpret_cast<unsigned char*>(digest.data()), nullptr,
                 kAlgorithm, nullptr) != 1) {
    throw Error("internal", "SHA-256 of {} bytes failed", data.size());
  }
  return digest;
}

std::string derive_key(std::string_view secret, std::string_view info, std::size_t size) {
  const auto to_bytes = [](std::string_view text) {
    return reinterpret_cast<const unsigned char*>(text.data());
  };
  const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> owner(
      EVP_PKEY_CTX_new_id(EVP_PKEY_HKDF, nullptr), EVP_PKEY_CTX_free);
  EVP_PKEY_CTX* context = owner.get();
  std::string key(size, '\0');
  if (EVP_PKEY_derive_init(context) != 1 || EVP_PKEY_CTX_set_hkdf_md(context, EVP_sha256()) != 1 ||
      EVP_PKEY_CTX_set1_hkdf_key(context, to_bytes(secret), static_cast<int>(secret.size())) != 1 ||
      EVP_PKEY_CTX_add1_hkdf_info(context, to_bytes(info), static_cast<int>(info.size())) != 1 ||
      EVP_PKEY_derive(context, reinterpret_cast<unsigned char*>(key.data()), &size) != 1) {
    throw Error("internal", "HKDF of a secret of {} bytes failed", secret.size());
  }
  return key;
}

std::string encode_hex(std::string_view data) {
  std::string text;
  boost::algorithm::hex_lower(data, std::back_inserter(text));
  return text;
}

std::string encode_base64(std::string_view data) {
  std::string text((data.size() + 2) / 3 * 4, '\0');  // OpenSSL also writes the terminator.
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                  reinterpret_cast<const unsigned char*>(data.data()),
                  static_cast<int>(data.size()));
  return text;
}

}  // namespace vmesh
