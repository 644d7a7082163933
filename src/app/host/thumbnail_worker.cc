#include "host/thumbnail_worker.h"

#include <pthread.h>
#include <sys/socket.h>

#include <utility>

#include "core/error.h"
#include "encoding/media_process.h"
#include "encoding/transcode_worker.h"
#include "system/system.h"

namespace vmesh::node {
namespace {

using delivery::ThumbnailJob;
using delivery::ThumbnailResult;

constexpr int kNiceIncrement = kDeliveryNiceIncrement + 2;
constexpr Duration kIdleTimeout = 30s;
// No picture is served after this long.
constexpr Duration kJobTimeout = 8s;
constexpr timeval kStopCheckInterval{.tv_usec = 100'000};
constexpr std::size_t kMaxJpegSize = 512 << 10;

// A running `vmesh-media thumbnail`. Its destruction also kills the process of its current job.
class ThumbnailProcess {
 public:
  explicit ThumbnailProcess(std::pair<http::FileDescriptor, http::FileDescriptor> sockets)
      : control_(std::move(sockets.first)), process_({"thumbnail"}, sockets.second.get_value()) {}

  // Returns nullopt if the process has ended. Calls `check_deadline` while it waits.
  std::optional<pb::TranscodeResponse> execute_job(const ThumbnailJob& job,
                                                   const std::function<void()>& check_deadline) {
    const std::optional<http::FileDescriptor> connection = open_connection();
    if (!connection) return std::nullopt;
    const pb::VideoConfig& video = job.segments.front()->info().media().config().video();
    pb::TranscodeRequest request;
    request.set_width(job.width);
    request.set_height(job.height);
    request.set_avc_decoder_configuration(video.avc_decoder_configuration());
    *request.mutable_display() = video.display();
    for (const codec::VideoSample& sample : job.samples) {
      request.set_replay(&sample != &job.samples.back());
      request.mutable_packet()->set_data(sample.data.data(), sample.data.size());
      request.mutable_packet()->set_dts(sample.presentation_time);
      request.mutable_packet()->set_keyframe(sample.is_keyframe);
      // After a failure, the response may give its cause.
      if (!codec::write_message(connection->get_value(), request, check_deadline)) break;
    }
    pb::TranscodeResponse response;
    if (codec::read_message(connection->get_value(), response, check_deadline)) return response;
    return std::nullopt;
  }

 private:
  [[nodiscard]] std::optional<http::FileDescriptor> open_connection() const {
    auto [socket, worker_socket] = codec::create_socket_pair();
    for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
      ::setsockopt(socket.get_value(), SOL_SOCKET, option, &kStopCheckInterval, sizeof(timeval));
    }
    if (!codec::pass_descriptor(control_.get_value(), worker_socket.get_value())) return {};
    return std::move(socket);
  }

  const http::FileDescriptor control_;
  const codec::MediaProcess process_;
};

// Throws Error. `process` is then unusable.
ThumbnailResult execute_job(const ThumbnailJob& job, std::optional<ThumbnailProcess>& process,
                            const std::stop_token& stop_token) {
  const auto check_deadline = [&, deadline = MonotonicClock::now() + kJobTimeout] {
    if (MonotonicClock::now() < deadline && !stop_token.stop_requested()) return;
    throw Error("worker_failed", "vmesh-media gave no picture within {} s", kJobTimeout / 1s);
  };
  std::optional<pb::TranscodeResponse> response;
  if (process) response = process->execute_job(job, check_deadline);
  if (!response) {
    response = process.emplace(codec::create_socket_pair()).execute_job(job, check_deadline);
  }
  if (!response) throw Error("worker_failed", "vmesh-media ended without a response");
  if (!response->failure().empty()) return {.error = response->failure().substr(0, 200)};
  const std::size_t size = response->packets().empty() ? 0 : response->packets(0).data().size();
  if (size == 0 || size > kMaxJpegSize) {
    throw Error("worker_failed", "the JPEG has {} bytes, expected 1 to {}", size, kMaxJpegSize);
  }
  return {.jpeg = response->packets(0).data()};
}

}  // namespace

ThumbnailWorker::ThumbnailWorker(ResultHandler result_handler)
    : result_handler_(std::move(result_handler)),
      thread_([this](const std::stop_token& stop_token) { run_jobs(stop_token); }) {}

void ThumbnailWorker::start_job(ThumbnailJob job) {
  const std::lock_guard lock(mutex_);
  job_ = std::move(job);
  job_started_.notify_one();
}

void ThumbnailWorker::run_jobs(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "vmesh-thumbnail");
  lower_thread_priority(kNiceIncrement);  // The processes inherit it.
  std::optional<ThumbnailProcess> process;
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    job_started_.wait_for(lock, stop_token, kIdleTimeout, [this] { return job_.has_value(); });
    const std::optional<ThumbnailJob> job = std::exchange(job_, std::nullopt);
    lock.unlock();
    if (!job) {
      process.reset();
      continue;
    }
    try {
      result_handler_(execute_job(*job, process, stop_token));
    } catch (const Error& error) {
      result_handler_({.error = error.get_message()});
      process.reset();
    }
  }
}

}  // namespace vmesh::node
