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
constexpr Duration kExclusionQueryInterval = 250ms;
constexpr std::size_t kMinReadyCabinetCount = 3;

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

net::HttpAddress get_etcd_address(const Process& process) {
  return {process.host, kEtcdClientPort,
          std::make_shared<security::MutualTlsContext>(process.get_credentials_directory(),
                                                       security::TrustDomain::kEtcd)};
}

net::ClientResponse send_probe(const Process& process, const std::string& target) {
  net::HttpAddress address =
      process.role == kEtcdRole ? get_etcd_address(process) : process.get_admin_address();
  // The route is public, which saves a handshake per node.
  if (target == "/readyz") address.credentials.reset();
  return net::send_request(address, {.target = target, .timeout = kProbeTimeout});
}

// Returns an empty object unless the process answers with status 200.
nlohmann::json fetch_object(const Process& process, const std::string& target) {
  const net::ClientResponse response = send_probe(process, target);
  return response.status == 200 ? nlohmann::json::parse(response.body) : nlohmann::json::object();
}

// The revoked and removed ids, which never become ready. Asks the controllers in turn.
class ExcludedIds {
 public:
  explicit ExcludedIds(const std::vector<Process>& controllers) : controllers_(controllers) {}

  [[nodiscard]] bool contains_id(const std::string& id) {
    if (!controllers_.empty() &&
        throttle_.try_acquire(MonotonicClock::now(), kExclusionQueryInterval)) {
      const Process& controller = controllers_[query_count_++ % controllers_.size()];
      ids_.merge(fetch_object(controller, "/v1/revocations").value("revoked_ids", IdSet()));
      ids_.merge(fetch_object(controller, "/v1/cluster").value("removed_nodes", IdSet()));
    }
    return ids_.contains(id);
  }

 private:
  using IdSet = std::set<std::string>;

  const std::vector<Process>& controllers_;
  IdSet ids_;
  Throttle throttle_;
  std::size_t query_count_ = 0;
};

std::string describe_failure(const net::ClientResponse& response) {
  if (response.status == 200) return "";
  return response.status == 0 ? response.error
                              : fmt::format("status={} {}", response.status, response.body);
}

std::string find_node_not_up(const Process& controller, const std::vector<Process>& nodes,
                             ExcludedIds& excluded_ids) {
  const net::ClientResponse response = send_probe(controller, "/v1/cluster");
  if (response.status != 200) return describe_failure(response);
  const auto overview = nlohmann::json::parse(response.body);
  std::set<std::string> up_ids;
  for (const auto& node : overview.at("nodes")) {
    if (node.value("up", false)) up_ids.insert(node.at("id").get<std::string>());
  }
  for (const Process& node : nodes) {
    if (up_ids.contains(node.id) || excluded_ids.contains_id(node.id)) continue;
    return fmt::format("it does not see {} up", node.id);
  }
  return "";
}

std::string probe_verification(const Process& controller) {
  return fetch_object(controller, "/v1/cluster").value("store_verified", false)
             ? ""
             : "it has not verified etcd";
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

bool has_etcd_quorum(const std::vector<Process>& processes) {
  return std::ranges::any_of(processes, [](const Process& process) {
    return process.role != kNodeRole &&
           net::send_request(get_etcd_address(process),
                             {"POST", "/v3/kv/range", R"({"key":"AA=="})", kProbeTimeout})
                   .status == 200;
  });
}

void wait_for_admin_ports(const std::vector<Process>& processes, MonotonicTime deadline) {
  const std::vector<Process> controllers = filter_by_role(processes, kControllerRole);
  const Probe probe = [](const Process& controller) {
    return send_probe(controller, "/readyz").error;
  };
  wait_until_ready(controllers, probe, controllers, deadline);
}

void accept_new_store(const std::vector<Process>& processes, const std::vector<Process>& started,
                      MonotonicTime deadline) {
  const Probe probe = [](const Process& controller) -> std::string {
    // At an unverified store, the request would also waive the wait for most cabinets.
    if (std::string cause = probe_verification(controller); !cause.empty()) return cause;
    return describe_failure(net::send_request(controller.get_admin_address(),
                                              {"POST", "/v1/accept-store", "", kProbeTimeout}));
  };
  wait_until_ready(filter_by_role(processes, kControllerRole), probe, started, deadline);
}

void wait_for_cluster(const std::vector<Process>& processes, const std::vector<Process>& started,
                      MonotonicTime deadline) {
  const std::vector<Process> nodes = filter_by_role(processes, kNodeRole);
  const std::vector<Process> controllers = filter_by_role(processes, kControllerRole);
  ExcludedIds excluded_ids(controllers);
  const Probe probe_readiness = [](const Process& process) {
    // A drained node, or a channel that needs recovery, must not keep a cluster from starting.
    const net::ClientResponse response = send_probe(process, "/readyz");
    const auto body = nlohmann::json::parse(response.body, nullptr, false);
    const std::string code = body.is_object() ? body.value("code", "") : "";
    return code == "draining" || code == "reconciling" ? "" : describe_failure(response);
  };
  const Probe probe_membership = [&](const Process& controller) {
    return find_node_not_up(controller, nodes, excluded_ids);
  };
  const auto wait_unless_excluded = [&](const std::vector<Process>& selected, const Probe& probe) {
    const Probe probe_included = [&](const Process& process) {
      const std::string cause = probe(process);
      return cause.empty() || excluded_ids.contains_id(process.id) ? "" : cause;
    };
    wait_until_ready(selected, probe_included, started, deadline);
  };
  wait_unless_excluded(nodes, probe_readiness);
  wait_unless_excluded(controllers, probe_membership);
  std::set<std::string> cabinets;
  std::set<std::string> included_cabinets;
  for (const Process& node : nodes) {
    cabinets.insert(node.cabinet);
    if (!excluded_ids.contains_id(node.id)) included_cabinets.insert(node.cabinet);
  }
  // If revocations have left too few cabinets for a new channel, no controller becomes ready.
  const bool can_be_ready =
      included_cabinets.size() >= std::min(cabinets.size(), kMinReadyCabinetCount);
  wait_unless_excluded(controllers, can_be_ready ? probe_readiness : probe_verification);
}

}  // namespace vmesh::cluster
