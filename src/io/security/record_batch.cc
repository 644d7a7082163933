#include "security/record_batch.h"

#include <openssl/err.h>

#include <algorithm>

namespace vmesh::security {
namespace {

constexpr std::size_t kHeaderSize = SSL3_RT_HEADER_LENGTH;
constexpr std::size_t kMaxCiphertextSize = SSL3_RT_MAX_TLS13_ENCRYPTED_LENGTH;

}  // namespace

bool RecordBatch::encrypt_bytes(SSL* session, std::string_view plaintext) {
  CiphertextRedirection redirection;
  redirection_ = &redirection;
  prepare_redirection();
  std::size_t size = 0;
  const bool is_written = SSL_write_ex(session, plaintext.data(), plaintext.size(), &size) == 1;
  redirection_ = nullptr;
  if (!is_written) ERR_clear_error();
  return is_written && redirection.bypassed_output.empty();
}

void RecordBatch::append_records(std::string_view records) {
  if (redirection_ == nullptr) return append_bytes(records);
  if (const std::span<const char> bypassed = redirection_->bypassed_output; !bypassed.empty()) {
    // Anything but the redirected record, in its original buffer, may be a copy of its plaintext.
    // It is dropped, and bypassed_output stays set, which fails encrypt_bytes.
    if (records.size() < kHeaderSize + bypassed.size() ||
        records.data() + kHeaderSize != bypassed.data()) {
      return;
    }
    append_bytes(records.substr(0, kHeaderSize));
    size_ += bypassed.size();
    records.remove_prefix(kHeaderSize + bypassed.size());
    redirection_->bypassed_output = {};
  }
  append_bytes(records);
  prepare_redirection();
}

void RecordBatch::append_bytes(std::string_view bytes) {
  storage_.resize(std::max(storage_.size(), size_ + bytes.size()));
  bytes.copy(storage_.data() + size_, bytes.size());  // ranges::copy of GCC 12 is a byte loop.
  size_ += bytes.size();
}

void RecordBatch::prepare_redirection() {
  storage_.resize(std::max(storage_.size(), size_ + kHeaderSize + kMaxCiphertextSize));
  redirection_->destination = std::span(storage_).subspan(size_ + kHeaderSize);
}

}  // namespace vmesh::security
