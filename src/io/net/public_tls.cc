#include "net/public_tls.h"

#include "core/error.h"
#include "security/openssl.h"

namespace vmesh::net {

namespace ssl = boost::asio::ssl;

std::shared_ptr<ssl::context> create_public_tls_context(
    const std::filesystem::path& authority_file) {
  auto context = std::make_shared<ssl::context>(ssl::context::tlsv13_client);
  context->set_verify_mode(ssl::verify_peer);
  if (authority_file.empty()) {
    context->set_default_verify_paths();
  } else if (SSL_CTX_load_verify_file(context->native_handle(), authority_file.c_str()) != 1) {
    throw Error("bad_certificate", "cannot load PEM certificates from {}: {}",
                authority_file.string(), security::take_openssl_error());
  }
  return context;
}

void require_host(SSL* session, const std::string& host) {
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), host.c_str()) == 1) return;
  SSL_set_hostflags(session, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
  if (host.empty() || SSL_set1_host(session, host.c_str()) != 1 ||
      SSL_set_tlsext_host_name(session, host.c_str()) != 1) {
    throw Error("bad_address", "host=\"{}\", expected an IP address or a DNS name", host);
  }
}

std::optional<std::string> find_verification_error(const SSL* session) {
  const long result = SSL_get_verify_result(session);
  if (result == X509_V_OK) return std::nullopt;
  return fmt::format("cannot verify the server's certificate: {}",
                     X509_verify_cert_error_string(result));
}

}  // namespace vmesh::net
