#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "delivery/thumbnail/thumbnail_job.h"

namespace vmesh::node {

// Runs thumbnail jobs in `vmesh-media thumbnail`, from a thread below the viewers' priority. That
// process starts with the first job, and ends after 30 s without one. Thread-safe.
class ThumbnailWorker {
 public:
  using ResultHandler = std::function<void(delivery::ThumbnailResult)>;

  // `result_handler` runs on the worker's thread, and not after the destructor returns.
  explicit ThumbnailWorker(ResultHandler result_handler);

  // Requires that every earlier job has had its result.
  void start_job(delivery::ThumbnailJob job);

 private:
  void run_jobs(const std::stop_token& stop_token);

  const ResultHandler result_handler_;
  std::mutex mutex_;  // Guards job_.
  std::condition_variable_any job_started_;
  std::optional<delivery::ThumbnailJob> job_;
  std::jthread thread_;
};

}  // namespace vmesh::node
