#include "cluster/layout.h"

#include <fmt/format.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/asio/ip/address_v4.hpp>
#include <cstdlib>
#include <set>
#include <sstream>

#include "core/error.h"
#include "security/cluster_credentials.h"
#include "security/etcd_crl.h"
#include "security/secret.h"

namespace vmesh::cluster {
namespace {

namespace fs = std::filesystem;

constexpr int kEtcdMemberCount = 3;
constexpr int kMaxCabinetCount = 254;
constexpr int kMaxCabinetSize = 250;
constexpr int kControllerOctet = 251;
constexpr int kEtcdOctet = 252;
constexpr int kPeerPort = 7100;
constexpr int kEtcdPeerPort = 2380;
constexpr int kHttpThreadCount = 2;

// cluster.json repeats these, so an option must not change them.
constexpr auto kAssignedKeys = std::to_array<std::string_view>(
    {"id", "cabinet", "zone", "region", "slot", "host", "advertise_host", "data_directory",
     "peer_port", "delivery_port", "http_port", "https_port", "ingest_port", "ingest_tls_port",
     "rtmp_port", "rtmps_port", "srt_port", "admin_port", "etcd_crl_file"});

void validate_spec(const ClusterSpec& spec) {
  const auto cabinet_count = std::ssize(spec.cabinet_sizes);
  if (cabinet_count < kEtcdMemberCount || cabinet_count > kMaxCabinetCount) {
    throw Error("bad_option", "the cluster has {} cabinets, expected {} to {}", cabinet_count,
                kEtcdMemberCount, kMaxCabinetCount);
  }
  for (const int size : spec.cabinet_sizes) {
    if (size < 1 || size > kMaxCabinetSize) {
      throw Error("bad_option", "a cabinet has {} nodes, expected 1 to {}", size, kMaxCabinetSize);
    }
  }
  boost::system::error_code error;
  if (!boost::asio::ip::make_address_v4(spec.subnet + ".1.1", error).is_loopback() || error) {
    throw Error("bad_option", "subnet={}, expected two loopback octets such as 127.77",
                spec.subnet);
  }
}

std::string find_etcd() {
  const char* search_path = std::getenv("PATH");
  std::istringstream directories(fmt::format("/usr/bin:{}", search_path ? search_path : ""));
  for (std::string directory; std::getline(directories, directory, ':');) {
    const fs::path path = fs::path(directory) / "etcd";
    if (path.is_absolute() && ::access(path.c_str(), X_OK) == 0) return path;
  }
  throw Error("etcd_not_found", "no etcd in /usr/bin or PATH; install the package etcd-server");
}

fs::path get_config_path(const Process& process) {
  return process.get_directory() / (process.role + ".toml");
}

// Node n of a cabinet has slot n - 1.
int get_slot(const Process& node) {
  return std::stoi(node.host.substr(node.host.rfind('.') + 1)) - 1;
}

std::string format_url(const Process& process, int port) {
  return fmt::format("https://{}:{}", process.host, port);
}

std::vector<std::string> create_etcd_argv(const Process& member,
                                          const std::vector<Process>& members) {
  std::vector<std::string> peers;
  peers.reserve(members.size());
  for (const Process& peer : members) {
    peers.push_back(peer.id + "=" + format_url(peer, kEtcdPeerPort));
  }
  std::vector<std::string> argv{
      find_etcd(),
      "--data-dir",
      member.data_directory,
      "--name=" + member.id,
      "--listen-client-urls=" + format_url(member, kEtcdClientPort),
      "--advertise-client-urls=" + format_url(member, kEtcdClientPort),
      "--listen-peer-urls=" + format_url(member, kEtcdPeerPort),
      "--initial-advertise-peer-urls=" + format_url(member, kEtcdPeerPort),
      fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
      "--pre-vote",
      "--auto-compaction-retention=1h",
      "--logger=zap",
      "--log-outputs=stderr"};  // etcd would parse a path as a list of URLs.
  std::ranges::copy(security::create_etcd_tls_flags(member.get_credentials_directory()),
                    std::back_inserter(argv));
  return argv;
}

// A value that is not TOML, such as 700ms, is a string.
void apply_option(toml::table& table, const std::string& option) {
  const std::size_t separator = option.find('=');
  if (separator == 0 || separator == std::string::npos) {
    throw Error("bad_option", "option is \"{}\", expected key=value", option);
  }
  const std::string key = option.substr(0, separator);
  const std::string value = option.substr(separator + 1);
  if (std::find(kAssignedKeys.begin(), kAssignedKeys.end(), key) != kAssignedKeys.end()) {
    throw Error("bad_option", "cannot set key={}: the launcher assigns it", key);
  }
  try {
    const toml::table parsed = toml::parse("value = " + value);
    table.insert_or_assign(key, *parsed.get("value"));
  } catch (const toml::parse_error&) {
    table.insert_or_assign(key, value);
  }
}

Process create_process(const fs::path& directory, const ClusterSpec& spec, std::string_view role,
                       int cabinet, std::string_view name, int octet) {
  const std::string id = fmt::format("c{}-{}", cabinet, name);
  return {.id = id,
          .role = std::string(role),
          .cabinet = fmt::format("c{}", cabinet),
          .host = fmt::format("{}.{}.{}", spec.subnet, cabinet, octet),
          .data_directory = directory / id / "data"};
}

// Returns "z2" for the prefix 'z' and a cabinet whose number is 2, or "" if it has none.
std::string format_group_name(char prefix, const std::vector<int>& numbers, int cabinet) {
  return cabinet > std::ssize(numbers) ? "" : fmt::format("{}{}", prefix, numbers[cabinet - 1]);
}

// The first cabinet of each zone, and then the first others.
std::set<int> select_etcd_cabinets(const ClusterSpec& spec) {
  std::set<int> cabinets;
  std::set<int> zones;
  for (int index = 0; index < std::ssize(spec.zones); ++index) {
    if (cabinets.size() < kEtcdMemberCount && zones.insert(spec.zones[index]).second) {
      cabinets.insert(index + 1);
    }
  }
  for (int cabinet = 1; cabinets.size() < kEtcdMemberCount; ++cabinet) cabinets.insert(cabinet);
  return cabinets;
}

void write_config_file(const Process& process, const toml::table& table) {
  std::ostringstream text;
  text << table << '\n';
  security::replace_file(get_config_path(process), text.str(), {.is_synced = false});
}

void write_process_config(const Process& process, toml::table table,
                          const std::vector<std::string>& options) {
  table.insert("id", process.id);
  table.insert("cabinet", process.cabinet);
  if (!process.zone.empty()) table.insert("zone", process.zone);
  if (!process.region.empty()) table.insert("region", process.region);
  table.insert("host", process.host);
  table.insert("data_directory", process.data_directory.string());
  table.insert("credentials_directory", process.get_credentials_directory().string());
  table.insert("pid_file", (process.get_directory() / "pid").string());
  table.insert("log_file", (process.get_directory() / "log.jsonl").string());
  table.insert("allow_fault_injection", true);
  for (const std::string& option : options) apply_option(table, option);
  write_config_file(process, table);
}

void create_authorities(const fs::path& directory) {
  const fs::path authority_directory = get_authority_directory(directory);
  security::create_cluster_authority(authority_directory);
  security::issue_cluster_credentials(authority_directory, {{security::Role::kAdmin, "admin"}},
                                      get_admin_credentials_directory(directory));
  security::write_credentials(get_https_authority_paths(directory),
                              security::create_authority("vmesh local cluster HTTPS"));
}

security::CredentialRequest create_credential_request(const Process& process) {
  const auto role = security::parse_role(process.role).value_or(security::Role::kNode);
  return {{role, process.id}, {process.host}};
}

void write_cluster_credentials(const fs::path& directory, const Process& process) {
  security::issue_cluster_credentials(get_authority_directory(directory),
                                      create_credential_request(process),
                                      process.get_credentials_directory());
}

toml::table create_controller_table(const Manifest& manifest) {
  toml::array etcd_endpoints;
  // A controller that replaces a lost member runs it at its own address.
  for (const std::string_view role : {kEtcdRole, kControllerRole}) {
    for (const Process& process : filter_by_role(manifest.processes, role)) {
      etcd_endpoints.push_back(format_url(process, kEtcdClientPort));
    }
  }
  return toml::table{{"etcd_endpoints", etcd_endpoints}, {"etcd_command", find_etcd()}};
}

toml::array list_controllers(const Manifest& manifest) {
  toml::array controllers;
  for (const Process& process : filter_by_role(manifest.processes, kControllerRole)) {
    controllers.push_back(
        toml::table{{"id", process.id}, {"host", process.host}, {"peer_port", kPeerPort}});
  }
  return controllers;
}

void write_node_files(const Process& node, const security::Credentials& https_authority,
                      const toml::array& controllers, const std::vector<std::string>& options) {
  const security::CredentialPaths https_paths{node.get_directory() / "https.pem",
                                              node.get_directory() / "https.key"};
  security::write_credentials(https_paths,
                              security::issue_certificate(https_authority, {node.id, {node.host}}));
  write_process_config(
      node,
      toml::table{{"slot", get_slot(node)},
                  {"http_threads", kHttpThreadCount},
                  {"https_certificate_file", https_paths.certificate_file.string()},
                  {"https_private_key_file", https_paths.private_key_file.string()},
                  {"controllers", controllers}},
      options);
}

// A cabinet's controller writes this file for the cabinet's etcd member. It is outside the
// controller's data directory, because etcd refuses every connection while it is missing.
fs::path get_crl_path(const Process& process) {
  return process.get_directory().parent_path() /
         fmt::format("{}-{}", process.cabinet, kControllerRole) / "etcd.crl";
}

// Returns false if the controller already has the setting.
bool add_crl_setting(const Process& controller) {
  toml::table table;
  try {
    table = toml::parse_file(get_config_path(controller).string());
  } catch (const toml::parse_error&) {
    return false;  // The controller reports the error.
  }
  if (!table.insert("etcd_crl_file", get_crl_path(controller).string()).second) return false;
  write_config_file(controller, table);
  return true;
}

// Returns false if the member already has the flags.
bool add_crl_flags(Process& member) {
  const fs::path path = get_crl_path(member);
  fs::create_directories(path.parent_path());
  security::ensure_etcd_crl(path);
  const std::vector<std::string> flags = security::create_etcd_crl_flags(path);
  if (std::ranges::count(member.argv, flags.front()) > 0) return false;
  std::ranges::copy(flags, std::back_inserter(member.argv));
  return true;
}

}  // namespace

std::string get_executable_path() { return fs::read_symlink("/proc/self/exe"); }

Manifest plan_cluster(const fs::path& directory, const ClusterSpec& spec) {
  validate_spec(spec);
  Manifest manifest{.spec = spec};
  const auto add_process = [&](std::string_view role, int cabinet, std::string_view name,
                               int octet) {
    manifest.processes.push_back(create_process(directory, spec, role, cabinet, name, octet));
  };
  const int cabinet_count = static_cast<int>(spec.cabinet_sizes.size());
  for (const int cabinet : select_etcd_cabinets(spec)) {
    add_process(kEtcdRole, cabinet, kEtcdRole, kEtcdOctet);
  }
  const std::vector<Process> etcd_members = manifest.processes;
  for (int cabinet = 1; cabinet <= cabinet_count; ++cabinet) {
    add_process(kControllerRole, cabinet, kControllerRole, kControllerOctet);
  }
  for (int cabinet = 1; cabinet <= cabinet_count; ++cabinet) {
    for (int number = 1; number <= spec.cabinet_sizes[cabinet - 1]; ++number) {
      add_process(kNodeRole, cabinet, fmt::format("n{}", number), number);
      manifest.processes.back().zone = format_group_name('z', spec.zones, cabinet);
      manifest.processes.back().region = format_group_name('r', spec.regions, cabinet);
    }
  }
  const std::string executable = get_executable_path();
  for (Process& process : manifest.processes) {
    if (process.role == kEtcdRole) {
      process.argv = create_etcd_argv(process, etcd_members);
    } else {
      process.argv = {executable, process.role, "--config", get_config_path(process)};
    }
  }
  return manifest;
}

void write_configuration(const fs::path& directory, const Manifest& manifest) {
  if (!fs::exists(get_manifest_path(directory))) create_authorities(directory);
  const security::Credentials https_authority =
      security::read_credentials(get_https_authority_paths(directory));
  const toml::table controller_table = create_controller_table(manifest);
  const toml::array controllers = list_controllers(manifest);
  for (const Process& process : manifest.processes) {
    if (!fs::create_directories(process.get_directory())) continue;
    write_cluster_credentials(directory, process);
    if (process.role == kControllerRole) {
      write_process_config(process, controller_table, manifest.spec.controller_options);
    } else if (process.role == kNodeRole) {
      write_node_files(process, https_authority, controllers, manifest.spec.node_options);
    }
  }
}

void configure_etcd_revocations(const fs::path& directory, Process& process) {
  if (process.role == kNodeRole) return;
  if (process.role == kEtcdRole ? add_crl_flags(process) : add_crl_setting(process)) {
    // A certificate of release 0.3.0 has a random serial number, which no list covers.
    security::renew_etcd_credentials(get_authority_directory(directory),
                                     create_credential_request(process),
                                     process.get_credentials_directory());
  }
}

void configure_new_etcd(const fs::path& directory, Manifest& manifest) {
  std::vector<Process> members = filter_by_role(manifest.processes, kEtcdRole);
  const std::vector<Process> controllers = filter_by_role(manifest.processes, kControllerRole);
  for (const Process& controller : controllers) {
    if (members.size() >= kEtcdMemberCount ||
        std::ranges::count(members, controller.cabinet, &Process::cabinet) > 0) {
      continue;
    }
    members.push_back(create_process(directory, manifest.spec, kEtcdRole,
                                     std::stoi(controller.cabinet.substr(1)), kEtcdRole,
                                     kEtcdOctet));
    manifest.processes.push_back(members.back());
  }
  const std::string token = security::generate_secret();
  for (Process& process : manifest.processes) {
    if (process.role != kEtcdRole) continue;
    process.argv = create_etcd_argv(process, members);
    process.argv.push_back("--initial-cluster-token=" + token);
  }
  write_configuration(directory, manifest);
  const toml::table controller_table = create_controller_table(manifest);
  for (const Process& controller : controllers) {
    toml::table table = toml::parse_file(get_config_path(controller).string());
    table.insert_or_assign("etcd_endpoints", controller_table["etcd_endpoints"]);
    write_config_file(controller, table);
  }
}

}  // namespace vmesh::cluster
