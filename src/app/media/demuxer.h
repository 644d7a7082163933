#pragma once

#include <string>

namespace vmesh::media {

struct DemuxOptions {
  std::string path;    // "-" is standard input.
  std::string format;  // A libavformat demuxer. Empty to detect it.
  bool loops = false;  // Needs a regular file.
};

// Writes native ingest messages to standard output: a FRAME, without an index, for each MediaFrame,
// and then END or ERROR. A regular file is paced in real time.
void run_demuxer(const DemuxOptions& options);

}  // namespace vmesh::media
