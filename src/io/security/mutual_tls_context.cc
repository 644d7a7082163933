#include "security/mutual_tls_context.h"

#include <openssl/err.h>

#include <array>
#include <ctime>

#include "core/channel.h"
#include "core/error.h"
#include "security/certificates.h"
#include "security/dtls_session.h"

namespace vmesh::security {
namespace {

namespace fs = std::filesystem;

std::string read_subject_entry(const X509* certificate, int identifier) {
  std::array<char, 128> text{};
  const int size = X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), identifier,
                                             text.data(), text.size());
  return {text.data(), static_cast<std::size_t>(std::max(size, 0))};
}

// A clock that is behind, as after a power loss, must not keep a node out of the cluster.
int ignore_start_of_validity(int is_valid, X509_STORE_CTX* context) {
  if (X509_STORE_CTX_get_error(context) != X509_V_ERR_CERT_NOT_YET_VALID) return is_valid;
  X509_STORE_CTX_set_error(context, X509_V_OK);
  return 1;
}

OpenSslPointer<SSL_CTX> create_context(const CryptoLibrary& library, const SSL_METHOD* method,
                                       int min_version) {
  OpenSslPointer<SSL_CTX> context(SSL_CTX_new_ex(library.context, library.properties, method));
  SSL_CTX* value = context.get();
  if (!context || SSL_CTX_set_min_proto_version(value, min_version) != 1 ||
      SSL_CTX_set_ciphersuites(value, "TLS_AES_128_GCM_SHA256") != 1 ||
      SSL_CTX_set_cipher_list(value, "ECDHE-ECDSA-AES128-GCM-SHA256:ECDHE-RSA-AES128-GCM-SHA256") !=
          1 ||
      SSL_CTX_set1_groups_list(value, kKeyExchangeGroups) != 1) {
    throw Error("bad_credentials", "cannot configure TLS: {}", take_openssl_error());
  }
  SSL_CTX_set_verify(value, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT,
                     ignore_start_of_validity);
  // The peer has the authority's certificate, and parsing a copy would lengthen each handshake.
  SSL_CTX_set_mode(value, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_session_cache_mode(value, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(value, 0);
  // The default callback prompts on the terminal for the passphrase of an encrypted key.
  SSL_CTX_set_default_passwd_cb(value, [](char*, int, int, void*) { return -1; });
  return context;
}

}  // namespace

std::optional<Identity> read_identity(const X509* certificate) {
  if (certificate == nullptr) return std::nullopt;
  const auto role = parse_role(read_subject_entry(certificate, NID_organizationalUnitName));
  std::string id = read_subject_entry(certificate, NID_commonName);
  if (!role || !is_valid_name(id)) return std::nullopt;
  return Identity{*role, std::move(id)};
}

MutualTlsContext::MutualTlsContext(const fs::path& credentials_directory, TrustDomain domain)
    : directory_(credentials_directory),
      domain_(domain),
      files_(get_credential_files(credentials_directory, domain)),
      context_(create_context(get_accelerated_library(), TLS_method(), TLS1_3_VERSION)),
      // The accelerated library lacks the cipher interface of DTLS 1.2.
      datagram_context_(create_context({}, DTLS_method(), DTLS1_2_VERSION)) {
  DtlsSession::configure_context(datagram_context_.get());
  load_files(context_.get());
  load_files(datagram_context_.get());
  verify_certificate(context_.get(), get_accelerated_library());
  verify_certificate(datagram_context_.get(), {});
  const auto identity = read_identity(SSL_CTX_get0_certificate(context_.get()));
  if (!identity) {
    throw Error("bad_credentials", "the subject in {} lacks a role (OU) or an id (CN)",
                files_.identity_file.string());
  }
  identity_ = *identity;
}

void MutualTlsContext::reload_files() {
  MutualTlsContext reloaded(directory_, domain_);
  reloaded.check_identity(identity_);
  const std::lock_guard lock(mutex_);
  context_.swap(reloaded.context_);
  datagram_context_.swap(reloaded.datagram_context_);
  expiry_time_ = reloaded.expiry_time_;
}

std::chrono::sys_seconds MutualTlsContext::get_expiry_time() const {
  const std::lock_guard lock(mutex_);
  return expiry_time_;
}

void MutualTlsContext::load_files(SSL_CTX* context) const {
  const char* identity_file = files_.identity_file.c_str();
  if (SSL_CTX_use_certificate_chain_file(context, identity_file) != 1 ||
      SSL_CTX_use_PrivateKey_file(context, identity_file, SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    throw Error("bad_credentials", "cannot load {}: {}; `vmesh credentials issue` creates it",
                identity_file, take_openssl_error());
  }
  check_key_permissions(files_.identity_file, "bad_credentials");
  if (SSL_CTX_load_verify_file(context, files_.authority_file.c_str()) != 1) {
    throw Error("bad_credentials", "cannot load {}: {}", files_.authority_file.string(),
                take_openssl_error());
  }
}

// OpenSSL decodes a certificate's extensions at its first use, and publishes them with an atomic
// flag that ThreadSanitizer cannot see. This is that first use, before threads share `context`.
void MutualTlsContext::verify_certificate(SSL_CTX* context, const CryptoLibrary& library) {
  const OpenSslPointer<X509_STORE_CTX> verifier(
      X509_STORE_CTX_new_ex(library.context, library.properties));
  if (!verifier || X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context),
                                       SSL_CTX_get0_certificate(context), nullptr) != 1) {
    throw std::bad_alloc();
  }
  X509_STORE_CTX_set_verify_cb(verifier.get(), ignore_start_of_validity);
  if (X509_verify_cert(verifier.get()) == 1) {
    const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(verifier.get());
    for (int index = 0; index < sk_X509_num(chain); ++index) {
      expiry_time_ = std::min(expiry_time_, read_expiry_time(sk_X509_value(chain, index)));
    }
    return;
  }
  ERR_clear_error();
  throw Error("bad_credentials", "cannot verify {} with {}: {}", files_.identity_file.string(),
              files_.authority_file.string(),
              X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier.get())));
}

void MutualTlsContext::check_identity(const Identity& expected) const {
  if (identity_ == expected) return;
  throw Error("bad_credentials", "{} has {}, expected {}", files_.identity_file.string(),
              format_identity(identity_), format_identity(expected));
}

OpenSslPointer<SSL> MutualTlsContext::create_session() const {
  const std::lock_guard lock(mutex_);
  return OpenSslPointer<SSL>(SSL_new(context_.get()));
}

OpenSslPointer<SSL> MutualTlsContext::create_datagram_session() const {
  const std::lock_guard lock(mutex_);
  return OpenSslPointer<SSL>(SSL_new(datagram_context_.get()));
}

}  // namespace vmesh::security
