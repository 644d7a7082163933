#include "delivery/thumbnail/thumbnail_scheduler.h"

#include <utility>

#include "core/digest.h"
#include "delivery/serving/responses.h"

namespace vmesh::delivery {

void ThumbnailScheduler::handle_request(const ViewerRequest& request,
                                        const pb::ChannelConfig& config, bool is_overloaded) {
  if (config.codec() != pb::CODEC_H264) {
    return context_.emit(create_error_response(request, kStatusNotFound, "no_video",
                                               "a thumbnail needs codec=h264, not synthetic"));
  }
  if (is_overloaded) {
    return shed_request(request, config.id(), "the node is too busy for thumbnails");
  }
  auto entry = channels_.find(config.id());
  // A request can precede a timer that is due.
  if (entry != channels_.end() && entry->second.response &&
      context_.get_time() >= entry->second.expiry_time) {
    handle_timeout(config.id());
    entry = channels_.end();
  }
  if (entry == channels_.end()) return start_attempt(request, config);
  Channel& channel = entry->second;
  if (channel.response) {
    send_response(request.request_id, *channel.response, channel.expiry_time);
  } else if (channel.waiter_ids.size() < kMaxWaiterCount) {
    channel.waiter_ids.push_back(request.request_id);
  } else {
    shed_request(request, config.id(), "too many requests are waiting");
  }
}

void ThumbnailScheduler::handle_picture(ChannelId channel_id, ThumbnailJob job,
                                        MonotonicTime picture_time) {
  Channel& channel = channels_.at(channel_id);
  ViewerResponse response;
  for (const SegmentPointer& segment : job.segments) {
    require_policy(response, segment->info().policy_version());
  }
  channel.required_policy = response.required_policy;
  channel.expiry_time = picture_time + kMaxPictureAge;
  channel.job = std::move(job);
  queue_.push_back(channel_id);
}

void ThumbnailScheduler::handle_read_error(ChannelId channel_id, int status, const Error& error) {
  fail_attempt(channel_id, status, error, kReadRetryDelay);
}

std::optional<ThumbnailJob> ThumbnailScheduler::take_job() {
  if (is_job_running_ || queue_.empty()) return std::nullopt;
  const ChannelId channel_id = queue_.front();
  queue_.pop_front();
  is_job_running_ = true;
  running_channel_id_ = channel_id;
  return std::exchange(channels_.at(channel_id).job, std::nullopt);
}

void ThumbnailScheduler::handle_result(ThumbnailResult result) {
  is_job_running_ = false;
  if (!running_channel_id_) return;
  const ChannelId channel_id = *running_channel_id_;
  const Channel& channel = channels_.at(channel_id);
  if (result.jpeg.empty()) {
    context_.report({.severity = Severity::kWarning,
                     .name = "thumbnail_failed",
                     .log_id = {channel_id},
                     .detail = result.error});
    return fail_attempt(channel_id, kStatusUnavailable, {"no_picture", "{}", result.error},
                        kJobRetryDelay);
  }
  if (context_.get_time() >= channel.expiry_time) return handle_timeout(channel_id);
  context_.report(
      {.severity = Severity::kDebug, .name = "thumbnail_created", .log_id = {channel_id}});
  ViewerResponse response = create_text_response(channel.request, std::move(result.jpeg));
  response.etag = encode_hex(compute_digest(*response.body));
  response.required_policy = channel.required_policy;
  finish_attempt(channel_id, std::move(response), channel.expiry_time);
}

void ThumbnailScheduler::shed_request(const ViewerRequest& request, ChannelId channel_id,
                                      std::string_view reason) {
  context_.report({.severity = Severity::kDebug, .name = "thumbnail_shed", .log_id = {channel_id}});
  context_.emit(create_error_response(request, kStatusUnavailable, "overloaded", reason));
}

void ThumbnailScheduler::start_attempt(const ViewerRequest& request,
                                       const pb::ChannelConfig& config) {
  if (attempt_count_ >= kMaxAttemptCount || channels_.size() >= kMaxChannelCount ||
      cache_size_ >= kMaxCacheSize) {
    return shed_request(request, config.id(), "the node has the thumbnails of too many channels");
  }
  const auto on_timeout = [this, channel_id = config.id()] { handle_timeout(channel_id); };
  Channel& channel =
      channels_.try_emplace(config.id(), context_.get_timers(), on_timeout).first->second;
  ++attempt_count_;
  channel.request = request;
  channel.waiter_ids.push_back(request.request_id);
  channel.timer.schedule(context_.get_time() + kAttemptTimeout);
  reader_.start_read(config);
}

void ThumbnailScheduler::fail_attempt(ChannelId channel_id, int status, const Error& error,
                                      Duration retry_delay) {
  finish_attempt(channel_id,
                 create_error_response(channels_.at(channel_id).request, status, error.get_code(),
                                       error.get_message()),
                 context_.get_time() + retry_delay);
}

void ThumbnailScheduler::finish_attempt(ChannelId channel_id, ViewerResponse response,
                                        MonotonicTime expiry_time) {
  --attempt_count_;
  std::erase(queue_, channel_id);
  if (running_channel_id_ == channel_id) running_channel_id_.reset();
  reader_.release_channel(channel_id);
  Channel& channel = channels_.at(channel_id);
  for (const RequestId request_id : std::exchange(channel.waiter_ids, {})) {
    send_response(request_id, response, expiry_time);
  }
  cache_size_ += response.body->size();
  channel.job.reset();
  channel.response = std::move(response);
  channel.expiry_time = expiry_time;
  channel.timer.schedule(expiry_time, /*slack=*/1s);
}

void ThumbnailScheduler::send_response(RequestId request_id, ViewerResponse response,
                                       MonotonicTime expiry_time) {
  response.request_id = request_id;
  response.retry_after_s = static_cast<int>((expiry_time - context_.get_time()) / 1s);
  context_.emit(std::move(response));
}

void ThumbnailScheduler::handle_timeout(ChannelId channel_id) {
  if (const std::optional<ViewerResponse>& response = channels_.at(channel_id).response) {
    cache_size_ -= response->body->size();
    channels_.erase(channel_id);
    return;
  }
  fail_attempt(channel_id, kStatusUnavailable,
               {"unavailable", "the node could not fetch and decode a picture in time"},
               kJobRetryDelay);
}

}  // namespace vmesh::delivery
