#include "recording/destination_check.h"

#include "core/error.h"

namespace vmesh::recording {
namespace {

constexpr const char* kKey = ".vmesh-recorder";
constexpr const char* kOtherVersion = "\"00000000000000000000000000000000\"";

}  // namespace

void DestinationCheck::advance_check() {
  if (context_.get_time() < request_time_) return;
  request_time_ = MonotonicTime::max();
  const auto callback = std::bind_front(&DestinationCheck::handle_response, this);
  if (step_ == Step::kList) return context_.list_directories(callback);
  context_.write_object(kKey, "A recorder tests conditional writes with this object.\n",
                        step_ == Step::kReplaceOtherVersion ? kOtherVersion : "", callback);
}

void DestinationCheck::handle_response(const StorageResponse& response) {
  if (response.status == StorageResponse::Status::kRefused) {
    throw Error("bad_destination", "{}", response.body);
  }
  if (response.has_failed()) {
    request_time_ = context_.draw_retry_time();
  } else if (step_ == Step::kList) {
    directories_ = response.names;
  } else if (step_ != Step::kCreate && response.status != StorageResponse::Status::kConflict) {
    throw Error("bad_destination", "the destination ignores {} in a write, expected status=412",
                step_ == Step::kCreateAgain ? "If-None-Match" : "If-Match");
  } else {
    step_ = static_cast<Step>(static_cast<int>(step_) + 1);
    request_time_ = kDistantPast;
    advance_check();
  }
}

}  // namespace vmesh::recording
