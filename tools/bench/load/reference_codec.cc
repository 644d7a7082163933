#include "reference_codec.h"

#include <openssl/evp.h>
#include <xxhash.h>

#include <algorithm>
#include <memory>
#include <stdexcept>

namespace vmesh::bench {
namespace {

constexpr std::string_view kMagic = "VSG1";
constexpr std::size_t kChainSize = 32;
constexpr std::size_t kStateSize = kChainSize + 8;
constexpr std::size_t kHeaderSize = 32 + kStateSize;
constexpr std::size_t kFrameHeaderSize = 12;
constexpr std::int64_t kMinFrameSize = 16;
constexpr std::int64_t kKeyframeWeight = 4;

std::string compute_digest(const EVP_MD* algorithm, std::string_view data, std::size_t size) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(),
                                                                        &EVP_MD_CTX_free);
  std::string digest(size, '\0');
  auto* output = reinterpret_cast<unsigned char*>(digest.data());
  const bool is_extendable = (EVP_MD_get_flags(algorithm) & EVP_MD_FLAG_XOF) != 0;
  if (EVP_DigestInit(context.get(), algorithm) != 1 ||
      EVP_DigestUpdate(context.get(), data.data(), data.size()) != 1 ||
      (is_extendable ? EVP_DigestFinalXOF(context.get(), output, size)
                     : EVP_DigestFinal(context.get(), output, nullptr)) != 1) {
    throw std::runtime_error(std::string("OpenSSL cannot compute ") + EVP_MD_get0_name(algorithm));
  }
  return digest;
}

EncoderState parse_state(std::string_view bytes) {
  return {std::string(bytes.substr(0, kChainSize)),
          static_cast<std::int64_t>(parse_integer(bytes.substr(kChainSize, 8)))};
}

void append_state(std::string& output, const EncoderState& state) {
  output += state.chain;
  append_integer(output, static_cast<std::uint64_t>(state.rate_debt), 8);
}

std::string transcode_frame(const EncoderConfig& config, bool is_keyframe, EncoderState& state) {
  const auto budget = static_cast<std::int64_t>(config.bitrate_bps / (8 * config.fps));
  const std::int64_t complexity = 75 + static_cast<unsigned char>(state.chain[0]) % 51;
  const std::int64_t target = budget * (is_keyframe ? kKeyframeWeight : 1) * complexity / 100;
  const std::int64_t size = std::max(kMinFrameSize, target - (state.rate_debt >> 3));
  state.rate_debt += size - budget;
  return compute_shake128(state.chain, static_cast<std::size_t>(size));
}

}  // namespace

void append_integer(std::string& output, std::uint64_t value, int byte_count) {
  for (int shift = 8 * (byte_count - 1); shift >= 0; shift -= 8) {
    output.push_back(static_cast<char>(value >> shift));
  }
}

std::uint64_t parse_integer(std::string_view bytes) {
  std::uint64_t value = 0;
  for (const char byte : bytes) value = value << 8 | static_cast<unsigned char>(byte);
  return value;
}

std::string compute_sha256(std::string_view data) {
  return compute_digest(EVP_sha256(), data, kChainSize);
}

std::string compute_shake128(std::string_view data, std::size_t size) {
  return compute_digest(EVP_shake128(), data, size);
}

std::optional<SegmentMetadata> parse_segment(std::string_view body) {
  if (body.size() < kHeaderSize || !body.starts_with(kMagic)) return std::nullopt;
  SegmentMetadata metadata{.sequence = parse_integer(body.substr(4, 8)),
                           .session_id = parse_integer(body.substr(12, 8)),
                           .first_frame_index = parse_integer(body.substr(20, 8)),
                           .initial_state = parse_state(body.substr(32))};
  // A corrupt debt would otherwise size the recomputed frames.
  const std::int64_t rate_debt = metadata.initial_state.rate_debt;
  if (rate_debt < -(1 << 28) || rate_debt > std::int64_t{1} << 48) return std::nullopt;
  const std::uint64_t frame_count = parse_integer(body.substr(28, 4));
  body.remove_prefix(kHeaderSize);
  while (metadata.salts.size() < frame_count) {
    if (body.size() < kFrameHeaderSize) return std::nullopt;
    metadata.salts.push_back(parse_integer(body.substr(0, 8)));
    const std::uint64_t record_size = kFrameHeaderSize + parse_integer(body.substr(8, 4));
    if (body.size() < record_size) return std::nullopt;
    body.remove_prefix(record_size);
  }
  if (body.size() != kStateSize) return std::nullopt;
  metadata.final_state = parse_state(body);
  return metadata;
}

std::string_view get_frame_records(std::string_view body) {
  return body.substr(kHeaderSize, body.size() - kHeaderSize - kStateSize);
}

std::vector<std::uint32_t> hash_frame_records(std::string_view records) {
  std::vector<std::uint32_t> hashes;
  while (!records.empty()) {
    const std::string_view record = records.substr(
        0, kFrameHeaderSize +
               (records.size() < kFrameHeaderSize ? 0 : parse_integer(records.substr(8, 4))));
    hashes.push_back(XXH3_64bits(record.data(), record.size()));
    records.remove_prefix(record.size());
  }
  return hashes;
}

std::string encode_segment(const EncoderConfig& config, const SegmentMetadata& metadata,
                           const PayloadSource& get_payload) {
  std::string body(kMagic);
  append_integer(body, metadata.sequence, 8);
  append_integer(body, metadata.session_id, 8);
  append_integer(body, metadata.first_frame_index, 8);
  append_integer(body, metadata.salts.size(), 4);
  EncoderState state = metadata.initial_state;
  append_state(body, state);
  for (std::size_t offset = 0; offset < metadata.salts.size(); ++offset) {
    std::string frame = get_payload(metadata.first_frame_index + offset);
    append_integer(state.chain, metadata.session_id, 8);
    append_integer(state.chain, metadata.first_frame_index + offset, 8);
    append_integer(state.chain, metadata.salts[offset], 8);
    state.chain = compute_sha256(state.chain + compute_sha256(frame));
    if (config.bitrate_bps != 0) frame = transcode_frame(config, offset == 0, state);
    append_integer(body, metadata.salts[offset], 8);
    append_integer(body, frame.size(), 4);
    body += frame;
  }
  append_state(body, state);
  return body;
}

}  // namespace vmesh::bench
