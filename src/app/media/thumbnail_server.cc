#include "media/thumbnail_server.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <cstring>
#include <tuple>

#include "core/error.h"
#include "encoding/confinement.h"
#include "encoding/transcode_worker.h"
#include "media/thumbnail_encoder.h"
#include "media/video_decoder.h"
#include "system/spawn.h"

extern "C" {
#include <libavutil/log.h>
}

namespace vmesh::media {
namespace {

constexpr rlimit kCpuSecondsLimit{.rlim_cur = 3, .rlim_max = 4};
constexpr int kMaxReorderDepth = 16;

void send_failure(int socket, const std::string& failure) {
  pb::TranscodeResponse response;
  response.set_failure(failure);
  std::ignore = codec::write_message(socket, response);
}

std::string create_thumbnail(int socket) {
  std::optional<VideoDecoder> decoder;
  Pictures pictures;
  pb::TranscodeRequest request;
  do {
    if (!codec::read_message(socket, request)) throw Error("bad_message", "a packet is missing");
    if (!decoder) {
      decoder.emplace(request.avc_decoder_configuration(), /*thread_count=*/1, /*is_replay=*/false);
    }
    decoder->decode(request.packet(), /*references_only=*/request.replay(), pictures);
    if (!pictures.empty()) pictures.erase(pictures.begin(), std::prev(pictures.end()));
  } while (request.replay());
  for (int index = 0; index < kMaxReorderDepth; ++index) decoder->advance_output(pictures);
  // An earlier picture could be too old.
  if (pictures.empty() || pictures.rbegin()->first < request.packet().dts()) {
    throw Error("bad_picture",
                "the newest segment cannot be decoded; expected a keyframe in the last 10 s");
  }
  return encode_thumbnail(std::move(pictures.rbegin()->second), request.display(),
                          {static_cast<int>(request.width()), static_cast<int>(request.height())});
}

[[noreturn]] void serve_connection(int socket, pid_t server_pid) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != server_pid) std::_Exit(1);
  ::close(STDIN_FILENO);  // It would receive other channels' connections.
  try {
    ::setrlimit(RLIMIT_CPU, &kCpuSecondsLimit);  // It fails only under a lower limit.
    codec::confine_process();
    pb::TranscodeResponse response;
    response.add_packets()->set_data(create_thumbnail(socket));
    std::ignore = codec::write_message(socket, response);
  } catch (const Error& error) {
    send_failure(socket, error.get_message());
  } catch (const std::exception& error) {
    send_failure(socket, error.what());
  }
  std::_Exit(0);
}

}  // namespace

void run_thumbnail_server() {
  av_log_set_level(AV_LOG_QUIET);  // Bad input must not flood the node's log.
  const pid_t server_pid = ::getpid();
  while (const auto connection = codec::accept_connection(STDIN_FILENO)) {
    const pid_t pid = ::fork();
    if (pid < 0) throw Error("worker_failed", "cannot fork the process of a thumbnail");
    if (pid == 0) serve_connection(connection->get_value(), server_pid);
    const int status = reap_child(pid);
    if (WIFSIGNALED(status)) {
      const char* name = sigabbrev_np(WTERMSIG(status));
      send_failure(connection->get_value(), fmt::format("the decoder was terminated by SIG{}",
                                                        name == nullptr ? "RT" : name));
    }
  }
}

}  // namespace vmesh::media
