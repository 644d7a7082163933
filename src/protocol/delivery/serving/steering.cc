#include "delivery/serving/steering.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/erase.hpp>
#include <boost/algorithm/string/split.hpp>
#include <nlohmann/json.hpp>

#include "core/channel.h"
#include "core/host.h"
#include "delivery/admission/node_selection.h"
#include "delivery/serving/responses.h"

namespace vmesh::delivery {
namespace {

constexpr int kReloadIntervalS = 5;
constexpr std::size_t kPathwayCount = 2;  // The viewer's node, and its backup.

struct SteeringQuery {
  std::vector<NodeId> listed;
  NodeId current;
  NodeId previous;  // The first pathway of the viewer's last manifest.
};

std::vector<std::string> split_text(std::string_view text, const char* separator) {
  std::vector<std::string> parts;
  return boost::split(parts, text, boost::is_any_of(separator));
}

SteeringQuery parse_query(std::string_view text) {
  SteeringQuery query;
  for (const std::string& parameter : split_text(text, "&")) {
    const std::string value = parameter.substr(parameter.find('=') + 1);
    // Some players quote the pathway.
    if (parameter.starts_with("_HLS_pathway=")) query.current = boost::erase_all_copy(value, "%22");
    if (parameter.starts_with("listed=")) query.listed = split_text(value, ".");
    if (parameter.starts_with("previous=")) query.previous = value;
  }
  if (query.previous.empty() && !query.listed.empty()) query.previous = query.listed.front();
  if (query.current.empty()) query.current = query.previous;
  return query;
}

std::string format_host(const pb::NodeInfo& node) { return format_url_host(get_public_host(node)); }

std::uint32_t get_port(const pb::NodeInfo& node, const ViewerRequest& request) {
  return request.secure ? node.https_port() : node.http_port();
}

// Returns up to kPathwayCount nodes in distinct cabinets. A node that is not listed needs the port
// of the last listed one, because a clone of that pathway can replace only the host name.
std::vector<const pb::NodeInfo*> select_nodes(Context& context, const ViewerRequest& request,
                                              const SteeringQuery& query) {
  const pb::NodeInfo& self = context.get_settings().self;
  const pb::NodeInfo* base = context.get_directory().find_node(query.listed.back());
  const std::uint32_t clone_port = get_port(base != nullptr ? *base : self, request);
  std::vector<const pb::NodeInfo*> nodes;
  const auto add_node = [&](const pb::NodeInfo* node) {
    if (node != nullptr && !node->suppressed() && accepts_scheme(*node, request) &&
        !(node->id() == self.id() && context.is_draining()) &&
        (nodes.empty() || nodes.front()->cabinet() != node->cabinet()) &&
        (contains_node(query.listed, node->id()) || get_port(*node, request) == clone_port)) {
      nodes.push_back(node);
    }
  };
  add_node(context.get_directory().find_node(query.current));
  add_node(context.get_directory().find_node(self.id()));
  // The viewer notices that its node has failed before the controllers suppress it.
  const pb::NodeInfo* previous = context.get_directory().find_node(query.previous);
  for (std::size_t count = nodes.size(); count < kPathwayCount; ++count) {
    const std::string& cabinet = nodes.empty() ? self.cabinet() : nodes.front()->cabinet();
    const pb::NodeInfo* node = select_remote_node(context, request, cabinet,
                                                  previous != nullptr ? previous->cabinet() : "");
    add_node(node != nullptr ? node : select_remote_node(context, request, cabinet));
  }
  return nodes;
}

}  // namespace

std::string format_channel_url(const pb::NodeInfo& node, const ViewerRequest& request) {
  return fmt::format("{}://{}:{}/live/{}/", request.secure ? "https" : "http", format_host(node),
                     get_port(node, request), request.channel);
}

std::string format_steering_url(const pb::NodeInfo& server, const ViewerRequest& request,
                                const std::vector<NodeId>& listed) {
  return fmt::format("{}steering.json?listed={}", format_channel_url(server, request),
                     fmt::join(listed, "."));
}

ViewerResponse create_steering_response(Context& context, const ViewerRequest& request) {
  const SteeringQuery query = parse_query(request.query);
  if (query.listed.size() != kPathwayCount || !std::ranges::all_of(query.listed, is_valid_name)) {
    return create_error_response(request, kStatusBadRequest, "bad_request",
                                 "expected the query listed=NODE.NODE of the SERVER-URI");
  }
  nlohmann::json manifest = {{"VERSION", 1}, {"TTL", kReloadIntervalS}};
  std::vector<NodeId> priority;
  for (const pb::NodeInfo* node : select_nodes(context, request, query)) {
    priority.push_back(node->id());
    manifest["RELOAD-URI"] =
        format_steering_url(*node, request, query.listed) + "&previous=" + priority.front();
    if (contains_node(query.listed, node->id())) continue;
    // PARAMS is optional, but without it video.js throws, and ignores the whole manifest.
    const nlohmann::json replacement = {{"HOST", format_host(*node)},
                                        {"PARAMS", nlohmann::json::object()}};
    manifest["PATHWAY-CLONES"].push_back(
        {{"BASE-ID", query.listed.back()}, {"ID", node->id()}, {"URI-REPLACEMENT", replacement}});
  }
  for (const NodeId& node_id : query.listed) {
    if (!contains_node(priority, node_id)) priority.push_back(node_id);
  }
  manifest["PATHWAY-PRIORITY"] = priority;
  return create_text_response(request, manifest.dump());
}

}  // namespace vmesh::delivery
