#pragma once

extern "C" {
#include <libavformat/avformat.h>
}

namespace vmesh::media {

// Sets the codec of the MPEG-TS streams whose stream type is LATM. libavformat finds it only by
// probing their packets.
void identify_latm_streams(AVFormatContext& context);

// Returns true if `stream` is the input's video or audio under the container's current tables: the
// first H.264 or AAC stream of the first program with H.264, or else of the first with any media.
// Throws Error("unsupported_codec") if that program has streams of its kind, but none is supported.
[[nodiscard]] bool is_selected(const AVFormatContext& context, const AVStream& stream);

// True if `stream` belongs to the program of those streams, or to none.
[[nodiscard]] bool is_in_selected_program(const AVFormatContext& context, const AVStream& stream);

// True while an MPEG-TS program that could be selected has no program map table.
[[nodiscard]] bool awaits_program_table(const AVFormatContext& context);

}  // namespace vmesh::media
