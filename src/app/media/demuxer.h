#pragma once

#include <string>

namespace vmesh::media {

struct DemuxOptions {
  std::string path;     // "-" is standard input.
  bool is_srt = false;  // Standard input is MPEG-TS in the framing of StreamInput.
  bool loops = false;   // Needs a regular file.
};

// Writes native ingest messages to standard output: a FRAME, without an index, for each MediaFrame,
// and then END or ERROR. A regular file is paced in real time.
void run_demuxer(const DemuxOptions& options);

}  // namespace vmesh::media
