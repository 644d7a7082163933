#pragma once

#include <map>
#include <tuple>
#include <utility>

#include "log/record_log.h"
#include "runtime/context.h"

namespace vmesh::log {

// With this much takeover slack, the repair of lost frames delays no segment, so they need no
// parity.
inline constexpr Duration kMinAheadFrameSlack = 180ms;

// Pushes the records of a replica's frame log to its subscribers as they arrive, so that they
// travel while they commit. Subscribers on one node that need the same records get one message.
class FrameFeed {
 public:
  FrameFeed(Context& context, ChannelId channel_id, const RecordLog& frames)
      : context_(context), channel_id_(channel_id), frames_(frames) {}

  // `reader_log` is the rendition log that `source` writes.
  void handle_request(const NodeId& source, LogNumber reader_log, const pb::ReadRequest& request);
  // Call after the log may have changed. `slack` is AppendRequest.slack_ms, if an append changed
  // it.
  void push_records(Duration slack = {});
  [[nodiscard]] bool has_readers() const { return !subscriptions_.empty(); }

 private:
  struct Subscription {
    LogIndex next_index = 0;
    LogIndex limit_index = 0;
    MonotonicTime expiry_time;
    Position last_pushed;
    LogIndex commit_index = 0;  // When last_pushed was sent.
  };

  // By node, first index and last index.
  using Batches = std::map<std::tuple<NodeId, LogIndex, LogIndex>, pb::Message>;

  // Returns false if the subscription has ended.
  bool add_batches(const NodeId& reader, LogNumber reader_log, Subscription& subscription,
                   Batches& batches);
  [[nodiscard]] pb::Message create_reply(LogNumber reader_log) const;

  Context& context_;
  ChannelId channel_id_;
  const RecordLog& frames_;
  std::map<std::pair<NodeId, LogNumber>, Subscription> subscriptions_;
};

}  // namespace vmesh::log
