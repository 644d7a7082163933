#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "proto/transcode.pb.h"
#include "system/file_descriptor.h"

namespace vmesh::codec {

inline constexpr const char* kWorkerLost = "worker_lost";
inline constexpr const char* kWorkerCrashed = "worker_crashed";

class TranscodeProcess;

// One rendition's socket to a worker process. Not thread-safe.
class TranscodeConnection {
 public:
  TranscodeConnection(std::shared_ptr<TranscodeProcess> process, http::FileDescriptor socket)
      : process_(std::move(process)), socket_(std::move(socket)) {}

  // Throws Error("worker_failed") if the request fails or the process spins, Error(kWorkerCrashed)
  // if it crashes, and Error(kWorkerLost) if it is blocked or killed from outside.
  // The object is then unusable, and the process has ended. It waits for one that lacks CPU.
  [[nodiscard]] pb::TranscodeResponse execute_request(const pb::TranscodeRequest& request);

 private:
  std::shared_ptr<TranscodeProcess> process_;
  http::FileDescriptor socket_;
};

// The `vmesh-media transcode` process of one channel, from the directory of the running executable.
// Its renditions share a decoder there. The process runs while a connection exists, and the last
// one kills it without waiting. Thread-safe.
class TranscodeWorker {
 public:
  // Starts a process if none is running. Throws Error("worker_failed").
  [[nodiscard]] std::unique_ptr<TranscodeConnection> open_connection();

 private:
  std::mutex mutex_;
  std::weak_ptr<TranscodeProcess> process_;
};

// Throws Error("worker_failed").
[[nodiscard]] std::pair<http::FileDescriptor, http::FileDescriptor> create_socket_pair();

// Sends `descriptor` to accept_connection at the peer of `control`. Does not block.
[[nodiscard]] bool pass_descriptor(int control, int descriptor);

// For the worker process: blocks until the node passes a connection over the socket `control`.
// Returns nothing once the node has closed that.
[[nodiscard]] std::optional<http::FileDescriptor> accept_connection(int control);

// A message on the socket is a u32 length in host byte order, then the serialized message. Both
// functions block, and return false on end of file or a malformed message. If the socket has a
// timeout, they call `on_timeout` after each, and continue unless that throws.
[[nodiscard]] bool write_message(int socket, const google::protobuf::MessageLite& message,
                                 const std::function<void()>& on_timeout = {});
[[nodiscard]] bool read_message(int socket, google::protobuf::MessageLite& message,
                                const std::function<void()>& on_timeout = {});

}  // namespace vmesh::codec
