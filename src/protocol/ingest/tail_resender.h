#pragma once

#include <map>

#include "ingest/frame_log_owner.h"
#include "ingest/hello.h"
#include "ingest/tail_watcher.h"

namespace vmesh::ingest {

// Saves the uncommitted records of a native session that has lost its lease, and whose client does
// not resend. It gives up after session_timeout, or once another writer has appended a record.
class TailResender : public FrameLogOwner {
 public:
  TailResender(Context& context, ChannelId channel_id, Hello hello, log::UncommittedTail tail);

  void handle_message(const NodeId& source, const pb::Message& message) override;
  [[nodiscard]] const Hello& get_hello() const { return hello_; }

 private:
  [[nodiscard]] pb::Record create_first_record(const log::Grant& grant) override;
  void update_state() override;
  void advance_writer(log::Writer& writer);
  [[nodiscard]] bool is_own_tail(const pb::LogSummary& tail) const;

  Hello hello_;
  std::vector<pb::Record> records_;
  std::map<Epoch, LogIndex> first_indexes_;  // The index that records_[0] has or would have there.
  std::optional<std::size_t> next_record_index_;  // Set from a grant until the rest is appended.
  std::optional<TailWatcher> watcher_;            // Set without a candidate and a writer.
  MonotonicTime deadline_;
};

}  // namespace vmesh::ingest
