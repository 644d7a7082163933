#include "http/tls_context.h"

#include <gmock/gmock.h>
#include <openssl/pem.h>

#include "core/error.h"
#include "support/blocking_queue.h"
#include "support/temporary_directory.h"

namespace vmesh::http {
namespace {

using security::OpenSslPointer;
using testing::HasSubstr;

OpenSslPointer<BIO> create_reader(const std::string& text) {
  return OpenSslPointer<BIO>(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

OpenSslPointer<X509> parse_certificate(const std::string& pem) {
  return OpenSslPointer<X509>(
      PEM_read_bio_X509(create_reader(pem).get(), nullptr, nullptr, nullptr));
}

class TlsContextTest : public testing::Test {
 protected:
  TlsContextTest() { security::write_credentials(options_.paths, credentials_); }

  // Returns the certificate in `pem` with another validity period, relative to now.
  OpenSslPointer<X509> reissue_certificate(const std::string& pem,
                                           std::chrono::seconds start_offset,
                                           std::chrono::seconds end_offset) const {
    OpenSslPointer<X509> certificate = parse_certificate(pem);
    const OpenSslPointer<EVP_PKEY> key(PEM_read_bio_PrivateKey(
        create_reader(authority_.private_key_pem).get(), nullptr, nullptr, nullptr));
    X509_gmtime_adj(X509_getm_notBefore(certificate.get()), start_offset.count());
    X509_gmtime_adj(X509_getm_notAfter(certificate.get()), end_offset.count());
    EXPECT_GT(X509_sign(certificate.get(), key.get(), EVP_sha256()), 0);
    return certificate;
  }

  // Replaces the certificate with one for the same key, which expires in a day. With
  // `issuer_end_offset`, the file also has the issuer's certificate.
  void install_renewal(std::chrono::seconds start_offset,
                       std::optional<std::chrono::seconds> issuer_end_offset = std::nullopt) {
    const std::filesystem::path path = directory_.get_path() / "renewal.pem";
    OpenSslPointer<BIO> file(BIO_new_file(path.c_str(), "w"));
    PEM_write_bio_X509(file.get(),
                       reissue_certificate(credentials_.certificate_pem, start_offset, 24h).get());
    if (issuer_end_offset) {
      PEM_write_bio_X509(
          file.get(),
          reissue_certificate(authority_.certificate_pem, -48h, *issuer_end_offset).get());
    }
    file.reset();
    std::filesystem::rename(path, options_.paths.certificate_file);
  }

  test::TemporaryDirectory directory_;
  security::Credentials authority_ = security::create_authority("authority");
  security::Credentials credentials_ =
      security::issue_certificate(authority_, {.common_name = "node"});
  test::BlockingQueue<std::string> errors_;
  TlsOptions options_{
      .paths = {directory_.get_path() / "node.pem", directory_.get_path() / "node.key"},
      .reload_interval = 10ms,
      .reload_handler = [this](const std::string& error) { errors_.push(error); }};
};

TEST_F(TlsContextTest, KeepsItsCertificateWhileTheRenewalIsNotYetValid) {
  const TlsContext context(options_);
  const std::chrono::sys_seconds expiry_time = context.get_expiry_time();
  install_renewal(1h);
  EXPECT_THAT(errors_.pop(), HasSubstr("not yet valid"));
  EXPECT_EQ(context.get_expiry_time(), expiry_time);
  install_renewal(2s);
  while (!errors_.pop().empty()) {
  }
  EXPECT_LT(context.get_expiry_time(), expiry_time);
}

TEST_F(TlsContextTest, AcceptsARenewalIfTheClockPrecedesBothCertificates) {
  install_renewal(1h);
  const TlsContext context(options_);
  install_renewal(2h);
  EXPECT_EQ(errors_.pop(), "");
}

TEST_F(TlsContextTest, CheckRequiresThatEveryCertificateIsValidNow) {
  const auto check_files = [&] { TlsContext::check_files(options_.paths); };
  install_renewal(-1h, 1h);
  EXPECT_NO_THROW(check_files());
  install_renewal(-1h, -1h);
  EXPECT_THAT(check_files, testing::ThrowsMessage<Error>(HasSubstr("has expired")));
  install_renewal(1h);
  EXPECT_THAT(check_files, testing::ThrowsMessage<Error>(HasSubstr("not yet valid")));
}

TEST_F(TlsContextTest, KeepsAValidChainIfTheIssuerOfTheRenewalHasExpired) {
  const TlsContext context(options_);
  const std::chrono::sys_seconds expiry_time = context.get_expiry_time();
  install_renewal(-1h, -1h);
  EXPECT_THAT(errors_.pop(), HasSubstr("has expired"));
  EXPECT_EQ(context.get_expiry_time(), expiry_time);
}

// Clients that trust a later root bypass an expired cross-signed certificate.
TEST_F(TlsContextTest, AcceptsARenewalIfBothChainsHaveAnExpiredIssuer) {
  install_renewal(-2h, -1h);
  const TlsContext context(options_);
  install_renewal(-1h, -1h);
  EXPECT_EQ(errors_.pop(), "");
}

TEST_F(TlsContextTest, KeepsAValidLeafWithAnExpiredIssuerWhileTheRenewalIsNotYetValid) {
  install_renewal(-2h, -1h);
  const TlsContext context(options_);
  install_renewal(1h);
  EXPECT_THAT(errors_.pop(), HasSubstr("not yet valid"));
}

TEST_F(TlsContextTest, ExpiryTimeIsTheEarliestOfTheChain) {
  install_renewal(-1h, 1h);
  const TlsContext context(options_);
  EXPECT_LE(context.get_expiry_time(), std::chrono::system_clock::now() + 1h);
}

TEST_F(TlsContextTest, RefusesAKeyThatEveryUserCanRead) {
  std::filesystem::permissions(options_.paths.private_key_file, std::filesystem::perms::others_read,
                               std::filesystem::perm_options::add);
  EXPECT_THAT([&] { const TlsContext context(options_); },
              testing::ThrowsMessage<Error>(HasSubstr("every user can access")));
}

// etcd does not ignore the start of validity, as vmesh's processes do.
TEST_F(TlsContextTest, IssuedCertificatesAreValidForAClockThatWasReset) {
  for (const security::Credentials& credentials : {authority_, credentials_}) {
    const OpenSslPointer<X509> certificate = parse_certificate(credentials.certificate_pem);
    EXPECT_EQ(ASN1_TIME_cmp_time_t(X509_get0_notBefore(certificate.get()), 0), 0);
  }
}

}  // namespace
}  // namespace vmesh::http
