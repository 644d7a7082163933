#pragma once

#include <array>
#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <condition_variable>
#include <cstddef>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "storage/handlers.h"
#include "storage/segment_files.h"

namespace vmesh::storage {

// Executes the segment effects on its own threads, and reclaims unused extents. Effects on one
// segment run in order, and a load waits for no write of another segment. Stores that arrive
// together share their syncs. Reports SegmentStored and
// SegmentLoaded. A load quarantines a corrupt file. No method waits for the disk, except
// recover_sizes and the destructor, which completes the queued effects.
class SegmentStore {
 public:
  // A store fails at once while this many bytes wait for the disk.
  static constexpr std::size_t kMaxQueuedBytes = std::size_t{512} << 20;

  // Called on any thread. Returns the write-ahead log's files that may hold a new segment's bytes.
  using WalFileSource = std::function<std::vector<IndexedFilePointer>()>;

  SegmentStore(Disk& disk, Handlers handlers, WalFileSource get_wal_files);
  ~SegmentStore();
  SegmentStore(const SegmentStore&) = delete;
  SegmentStore& operator=(const SegmentStore&) = delete;

  // Call before any effect. Deletes incomplete files, and returns the sizes of the others.
  [[nodiscard]] std::map<SegmentKey, std::uint64_t> recover_sizes();

  void execute(StoreSegment effect);
  void execute(const LoadSegment& effect);
  void execute(const DeleteSegment& effect);

 private:
  using Worker = boost::asio::thread_pool;
  struct Route {
    Worker* worker = nullptr;
    std::size_t task_count = 0;
  };

  // Runs `task` on `preferred_worker`, unless another worker has unfinished tasks of `key`.
  void post_task(const SegmentKey& key, Worker& preferred_worker, std::function<void()> task);
  // Requires mutex_.
  void finish_task(const SegmentKey& key);
  void write_batch(const std::shared_ptr<std::vector<StoreSegment>>& batch);
  void store_files(const std::vector<StoreSegment>& effects);
  void delete_file(const SegmentKey& key);
  void retry_deletions();
  // Returns whether `key` was in failed_deletions_.
  bool clear_failed_deletion(const SegmentKey& key);
  void quarantine_file(const SegmentKey& key);
  [[nodiscard]] Worker& select_writer();
  void run_reclaimer();
  void report_failure(std::string_view name, const SegmentKey& key, std::string_view cause) const;

  SegmentFiles files_;
  const Handlers handlers_;
  const WalFileSource get_wal_files_;
  std::atomic<std::size_t> queued_bytes_ = 0;
  std::atomic<std::size_t> batch_count_ = 0;  // The writers take turns at batches.
  std::mutex mutex_;
  std::map<SegmentKey, Route> routes_;
  // Stores that a writer has yet to begin. Their keys had no other task. May be null.
  std::shared_ptr<std::vector<StoreSegment>> open_batch_;
  std::set<SegmentKey> failed_deletions_;  // Repeated until they succeed, or the key is stored.
  std::condition_variable stop_requested_;
  bool stopping_ = false;
  std::thread reclaimer_;  // Starts in recover_sizes.
  Worker reader_{1};
  std::array<Worker, 2> writers_{Worker(1), Worker(1)};
};

}  // namespace vmesh::storage
