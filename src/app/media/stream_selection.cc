#include "media/stream_selection.h"

#include <algorithm>
#include <span>
#include <string_view>
#include <vector>

#include "source/normalizer.h"

namespace vmesh::media {
namespace {

using Streams = std::vector<const AVStream*>;

bool is_media(const AVStream* stream) {
  const AVMediaType type = stream->codecpar->codec_type;
  return (type == AVMEDIA_TYPE_VIDEO || type == AVMEDIA_TYPE_AUDIO) &&
         (stream->disposition & AV_DISPOSITION_ATTACHED_PIC) == 0;
}

bool is_h264(const AVStream* stream) { return stream->codecpar->codec_id == AV_CODEC_ID_H264; }

bool is_supported(const AVStream* stream) {
  const AVCodecID id = stream->codecpar->codec_id;
  return is_h264(stream) || id == AV_CODEC_ID_AAC || id == AV_CODEC_ID_AAC_LATM;
}

Streams list_media_streams(const AVFormatContext& context, const AVProgram& program) {
  Streams streams;
  for (const unsigned index : std::span(program.stream_index, program.nb_stream_indexes)) {
    if (is_media(context.streams[index])) streams.push_back(context.streams[index]);
  }
  return streams;
}

Streams select_program(const AVFormatContext& context) {
  Streams selected;
  for (const AVProgram* program : std::span(context.programs, context.nb_programs)) {
    Streams streams = list_media_streams(context, *program);
    if (std::ranges::any_of(streams, is_h264)) return streams;
    if (selected.empty()) selected = std::move(streams);
  }
  if (selected.empty()) {
    std::ranges::copy_if(std::span(context.streams, context.nb_streams),
                         std::back_inserter(selected), is_media);
  }
  return selected;
}

}  // namespace

void identify_latm_streams(AVFormatContext& context) {
  constexpr unsigned kLatmStreamType = 0x11;  // ITU-T H.222.0, table 2-34.
  if (std::string_view(context.iformat->name) != "mpegts") return;
  for (const AVStream* stream : std::span(context.streams, context.nb_streams)) {
    AVCodecParameters& codec = *stream->codecpar;
    if (codec.codec_id != AV_CODEC_ID_NONE || codec.codec_tag != kLatmStreamType) continue;
    codec.codec_type = AVMEDIA_TYPE_AUDIO;
    codec.codec_id = AV_CODEC_ID_AAC_LATM;
  }
}

bool is_selected(const AVFormatContext& context, const AVStream& stream) {
  const AVCodecParameters& codec = *stream.codecpar;
  Streams streams = select_program(context);
  std::erase_if(streams, [&](const AVStream* other) {
    return other->codecpar->codec_type != codec.codec_type;
  });
  if (std::ranges::count(streams, &stream) == 0) return false;
  if (const auto first = std::ranges::find_if(streams, is_supported); first != streams.end()) {
    return *first == &stream;
  }
  throw source::create_codec_error(codec.codec_type == AVMEDIA_TYPE_VIDEO ? "video" : "audio",
                                   avcodec_get_name(codec.codec_id));
}

bool is_in_selected_program(const AVFormatContext& context, const AVStream& stream) {
  const Streams selected = select_program(context);
  return context.nb_programs == 0 ||
         std::ranges::any_of(
             std::span(context.programs, context.nb_programs), [&](const AVProgram* program) {
               const std::span indexes(program->stream_index, program->nb_stream_indexes);
               return std::ranges::count(indexes, stream.index) > 0 &&
                      list_media_streams(context, *program) == selected;
             });
}

bool awaits_program_table(const AVFormatContext& context) {
  for (const AVProgram* program : std::span(context.programs, context.nb_programs)) {
    if (program->pmt_pid != 0 && program->pmt_version < 0) return true;
    if (std::ranges::any_of(list_media_streams(context, *program), is_h264)) break;
  }
  return false;
}

}  // namespace vmesh::media
