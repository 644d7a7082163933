#include "recording/recorder_context.h"

namespace vmesh::recording {
namespace {

using Kind = StorageRequest::Kind;

constexpr Duration kFailureReportInterval = 10s;

}  // namespace

MonotonicTime RecorderContext::draw_retry_time(Duration delay) {
  return now_ + delay - Duration(draw_bits() % (delay.count() / 2));
}

void RecorderContext::request_channel_list() {
  effects_.emplace_back(ChannelListRequest{++last_request_id_});
}

void RecorderContext::fetch_media(MediaRequest request, MediaCallback callback) {
  request.request.request_id = ++last_request_id_;
  media_callbacks_[last_request_id_] = std::move(callback);
  effects_.emplace_back(std::move(request));
}

void RecorderContext::read_object(std::string key, StorageCallback callback) {
  send_request({.kind = Kind::kRead, .key = std::move(key)}, std::move(callback));
}

void RecorderContext::write_object(std::string key, std::shared_ptr<const std::string> body,
                                   std::string version, StorageCallback callback) {
  send_request({0, Kind::kWrite, std::move(key), std::move(body), std::move(version)},
               std::move(callback));
}

void RecorderContext::write_object(std::string key, std::string body, std::string version,
                                   StorageCallback callback) {
  write_object(std::move(key), std::make_shared<const std::string>(std::move(body)),
               std::move(version), std::move(callback));
}

void RecorderContext::list_directories(StorageCallback callback) {
  send_request({.kind = Kind::kList}, std::move(callback));
}

void RecorderContext::report_failure(std::string_view name, std::string channel,
                                     std::string detail) {
  if (!failure_throttles_[name].try_acquire(now_, kFailureReportInterval)) return;
  report({.severity = Severity::kWarning,
          .name = name,
          .channel = std::move(channel),
          .detail = std::move(detail)});
}

void RecorderContext::handle_response(const ViewerResponse& response) {
  media_callbacks_.extract(response.request_id).mapped()(response);
}

void RecorderContext::handle_response(const StorageResponse& response) {
  if (response.has_failed()) report_failure("destination_failed", {}, response.body);
  storage_callbacks_.extract(response.request_id).mapped()(response);
}

void RecorderContext::send_request(StorageRequest request, StorageCallback callback) {
  request.request_id = ++last_request_id_;
  storage_callbacks_[last_request_id_] = std::move(callback);
  effects_.emplace_back(std::move(request));
}

}  // namespace vmesh::recording
