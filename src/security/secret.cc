#include "security/secret.h"

#include "core/digest.h"
#include "security/datagram_cipher.h"

namespace vmesh::security {

std::string generate_secret() { return encode_hex(generate_random_bytes(16)); }

}  // namespace vmesh::security
