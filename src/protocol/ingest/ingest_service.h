#pragma once

#include <map>
#include <memory>
#include <vector>

#include "ingest/orphan_finalizer.h"
#include "ingest/session.h"
#include "ingest/tail_resender.h"

namespace vmesh::ingest {

// Everything on one node that writes a frame log. Performs no I/O.
class IngestService {
 public:
  IngestService(Context& context, ChannelResolver& resolver)
      : context_(context), resolver_(resolver) {}

  void handle_client_message(IngestMessage message);
  void handle_passphrase_request(const PassphraseRequest& request);
  void report_refusal(const std::string& channel, const Error& error) {
    refusals_.report_refusal(channel, error);
  }
  void handle_disconnect(ConnectionId connection_id);
  void handle_channel_change(ChannelId channel_id);
  void handle_message(const NodeId& source, const pb::Message& message);
  void handle_heartbeat_reply(const NodeId& source, MonotonicTime send_time,
                              const pb::Heartbeat::Lease& lease);
  // A replica of this node requests the finalization of `orphan`.
  void handle_orphan(const log::OrphanedFrameLog& orphan);

  [[nodiscard]] bool is_busy() const {
    return !sessions_.empty() || !finalizers_.empty() || !resenders_.empty();
  }

 private:
  void open_session(const IngestMessage& message);
  void start_session(Session& session, Resolution resolution);
  void resolve_channel(const Hello& hello, std::function<void(Resolution)> callback);
  void watch_owner(FrameLogOwner& owner);
  void remove_finished_owners();
  void resend_tail(Session& session);
  // False after a deletion, a recovery or a new key.
  [[nodiscard]] bool may_write(ChannelId channel_id, const Hello& hello) const;

  template <typename Visitor>
  void visit_owners(Visitor visitor) {
    for (auto& [connection_id, session] : sessions_) visitor(*session);
    for (auto& [channel_id, finalizer] : finalizers_) visitor(finalizer);
    for (auto& [channel_id, resender] : resenders_) visitor(resender);
  }

  Context& context_;
  ChannelResolver& resolver_;
  RefusalReporter refusals_{context_};
  std::map<ConnectionId, std::unique_ptr<Session>> sessions_;
  std::map<ChannelId, OrphanFinalizer> finalizers_;
  std::map<ChannelId, TailResender> resenders_;
  Timer removal_timer_{context_.get_timers(), [this] { remove_finished_owners(); }};
  Throttle resume_throttle_;
};

}  // namespace vmesh::ingest
