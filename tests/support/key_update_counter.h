#pragma once

#include <openssl/ssl.h>

namespace vmesh::test {

// Counts the KeyUpdate messages that a session receives. Must outlive the session's last read.
class KeyUpdateCounter {
 public:
  explicit KeyUpdateCounter(SSL* session) {
    SSL_set_msg_callback_arg(session, &received_count_);
    SSL_set_msg_callback(session, [](int is_sent, int, int content_type, const void* message,
                                     std::size_t, SSL*, void* count) {
      if (is_sent == 0 && content_type == SSL3_RT_HANDSHAKE &&
          *static_cast<const unsigned char*>(message) == SSL3_MT_KEY_UPDATE) {
        ++*static_cast<int*>(count);
      }
    });
  }

  [[nodiscard]] int get_received_count() const { return received_count_; }

 private:
  mutable int received_count_ = 0;
};

}  // namespace vmesh::test
