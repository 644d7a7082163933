#pragma once

// Ownership and error reporting for OpenSSL's C interface.

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <chrono>
#include <memory>
#include <optional>
#include <string>

namespace vmesh::security {

// For SSL_CTX_set1_groups_list. A client selects the group, and the default list has groups that
// cost from 1 ms (P-384) to 200 ms (ffdhe8192) per handshake.
inline constexpr const char* kKeyExchangeGroups = "X25519:P-256";

struct OpenSslDeleter {
  void operator()(BIGNUM* value) const { BN_free(value); }
  void operator()(BIO* value) const { BIO_free(value); }
  void operator()(EVP_CIPHER* value) const { EVP_CIPHER_free(value); }
  void operator()(EVP_CIPHER_CTX* value) const { EVP_CIPHER_CTX_free(value); }
  void operator()(EVP_PKEY* value) const { EVP_PKEY_free(value); }
  void operator()(SSL* value) const { SSL_free(value); }
  void operator()(SSL_CTX* value) const { SSL_CTX_free(value); }
  void operator()(SSL_SESSION* value) const { SSL_SESSION_free(value); }
  void operator()(X509* value) const { X509_free(value); }
  void operator()(X509_STORE_CTX* value) const { X509_STORE_CTX_free(value); }
  void operator()(X509_EXTENSION* value) const { X509_EXTENSION_free(value); }
};

template <typename Type>
using OpenSslPointer = std::unique_ptr<Type, OpenSslDeleter>;

// Returns the reason of the calling thread's oldest OpenSSL error, and empties its error queue.
[[nodiscard]] std::string take_openssl_error();

// Returns why the call of `session` that returned `result` failed, or nothing if it only needs more
// input. Leaves the thread's error queue empty, as SSL_get_error requires for the next call.
[[nodiscard]] std::optional<std::string> take_session_error(const SSL* session, int result);

[[nodiscard]] std::chrono::sys_seconds read_expiry_time(const X509* certificate);

}  // namespace vmesh::security
