#pragma once

#include <map>
#include <string>

#include "events/event_batch.h"

namespace vmesh::events {

inline pb::ChannelEvent create_event(pb::ChannelEvent::Type type, std::uint64_t session_epoch,
                                     std::int64_t unix_time_ms = 0) {
  pb::ChannelEvent event;
  event.set_type(type);
  event.set_session_epoch(session_epoch);
  event.set_unix_time_ms(unix_time_ms);
  if (type <= pb::ChannelEvent::TYPE_BROADCAST_ENDED)
    event.set_number(4 * session_epoch + type + 1);
  return event;
}

inline pb::ChannelEventReport create_report(ChannelId channel_id,
                                            const std::vector<pb::ChannelEvent>& events) {
  pb::ChannelEventReport report;
  report.set_channel("channel" + std::to_string(channel_id));
  report.set_channel_id(channel_id);
  for (const pb::ChannelEvent& event : events) *report.add_events() = event;
  return report;
}

// An EventStore, and the entries behind it.
struct TestLog {
  explicit TestLog(std::size_t page_count) : store(page_count) {}

  // Returns the number of new events. Writes one at a time, so that each prefix of a batch occurs.
  int append_report(const pb::ChannelEventReport& report) {
    for (int count = 0;; ++count) {
      EventBatch batch(store);
      if (!batch.add_report(report)) return count;
      pb::EventPage page = store.create_open_page();
      *page.add_events() = batch.get_events().front();
      const std::string key = store.get_open_page_key();
      store.add_entry({key, entries[key] = page.SerializeAsString()});
      store.apply_pages();
    }
  }

  EventStore store;
  std::map<std::string, std::string> entries;
};

}  // namespace vmesh::events
