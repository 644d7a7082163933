#include "security/aes_gcm_provider.h"

#ifdef VMESH_HAVE_IPSEC_MB

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <new>
#include <utility>

namespace vmesh::security {
namespace {

constexpr std::size_t kKeySize = 16;
constexpr std::size_t kNonceSize = 12;
constexpr std::size_t kTagSize = 16;

// Only its table of stateless GCM functions is used, so threads can share it.
IMB_MGR* get_manager() {
  static IMB_MGR* const manager = [] {
    IMB_MGR* value = alloc_mb_mgr(0);
    if (value != nullptr) init_mb_mgr_auto(value, nullptr);
    return value;
  }();
  return manager;
}

struct CipherState {
  // A message must begin with a new nonce, so kFinished accepts no input.
  enum class Phase : std::uint8_t { kNoNonce, kHasNonce, kStarted, kFinished };

  alignas(64) gcm_key_data key;
  gcm_context_data message;
  std::array<std::uint8_t, kNonceSize> nonce;
  std::array<std::uint8_t, kTagSize> tag;
  Phase phase;
  bool is_encrypting;
  bool has_key;
  bool has_expected_tag;
};
using Phase = CipherState::Phase;

// The callbacks below follow provider-cipher(7): 1 is success and 0 is failure.

void* create_state(void* /*provider*/) { return new (std::nothrow) CipherState{}; }

void destroy_state(CipherState* state) {
  if (state != nullptr) OPENSSL_cleanse(state, sizeof *state);
  delete state;
}

int set_state_parameters(CipherState* state, const OSSL_PARAM* parameters) {
  if (const auto* entry = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_IVLEN)) {
    std::size_t size = 0;
    if (OSSL_PARAM_get_size_t(entry, &size) != 1 || size != kNonceSize) return 0;
  }
  if (const auto* entry = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_TAG)) {
    if (state->is_encrypting || entry->data == nullptr || entry->data_size != kTagSize) return 0;
    std::copy_n(static_cast<const std::uint8_t*>(entry->data), kTagSize, state->tag.begin());
    state->has_expected_tag = true;
  }
  // The record format of TLS 1.2 is not supported.
  return OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_TLS1_IV_FIXED) == nullptr;
}

bool set_number(OSSL_PARAM* parameters, const char* name, std::size_t value) {
  OSSL_PARAM* entry = OSSL_PARAM_locate(parameters, name);
  return entry == nullptr || OSSL_PARAM_set_size_t(entry, value) == 1;
}

int get_cipher_parameters(OSSL_PARAM* parameters) {
  return set_number(parameters, OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE) &&
         set_number(parameters, OSSL_CIPHER_PARAM_KEYLEN, kKeySize) &&
         set_number(parameters, OSSL_CIPHER_PARAM_IVLEN, kNonceSize) &&
         set_number(parameters, OSSL_CIPHER_PARAM_BLOCK_SIZE, 1) &&
         set_number(parameters, OSSL_CIPHER_PARAM_AEAD, 1) &&
         set_number(parameters, OSSL_CIPHER_PARAM_CUSTOM_IV, 1);
}

int get_state_parameters(CipherState* state, OSSL_PARAM* parameters) {
  if (OSSL_PARAM* entry = OSSL_PARAM_locate(parameters, OSSL_CIPHER_PARAM_AEAD_TAG)) {
    if (!state->is_encrypting || state->phase != Phase::kFinished ||
        OSSL_PARAM_set_octet_string(entry, state->tag.data(), kTagSize) != 1) {
      return 0;
    }
  }
  return set_number(parameters, OSSL_CIPHER_PARAM_IVLEN, kNonceSize) &&
         set_number(parameters, OSSL_CIPHER_PARAM_KEYLEN, kKeySize) &&
         set_number(parameters, OSSL_CIPHER_PARAM_AEAD_TAGLEN, kTagSize);
}

template <bool IsEncrypting>
int initialize_state(CipherState* state, const std::uint8_t* key, std::size_t key_size,
                     const std::uint8_t* nonce, std::size_t nonce_size,
                     const OSSL_PARAM* parameters) {
  if ((key != nullptr && key_size != kKeySize) || (nonce != nullptr && nonce_size != kNonceSize)) {
    return 0;
  }
  state->is_encrypting = IsEncrypting;
  if (state->phase != Phase::kHasNonce) state->phase = Phase::kNoNonce;
  if (key != nullptr) {
    IMB_AES128_GCM_PRE(get_manager(), key, &state->key);
    state->has_key = true;
  }
  if (nonce != nullptr) {
    std::copy_n(nonce, kNonceSize, state->nonce.begin());
    state->phase = Phase::kHasNonce;
  }
  return set_state_parameters(state, parameters);
}

bool start_message(CipherState* state, const std::uint8_t* associated_data, std::size_t size) {
  if (!state->has_key || state->phase != Phase::kHasNonce) return false;
  IMB_AES128_GCM_INIT(get_manager(), &state->key, &state->message, state->nonce.data(),
                      associated_data, size);
  state->phase = Phase::kStarted;
  return true;
}

// With a null `output`, `input` is the associated data.
int update_message(CipherState* state, std::uint8_t* output, std::size_t* output_size,
                   std::size_t output_capacity, const std::uint8_t* input, std::size_t size) {
  *output_size = size;
  if (size == 0) return 1;
  if (input == nullptr) return 0;
  if (output == nullptr) return start_message(state, input, size);
  if (output_capacity < size) return 0;
  if (state->phase != Phase::kStarted && !start_message(state, nullptr, 0)) return 0;
  if (state->is_encrypting) {
    IMB_AES128_GCM_ENC_UPDATE(get_manager(), &state->key, &state->message, output, input, size);
  } else {
    IMB_AES128_GCM_DEC_UPDATE(get_manager(), &state->key, &state->message, output, input, size);
  }
  return 1;
}

int finish_message(CipherState* state, std::uint8_t* /*output*/, std::size_t* output_size,
                   std::size_t /*output_capacity*/) {
  *output_size = 0;
  if (state->phase != Phase::kStarted && !start_message(state, nullptr, 0)) return 0;
  state->phase = Phase::kFinished;
  const bool has_expected_tag = std::exchange(state->has_expected_tag, false);
  if (state->is_encrypting) {
    IMB_AES128_GCM_ENC_FINALIZE(get_manager(), &state->key, &state->message, state->tag.data(),
                                kTagSize);
    return 1;
  }
  std::array<std::uint8_t, kTagSize> tag{};
  IMB_AES128_GCM_DEC_FINALIZE(get_manager(), &state->key, &state->message, tag.data(), kTagSize);
  return has_expected_tag && CRYPTO_memcmp(tag.data(), state->tag.data(), kTagSize) == 0;
}

template <typename Function>
OSSL_DISPATCH create_dispatch(int identifier, Function* function) {
  return {identifier, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* query_operation(void* /*provider*/, int operation, int* forbids_caching) {
  static const std::array functions{
      create_dispatch(OSSL_FUNC_CIPHER_NEWCTX, create_state),
      create_dispatch(OSSL_FUNC_CIPHER_FREECTX, destroy_state),
      create_dispatch(OSSL_FUNC_CIPHER_ENCRYPT_INIT, initialize_state<true>),
      create_dispatch(OSSL_FUNC_CIPHER_DECRYPT_INIT, initialize_state<false>),
      create_dispatch(OSSL_FUNC_CIPHER_UPDATE, update_message),
      create_dispatch(OSSL_FUNC_CIPHER_FINAL, finish_message),
      create_dispatch(OSSL_FUNC_CIPHER_GET_PARAMS, get_cipher_parameters),
      create_dispatch(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_state_parameters),
      create_dispatch(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_state_parameters),
      OSSL_DISPATCH{}};
  static const std::array algorithms{
      OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM:2.16.840.1.101.3.4.1.6", "provider=vmesh",
                     functions.data(), nullptr},
      OSSL_ALGORITHM{}};
  *forbids_caching = 0;
  return operation == OSSL_OP_CIPHER ? algorithms.data() : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** provider_functions, void** provider) {
  static const std::array functions{
      create_dispatch(OSSL_FUNC_PROVIDER_QUERY_OPERATION, query_operation), OSSL_DISPATCH{}};
  *provider_functions = functions.data();
  *provider = nullptr;
  return 1;
}

CryptoLibrary create_library() {
  // Version 1.3 uses VAES only with AVX-512.
  constexpr std::uint64_t kFeatures =
      IMB_FEATURE_AVX512_SKX | IMB_FEATURE_VAES | IMB_FEATURE_VPCLMULQDQ;
  if ((imb_get_feature_flags() & kFeatures) != kFeatures || get_manager() == nullptr ||
      imb_get_errno(get_manager()) != 0) {
    return {};
  }
  OSSL_LIB_CTX* context = OSSL_LIB_CTX_new();
  if (context == nullptr) return {};
  if (OSSL_PROVIDER_add_builtin(context, "vmesh", initialize_provider) != 1 ||
      OSSL_PROVIDER_load(context, "default") == nullptr ||
      OSSL_PROVIDER_load(context, "vmesh") == nullptr) {
    OSSL_LIB_CTX_free(context);
    return {};
  }
  return {context, "?provider=vmesh"};
}

}  // namespace

CryptoLibrary get_accelerated_library() {
  static const CryptoLibrary library = create_library();
  return library;
}

}  // namespace vmesh::security

#else

vmesh::security::CryptoLibrary vmesh::security::get_accelerated_library() { return {}; }

#endif
