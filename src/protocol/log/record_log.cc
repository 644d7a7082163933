#include "log/record_log.h"

#include <algorithm>
#include <utility>

#include "log/cue_ids.h"

namespace vmesh::log {
namespace {

constexpr std::size_t kRecordOverheadBytes = 512;
constexpr int kMaxBaseEpochEnds = 16;

void add_epoch_end(google::protobuf::RepeatedPtrField<pb::EpochEnd>& ends, Position position) {
  pb::EpochEnd& end = *ends.Add();
  end.set_epoch(position.epoch);
  end.set_index(position.index);
}

}  // namespace

std::size_t get_record_size(const pb::Record& record) {
  return kRecordOverheadBytes + record.frame().payload().size() + record.chunk().payload().size() +
         record.chunk().trailing_payload().size();
}

void RecordLog::reset(pb::LogBase base) {
  base_ = std::move(base);
  records_.clear();
  commit_index_ = get_base_index();
  byte_count_ = 0;
}

RecordLog::AppendResult RecordLog::append(const pb::Record& record) {
  if (record.index() <= get_base_index() || contains(get_position(record))) {
    return AppendResult::kDuplicate;
  }
  if (record.epoch() < record.previous_epoch() ||
      !contains({record.previous_epoch(), record.index() - 1})) {
    return AppendResult::kMissingPredecessor;
  }
  if (record.index() <= commit_index_) return AppendResult::kConflictsWithCommitted;
  while (get_tail().index >= record.index()) {
    byte_count_ -= get_record_size(records_.back());
    records_.pop_back();
  }
  byte_count_ += get_record_size(record);
  records_.push_back(record);
  return AppendResult::kAppended;
}

void RecordLog::advance_commit(Position committed) {
  if (const std::optional<LogIndex> end = find_epoch_end(committed.epoch)) {
    commit_index_ = std::max(commit_index_, std::min(*end, committed.index));
  }
}

void RecordLog::trim(LogIndex index, pb::LiveEdge live_edge) {
  *base_.mutable_summary() = summarize_with_ids(index);
  *base_.mutable_live_edge() = std::move(live_edge);
  auto& epoch_ends = *base_.mutable_epoch_ends();
  for (; !records_.empty() && records_.front().index() <= index; records_.pop_front()) {
    const pb::Record& record = records_.front();
    byte_count_ -= get_record_size(record);
    if (record.epoch() == record.previous_epoch()) continue;
    if (epoch_ends.size() == kMaxBaseEpochEnds) epoch_ends.DeleteSubrange(0, 1);
    add_epoch_end(epoch_ends, {record.previous_epoch(), record.index() - 1});
  }
}

Position RecordLog::get_tail() const {
  return records_.empty() ? get_position(base_.summary()) : get_position(records_.back());
}

const pb::Record& RecordLog::get_record(LogIndex index) const {
  return records_.at(index - records_.front().index());
}

Epoch RecordLog::get_epoch(LogIndex index) const {
  return index == get_base_index() ? base_.summary().epoch() : get_record(index).epoch();
}

const pb::LogState& RecordLog::get_state(LogIndex index) const {
  return index == get_base_index() ? base_.summary().state() : get_record(index).state();
}

pb::LogSummary RecordLog::summarize(LogIndex index) const {
  pb::LogSummary summary;
  summary.set_epoch(get_epoch(index));
  summary.set_index(index);
  *summary.mutable_state() = get_state(index);
  *summary.mutable_epoch_start() =
      summary.epoch() == base_.summary().epoch()
          ? base_.summary().epoch_start()
          : std::ranges::lower_bound(records_, summary.epoch(), {}, &pb::Record::epoch)
                ->epoch_start();
  return summary;
}

pb::LogSummary RecordLog::summarize_with_ids(LogIndex index) const {
  pb::LogSummary summary = summarize(index);
  if (base_.summary().has_cue_ids()) *summary.mutable_cue_ids() = base_.summary().cue_ids();
  for (const pb::Record& record : records_) {
    if (record.index() > index) break;
    if (record.frame().has_cue_ids())
      add_cue_ids(*summary.mutable_cue_ids(), record.frame().cue_ids());
  }
  return summary;
}

bool RecordLog::contains(Position position) const {
  return position.index >= get_base_index() && position.index <= get_tail().index &&
         get_epoch(position.index) == position.epoch;
}

std::optional<LogIndex> RecordLog::find_epoch_end(Epoch epoch) const {
  const auto next =
      std::ranges::upper_bound(records_, epoch, std::less<Epoch>{}, &pb::Record::epoch);
  const LogIndex index = next == records_.end() ? get_tail().index : LogIndex{next->index() - 1};
  return get_epoch(index) == epoch ? std::optional(index) : std::nullopt;
}

pb::CopyRequest RecordLog::create_copy_request() const {
  pb::CopyRequest request;
  auto& ends = *request.mutable_epoch_ends();
  const auto add_position = [&](Position position) {
    if (ends.empty() || ends.rbegin()->epoch() != position.epoch) add_epoch_end(ends, position);
  };
  std::for_each(records_.rbegin(), records_.rend(),
                [&](const pb::Record& record) { add_position(get_position(record)); });
  add_position(get_position(base_.summary()));
  return request;
}

pb::CopyReply RecordLog::create_copy_reply(const pb::CopyRequest& request,
                                           std::size_t max_bytes) const {
  pb::CopyReply reply;
  reply.set_tail_epoch(get_tail().epoch);
  reply.set_tail_index(get_tail().index);
  reply.set_commit_epoch(get_commit().epoch);
  reply.set_commit_index(commit_index_);

  std::optional<LogIndex> common_index;
  for (const pb::EpochEnd& end : request.epoch_ends()) {
    if (const std::optional<LogIndex> own_end = find_epoch_end(end.epoch())) {
      common_index = std::min<LogIndex>(*own_end, end.index());
      break;
    }
  }
  if (!common_index || *common_index < get_base_index()) {
    *reply.mutable_base() = base_;
    common_index = get_base_index();
  }
  std::size_t byte_count = 0;
  for (LogIndex index = *common_index + 1; index <= get_tail().index && byte_count < max_bytes;
       ++index) {
    *reply.add_records() = get_record(index);
    byte_count += get_record_size(get_record(index));
  }
  return reply;
}

}  // namespace vmesh::log
