#include "log/frame_feed.h"

#include <algorithm>

namespace vmesh::log {
namespace {

constexpr Duration kSubscriptionLifetime = 3s;
constexpr std::size_t kBatchBytes = 256 << 10;
constexpr Duration kMaxNoticeDelay = 20ms;  // A sync precedes it.

}  // namespace

void FrameFeed::handle_request(const NodeId& source, LogNumber reader_log,
                               const pb::ReadRequest& request) {
  if (request.limit_index() == 0) {
    subscriptions_.erase({source, reader_log});
    return;
  }
  Subscription& subscription = subscriptions_[{source, reader_log}];
  subscription.next_index = request.rewind()
                                ? LogIndex{request.next_index()}
                                : std::max<LogIndex>(subscription.next_index, request.next_index());
  if (request.rewind()) subscription.last_pushed = {};
  subscription.limit_index = request.limit_index();
  subscription.expiry_time = context_.get_time() + kSubscriptionLifetime;
  push_records();
}

void FrameFeed::push_records(Duration slack) {
  Batches batches;
  for (auto entry = subscriptions_.begin(); entry != subscriptions_.end();) {
    const auto& [reader, reader_log] = entry->first;
    entry = add_batches(reader, reader_log, entry->second, batches) ? std::next(entry)
                                                                    : subscriptions_.erase(entry);
  }
  for (auto& [key, message] : batches) {
    const NodeId& reader = std::get<NodeId>(key);
    if (slack > kMinAheadFrameSlack) {
      // The reader cannot use the records before this replica's sync notice or a peer's.
      context_.send_lazily(reader, std::move(message), Lane::kStream,
                           context_.get_time() + kMaxNoticeDelay);
    } else {
      context_.send(reader, std::move(message));
    }
  }
}

pb::Message FrameFeed::create_reply(LogNumber reader_log) const {
  pb::Message message = context_.create_message({channel_id_, reader_log});
  pb::ReadReply& reply = *message.mutable_log()->mutable_read_reply();
  reply.set_commit_epoch(frames_.get_commit().epoch);
  reply.set_commit_index(frames_.get_commit_index());
  return message;
}

bool FrameFeed::add_batches(const NodeId& reader, LogNumber reader_log, Subscription& subscription,
                            Batches& batches) {
  if (context_.get_time() >= subscription.expiry_time) return false;
  if (subscription.last_pushed.index >
          std::max(subscription.commit_index, frames_.get_base_index()) &&
      !frames_.contains(subscription.last_pushed)) {
    // A new epoch has replaced records that the reader holds.
    subscription.next_index = std::max(subscription.commit_index, frames_.get_base_index()) + 1;
  }
  if (subscription.next_index <= frames_.get_base_index()) {
    pb::Message message = create_reply(reader_log);
    message.mutable_log()->mutable_read_reply()->set_trimmed_index(subscription.next_index);
    context_.send(reader, std::move(message));
    return false;
  }
  const LogIndex last_index = std::min(subscription.limit_index, frames_.get_tail().index);
  while (subscription.next_index <= last_index) {
    const LogIndex first_index = subscription.next_index;
    for (std::size_t size = 0; size < kBatchBytes && subscription.next_index <= last_index;) {
      const pb::Record& record = frames_.get_record(subscription.next_index++);
      size += get_record_size(record);
      subscription.last_pushed = get_position(record);
    }
    subscription.commit_index = frames_.get_commit_index();
    const auto [batch, is_new] = batches.try_emplace(
        {reader, first_index, subscription.last_pushed.index}, create_reply(reader_log));
    pb::ReadReply& reply = *batch->second.mutable_log()->mutable_read_reply();
    if (!is_new) reply.add_other_log_numbers(reader_log);
    for (LogIndex index = first_index; is_new && index < subscription.next_index; ++index) {
      *reply.add_records() = frames_.get_record(index);
    }
  }
  return true;
}

}  // namespace vmesh::log
