#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "cli/commands.h"
#include "cli/options.h"
#include "cluster/interrupt.h"
#include "dashboard/server.h"

namespace vmesh::cli {
namespace {

struct DashboardOptions : ClusterOptions {
  std::uint16_t port = 0;
};

void run_dashboard(const DashboardOptions& options) {
  client::AdminClient admin = options.create_client();
  std::ignore = admin.get_overview();  // A wrong address or credential fails here, not in the page.
  cluster::catch_interrupts();
  const dashboard::Server server(std::move(admin), options.port);
  if (options.prints_json) {
    print_json({{"url", server.get_url()}});
  } else {
    fmt::print("Dashboard: {}\nPress Ctrl-C to stop.\n", server.get_url());
  }
  while (!cluster::is_interrupted()) cluster::sleep_unless_interrupted(1s);
}

}  // namespace

void add_dashboard_command(CLI::App& app) {
  const auto options = std::make_shared<DashboardOptions>();
  CLI::App& command =
      *app.add_subcommand("dashboard", "Serve a read-only view of the cluster to a local browser");
  command.add_option("--port", options->port, "Port on 127.0.0.1; by default, a free one");
  add_cluster_options(command, *options);
  command.callback([options] { run_dashboard(*options); });
}

}  // namespace vmesh::cli
