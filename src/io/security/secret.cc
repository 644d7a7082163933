#include "security/secret.h"

#include <openssl/rand.h>

#include <stdexcept>

#include "core/digest.h"
#include "security/aes_gcm_provider.h"
#include "security/openssl.h"

namespace vmesh::security {

std::string generate_random_bytes(std::size_t size) {
  std::string bytes(size, '\0');
  if (RAND_bytes_ex(get_accelerated_library().context,
                    reinterpret_cast<unsigned char*>(bytes.data()), size, 0) != 1) {
    throw std::runtime_error("RAND_bytes failed: " + take_openssl_error());
  }
  return bytes;
}

std::string generate_secret() { return encode_hex(generate_random_bytes(16)); }

}  // namespace vmesh::security
