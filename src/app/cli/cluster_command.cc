#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <memory>
#include <set>

#include "cli/commands.h"
#include "cli/options.h"
#include "cluster/interrupt.h"
#include "cluster/launcher.h"
#include "cluster/process_control.h"
#include "core/error.h"

namespace vmesh::cli {
namespace {

using client::Json;

struct UpOptions {
  std::string directory;
  int cabinet_count = 0;  // Zero or empty, here and below, means that the option is absent.
  int nodes_per_cabinet = 0;
  cluster::ClusterSpec spec{.cabinet_sizes = {}, .subnet = {}};
  std::optional<Duration> timeout;
  bool prints_json = false;
};

void apply_options(const UpOptions& options, cluster::ClusterSpec& spec) {
  std::vector<int>& sizes = spec.cabinet_sizes;
  if (options.cabinet_count != 0) sizes.resize(options.cabinet_count, sizes.at(0));
  if (options.nodes_per_cabinet != 0) sizes.assign(sizes.size(), options.nodes_per_cabinet);
  const auto replace_if_set = [](auto& value, const auto& option) {
    if (!option.empty()) value = option;
  };
  replace_if_set(sizes, options.spec.cabinet_sizes);
  for (const auto& [name, numbers] :
       {std::pair("--zones", &options.spec.zones), std::pair("--regions", &options.spec.regions)}) {
    if (numbers->empty() || numbers->size() == sizes.size()) continue;
    throw Error("bad_option", "{} has {} numbers, expected one for each of the {} cabinets", name,
                numbers->size(), sizes.size());
  }
  replace_if_set(spec.zones, options.spec.zones);
  replace_if_set(spec.regions, options.spec.regions);
  replace_if_set(spec.subnet, options.spec.subnet);
  replace_if_set(spec.node_options, options.spec.node_options);
  replace_if_set(spec.controller_options, options.spec.controller_options);
}

void run_up(const UpOptions& options) {
  cluster::catch_interrupts();
  const MonotonicTime start_time = MonotonicClock::now();
  const cluster::Manifest manifest = cluster::start_cluster(
      options.directory, [&](cluster::ClusterSpec& spec) { apply_options(options, spec); },
      options.timeout.value_or(cluster::kDefaultStartTimeout));
  const double elapsed_s = to_seconds(MonotonicClock::now() - start_time);
  const auto nodes = filter_by_role(manifest.processes, cluster::kNodeRole);
  std::set<std::string> cabinets;  // The spec also has the removed ones.
  for (const cluster::Process& node : nodes) cabinets.insert(node.cabinet);
  const std::size_t node_count = nodes.size();
  const std::size_t cabinet_count = cabinets.size();
  const std::string path = cluster::get_manifest_path(options.directory);
  if (options.prints_json) {
    print_json({{"manifest", path},
                {"node_count", node_count},
                {"cabinet_count", cabinet_count},
                {"elapsed_s", elapsed_s}});
  } else {
    fmt::print("{} nodes in {} cabinets are ready after {:.1f} s. {} lists the processes.\n",
               node_count, cabinet_count, elapsed_s, path);
  }
}

void add_up_command(CLI::App& parent) {
  const auto options = std::make_shared<UpOptions>();
  CLI::App& command = *parent.add_subcommand(
      "up", "Start a local cluster, or the stopped processes of an existing one");
  command.add_option("--dir", options->directory, "Directory for configuration, logs and data")
      ->required();
  CLI::Option* cabinets =
      command.add_option("--cabinets", options->cabinet_count, "Number of cabinets (default 6)")
          ->check(CLI::Range(3, 254));
  CLI::Option* nodes =
      command.add_option("--nodes-per-cabinet", options->nodes_per_cabinet, "(default 2)")
          ->check(CLI::Range(1, 250));
  command
      .add_option("--cabinet-sizes", options->spec.cabinet_sizes,
                  "Node count of each cabinet, such as 2,2,3")
      ->delimiter(',')
      ->excludes(cabinets, nodes);
  command.add_option("--zones", options->spec.zones, "Zone of each cabinet, such as 1,1,2,2,3,3")
      ->delimiter(',')
      ->check(CLI::Range(1, 254));
  command.add_option("--regions", options->spec.regions, "Region of each cabinet, such as 1,1,2")
      ->delimiter(',')
      ->check(CLI::Range(1, 254));
  command.add_option("--subnet", options->spec.subnet,
                     "First two octets of the loopback addresses (default 127.77)");
  command.add_option("--node-option", options->spec.node_options, "Set a key of each node.toml")
      ->type_name("KEY=VALUE");
  command
      .add_option("--controller-option", options->spec.controller_options,
                  "Set a key of each controller.toml")
      ->type_name("KEY=VALUE");
  add_duration_option(command, "--timeout", options->timeout, "Limit of the startup (default 90s)");
  command.add_flag("--json", options->prints_json, "Print JSON");
  command.callback([options] { run_up(*options); });
}

void add_extend_command(CLI::App& parent) {
  struct Options : ClusterOptions {
    std::string cabinet;
    int node_count = 1;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *parent.add_subcommand("add", "Add a cabinet or nodes to a local cluster");
  command.add_option("--dir", options->directory, "Directory of the cluster")->required();
  command.add_option("--cabinet", options->cabinet, "An existing cabinet (default: a new one)");
  command.add_option("--nodes", options->node_count, "Number of new nodes (default 1)")
      ->check(CLI::Range(1, 250));
  command.add_flag("--json", options->prints_json, "Print JSON");
  command.callback([options] {
    cluster::catch_interrupts();
    const std::vector<std::string> ids =
        cluster::add_nodes(options->directory, options->cabinet, options->node_count);
    if (options->prints_json) return print_json({{"added", ids}});
    fmt::print("Added {}.\n", fmt::join(ids, ", "));
  });
}

void add_down_command(CLI::App& parent) {
  const auto options = std::make_shared<ClusterOptions>();
  CLI::App& command = *parent.add_subcommand("down", "Stop a local cluster, and keep its data");
  command.add_option("--dir", options->directory, "Directory of the cluster")->required();
  command.add_flag("--json", options->prints_json, "Print JSON");
  command.callback([options] {
    const std::size_t stopped_count = cluster::stop_cluster(options->directory);
    if (options->prints_json) return print_json({{"stopped_count", stopped_count}});
    fmt::print("Stopped {} processes. The data stays in {}.\n", stopped_count, options->directory);
  });
}

// `trusts_silence` says that a process which the controller does not hear is down.
std::string get_health(const Json& entry, bool trusts_silence) {
  if (entry.value("leader", false)) return "leader";
  if (!entry.contains("up")) return "member";
  if (entry["up"] != true) return trusts_silence ? "down" : "unknown";
  if (entry.value("lifecycle", "active") != "active") return entry["lifecycle"];
  return entry.value("suppressed", false) ? "suppressed" : "up";
}

// Adds the controllers' view of `process`, which is "-" or null if they have none.
void add_overview_fields(const Json& overview, Json& process) {
  process.update(
      {{"health", "-"}, {"zone", nullptr}, {"version", nullptr}, {"protocol_level", nullptr}});
  for (const std::string group : {"nodes", "controllers", "etcd"}) {
    if (!overview.contains(group)) continue;
    for (const Json& entry : overview[group]) {
      if (entry.value("id", "") != process.at("id").get<std::string>()) continue;
      // The controller polls etcd's members itself.
      process["health"] =
          get_health(entry, overview.value("hears_fleet", false) || group == "etcd");
      for (const char* key : {"zone", "version", "protocol_level"}) {
        process[key] = entry.value(key, Json());
      }
      return;
    }
  }
}

// A local cluster's processes are listed even if no controller answers.
Json get_status(const ClusterOptions& options) {
  const client::AdminClient admin = options.create_client();
  const std::vector<cluster::Process> processes = admin.list_processes();
  Json status = Json::object();
  try {
    status = admin.get_overview();
  } catch (const Error& error) {
    status["error"] = {{"code", error.get_code()}, {"message", error.get_message()}};
  }
  const auto running = cluster::find_running(processes);
  Json entries = Json::array();
  for (const cluster::Process& process : processes) {
    Json entry = {{"id", process.id},
                  {"role", process.role},
                  {"cabinet", process.cabinet},
                  {"host", process.host},
                  {"pid", nullptr},
                  {"state", process.argv.empty() ? "remote" : "stopped"}};
    add_overview_fields(status, entry);
    if (const auto found = running.find(process.id); found != running.end()) {
      entry["pid"] = found->second;
      entry["state"] = cluster::is_paused(found->second) ? "paused" : "running";
    }
    entries.push_back(std::move(entry));
  }
  status["processes"] = std::move(entries);
  return status;
}

void print_cluster_notes(const Json& status) {
  if (status.value("failure_domain", "") == "cabinet" && status.value("zone_count", 0) > 0) {
    fmt::print("The nodes are in {} zones, and three are needed: placement uses cabinets.\n",
               status.value("zone_count", 0));
  }
  const int level = status.value("protocol_level", 0);
  if (std::ranges::any_of(status.at("processes"), [&](const Json& process) {
        return process["protocol_level"].is_number() && process["protocol_level"] > level;
      })) {
    fmt::print("The cluster is at protocol level {} until `vmesh cluster finalize-upgrade`.\n",
               level);
  }
}

void print_status(const Json& status) {
  std::vector<std::vector<std::string>> rows = {
      {"ID", "ROLE", "CABINET", "HOST", "PID", "STATE", "HEALTH", "ZONE", "VERSION", "LEVEL"}};
  for (const Json& entry : status.at("processes")) {
    rows.emplace_back();
    for (const char* key : {"id", "role", "cabinet", "host", "pid", "state", "health", "zone",
                            "version", "protocol_level"}) {
      rows.back().push_back(format_value(entry.at(key)));
    }
  }
  print_table(rows);
  print_cluster_notes(status);
  if (status.contains("error")) {
    fmt::print("HEALTH is unknown: {}\n", format_value(status["error"]["message"]));
  } else if (status.at("store_fenced") == true) {
    fmt::print("This controller reads a second etcd cluster: correct its etcd_endpoints.\n");
  } else if (status.at("store_available") != true) {
    fmt::print("etcd does not answer: live channels continue, but nothing can be changed.\n");
  } else if (status.at("store_verified") != true) {
    fmt::print("etcd is not yet verified against the nodes' state, which needs most cabinets.\n");
  } else if (!status.value("hears_fleet", false)) {
    fmt::print(
        "No controller that answers hears most cabinets: those are down, or it is cut off.\n");
  }
}

void add_status_command(CLI::App& parent) {
  const auto options = std::make_shared<ClusterOptions>();
  CLI::App& command = *parent.add_subcommand("status", "List the processes and their health");
  add_cluster_options(command, *options);
  command.callback(
      [options] { (options->prints_json ? print_json : print_status)(get_status(*options)); });
}

void add_finalize_command(CLI::App& parent) {
  const auto options = std::make_shared<ClusterOptions>();
  CLI::App& command = *parent.add_subcommand(
      "finalize-upgrade", "Raise the protocol level, after which no process can be rolled back");
  add_cluster_options(command, *options);
  command.callback([options] {
    const Json result = options->create_client().finalize_upgrade();
    if (options->prints_json) return print_json(result);
    fmt::print("The cluster is at protocol level {}.\n", format_value(result.at("protocol_level")));
  });
}

}  // namespace

void add_cluster_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("cluster", "Start, stop, inspect or back up a cluster");
  command.require_subcommand(1);
  add_up_command(command);
  add_extend_command(command);
  add_down_command(command);
  add_status_command(command);
  add_finalize_command(command);
  add_backup_commands(command);
}

}  // namespace vmesh::cli
