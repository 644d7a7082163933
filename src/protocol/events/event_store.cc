#include "events/event_store.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "events/event_format.h"

namespace vmesh::events {
namespace {

using Event = pb::ChannelEvent;

constexpr std::string_view kPageKeyPrefix = "events/";
constexpr std::string_view kProgressKeyPrefix = "webhooks/";
constexpr std::size_t kMaxNoticeIdCount = 128;  // Twice what a replica queues.
constexpr std::int64_t kRefusalIntervalMs = 400;
constexpr std::int64_t kMaxRefusalDebtMs = 4096 * kRefusalIntervalMs;

bool is_valid_page(const pb::EventPage& page) {
  return !page.events().empty() && page.events_size() <= kPageEventCount &&
         std::ranges::all_of(page.events(), Event::Type_IsValid, &Event::type);
}

}  // namespace

void ChannelState::apply_event(const Event& event) {
  if (event.number() != 0) {
    stored.Clear();
    *stored.mutable_last_event() = event;
    return;
  }
  if (!stored.has_last_event()) {
    stored.mutable_last_event()->set_channel(event.channel());
    stored.mutable_last_event()->set_channel_id(event.channel_id());
    stored.mutable_last_event()->set_generation(event.generation());
  }
  if (notice_ids.size() == kMaxNoticeIdCount) notice_ids.erase(notice_ids.begin());
  notice_ids.push_back(compute_event_id(event));
  if (event.type() == Event::TYPE_PUBLISHER_REFUSED) return;
  stored.set_degraded(event.type() == Event::TYPE_CHANNEL_DEGRADED);
  stored.set_health_unix_time_ms(event.unix_time_ms());
}

std::int64_t RefusalLimiter::get_debt_ms(std::int64_t unix_time_ms) const {
  const std::int64_t debt_ms = std::max<std::int64_t>(refill_time_ms_ - unix_time_ms, 0);
  return debt_ms > 2 * kMaxRefusalDebtMs ? 0 : debt_ms;  // Only a wrong clock causes more.
}

bool RefusalLimiter::accepts_refusal(std::int64_t unix_time_ms) const {
  return get_debt_ms(unix_time_ms) < kMaxRefusalDebtMs;
}

void RefusalLimiter::add_refusal(std::int64_t unix_time_ms) {
  refill_time_ms_ = unix_time_ms + get_debt_ms(unix_time_ms) + kRefusalIntervalMs;
}

bool EventStore::add_entry(const control::StoreEntry& entry) {
  const std::string& key = entry.key;
  if (key.starts_with(kPageKeyPrefix)) {
    pb::EventPageHeader header;
    if (header.ParseFromString(entry.value)) added_pages_[header.number()] = entry.value;
    return true;
  }
  if (!key.starts_with(kProgressKeyPrefix)) return false;
  std::uint64_t serial = 0;
  std::from_chars(key.data() + kProgressKeyPrefix.size(), key.data() + key.size(), serial, 16);
  if (entry.value.empty() || !progress_[serial].ParseFromString(entry.value))
    progress_.erase(serial);
  return true;
}

void EventStore::apply_pages() {
  for (auto& [number, bytes] : std::exchange(added_pages_, {})) {
    pb::EventPage page;
    if (!page.ParseFromString(bytes) || !is_valid_page(page)) continue;
    const Offset begin_offset = number * kPageEventCount;
    if (begin_offset > end_offset_) {  // The store has overwritten the pages in between.
      pages_.clear();
      states_.clear();
      open_ids_.clear();
      first_page_number_ = number;
      end_offset_ = begin_offset;
    }
    if (begin_offset + page.events().size() <= end_offset_) continue;
    apply_page(page, std::move(bytes));
    parsed_page_ = std::move(page);
  }
}

void EventStore::apply_page(const pb::EventPage& page, std::string bytes) {
  if (end_offset_ % kPageEventCount == 0) {
    for (const pb::ChannelEventState& state : page.states()) {
      TrackedState& tracked = states_[state.last_event().channel_id()];
      tracked.state.stored = state;
      tracked.page_number = page.number();
      update_open_ids(state.last_event().channel_id());
    }
    if (pages_.size() == page_count_) remove_first_page();
    pages_.emplace_back();
  }
  pages_.back() = std::move(bytes);
  for (auto event = page.events().begin() + static_cast<int>(end_offset_ % kPageEventCount);
       event != page.events().end(); ++event, ++end_offset_) {
    const auto [tracked, is_new] = states_.try_emplace(event->channel_id());
    tracked->second.state.apply_event(*event);
    if (is_new || event->number() != 0) tracked->second.page_number = page.number();
    if (event->type() == Event::TYPE_PUBLISHER_REFUSED)
      refusal_limiter_.add_refusal(event->unix_time_ms());
    update_open_ids(event->channel_id());
  }
}

void EventStore::update_open_ids(ChannelId channel_id) {
  if (states_.at(channel_id).state.is_open()) {
    open_ids_.insert(channel_id);
  } else {
    open_ids_.erase(channel_id);
  }
}

std::set<ChannelId> EventStore::list_expiring_ids() const {
  const pb::EventPage& page = get_page(first_page_number_);
  std::set<ChannelId> ids;
  for (const Event& event : page.events()) ids.insert(event.channel_id());
  for (const pb::ChannelEventState& state : page.states())
    ids.insert(state.last_event().channel_id());
  std::erase_if(ids, [&](ChannelId id) {
    const auto tracked = states_.find(id);
    return tracked == states_.end() || tracked->second.page_number != first_page_number_;
  });
  return ids;
}

void EventStore::remove_first_page() {
  for (const ChannelId id : list_expiring_ids()) {
    states_.erase(id);
    open_ids_.erase(id);
  }
  pages_.pop_front();
  ++first_page_number_;
}

const pb::EventPage& EventStore::get_page(std::uint64_t number) const {
  if (parsed_page_.events().empty() || parsed_page_.number() != number)
    std::ignore = parsed_page_.ParseFromString(pages_.at(number - first_page_number_));
  return parsed_page_;
}

const Event& EventStore::get_event(Offset offset) const {
  return get_page(offset / kPageEventCount).events(static_cast<int>(offset % kPageEventCount));
}

const ChannelState* EventStore::find_state(ChannelId channel_id) const {
  const auto tracked = states_.find(channel_id);
  return tracked == states_.end() ? nullptr : &tracked->second.state;
}

pb::EventPage EventStore::create_open_page() const {
  if (end_offset_ % kPageEventCount != 0) return get_page(end_offset_ / kPageEventCount);
  pb::EventPage page;
  page.set_number(end_offset_ / kPageEventCount);
  if (pages_.size() < page_count_) return page;
  for (const ChannelId id : list_expiring_ids()) *page.add_states() = find_state(id)->stored;
  return page;
}

std::string EventStore::get_open_page_key() const {
  return fmt::format("{}{:05}", kPageKeyPrefix, end_offset_ / kPageEventCount % page_count_);
}

std::string EventStore::get_progress_key(std::uint64_t serial) {
  return fmt::format("{}{:016x}", kProgressKeyPrefix, serial);
}

}  // namespace vmesh::events
