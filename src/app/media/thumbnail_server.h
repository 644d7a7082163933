#pragma once

namespace vmesh::media {

// Accepts connections on standard input until that closes, and serves one at a time, each in a new
// confined process. A picture of one channel thus never shares memory with another's input.
//
// A connection carries one pb::TranscodeRequest for each packet. The last lacks `replay`, and gets
// the only pb::TranscodeResponse, with a failure or one packet: the JPEG of the newest picture.
void run_thumbnail_server();

}  // namespace vmesh::media
