#include "events/event_batch.h"

#include <algorithm>
#include <utility>

#include "core/channel.h"
#include "events/event_format.h"

namespace vmesh::events {
namespace {

using Event = pb::ChannelEvent;

constexpr int kMaxReportEventCount = 2048;
constexpr std::int64_t kMaxUnixTimeMs = std::int64_t{1} << 62U;

// Copies only the known fields, and only names, so that the size of a stored event is bounded.
Event create_stored_event(const pb::ChannelEventReport& report, Event event) {
  event.DiscardUnknownFields();
  for (std::string* text :
       {event.mutable_cause(), event.mutable_refusal_code(), event.mutable_node()}) {
    if (!text->empty() && !is_valid_name(*text)) *text = "unknown";
  }
  event.set_unix_time_ms(std::clamp<std::int64_t>(event.unix_time_ms(), 0, kMaxUnixTimeMs));
  event.set_channel(report.channel());
  event.set_channel_id(report.channel_id());
  event.set_generation(report.generation());
  event.clear_follows_gap();
  return event;
}

}  // namespace

bool is_valid_report(const pb::ChannelEventReport& report) {
  const auto is_valid_event = [](const Event& event) {
    const bool is_notice = is_health_event(event) || event.type() == Event::TYPE_PUBLISHER_REFUSED;
    return Event::Type_IsValid(event.type()) && is_notice == (event.number() == 0);
  };
  return is_valid_name(report.channel()) && report.events_size() <= kMaxReportEventCount &&
         std::ranges::all_of(report.events(), is_valid_event);
}

ChannelState& EventBatch::get_state(ChannelId channel_id) {
  const auto [state, is_new] = states_.try_emplace(channel_id);
  if (const ChannelState* stored = store_.find_state(channel_id); is_new && stored != nullptr)
    state->second = *stored;
  return state->second;
}

bool EventBatch::add_report(const pb::ChannelEventReport& report) {
  const std::size_t previous_size = events_.size();
  for (const Event& event : report.events()) {
    if (event.number() != 0) {
      add_session_event(create_stored_event(report, event), report.dropped_number());
    } else {
      add_notice(create_stored_event(report, event));
    }
  }
  return events_.size() > previous_size;
}

void EventBatch::add_session_event(Event event, std::uint64_t dropped_number) {
  const Event& last = get_state(event.channel_id()).stored.last_event();
  if (event.number() <= last.number()) return;
  if (last.number() != 0 && event.session_epoch() <= last.session_epoch()) {
    // A merge of a rolled-back disk may undo an end, which the log then repeats.
    if (event.session_epoch() < last.session_epoch() || event.type() <= last.type()) return;
  }
  event.set_follows_gap(last.number() < dropped_number && dropped_number < event.number());
  // The log has lost that session's end, or the store has.
  if (event.session_epoch() > last.session_epoch() || event.type() == Event::TYPE_BROADCAST_ENDED)
    end_session(event.channel_id(), "ingest_lost", event.unix_time_ms());
  if (event.type() == Event::TYPE_SESSION_ENDED) return append_end(event);
  append_event(event);
}

void EventBatch::add_notice(const Event& event) {
  const ChannelState& state = get_state(event.channel_id());
  if (std::ranges::count(state.notice_ids, compute_event_id(event)) != 0) return;
  if (event.type() == Event::TYPE_PUBLISHER_REFUSED) {
    if (!refusal_limiter_.accepts_refusal(event.unix_time_ms())) return;
    refusal_limiter_.add_refusal(event.unix_time_ms());
    return append_event(event);
  }
  // Each replica reports its own view of one problem.
  if (state.is_open() && event.session_epoch() == state.stored.last_event().session_epoch() &&
      state.stored.degraded() != (event.type() == Event::TYPE_CHANNEL_DEGRADED) &&
      event.unix_time_ms() > state.stored.health_unix_time_ms()) {
    append_event(event);
  }
}

void EventBatch::end_session(ChannelId channel_id, std::string cause, std::int64_t unix_time_ms) {
  const ChannelState& state = get_state(channel_id);
  if (!state.is_open()) return;
  Event end = state.stored.last_event();
  end.set_type(Event::TYPE_SESSION_ENDED);
  end.set_unix_time_ms(std::max(unix_time_ms, end.unix_time_ms()));
  end.set_cause(std::move(cause));
  end.clear_follows_gap();
  append_end(end);
}

void EventBatch::append_end(const Event& end) {
  if (get_state(end.channel_id()).stored.degraded()) {
    Event recovery = end;
    recovery.set_type(Event::TYPE_CHANNEL_RECOVERED);
    recovery.set_cause("session_ended");
    recovery.clear_number();
    recovery.clear_refusal_code();
    recovery.clear_follows_gap();
    append_event(recovery);
  }
  append_event(end);
}

void EventBatch::append_event(const Event& event) {
  get_state(event.channel_id()).apply_event(event);
  events_.push_back(event);
}

}  // namespace vmesh::events
