#include "storage/segment_store.h"

#include <boost/asio/post.hpp>

#include "core/error.h"

namespace vmesh::storage {
namespace {

constexpr Duration kReclaimInterval = 1s;
// The segments of a ladder arrive within this time. Until they are stored, memory serves them.
constexpr Duration kBatchDelay = 20ms;
constexpr std::size_t kMaxBatchSize = 8;  // Each store has an open file.

}  // namespace

SegmentStore::SegmentStore(Disk& disk, Handlers handlers, WalFileSource get_wal_files)
    : files_(disk), handlers_(std::move(handlers)), get_wal_files_(std::move(get_wal_files)) {}

SegmentStore::~SegmentStore() {
  reader_.join();
  for (Worker& writer : writers_) writer.join();
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  stop_requested_.notify_one();
  if (reclaimer_.joinable()) reclaimer_.join();
}

std::map<SegmentKey, std::uint64_t> SegmentStore::recover_sizes() {
  auto sizes = retry_file_operation([this] { return files_.recover_sizes(); });
  reclaimer_ = std::thread([this] { run_reclaimer(); });
  return sizes;
}

void SegmentStore::execute(StoreSegment effect) {
  const SegmentKey key = effect.key;
  if (queued_bytes_ > kMaxQueuedBytes) {
    handlers_.on_input(SegmentStored{
        key, fmt::format("disk_slow: more than {} bytes wait for the disk", kMaxQueuedBytes)});
    return;
  }
  queued_bytes_ += effect.segment->body().size();
  std::unique_lock lock(mutex_);
  if (routes_.contains(key)) {
    lock.unlock();
    return post_task(key, select_writer(),
                     [this, effect = std::move(effect)] { store_files({effect}); });
  }
  if (!open_batch_ || open_batch_->size() == kMaxBatchSize) {
    open_batch_ = std::make_shared<std::vector<StoreSegment>>();
    ++batch_count_;
    boost::asio::post(select_writer(), [this, batch = open_batch_] { write_batch(batch); });
  }
  routes_[key] = {&select_writer(), 1};
  open_batch_->push_back(std::move(effect));
}

void SegmentStore::write_batch(const std::shared_ptr<std::vector<StoreSegment>>& batch) {
  std::unique_lock lock(mutex_);
  if (open_batch_ == batch) {
    lock.unlock();
    std::this_thread::sleep_for(kBatchDelay);
    lock.lock();
    if (open_batch_ == batch) open_batch_.reset();
  }
  lock.unlock();
  store_files(*batch);
  lock.lock();
  for (const StoreSegment& effect : *batch) finish_task(effect.key);
}

void SegmentStore::store_files(const std::vector<StoreSegment>& effects) {
  for (const StoreSegment& effect : effects) clear_failed_deletion(effect.key);
  std::vector<std::string> errors = files_.store_segments(effects, get_wal_files_());
  for (std::size_t index = 0; index < effects.size(); ++index) {
    queued_bytes_ -= effects[index].segment->body().size();
    handlers_.on_input(SegmentStored{effects[index].key, std::move(errors[index])});
  }
}

void SegmentStore::execute(const LoadSegment& effect) {
  post_task(effect.key, reader_, [this, key = effect.key] {
    SegmentLoaded result{key};
    try {
      result.segment = std::make_shared<pb::Segment>(files_.load_segment(key));
    } catch (const Error& error) {
      report_failure("segment_file_unreadable", key, error.what());
      const bool is_corrupt = error.get_code() == "corrupt_file";
      result.may_be_intact = !is_corrupt && error.get_code() != "file_not_found";
      if (is_corrupt) quarantine_file(key);
    }
    handlers_.on_input(std::move(result));
  });
}

void SegmentStore::execute(const DeleteSegment& effect) {
  post_task(effect.key, select_writer(), [this, key = effect.key] { delete_file(key); });
}

void SegmentStore::delete_file(const SegmentKey& key) {
  try {
    files_.delete_segment(key);
    clear_failed_deletion(key);
  } catch (const Error& error) {
    std::unique_lock lock(mutex_);
    const bool is_first_failure = failed_deletions_.insert(key).second;
    lock.unlock();
    if (is_first_failure) report_failure("segment_delete_failed", key, error.what());
  }
}

void SegmentStore::retry_deletions() {
  std::unique_lock lock(mutex_);
  std::set<SegmentKey> keys = failed_deletions_;
  std::erase_if(keys, [&](const SegmentKey& key) { return routes_.contains(key); });
  lock.unlock();
  for (const SegmentKey& key : keys) {
    post_task(key, select_writer(), [this, key] {
      std::unique_lock task_lock(mutex_);
      const bool is_pending = failed_deletions_.contains(key);
      task_lock.unlock();
      if (is_pending) delete_file(key);
    });
  }
}

bool SegmentStore::clear_failed_deletion(const SegmentKey& key) {
  const std::lock_guard lock(mutex_);
  return failed_deletions_.erase(key) != 0;
}

void SegmentStore::quarantine_file(const SegmentKey& key) {
  try {
    files_.quarantine_segment(key);
  } catch (const Error& error) {
    report_failure("segment_delete_failed", key, error.what());
  }
}

void SegmentStore::post_task(const SegmentKey& key, Worker& preferred_worker,
                             std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  Route& route = routes_.try_emplace(key, Route{&preferred_worker}).first->second;
  ++route.task_count;
  boost::asio::post(*route.worker, [this, key, task = std::move(task)] {
    task();
    const std::lock_guard completion_lock(mutex_);
    finish_task(key);
  });
}

void SegmentStore::finish_task(const SegmentKey& key) {
  if (--routes_.at(key).task_count == 0) routes_.erase(key);
}

SegmentStore::Worker& SegmentStore::select_writer() {
  return writers_.at(batch_count_ % writers_.size());
}

void SegmentStore::run_reclaimer() {
  std::unique_lock lock(mutex_);
  while (!stop_requested_.wait_for(lock, kReclaimInterval, [this] { return stopping_; })) {
    lock.unlock();
    retry_deletions();
    try {
      files_.reclaim_space();
    } catch (const Error& error) {
      // A referrer may be deleted at any time.
      if (error.get_code() != "file_not_found") {
        handlers_.on_event({.severity = Severity::kWarning,
                            .name = "extent_reclaim_failed",
                            .detail = error.what()});
      }
    }
    lock.lock();
  }
}

void SegmentStore::report_failure(std::string_view name, const SegmentKey& key,
                                  std::string_view cause) const {
  handlers_.on_event({.severity = Severity::kWarning,
                      .name = name,
                      .log_id = key.log_id,
                      .sequence = key.sequence,
                      .detail = fmt::format("{}: {}", files_.get_path(key).string(), cause)});
}

}  // namespace vmesh::storage
