#include "security/certificates.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/pem.h>

#include "security/openssl.h"
#include "support/error_text.h"
#include "support/temporary_directory.h"

namespace vmesh::security {
namespace {

using testing::HasSubstr;

OpenSslPointer<X509> parse_certificate(const Credentials& credentials) {
  const OpenSslPointer<BIO> text(BIO_new_mem_buf(credentials.certificate_pem.c_str(), -1));
  return OpenSslPointer<X509>(PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr));
}

TEST(CertificatesTest, IssuedCertificateHasRequestedNamesAndOnlyItsAuthoritysSignature) {
  const Credentials authority = create_authority("authority");
  const auto certificate = parse_certificate(
      issue_certificate(authority, {"c1-n1", {"127.77.1.1", "::1"}, {"node.example"}}));
  EXPECT_EQ(X509_check_ip_asc(certificate.get(), "127.77.1.1", 0), 1);
  EXPECT_EQ(X509_check_ip_asc(certificate.get(), "::1", 0), 1);
  EXPECT_EQ(X509_check_ip_asc(certificate.get(), "127.77.1.2", 0), 0);
  EXPECT_EQ(X509_check_host(certificate.get(), "node.example", 0, 0, nullptr), 1);
  EXPECT_EQ(X509_check_ca(certificate.get()), 0);
  EXPECT_EQ(X509_verify(certificate.get(), X509_get0_pubkey(parse_certificate(authority).get())),
            1);
  const auto other_authority = parse_certificate(create_authority("authority"));
  EXPECT_EQ(X509_verify(certificate.get(), X509_get0_pubkey(other_authority.get())), 0);
}

TEST(CertificatesTest, RejectsMalformedNamesAndMismatchedAuthorityKey) {
  Credentials authority = create_authority("authority");
  const auto get_error = [&](const CertificateRequest& request) {
    return test::get_error_text([&] { return issue_certificate(authority, request); });
  };
  EXPECT_THAT(get_error({"node", {"127.1"}}), HasSubstr("subjectAltName=IP:127.1"));
  EXPECT_THAT(get_error({"node", {}, {"a,DNS:b"}}), HasSubstr("has a comma"));
  authority.private_key_pem = create_authority("other").private_key_pem;
  EXPECT_THAT(get_error({"node"}), HasSubstr("cannot load the certificate authority"));
}

TEST(CertificatesTest, WritesKeyThatOnlyItsOwnerCanRead) {
  namespace fs = std::filesystem;
  const test::TemporaryDirectory directory;
  const CredentialPaths paths{directory.get_path() / "ca.pem", directory.get_path() / "ca.key"};
  const Credentials authority = create_authority("authority");
  write_credentials(paths, authority);
  EXPECT_EQ(read_credentials(paths), authority);
  EXPECT_EQ(fs::status(paths.private_key_file).permissions(),
            fs::perms::owner_read | fs::perms::owner_write);
}

}  // namespace
}  // namespace vmesh::security
