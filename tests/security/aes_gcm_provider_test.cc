#include "security/aes_gcm_provider.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "security/openssl.h"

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

}  // namespace
}  // namespace vmesh::security
