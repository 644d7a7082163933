#include "storage/segment_store.h"

#include <boost/asio/post.hpp>

#include "core/error.h"
#include "storage/file_format.h"

namespace vmesh::storage {

SegmentStore::SegmentStore(Disk& disk, Handlers handlers)
    : disk_(disk), handlers_(std::move(handlers)), directory_(disk.get_root() / "segments") {}

SegmentStore::~SegmentStore() {
  reader_.join();
  for (Worker& writer : writers_) writer.join();
}

std::map<SegmentKey, std::uint64_t> SegmentStore::recover_sizes() {
  return retry_file_operation([this] {
    std::map<SegmentKey, std::uint64_t> sizes;
    for (const std::filesystem::path& path : list_directory(directory_)) {
      if (const auto key = parse_segment_file_name(path.filename().string())) {
        sizes[*key] = get_file_size(path);
      } else if (path.extension() == Disk::kTemporarySuffix) {
        disk_.remove_file(path);
      }
    }
    // After a process crash, a rename may be only in the page cache.
    if (!sizes.empty()) disk_.sync_directory(directory_);
    return sizes;
  });
}

void SegmentStore::execute(StoreSegment effect) {
  const SegmentKey key = effect.key;
  if (queued_bytes_ > kMaxQueuedBytes) {
    handlers_.on_input(SegmentStored{
        key, fmt::format("disk_slow: more than {} bytes wait for the disk", kMaxQueuedBytes)});
    return;
  }
  queued_bytes_ += effect.segment->body().size();
  post_task(key, select_writer(), [this, key, segment = std::move(effect.segment)] {
    SegmentStored result{key};
    try {
      disk_.replace_file(get_path(key),
                         {encode_segment_header(key, segment->info()), segment->body()});
    } catch (const Error& error) {
      result.error = error.what();
    }
    queued_bytes_ -= segment->body().size();
    handlers_.on_input(std::move(result));
  });
}

void SegmentStore::execute(const LoadSegment& effect) {
  post_task(effect.key, reader_, [this, key = effect.key] {
    SegmentLoaded result{key};
    try {
      result.segment =
          std::make_shared<pb::Segment>(decode_segment_file(key, disk_.read_file(get_path(key))));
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
  post_task(effect.key, select_writer(), [this, key = effect.key] {
    try {
      disk_.remove_file(get_path(key));
    } catch (const Error& error) {
      report_failure("segment_delete_failed", key, error.what());
    }
  });
}

void SegmentStore::quarantine_file(const SegmentKey& key) {
  try {
    disk_.quarantine_path(get_path(key));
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
    if (--routes_.at(key).task_count == 0) routes_.erase(key);
  });
}

SegmentStore::Worker& SegmentStore::select_writer() {
  return writers_.at(next_writer_index_++ % writers_.size());
}

std::filesystem::path SegmentStore::get_path(const SegmentKey& key) const {
  return directory_ / format_segment_file_name(key);
}

void SegmentStore::report_failure(std::string_view name, const SegmentKey& key,
                                  std::string_view cause) const {
  handlers_.on_event({.severity = Severity::kWarning,
                      .name = name,
                      .log_id = key.log_id,
                      .sequence = key.sequence,
                      .detail = fmt::format("{}: {}", get_path(key).string(), cause)});
}

}  // namespace vmesh::storage
