#include "sim/disk.h"

#include <algorithm>

#include "core/overloaded.h"

namespace vmesh::sim {
namespace {

constexpr Duration kMaxSlowLatency = 900ms;
constexpr std::uint64_t kLargeDiskBytes = std::uint64_t{100} << 30;

std::uint64_t get_size(const SegmentPointer& segment) {
  return segment ? segment->body().size() : 0;
}

}  // namespace

void Disk::submit_wal_operation(WalOperation operation) {
  wal_queue_.push_back(std::move(operation));
  if (wal_queue_.size() == 1) schedule_sync();
}

void Disk::submit_file_operation(FileOperation operation) {
  file_queue_.push_back(std::move(operation));
  if (file_queue_.size() == 1) schedule_completion([this] { complete_file_operation(); });
}

void Disk::cut_power() {
  Random& random = environment_.get_random();
  ++power_cut_count_;
  wal_queue_.resize(random.draw_bool(0.5) ? 0 : random.draw_index(wal_queue_.size() + 1));
  for (WalOperation& operation : wal_queue_) apply_wal_operation(operation);
  wal_queue_.clear();
  const auto* store = file_queue_.empty() ? nullptr : std::get_if<StoreSegment>(&file_queue_[0]);
  if (store != nullptr && random.draw_bool(0.5)) image_.segments.try_emplace(store->key, nullptr);
  file_queue_.clear();
}

RecoveredState Disk::recover_state() {
  has_wal_failed_ = faults_.full_count > 0 || faults_.failing_sync_count > 0;
  if (has_wal_failed_) {
    environment_.schedule(0s, [this, count = power_cut_count_] {
      if (count == power_cut_count_) callbacks_.complete(WalFailed{"injected failure at startup"});
    });
  }
  image_.current_file_offset = image_.wal_entries.size();
  RecoveredState state{
      .wal_entries = image_.wal_entries, .directory = image_.directory, .evidence = evidence_};
  for (const auto& [key, segment] : image_.segments) {
    state.segment_sizes[key] = get_size(segment);
  }
  return state;
}

std::uint64_t Disk::get_free_bytes() const {
  if (faults_.full_count > 0) return 0;
  if (!capacity_bytes_) return kLargeDiskBytes;
  std::uint64_t used_bytes = 0;
  for (const std::string& entry : image_.wal_entries) used_bytes += entry.size();
  for (const auto& [key, segment] : image_.segments) used_bytes += get_size(segment);
  return *capacity_bytes_ - std::min(used_bytes, *capacity_bytes_);
}

bool Disk::has_valid_segment(SegmentKey key) const {
  const auto entry = image_.segments.find(key);
  return entry != image_.segments.end() && entry->second != nullptr;
}

void Disk::schedule_completion(Task task) {
  const Duration latency = environment_.get_random().draw_duration(
      latency_ / 2, faults_.slow_count > 0 ? kMaxSlowLatency : latency_);
  environment_.schedule(latency, [this, count = power_cut_count_, task = std::move(task)] {
    if (count == power_cut_count_) task();
  });
}

void Disk::schedule_sync() {
  // The batch includes what the current input appends after this call.
  environment_.schedule(0s, [this, count = power_cut_count_] {
    if (count != power_cut_count_) return;
    schedule_completion([this, size = wal_queue_.size()] { complete_sync(size); });
  });
}

void Disk::complete_sync(std::size_t operation_count) {
  const bool is_failing = get_free_bytes() == 0 || faults_.failing_sync_count > 0;
  std::vector<Input> results;
  for (std::size_t index = 0; index < operation_count; ++index) {
    WalOperation operation = std::move(wal_queue_.front());
    wal_queue_.pop_front();
    const auto* append = std::get_if<AppendWal>(&operation);
    const bool is_write = !has_wal_failed_ && !std::holds_alternative<RotateWal>(operation);
    if (is_write && is_failing) {
      // The entry of a failed sync may still have reached the disk.
      if (append != nullptr && environment_.get_random().draw_bool(0.5)) {
        apply_wal_operation(operation);
      }
      has_wal_failed_ = true;
      results.emplace_back(WalFailed{"injected write failure"});
    } else if (is_write && append != nullptr) {
      if (!results.empty() && std::holds_alternative<WalSynced>(results.back())) results.pop_back();
      results.emplace_back(WalSynced{append->entry_number});
    }
    apply_wal_operation(operation);
  }
  if (!wal_queue_.empty()) schedule_sync();
  for (Input& result : results) callbacks_.complete(std::move(result));
}

void Disk::apply_wal_operation(WalOperation& operation) {
  std::vector<std::string>& entries = image_.wal_entries;
  if (std::holds_alternative<RotateWal>(operation)) {
    has_wal_failed_ = false;
    image_.current_file_offset = entries.size();
  } else if (has_wal_failed_) {
    return;
  } else if (auto* append = std::get_if<AppendWal>(&operation)) {
    callbacks_.observe_durable_entry(append->entry);
    entries.push_back(std::move(append->entry));
  } else {
    entries.erase(entries.begin(), entries.begin() + std::exchange(image_.current_file_offset, 0));
  }
}

void Disk::complete_file_operation() {
  FileOperation operation = std::move(file_queue_.front());
  file_queue_.pop_front();
  if (!file_queue_.empty()) schedule_completion([this] { complete_file_operation(); });
  const bool is_failing =
      get_free_bytes() == 0 || faults_.failing_sync_count > 0 || faults_.failing_file_count > 0;
  std::visit(
      Overloaded{
          [&](const StoreSegment& store) {
            if (!is_failing) image_.segments[store.key] = store.segment;
            callbacks_.complete(SegmentStored{store.key, is_failing ? "injected failure" : ""});
          },
          [&](const LoadSegment& load) {
            if (faults_.failing_read_count > 0) {
              return callbacks_.complete(SegmentLoaded{load.key, nullptr, /*may_be_intact=*/true});
            }
            if (!has_valid_segment(load.key)) image_.segments.erase(load.key);
            callbacks_.complete(SegmentLoaded{
                load.key, has_valid_segment(load.key) ? image_.segments.at(load.key) : nullptr});
          },
          [&](const DeleteSegment& deletion) { image_.segments.erase(deletion.key); },
          [&](SaveDirectory& save) {
            if (is_failing) return;
            save.append_channels();
            if (!save.is_increment) image_.directory.clear();
            image_.directory += save.snapshot;
            callbacks_.complete(DirectorySaved{save.save_number});
          }},
      operation);
}

}  // namespace vmesh::sim
