#include "core/stream_key.h"

#include "core/channel.h"
#include "core/digest.h"

namespace vmesh {

SrtCredentials derive_srt_credentials(std::string_view stream_key) {
  constexpr std::size_t kSize = 16;
  return {encode_hex(derive_key(stream_key, "vmesh srt token", kSize)),
          encode_hex(derive_key(stream_key, "vmesh srt passphrase", kSize))};
}

void set_stream_key(pb::ChannelConfig& config, std::string_view stream_key) {
  config.set_stream_key_hash(hash_stream_key(stream_key));
  if (config.codec() != pb::CODEC_H264) return;
  const SrtCredentials credentials = derive_srt_credentials(stream_key);
  config.set_srt_passphrase(credentials.passphrase);
  config.set_srt_token_hash(hash_stream_key(credentials.token));
}

void copy_stream_key(const pb::ChannelConfig& source, pb::ChannelConfig& destination) {
  destination.set_stream_key_hash(source.stream_key_hash());
  destination.set_stream_key_salt(source.stream_key_salt());
  destination.set_srt_passphrase(source.srt_passphrase());
  destination.set_srt_token_hash(source.srt_token_hash());
}

}  // namespace vmesh
