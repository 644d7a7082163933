#pragma once

#include <memory>
#include <string>
#include <string_view>

struct _cjose_jwk_int;  // NOLINT(bugprone-reserved-identifier)

namespace vmesh::delivery {

// Verifies the signatures of tokens. Thread-safe.
class PublicKey {
 public:
  // Throws Error("bad_key") unless `pem` is one P-256 key, or one RSA key of 2048 to 4096 bits.
  explicit PublicKey(std::string_view pem);

  [[nodiscard]] std::string_view get_algorithm() const { return algorithm_; }  // ES256 or RS256.
  // The key alone, without any text that surrounded it.
  [[nodiscard]] const std::string& get_pem() const { return pem_; }
  // True if `token` is a compact JWS with this key's algorithm and signature.
  [[nodiscard]] bool verify_signature(std::string_view token) const;

 private:
  std::shared_ptr<_cjose_jwk_int> key_;
  std::string_view algorithm_;
  std::string pem_;
};

}  // namespace vmesh::delivery
