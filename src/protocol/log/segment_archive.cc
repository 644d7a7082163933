#include "log/segment_archive.h"

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>

#include "core/defects.h"

namespace vmesh::log {
namespace {

constexpr Duration kWriteRetryDelay = 1s;
constexpr std::size_t kMaxReadsPerSegment = 1024;

}  // namespace

SegmentArchive::SegmentArchive(Context& context, LogId log_id,
                               std::map<Sequence, std::uint64_t> stored_sizes,
                               Sequence retention_floor)
    : context_(context), log_id_(log_id), sizes_(std::move(stored_sizes)) {
  for (const auto& [sequence, size] : sizes_) {
    byte_count_ += size;
    readable_.add(sequence);
  }
  expire_below(retention_floor);
}

void SegmentArchive::add(const SegmentPointer& segment) {
  const Sequence sequence = segment->info().sequence();
  if (sequence < retention_floor_ || unsynced_.contains(sequence)) return;
  erase_segment(sequence);
  sizes_[sequence] = segment->body().size();
  byte_count_ += segment->body().size();
  readable_.add(sequence);
  unsynced_[sequence] = {segment};
  context_.emit(StoreSegment{{log_id_, sequence}, segment});
}

void SegmentArchive::erase_segment(Sequence sequence) {
  if (const auto entry = sizes_.extract(sequence)) byte_count_ -= entry.mapped();
  unsynced_.erase(sequence);
  unreadable_.erase(sequence);
  readable_.subtract(sequence);
}

void SegmentArchive::read(Sequence sequence, ReadCallback callback) {
  if (sequence < retention_floor_) return callback({SegmentRead::Status::kExpired});
  if (const auto unsynced = unsynced_.find(sequence); unsynced != unsynced_.end()) {
    return callback({SegmentRead::Status::kFound, unsynced->second.segment});
  }
  if (!contains(sequence)) return callback({});
  std::vector<ReadCallback>& callbacks = pending_reads_[sequence];
  if (callbacks.size() >= kMaxReadsPerSegment) return callback({});
  if (callbacks.empty()) context_.emit(LoadSegment{{log_id_, sequence}});
  callbacks.push_back(std::move(callback));
}

void SegmentArchive::handle_stored(const SegmentStored& stored) {
  const auto unsynced = unsynced_.find(stored.key.sequence);
  if (unsynced == unsynced_.end()) return;
  if (stored.error.empty()) {
    unsynced_.erase(unsynced);
    return;
  }
  unsynced->second.retry_time = context_.get_time() + kWriteRetryDelay;
  context_.report({.severity = Severity::kWarning,
                   .name = "segment_write_failed",
                   .log_id = log_id_,
                   .sequence = stored.key.sequence,
                   .detail = stored.error});
}

void SegmentArchive::handle_loaded(const SegmentLoaded& loaded) {
  const Sequence sequence = loaded.key.sequence;
  if (unreadable_.erase(sequence) != 0) readable_.add(sequence);
  if (loaded.segment) {
    return complete_reads(sequence, {SegmentRead::Status::kFound, loaded.segment});
  }
  if (!contains(sequence) || unsynced_.contains(sequence)) return complete_reads(sequence, {});
  if (loaded.may_be_intact) {
    unreadable_.insert(sequence);
    readable_.subtract(sequence);
  } else {
    erase_segment(sequence);
    context_.report({.severity = Severity::kWarning,
                     .name = "segment_corrupt",
                     .log_id = log_id_,
                     .sequence = sequence});
  }
  complete_reads(sequence, {});
}

void SegmentArchive::complete_reads(Sequence sequence, const SegmentRead& result) {
  auto reads = pending_reads_.extract(sequence);
  if (reads.empty()) return;
  for (const ReadCallback& callback : reads.mapped()) callback(result);
}

void SegmentArchive::handle_tick(Duration retention) {
  const MonotonicTime now = context_.get_time();
  for (auto& [sequence, unsynced] : unsynced_) {
    if (unsynced.retry_time && now >= *unsynced.retry_time) {
      unsynced.retry_time.reset();
      context_.emit(StoreSegment{{log_id_, sequence}, unsynced.segment});
    }
  }
  // On air the history is trimmed first, which happens at every node alike.
  history_floor_ = std::max(history_floor_, timers_.get_expired_floor(now - retention));
  listing_floor_ =
      std::max(listing_floor_, timers_.get_expired_floor(now - retention - kRetentionMargin / 2));
  const Duration delay = has_defect("early_expiry") ? retention / 10 : retention + kRetentionMargin;
  expire_below(timers_.take_expired(now - delay));
}

void SegmentArchive::handle_window_change(Sequence first_listed) {
  if (first_listed > retention_floor_) timers_.start_timer(first_listed, context_.get_time());
}

void SegmentArchive::expire_below(Sequence floor) {
  retention_floor_ = std::max(retention_floor_, floor);
  while (!sizes_.empty() && sizes_.begin()->first < retention_floor_) {
    context_.emit(DeleteSegment{{log_id_, sizes_.begin()->first}});
    erase_segment(sizes_.begin()->first);
  }
}

std::map<Sequence, std::uint64_t> SegmentArchive::release_segments() {
  while (!pending_reads_.empty()) complete_reads(pending_reads_.begin()->first, {});
  return sizes_;
}

std::optional<Sequence> SegmentArchive::find_first_from(Sequence sequence) const {
  const auto entry = sizes_.lower_bound(sequence);
  return entry == sizes_.end() ? std::nullopt : std::optional(entry->first);
}

bool SegmentArchive::is_synced_below(Sequence sequence) const {
  return unsynced_.empty() || unsynced_.begin()->first >= sequence;
}

bool SegmentArchive::is_synced_from(Sequence sequence) const {
  return unsynced_.lower_bound(sequence) == unsynced_.end();
}

std::uint64_t SegmentArchive::get_synced_byte_count() const {
  std::uint64_t byte_count = byte_count_;
  for (const auto& [sequence, unsynced] : unsynced_) byte_count -= sizes_.at(sequence);
  return byte_count;
}

void SegmentArchive::fill_status(pb::LogStatus& status) const {
  status.set_retention_floor(retention_floor_);
  for (const SequenceInterval& interval : readable_) {
    pb::SequenceRange& range = *status.add_stored_segments();
    range.set_begin(interval.lower());
    range.set_end(interval.upper());
  }
}

std::optional<Sequence> SegmentArchive::find_missing(const pb::LogStatus& peer,
                                                     Sequence limit) const {
  for (const auto& range : boost::adaptors::reverse(peer.stored_segments())) {
    const Sequence begin = std::max<Sequence>(range.begin(), retention_floor_);
    Sequence end = std::min<Sequence>(range.end(), limit);
    if (end <= begin) continue;
    if (const auto held = readable_.find(end - 1); held != readable_.end()) end = held->lower();
    if (end > begin) return end - 1;
  }
  return std::nullopt;
}

}  // namespace vmesh::log
