#pragma once

// A page of the store's channels. The JSON of all of them can take seconds, and 100 MB.

#include <functional>
#include <limits>
#include <string>
#include <string_view>
#include <vector>

#include "control/store_mirror.h"

namespace vmesh::control {

struct PageRequest {
  std::size_t limit = std::numeric_limits<std::size_t>::max();
  std::string cursor;  // The first name.
  std::string prefix;
};

struct ChannelPage {
  std::vector<const pb::ChannelRecord*> records;
  std::string next_cursor;  // Empty on the last page.
};

// Parses "limit=N&cursor=C&prefix=P", all optional. Throws Error "bad_request".
[[nodiscard]] PageRequest parse_page_request(std::string_view query);

// Returns the records that satisfy `is_listed`, in order of name.
[[nodiscard]] ChannelPage select_page(
    const StoreMirror& mirror, const PageRequest& request,
    const std::function<bool(const pb::ChannelRecord&)>& is_listed);

}  // namespace vmesh::control
