#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "cli/commands.h"
#include "cli/options.h"
#include "client/viewer.h"
#include "cluster/interrupt.h"
#include "core/error.h"

namespace vmesh::cli {
namespace {

struct WatchOptions : ClusterOptions {
  client::WatchConfig config;
  std::vector<std::string> node_addresses;
  std::optional<Duration> duration;
  bool has_tls_flag = false;
  std::string https_ca_path;

  [[nodiscard]] bool uses_tls() const { return has_tls_flag || !https_ca_path.empty(); }
};

std::vector<net::HttpAddress> list_nodes(const WatchOptions& options) {
  if (!options.node_addresses.empty()) return parse_addresses(options.node_addresses);
  return options.create_client().list_viewer_addresses(
      options.uses_tls() ? &cluster::Process::https_port : &cluster::Process::http_port);
}

void print_segment(const client::VerifiedSegment& verified, bool prints_json) {
  const std::string node = net::format_http_address(verified.address);
  if (prints_json) {
    return print_json({{"event", "segment"},
                       {"rendition", verified.rendition},
                       {"sequence", verified.segment.sequence},
                       {"frame_count", verified.segment.frames.size()},
                       {"size", verified.size},
                       {"node", node}});
  }
  fmt::print("{:8} segment {}: {} frames, {} bytes from {}, verified\n", verified.rendition,
             verified.segment.sequence, verified.segment.frames.size(), verified.size, node);
}

void run_watch(const WatchOptions& options) {
  client::WatchConfig config = options.config;
  config.nodes = list_nodes(options);
  if (options.uses_tls()) config.tls_context = create_tls_context(options, options.https_ca_path);
  const MonotonicTime start_time = MonotonicClock::now();
  config.should_stop = [&] {
    return cluster::is_interrupted() ||
           (options.duration && MonotonicClock::now() - start_time >= *options.duration);
  };
  std::uint64_t verified_count = 0;
  config.on_segment = [&](const client::VerifiedSegment& verified) {
    ++verified_count;
    print_segment(verified, options.prints_json);
  };
  cluster::catch_interrupts();
  client::watch_channel(config);
  if (verified_count == 0) {
    throw Error("no_segments", "channel {} delivered no segment to verify", config.channel);
  }
  if (options.prints_json) {
    return print_json({{"event", "summary"}, {"verified_count", verified_count}});
  }
  fmt::print("{} segments verified, no violation.\n", verified_count);
}

}  // namespace

void add_watch_command(CLI::App& app) {
  const auto options = std::make_shared<WatchOptions>();
  client::WatchConfig& config = options->config;
  CLI::App& command = *app.add_subcommand(
      "watch", "Follow a channel and verify each segment, until Ctrl-C or a violation");
  add_channel_option(command, "channel", config.channel)->required();
  command.add_option("--rendition", config.renditions, "Renditions to follow (default all)")
      ->allow_extra_args(false)
      ->delimiter(',');
  command.add_option("--token", config.token, "The JWT for a signed channel");
  command.add_option("--segments", config.segment_count, "End after this many per rendition")
      ->check(CLI::PositiveNumber);
  add_duration_option(command, "--duration", options->duration, "End after this time");
  command.add_flag("--tls", options->has_tls_flag, "Use HTTPS");
  add_https_ca_option(command, options->https_ca_path);
  add_addresses_option(*add_cluster_options(command, *options), "--node", options->node_addresses,
                       "HTTP or HTTPS addresses in different cabinets");
  command.callback([options] { run_watch(*options); });
}

}  // namespace vmesh::cli
