#include "security/certificates.h"

#include <fcntl.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <unistd.h>

#include <cerrno>
#include <string_view>

#include "core/digest.h"
#include "core/error.h"
#include "security/openssl.h"
#include "storage/file.h"

namespace vmesh::security {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::days kAuthorityValidity{3650};
constexpr int kSerialBitCount = 127;

void check_result(bool succeeded, std::string_view operation) {
  if (!succeeded) throw Error("bad_certificate", "cannot {}: {}", operation, take_openssl_error());
}

OpenSslPointer<BIO> open_text(const std::string& text) {
  return OpenSslPointer<BIO>(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

std::string get_text(BIO* memory) {
  char* data = nullptr;
  const auto size = BIO_get_mem_data(memory, &data);
  return {data, static_cast<std::size_t>(size)};
}

OpenSslPointer<EVP_PKEY> generate_key() {
  OpenSslPointer<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  check_result(key != nullptr, "generate a P-256 key");
  return key;
}

bool add_subject_entry(X509* certificate, const char* field, const std::string& text) {
  return X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), field, MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(text.data()),
                                    static_cast<int>(text.size()), -1, 0) == 1;
}

OpenSslPointer<X509> create_certificate(const std::string& common_name, EVP_PKEY* key,
                                        std::chrono::days validity) {
  OpenSslPointer<X509> certificate(X509_new());
  const OpenSslPointer<BIGNUM> serial(BN_new());
  X509* value = certificate.get();
  check_result(
      certificate && serial && X509_set_version(value, X509_VERSION_3) == 1 &&
          BN_rand(serial.get(), kSerialBitCount, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
          BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(value)) != nullptr &&
          // etcd checks the start of validity, and its host's clock may have been reset.
          ASN1_TIME_set(X509_getm_notBefore(value), 0) != nullptr &&
          X509_time_adj_ex(X509_getm_notAfter(value), static_cast<int>(validity.count()), 0,
                           nullptr) != nullptr &&
          X509_set_pubkey(value, key) == 1 && add_subject_entry(value, "CN", common_name),
      fmt::format("create a certificate for common_name={}", common_name));
  return certificate;
}

using SerialPointer = std::unique_ptr<ASN1_INTEGER, decltype(&ASN1_INTEGER_free)>;

SerialPointer derive_serial(const std::string& common_name) {
  constexpr int kSerialByteCount = 16;
  const std::string digest = compute_sha256(common_name);
  const OpenSslPointer<BIGNUM> number(
      BN_bin2bn(reinterpret_cast<const unsigned char*>(digest.data()), kSerialByteCount, nullptr));
  SerialPointer serial(number ? BN_to_ASN1_INTEGER(number.get(), nullptr) : nullptr,
                       ASN1_INTEGER_free);
  check_result(serial != nullptr, "derive a serial number");
  return serial;
}

// `value` has the syntax of x509v3_config(5).
void add_extension(X509* certificate, X509* issuer, int identifier, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const OpenSslPointer<X509_EXTENSION> extension(
      X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()));
  check_result(extension && X509_add_ext(certificate, extension.get(), -1) == 1,
               fmt::format("add {}={}", OBJ_nid2sn(identifier), value));
}

std::string format_alternative_names(const CertificateRequest& request) {
  std::string text;
  const auto append_names = [&](std::string_view type, const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      if (name.find(',') != std::string::npos) {
        throw Error("bad_certificate", "subject alternative name \"{}\" has a comma", name);
      }
      text += fmt::format("{}{}:{}", text.empty() ? "" : ",", type, name);
    }
  };
  append_names("IP", request.ip_addresses);
  append_names("DNS", request.dns_names);
  return text;
}

Credentials sign_certificate(X509* certificate, EVP_PKEY* key, X509* issuer, EVP_PKEY* issuer_key) {
  check_result(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1,
               "set the issuer");
  add_extension(certificate, issuer, NID_subject_key_identifier, "hash");
  add_extension(certificate, issuer, NID_authority_key_identifier, "keyid:always");
  const OpenSslPointer<BIO> certificate_text(BIO_new(BIO_s_mem()));
  const OpenSslPointer<BIO> key_text(BIO_new(BIO_s_mem()));
  check_result(
      X509_sign(certificate, issuer_key, EVP_sha256()) > 0 &&
          PEM_write_bio_X509(certificate_text.get(), certificate) == 1 &&
          PEM_write_bio_PrivateKey(key_text.get(), key, nullptr, nullptr, 0, nullptr, nullptr) == 1,
      "sign the certificate");
  return {get_text(certificate_text.get()), get_text(key_text.get())};
}

}  // namespace

void replace_file(const fs::path& path, std::string_view content, FileOptions options) {
  const fs::path temporary_path = path.string() + ".tmp";
  fs::remove(temporary_path);
  // Another user who opened the file before its mode is set could read the key later.
  const int descriptor = ::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                                options.is_private ? 0600 : 0644);
  if (descriptor < 0) storage::throw_file_error("create", temporary_path, errno);
  ::close(descriptor);
  const storage::File file(temporary_path, O_WRONLY);
  file.write_bytes({content});
  if (options.is_synced) file.sync();
  fs::rename(temporary_path, path);
  if (options.is_synced) {
    storage::File(fs::absolute(path).parent_path(), O_RDONLY | O_DIRECTORY).sync();
  }
}

Credentials create_authority(const std::string& common_name) {
  const auto key = generate_key();
  const auto certificate = create_certificate(common_name, key.get(), kAuthorityValidity);
  X509* value = certificate.get();
  add_extension(value, value, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  add_extension(value, value, NID_key_usage, "critical,keyCertSign,cRLSign");
  return sign_certificate(value, key.get(), value, key.get());
}

Credentials issue_certificate(const Credentials& authority, const CertificateRequest& request) {
  const OpenSslPointer<X509> issuer(
      PEM_read_bio_X509(open_text(authority.certificate_pem).get(), nullptr, nullptr, nullptr));
  std::string passphrase;  // Without one, OpenSSL prompts on the terminal for an encrypted key.
  const OpenSslPointer<EVP_PKEY> issuer_key(PEM_read_bio_PrivateKey(
      open_text(authority.private_key_pem).get(), nullptr, nullptr, passphrase.data()));
  check_result(issuer && issuer_key && X509_check_private_key(issuer.get(), issuer_key.get()) == 1,
               "load the certificate authority");

  const auto key = generate_key();
  const auto certificate = create_certificate(request.common_name, key.get(), request.validity);
  X509* value = certificate.get();
  check_result(!request.has_derived_serial ||
                   X509_set_serialNumber(value, derive_serial(request.common_name).get()) == 1,
               "set the serial number");
  const std::string& unit = request.organizational_unit;
  check_result(unit.empty() || add_subject_entry(value, "OU", unit), "set the subject");
  add_extension(value, issuer.get(), NID_basic_constraints, "critical,CA:FALSE");
  add_extension(value, issuer.get(), NID_key_usage, "critical,digitalSignature");
  add_extension(value, issuer.get(), NID_ext_key_usage, "serverAuth,clientAuth");
  if (const std::string names = format_alternative_names(request); !names.empty()) {
    add_extension(value, issuer.get(), NID_subject_alt_name, names);
  }
  return sign_certificate(value, key.get(), issuer.get(), issuer_key.get());
}

std::string create_crl(const std::vector<std::string>& common_names,
                       const std::string& previous_crl) {
  const auto key = generate_key();
  const auto issuer = create_certificate("vmesh revocations", key.get(), kAuthorityValidity);
  ASN1_TIME* start_time = X509_getm_notBefore(issuer.get());
  using CrlPointer = std::unique_ptr<X509_CRL, decltype(&X509_CRL_free)>;
  const CrlPointer previous(d2i_X509_CRL_bio(open_text(previous_crl).get(), nullptr),
                            X509_CRL_free);
  if (!previous) ERR_clear_error();
  const CrlPointer crl(X509_CRL_new(), X509_CRL_free);
  check_result(crl && X509_CRL_set_version(crl.get(), X509_CRL_VERSION_2) == 1 &&
                   X509_CRL_set_issuer_name(crl.get(), X509_get_subject_name(issuer.get())) == 1 &&
                   X509_CRL_set1_lastUpdate(crl.get(), start_time) == 1 &&
                   X509_CRL_set1_nextUpdate(crl.get(), X509_get0_notAfter(issuer.get())) == 1,
               "create a revocation list");
  const STACK_OF(X509_REVOKED)* entries = previous ? X509_CRL_get_REVOKED(previous.get()) : nullptr;
  for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
    X509_REVOKED* entry = X509_REVOKED_dup(sk_X509_REVOKED_value(entries, index));
    const bool is_added = entry != nullptr && X509_CRL_add0_revoked(crl.get(), entry) == 1;
    if (!is_added) X509_REVOKED_free(entry);
    check_result(is_added, "copy a revocation list");
  }
  for (const std::string& common_name : common_names) {
    const SerialPointer serial = derive_serial(common_name);
    if (previous && X509_CRL_get0_by_serial(previous.get(), nullptr, serial.get()) != 0) continue;
    X509_REVOKED* entry = X509_REVOKED_new();
    const bool is_added = entry != nullptr &&
                          X509_REVOKED_set_serialNumber(entry, serial.get()) == 1 &&
                          X509_REVOKED_set_revocationDate(entry, start_time) == 1 &&
                          X509_CRL_add0_revoked(crl.get(), entry) == 1;
    if (!is_added) X509_REVOKED_free(entry);
    check_result(is_added, "extend a revocation list");
  }
  const OpenSslPointer<BIO> output(BIO_new(BIO_s_mem()));
  check_result(X509_CRL_sign(crl.get(), key.get(), EVP_sha256()) > 0 &&
                   i2d_X509_CRL_bio(output.get(), crl.get()) == 1,
               "sign a revocation list");
  return get_text(output.get());
}

void write_credentials(const CredentialPaths& paths, const Credentials& credentials) {
  replace_file(paths.private_key_file, credentials.private_key_pem, {.is_private = true});
  replace_file(paths.certificate_file, credentials.certificate_pem, {});
}

void check_key_permissions(const std::filesystem::path& key_file, std::string_view error_code) {
  using std::filesystem::perms;
  std::error_code error;
  const perms permissions = std::filesystem::status(key_file, error).permissions();
  if (error || (permissions & perms::others_all) == perms::none) return;
  throw Error(std::string(error_code), "every user can access the key in {}, expected mode 0600",
              key_file.string());
}

Credentials read_credentials(const CredentialPaths& paths) {
  return {storage::read_file(paths.certificate_file), storage::read_file(paths.private_key_file)};
}

}  // namespace vmesh::security
