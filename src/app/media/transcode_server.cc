#include "media/transcode_server.h"

#include <unistd.h>

#include <csignal>
#include <memory>
#include <thread>
#include <tuple>

#include "encoding/confinement.h"
#include "encoding/transcode_worker.h"
#include "media/video_transcoder.h"

extern "C" {
#include <libavutil/log.h>
}

namespace vmesh::media {
namespace {

void serve_rendition(const http::FileDescriptor& connection,
                     const std::shared_ptr<DecoderCache>& cache) {
  const int socket = connection.get_value();
  pb::TranscodeResponse last_response;
  try {
    std::optional<VideoTranscoder> transcoder;
    for (pb::TranscodeRequest request; codec::read_message(socket, request);) {
      const Size size{static_cast<int>(request.width()), static_cast<int>(request.height())};
      if (!transcoder) transcoder.emplace(*cache, size);
      if (!codec::write_message(socket, transcoder->handle_request(std::exchange(request, {})))) {
        break;
      }
    }
    return;
  } catch (const DecoderUnavailable&) {
    last_response.set_needs_replay(true);
  } catch (const std::exception& error) {
    last_response.set_failure(error.what());
  }
  std::ignore = codec::write_message(socket, last_response);
}

}  // namespace

void run_transcode_server() {
  // A signal to the node's whole process group must not look like a decoder failure.
  std::signal(SIGINT, SIG_IGN);
  std::signal(SIGTERM, SIG_IGN);
  av_log_set_level(AV_LOG_QUIET);  // Bad input must not flood the node's log.
  codec::confine_process();
  const auto cache = std::make_shared<DecoderCache>();
  while (std::optional<http::FileDescriptor> connection = codec::accept_connection(STDIN_FILENO)) {
    std::thread(serve_rendition, *std::move(connection), cache).detach();
  }
}

}  // namespace vmesh::media
