#include "codec/rendition_format.h"

#include <algorithm>
#include <array>

#include "codec/display.h"
#include "codec/media_config.h"
#include "source/sps.h"

namespace vmesh::codec {
namespace {

constexpr char kHighProfile = 100;

struct Level {
  int level_idc;
  double macroblocks_per_second;
  int macroblock_count;
  double kbps;
};

// ITU-T H.264, table A-1, from level 2 on.
constexpr std::array<Level, 15> kLevels = {{{20, 11'880, 396, 2'000},
                                            {21, 19'800, 792, 4'000},
                                            {22, 20'250, 1'620, 4'000},
                                            {30, 40'500, 1'620, 10'000},
                                            {31, 108'000, 3'600, 14'000},
                                            {32, 216'000, 5'120, 20'000},
                                            {40, 245'760, 8'192, 20'000},
                                            {41, 245'760, 8'192, 50'000},
                                            {42, 522'240, 8'704, 50'000},
                                            {50, 589'824, 22'080, 135'000},
                                            {51, 983'040, 36'864, 240'000},
                                            {52, 2'073'600, 36'864, 240'000},
                                            {60, 4'177'920, 139'264, 240'000},
                                            {61, 8'355'840, 139'264, 480'000},
                                            {62, 16'711'680, 139'264, 800'000}}};

}  // namespace

int select_level(int width, int height, double fps, std::uint64_t bitrate_bps) {
  const int macroblock_count = ((width + 15) / 16) * ((height + 15) / 16);
  return std::find_if(kLevels.begin(), kLevels.end() - 1,
                      [&](const Level& level) {
                        return level.macroblock_count >= macroblock_count &&
                               level.macroblocks_per_second >=
                                   macroblock_count * std::max(fps, kMinPeakFps) &&
                               level.kbps >=
                                   kMaxRateRatio * static_cast<double>(bitrate_bps) / 1000;
                      })
      ->level_idc;
}

pb::VideoConfig predict_output(const pb::VideoConfig& input, const pb::RenditionConfig& rendition,
                               double fps) {
  const bool swaps_sides =
      is_transposed(rendition.name(), get_display_size(resolve_aspect_ratio(input)));
  pb::VideoConfig output;
  output.set_width(swaps_sides ? rendition.height() : rendition.width());
  output.set_height(swaps_sides ? rendition.width() : rendition.height());
  const int level = select_level(static_cast<int>(output.width()),
                                 static_cast<int>(output.height()), fps, rendition.bitrate_bps());
  output.set_avc_decoder_configuration(std::string{1, kHighProfile, 0, static_cast<char>(level)});
  return output;
}

bool is_upscaled(const pb::VideoConfig& input, const pb::RenditionConfig& rendition) {
  return is_upscaled(get_display_size(resolve_aspect_ratio(input)),
                     get_display_size(predict_output(input, rendition, kMinPeakFps)));
}

pb::VideoConfig resolve_aspect_ratio(pb::VideoConfig video) {
  const std::optional<source::SequenceParameters> sps = source::find_sps(video);
  if (sps && video.display().sample_aspect_width() == 0 &&
      sps->sample_aspect_width != sps->sample_aspect_height &&
      std::min(sps->sample_aspect_width, sps->sample_aspect_height) > 0) {
    video.mutable_display()->set_sample_aspect_width(sps->sample_aspect_width);
    video.mutable_display()->set_sample_aspect_height(sps->sample_aspect_height);
  }
  return video;
}

}  // namespace vmesh::codec
