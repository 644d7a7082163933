#include "security/openssl.h"

#include <openssl/err.h>

#include <ctime>
#include <system_error>

namespace vmesh::security {

std::string take_openssl_error() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

std::optional<std::string> take_session_error(const SSL* session, int result) {
  const int cause = SSL_get_error(session, result);
  if (cause == SSL_ERROR_WANT_READ) return std::nullopt;
  std::string error =
      cause == SSL_ERROR_ZERO_RETURN ? "the peer closed the session" : take_openssl_error();
  ERR_clear_error();
  if (const long verify_result = SSL_get_verify_result(session); verify_result != X509_V_OK) {
    error += std::string(": ") + X509_verify_cert_error_string(verify_result);
  }
  return error;
}

std::chrono::sys_seconds read_expiry_time(const X509* certificate) {
  std::tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time);
  return std::chrono::sys_seconds(std::chrono::seconds(::timegm(&time)));
}

}  // namespace vmesh::security
