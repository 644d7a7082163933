#pragma once

#include <openssl/ssl.h>

#include <cstddef>
#include <string_view>
#include <utility>
#include <vector>

#include "security/aes_gcm_provider.h"

namespace vmesh::security {

// Collects the TLS 1.3 records of one send. With the provider of get_accelerated_library, large
// records are encrypted directly into the batch. Not thread-safe.
class RecordBatch {
 public:
  // Calls SSL_write on `session`, whose RecordStream must call append_records. After false, destroy
  // the session without any further write. The batch never receives plaintext.
  [[nodiscard]] bool encrypt_bytes(SSL* session, std::string_view plaintext);

  void append_records(std::string_view records);

  // Empties the batch. The result is valid until the next call of another method.
  [[nodiscard]] std::string_view take_records() {
    return {storage_.data(), std::exchange(size_, 0)};
  }

 private:
  void append_bytes(std::string_view bytes);
  // Makes room for the next record, and directs its ciphertext there.
  void prepare_redirection();

  std::vector<char> storage_;  // Never shrinks.
  std::size_t size_ = 0;
  CiphertextRedirection* redirection_ = nullptr;  // Set during encrypt_bytes.
};

}  // namespace vmesh::security
