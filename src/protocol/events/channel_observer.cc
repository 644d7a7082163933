#include "events/channel_observer.h"

#include <algorithm>
#include <utility>

#include "events/session_history.h"
#include "log/lag_limits.h"
#include "log/sessions.h"

namespace vmesh::events {
namespace {

using Event = pb::ChannelEvent;

// A problem, or its absence, counts once it has lasted this long. A failover is shorter.
constexpr Duration kHealthDelay = 1s;
constexpr std::size_t kMaxNoticeCount = 64;  // Queued events without a number.
// Anybody who knows a channel's name can cause refusals.
constexpr double kRefusalBurstSize = 10;
constexpr double kRefusalsPerSecond = 0.1;

// Returns the code of the worst problem of an open session, or an empty string.
std::string_view find_problem(const log::ChannelReplica& replica) {
  const log::ReplicaLogs& logs = replica.get_logs();
  if (!replica.are_members_usable()) return "replica_unavailable";
  const log::RecordLog& frames = logs[kFrameLog]->get_records();
  const pb::FrameState& input = frames.get_state(frames.get_commit_index()).frames();
  for (LogNumber number = kSourceLog; number < logs.size(); ++number) {
    const pb::LiveEdge& live_edge = logs[number]->get_store().get_live_edge();
    if (live_edge.idleness() != pb::IDLENESS_NONE) continue;
    if (!logs[number]->get_lease().is_live()) return "no_primary";
    if (live_edge.paused()) return "cpu_overload";
    if (live_edge.next_sequence() + log::kMaxSegmentLag < input.next_sequence())
      return "rendition_lagging";
  }
  const std::optional<pb::InputStatus> status = log::find_input_status(input);
  if (status && std::chrono::milliseconds(status->lag_ms()) >= log::kMaxInputLag)
    return "input_lagging";
  return {};
}

pb::SessionHistory derive_committed_history(const log::RecordLog& frames) {
  const pb::LogSummary summary = frames.summarize(frames.get_commit_index());
  // The end of a session that an earlier release began would not be derived.
  return summary.epoch_start().has_session_history() ? derive_history(summary)
                                                     : pb::SessionHistory();
}

}  // namespace

ChannelObserver::ChannelObserver(Context& context, const pb::ChannelConfig& config)
    : context_(context),
      first_index_(context.get_process_token() ^ context.get_time().time_since_epoch().count()),
      problem_change_time_(context.get_time()),
      refusal_budget_(kRefusalBurstSize, kRefusalsPerSecond) {
  header_.set_channel(std::string(get_base_name(config.name())));
  header_.set_channel_id(config.id());
  header_.set_generation(config.generation());
}

void ChannelObserver::observe_replica(const log::ChannelReplica& replica) {
  observe_sessions(replica.get_logs()[kFrameLog]->get_records());
  const pb::Membership& membership = replica.get_lifecycle().get_config().membership();
  if (!replica.is_active() || !is_member(membership, context_.get_node_id())) {
    problem_change_time_ = context_.get_time();
  } else if (is_open_session(last_event_)) {
    observe_health(find_problem(replica));
  }
}

void ChannelObserver::observe_sessions(const log::RecordLog& frames) {
  const log::Position commit = frames.get_commit();
  if (observed_commit_ == commit) return;
  const std::optional<log::Position> previous = std::exchange(observed_commit_, commit);
  const bool was_open = std::exchange(is_open_, frames.get_state(commit.index).frames().open());
  // Within an epoch, only the end of the session causes events.
  if (previous && previous->epoch == commit.epoch && was_open == is_open_) return;
  const pb::SessionHistory history = derive_committed_history(frames);
  if (history.dropped_number() > last_event_.number())
    header_.set_dropped_number(history.dropped_number());
  for (const Event& event : history.events()) {
    if (event.number() <= last_event_.number()) continue;
    add_event(last_event_ = event);
    is_degraded_ = false;
    problem_change_time_ = context_.get_time();
  }
}

void ChannelObserver::observe_health(std::string_view problem) {
  const MonotonicTime now = context_.get_time();
  if (std::exchange(has_problem_, !problem.empty()) != has_problem_) problem_change_time_ = now;
  if (is_degraded_ == has_problem_ || now - problem_change_time_ < kHealthDelay ||
      count_notices() >= kMaxNoticeCount) {
    return;
  }
  is_degraded_ = has_problem_;
  add_event(create_health_event(last_event_, problem, context_.get_unix_time_ms()));
}

void ChannelObserver::add_refusal(const pb::IngestRefusal& refusal) {
  // These tell a publisher that its session has ended, or that a backup continues it.
  if (refusal.code() == "session_closed" || refusal.code() == "fenced") return;
  if (count_notices() >= kMaxNoticeCount / 2 ||
      !refusal_budget_.try_remove_tokens(1, context_.get_time())) {
    return;
  }
  Event event;
  event.set_type(Event::TYPE_PUBLISHER_REFUSED);
  event.set_unix_time_ms(refusal.unix_time_ms());
  event.set_refusal_code(refusal.code());
  event.set_node(refusal.node());
  add_event(std::move(event));
}

void ChannelObserver::repeat_history(const log::ChannelReplica& replica) {
  const pb::SessionHistory history =
      derive_committed_history(replica.get_logs()[kFrameLog]->get_records());
  header_.set_dropped_number(std::max(header_.dropped_number(), history.dropped_number()));
  // A consumer may have seen the degradation but not its recovery, and a store without the
  // degradation would drop that recovery.
  events_.insert(events_.begin(), stored_health_events_.begin(), stored_health_events_.end());
  stored_health_events_.clear();
  const auto& events = history.events();
  events_.insert(events_.begin(), events.begin(),
                 std::ranges::upper_bound(events, stored_number_, {}, &Event::number));
  first_index_ += events_.size() + 1;  // Above every end_index so far.
  stored_number_ = 0;
  has_unsent_events_ = has_events();
  is_degraded_ = false;
}

void ChannelObserver::add_event(Event event) {
  events_.push_back(std::move(event));
  has_unsent_events_ = true;
  for (; events_.size() > kMaxHistoryEventCount + kMaxNoticeCount; events_.pop_front()) {
    header_.set_dropped_number(std::max(header_.dropped_number(), events_.front().number()));
    ++first_index_;
  }
}

std::size_t ChannelObserver::count_notices() const {
  return static_cast<std::size_t>(std::ranges::count(events_, 0U, &Event::number));
}

pb::ChannelEventReport ChannelObserver::create_report() {
  has_unsent_events_ = false;
  pb::ChannelEventReport report = header_;
  for (const Event& event : events_) *report.add_events() = event;
  report.set_end_index(first_index_ + events_.size());
  return report;
}

void ChannelObserver::handle_confirmation(std::uint64_t end_index) {
  if (end_index - first_index_ > events_.size()) return;
  for (; first_index_ != end_index; ++first_index_, events_.pop_front()) {
    const Event& event = events_.front();
    stored_number_ = std::max(stored_number_, event.number());
    if (event.type() == Event::TYPE_CHANNEL_DEGRADED) {
      stored_health_events_ = {event};
    } else if (event.type() == Event::TYPE_CHANNEL_RECOVERED) {
      // The time gives the repetition a new id. It may follow a degradation that is new to a
      // consumer, who would discard a known id.
      stored_health_events_.emplace_back(event).set_unix_time_ms(event.unix_time_ms() + 1);
    } else if (event.type() != Event::TYPE_PUBLISHER_REFUSED) {
      stored_health_events_.clear();
    }
  }
}

}  // namespace vmesh::events
