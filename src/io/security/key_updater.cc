#include "security/key_updater.h"

namespace vmesh::security {
namespace {

std::uint64_t get_byte_count(const SSL* session) {
  return BIO_number_read(SSL_get_rbio(session)) + BIO_number_written(SSL_get_wbio(session));
}

}  // namespace

void KeyUpdater::update_keys_if_due(SSL* session) {
  if (is_due(session) && SSL_version(session) == TLS1_3_VERSION &&
      SSL_is_init_finished(session) == 1 &&
      SSL_key_update(session, SSL_KEY_UPDATE_REQUESTED) == 1) {
    updated_byte_count_ = get_byte_count(session);
  }
}

bool KeyUpdater::is_due(const SSL* session) const {
  return get_byte_count(session) - updated_byte_count_ >= usage_limit_;
}

}  // namespace vmesh::security
