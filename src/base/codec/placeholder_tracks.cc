#include "codec/placeholder_tracks.h"

#include <boost/algorithm/hex.hpp>

namespace vmesh::codec {
namespace {

// x264's Baseline profile output for black 128x72 pictures, with idr_pic_id 0 and 1.
constexpr const char* kVideoRecord =
    "0142c00affe100176742c00adc20bf970110000003001000000300a0f1227801000568ce044b20";
constexpr const char* kEvenPicture =
    "000000296588843f262800086fc9c9c9c9c9c9c9d75d75d75d75d75d75d75d75d75d75d75d75d75d75d75d75"
    "e0";
constexpr const char* kOddPicture =
    "000000296588820fc98a00021bf272727272727275d75d75d75d75d75d75d75d75d75d75d75d75d75d75d75d"
    "78";

std::string decode_hex(const std::string& text) { return boost::algorithm::unhex(text); }

}  // namespace

pb::AudioConfig create_placeholder_audio_config() {
  pb::AudioConfig config;
  config.set_audio_specific_config("\x11\x90");  // AAC-LC.
  config.set_sample_rate(48'000);
  config.set_channel_count(2);
  return config;
}

pb::VideoConfig create_placeholder_video_config() {
  pb::VideoConfig config;
  config.set_avc_decoder_configuration(decode_hex(kVideoRecord));
  config.set_width(128);
  config.set_height(72);
  return config;
}

std::string create_placeholder_picture(std::int64_t index) {
  return decode_hex(index % 2 == 0 ? kEvenPicture : kOddPicture);
}

bool has_input_video(const pb::MediaConfig& config) {
  return config.has_video() &&
         config.video().avc_decoder_configuration() != decode_hex(kVideoRecord);
}

}  // namespace vmesh::codec
