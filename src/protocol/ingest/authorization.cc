#include "ingest/authorization.h"

#include "core/channel.h"

namespace vmesh::ingest {

bool has_credentials(const Hello& hello, const pb::ChannelConfig& config) {
  if (!hello.srt_attestation) return hash_stream_key(hello.stream_key) == config.stream_key_hash();
  return hash_stream_key(hello.srt_attestation->token) == config.srt_token_hash();
}

void check_gateway_secret(const Hello& hello, const Settings& settings) {
  // Hashes are compared, so that the time of a comparison reveals nothing about the secret.
  if (hello.srt_attestation && (settings.srt_gateway_secret.empty() ||
                                hash_stream_key(hello.srt_attestation->gateway_secret) !=
                                    hash_stream_key(settings.srt_gateway_secret))) {
    throw Error("unauthorized", "HELLO has srt_token, which only this node's SRT gateway may send");
  }
}

std::optional<Error> find_refusal(const Hello& hello, Resolution resolution,
                                  const pb::ChannelConfig* config) {
  if (resolution == Resolution::kUnknown) {
    return Error("unknown_channel", "channel {} does not exist",
                 describe_client_name(hello.channel));
  }
  if (config == nullptr || resolution == Resolution::kUnavailable) {
    return Error("unavailable",
                 "no controller confirmed the existence and stream key of channel {}",
                 describe_client_name(hello.channel));
  }
  if (!hello.srt_attestation && !has_credentials(hello, *config)) {
    return Error("unauthorized", "stream_key is not the current key of channel {}", hello.channel);
  }
  if (hello.codec != config->codec()) {
    return Error("codec_mismatch",
                 "the stream has codec={0}, but channel {1} has codec={2}; run `vmesh channel "
                 "delete {1}` and `vmesh channel create {1} --codec {0}`, and use the new key",
                 get_codec_name(hello.codec), hello.channel, get_codec_name(config->codec()));
  }
  if (hello.srt_attestation && !has_credentials(hello, *config)) {
    return Error("unauthorized",
                 "the SRT token is not that of the current key of channel {}; `vmesh channel "
                 "rotate-key` prints a new URL",
                 hello.channel);
  }
  if (config->suspended())
    return Error("channel_suspended", "channel {} is suspended", hello.channel);
  return std::nullopt;
}

}  // namespace vmesh::ingest
