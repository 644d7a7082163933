#include "recording/progress_store.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/digest.h"

namespace vmesh::recording {
namespace {

using Status = StorageResponse::Status;

constexpr std::string_view kMagic = "VRP1";  // Includes the format's version.
constexpr std::size_t kHeaderSize = kMagic.size() + 16;
constexpr std::uint64_t kMaxConcurrentPageCount = 16;

std::string encode_object(std::string_view payload) {
  return fmt::format("{}{}{}", kMagic, compute_digest(payload), payload);
}

}  // namespace

std::string ProgressStore::get_page_key(std::uint64_t index) const {
  return fmt::format("{}page-{}", directory_, index);
}

bool ProgressStore::decode_object(const std::string& key, const StorageResponse& response,
                                  google::protobuf::MessageLite& message) {
  if (response.has_failed()) return false;
  const std::string payload = response.body.substr(std::min(kHeaderSize, response.body.size()));
  if (response.body == encode_object(payload) && message.ParseFromString(payload)) return true;
  context_.report_failure(
      "progress_damaged", key.substr(0, key.find('/')),
      fmt::format("key={} is missing, damaged or of a later release, so its recording waits", key));
  return false;
}

void ProgressStore::load_progress(Callback callback) {
  callback_ = std::move(callback);
  is_loaded_ = false;
  context_.read_object(directory_ + "head", [this](const StorageResponse& response) {
    next_head_.Clear();
    if (response.status != Status::kNotFound &&
        (!decode_object(directory_ + "head", response, next_head_) ||
         next_head_.state() >= pb::RecordingState_ARRAYSIZE)) {
      return finish_operation(false);
    }
    is_removed_ = next_head_.revision() < recording_.get_head().revision() ||
                  (incarnation_ != 0 && next_head_.incarnation() != incarnation_);
    if (is_removed_) return finish_operation(false);
    incarnation_ = next_head_.incarnation();
    version_ = response.version;
    load_pages();
  });
}

void ProgressStore::load_pages() {
  if (page_count_ >= next_head_.page_count()) return finish_operation(true);
  struct Batch {
    std::uint64_t end = 0;
    std::uint64_t pending_count = 0;
    bool has_failed = false;
  };
  const std::uint64_t count =
      std::min(kMaxConcurrentPageCount, next_head_.page_count() - page_count_);
  const auto batch = std::make_shared<Batch>(Batch{page_count_ + count, count});
  for (std::uint64_t index = page_count_; index < batch->end; ++index) {
    context_.read_object(get_page_key(index), [=, this](const StorageResponse& response) {
      pb::RecordingPage page;
      batch->has_failed |= !decode_object(get_page_key(index), response, page);
      recording_.add_segments(page.segments());
      if (--batch->pending_count > 0) return;
      if (batch->has_failed) return finish_operation(false);
      page_count_ = batch->end;
      load_pages();
    });
  }
}

// A page has only segments that an earlier head committed, so every recorder writes the same bytes.
void ProgressStore::commit_head(pb::RecordingHead head, Callback callback) {
  callback_ = std::move(callback);
  next_head_ = std::move(head);
  next_head_.set_revision(next_head_.revision() + 1);
  if (recording_.get_head().revision() == 0) next_head_.set_incarnation(context_.draw_bits() | 1);
  if (recording_.get_head().segments_size() < kPageSegmentCount) return write_head();
  pb::RecordingPage page;
  auto& segments = *next_head_.mutable_segments();
  page.mutable_segments()->Add(segments.begin(), segments.begin() + kPageSegmentCount);
  segments.DeleteSubrange(0, kPageSegmentCount);
  next_head_.set_page_count(page_count_ + 1);
  context_.write_object(get_page_key(page_count_), encode_object(page.SerializeAsString()), {},
                        [this](const StorageResponse& response) {
                          response.has_failed() ? finish_operation(false) : write_head();
                        });
}

void ProgressStore::write_head() {
  context_.write_object(directory_ + "head", encode_object(next_head_.SerializeAsString()),
                        version_, [this](const StorageResponse& response) {
                          if (response.status == Status::kConflict) {
                            return load_progress(std::move(callback_));
                          }
                          version_ = response.version;
                          finish_operation(response.status == Status::kOk);
                        });
}

void ProgressStore::finish_operation(bool has_succeeded) {
  is_loaded_ = has_succeeded;
  if (has_succeeded) {
    page_count_ = next_head_.page_count();
    incarnation_ = next_head_.incarnation();
    recording_.set_head(std::exchange(next_head_, {}));
  }
  std::exchange(callback_, nullptr)(has_succeeded);
}

}  // namespace vmesh::recording
