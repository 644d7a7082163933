#pragma once

namespace vmesh::media {

// The process of a codec::TranscodeWorker. Accepts connections on standard input until that closes,
// and answers each one's requests on a thread of its own.
void run_transcode_server();

}  // namespace vmesh::media
