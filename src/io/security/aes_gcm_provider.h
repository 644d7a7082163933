#pragma once

// An OpenSSL provider that forwards AES-128-GCM to an AesGcmEngine. See journal/https-delivery.md.

#include <openssl/types.h>

#include "security/aes_gcm_engine.h"

namespace vmesh::security {

// The first two arguments of SSL_CTX_new_ex, or the first and last of EVP_CIPHER_fetch.
struct CryptoLibrary {
  OSSL_LIB_CTX* context = nullptr;
  const char* properties = nullptr;
};

// Returns a library that prefers the provider, and lives as long as the process. Returns OpenSSL's
// default library if `backend` has no engine. Thread-safe.
//
// Its AES-128-GCM supports only what TLS 1.3 uses: 12-byte nonces, 16-byte tags, and associated
// data in one call. The cipher contexts of a thread share one engine, so starting a message fails
// any unfinished message of that thread. The engine keeps the last key until it gets another.
[[nodiscard]] CryptoLibrary get_accelerated_library(
    AesGcmBackend backend = select_aes_gcm_backend());

}  // namespace vmesh::security
