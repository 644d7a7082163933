#include "codec/synthetic_format.h"

#include <openssl/evp.h>

#include <algorithm>
#include <memory>

#include "core/digest.h"
#include "core/error.h"

namespace vmesh::codec {
namespace {

constexpr std::string_view kMagic = "VSG1";
constexpr std::size_t kChainSize = 32;
constexpr std::int64_t kMinFrameSize = 16;
constexpr std::int64_t kMaxFrameSize = std::int64_t{64} << 20;
constexpr std::int64_t kMaxRateDebt = std::int64_t{1} << 62;  // Excludes overflow.
constexpr std::int64_t kKeyframeWeight = 4;

// Returns the size of the frame whose hash is state.chain, and updates state.rate_debt.
std::size_t control_rate(const FrameParameters& parameters, ChainState& state) {
  if (parameters.fps == 0) throw Error("bad_frame", "fps=0, expected at least 1");
  const auto budget = static_cast<std::int64_t>(parameters.bitrate_bps / 8 / parameters.fps);
  const std::int64_t weight = parameters.is_keyframe ? kKeyframeWeight : 1;
  const std::int64_t complexity = 75 + static_cast<unsigned char>(state.chain[0]) % 51;
  const std::int64_t size =
      budget > kMaxFrameSize
          ? budget
          : std::max(kMinFrameSize, budget * weight * complexity / 100 - (state.rate_debt >> 3));
  if (size > kMaxFrameSize) {
    throw Error("bad_frame", "frame size={} at bitrate_bps={} and fps={}, expected at most {}",
                size, parameters.bitrate_bps, parameters.fps, kMaxFrameSize);
  }
  state.rate_debt += size - budget;
  return static_cast<std::size_t>(size);
}

}  // namespace

void append_state(std::string& output, const ChainState& state) {
  output += state.chain;
  append_integer(output, state.rate_debt);
}

void append_header(std::string& output, const SegmentHeader& header) {
  output += kMagic;
  append_integer(output, header.sequence);
  append_integer(output, header.session_id);
  append_integer(output, header.first_frame_index);
  append_integer(output, header.frame_count);
  append_state(output, header.initial_state);
}

std::string_view FieldReader::read_bytes(std::size_t size) {
  if (size > input_.size() - offset_) {
    throw Error(error_code_, "input of {} bytes is truncated: expected {} bytes at offset={}",
                input_.size(), size, offset_);
  }
  offset_ += size;
  return input_.substr(offset_ - size, size);
}

ChainState FieldReader::read_state() {
  ChainState state{std::string(read_bytes(kChainSize)), read_integer<std::int64_t>()};
  if (state.rate_debt < -kMaxRateDebt || state.rate_debt > kMaxRateDebt) {
    throw Error(error_code_, "rate_debt={}, expected a magnitude of at most {}", state.rate_debt,
                kMaxRateDebt);
  }
  return state;
}

SegmentHeader FieldReader::read_header() {
  if (const std::string_view magic = read_bytes(kMagic.size()); magic != kMagic) {
    throw Error(error_code_, "magic=0x{}, expected \"{}\"", encode_hex(magic), kMagic);
  }
  SegmentHeader header;
  header.sequence = read_integer<std::uint64_t>();
  header.session_id = read_integer<std::uint64_t>();
  header.first_frame_index = read_integer<std::uint64_t>();
  header.frame_count = read_integer<std::uint32_t>();
  header.initial_state = read_state();
  return header;
}

void FieldReader::expect_end() const {
  if (offset_ != input_.size()) {
    throw Error(error_code_, "input has {} bytes, expected {}", input_.size(), offset_);
  }
}

std::string encode_frame(const FrameParameters& parameters, std::string_view payload,
                         ChainState& state) {
  std::string hash_input = state.chain;
  append_integer(hash_input, parameters.session_id);
  append_integer(hash_input, parameters.frame_index);
  append_integer(hash_input, parameters.salt);
  hash_input += compute_sha256(payload);
  state.chain = compute_sha256(hash_input);
  if (parameters.bitrate_bps == 0) return std::string(payload);
  return compute_shake128(state.chain, control_rate(parameters, state));
}

std::string compute_shake128(std::string_view data, std::size_t size) {
  static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHAKE128", nullptr);
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(),
                                                                        &EVP_MD_CTX_free);
  std::string output(size, '\0');
  if (!context || EVP_DigestInit_ex(context.get(), kAlgorithm, nullptr) != 1 ||
      EVP_DigestUpdate(context.get(), data.data(), data.size()) != 1 ||
      EVP_DigestFinalXOF(context.get(), reinterpret_cast<unsigned char*>(output.data()), size) !=
          1) {
    throw Error("internal", "SHAKE128 with an output of {} bytes failed", size);
  }
  return output;
}

}  // namespace vmesh::codec
