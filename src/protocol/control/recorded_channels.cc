#include "control/recorded_channels.h"

#include <nlohmann/json.hpp>

#include "core/channel.h"
#include "core/host.h"
#include "core/recorder_token.h"

namespace vmesh::control {

// A channel's replicas are in three zones, have its segments, and spread the recorder's load.
std::string format_recorded_channels(const StoreMirror& mirror, const PageRequest& request,
                                     bool is_complete) {
  using Json = nlohmann::json;
  const ChannelPage page = select_page(mirror, request, [](const pb::ChannelRecord& record) {
    return record.config().record() && !record.config().deleted();
  });
  Json channels = Json::array();
  for (const pb::ChannelRecord* record : page.records) {
    Json& channel = channels.emplace_back();
    channel["channel"] = record->config().name();
    channel["token"] = create_recorder_token(record->config());
    Json& nodes = channel["nodes"] = Json::array();
    for (const NodeId& node_id : get_members(record->config().membership())) {
      const auto* entry = mirror.find_node(node_id);
      if (entry == nullptr) continue;
      const pb::NodeInfo& node = entry->record.info();
      nodes.push_back({{"host", get_public_host(node)},
                       {"http_port", node.http_port()},
                       {"https_port", node.https_port()}});
    }
  }
  return Json{{"channels", std::move(channels)},
              {"is_complete", is_complete && page.next_cursor.empty()}}
      .dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace vmesh::control
