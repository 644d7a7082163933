#include "delivery/serving/steering.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/erase.hpp>
#include <boost/algorithm/string/split.hpp>
#include <nlohmann/json.hpp>

#include "core/channel.h"
#include "core/digest.h"
#include "core/host.h"
#include "delivery/serving/responses.h"

namespace vmesh::delivery {
namespace {

constexpr std::size_t kPathwayCount = 2;  // The viewer's node, and its backup.
constexpr std::size_t kDrawCount = 16;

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

std::uint32_t get_port(const SteeringNode& node, const ViewerRequest& request) {
  return request.secure ? node.https_port : node.http_port;
}

std::string format_url(const std::string& host, std::uint32_t port, const ViewerRequest& request) {
  return fmt::format("{}://{}:{}/live/{}/", request.secure ? "https" : "http", host, port,
                     request.channel);
}

std::string format_steering_path(const std::vector<NodeId>& listed) {
  return fmt::format("steering.json?listed={}", fmt::join(listed, "."));
}

// Returns a random node that satisfies `is_eligible`, or null if there is none.
template <typename Predicate>
const SteeringNode* draw_node(const std::vector<SteeringNode>& nodes, std::uint64_t seed,
                              const Predicate& is_eligible) {
  std::size_t index = 0;
  for (std::size_t count = 0; !nodes.empty() && count < kDrawCount + nodes.size(); ++count) {
    index = (count < kDrawCount ? compute_hash({}, seed + count) : index + 1) % nodes.size();
    if (is_eligible(nodes[index])) return &nodes[index];
  }
  return nullptr;
}

bool try_relocate(const SteeringNodes& table, const SteeringPlan& plan,
                  const SteeringQuery& query) {
  if (!plan.relocation || plan.relocation_count <= 0) return false;
  const SteeringNode* current = table.find_node(query.current);
  // A viewer that has just failed over may have left the very node that it would be sent to.
  return current != nullptr && current->region == table.self.region &&
         query.current == query.previous &&
         !std::ranges::binary_search(plan.relocation->kept_ids, current->id) &&
         plan.relocation_count-- > 0;
}

// Returns up to kPathwayCount nodes in distinct cabinets. A node that is not listed needs the port
// of the last listed one, because a clone of that pathway can replace only the host name.
std::vector<const SteeringNode*> select_nodes(const SteeringNodes& table, const SteeringPlan& plan,
                                              const ViewerRequest& request,
                                              const SteeringQuery& query, std::uint64_t seed) {
  const SteeringNode* base = table.find_node(query.listed.back());
  const std::uint32_t clone_port = get_port(base != nullptr ? *base : table.self, request);
  std::vector<const SteeringNode*> nodes;
  const auto can_add = [&](const SteeringNode& node) {
    return node.is_available && (!request.secure || node.https_port != 0) &&
           (nodes.empty() || nodes.front()->cabinet != node.cabinet) &&
           (get_port(node, request) == clone_port || contains_node(query.listed, node.id));
  };
  const auto add_nodes = [&](const NodeId& node_id, const NodeId& backup_id) {
    for (const SteeringNode* node : {table.find_node(node_id), table.find_node(backup_id)}) {
      if (node != nullptr && can_add(*node)) nodes.push_back(node);
    }
  };
  if (try_relocate(table, plan, query)) {
    add_nodes(plan.relocation.value().node_id, plan.relocation.value().backup_id);
    if (nodes.size() == kPathwayCount) return nodes;
    nodes.clear();
  }
  add_nodes(query.current, table.self.id);
  const auto is_remote = [&](const SteeringNode& node) {
    return can_add(node) && (!nodes.empty() || node.cabinet != table.self.cabinet);
  };
  // The viewer notices that its node has failed before the controllers suppress it.
  const SteeringNode* previous = table.find_node(query.previous);
  const auto is_preferred = [&](const SteeringNode& node) {
    return is_remote(node) && (nodes.empty() || node.zone != nodes.front()->zone) &&
           (previous == nullptr || node.zone != previous->zone);
  };
  const auto find_node = [&](const auto& is_eligible) {
    for (const NodeId& node_id : plan.backup_ids) {
      const SteeringNode* node = table.find_node(node_id);
      if (node != nullptr && is_eligible(*node)) return node;
    }
    return draw_node(table.nodes, seed, is_eligible);
  };
  for (; nodes.size() < kPathwayCount; seed += kDrawCount) {
    const SteeringNode* node = find_node(is_preferred);
    if (node == nullptr) {
      node = find_node([&](const SteeringNode& other) {
        return is_remote(other) && (previous == nullptr || other.cabinet != previous->cabinet);
      });
    }
    if (node == nullptr) node = find_node(is_remote);
    if (node == nullptr) break;
    nodes.push_back(node);
  }
  return nodes;
}

}  // namespace

std::string format_channel_url(const pb::NodeInfo& node, const ViewerRequest& request) {
  return format_url(format_url_host(get_public_host(node)),
                    request.secure ? node.https_port() : node.http_port(), request);
}

std::string format_steering_url(const pb::NodeInfo& server, const ViewerRequest& request,
                                const std::vector<NodeId>& listed) {
  return format_channel_url(server, request) + format_steering_path(listed);
}

ViewerResponse create_steering_response(const SteeringNodes& nodes, const SteeringPlan& plan,
                                        const ViewerRequest& request, std::uint64_t seed,
                                        Duration interval) {
  const SteeringQuery query = parse_query(request.query);
  if (query.listed.size() != kPathwayCount || !std::ranges::all_of(query.listed, is_valid_name)) {
    return create_error_response(request, kStatusBadRequest, "bad_request",
                                 "expected the query listed=NODE.NODE of the SERVER-URI");
  }
  nlohmann::json manifest = {{"VERSION", 1}, {"TTL", interval / 1s}};
  std::vector<NodeId> priority;
  for (const SteeringNode* node : select_nodes(nodes, plan, request, query, seed)) {
    priority.push_back(node->id);
    manifest["RELOAD-URI"] = format_url(node->host, get_port(*node, request), request) +
                             format_steering_path(query.listed) + "&previous=" + priority.front();
    if (contains_node(query.listed, node->id)) continue;
    // PARAMS is optional, but without it video.js throws, and ignores the whole manifest.
    const nlohmann::json replacement = {{"HOST", node->host}, {"PARAMS", nlohmann::json::object()}};
    manifest["PATHWAY-CLONES"].push_back(
        {{"BASE-ID", query.listed.back()}, {"ID", node->id}, {"URI-REPLACEMENT", replacement}});
  }
  for (const NodeId& node_id : query.listed) {
    if (!contains_node(priority, node_id)) priority.push_back(node_id);
  }
  manifest["PATHWAY-PRIORITY"] = priority;
  return create_text_response(request, manifest.dump());
}

}  // namespace vmesh::delivery
