#pragma once

#include <boost/asio/ssl/context.hpp>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>

namespace vmesh::net {

// Returns a client context for the public ports of nodes. It trusts the PEM certificates in
// `authority_file` or, if that is empty, the system's. Throws Error("bad_certificate").
[[nodiscard]] std::shared_ptr<boost::asio::ssl::context> create_public_tls_context(
    const std::filesystem::path& authority_file);

// Makes the handshake fail unless the certificate names `host`, an IP address or a DNS name.
void require_host(SSL* session, const std::string& host);

// Returns why `session` rejected the server's certificate, if it did.
[[nodiscard]] std::optional<std::string> find_verification_error(const SSL* session);

}  // namespace vmesh::net
