#include "cluster/faults.h"

#include <boost/asio/io_context.hpp>
#include <csignal>
#include <nlohmann/json.hpp>
#include <optional>

#include "cluster/process_control.h"
#include "core/error.h"
#include "net/http_client.h"
#include "storage/evidence_file.h"

namespace vmesh::cluster {
namespace {

// Sends the requests concurrently, so that a cabinet fails at one instant. Skips etcd members, and
// local processes that are not running.
void post_faults(const std::vector<Process>& targets, const nlohmann::json& faults) {
  const auto running = find_running(targets);
  boost::asio::io_context io_context;
  net::HttpClient client(io_context);
  std::size_t pending_count = 0;
  std::optional<std::string> failure;
  for (const Process& target : targets) {
    if (target.role == kEtcdRole || (!target.argv.empty() && !running.contains(target.id))) {
      continue;
    }
    ++pending_count;
    client.send_request(target.get_admin_address(),
                        {.method = "POST", .target = "/v1/faults", .body = faults.dump()},
                        [&](const net::ClientResponse& response) {
                          --pending_count;
                          if (response.status / 100 == 2) return;
                          failure = target.id + ": " + response.error + response.body;
                        });
  }
  while (pending_count > 0) io_context.run_one();
  if (failure) throw Error("fault_refused", "POST /v1/faults failed at {}", *failure);
}

}  // namespace

std::vector<Process> get_cabinet(std::vector<Process> processes, std::string_view cabinet) {
  std::erase_if(processes, [&](const Process& process) { return process.cabinet != cabinet; });
  if (processes.empty()) throw Error("unknown_cabinet", "the cluster has no cabinet={}", cabinet);
  return processes;
}

void partition_processes(const std::vector<Process>& targets) {
  nlohmann::json hosts = nlohmann::json::array();
  for (const Process& target : targets) hosts.push_back(target.host);
  post_faults(targets,
              {{"isolated", {{"direction", "both"}, {"except_hosts", hosts}, {"clients", true}}}});
  send_signal(filter_by_role(targets, kEtcdRole), SIGSTOP);
}

void cut_power(const std::vector<Process>& targets) {
  stop_processes(targets, 0s);
  for (const Process& node : filter_by_role(targets, kNodeRole)) {
    std::filesystem::remove(storage::get_evidence_path(node.data_directory));
  }
}

void heal_processes(const std::vector<Process>& targets) {
  send_signal(targets, SIGCONT);
  post_faults(targets, nlohmann::json::object());
}

}  // namespace vmesh::cluster
