#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "history.h"
#include "reference_codec.h"
#include "session.h"

namespace vmesh::bench {

// Recomputes segments from the published payloads on its own thread, and records each verdict.
// The destructor waits for all submitted segments.
class Verifier {
 public:
  explicit Verifier(History& history);
  ~Verifier();

  // Takes response.body. Returns the metadata of a well-formed segment. Blocks while the queue is
  // full, which shows up as generator lateness.
  std::optional<SegmentMetadata> submit_segment(const Stream& stream, std::int64_t sequence,
                                                const EncoderConfig& config,
                                                const std::deque<Session>& sessions,
                                                HttpResponse& response);

 private:
  struct Job {
    nlohmann::json record;
    std::string body;
    EncoderConfig config;
    std::optional<SegmentMetadata> metadata;
    std::optional<Session> session;
  };

  static std::string_view compute_verdict(const Job& job);
  void process_jobs();

  History& history_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Job> jobs_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace vmesh::bench
