#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/error.h"
#include "delivery/thumbnail/thumbnail_job.h"
#include "runtime/context.h"

namespace vmesh::delivery {

// Answers thumbnail requests. A channel's requests share one attempt, which is a read and then a
// job, and afterwards its response. One job runs at a time. Performs no I/O. Not thread-safe.
class ThumbnailScheduler {
 public:
  // Of the 10 s that a picture may be old, one is for the viewer threads' cache and one for
  // transit.
  static constexpr Duration kMaxPictureAge = 8s;
  static constexpr Duration kAttemptTimeout = 6s;
  static constexpr Duration kReadRetryDelay = 1s;
  static constexpr Duration kJobRetryDelay = 3s;
  static constexpr std::size_t kMaxAttemptCount = 256;
  static constexpr std::size_t kMaxWaiterCount = 256;    // Of one attempt.
  static constexpr std::size_t kMaxChannelCount = 4096;  // With an attempt or a response.
  static constexpr std::size_t kMaxCacheSize = 32
                                               << 20;  // In bytes. Only running attempts add more.

  // Finds the samples of a picture. See PictureReader.
  class Reader {
   public:
    virtual ~Reader() = default;
    // Leads to one call of handle_picture or handle_read_error, unless the channel is released.
    virtual void start_read(const pb::ChannelConfig& config) = 0;
    // The attempt has ended, and holds no segment.
    virtual void release_channel(ChannelId channel_id) = 0;
  };

  ThumbnailScheduler(Context& context, Reader& reader) : context_(context), reader_(reader) {}

  // The viewer is authorized. `is_overloaded` also refuses a cached picture, which needs uplink.
  void handle_request(const ViewerRequest& request, const pb::ChannelConfig& config,
                      bool is_overloaded);

  // The picture of `job` is no older than `picture_time`.
  void handle_picture(ChannelId channel_id, ThumbnailJob job, MonotonicTime picture_time);
  void handle_read_error(ChannelId channel_id, int status, const Error& error);

  // Returns nullopt while a job runs. The host answers each job with one handle_result.
  [[nodiscard]] std::optional<ThumbnailJob> take_job();
  void handle_result(ThumbnailResult result);

 private:
  struct Channel {
    Channel(TimerQueue& timers, std::function<void()> callback)
        : timer(timers, std::move(callback)) {}

    ViewerRequest request;  // The first of the attempt.
    std::vector<RequestId> waiter_ids;
    std::optional<ThumbnailJob> job;
    PolicyVersion required_policy;           // Of the job's segments.
    std::optional<ViewerResponse> response;  // Empty during the attempt.
    MonotonicTime expiry_time;               // Of the picture, and then of `response`.
    Timer timer;                             // For the attempt's timeout, and then expiry_time.
  };

  void shed_request(const ViewerRequest& request, ChannelId channel_id, std::string_view reason);
  void start_attempt(const ViewerRequest& request, const pb::ChannelConfig& config);
  void fail_attempt(ChannelId channel_id, int status, const Error& error, Duration retry_delay);
  void finish_attempt(ChannelId channel_id, ViewerResponse response, MonotonicTime expiry_time);
  void send_response(RequestId request_id, ViewerResponse response, MonotonicTime expiry_time);
  void handle_timeout(ChannelId channel_id);

  Context& context_;
  Reader& reader_;
  std::map<ChannelId, Channel> channels_;
  std::deque<ChannelId> queue_;  // The channels that have a `job`, oldest first.
  bool is_job_running_ = false;
  std::optional<ChannelId> running_channel_id_;  // Empty after that attempt's timeout.
  std::size_t attempt_count_ = 0;
  std::size_t cache_size_ = 0;
};

}  // namespace vmesh::delivery
