#include "cluster/launcher.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <csignal>
#include <system_error>

#include "cluster/interrupt.h"
#include "cluster/layout.h"
#include "cluster/process_control.h"
#include "cluster/readiness.h"
#include "core/error.h"
#include "storage/evidence_file.h"
#include "system/system.h"

namespace vmesh::cluster {
namespace {

namespace fs = std::filesystem;

constexpr Duration kGracePeriod = 10s;
// For etcd members with their data to start and elect a leader.
constexpr Duration kEtcdRestartTimeout = 30s;
constexpr Duration kEtcdProbeInterval = 200ms;
constexpr std::size_t kEtcdQuorumSize = 2;

// Serializes the commands that start or stop the processes of one cluster.
class DirectoryLock {
 public:
  explicit DirectoryLock(const fs::path& directory)
      : descriptor_(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
    if (descriptor_ < 0) {
      throw Error("no_cluster", "cannot open directory {}: {}", directory.string(),
                  std::generic_category().message(errno));
    }
    ::flock(descriptor_, LOCK_EX);
  }
  ~DirectoryLock() { ::close(descriptor_); }
  DirectoryLock(const DirectoryLock&) = delete;
  DirectoryLock& operator=(const DirectoryLock&) = delete;

 private:
  int descriptor_;
};

// Without this check, another cluster in the same subnet would answer the readiness probes.
void check_address_is_free(const Process& process) {
  namespace ip = boost::asio::ip;
  const std::uint16_t port = process.role == kEtcdRole ? kEtcdClientPort : process.admin_port;
  boost::asio::io_context io_context;
  try {
    const ip::tcp::acceptor acceptor(io_context, {ip::make_address(process.host), port});
  } catch (const boost::system::system_error& error) {
    throw Error("address_unavailable",
                "{} cannot listen on {}:{}: {}; a second cluster needs its own --subnet, and the "
                "loopback interface must be up",
                process.id, process.host, port, error.code().message());
  }
}

// A copy of a cluster's directory has command lines that name the original's processes.
Manifest read_own_manifest(const fs::path& directory) {
  Manifest manifest = read_manifest(directory);
  for (const Process& process : manifest.processes) {
    const fs::path original = process.get_directory().parent_path();
    if (original != fs::canonical(directory)) {
      throw Error("cluster_moved", "the cluster in {} was created in {}, and cannot be moved",
                  directory.string(), original.string());
    }
  }
  return manifest;
}

std::string format_spec(const ClusterSpec& spec) {
  return fmt::format(
      "cabinet_sizes={} zones=[{}] regions=[{}] subnet={} node_options=[{}] "
      "controller_options=[{}]",
      fmt::join(spec.cabinet_sizes, ","), fmt::join(spec.zones, ","), fmt::join(spec.regions, ","),
      spec.subnet, fmt::join(spec.node_options, " "), fmt::join(spec.controller_options, " "));
}

Manifest load_cluster(const fs::path& directory,
                      const std::function<void(ClusterSpec&)>& apply_options) {
  Manifest manifest = read_own_manifest(directory);
  ClusterSpec requested = manifest.spec;
  apply_options(requested);
  if (requested != manifest.spec) {
    throw Error("cluster_mismatch", "the cluster in {} has {}, but the options ask for {}",
                directory.string(), format_spec(manifest.spec), format_spec(requested));
  }
  return manifest;
}

std::vector<fs::path> list_created_paths(const fs::path& directory, const Manifest& manifest) {
  if (manifest.processes.empty()) return {};  // Planning failed, so nothing there is the cluster's.
  const security::CredentialPaths https_paths = get_https_authority_paths(directory);
  std::vector<fs::path> paths{https_paths.certificate_file, https_paths.private_key_file,
                              get_authority_directory(directory),
                              get_admin_credentials_directory(directory)};
  for (const Process& process : manifest.processes) paths.push_back(process.get_directory());
  return paths;
}

Manifest plan_new_cluster(const fs::path& directory,
                          const std::function<void(ClusterSpec&)>& apply_options) {
  ClusterSpec spec;
  apply_options(spec);
  Manifest manifest = plan_cluster(directory, spec);
  for (const fs::path& path : list_created_paths(directory, manifest)) {
    if (fs::exists(path)) {
      throw Error("directory_in_use", "{} exists, but {} does not", path.string(),
                  get_manifest_path(directory).string());
    }
  }
  return manifest;
}

// Starts the selected processes that are not running, and appends them to `started`.
void spawn_stopped_processes(const fs::path& directory, Manifest& manifest,
                             const std::function<bool(const Process&)>& is_selected,
                             std::vector<Process>& started) {
  raise_descriptor_limit();
  const auto running = find_running(manifest.processes);
  for (Process& process : manifest.processes) {
    if (const auto found = running.find(process.id); found != running.end()) {
      process.pid = found->second;
    } else if (is_selected(process)) {
      check_address_is_free(process);
      if (process.role != kEtcdRole) process.argv.at(0) = get_executable_path();
      configure_etcd_revocations(directory, process);
      process.pid = spawn_process(process);
      started.push_back(process);
    }
  }
  write_manifest(directory, manifest);
}

std::vector<Process> attach_admin_credentials(const fs::path& directory,
                                              const std::vector<Process>& processes) {
  return attach_credentials(processes, std::make_shared<security::MutualTlsContext>(
                                           get_admin_credentials_directory(directory)));
}

// In a new cluster, nodes start after etcd has a leader, so that their first registration succeeds.
// In an existing one, an etcd member that controllers have replaced exits, and only the
// controllers' readiness shows that etcd has a quorum.
void start_processes(const fs::path& directory, Manifest& manifest, bool is_new,
                     MonotonicTime deadline, std::vector<Process>& started) {
  const auto is_node = [](const Process& process) { return process.role == kNodeRole; };
  send_signal(manifest.processes, SIGCONT);
  spawn_stopped_processes(directory, manifest, std::not_fn(is_node), started);
  if (is_new) wait_for_etcd(manifest.processes, started, deadline);
  spawn_stopped_processes(directory, manifest, is_node, started);
  std::vector<Process> required = started;
  std::erase_if(required, [](const Process& process) { return process.role == kEtcdRole; });
  const std::vector<Process> processes = attach_admin_credentials(directory, manifest.processes);
  if (is_new) accept_new_store(processes, required, deadline);
  wait_for_cluster(processes, required, deadline);
}

// A controller's directory holds the member that it runs as a replacement.
std::vector<fs::path> list_etcd_data(const Process& process) {
  std::vector<fs::path> paths;
  if (process.role == kNodeRole || !fs::exists(process.data_directory)) return paths;
  for (const fs::directory_entry& entry : fs::directory_iterator(process.data_directory)) {
    const std::string name = entry.path().filename();
    if (name == "member" || name.starts_with("etcd-member-")) paths.push_back(entry.path());
  }
  return paths;
}

}  // namespace

Manifest start_cluster(const fs::path& directory,
                       const std::function<void(ClusterSpec&)>& apply_options, Duration timeout) {
  const MonotonicTime deadline = MonotonicClock::now() + timeout;
  const bool is_new_directory = fs::create_directories(directory);
  const DirectoryLock lock(directory);
  const bool is_new = !fs::exists(get_manifest_path(directory));
  Manifest manifest;
  std::vector<Process> started;
  try {
    manifest = is_new ? plan_new_cluster(fs::canonical(directory), apply_options)
                      : load_cluster(directory, apply_options);
    if (is_new) {
      storage::remove_orphaned_evidence();  // Of clusters that were deleted.
      write_configuration(directory, manifest);
      write_manifest(directory, manifest);  // Lets `cluster down` follow a crash of this command.
    }
    start_processes(directory, manifest, is_new, deadline, started);
    return manifest;
  } catch (...) {
    stop_processes(started, 0s);
    if (is_new) {
      for (const fs::path& path : list_created_paths(directory, manifest)) {
        fs::remove_all(path);
      }
      fs::remove(get_manifest_path(directory));
      std::error_code ignored;
      if (is_new_directory) fs::remove(directory, ignored);
    }
    throw;
  }
}

void restart_processes(const fs::path& directory, const std::vector<Process>& processes) {
  const DirectoryLock lock(directory);
  Manifest manifest = read_own_manifest(directory);
  const auto is_selected = [&](const Process& process) {
    return std::ranges::count(processes, process.id, &Process::id) > 0;
  };
  std::vector<Process> started;
  spawn_stopped_processes(directory, manifest, is_selected, started);
}

bool restart_control_plane(const fs::path& directory) {
  const DirectoryLock lock(directory);
  Manifest manifest = read_own_manifest(directory);
  const bool starts_nodes = find_running(filter_by_role(manifest.processes, kNodeRole)).empty();
  // Members without their data would form a second, empty etcd.
  const auto is_selected = [&](const Process& process) {
    if (process.role == kEtcdRole) return !list_etcd_data(process).empty();
    return starts_nodes || process.role == kControllerRole;
  };
  for (const std::string_view role : {kEtcdRole, kControllerRole}) {
    send_signal(filter_by_role(manifest.processes, role), SIGCONT);
  }
  std::vector<Process> started;
  spawn_stopped_processes(directory, manifest, is_selected, started);
  wait_for_admin_ports(started, MonotonicClock::now() + kDefaultStartTimeout);

  std::size_t member_count = 0;
  for (const Process& process : manifest.processes) member_count += list_etcd_data(process).size();
  const MonotonicTime deadline = MonotonicClock::now() + kEtcdRestartTimeout;
  while (!has_etcd_quorum(manifest.processes)) {
    if (member_count < kEtcdQuorumSize || MonotonicClock::now() >= deadline) return false;
    sleep_unless_interrupted(kEtcdProbeInterval);
  }
  return true;
}

void replace_etcd(const fs::path& directory) {
  const DirectoryLock lock(directory);
  Manifest manifest = read_own_manifest(directory);
  const auto is_node = [](const Process& process) { return process.role == kNodeRole; };
  std::vector<Process> control_plane = manifest.processes;
  std::erase_if(control_plane, is_node);
  stop_processes(control_plane, 0s);
  for (const Process& process : control_plane) {
    for (const fs::path& path : list_etcd_data(process)) {
      fs::remove_all(process.get_directory() / "lost-etcd");
      fs::rename(path, process.get_directory() / "lost-etcd");
    }
  }
  configure_new_etcd(fs::canonical(directory), manifest);
  std::vector<Process> started;
  spawn_stopped_processes(directory, manifest, std::not_fn(is_node), started);
  wait_for_admin_ports(started, MonotonicClock::now() + kDefaultStartTimeout);
}

std::vector<std::string> add_nodes(const fs::path& directory, const std::string& cabinet,
                                   int node_count) {
  const DirectoryLock lock(directory);
  Manifest manifest = read_own_manifest(directory);
  // The spec still counts removed processes, so the difference of two plans is the new ones.
  const Manifest old_plan = plan_cluster(fs::canonical(directory), manifest.spec);
  if (cabinet.empty()) {
    manifest.spec.cabinet_sizes.push_back(node_count);
  } else if (std::ranges::count(manifest.processes, cabinet, &Process::cabinet) > 0) {
    manifest.spec.cabinet_sizes.at(std::stoul(cabinet.substr(1)) - 1) += node_count;
  } else {
    throw Error("unknown_cabinet", "the cluster has no cabinet={}", cabinet);
  }
  std::vector<std::string> ids;
  for (const Process& process : plan_cluster(fs::canonical(directory), manifest.spec).processes) {
    if (std::ranges::count(old_plan.processes, process.id, &Process::id) > 0) continue;
    fs::remove_all(process.get_directory());  // Left by an interrupted call, before any start.
    manifest.processes.push_back(process);
    ids.push_back(process.id);
  }
  write_configuration(directory, manifest);
  write_manifest(directory, manifest);
  std::vector<Process> started;
  spawn_stopped_processes(
      directory, manifest,
      [&](const Process& process) { return std::ranges::count(ids, process.id) > 0; }, started);
  wait_for_cluster(attach_admin_credentials(directory, started), started,
                   MonotonicClock::now() + kDefaultStartTimeout);
  return ids;
}

void remove_processes(const fs::path& directory,
                      const std::function<bool(const Process&)>& is_selected) {
  const DirectoryLock lock(directory);
  Manifest manifest = read_own_manifest(directory);
  std::vector<Process> selected = manifest.processes;
  std::erase_if(selected, std::not_fn(is_selected));
  try {
    stop_processes(selected, kGracePeriod);
  } catch (const Error& error) {
    // A process that a hung disk blocks has SIGKILL pending, and runs no further instruction.
    if (error.get_code() != "stop_failed") throw;
  }
  std::erase_if(manifest.processes, is_selected);
  write_manifest(directory, manifest);
}

std::size_t stop_cluster(const fs::path& directory) {
  const DirectoryLock lock(directory);
  std::vector<Process> processes = read_own_manifest(directory).processes;
  const std::vector<Process> etcd_members = filter_by_role(processes, kEtcdRole);
  std::erase_if(processes, [](const Process& process) { return process.role == kEtcdRole; });
  const std::size_t process_count = stop_processes(processes, kGracePeriod);
  // etcd syncs each write, and on SIGTERM its leader waits for a successor that is stopping too.
  return process_count + stop_processes(etcd_members, 0s);
}

}  // namespace vmesh::cluster
