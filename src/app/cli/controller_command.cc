#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/config_flags.h"
#include "host/controller_server.h"

namespace vmesh::cli {

void add_controller_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("controller", "Run one controller until SIGINT or SIGTERM");
  const auto load_config = add_config_flags(
      command, {{"etcd_command", "Path of etcd, to let this controller replace a lost member"}});
  command.callback([load_config, check_flag = add_check_flag(command)] {
    TomlTable table = load_config();
    const control::ControllerConfig config = control::read_controller_config(table);
    if (check_flag->empty()) return control::ControllerServer(config).run();
    const security::MutualTlsContext etcd_credentials(config.process.credentials_directory,
                                                      security::TrustDomain::kEtcd);
    check_process_config(config.process, security::Role::kController);
  });
}

}  // namespace vmesh::cli
