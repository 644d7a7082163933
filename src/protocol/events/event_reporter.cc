#include "events/event_reporter.h"

#include <utility>

#include "core/merge_archive.h"

namespace vmesh::events {
namespace {

constexpr Duration kRetryInterval = 250ms;
constexpr Duration kSilentRetryInterval = 1s;  // While no controller answers.
constexpr int kMaxReportEventCount = 1024;     // The last channel of a report may exceed it.

}  // namespace

void EventReporter::handle_tick() {
  const bool has_new_era = std::exchange(era_, agent_.get_era()) != era_;
  for (const auto& [channel_id, replica] : replicas_.get_replicas()) {
    ChannelObserver* observer = observe_replica(channel_id, *replica);
    if (observer != nullptr && has_new_era) observer->repeat_history(*replica);
  }
  std::erase_if(observers_, [&](const auto& entry) {
    return !entry.second.has_events() && !replicas_.get_replicas().contains(entry.first);
  });
  send_reports();
}

void EventReporter::handle_channel_change(ChannelId channel_id) { observe_channel(channel_id); }

void EventReporter::handle_refusal(ChannelId channel_id, const pb::IngestRefusal& refusal) {
  if (ChannelObserver* observer = observe_channel(channel_id)) observer->add_refusal(refusal);
}

ChannelObserver* EventReporter::observe_channel(ChannelId channel_id) {
  const auto replica = replicas_.get_replicas().find(channel_id);
  if (replica == replicas_.get_replicas().end()) return nullptr;
  return observe_replica(channel_id, *replica->second);
}

ChannelObserver* EventReporter::observe_replica(ChannelId channel_id,
                                                const log::ChannelReplica& replica) {
  const pb::ChannelConfig& config = replica.get_lifecycle().get_config();
  // A merge's archive ends the old playlists. The channel's own log ends that session.
  if (is_merge_archive(config) && !is_retired_generation(config)) return nullptr;
  // The holders of a recovery's archive may never have been its replicas.
  if (replica.get_archives().is_recovery_archive() && !observers_.contains(channel_id))
    return nullptr;
  ChannelObserver& observer = observers_.try_emplace(channel_id, context_, config).first->second;
  observer.observe_replica(replica);
  return &observer;
}

void EventReporter::send_reports() {
  const bool is_retry = retry_throttle_.try_acquire(
      context_.get_time(), agent_.has_controller() ? kRetryInterval : kSilentRetryInterval);
  pb::Message message;
  int event_count = 0;
  auto entry = observers_.lower_bound(next_channel_id_);
  for (std::size_t count = 0; count < observers_.size(); ++count, ++entry) {
    if (entry == observers_.end()) entry = observers_.begin();
    if (event_count >= kMaxReportEventCount) {
      next_channel_id_ = entry->first;
      break;
    }
    ChannelObserver& observer = entry->second;
    if (!observer.has_events() || !(is_retry || observer.has_unsent_events())) continue;
    pb::EventReport& report = *message.mutable_control()->mutable_event_report();
    report.set_store_era(era_);
    event_count += (*report.add_channels() = observer.create_report()).events_size();
  }
  if (message.has_control()) agent_.send_to_controller(message);
}

void EventReporter::fill_report(pb::NodeReport& report) const {
  for (pb::ReplicaReport& replica : *report.mutable_replicas()) {
    const auto observer = observers_.find(replica.channel_id());
    replica.set_healthy(replica.active() && observer != observers_.end() &&
                        observer->second.is_healthy());
  }
}

void EventReporter::handle_confirmation(const pb::EventConfirmation& confirmation) {
  for (const pb::ChannelEventReport& report : confirmation.channels()) {
    const auto observer = observers_.find(report.channel_id());
    if (observer == observers_.end()) continue;
    observer->second.handle_confirmation(report.end_index());
    const auto replica = replicas_.get_replicas().find(report.channel_id());
    if (replica != replicas_.get_replicas().end())
      replica->second->set_stored_event_number(observer->second.get_stored_number());
  }
}

}  // namespace vmesh::events
