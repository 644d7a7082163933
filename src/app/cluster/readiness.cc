#include "cluster/readiness.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <functional>
#include <nlohmann/json.hpp>
#include <set>

#include "cluster/interrupt.h"
#include "cluster/layout.h"
#include "cluster/process_control.h"
#include "core/error.h"
#include "net/http_client.h"

namespace vmesh::cluster {
namespace {

constexpr Duration kProbeTimeout = 2s;
constexpr Duration kProbeInterval = 50ms;
constexpr std::size_t kQuotedLineCount = 3;

// Returns why the process is not ready, or "" if it is.
using Probe = std::function<std::string(const Process&)>;

std::string quote_output(const Process& process) {
  std::string text;
  for (const char* name : {"log.jsonl", "output.log"}) {
    std::ifstream file(process.get_directory() / name);
    std::deque<std::string> lines;
    for (std::string line; std::getline(file, line);) {
      lines.push_back(line);
      if (lines.size() > kQuotedLineCount) lines.pop_front();
    }
    for (const std::string& line : lines) text += fmt::format("\n  {}: {}", name, line);
  }
  return text;
}

net::ClientResponse send_probe(const Process& process, const std::string& target) {
  net::HttpAddress address = process.get_admin_address();
  if (process.role == kEtcdRole) {
    address = {process.host, kEtcdClientPort,
               std::make_shared<security::MutualTlsContext>(process.get_credentials_directory(),
                                                            security::TrustDomain::kEtcd)};
  } else if (target == "/readyz") {
    address.credentials.reset();  // The route is public, which saves a handshake per node.
  }
  return net::send_request(address, {.target = target, .timeout = kProbeTimeout});
}

std::string describe_failure(const net::ClientResponse& response) {
  if (response.status == 200) return "";
  return response.status == 0 ? response.error
                              : fmt::format("status={} {}", response.status, response.body);
}

std::string find_node_not_up(const Process& controller, const std::vector<Process>& nodes) {
  const net::ClientResponse response = send_probe(controller, "/v1/cluster");
  if (response.status != 200) return describe_failure(response);
  const auto overview = nlohmann::json::parse(response.body);
  std::set<std::string> up_ids;
  for (const auto& node : overview.at("nodes")) {
    if (node.value("up", false)) up_ids.insert(node.at("id").get<std::string>());
  }
  for (const Process& node : nodes) {
    if (!up_ids.contains(node.id)) return fmt::format("it does not see {} up", node.id);
  }
  return "";
}

void wait_until_ready(const std::vector<Process>& processes, const Probe& probe,
                      const std::vector<Process>& started, MonotonicTime deadline) {
  for (const Process& process : processes) {
    for (std::string cause = probe(process); !cause.empty(); cause = probe(process)) {
      throw_if_interrupted();
      for (const Process& child : started) {
        if (has_exited(child.pid)) {
          throw Error("process_exited", "{} exited during startup{}", child.id,
                      quote_output(child));
        }
      }
      if (MonotonicClock::now() >= deadline) {
        throw Error("start_timeout", "{} is not ready: {}{}", process.id, cause,
                    quote_output(process));
      }
      sleep_unless_interrupted(kProbeInterval);
    }
  }
}

}  // namespace

void wait_for_etcd(const std::vector<Process>& processes, const std::vector<Process>& started,
                   MonotonicTime deadline) {
  const Probe probe = [](const Process& member) {
    return describe_failure(send_probe(member, "/health"));
  };
  wait_until_ready(filter_by_role(processes, kEtcdRole), probe, started, deadline);
}

void wait_for_cluster(const std::vector<Process>& processes, const std::vector<Process>& started,
                      MonotonicTime deadline) {
  const std::vector<Process> nodes = filter_by_role(processes, kNodeRole);
  const std::vector<Process> controllers = filter_by_role(processes, kControllerRole);
  const Probe probe_readiness = [](const Process& process) {
    // A drained node, or a channel that needs recovery, must not keep a cluster from starting.
    const net::ClientResponse response = send_probe(process, "/readyz");
    const auto body = nlohmann::json::parse(response.body, nullptr, false);
    const std::string code = body.is_object() ? body.value("code", "") : "";
    return code == "draining" || code == "reconciling" ? "" : describe_failure(response);
  };
  const Probe probe_membership = [&](const Process& controller) {
    return find_node_not_up(controller, nodes);
  };
  wait_until_ready(nodes, probe_readiness, started, deadline);
  wait_until_ready(controllers, probe_membership, started, deadline);
  wait_until_ready(controllers, probe_readiness, started, deadline);
}

}  // namespace vmesh::cluster
