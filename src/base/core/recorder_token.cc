#include "core/recorder_token.h"

#include <fmt/core.h>
#include <openssl/crypto.h>

#include "core/digest.h"

namespace vmesh {
namespace {

constexpr std::size_t kTokenByteCount = 16;

}  // namespace

// A publisher can compute stream_key_hash, but does not know creation_id.
std::string create_recorder_token(const pb::ChannelConfig& config) {
  return encode_hex(
      derive_key(fmt::format("{:016x}{}", config.creation_id(), config.stream_key_hash()),
                 "recorder " + config.name(), kTokenByteCount));
}

bool is_recorder_token(const pb::ChannelConfig& config, std::string_view token) {
  return config.record() && token.size() == 2 * kTokenByteCount &&
         CRYPTO_memcmp(create_recorder_token(config).data(), token.data(), token.size()) == 0;
}

}  // namespace vmesh
