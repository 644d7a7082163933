#include "security/record_stream.h"

#include <openssl/err.h>

namespace vmesh::security {
namespace {

RecordStream& get_stream(BIO* bio) { return *static_cast<RecordStream*>(BIO_get_data(bio)); }

const BIO_METHOD* create_bio_method() {
  BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "vmesh");
  BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
    get_stream(bio).write_records({data, static_cast<std::size_t>(size)});
    return size;
  });
  BIO_meth_set_read(method, [](BIO* bio, char* data, int capacity) {
    const auto size = get_stream(bio).read_records({data, static_cast<std::size_t>(capacity)});
    BIO_clear_retry_flags(bio);
    if (size > 0) return static_cast<int>(size);
    BIO_set_retry_read(bio);
    return -1;
  });
  BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long {
    return command == BIO_CTRL_FLUSH ? 1 : 0;
  });
  return method;
}

}  // namespace

bool attach_stream(SSL* session, RecordStream& stream) {
  static const BIO_METHOD* const method = create_bio_method();
  BIO* bio = session != nullptr ? BIO_new(method) : nullptr;
  if (bio == nullptr) {
    ERR_clear_error();
    return false;
  }
  BIO_set_data(bio, &stream);
  BIO_set_init(bio, 1);
  SSL_set_bio(session, bio, bio);
  return true;
}

}  // namespace vmesh::security
