#include "control/channel_page.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>

#include "core/channel.h"
#include "core/error.h"

namespace vmesh::control {
namespace {

constexpr std::size_t kMaxQuotedLength = 80;

using Filter = std::function<bool(const pb::ChannelRecord&)>;

const pb::ChannelRecord& get_record(const StoreMirror::Entry<pb::ChannelRecord>& entry) {
  return entry.record;
}
const pb::ChannelRecord& get_record(const pb::ChannelRecord* record) { return *record; }

template <typename Map>
ChannelPage select_entries(const Map& channels, const PageRequest& request,
                           const Filter& is_listed) {
  ChannelPage page;
  for (auto entry = channels.lower_bound(std::max(request.cursor, request.prefix));
       entry != channels.end() && entry->first.starts_with(request.prefix); ++entry) {
    if (!is_listed(get_record(entry->second))) continue;
    if (page.records.size() == request.limit) {
      page.next_cursor = entry->first;
      break;
    }
    page.records.push_back(&get_record(entry->second));
  }
  return page;
}

}  // namespace

ListedState get_listed_state(const pb::ChannelRecord& record) {
  if (record.config().suspended()) return ListedState::kSuspended;
  return record.live() ? ListedState::kLive : ListedState::kOffAir;
}

std::vector<std::pair<std::string_view, std::string_view>> split_query(std::string_view query) {
  std::vector<std::pair<std::string_view, std::string_view>> fields;
  while (!query.empty()) {
    const std::string_view field = query.substr(0, query.find('&'));
    query.remove_prefix(std::min(query.size(), field.size() + 1));
    const std::string_view key = field.substr(0, field.find('='));
    fields.emplace_back(key, field.substr(std::min(field.size(), key.size() + 1)));
  }
  return fields;
}

PageRequest parse_page_request(std::string_view query) {
  PageRequest request;
  for (const auto& [key, value] : split_query(query)) {
    if (key == "cursor") {
      // In a backup, "~" and a number continue with the revocations.
      if (!value.empty() && !is_valid_name(value.substr(value.starts_with('~') ? 1 : 0)))
        throw Error("bad_request", "cursor={:?}, expected the next_cursor of a page",
                    value.substr(0, kMaxQuotedLength));
      request.cursor = value;
    } else if (key == "prefix") {
      if (!value.empty() && !is_valid_name(value))
        throw Error("bad_request", "prefix={:?}, expected the start of a name that matches {}",
                    value.substr(0, kMaxQuotedLength), kNamePattern);
      request.prefix = value;
    } else if (key == "state") {
      const auto* name = std::ranges::find(kListedStateNames, value);
      if (name == kListedStateNames.end())
        throw Error("bad_request", "state={:?}, expected one of {}",
                    value.substr(0, kMaxQuotedLength), kListedStateNames);
      request.state = static_cast<ListedState>(name - kListedStateNames.begin());
    } else if (key == "limit") {
      const auto [end, error] = std::from_chars(value.begin(), value.end(), request.limit);
      if (error != std::errc() || end != value.end() || request.limit == 0) {
        throw Error("bad_request", "limit={:?}, expected a positive integer", value);
      }
    } else {
      throw Error("bad_request", "parameter={:?}, expected limit, cursor, prefix or state", key);
    }
  }
  return request;
}

ChannelPage select_page(const StoreMirror& mirror, const PageRequest& request,
                        const Filter& is_listed) {
  return select_entries(mirror.get_channels(), request, is_listed);
}

ChannelPage select_page(const ClusterState& state, const PageRequest& request) {
  const Filter is_listed = [&](const pb::ChannelRecord& record) {
    return !record.config().deleted() && (record.config().initialized() || record.recovering()) &&
           (!request.state || request.state == get_listed_state(record));
  };
  if (request.state == ListedState::kLive)
    return select_entries(state.get_index().get_live_channels(), request, is_listed);
  if (request.state == ListedState::kSuspended)
    return select_entries(state.get_index().get_suspended_channels(), request, is_listed);
  return select_page(state.get_mirror(), request, is_listed);
}

}  // namespace vmesh::control
