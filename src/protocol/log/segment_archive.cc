#include "log/segment_archive.h"

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>

#include "core/defects.h"

namespace vmesh::log {
namespace {

constexpr Duration kWriteRetryDelay = 1s;
// A delivery node's playlist trails the replica's, and peers adopt the earliest expiry.
constexpr Duration kRetentionMargin = 10s;
constexpr std::size_t kMaxReadsPerSegment = 1024;

}  // namespace

SegmentArchive::SegmentArchive(Context& context, LogId log_id,
                               const std::vector<Sequence>& stored_sequences,
                               Sequence retention_floor)
    : context_(context),
      log_id_(log_id),
      sequences_(stored_sequences.begin(), stored_sequences.end()) {
  expire_below(retention_floor);
}

void SegmentArchive::add(const SegmentPointer& segment) {
  const Sequence sequence = segment->info().sequence();
  if (sequence < retention_floor_ || unsynced_.contains(sequence)) return;
  sequences_.insert(sequence);
  unreadable_.erase(sequence);
  unsynced_[sequence] = {segment};
  context_.emit(StoreSegment{{log_id_, sequence}, segment});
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
  unreadable_.erase(sequence);
  if (loaded.segment) {
    return complete_reads(sequence, {SegmentRead::Status::kFound, loaded.segment});
  }
  if (!contains(sequence) || unsynced_.contains(sequence)) return complete_reads(sequence, {});
  if (loaded.may_be_intact) {
    unreadable_.insert(sequence);
  } else {
    sequences_.erase(sequence);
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

void SegmentArchive::handle_tick() {
  const MonotonicTime now = context_.get_time();
  for (auto& [sequence, unsynced] : unsynced_) {
    if (unsynced.retry_time && now >= *unsynced.retry_time) {
      unsynced.retry_time.reset();
      context_.emit(StoreSegment{{log_id_, sequence}, unsynced.segment});
    }
  }
  for (; !expiries_.empty() && now >= expiries_.front().time; expiries_.pop_front()) {
    expire_below(expiries_.front().floor);
  }
}

void SegmentArchive::handle_window_change(Sequence first_listed) {
  if (first_listed <= (expiries_.empty() ? retention_floor_ : expiries_.back().floor)) return;
  const Duration retention = context_.get_settings().retention;
  const Duration delay = has_defect("early_expiry") ? retention / 10 : retention + kRetentionMargin;
  expiries_.push_back({context_.get_time() + delay, first_listed});
}

void SegmentArchive::expire_below(Sequence floor) {
  retention_floor_ = std::max(retention_floor_, floor);
  while (!sequences_.empty() && *sequences_.begin() < retention_floor_) {
    context_.emit(DeleteSegment{{log_id_, *sequences_.begin()}});
    unsynced_.erase(*sequences_.begin());
    unreadable_.erase(*sequences_.begin());
    sequences_.erase(sequences_.begin());
  }
}

void SegmentArchive::drop() {
  if (!sequences_.empty()) expire_below(*sequences_.rbegin() + 1);
  while (!pending_reads_.empty()) complete_reads(pending_reads_.begin()->first, {});
}

std::optional<Sequence> SegmentArchive::find_first_from(Sequence sequence) const {
  const auto entry = sequences_.lower_bound(sequence);
  return entry == sequences_.end() ? std::nullopt : std::optional(*entry);
}

bool SegmentArchive::is_synced_below(Sequence sequence) const {
  return unsynced_.empty() || unsynced_.begin()->first >= sequence;
}

bool SegmentArchive::is_synced_from(Sequence sequence) const {
  return unsynced_.lower_bound(sequence) == unsynced_.end();
}

void SegmentArchive::fill_status(pb::LogStatus& status) const {
  status.set_retention_floor(retention_floor_);
  pb::SequenceRange* range = nullptr;
  for (const Sequence sequence : sequences_) {
    if (range == nullptr || range->end() != sequence) {
      range = status.add_stored_segments();
      range->set_begin(sequence);
    }
    range->set_end(sequence + 1);
  }
}

std::optional<Sequence> SegmentArchive::find_missing(const pb::LogStatus& peer,
                                                     Sequence limit) const {
  for (const auto& range : boost::adaptors::reverse(peer.stored_segments())) {
    const Sequence begin = std::max<Sequence>(range.begin(), retention_floor_);
    Sequence end = std::min<Sequence>(range.end(), limit);
    auto held = std::make_reverse_iterator(sequences_.lower_bound(end));
    for (; end > begin; --end, ++held) {
      if (held == sequences_.rend() || *held != end - 1 || unreadable_.contains(end - 1)) {
        return end - 1;
      }
    }
  }
  return std::nullopt;
}

}  // namespace vmesh::log
