#include "media/video_encoder.h"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <utility>
#include <vector>

// x264.h needs <cstdint> first.
#include <x264.h>

#include "codec/media_config.h"
#include "codec/rendition_format.h"
#include "core/error.h"

namespace vmesh::media {
namespace {

using codec::kTicksPerSecond;

constexpr double kInitialRateFactor = 23;
constexpr double kMinRateFactor = 10;
constexpr double kMaxRateFactor = 48;
// Six steps of the rate factor halve the bitrate. Half of that correction does not oscillate.
constexpr double kFirstRateGain = 6;
constexpr double kRateGain = 3;
// One thread decodes 1080p30, and scales and encodes this many pixels per second.
constexpr double kPixelRatePerThread = 1280 * 720 * 32;
constexpr double kAcceleration = 3;
constexpr double kMaxThreadCount = 8;
// x264 would enlarge a VBV buffer that one frame overfills.
constexpr std::int64_t kMaxRefillInterval = 2 * kTicksPerSecond / 5;
constexpr int kRegisteredUserDataType = 4;  // Of an SEI message.

// The VBV's rate in x264's terms, which assume the nominal frame rate.
int get_max_kbps(double refill_bits, const pb::PictureFormat& format) {
  return std::max(1,
                  static_cast<int>(refill_bits * kTicksPerSecond / format.frame_duration() / 1000));
}

void set_format(x264_param_t& parameters, const pb::PictureFormat& format) {
  parameters.i_fps_num = kTicksPerSecond;
  parameters.i_fps_den = format.frame_duration();
  parameters.vui.i_sar_width = parameters.vui.i_sar_height = 1;
  parameters.vui.i_colorprim = static_cast<int>(format.color_primaries());
  parameters.vui.i_transfer = static_cast<int>(format.transfer_characteristics());
  parameters.vui.i_colmatrix = static_cast<int>(format.matrix_coefficients());
}

std::string encode_parameter_set(const x264_nal_t& unit) {
  // The low half of the 4-byte length, then the NAL unit.
  return {unit.p_payload + 2, unit.p_payload + unit.i_payload};
}

// Returns the SEI payloads for `captions` (ATSC A/53 Part 4, 6.2.3).
std::vector<std::string> create_caption_payloads(std::string_view captions) {
  constexpr std::string_view kHeader("\xb5\0\x31GA94\3", 8);
  constexpr std::size_t kConstructSize = 3;
  constexpr std::size_t kMaxConstructCount = 31;
  constexpr unsigned kProcessFlag = 0x40;
  std::vector<std::string> payloads;
  while (const std::size_t count = std::min(captions.size() / kConstructSize, kMaxConstructCount)) {
    payloads.push_back(std::string(kHeader) + static_cast<char>(kProcessFlag | count) + '\xff' +
                       std::string(captions.substr(0, count * kConstructSize)) + '\xff');
    captions.remove_prefix(count * kConstructSize);
  }
  return payloads;
}

}  // namespace

VideoEncoder::VideoEncoder(int width, int height, std::uint64_t bitrate_bps, bool accelerated,
                           pb::TranscodeState& state)
    : accelerated_(accelerated),
      refill_bits_per_tick_(codec::kMaxRateRatio * static_cast<double>(bitrate_bps) /
                            kTicksPerSecond),
      frame_interval_(state.format().frame_duration()) {
  if (state.rate_factor() == 0) state.set_rate_factor(kInitialRateFactor);
  const double fps = std::max(
      codec::kMinPeakFps, static_cast<double>(kTicksPerSecond) / state.format().frame_duration());
  const double buffer_bits = codec::kRateBufferSeconds * static_cast<double>(bitrate_bps);
  x264_param_t parameters;
  x264_param_default_preset(&parameters, "veryfast", "zerolatency");
  parameters.i_log_level = X264_LOG_NONE;
  parameters.i_width = width;
  parameters.i_height = height;
  set_format(parameters, state.format());
  parameters.i_threads = static_cast<int>(std::min(
      std::ceil((accelerated ? kAcceleration : 1) * width * height * fps / kPixelRatePerThread),
      kMaxThreadCount));
  // x264 would derive the level from the VBV rate, which follows the frame intervals.
  parameters.i_level_idc = codec::select_level(width, height, fps, bitrate_bps);
  parameters.i_keyint_max = X264_KEYINT_MAX_INFINITE;
  parameters.i_scenecut_threshold = 0;
  parameters.b_annexb = 0;
  parameters.b_repeat_headers = 0;
  parameters.b_stitchable = 1;
  parameters.rc.i_rc_method = X264_RC_CRF;
  parameters.rc.f_rf_constant = static_cast<float>(state.rate_factor());
  parameters.rc.i_vbv_max_bitrate = get_max_kbps(get_refill_bits(), state.format());
  parameters.rc.i_vbv_buffer_size = std::max(1, static_cast<int>(buffer_bits / 1000));
  parameters.rc.f_vbv_buffer_init =
      static_cast<float>(std::clamp(1 - state.buffer_deficit_bits() / buffer_bits, 0.25, 1.0));
  encoder_ = x264_encoder_open(&parameters);
  if (encoder_ == nullptr) {
    throw Error("encoder_failed", "x264 refuses {}x{} at bitrate_bps={}", width, height,
                bitrate_bps);
  }
}

VideoEncoder::~VideoEncoder() { x264_encoder_close(encoder_); }

double VideoEncoder::get_refill_bits() const {
  return refill_bits_per_tick_ * static_cast<double>(std::min(frame_interval_, kMaxRefillInterval));
}

// With a variable frame rate, each picture refills the VBV for the time since the previous one.
void VideoEncoder::set_frame_interval(std::int64_t interval, const pb::PictureFormat& format) {
  const std::int64_t nominal = format.frame_duration();
  if (std::abs(interval - nominal) <= nominal / 8) interval = nominal;  // Rounded timestamps.
  if (std::exchange(frame_interval_, interval) == interval) return;
  x264_param_t parameters;
  x264_encoder_parameters(encoder_, &parameters);
  parameters.rc.i_vbv_max_bitrate = get_max_kbps(get_refill_bits(), format);
  x264_encoder_reconfig(encoder_, &parameters);
}

std::string VideoEncoder::create_configuration() {
  x264_nal_t* units = nullptr;
  int unit_count = 0;
  if (x264_encoder_headers(encoder_, &units, &unit_count) < 0 || unit_count < 2) {
    throw Error("encoder_failed", "x264 returned no parameter sets");
  }
  // ISO/IEC 14496-15: the version, profile and level, 4-byte lengths, one SPS, one PPS, and the
  // High profile's 4:2:0 at 8 bits.
  const std::string sps = encode_parameter_set(units[0]);
  return "\x01" + sps.substr(3, 3) + "\xff\xe1" + sps + "\x01" + encode_parameter_set(units[1]) +
         "\xfd\xf8\xf8" + '\0';
}

pb::VideoPacket VideoEncoder::encode(const AVFrame& picture, std::int64_t time,
                                     std::string_view captions, pb::TranscodeState& state) {
  set_frame_interval(time - state.last_time(), state.format());
  x264_picture_t input;
  x264_picture_init(&input);
  input.i_pts = time;
  input.img.i_csp = X264_CSP_I420;
  input.img.i_plane = 3;
  std::copy_n(picture.data, input.img.i_plane, input.img.plane);
  std::copy_n(picture.linesize, input.img.i_plane, input.img.i_stride);
  // Without delay, x264 writes these before it returns.
  std::vector<std::string> payloads = create_caption_payloads(captions);
  std::vector<x264_sei_payload_t> messages;
  messages.reserve(payloads.size());
  for (std::string& payload : payloads) {
    messages.push_back({static_cast<int>(payload.size()), kRegisteredUserDataType,
                        reinterpret_cast<std::uint8_t*>(payload.data())});
  }
  input.extra_sei = {static_cast<int>(messages.size()), messages.data(), nullptr};
  x264_picture_t output;
  x264_nal_t* units = nullptr;
  int unit_count = 0;
  const int size = x264_encoder_encode(encoder_, &units, &unit_count, &input, &output);
  if (size <= 0) throw Error("encoder_failed", "x264 returned size={} for a picture", size);

  if (state.segment_frame_count() == 0) state.set_segment_start_time(time);
  state.set_last_time(time);
  state.set_rate_factor_sum(state.rate_factor_sum() + output.prop.f_crf_avg);
  state.set_segment_frame_count(state.segment_frame_count() + 1);
  state.set_segment_byte_count(state.segment_byte_count() + size);
  state.set_buffer_deficit_bits(
      std::max(0.0, state.buffer_deficit_bits() + 8.0 * size - get_refill_bits()));
  pb::VideoPacket packet;
  packet.set_data(units[0].p_payload, size);  // x264 stores the units of a picture contiguously.
  packet.set_dts(time);
  packet.set_keyframe(output.b_keyframe != 0);
  return packet;
}

void VideoEncoder::finish_segment(std::uint64_t bitrate_bps, std::uint32_t frame_duration,
                                  pb::TranscodeState& state) {
  const std::int64_t duration = state.last_time() + frame_duration - state.segment_start_time();
  // A short segment is mostly its keyframe.
  if (state.segment_frame_count() > 0 && duration >= kTicksPerSecond) {
    const double actual_bps = 8.0 * static_cast<double>(state.segment_byte_count()) *
                              kTicksPerSecond / static_cast<double>(duration);
    const double correction = (state.rate_factor_settled() ? kRateGain : kFirstRateGain) *
                              std::log2(actual_bps / static_cast<double>(bitrate_bps));
    // While the VBV binds, the bitrate belongs to a higher rate factor than the configured one.
    const double effective_rate_factor = state.rate_factor_sum() / state.segment_frame_count();
    state.set_rate_factor(
        std::clamp(effective_rate_factor + correction, kMinRateFactor, kMaxRateFactor));
    state.set_rate_factor_settled(true);
  }
  state.set_buffer_deficit_bits(std::min(
      state.buffer_deficit_bits(), codec::kRateBufferSeconds * static_cast<double>(bitrate_bps)));
  state.clear_segment_frame_count();
  state.clear_rate_factor_sum();
  state.clear_segment_byte_count();
}

}  // namespace vmesh::media
