#pragma once

#include <sys/types.h>

#include <string>

#include "proto/transcode.pb.h"

namespace vmesh::codec {

// One `vmesh-media transcode` process, from the directory of the running executable. Its standard
// input is a socket to this object, and it exits when that closes. Not thread-safe.
class TranscodeWorker {
 public:
  // Throws Error("worker_failed") if the process cannot start.
  TranscodeWorker();
  ~TranscodeWorker();  // Kills the process without waiting for it.
  TranscodeWorker(const TranscodeWorker&) = delete;
  TranscodeWorker& operator=(const TranscodeWorker&) = delete;

  // Throws Error("worker_failed") if the process dies or is silent for 3 s. The object is then
  // unusable.
  [[nodiscard]] pb::TranscodeResponse execute_request(const pb::TranscodeRequest& request);

 private:
  [[nodiscard]] std::string reap_process();

  int socket_ = -1;
  pid_t pid_ = 0;  // 0 once it is reaped.
};

// A message on the socket is a u32 length in host byte order, then the serialized message. Both
// functions block, and return false on end of file, a timeout or a malformed message.
[[nodiscard]] bool write_message(int socket, const google::protobuf::MessageLite& message);
[[nodiscard]] bool read_message(int socket, google::protobuf::MessageLite& message);

}  // namespace vmesh::codec
