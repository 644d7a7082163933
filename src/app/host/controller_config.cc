#include "host/controller_config.h"

#include <unistd.h>

#include "etcd/etcd_client.h"

namespace vmesh::control {
namespace {

constexpr std::int64_t kMaxEtcdMemberCount = 7;
constexpr Duration kMinNodeTimeout = 3s;
constexpr Duration kMinEtcdMemberTimeout = 10s;

EtcdConfig read_etcd_config(TomlTable& table) {
  constexpr std::string_view kExpectedEndpoints = "one or more URLs such as \"https://HOST:2379\"";
  EtcdConfig config;
  for (const std::string& endpoint : table.get_strings("etcd_endpoints")) {
    const std::optional<net::HttpAddress> address = parse_etcd_url(endpoint);
    if (!address) table.reject_value("etcd_endpoints", kExpectedEndpoints);
    config.endpoints.push_back(*address);
  }
  if (config.endpoints.empty()) table.reject_value("etcd_endpoints", kExpectedEndpoints);
  config.command = table.get_path("etcd_command");
  if (!config.command.empty() && ::access(config.command.c_str(), X_OK) != 0) {
    table.reject_value("etcd_command", "the path of an executable file");
  }
  config.client_port = table.get_port("etcd_client_port", config.client_port);
  config.peer_port = table.get_port("etcd_peer_port", config.peer_port);
  config.member_count = static_cast<std::size_t>(table.get_integer(
      "etcd_member_count", static_cast<std::int64_t>(config.member_count), 3, kMaxEtcdMemberCount));
  config.member_timeout = table.get_duration("etcd_member_timeout", config.member_timeout);
  if (config.member_timeout < kMinEtcdMemberTimeout) {
    table.reject_value("etcd_member_timeout", "a duration of at least 10s");
  }
  return config;
}

}  // namespace

ControllerConfig read_controller_config(TomlTable& table) {
  ControllerConfig config{.process = node::read_process_config(table)};
  ControllerSettings& settings = config.settings;
  settings.self = config.process.self;
  settings.node_timeout = table.get_duration("node_timeout", settings.node_timeout);
  if (settings.node_timeout < kMinNodeTimeout) {
    table.reject_value("node_timeout", "a duration of at least 3s");
  }
  settings.replica_timeout = table.get_duration("replica_timeout", settings.replica_timeout);
  settings.merge_timeout = table.get_duration("merge_timeout", settings.merge_timeout);
  settings.archive_retention = table.get_duration("archive_retention", settings.archive_retention);
  settings.rebalance_delay = table.get_duration("rebalance_delay", settings.rebalance_delay);
  config.allows_private_webhooks = table.get_boolean("allow_private_webhooks", false);
  config.etcd = read_etcd_config(table);
  config.etcd.crl_file = table.get_path("etcd_crl_file");
  if (config.etcd.crl_file.empty())
    config.etcd.crl_file = config.process.data_directory / "etcd.crl";
  table.reject_unknown_keys();
  return config;
}

}  // namespace vmesh::control
