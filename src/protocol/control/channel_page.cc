#include "control/channel_page.h"

#include <algorithm>
#include <charconv>

#include "core/error.h"

namespace vmesh::control {

PageRequest parse_page_request(std::string_view query) {
  PageRequest request;
  while (!query.empty()) {
    const std::string_view field = query.substr(0, query.find('&'));
    query.remove_prefix(std::min(query.size(), field.size() + 1));
    const std::string_view key = field.substr(0, field.find('='));
    const std::string_view value = field.substr(std::min(field.size(), key.size() + 1));
    if (key == "cursor") {
      request.cursor = value;
    } else if (key == "prefix") {
      request.prefix = value;
    } else if (key == "limit") {
      const auto [end, error] = std::from_chars(value.begin(), value.end(), request.limit);
      if (error != std::errc() || end != value.end() || request.limit == 0) {
        throw Error("bad_request", "limit={:?}, expected a positive integer", value);
      }
    } else {
      throw Error("bad_request", "parameter={:?}, expected limit, cursor or prefix", key);
    }
  }
  return request;
}

ChannelPage select_page(const StoreMirror& mirror, const PageRequest& request,
                        const std::function<bool(const pb::ChannelRecord&)>& is_listed) {
  ChannelPage page;
  const auto& channels = mirror.get_channels();
  for (auto entry = channels.lower_bound(std::max(request.cursor, request.prefix));
       entry != channels.end() && entry->first.starts_with(request.prefix); ++entry) {
    if (!is_listed(entry->second.record)) continue;
    if (page.records.size() == request.limit) {
      page.next_cursor = entry->first;
      break;
    }
    page.records.push_back(&entry->second.record);
  }
  return page;
}

}  // namespace vmesh::control
