#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <memory>

#include "cli/commands.h"
#include "cli/options.h"
#include "cluster/interrupt.h"
#include "cluster/launcher.h"
#include "core/channel.h"
#include "core/error.h"

namespace vmesh::cli {
namespace {

using client::Json;

constexpr Duration kDefaultTimeout = 600s;
constexpr Duration kPollInterval = 250ms;
// An authoritative controller has read etcd in the last 3 s.
constexpr Duration kMaxOverviewAge = 4s;

struct LifecycleOptions : ClusterOptions {
  std::vector<std::string> node_ids;
  std::string cabinet;
  std::optional<Duration> timeout;
};

// A removed node is in no overview, but may still be a process of a local cluster.
std::vector<std::string> list_target_ids(const LifecycleOptions& options,
                                         const client::AdminClient& admin) {
  if (options.cabinet.empty()) return options.node_ids;
  std::vector<std::string> node_ids;
  for (const auto& node : filter_by_role(admin.list_processes(), cluster::kNodeRole)) {
    if (node.cabinet == options.cabinet) node_ids.push_back(node.id);
  }
  if (node_ids.empty()) throw Error("unknown_cabinet", "no node has cabinet={}", options.cabinet);
  return node_ids;
}

// Returns each target in `overview` whose lifecycle does not include `lifecycle`.
std::vector<std::string> list_conflicts(const Json& overview,
                                        const std::vector<std::string>& node_ids,
                                        const std::string& lifecycle) {
  std::vector<std::string> conflicts;
  for (const Json& node : overview.at("nodes")) {
    const std::string stored = node.at("lifecycle");
    const bool is_included =
        stored == lifecycle || (stored == "removing" && lifecycle == "drained");
    if (is_included || !contains_node(node_ids, node.at("id"))) continue;
    conflicts.push_back(fmt::format("{} (lifecycle={})", format_value(node.at("id")), stored));
  }
  return conflicts;
}

// Sets `lifecycle`, and waits until no target in GET /v1/cluster satisfies `is_pending`.
std::vector<std::string> change_lifecycle(const LifecycleOptions& options,
                                          const std::string& lifecycle,
                                          bool (*is_pending)(const Json& node)) {
  cluster::catch_interrupts();
  const client::AdminClient admin = options.create_client();
  std::vector<std::string> node_ids = list_target_ids(options, admin);
  admin.set_lifecycle(node_ids, lifecycle);
  const MonotonicTime start_time = MonotonicClock::now();
  const MonotonicTime deadline = start_time + options.timeout.value_or(kDefaultTimeout);
  while (true) {
    std::vector<std::string> pending;
    const bool includes_request = MonotonicClock::now() - start_time >= kMaxOverviewAge;
    const Json overview = admin.get_overview();
    for (const Json& node : overview.at("nodes")) {
      if (!contains_node(node_ids, node.at("id")) || !is_pending(node)) continue;
      pending.push_back(fmt::format("{} (primary_count={}, replica_count={})",
                                    format_value(node.at("id")), node.value("primary_count", 0),
                                    node.value("replica_count", 0)));
    }
    const bool is_authoritative = client::is_authoritative(overview);
    const std::vector<std::string> conflicts = list_conflicts(overview, node_ids, lifecycle);
    if (is_authoritative && pending.empty() && conflicts.empty()) return node_ids;
    if (is_authoritative && !conflicts.empty()) {
      if (includes_request) {
        throw Error("conflict", "a later request replaced lifecycle={} at {}", lifecycle,
                    fmt::join(conflicts, ", "));
      }
    } else if (MonotonicClock::now() >= deadline) {
      if (!is_authoritative) {
        throw Error("timeout",
                    "lifecycle={} stays in effect, but its progress is unknown: no controller that "
                    "answers both reads etcd and hears most cabinets",
                    lifecycle);
      }
      throw Error("timeout", "lifecycle={} stays in effect, but is unfinished at {}", lifecycle,
                  fmt::join(pending, ", "));
    }
    cluster::throw_if_interrupted();
    cluster::sleep_unless_interrupted(kPollInterval);
  }
}

void print_result(const LifecycleOptions& options, const std::vector<std::string>& node_ids,
                  std::string_view lifecycle) {
  if (options.prints_json) return print_json({{"nodes", node_ids}, {"lifecycle", lifecycle}});
  fmt::print("Now {}: {}.\n", lifecycle, fmt::join(node_ids, ", "));
}

void run_drain(const LifecycleOptions& options) {
  const auto is_pending = [](const Json& node) {
    if (node.at("up") != true) return !node.value("marked_down", false);
    return node.at("lifecycle") == "active" || node.at("drained") != true;
  };
  print_result(options, change_lifecycle(options, "drained", is_pending), "drained");
}

void run_undrain(const LifecycleOptions& options) {
  const auto is_pending = [](const Json& node) {
    return node.at("up") == true && node.at("drained") == true;
  };
  print_result(options, change_lifecycle(options, "active", is_pending), "active");
}

void check_etcd_survives(const LifecycleOptions& options) {
  const Json members = options.create_client().get_overview().at("etcd");
  const auto is_in_cabinet = [&](const Json& member) {
    return member.at("cabinet") == options.cabinet;
  };
  if (std::ranges::none_of(members, is_in_cabinet)) return;
  const auto voter_count = std::ranges::count_if(members, [&](const Json& member) {
    return !is_in_cabinet(member) && member.at("up") == true && member.at("learner") != true;
  });
  if (2 * voter_count > std::ssize(members)) return;
  throw Error("etcd_degraded",
              "without cabinet={}, {} of {} etcd members would vote; wait until `vmesh cluster "
              "status` shows three that are up",
              options.cabinet, voter_count, members.size());
}

void run_remove(const LifecycleOptions& options) {
  if (!options.cabinet.empty()) check_etcd_survives(options);
  const std::vector<std::string> node_ids =
      change_lifecycle(options, "removing", [](const Json&) { return true; });
  if (!options.cabinet.empty()) check_etcd_survives(options);  // A member may have failed since.
  if (!options.directory.empty()) {
    cluster::remove_processes(options.directory, [&](const cluster::Process& process) {
      return process.cabinet == options.cabinet || contains_node(node_ids, process.id);
    });
  }
  print_result(options, node_ids, "removed");
}

}  // namespace

void add_lifecycle_commands(CLI::App& node_command) {
  const auto options = std::make_shared<LifecycleOptions>();
  const auto add_action = [&](const char* name, const char* description, auto* run_action) {
    CLI::App& command = *node_command.add_subcommand(name, description);
    CLI::App& targets = *command.add_option_group("Nodes");
    targets.add_option("ids", options->node_ids, "Node ids");
    targets.add_option("--cabinet", options->cabinet, "Every node of this cabinet");
    targets.require_option(1);
    add_duration_option(command, "--timeout", options->timeout, "Limit of the wait (default 10m)");
    add_cluster_options(command, *options);
    command.callback([options, run_action] { run_action(*options); });
  };
  add_action("drain", "Move transcoders, broadcasters and viewers off nodes; replicas stay",
             run_drain);
  add_action("undrain", "Return drained or removed nodes to service", run_undrain);
  add_action("remove", "Drain nodes, move their replicas, and take them out of the cluster",
             run_remove);
}

}  // namespace vmesh::cli
