#pragma once

#include <openssl/ssl.h>

#include <cstddef>
#include <span>
#include <string_view>

namespace vmesh::security {

// The transport of an OpenSSL session. Unlike a memory BIO, it needs no buffer per session.
class RecordStream {
 public:
  RecordStream() = default;
  RecordStream(const RecordStream&) = delete;
  RecordStream& operator=(const RecordStream&) = delete;

  // Returns the number of bytes stored in `buffer`. After 0, OpenSSL reports SSL_ERROR_WANT_READ.
  [[nodiscard]] virtual std::size_t read_records(std::span<char> buffer) = 0;
  // Takes all of `records`, without blocking.
  virtual void write_records(std::string_view records) = 0;

 protected:
  ~RecordStream() = default;
};

// Makes `session` read from and write to `stream`, which must outlive its last call. Returns false
// if `session` is null or memory is exhausted.
[[nodiscard]] bool attach_stream(SSL* session, RecordStream& stream);

}  // namespace vmesh::security
