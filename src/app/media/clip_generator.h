#pragma once

namespace vmesh::media {

// Writes endless H.264 and AAC in FLV to standard output, in real time. Each 540p picture shows its
// number, and the first three of each second have a flash and a beep. Throws Error.
void run_clip_generator();

}  // namespace vmesh::media
