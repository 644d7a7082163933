#include "events/webhook_queue.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/defects.h"
#include "events/event_format.h"

namespace vmesh::events {
namespace {

constexpr int kMinConcurrency = 2;  // One request that hangs leaves another.
constexpr int kInitialConcurrency = 8;
// An event is repeated after this, and then after twice as long each time, less up to a quarter.
constexpr Duration kMinRetryDelay = 1s;
constexpr int kMaxRetryExponent = 5;
constexpr Duration kMaxRetryAfter = 1h;
// After this many failures in a row, each one pauses all requests.
constexpr int kOutageFailureCount = 8;
constexpr Duration kOutagePause = 1s;
// The end of an outage ends every retry delay. A partly failing receiver must not do so often.
constexpr Duration kMinEarlyRetryInterval = 5s;
constexpr Duration kWarningInterval = 60s;
constexpr int kGoneStatus = 410;

}  // namespace

pb::WebhookProgress get_progress(const EventStore& store, control::StoreEra era,
                                 const pb::Webhook& webhook) {
  pb::WebhookProgress progress;
  const auto stored = store.get_progress().find(webhook.serial());
  if (stored != store.get_progress().end()) {
    progress = stored->second;  // A restore leaves it consistent with the events.
  } else {
    progress.set_store_era(webhook.store_era());
    progress.set_next_offset(webhook.store_era() == era ? webhook.first_offset()
                                                        : store.get_begin_offset());
  }
  if (progress.store_era() != era) progress.set_has_lost_store(true);
  progress.set_store_era(era);
  progress.set_next_offset(std::min(progress.next_offset(), store.get_end_offset()));
  return progress;
}

WebhookQueue::WebhookQueue(control::ControllerContext& context, const EventStore& store,
                           pb::Webhook webhook, pb::WebhookProgress progress)
    : context_(context),
      store_(store),
      webhook_(std::move(webhook)),
      progress_(std::move(progress)),
      concurrency_(kInitialConcurrency) {
  if (has_defect("webhook_skips_pending")) progress_.clear_pending_offsets();
  for (const Offset offset : progress_.pending_offsets()) {
    if (offset < store_.get_begin_offset()) {
      progress_.set_expired_count(progress_.expired_count() + 1);
    } else if (offset < progress_.next_offset() && !pending_offsets_.contains(offset)) {
      add_event(offset);
    }
  }
  progress_.clear_pending_offsets();
}

void WebhookQueue::add_event(Offset offset) {
  const pb::ChannelEvent& event = store_.get_event(offset);
  // The offset of its creation may belong to another store.
  if (progress_.has_lost_store() && event.unix_time_ms() < webhook_.creation_unix_time_ms()) return;
  std::deque<PendingEvent>& events = channels_[event.channel()].events;
  if (events.empty()) schedule_.emplace(context_.get_time(), event.channel());
  events.push_back({offset, format_event_id(event), describe_event(event).dump()});
  pending_offsets_.insert(offset);
}

void WebhookQueue::read_events() {
  if (const Offset begin = store_.get_begin_offset(); progress_.next_offset() < begin) {
    progress_.set_expired_count(progress_.expired_count() + begin - progress_.next_offset());
    progress_.set_next_offset(begin);
    if (expiry_throttle_.try_acquire(context_.get_time(), kWarningInterval)) {
      report_event("webhook_events_expired", Severity::kWarning,
                   fmt::format("expired_event_count={}", progress_.expired_count()));
    }
  }
  const Offset end =
      std::min(store_.get_end_offset(),
               progress_.next_offset() + kMaxPendingEventCount - pending_offsets_.size());
  for (; progress_.next_offset() < end; progress_.set_next_offset(progress_.next_offset() + 1)) {
    add_event(progress_.next_offset());
  }
}

void WebhookQueue::send_requests() {
  if (progress_.disabled()) return;
  read_events();
  const MonotonicTime now = context_.get_time();
  while (now >= resume_time_ && std::ssize(requests_) < concurrency_ && !schedule_.empty() &&
         schedule_.begin()->first <= now) {
    std::string name = std::move(schedule_.extract(schedule_.begin()).mapped());
    const PendingEvent& event = channels_.at(name).events.front();
    const RequestId request_id = context_.allocate_request_id();
    context_.emit(WebhookRequest{request_id, webhook_.serial(), webhook_.url(), webhook_.secret(),
                                 event.id, event.body});
    requests_[request_id] = std::move(name);
  }
}

bool WebhookQueue::handle_result(const WebhookResult& result) {
  const auto request = requests_.extract(result.request_id);
  if (request.empty()) return false;
  if (result.status / 100 == 2) {
    handle_success(request.mapped());
  } else {
    handle_failure(request.mapped(), result);
  }
  return true;
}

void WebhookQueue::handle_success(const std::string& name) {
  const MonotonicTime now = context_.get_time();
  Channel& channel = channels_.at(name);
  pending_offsets_.erase(channel.events.front().offset);
  channel.events.pop_front();
  if (std::exchange(channel.failure_count, 0) != 0) --failing_channel_count_;
  if (channel.events.empty()) {
    channels_.erase(name);
  } else {
    schedule_.emplace(now, name);
  }
  concurrency_ = std::min(concurrency_ + 1, kMaxWebhookConcurrency);
  if (failing_channel_count_ == 0 && !progress_.disabled()) progress_.clear_last_error();
  if (std::exchange(consecutive_failure_count_, 0) == 0 ||
      !retry_throttle_.try_acquire(now, kMinEarlyRetryInterval)) {
    return;
  }
  while (schedule_.upper_bound(now) != schedule_.end()) {
    schedule_.emplace(now, std::move(schedule_.extract(schedule_.upper_bound(now)).mapped()));
  }
}

void WebhookQueue::handle_failure(const std::string& name, const WebhookResult& result) {
  const MonotonicTime now = context_.get_time();
  int& failure_count = channels_.at(name).failure_count;
  if (failure_count == 0) ++failing_channel_count_;
  const Duration delay = kMinRetryDelay * (1 << std::min(failure_count++, kMaxRetryExponent));
  const auto jitter =
      static_cast<Duration::rep>(context_.generate_token() >> 1U) % (delay / 4).count();
  schedule_.emplace(now + delay - Duration(jitter), name);
  concurrency_ = std::max(concurrency_ / 2, kMinConcurrency);
  const bool is_outage = ++consecutive_failure_count_ >= kOutageFailureCount;
  resume_time_ = std::max({resume_time_, now + (is_outage ? kOutagePause : Duration::zero()),
                           now + std::min(result.retry_after, kMaxRetryAfter)});
  if (progress_.disabled()) return;
  progress_.set_last_error(result.status == 0 ? result.error
                                              : fmt::format("status={}", result.status));
  progress_.set_disabled(result.status == kGoneStatus);
  if (progress_.disabled()) {
    report_event("webhook_disabled", Severity::kWarning, progress_.last_error());
  } else if (warning_throttle_.try_acquire(now, kWarningInterval)) {
    report_event("webhook_failed", Severity::kWarning, progress_.last_error());
  }
}

void WebhookQueue::report_event(const char* name, Severity severity,
                                const std::string& detail) const {
  context_.emit(
      Event{.severity = severity,
            .name = name,
            .detail = fmt::format("id={}, {}", format_webhook_id(webhook_.serial()), detail)});
}

pb::WebhookProgress WebhookQueue::create_progress() const {
  pb::WebhookProgress progress = progress_;
  progress.mutable_pending_offsets()->Add(pending_offsets_.begin(), pending_offsets_.end());
  return progress;
}

}  // namespace vmesh::events
