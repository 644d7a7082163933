#pragma once

// A page of the store's channels. The JSON of all of them can take seconds, and 100 MB.

#include <array>
#include <functional>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "control/cluster_state.h"

namespace vmesh::control {

// What the store alone says about a channel.
enum class ListedState : std::uint8_t { kOffAir, kLive, kSuspended };
inline constexpr std::array<std::string_view, 3> kListedStateNames = {"off_air", "live",
                                                                      "suspended"};

[[nodiscard]] ListedState get_listed_state(const pb::ChannelRecord& record);

// Returns the keys and values of a query string, without decoding them.
[[nodiscard]] std::vector<std::pair<std::string_view, std::string_view>> split_query(
    std::string_view query);

struct PageRequest {
  std::size_t limit = std::numeric_limits<std::size_t>::max();
  std::string cursor;  // The first name.
  std::string prefix;
  std::optional<ListedState> state;
};

struct ChannelPage {
  std::vector<const pb::ChannelRecord*> records;
  std::string next_cursor;  // Empty on the last page.
};

// Parses "limit=N&cursor=C&prefix=P&state=S", all optional. Throws Error "bad_request".
[[nodiscard]] PageRequest parse_page_request(std::string_view query);

// Returns the records that satisfy `is_listed`, in order of name.
[[nodiscard]] ChannelPage select_page(
    const StoreMirror& mirror, const PageRequest& request,
    const std::function<bool(const pb::ChannelRecord&)>& is_listed);
// Returns the channels that exist, and have request.state if that is set.
[[nodiscard]] ChannelPage select_page(const ClusterState& state, const PageRequest& request);

}  // namespace vmesh::control
