#include "log/rendition_store.h"

#include <algorithm>

#include "core/digest.h"
#include "log/commit_record.h"

namespace vmesh::log {

RenditionStore::RenditionStore(Context& context, LogId log_id, RecordLog& records,
                               std::map<Sequence, std::uint64_t> stored_sizes,
                               Sequence retention_floor)
    : context_(context),
      log_id_(log_id),
      records_(records),
      assembler_(context.get_directory(), log_id, records.get_base()),
      archive_(context, log_id, std::move(stored_sizes), retention_floor) {
  publish_live_edge({}, nullptr);
}

void RenditionStore::apply_committed(const SavedSegments::Listener& listener) {
  if (assembler_.get_applied_index() < records_.get_base_index()) {  // A peer's base was copied.
    assembler_ = SegmentAssembler(context_.get_directory(), log_id_, records_.get_base());
    boundaries_.clear();
    publish_live_edge(listener, nullptr);
  }
  const LogIndex old_applied_index = assembler_.get_applied_index();
  observe_listed_index(get_durable_commit_index(records_, records_.get_commit_index()));
  while (assembler_.get_applied_index() < records_.get_commit_index()) {
    const LogIndex index = assembler_.get_applied_index() + 1;
    if (index > proven_index_ && needs_commit_record(records_.get_record(index))) break;
    const SegmentAssembler::Step step = assembler_.apply_next(records_);
    if (step.segment && !step.segment->info().has_part_index()) {
      archive_.add(step.segment);
      context_.report({.severity = Severity::kDebug,
                       .name = "segment_saved",
                       .log_id = log_id_,
                       .epoch = step.segment->info().epoch(),
                       .sequence = step.segment->info().sequence(),
                       .detail = encode_hex(step.segment->info().digest())});
    }
    if (assembler_.is_at_boundary()) {
      boundaries_.push_back({assembler_.get_applied_index(), get_live_edge()});
    }
    if (step.live_edge_changed) publish_live_edge(listener, step.segment);
  }
  if (listener.on_chunks && assembler_.get_applied_index() > old_applied_index &&
      !assembler_.is_at_boundary()) {
    if (const auto partial = assembler_.get_partial_segment(records_)) {
      listener.on_chunks(log_id_, *partial);
    }
  }
}

void RenditionStore::publish_live_edge(const SavedSegments::Listener& listener,
                                       const SegmentPointer& segment) {
  const pb::LiveEdge& live_edge = get_live_edge();
  archive_.handle_window_change(live_edge.window().empty() ? live_edge.next_sequence()
                                                           : live_edge.window(0).sequence());
  if (listener.on_live_edge) listener.on_live_edge(log_id_, live_edge, segment);
}

PendingChanges RenditionStore::find_pending_changes() const {
  PendingChanges changes;
  for (LogIndex index = std::max(assembler_.get_applied_index(), records_.get_base_index()) + 1;
       index <= records_.get_tail().index; ++index) {
    if (!assembler_.changes_playlist(records_.get_record(index))) continue;
    if (changes.first_index == 0) changes.first_index = index;
    changes.last_index = index;
  }
  return changes;
}

// Checkpoint.parts also counts the parts without bytes, which get no index.
MediaId RenditionStore::compute_next_part(LogIndex last_index) const {
  SegmentAssembler assembler = assembler_;
  while (assembler.get_applied_index() < last_index) assembler.apply_next(records_);
  return get_next_part(assembler.get_live_edge());
}

bool RenditionStore::is_archived() const {
  return archive_.is_synced_from(records_.get_base().live_edge().next_sequence());
}

void RenditionStore::handle_tick(Duration retention) {
  archive_.handle_tick(retention);
  while (!boundaries_.empty() &&
         archive_.is_synced_below(boundaries_.front().live_edge.next_sequence())) {
    records_.trim(boundaries_.front().index, std::move(boundaries_.front().live_edge));
    boundaries_.pop_front();
  }
}

}  // namespace vmesh::log
