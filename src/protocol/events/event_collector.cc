#include "events/event_collector.h"

#include <algorithm>

#include "core/channel.h"
#include "events/event_owner.h"

namespace vmesh::events {
namespace {

constexpr std::size_t kMaxQueuedEventCount = 65536;
constexpr Duration kWriteInterval = 20ms;  // After a write that leaves room in its page.
constexpr Duration kOrphanScanInterval = 200ms;
// The replicas of a deleted or replaced generation have this long for their last reports.
constexpr Duration kLastReportTimeout = 1s;

}  // namespace

void EventCollector::handle_report(const NodeId& source, const pb::EventReport& report) {
  const control::StoreMirror& mirror = state_.get_mirror();
  if (!mirror.is_fresh() || !mirror.is_verified() || report.store_era() != mirror.get_era()) return;
  const bool is_forwarded = mirror.get_controllers().contains(source);
  pb::ControlMessage confirmation;
  std::vector<pb::ChannelEventReport> new_reports;
  for (pb::ChannelEventReport channel : report.channels()) {
    if (!is_valid_report(channel)) continue;
    if (!is_forwarded) remove_outdated_health(source, channel);
    if (EventBatch(mirror.get_events()).add_report(channel)) {
      new_reports.push_back(std::move(channel));
    } else if (!is_forwarded) {
      pb::ChannelEventReport& entry = *confirmation.mutable_event_confirmation()->add_channels();
      entry.set_channel_id(channel.channel_id());
      entry.set_end_index(channel.end_index());
    }
  }
  if (confirmation.has_event_confirmation()) context_.send(source, std::move(confirmation));
  if (is_forwarded) {
    for (const pb::ChannelEventReport& channel : new_reports) queue_report(report.node(), channel);
  } else {
    route_reports(source, std::move(new_reports));
  }
  append_events();
}

// A former replica sees its peers as lost.
void EventCollector::remove_outdated_health(const NodeId& node_id,
                                            pb::ChannelEventReport& report) const {
  const control::StoreIndex::Channel* stored = state_.get_index().find_channel(report.channel_id());
  if (stored == nullptr || is_member(stored->entry->record.config().membership(), node_id)) return;
  auto& events = *report.mutable_events();
  events.erase(std::remove_if(events.begin(), events.end(), is_health_event), events.end());
}

void EventCollector::route_reports(const NodeId& origin_id,
                                   std::vector<pb::ChannelEventReport> reports) {
  if (reports.empty()) return;
  const NodeId owner = select_owner(state_, 0);
  if (owner == context_.get_id()) {
    for (const pb::ChannelEventReport& report : reports) queue_report(origin_id, report);
    return;
  }
  pb::ControlMessage message;
  pb::EventReport& forwarded = *message.mutable_event_report();
  forwarded.set_store_era(state_.get_mirror().get_era());
  forwarded.set_node(origin_id);
  for (pb::ChannelEventReport& report : reports) *forwarded.add_channels() = std::move(report);
  context_.send(owner, std::move(message));
}

void EventCollector::queue_report(const NodeId& node_id, const pb::ChannelEventReport& report) {
  if (queued_event_count_ >= kMaxQueuedEventCount) return;
  const ReportKey key(report.channel_id(), node_id);
  QueuedReport*& queued = reports_by_key_[key];
  if (queued == nullptr)
    queued = &reports_.emplace_back(QueuedReport{key, {}, context_.get_time()});
  queued_event_count_ += report.events().size() - queued->report.events().size();
  queued->report = report;
}

const pb::ChannelConfig* EventCollector::find_successor(const pb::ChannelEvent& event) const {
  const pb::ChannelRecord* record = state_.get_mirror().find_channel(event.channel());
  if (record == nullptr) return nullptr;
  const pb::ChannelConfig& config = record->config();
  if (config.id() == event.channel_id()) return config.deleted() ? &config : nullptr;
  // During a change of the ladder, the previous generation ends its own session.
  const bool is_ending = std::ranges::any_of(config.archives(), [&](const auto& archive) {
    return archive.id() == event.channel_id() && archive.has_voters();
  });
  return config.generation() > event.generation() && !is_ending ? &config : nullptr;
}

void EventCollector::find_orphaned_sessions() {
  std::map<ChannelId, OrphanedSession> previous = std::exchange(orphans_, {});
  if (select_owner(state_, 0) != context_.get_id()) return;
  const EventStore& store = state_.get_mirror().get_events();
  for (const ChannelId id : store.get_open_ids()) {
    if (state_.get_index().find_channel(id) != nullptr) continue;
    const pb::ChannelEvent& start = store.find_state(id)->stored.last_event();
    if (find_successor(start) == nullptr) continue;
    orphans_[id] = previous.try_emplace(id, OrphanedSession{start.channel(), context_.get_time()})
                       .first->second;
  }
}

void EventCollector::end_orphaned_sessions(EventBatch& batch) const {
  for (const auto& [id, orphan] : orphans_) {
    const ChannelState* state = state_.get_mirror().get_events().find_state(id);
    if (state == nullptr || context_.get_time() - orphan.time < kLastReportTimeout) continue;
    const pb::ChannelConfig* successor = find_successor(state->stored.last_event());
    if (successor == nullptr) continue;
    const bool is_recovered =
        std::ranges::count(successor->archives(), id, &pb::ArchivedGeneration::id) != 0;
    batch.end_session(id, is_recovered ? "ingest_lost" : "channel_deleted",
                      static_cast<std::int64_t>(successor->identity_stamp().time_ms()));
  }
}

bool EventCollector::awaits_predecessor(const QueuedReport& queued) const {
  const pb::ChannelEventReport& report = queued.report;
  const EventStore& store = state_.get_mirror().get_events();
  if (report.generation() == 0 || store.find_state(report.channel_id()) != nullptr) return false;
  return context_.get_time() - queued.time < kLastReportTimeout ||
         std::ranges::any_of(orphans_, [&](const auto& entry) {
           return entry.second.channel == report.channel() &&
                  store.get_open_ids().contains(entry.first);
         });
}

void EventCollector::check_health(std::int64_t unix_time_ms) {
  route_reports(context_.get_id(), health_monitor_.find_changes(unix_time_ms));
}

void EventCollector::append_events() {
  const control::StoreMirror& mirror = state_.get_mirror();
  const MonotonicTime now = context_.get_time();
  if (orphan_throttle_.try_acquire(now, kOrphanScanInterval)) find_orphaned_sessions();
  const EventStore& store = mirror.get_events();
  if ((reports_.empty() && orphans_.empty()) || now < next_write_time_ ||
      !mirror.can_write_event_entry(store.get_open_page_key())) {
    return;
  }
  const std::size_t free_count = kPageEventCount - store.get_end_offset() % kPageEventCount;
  EventBatch batch(store);
  // A report stays until it adds nothing, so another one repeats it if the write fails.
  for (auto queued = reports_.begin();
       queued != reports_.end() && batch.get_events().size() < free_count;) {
    if (awaits_predecessor(*queued) || batch.add_report(queued->report)) {
      ++queued;
      continue;
    }
    queued_event_count_ -= queued->report.events().size();
    reports_by_key_.erase(queued->key);
    queued = reports_.erase(queued);
  }
  end_orphaned_sessions(batch);
  if (batch.get_events().size() < free_count) next_write_time_ = now + kWriteInterval;
  if (!batch.get_events().empty()) write_page(batch);
}

void EventCollector::write_page(const EventBatch& batch) {
  const EventStore& store = state_.get_mirror().get_events();
  pb::EventPage page = store.create_open_page();
  if (page.events().empty()) {
    auto& states = *page.mutable_states();
    const auto is_final = [&](const pb::ChannelEventState& state) {
      return !store.get_open_ids().contains(state.last_event().channel_id()) &&
             find_successor(state.last_event()) != nullptr;
    };
    states.erase(std::remove_if(states.begin(), states.end(), is_final), states.end());
  }
  for (const pb::ChannelEvent& event : batch.get_events()) {
    if (page.events_size() < kPageEventCount) *page.add_events() = event;
  }
  state_.get_mirror().write_event_entry(store.get_open_page_key(), page.SerializeAsString());
}

}  // namespace vmesh::events
