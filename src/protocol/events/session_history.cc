#include "events/session_history.h"

#include "core/defects.h"
#include "core/session_end.h"
#include "events/event_types.h"

namespace vmesh::events {
namespace {

using Event = pb::ChannelEvent;

// A session starts only with an epoch, so an epoch has at most these events, in this order.
enum Step : std::uint8_t { kReplacement, kStart, kEnd, kBroadcastEnd, kStepCount };

bool is_open(const pb::SessionHistory& history) {
  return !history.events().empty() && is_open_session(*history.events().rbegin());
}

}  // namespace

pb::SessionHistory derive_history(const pb::LogSummary& summary) {
  const pb::FrameState& state = summary.state().frames();
  const pb::EpochStart& start = summary.epoch_start();
  pb::SessionHistory history = start.session_history();
  const auto add_event = [&](Event::Type type, Step step, std::int64_t unix_time_ms) -> Event& {
    Event event;
    event.set_type(type);
    event.set_number(summary.epoch() * kStepCount + step);
    event.set_unix_time_ms(unix_time_ms);
    const bool is_start = step == kStart;
    event.set_session_epoch(is_start ? summary.epoch()
                                     : history.events().rbegin()->session_epoch());
    event.set_session_id(is_start ? state.session_id() : history.events().rbegin()->session_id());
    return *history.add_events() = std::move(event);
  };
  const bool has_new_id = state.fps() != 0 && (!history.has_log_session_id() ||
                                               history.log_session_id() != state.session_id());
  const bool is_continued = is_open(history) && state.takeover().first_frame_index() > 0;
  // A session that ended before the log had a history has no events.
  const bool is_reported = start.has_session_history() || state.open();
  const bool repeats_start = has_defect("failover_event") && state.open();
  if ((has_new_id && !is_continued && is_reported) || repeats_start) {
    const std::int64_t unix_time_ms =
        start.recent_changes().empty() ? 0 : start.recent_changes().rbegin()->unix_time_ms();
    if (is_open(history)) {
      add_event(Event::TYPE_SESSION_ENDED, kReplacement, unix_time_ms)
          .set_cause(history.disconnect_cause().empty() ? "replaced" : history.disconnect_cause());
    }
    add_event(Event::TYPE_SESSION_STARTED, kStart, unix_time_ms);
  }
  if (has_new_id) history.set_log_session_id(state.session_id());
  history.set_disconnect_cause(
      state.has_disconnect_cause() ? get_end_cause_name(state.disconnect_cause()) : "");
  if (is_open(history) && !state.open()) {
    Event& end = add_event(Event::TYPE_SESSION_ENDED, kEnd, state.end().unix_time_ms());
    end.set_cause(get_end_cause_name(state.end().cause()));
    end.set_refusal_code(state.end().refusal_code());
  }
  const std::uint32_t count = state.broadcast().number() + (state.broadcast().ended() ? 1 : 0);
  if (count > history.ended_broadcast_count() && !state.open() && !history.events().empty()) {
    add_event(Event::TYPE_BROADCAST_ENDED, kBroadcastEnd, state.end().unix_time_ms());
  }
  history.set_ended_broadcast_count(count);
  return history;
}

void carry_history(pb::LogSummary& tail, std::uint64_t stored_number) {
  pb::SessionHistory history = derive_history(tail);
  int count = 0;
  for (; history.events_size() - count > kMinHistoryEventCount; ++count) {
    const std::uint64_t number = history.events(count).number();
    if (number > stored_number && history.events_size() - count <= kMaxHistoryEventCount) break;
    history.set_dropped_number(number);
  }
  history.mutable_events()->DeleteSubrange(0, count);
  *tail.mutable_epoch_start()->mutable_session_history() = std::move(history);
}

}  // namespace vmesh::events
