#include "security/key_digests.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include "core/digest.h"
#include "security/openssl.h"
#include "storage/file.h"

namespace vmesh::security {

std::vector<std::string> list_key_digests(const std::filesystem::path& path) {
  const std::string pem = storage::read_file(path);
  const OpenSslPointer<BIO> input(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  std::vector<std::string> digests;
  while (const OpenSslPointer<X509> certificate{
      PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr)}) {
    const ASN1_BIT_STRING* key = X509_get0_pubkey_bitstr(certificate.get());
    digests.push_back(encode_hex(compute_sha256(std::string(key->data, key->data + key->length))));
  }
  ERR_clear_error();  // The end of the file.
  return digests;
}

}  // namespace vmesh::security
