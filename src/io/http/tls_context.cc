#include "http/tls_context.h"

#include <nghttp2/nghttp2.h>
#include <pthread.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "core/error.h"
#include "security/aes_gcm_provider.h"

namespace vmesh::http {
namespace {

using security::OpenSslPointer;
using security::take_openssl_error;

// AES-128-GCM is the cheapest with AES instructions. A client without them lists ChaCha20 first.
constexpr const char* kCipherSuites =
    "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256:TLS_AES_256_GCM_SHA384";
// TLS 1.2 cannot update its keys, and ChaCha20 has no limit per key that a broadcast could reach.
constexpr const char* kIngestTls12Ciphers = "ECDHE+CHACHA20:ECDHE+AESGCM";
constexpr const char* kViewerTls12Ciphers = "ECDHE+AES128+AESGCM:ECDHE+CHACHA20:ECDHE+AESGCM";

OpenSslPointer<SSL_CTX> create_server_context(const security::CryptoLibrary& library,
                                              const char* tls12_ciphers) {
  OpenSslPointer<SSL_CTX> context(
      SSL_CTX_new_ex(library.context, library.properties, TLS_server_method()));
  SSL_CTX* value = context.get();
  if (!context || SSL_CTX_set_min_proto_version(value, TLS1_2_VERSION) != 1 ||
      SSL_CTX_set_cipher_list(value, tls12_ciphers) != 1 ||
      SSL_CTX_set_ciphersuites(value, kCipherSuites) != 1 ||
      SSL_CTX_set1_groups_list(value, security::kKeyExchangeGroups) != 1) {
    throw Error("bad_certificate", "cannot configure TLS: {}", take_openssl_error());
  }
  SSL_CTX_set_options(
      value, SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_PRIORITIZE_CHACHA | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_session_cache_mode(value, SSL_SESS_CACHE_OFF);  // Tickets carry the whole session.
  return context;
}

// A client that offers neither protocol gets HTTP/1.1, like one without ALPN.
int select_protocol(SSL* /*session*/, const unsigned char** name, unsigned char* name_size,
                    const unsigned char* offer, unsigned offer_size, void* /*argument*/) {
  const int result =
      nghttp2_select_next_protocol(const_cast<unsigned char**>(name), name_size, offer, offer_size);
  return result < 0 ? SSL_TLSEXT_ERR_NOACK : SSL_TLSEXT_ERR_OK;
}

// OpenSSL draws a ticket key for each context.
OpenSslPointer<SSL_CTX> create_viewer_context(const security::CryptoLibrary& library) {
  OpenSslPointer<SSL_CTX> context = create_server_context(library, kViewerTls12Ciphers);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_read_ahead(context.get(), 1);
  SSL_CTX_set_num_tickets(context.get(), 1);
  SSL_CTX_set_alpn_select_cb(context.get(), select_protocol, nullptr);
  return context;
}

OpenSslPointer<SSL_CTX> create_ingest_context() {
  OpenSslPointer<SSL_CTX> context = create_server_context({}, kIngestTls12Ciphers);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_TICKET);
  SSL_CTX_set_num_tickets(context.get(), 0);
  // The default callback prompts on the terminal for the passphrase of an encrypted key.
  SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return -1; });
  return context;
}

OpenSslPointer<SSL_CTX> load_context(const security::CredentialPaths& paths) {
  OpenSslPointer<SSL_CTX> context = create_ingest_context();
  if (SSL_CTX_use_certificate_chain_file(context.get(), paths.certificate_file.c_str()) != 1) {
    throw Error("bad_certificate", "cannot load a PEM certificate chain from {}: {}",
                paths.certificate_file.string(), take_openssl_error());
  }
  if (SSL_CTX_use_PrivateKey_file(context.get(), paths.private_key_file.c_str(),
                                  SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    throw Error("bad_certificate", "cannot load the unencrypted PEM key of {} from {}: {}",
                paths.certificate_file.string(), paths.private_key_file.string(),
                take_openssl_error());
  }
  security::check_key_permissions(paths.private_key_file, "bad_certificate");
  return context;
}

// Returns the leaf certificate, and then the others of its file.
std::vector<const X509*> list_certificates(SSL_CTX* context) {
  std::vector<const X509*> certificates{SSL_CTX_get0_certificate(context)};
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, &chain);
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    certificates.push_back(sk_X509_value(chain, index));
  }
  return certificates;
}

bool has_expired(const X509* certificate) {
  return X509_cmp_current_time(X509_get0_notAfter(certificate)) <= 0;
}

bool has_validity_started(const X509* certificate) {
  return X509_cmp_current_time(X509_get0_notBefore(certificate)) < 0;
}

bool is_valid(const X509* certificate) {
  return has_validity_started(certificate) && !has_expired(certificate);
}

OpenSslPointer<SSL_CTX> load_unexpired_context(const security::CredentialPaths& paths) {
  OpenSslPointer<SSL_CTX> context = load_context(paths);
  if (has_expired(SSL_CTX_get0_certificate(context.get()))) {
    throw Error("bad_certificate", "the certificate in {} has expired",
                paths.certificate_file.string());
  }
  return context;
}

void check_chain_validity(SSL_CTX* context, const std::filesystem::path& path) {
  int position = 0;
  for (const X509* certificate : list_certificates(context)) {
    ++position;
    if (has_expired(certificate)) {
      throw Error("bad_certificate", "certificate {} in {} has expired", position, path.string());
    }
    if (!has_validity_started(certificate)) {
      throw Error("bad_certificate", "certificate {} in {} is not yet valid", position,
                  path.string());
    }
  }
}

void copy_credentials(SSL_CTX* source, SSL_CTX* destination) {
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(source, &chain);
  if (SSL_CTX_use_cert_and_key(destination, SSL_CTX_get0_certificate(source),
                               SSL_CTX_get0_privatekey(source), chain, 1) != 1) {
    throw Error("bad_certificate", "cannot use the certificate: {}", take_openssl_error());
  }
}

// Returns empty strings if a file is unreadable. load_context reports the cause.
security::Credentials read_file_content(const security::CredentialPaths& paths) {
  try {
    return security::read_credentials(paths);
  } catch (const Error&) {
    return {};
  }
}

}  // namespace

TlsContext::TlsContext(TlsOptions options)
    : options_(std::move(options)), file_content_(read_file_content(options_.paths)) {
  replace_contexts(load_context(options_.paths).get());
  thread_ = std::jthread([this](const std::stop_token& stop_token) { watch_files(stop_token); });
}

OpenSslPointer<SSL> TlsContext::create_session(TlsProfile profile) const {
  const std::lock_guard lock(mutex_);
  return OpenSslPointer<SSL>(
      SSL_new((profile == TlsProfile::kViewer ? viewer_context_ : ingest_context_).get()));
}

std::chrono::sys_seconds TlsContext::get_expiry_time() const {
  const std::lock_guard lock(mutex_);
  auto expiry_time = std::chrono::sys_seconds::max();
  for (const X509* certificate : list_certificates(viewer_context_.get())) {
    expiry_time = std::min(expiry_time, security::read_expiry_time(certificate));
  }
  return expiry_time;
}

void TlsContext::replace_contexts(SSL_CTX* source) {
  const security::CryptoLibrary library = security::get_accelerated_library();
  OpenSslPointer<SSL_CTX> viewer_context = create_viewer_context(library);
  OpenSslPointer<SSL_CTX> tls12_context =
      create_viewer_context({library.context, "provider=default"});
  OpenSslPointer<SSL_CTX> ingest_context = create_ingest_context();
  SSL_CTX_set_tlsext_servername_callback(viewer_context.get(), select_viewer_context);
  SSL_CTX_set_tlsext_servername_arg(viewer_context.get(), this);
  copy_credentials(source, viewer_context.get());
  copy_credentials(source, tls12_context.get());
  copy_credentials(source, ingest_context.get());
  ticket_key_time_ = MonotonicClock::now();
  const std::lock_guard lock(mutex_);
  viewer_context_.swap(viewer_context);
  tls12_context_.swap(tls12_context);
  ingest_context_.swap(ingest_context);
}

int TlsContext::select_viewer_context(SSL* session, int* /*alert*/, void* argument) {
  if (SSL_version(session) == TLS1_3_VERSION) return SSL_TLSEXT_ERR_NOACK;
  const auto& self = *static_cast<const TlsContext*>(argument);
  const std::lock_guard lock(self.mutex_);
  return SSL_set_SSL_CTX(session, self.tls12_context_.get()) != nullptr
             ? SSL_TLSEXT_ERR_NOACK
             : SSL_TLSEXT_ERR_ALERT_FATAL;
}

void TlsContext::rotate_ticket_key() {
  try {
    replace_contexts(ingest_context_.get());
  } catch (const Error& error) {
    if (options_.reload_handler) options_.reload_handler(error.get_message());
  }
}

void TlsContext::request_reload() {
  const std::lock_guard lock(request_mutex_);
  is_reload_requested_ = true;
  reload_requested_.notify_one();
}

void TlsContext::watch_files(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "vmesh-tls");
  while (true) {
    std::unique_lock lock(request_mutex_);
    reload_requested_.wait_for(lock, stop_token, options_.reload_interval,
                               [&] { return std::exchange(is_reload_requested_, false); });
    lock.unlock();
    if (stop_token.stop_requested()) return;
    if (MonotonicClock::now() - ticket_key_time_ >= options_.ticket_key_lifetime) {
      rotate_ticket_key();
    }
    security::Credentials content = read_file_content(options_.paths);
    if (content != file_content_) {
      file_content_ = std::move(content);
      reload_error_.clear();
    } else if (reload_error_.empty()) {
      continue;
    }
    reload_files();
  }
}

void TlsContext::check_files(const security::CredentialPaths& paths) {
  const TlsContext context({.paths = paths});
  check_chain_validity(load_unexpired_context(paths).get(), paths.certificate_file);
}

void TlsContext::reload_files() {
  std::string error_message;
  try {
    const OpenSslPointer<SSL_CTX> context = load_unexpired_context(options_.paths);
    // If the current chain is invalid too, the clock is behind, or clients bypass an intermediate.
    const std::vector<const X509*> current = list_certificates(ingest_context_.get());
    if (std::ranges::all_of(current, is_valid) ||
        (is_valid(current.front()) && !is_valid(SSL_CTX_get0_certificate(context.get())))) {
      check_chain_validity(context.get(), options_.paths.certificate_file);
    }
    replace_contexts(context.get());
  } catch (const Error& error) {
    error_message = error.get_message();
    if (error_message == reload_error_) return;
  }
  reload_error_ = error_message;
  if (options_.reload_handler) options_.reload_handler(error_message);
}

}  // namespace vmesh::http
