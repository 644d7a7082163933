#include "ingest/break_schedule.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "codec/media_config.h"
#include "core/cue_limits.h"

namespace vmesh::ingest {
namespace {

using codec::kTicksPerMillisecond;
using codec::kTicksPerSecond;
using source::SpliceEvent;

constexpr std::uint32_t kApiType = 0;
constexpr std::int64_t kMaxDuration = kMaxBreakDuration.count() * kTicksPerSecond;
constexpr std::int64_t kMaxLead = 600 * kTicksPerSecond;
// Exceeds the longest GOP. A broadcast that has no keyframe for this long is off air.
constexpr std::int64_t kPendingTimeout = 60 * kTicksPerSecond;
// A break without auto_return waits this long after its duration for the return.
constexpr std::int64_t kReturnTimeout = 10 * kTicksPerSecond;
// Exceeds the buffer of a backup publisher, whose signals are repeated at its takeover.
constexpr std::int64_t kRepeatTimeout = 30 * kTicksPerSecond;
// A start this close to the end of a break with its event id begins the next break.
constexpr std::int64_t kAdjacencyTolerance = 100 * kTicksPerMillisecond;
constexpr std::int64_t kNever = std::numeric_limits<std::int64_t>::max();

bool is_pending(const pb::Cue& cue) { return cue.phase() == pb::Cue::PHASE_PENDING; }
bool is_open(const pb::Cue& cue) { return cue.phase() == pb::Cue::PHASE_OPEN; }
bool has_ended(const pb::Cue& cue) { return cue.phase() == pb::Cue::PHASE_ENDED; }

bool is_same_event(const pb::Cue& cue, const SpliceEvent& event) {
  return cue.event_id() == event.event_id &&
         (event.type ? cue.type() == *event.type : cue.type() > source::kSpliceInsertType);
}

// `return_timeout` extends a break that awaits its return.
std::int64_t get_end_time(const pb::Cue& cue, std::int64_t return_timeout = 0) {
  const std::int64_t planned_time =
      cue.has_planned_end_time()
          ? cue.planned_end_time() + (cue.awaits_return() ? return_timeout : 0)
          : kNever;
  if (cue.has_return_time() && (cue.awaits_return() || cue.return_time() < planned_time))
    return std::min(cue.return_time(), cue.start_time() + kMaxDuration);
  return std::min(planned_time, cue.start_time() + kMaxDuration);
}

void set_start(pb::Cue& cue, const SpliceEvent& event, std::int64_t start_time,
               std::string_view section) {
  const std::int64_t duration = std::min(event.duration.value_or(0), kMaxDuration);
  cue.set_type(event.type.value());
  cue.set_event_id(event.event_id);
  cue.set_start_time(start_time);
  cue.set_awaits_return(event.awaits_return);
  cue.clear_planned_end_time();
  if (duration > 0) cue.set_planned_end_time(start_time + duration);
  cue.mutable_ad_break()->set_planned_duration_ms((duration + kTicksPerMillisecond / 2) /
                                                  kTicksPerMillisecond);
  cue.mutable_ad_break()->set_out_section(std::string(section));
}

// Encoders reuse event ids, and a playlist must not.
std::string format_id(const pb::Cue& cue, Sequence sequence) {
  return cue.type() == source::kSpliceInsertType
             ? fmt::format("splice-{}-{}", cue.event_id(), sequence)
             : fmt::format("segmentation-{:x}-{}-{}", cue.type(), cue.event_id(), sequence);
}

}  // namespace

pb::Cue* BreakSchedule::add_cue() {
  if (cues_.size() - std::ranges::count_if(cues_, has_ended) >= kMaxCueCount) return nullptr;
  pb::Cue* cue = cues_.Add();
  cue->set_arrival_time(time_);
  return cue;
}

bool BreakSchedule::add_break(const std::string& id, std::uint32_t duration_ms) {
  pb::Cue* cue = add_cue();
  if (cue == nullptr) return false;
  cue->set_start_time(time_);
  cue->mutable_ad_break()->set_id(id);
  cue->mutable_ad_break()->set_planned_duration_ms(duration_ms);
  return true;
}

void BreakSchedule::end_break(const std::string& id) {
  for (pb::Cue& cue : cues_) {
    if (cue.type() == kApiType && cue.ad_break().id() == id && !cue.has_return_time())
      cue.set_return_time(time_);
  }
}

SignalResult BreakSchedule::apply_event(const SpliceEvent& event, std::int64_t event_time,
                                        std::string_view section) {
  if (event.action == SpliceEvent::Action::kCancel) {
    apply_cancellation(event);
  } else if (event_time > time_ + kMaxLead || event_time < time_ - kMaxDuration) {
    return SignalResult::kOutOfRange;
  } else if (event.action == SpliceEvent::Action::kStart) {
    return apply_start(event, event_time, section);
  } else {
    apply_return(event, event_time, section);
  }
  return SignalResult::kAccepted;
}

SignalResult BreakSchedule::apply_start(const SpliceEvent& event, std::int64_t start_time,
                                        std::string_view section) {
  const auto known = std::ranges::find_if(cues_, [&](const pb::Cue& cue) {
    return is_same_event(cue, event) &&
           start_time < std::max(get_end_time(cue) - kAdjacencyTolerance,
                                 cue.start_time() + kAdjacencyTolerance);
  });
  if (known != cues_.end()) {
    // The last announcement holds, but a repeated immediate one has no time of its own.
    if (is_pending(*known) && (event.timestamp || start_time < known->start_time()))
      set_start(*known, event, start_time, section);
    return SignalResult::kAccepted;
  }
  if (event.duration > 0 && start_time + event.duration.value() < time_)
    return SignalResult::kOutOfRange;
  pb::Cue* cue = add_cue();
  if (cue == nullptr) return SignalResult::kOverLimit;
  set_start(*cue, event, start_time, section);
  return SignalResult::kAccepted;
}

// Many encoders give a return an event id of its own. It then ends the last break of its type.
void BreakSchedule::apply_return(const SpliceEvent& event, std::int64_t return_time,
                                 std::string_view section) {
  pb::Cue* match = nullptr;
  for (pb::Cue& cue : cues_) {
    if (cue.type() != event.type || cue.start_time() + kTicksPerMillisecond >= return_time)
      continue;
    if (match == nullptr || is_same_event(cue, event) || !is_same_event(*match, event) ||
        get_end_time(*match, kReturnTimeout) + kAdjacencyTolerance < return_time) {
      match = &cue;
    }
  }
  if (match == nullptr || has_ended(*match)) return;
  if (!event.timestamp && match->has_return_time() && match->return_time() < return_time) return;
  match->set_return_time(return_time);
  match->mutable_ad_break()->set_in_section(std::string(section));
}

// A break that has begun can only return, so its cancellation concerns the announced return.
void BreakSchedule::apply_cancellation(const SpliceEvent& event) {
  const auto is_withdrawn = [&](const pb::Cue& cue) {
    return is_same_event(cue, event) && is_pending(cue);
  };
  const auto end = std::remove_if(cues_.begin(), cues_.end(), is_withdrawn);
  if (end != cues_.end()) return void(cues_.erase(end, cues_.end()));
  for (pb::Cue& cue : cues_) {
    if (!is_same_event(cue, event) || !is_open(cue) || cue.return_time() <= time_) continue;
    cue.clear_return_time();
    cue.mutable_ad_break()->clear_in_section();
  }
}

bool BreakSchedule::is_expired(const pb::Cue& cue) const {
  return is_pending(cue) &&
         (get_end_time(cue) < cue.arrival_time() ||
          time_ > std::max(cue.start_time(), cue.arrival_time()) + kPendingTimeout);
}

bool BreakSchedule::must_begin(const pb::Cue& cue) const {
  return is_pending(cue) && cue.start_time() <= splice_time_ && !is_expired(cue);
}

bool BreakSchedule::must_end(const pb::Cue& cue) const {
  return is_open(cue) && get_end_time(cue, kReturnTimeout) <= splice_time_;
}

bool BreakSchedule::is_splice_due() const {
  return std::ranges::any_of(
      cues_, [this](const pb::Cue& cue) { return must_begin(cue) || must_end(cue); });
}

void BreakSchedule::begin_segment(Sequence sequence, std::int64_t unix_time_ms, bool can_splice) {
  remove_old_cues();
  if (!can_splice) return;
  for (pb::Cue& cue : cues_) {
    const auto replaces_cue = [&](const pb::Cue& next) {
      return must_begin(next) && next.type() == cue.type();
    };
    if (must_end(cue) || (is_open(cue) && std::ranges::any_of(cues_, replaces_cue)))
      close_break(cue, sequence, unix_time_ms);
  }
  for (pb::Cue& cue : cues_) {
    if (must_begin(cue)) open_break(cue, sequence, unix_time_ms);
  }
}

void BreakSchedule::open_break(pb::Cue& cue, Sequence sequence, std::int64_t unix_time_ms) {
  pb::AdBreak& ad_break = *cue.mutable_ad_break();
  ad_break.set_is_nested(std::ranges::any_of(
      cues_, [](const pb::Cue& other) { return is_open(other) && !other.ad_break().is_nested(); }));
  cue.set_phase(pb::Cue::PHASE_OPEN);
  ad_break.set_start_sequence(sequence);
  ad_break.set_start_unix_time_ms(unix_time_ms);
  if (cue.type() != kApiType) return ad_break.set_id(format_id(cue, sequence));
  // The duration counts from the keyframe, with the tolerance that splice_time_ has.
  cue.set_start_time(splice_time_);
  cue.set_planned_end_time(splice_time_ - 4 * kTicksPerMillisecond +
                           ad_break.planned_duration_ms() * kTicksPerMillisecond);
}

void BreakSchedule::close_break(pb::Cue& cue, Sequence sequence, std::int64_t unix_time_ms) const {
  cue.set_return_time(std::min(get_end_time(cue, kReturnTimeout), splice_time_));
  cue.set_phase(pb::Cue::PHASE_ENDED);
  cue.mutable_ad_break()->set_end_sequence(sequence);
  cue.mutable_ad_break()->set_end_unix_time_ms(unix_time_ms);
}

// Only the times of an ended break outlast its last tags, to recognize repeats.
void BreakSchedule::remove_old_cues() {
  auto ended_count = std::ranges::count_if(cues_, has_ended);
  for (auto cue = cues_.begin(); cue != cues_.end();) {
    bool is_old = is_expired(*cue);
    if (has_ended(*cue)) {
      cue->clear_ad_break();
      is_old = ended_count-- > kMaxCueCount || cue->type() == kApiType ||
               time_ > cue->return_time() + kRepeatTimeout;
    }
    cue = is_old ? cues_.erase(cue) : std::next(cue);
  }
}

}  // namespace vmesh::ingest
