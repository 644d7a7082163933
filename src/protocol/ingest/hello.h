#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "core/error.h"
#include "core/stream_key.h"
#include "core/time.h"
#include "proto/directory.pb.h"

namespace vmesh::ingest {

// A client with a role never resends a frame, so its node buffers for it. See BufferedSession.
enum class Role : std::uint8_t { kNone, kMain, kBackup };

struct Hello {
  std::string channel;
  std::string stream_key;
  std::optional<SrtAttestation> srt_attestation;  // Replaces stream_key.
  std::uint64_t session_id = 0;
  std::uint64_t attempt = 0;
  std::uint64_t acknowledged_count = 0;              // If above 0, the session cannot be a new one.
  std::optional<std::uint64_t> previous_session_id;  // Has timed out. This session continues it.
  pb::Codec codec = pb::CODEC_SYNTHETIC;
  std::uint32_t fps = 0;  // Synthetic codec only.
  bool resumable = true;  // The client resumes its session at another node without losing frames.
  Role role = Role::kNone;
  std::optional<MonotonicTime> connect_time;  // Of an SRT caller, from the gateway on this host.
};

// Maps the random `seed` to a valid session_id for a new HELLO.
[[nodiscard]] std::uint64_t derive_session_id(std::uint64_t seed);

// Parses the body of a HELLO message. Throws Error with code bad_message or unknown_channel.
[[nodiscard]] Hello parse_hello(std::string_view body);

// Parses the body of a client's ERROR message. Throws Error("bad_message").
[[nodiscard]] Error parse_input_error(std::string_view body);

}  // namespace vmesh::ingest
