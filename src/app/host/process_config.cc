#include "host/process_config.h"

#include <boost/asio/ip/address.hpp>

#include "core/protocol_level.h"

namespace vmesh::node {

std::string read_ip_address(TomlTable& table, std::string_view key,
                            std::optional<std::string> default_value) {
  boost::system::error_code error;
  const auto address =
      boost::asio::ip::make_address(table.get_string(key, std::move(default_value)), error);
  if (error) table.reject_value(key, R"(an IP address such as "10.0.1.5")");
  return address.to_string();
}

ProcessConfig read_process_config(TomlTable& table) {
  ProcessConfig config;
  config.self.set_id(table.get_name("id"));
  config.self.set_cabinet(table.get_name("cabinet"));
  config.self.set_software_version(VMESH_VERSION);
  config.self.set_min_protocol_level(kMinProtocolLevel);
  config.self.set_max_protocol_level(table.get_integer("max_protocol_level", kMaxProtocolLevel,
                                                       kMinProtocolLevel, kMaxProtocolLevel));
  config.bind_host = read_ip_address(table, "host", "127.0.0.1");
  config.self.set_host(read_ip_address(table, "advertise_host", config.bind_host));
  if (boost::asio::ip::make_address(config.self.host()).is_unspecified()) {
    table.reject_value("advertise_host", "the address at which peers reach this process");
  }
  config.self.set_peer_port(table.get_port("peer_port", 7100));
  config.self.set_admin_port(table.get_port("admin_port", 9090));
  config.data_directory = table.get_path("data_directory");
  if (config.data_directory.empty()) table.reject_value("data_directory", "a path");
  config.credentials_directory = table.get_path("credentials_directory");
  if (config.credentials_directory.empty()) {
    table.reject_value("credentials_directory", "a directory from `vmesh credentials issue`");
  }
  config.pid_file = table.get_path("pid_file");
  config.log_file = table.get_path("log_file");
  const std::string log_level = table.get_choice("log_level", {"info", "debug", "warning"});
  if (log_level == "debug") config.log_level = Severity::kDebug;
  if (log_level == "warning") config.log_level = Severity::kWarning;
  config.allow_fault_injection = table.get_boolean("allow_fault_injection", false);
  return config;
}

std::shared_ptr<security::MutualTlsContext> load_credentials(const ProcessConfig& config,
                                                             security::Role role) {
  auto credentials = std::make_shared<security::MutualTlsContext>(config.credentials_directory);
  credentials->check_identity({role, config.self.id()});
  return credentials;
}

}  // namespace vmesh::node
