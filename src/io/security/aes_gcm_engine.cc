#include "security/aes_gcm_engine.h"

#include <gcrypt.h>

#include <utility>

#ifdef VMESH_HAVE_IPSEC_MB
#include <intel-ipsec-mb.h>
#endif

namespace vmesh::security {
namespace {

class LibgcryptEngine final : public AesGcmEngine {
 public:
  static std::unique_ptr<AesGcmEngine> create_engine() {
    // In FIPS mode, the library does not accept the nonces of its caller.
    static const bool is_usable = gcry_check_version(GCRYPT_VERSION) != nullptr &&
                                  !gcry_fips_mode_active() &&
                                  gcry_control(GCRYCTL_INITIALIZATION_FINISHED, 0) == 0;
    gcry_cipher_hd_t handle = nullptr;
    if (!is_usable || gcry_cipher_open(&handle, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_GCM, 0) != 0) {
      return nullptr;
    }
    return std::make_unique<LibgcryptEngine>(handle);
  }

  explicit LibgcryptEngine(gcry_cipher_hd_t handle) : handle_(handle, gcry_cipher_close) {}

  bool set_key(const Key& key) override {
    return gcry_cipher_setkey(handle_.get(), key.data(), key.size()) == 0;
  }

  bool start_message(bool is_encrypting, const Nonce& nonce,
                     std::span<const std::uint8_t> associated_data) override {
    // Neither a new key nor a new nonce discards the buffered bytes of an unfinished message.
    if (std::exchange(has_message_, true) && gcry_cipher_reset(handle_.get()) != 0) return false;
    transform_ = is_encrypting ? gcry_cipher_encrypt : gcry_cipher_decrypt;
    return gcry_cipher_setiv(handle_.get(), nonce.data(), nonce.size()) == 0 &&
           gcry_cipher_authenticate(handle_.get(), associated_data.data(),
                                    associated_data.size()) == 0;
  }

  bool transform_bytes(std::span<const std::uint8_t> input, std::uint8_t* output) override {
    if (output == input.data()) {
      return transform_(handle_.get(), output, input.size(), nullptr, 0) == 0;
    }
    return transform_(handle_.get(), output, input.size(), input.data(), input.size()) == 0;
  }

  bool finish_message(Tag& tag) override {
    has_message_ = gcry_cipher_gettag(handle_.get(), tag.data(), tag.size()) != 0;
    return !has_message_;
  }

 private:
  std::unique_ptr<gcry_cipher_handle, decltype(&gcry_cipher_close)> handle_;
  decltype(&gcry_cipher_encrypt) transform_ = gcry_cipher_encrypt;
  bool has_message_ = false;
};

#ifdef VMESH_HAVE_IPSEC_MB

class IpsecMbEngine final : public AesGcmEngine {
 public:
  static std::unique_ptr<AesGcmEngine> create_engine() {
    // Only its table of stateless GCM functions is used, so threads can share it.
    static IMB_MGR* const manager = []() -> IMB_MGR* {
      if ((imb_get_feature_flags() & IMB_FEATURE_AESNI) == 0) return nullptr;
      IMB_MGR* value = alloc_mb_mgr(0);
      if (value != nullptr) init_mb_mgr_auto(value, nullptr);
      return value != nullptr && imb_get_errno(value) == 0 ? value : nullptr;
    }();
    return manager != nullptr ? std::make_unique<IpsecMbEngine>(manager) : nullptr;
  }

  explicit IpsecMbEngine(IMB_MGR* manager) : manager_(manager) {}
  ~IpsecMbEngine() override { imb_clear_mem(&key_, sizeof key_); }

  bool set_key(const Key& key) override {
    IMB_AES128_GCM_PRE(manager_, key.data(), &key_);
    return true;
  }

  bool start_message(bool is_encrypting, const Nonce& nonce,
                     std::span<const std::uint8_t> associated_data) override {
    is_encrypting_ = is_encrypting;
    IMB_AES128_GCM_INIT(manager_, &key_, &message_, nonce.data(), associated_data.data(),
                        associated_data.size());
    return true;
  }

  bool transform_bytes(std::span<const std::uint8_t> input, std::uint8_t* output) override {
    if (is_encrypting_) {
      IMB_AES128_GCM_ENC_UPDATE(manager_, &key_, &message_, output, input.data(), input.size());
    } else {
      IMB_AES128_GCM_DEC_UPDATE(manager_, &key_, &message_, output, input.data(), input.size());
    }
    return true;
  }

  bool finish_message(Tag& tag) override {
    if (is_encrypting_) {
      IMB_AES128_GCM_ENC_FINALIZE(manager_, &key_, &message_, tag.data(), tag.size());
    } else {
      IMB_AES128_GCM_DEC_FINALIZE(manager_, &key_, &message_, tag.data(), tag.size());
    }
    return true;
  }

  bool transform_message(bool is_encrypting, const Nonce& nonce,
                         std::span<const std::uint8_t> associated_data,
                         std::span<const std::uint8_t> input, std::uint8_t* output,
                         Tag& tag) override {
    (is_encrypting ? manager_->gcm128_enc : manager_->gcm128_dec)(
        &key_, &message_, output, input.data(), input.size(), nonce.data(), associated_data.data(),
        associated_data.size(), tag.data(), tag.size());
    return true;
  }

 private:
  alignas(64) gcm_key_data key_{};
  gcm_context_data message_{};
  IMB_MGR* manager_;
  bool is_encrypting_ = false;
};

#endif

}  // namespace

std::unique_ptr<AesGcmEngine> create_aes_gcm_engine(AesGcmBackend backend) {
#ifdef VMESH_HAVE_IPSEC_MB
  if (backend == AesGcmBackend::kIpsecMb) return IpsecMbEngine::create_engine();
#endif
  return backend == AesGcmBackend::kLibgcrypt ? LibgcryptEngine::create_engine() : nullptr;
}

AesGcmBackend select_aes_gcm_backend() {
#ifdef VMESH_HAVE_IPSEC_MB
  static const std::uint64_t flags = imb_get_feature_flags();  // CPUID traps in a virtual machine.
  const auto has_features = [](std::uint64_t features) { return (flags & features) == features; };
  if (has_features(IMB_FEATURE_AVX2 | IMB_FEATURE_VAES | IMB_FEATURE_VPCLMULQDQ)) {
    // intel-ipsec-mb 1.3 uses VAES only with AVX-512.
    return has_features(IMB_FEATURE_AVX512_SKX) ? AesGcmBackend::kIpsecMb
                                                : AesGcmBackend::kLibgcrypt;
  }
#endif
  return AesGcmBackend::kOpenSsl;
}

}  // namespace vmesh::security
