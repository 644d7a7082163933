#pragma once

// An OpenSSL provider that forwards AES-128-GCM to Intel's IPsec multi-buffer library. That library
// uses VAES and VPCLMULQDQ, which OpenSSL 3.0 does not. See journal/https-delivery.md.

#include <openssl/types.h>

namespace vmesh::security {

// The first two arguments of SSL_CTX_new_ex, or the first and last of EVP_CIPHER_fetch.
struct CryptoLibrary {
  OSSL_LIB_CTX* context = nullptr;
  const char* properties = nullptr;
};

// Returns a library that prefers the provider, and lives as long as the process. Its AES-128-GCM
// supports only what TLS 1.3 uses: 12-byte nonces, 16-byte tags, and associated data in one call.
// Returns OpenSSL's default library if the build or the CPU lacks support. Thread-safe.
[[nodiscard]] CryptoLibrary get_accelerated_library();

}  // namespace vmesh::security
