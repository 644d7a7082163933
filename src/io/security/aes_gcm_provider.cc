#include "security/aes_gcm_provider.h"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <new>
#include <utility>

namespace vmesh::security {
namespace {

constexpr std::size_t kKeySize = sizeof(AesGcmEngine::Key);
constexpr std::size_t kNonceSize = sizeof(AesGcmEngine::Nonce);
constexpr std::size_t kTagSize = sizeof(AesGcmEngine::Tag);

// The expanded key takes over 1 KiB, so it is in the thread's engine and not here.
struct CipherState {
  // A message must begin with a new nonce, so kFinished accepts no input.
  enum class Phase : std::uint8_t { kNoNonce, kHasNonce, kStarted, kFinished };

  std::uint64_t key_id;  // Unique in the process. 0 without a key.
  AesGcmEngine::Key key;
  AesGcmEngine::Nonce nonce;
  AesGcmEngine::Tag tag;
  AesGcmBackend backend;
  Phase phase;
  bool is_encrypting;
  bool has_expected_tag;
};
using Phase = CipherState::Phase;
std::atomic<std::uint64_t> last_key_id = 0;

struct ThreadState {
  std::unique_ptr<AesGcmEngine> engine;
  AesGcmBackend backend = AesGcmBackend::kOpenSsl;  // Of `engine`.
  std::uint64_t key_id = 0;                         // Of the key in `engine`.
};
thread_local ThreadState thread_state;

bool load_key(const CipherState& state) {
  if (thread_state.key_id == state.key_id) return true;
  thread_state.key_id = 0;
  if (!thread_state.engine || thread_state.backend != state.backend) {
    thread_state.engine = create_aes_gcm_engine(state.backend);
    thread_state.backend = state.backend;
  }
  if (!thread_state.engine || !thread_state.engine->set_key(state.key)) return false;
  thread_state.key_id = state.key_id;
  return true;
}

bool start_message(CipherState& state, std::span<const std::uint8_t> associated_data) {
  if (state.key_id == 0 || state.phase != Phase::kHasNonce || !load_key(state) ||
      !thread_state.engine->start_message(state.is_encrypting, state.nonce, associated_data)) {
    return false;
  }
  state.phase = Phase::kStarted;
  return true;
}

// Returns whether the thread's engine holds the message of `state`.
bool continue_message(CipherState& state) {
  if (state.phase != Phase::kStarted) return start_message(state, {});
  return thread_state.key_id == state.key_id;
}

// The callbacks below follow provider-cipher(7): 1 is success and 0 is failure.

void* create_state(const AesGcmBackend* backend) {
  return new (std::nothrow) CipherState{.backend = *backend};
}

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
    std::copy_n(key, kKeySize, state->key.begin());
    state->key_id = ++last_key_id;
  }
  if (nonce != nullptr) {
    std::copy_n(nonce, kNonceSize, state->nonce.begin());
    state->phase = Phase::kHasNonce;
  }
  return set_state_parameters(state, parameters);
}

// With a null `output`, `input` is the associated data.
int update_message(CipherState* state, std::uint8_t* output, std::size_t* output_size,
                   std::size_t output_capacity, const std::uint8_t* input, std::size_t size) {
  *output_size = size;
  if (size == 0) return 1;
  if (input == nullptr) return 0;
  if (output == nullptr) return start_message(*state, {input, size});
  if (output_capacity < size || !continue_message(*state)) return 0;
  return thread_state.engine->transform_bytes({input, size}, output);
}

int finish_message(CipherState* state, std::uint8_t* /*output*/, std::size_t* output_size,
                   std::size_t /*output_capacity*/) {
  *output_size = 0;
  const bool has_expected_tag = std::exchange(state->has_expected_tag, false);
  AesGcmEngine::Tag tag{};
  if (!continue_message(*state) || !thread_state.engine->finish_message(tag)) return 0;
  state->phase = Phase::kFinished;
  if (!state->is_encrypting) {
    return has_expected_tag && CRYPTO_memcmp(tag.data(), state->tag.data(), kTagSize) == 0;
  }
  state->tag = tag;
  return 1;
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

template <AesGcmBackend Backend>
int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** provider_functions, void** provider) {
  static const std::array functions{
      create_dispatch(OSSL_FUNC_PROVIDER_QUERY_OPERATION, query_operation), OSSL_DISPATCH{}};
  *provider_functions = functions.data();
  static AesGcmBackend backend = Backend;
  *provider = &backend;
  return 1;
}

template <AesGcmBackend Backend>
CryptoLibrary create_library() {
  if (!create_aes_gcm_engine(Backend)) return {};
  OSSL_LIB_CTX* context = OSSL_LIB_CTX_new();
  if (context == nullptr) return {};
  if (OSSL_PROVIDER_add_builtin(context, "vmesh", initialize_provider<Backend>) != 1 ||
      OSSL_PROVIDER_load(context, "default") == nullptr ||
      OSSL_PROVIDER_load(context, "vmesh") == nullptr) {
    OSSL_LIB_CTX_free(context);
    return {};
  }
  return {context, "?provider=vmesh"};
}

}  // namespace

CryptoLibrary get_accelerated_library(AesGcmBackend backend) {
  if (backend == AesGcmBackend::kIpsecMb) {
    static const CryptoLibrary library = create_library<AesGcmBackend::kIpsecMb>();
    return library;
  }
  if (backend == AesGcmBackend::kLibgcrypt) {
    static const CryptoLibrary library = create_library<AesGcmBackend::kLibgcrypt>();
    return library;
  }
  return {};
}

}  // namespace vmesh::security
