#include "events/webhook_dispatcher.h"

#include <algorithm>
#include <set>

#include "events/event_owner.h"

namespace vmesh::events {
namespace {

// The next owner repeats the deliveries of up to this long.
constexpr Duration kSaveInterval = 500ms;

}  // namespace

void WebhookDispatcher::handle_tick() {
  const control::StoreMirror& mirror = state_.get_mirror();
  std::set<std::uint64_t> owned_serials;
  for (const pb::Webhook& webhook : mirror.get_playback_keys().webhooks()) {
    if (!mirror.is_fresh() || !mirror.is_verified() ||
        select_owner(state_, webhook.serial()) != context_.get_id()) {
      continue;
    }
    owned_serials.insert(webhook.serial());
    if (queues_.contains(webhook.serial())) continue;
    queues_.try_emplace(webhook.serial(), context_, mirror.get_events(), webhook,
                        get_progress(mirror.get_events(), mirror.get_era(), webhook));
  }
  std::erase_if(queues_, [&](const auto& entry) { return !owned_serials.contains(entry.first); });
  if (save_throttle_.try_acquire(context_.get_time(), kSaveInterval)) save_progress();
  send_requests();
}

void WebhookDispatcher::send_requests() {
  for (auto& [serial, queue] : queues_) queue.send_requests();
}

void WebhookDispatcher::handle_result(const WebhookResult& result) {
  for (auto& [serial, queue] : queues_) {
    if (queue.handle_result(result)) return queue.send_requests();
  }
}

void WebhookDispatcher::save_progress() {
  control::StoreMirror& mirror = state_.get_mirror();
  const auto& stored = mirror.get_events().get_progress();
  for (const auto& [serial, queue] : queues_) {
    std::string value = queue.create_progress().SerializeAsString();
    const auto entry = stored.find(serial);
    if (value != (entry == stored.end() ? "" : entry->second.SerializeAsString()))
      mirror.write_event_entry(EventStore::get_progress_key(serial), std::move(value));
  }
  for (const auto& [serial, progress] : stored) {
    if (std::ranges::binary_search(mirror.get_playback_keys().deleted_serials(), serial) &&
        select_owner(state_, serial) == context_.get_id()) {
      mirror.write_event_entry(EventStore::get_progress_key(serial), "");
    }
  }
}

}  // namespace vmesh::events
