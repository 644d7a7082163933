#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/config_flags.h"
#include "host/data_directory.h"
#include "host/node_host.h"
#include "http/viewer_server.h"

namespace vmesh::cli {

void add_node_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("node", "Run one node until SIGINT or SIGTERM, or manage nodes");
  const auto load_config =
      add_config_flags(command, {{"slot", "Position of the node in its cabinet"},
                                 {"delivery_port", "UDP port for relayed segments"},
                                 {"http_port", "Port for viewers"},
                                 {"ingest_port", "Port for broadcasters"},
                                 {"rtmp_port", "Port for RTMP broadcasters"},
                                 {"srt_port", "Port for SRT broadcasters"},
                                 {"public_host", "DNS name in URLs for viewers and broadcasters"},
                                 {"cores", "CPU budget of the encoders"},
                                 {"uplink_mbps", "Bandwidth budget in Mbit/s"}});
  add_lifecycle_commands(command);
  command.callback([&command, load_config, check_flag = add_check_flag(command)] {
    if (!command.get_subcommands().empty()) return;
    const node::NodeConfig config = node::read_node_config(load_config());
    if (check_flag->empty()) return node::NodeHost(config).run();
    if (!config.https_paths.certificate_file.empty()) {
      http::TlsContext::check_files(config.https_paths);
    }
    http::check_congestion_control(config.congestion_control);
    node::check_data_directory(config.process, config.settings.controllers);
    check_process_config(config.process, security::Role::kNode);
  });
}

}  // namespace vmesh::cli
