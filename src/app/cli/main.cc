#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdio>
#include <exception>

#include "cli/commands.h"

int main(int argc, char** argv) {
  constexpr int kUsageErrorStatus = 2;
  std::signal(SIGPIPE, SIG_IGN);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);

  CLI::App app("A live transcoding and delivery mesh with epoch-fenced failover", "vmesh");
  app.set_version_flag("--version", "vmesh " VMESH_VERSION);
  app.require_subcommand(1);
  vmesh::cli::add_demo_command(app);
  vmesh::cli::add_cluster_command(app);
  vmesh::cli::add_channel_command(app);
  vmesh::cli::add_playback_key_command(app);
  vmesh::cli::add_events_command(app);
  vmesh::cli::add_webhook_command(app);
  vmesh::cli::add_publish_command(app);
  vmesh::cli::add_watch_command(app);
  vmesh::cli::add_recorder_command(app);
  vmesh::cli::add_dashboard_command(app);
  vmesh::cli::add_fault_command(app);
  vmesh::cli::add_credentials_command(app);
  vmesh::cli::add_node_command(app);
  vmesh::cli::add_controller_command(app);

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageErrorStatus;
  } catch (const std::exception& error) {
    fmt::print(stderr, "vmesh: {}\n", error.what());
    return 1;
  }
  return 0;
}
