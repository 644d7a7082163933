#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <memory>

#include "cli/commands.h"
#include "cli/options.h"
#include "cluster/faults.h"
#include "cluster/interrupt.h"
#include "cluster/launcher.h"
#include "cluster/process_control.h"
#include "core/error.h"

namespace vmesh::cli {
namespace {

using client::Json;
using cluster::Process;

struct FaultOptions : ClusterOptions {
  std::string action;
  std::string process_id;
  std::string cabinet;
  std::string role;
  std::string channel;
  std::string rendition = "720p";
  std::string scope = "cabinet";
  std::optional<Duration> duration;
};

// Returns null if nothing holds the role.
Json find_role_holder(const FaultOptions& options, const client::AdminClient& admin) {
  if (options.role == "etcd-leader") {
    const Json overview = admin.get_overview();
    for (const Json& member : overview.at("etcd")) {
      if (!member.value("leader", false)) continue;
      // A replacement member is the child of the controller at its address.
      for (const Json& controller : overview.at("controllers")) {
        if (controller.at("host") == member.at("host")) return controller.at("id");
      }
      return member.at("id");
    }
    return nullptr;
  }
  if (options.channel.empty()) throw Error("bad_option", "--role {} needs --channel", options.role);
  Json channel = admin.get_channel(options.channel);
  if (options.role == "ingest") return channel["ingest"];
  if (options.role == "replica") return channel["replicas"][0];
  if (!channel["renditions"].contains(options.rendition)) {
    throw Error("unknown_rendition", "channel {} has no rendition={}", options.channel,
                options.rendition);
  }
  Json& rendition = channel["renditions"][options.rendition];
  return options.role == "primary" ? rendition["primary"] : rendition["standbys"][0];
}

std::vector<Process> select_targets(const FaultOptions& options) {
  const client::AdminClient admin = options.create_client();
  std::vector<Process> processes = admin.list_processes();
  if (!options.process_id.empty()) return {get_process(processes, options.process_id)};
  if (!options.cabinet.empty()) return get_cabinet(processes, options.cabinet);
  if (options.role.empty()) {
    if (options.action == "heal") return processes;
    throw Error("bad_option", "fault {} needs --node, --cabinet or --role", options.action);
  }
  const Json holder_id = find_role_holder(options, admin);
  if (!holder_id.is_string()) throw Error("no_target", "nothing holds role={}", options.role);
  const Process& holder = get_process(processes, holder_id.get<std::string>());
  return options.scope == "node" ? std::vector{holder} : get_cabinet(processes, holder.cabinet);
}

// Restarts only what had stopped before SIGCONT. An etcd member that was replaced while it was
// paused exits right afterwards, and holds its port for a moment longer than its command line.
void heal_targets(const FaultOptions& options, const std::vector<Process>& targets) {
  if (options.directory.empty()) return cluster::heal_processes(targets);
  const auto running = cluster::find_running(targets);
  std::vector<Process> stopped = targets;
  std::erase_if(stopped, [&](const Process& target) { return running.contains(target.id); });
  cluster::heal_processes(targets);
  cluster::restart_processes(options.directory, stopped);
}

void apply_action(const FaultOptions& options, const std::string& action,
                  const std::vector<Process>& targets) {
  if (action == "partition") cluster::partition_processes(targets);
  if (action == "pause") cluster::send_signal(targets, SIGSTOP);
  if (action == "kill" || action == "restart") cluster::stop_processes(targets, 0s);
  if (action == "power-loss") cluster::cut_power(targets);
  if (action == "heal") heal_targets(options, targets);
  if (action == "restart") cluster::restart_processes(options.directory, targets);
  Json ids = Json::array();
  for (const Process& target : targets) ids.push_back(target.id);
  if (options.prints_json) return print_json({{"action", action}, {"targets", ids}});
  fmt::print("{}: {}\n", action, format_value(ids));
}

void run_fault(const FaultOptions& options) {
  if (options.directory.empty() && options.action != "partition" && options.action != "heal") {
    throw Error("bad_option", "fault {} sends signals, so it needs --dir", options.action);
  }
  if (options.duration && (options.action == "restart" || options.action == "heal")) {
    throw Error("bad_option", "--for applies to partition, pause, kill and power-loss, not {}",
                options.action);
  }
  const std::vector<Process> targets = select_targets(options);
  cluster::catch_interrupts();
  apply_action(options, options.action, targets);
  if (!options.duration) return;
  cluster::sleep_unless_interrupted(*options.duration);
  apply_action(options, "heal", targets);
}

}  // namespace

void add_fault_command(CLI::App& app) {
  const auto options = std::make_shared<FaultOptions>();
  CLI::App& command = *app.add_subcommand("fault", "Fail or heal a process or a cabinet");
  command
      .add_option("action", options->action,
                  "partition drops traffic silently, pause sends SIGSTOP, kill sends SIGKILL, "
                  "power-loss also erases the nodes' evidence of a current disk, "
                  "restart kills and starts, heal undoes them (by default everywhere)")
      ->check(CLI::IsMember({"partition", "pause", "kill", "power-loss", "restart", "heal"}))
      ->required();
  CLI::Option* node =
      command.add_option("--node", options->process_id, "Target one process, such as c1-n2");
  CLI::Option* cabinet =
      command.add_option("--cabinet", options->cabinet, "Target a cabinet, such as c1")
          ->excludes(node);
  CLI::Option* role =
      command.add_option("--role", options->role, "Target the current holder of a role")
          ->check(CLI::IsMember({"primary", "standby", "ingest", "replica", "etcd-leader"}))
          ->excludes(node, cabinet);
  add_channel_option(command, "--channel", options->channel)->needs(role);
  command.add_option("--rendition", options->rendition, "Rendition of the primary or standby")
      ->capture_default_str()
      ->needs(role);
  command.add_option("--scope", options->scope, "Target the holder's cabinet, or only the holder")
      ->check(CLI::IsMember({"cabinet", "node"}))
      ->capture_default_str()
      ->needs(role);
  add_duration_option(command, "--for", options->duration, "Heal after this time, or on Ctrl-C");
  add_cluster_options(command, *options);
  command.callback([options] { run_fault(*options); });
}

}  // namespace vmesh::cli
