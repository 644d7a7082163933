#pragma once

#include <array>
#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <cstddef>
#include <functional>
#include <map>
#include <mutex>

#include "storage/disk.h"
#include "storage/handlers.h"

namespace vmesh::storage {

// Executes the segment effects on its own threads, one file per segment. Effects on one segment run
// in order, and a load waits for no write of another segment. Reports SegmentStored and
// SegmentLoaded. A load quarantines a corrupt file. No method waits for the disk, except
// recover_sizes and the destructor, which completes the queued effects.
class SegmentStore {
 public:
  // A store fails at once while this many bytes wait for the disk.
  static constexpr std::size_t kMaxQueuedBytes = std::size_t{512} << 20;

  SegmentStore(Disk& disk, Handlers handlers);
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
  void quarantine_file(const SegmentKey& key);
  [[nodiscard]] Worker& select_writer();
  [[nodiscard]] std::filesystem::path get_path(const SegmentKey& key) const;
  void report_failure(std::string_view name, const SegmentKey& key, std::string_view cause) const;

  Disk& disk_;
  const Handlers handlers_;
  const std::filesystem::path directory_;
  std::atomic<std::size_t> queued_bytes_ = 0;
  std::atomic<std::size_t> next_writer_index_ = 0;
  std::mutex mutex_;
  std::map<SegmentKey, Route> routes_;
  Worker reader_{1};
  std::array<Worker, 2> writers_{Worker(1), Worker(1)};
};

}  // namespace vmesh::storage
