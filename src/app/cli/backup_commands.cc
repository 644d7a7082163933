#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <thread>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/restore_check.h"
#include "client/backup_file.h"
#include "cluster/launcher.h"
#include "core/error.h"

namespace vmesh::cli {
namespace {

using client::Json;

constexpr Duration kStoreTimeout = 5s;  // Exceeds an election of etcd's leader.
constexpr Duration kStorePollInterval = 200ms;

struct BackupOptions : ClusterOptions {
  std::string path;
  bool allows_foreign = false;
};

std::size_t count_entries(const Json& backup, const char* kind) {
  return backup.contains(kind) ? backup[kind].size() : 0;
}

void run_backup(const BackupOptions& options) {
  const Json backup = options.create_client().get_backup();
  client::write_backup_file(options.path, backup);
  const std::size_t node_count = count_entries(backup, "nodes");
  const std::size_t channel_count = count_entries(backup, "channels");
  if (options.prints_json) {
    return print_json({{"node_count", node_count}, {"channel_count", channel_count}});
  }
  fmt::print("Saved {} nodes and {} channel names to {}.\n", node_count, channel_count,
             options.path);
}

// Returns false if `request` fails because no controller, or no etcd, answers.
bool check_answer(const std::function<bool()>& request) {
  try {
    return request();
  } catch (const Error& error) {
    if (error.get_code() != "unavailable") throw;
    return false;
  }
}

bool wait_for_store(const client::AdminClient& admin) {
  const MonotonicTime deadline = MonotonicClock::now() + kStoreTimeout;
  for (; MonotonicClock::now() < deadline; std::this_thread::sleep_for(kStorePollInterval)) {
    if (check_answer([&] { return admin.list_channels().is_object(); })) return true;
  }
  // The list also fails while etcd answers, but is not yet verified.
  return check_answer([&] { return admin.get_overview().at("store_available") == true; });
}

void run_restore(const BackupOptions& options) {
  const Json backup = client::read_backup_file(options.path);
  const RestoreCheck check(backup);
  const client::AdminClient admin = options.create_client();
  bool has_replaced_etcd = false;
  if (!wait_for_store(admin)) {
    if (options.directory.empty()) {
      throw Error(
          "unavailable",
          "no controller reaches etcd; start an empty etcd first, as docs/runbook.md describes");
    }
    if (!cluster::restart_control_plane(options.directory)) {
      fmt::print(stderr, "etcd has lost its quorum. Starting an empty one.\n");
      cluster::replace_etcd(options.directory);
      has_replaced_etcd = true;
    }
  }
  check.check_cluster(admin, options.allows_foreign);
  const Json result = admin.restore_backup(backup);
  // As in the runbook. The store is verified, so every node that reports has uploaded.
  if (has_replaced_etcd) admin.accept_store();
  if (options.prints_json) return print_json(result);
  fmt::print(
      "Restored {} nodes and {} channel names. The cluster has the others, as new or newer.\n",
      result.at("restored_nodes").size(), result.at("restored_channels").size());
  if (result.at("restored_channels").empty()) return;
  fmt::print("Run `vmesh channel recover` for each of these whose replicas are lost: {}\n",
             format_value(result.at("restored_channels")));
}

void run_accept_store(const BackupOptions& options) {
  options.create_client().accept_store();
  if (options.prints_json) return print_json({{"store_verified", true}});
  fmt::print("The controllers accept etcd's state.\n");
}

}  // namespace

void add_backup_commands(CLI::App& cluster_command) {
  const auto options = std::make_shared<BackupOptions>();
  const auto add_action = [&](const char* name, const char* description, auto* run_action) {
    CLI::App* command = cluster_command.add_subcommand(name, description);
    add_cluster_options(*command, *options);
    return command->callback([options, run_action] { run_action(*options); });
  };
  add_action("backup", "Save the nodes, channels, key hashes and revocations", run_backup)
      ->add_option("--out", options->path, "The file to write")
      ->required();
  CLI::App& restore =
      *add_action("restore", "Add what a backup has and the cluster lacks", run_restore);
  restore.add_option("--from", options->path, "A file of `cluster backup`")->required();
  restore.add_flag("--allow-foreign", options->allows_foreign,
                   "Accept a backup that has nothing in common with the cluster");
  add_action("accept-store", "Use etcd's state without that of lost nodes", run_accept_store);
}

}  // namespace vmesh::cli
