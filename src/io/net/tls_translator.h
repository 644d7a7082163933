#pragma once

#include <memory>

#include "net/ingest_translator.h"
#include "security/key_updater.h"
#include "security/openssl.h"

namespace vmesh::net {

// Carries the protocol of `inner` inside the server side of a TLS session.
class TlsTranslator : public IngestTranslator {
 public:
  // Close to the cipher's limit, because Mbed TLS closes the connection on a KeyUpdate.
  static constexpr std::uint64_t kKeyUsageLimit = std::uint64_t{1} << 38;

  // With a null `session`, parse_message throws.
  TlsTranslator(security::OpenSslPointer<SSL> session, std::unique_ptr<IngestTranslator> inner,
                std::uint64_t key_usage_limit = kKeyUsageLimit);

  // Also throws Error("tls_failed").
  std::optional<FramedMessage> parse_message(std::string_view& input, std::string& output) override;
  [[nodiscard]] bool has_yielded() const override { return inner_->has_yielded(); }
  // Discards the message unless the handshake has completed.
  void encode_message(std::uint8_t type, std::string_view body, std::string& output) override;
  std::vector<FramedMessage> finish_input() override { return inner_->finish_input(); }
  [[nodiscard]] std::string_view get_opening_name() const override {
    return inner_->get_opening_name();
  }

 private:
  // Replaces plaintext_ with that of the next record. Returns false if that is incomplete.
  bool decrypt_record(std::string& output);
  // Appends the records of reply_, and any that the handshake has produced.
  void flush_reply(std::string& output);

  security::OpenSslPointer<SSL> session_;
  std::unique_ptr<IngestTranslator> inner_;
  security::KeyUpdater key_updater_;
  std::string reply_;  // Output of inner_ that is not yet encrypted.
  std::string plaintext_;
  std::string_view unparsed_plaintext_;  // The end of plaintext_.
  bool has_ended_ = false;               // The client sent close_notify.
};

}  // namespace vmesh::net
