#pragma once

// The credentials that are derived from a channel's stream key. See docs/broadcasting.md.

#include <string>
#include <string_view>

#include "proto/directory.pb.h"

namespace vmesh {

// An encrypted SRT publisher needs both values. Neither gives the other, or the stream key.
struct SrtCredentials {
  std::string token;       // Crosses the network in the stream id. Nodes store only its hash.
  std::string passphrase;  // Never crosses the network. Nodes store it, since libsrt needs it.
};

// What the SRT gateway sends in a HELLO, once libsrt has checked the caller's passphrase.
struct SrtAttestation {
  std::string token;
  std::string gateway_secret;  // See Settings::srt_gateway_secret.
};

[[nodiscard]] SrtCredentials derive_srt_credentials(std::string_view stream_key);

// Sets every field of `config` that depends on the stream key.
void set_stream_key(pb::ChannelConfig& config, std::string_view stream_key);
void copy_stream_key(const pb::ChannelConfig& source, pb::ChannelConfig& destination);

}  // namespace vmesh
