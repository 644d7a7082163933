#include "security/aes_gcm_provider.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "security/certificates.h"
#include "security/openssl.h"
#include "security/record_batch.h"
#include "security/record_stream.h"
#include "support/temporary_directory.h"

namespace vmesh::security {
namespace {

using Bytes = std::vector<unsigned char>;
constexpr int kTagSize = 16;

Bytes create_random_bytes(std::size_t size, unsigned seed) {
  std::mt19937 random(seed);
  Bytes bytes(size);
  for (unsigned char& byte : bytes) byte = static_cast<unsigned char>(random());
  return bytes;
}

// One direction of a connection. A record is the ciphertext, then the tag.
class RecordCipher {
 public:
  RecordCipher(const CryptoLibrary& library, unsigned key_seed, bool is_encrypting) {
    const OpenSslPointer<EVP_CIPHER> cipher(
        EVP_CIPHER_fetch(library.context, "AES-128-GCM", library.properties));
    EVP_CipherInit(state_.get(), cipher.get(), create_random_bytes(16, key_seed).data(), nullptr,
                   is_encrypting);
  }

  bool start_record() {
    const Bytes nonce = create_random_bytes(12, ++record_count_);  // Also the associated data.
    int size = 0;
    return EVP_CipherInit_ex(state_.get(), nullptr, nullptr, nullptr, nonce.data(), -1) == 1 &&
           EVP_CipherUpdate(state_.get(), nullptr, &size, nonce.data(), 5) == 1;
  }

  bool finish_record(Bytes& data) {
    int size = static_cast<int>(data.size());
    return EVP_CipherUpdate(state_.get(), data.data(), &size, data.data(), size) == 1 &&
           EVP_CipherFinal_ex(state_.get(), data.data(), &size) == 1;
  }

  Bytes encrypt_record(Bytes data) {
    EXPECT_TRUE(start_record() && finish_record(data));
    data.resize(data.size() + kTagSize);
    EVP_CIPHER_CTX_ctrl(state_.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, &*(data.end() - kTagSize));
    return data;
  }

  std::optional<Bytes> decrypt_record(Bytes data) {
    EVP_CIPHER_CTX_ctrl(state_.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, &*(data.end() - kTagSize));
    data.resize(data.size() - kTagSize);
    return start_record() && finish_record(data) ? std::optional(data) : std::nullopt;
  }

 private:
  OpenSslPointer<EVP_CIPHER_CTX> state_{EVP_CIPHER_CTX_new()};
  unsigned record_count_ = 0;
};

// A server session that writes to a RecordBatch, and its client with OpenSSL's own ciphers.
class SessionPair final : private RecordStream {
 public:
  explicit SessionPair(const CryptoLibrary& library) {
    const test::TemporaryDirectory directory;
    const CredentialPaths paths{directory.get_path() / "a.pem", directory.get_path() / "a.key"};
    write_credentials(paths, create_authority("server"));
    const OpenSslPointer<SSL_CTX> context(
        SSL_CTX_new_ex(library.context, library.properties, TLS_server_method()));
    SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256");
    const OpenSslPointer<SSL_CTX> client_context(SSL_CTX_new(TLS_client_method()));
    server.reset(SSL_new(context.get()));
    SSL_use_certificate_file(server.get(), paths.certificate_file.c_str(), SSL_FILETYPE_PEM);
    SSL_use_PrivateKey_file(server.get(), paths.private_key_file.c_str(), SSL_FILETYPE_PEM);
    EXPECT_TRUE(attach_stream(server.get(), *this));
    client_.reset(SSL_new(client_context.get()));
    SSL_set_bio(client_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_connect(client_.get());
    SSL_accept(server.get());
    receive_batch();
    EXPECT_EQ(SSL_accept(server.get()), 1);
    receive_batch();
  }

  // Returns the plaintext that the client reads from the batch.
  std::string receive_batch() {
    const std::string_view records = batch.take_records();
    BIO_write(SSL_get_rbio(client_.get()), records.data(), static_cast<int>(records.size()));
    std::string plaintext;
    std::array<char, 4096> buffer{};
    for (std::size_t size = 0; SSL_read_ex(client_.get(), buffer.data(), buffer.size(), &size);) {
      plaintext.append(buffer.data(), size);
    }
    return plaintext;
  }

  OpenSslPointer<SSL> server;
  RecordBatch batch;

 private:
  std::size_t read_records(std::span<char> buffer) override {
    std::size_t size = 0;
    BIO_read_ex(SSL_get_wbio(client_.get()), buffer.data(), buffer.size(), &size);
    return size;
  }
  void write_records(std::string_view records) override { batch.append_records(records); }

  OpenSslPointer<SSL> client_;
};

class AesGcmProviderTest : public testing::TestWithParam<AesGcmBackend> {
 protected:
  void SetUp() override {
    if (library_.context == nullptr) GTEST_SKIP() << "this host lacks the backend";
  }

  const CryptoLibrary library_ = get_accelerated_library(GetParam());
};

INSTANTIATE_TEST_SUITE_P(Backends, AesGcmProviderTest,
                         testing::Values(AesGcmBackend::kLibgcrypt, AesGcmBackend::kIpsecMb));

TEST_P(AesGcmProviderTest, MatchesOpenSslWhileKeysAlternate) {
  RecordCipher encryptor(library_, 1, true);
  RecordCipher expected_encryptor({}, 1, true);
  RecordCipher decryptor(library_, 2, false);
  RecordCipher peer_encryptor({}, 2, true);
  for (std::size_t size = 1; size <= 16385; size += size < 1100 ? 1 : 1019) {
    const Bytes plaintext = create_random_bytes(size, size);
    for (std::size_t count = 0; count <= size % 2; ++count) {
      ASSERT_EQ(encryptor.encrypt_record(plaintext), expected_encryptor.encrypt_record(plaintext))
          << size;
    }
    for (std::size_t count = 0; count <= size % 3; ++count) {
      ASSERT_EQ(decryptor.decrypt_record(peer_encryptor.encrypt_record(plaintext)), plaintext)
          << size;
    }
  }
}

TEST_P(AesGcmProviderTest, RejectsModifiedCiphertextOrTag) {
  RecordCipher encryptor({}, 1, true);
  RecordCipher decryptor(library_, 1, false);
  for (const std::size_t modified_index : {0, 999, 1000, 1015}) {
    Bytes record = encryptor.encrypt_record(Bytes(1000));
    record.at(modified_index) ^= 1;
    EXPECT_EQ(decryptor.decrypt_record(record), std::nullopt) << modified_index;
  }
  EXPECT_EQ(decryptor.decrypt_record(encryptor.encrypt_record(Bytes(1000))), Bytes(1000));
}

TEST_P(AesGcmProviderTest, FailsOnlyTheMessageThatAnotherKeyInterrupted) {
  RecordCipher first(library_, 1, true);
  RecordCipher second(library_, 2, true);
  Bytes data(100);
  ASSERT_TRUE(first.start_record());
  EXPECT_EQ(second.encrypt_record(data), RecordCipher({}, 2, true).encrypt_record(data));
  EXPECT_FALSE(first.finish_record(data));
}

TEST_P(AesGcmProviderTest, BatchesRecordsOfAnySizeAcrossKeyUpdates) {
  SessionPair sessions(library_);
  for (const std::size_t size : {1, 8190, 8191, 16384, 16385, 40'000, 300'000}) {
    const Bytes bytes = create_random_bytes(size, size);
    const std::string plaintext(bytes.begin(), bytes.end());
    ASSERT_TRUE(sessions.batch.encrypt_bytes(sessions.server.get(), plaintext));
    ASSERT_EQ(SSL_key_update(sessions.server.get(), SSL_KEY_UPDATE_NOT_REQUESTED), 1);
    ASSERT_TRUE(sessions.batch.encrypt_bytes(sessions.server.get(), plaintext));
    EXPECT_TRUE(sessions.receive_batch() == plaintext + plaintext) << size;
  }
}

TEST_P(AesGcmProviderTest, FailsWithoutBatchingPlaintextIfRedirectedRecordIsBuffered) {
  for (const long buffer_size : {4096, 20'000, 100'000}) {
    SessionPair sessions(library_);
    SSL* server = sessions.server.get();
    BIO* buffer = BIO_new(BIO_f_buffer());
    BIO_set_write_buffer_size(buffer, buffer_size);
    BIO_up_ref(SSL_get_wbio(server));
    SSL_set0_wbio(server, BIO_push(buffer, SSL_get_wbio(server)));
    BIO_puts(buffer, "x");  // An empty buffer would pass a large record through.
    EXPECT_FALSE(sessions.batch.encrypt_bytes(server, std::string(50'000, 'p'))) << buffer_size;
    EXPECT_EQ(sessions.batch.take_records().size(), 0);
  }
}

}  // namespace
}  // namespace vmesh::security
