#include <CLI/CLI.hpp>
#include <memory>

#include "cli/commands.h"
#include "cli/options.h"
#include "core/channel.h"
#include "recorder/recorder_host.h"

namespace vmesh::cli {
namespace {

struct RecorderOptions : ClusterOptions {
  recorder::RecorderConfig config;
  std::string metrics_address;
};

void start_recorder(const RecorderOptions& options) {
  recorder::RecorderConfig config = options.config;
  if (!config.channel_prefix.empty()) check_name("channel-prefix", config.channel_prefix);
  if (config.https_ca_file.empty() && !options.directory.empty()) {
    config.https_ca_file = cluster::get_https_authority_paths(options.directory).certificate_file;
  }
  if (!options.metrics_address.empty()) {
    config.metrics_address = net::parse_http_address(options.metrics_address);
  }
  recorder::run_recorder(config, options.create_client());
}

}  // namespace

void add_recorder_command(CLI::App& app) {
  const auto options = std::make_shared<RecorderOptions>();
  recorder::RecorderConfig& config = options->config;
  CLI::App& command = *app.add_subcommand(
      "recorder", "Copy the broadcasts of channels with --record true to storage, until Ctrl-C");
  command
      .add_option("--destination", config.destination, "s3://BUCKET/PREFIX or file:///DIRECTORY")
      ->required();
  command.add_option("--s3-endpoint", config.s3_endpoint,
                     "URL of the S3 server (default: $AWS_ENDPOINT_URL, or AWS)");
  command.add_option("--channel-prefix", config.channel_prefix,
                     "Record only the channels whose names start with this");
  command
      .add_option("--https-ca-file", config.https_ca_file,
                  "Authority of the nodes' public certificates (default: that of --dir, or the "
                  "system's)")
      ->check(CLI::ExistingFile);
  command.add_option("--metrics-address", options->metrics_address, "Serve /metrics there")
      ->type_name("IP:PORT");
  add_cluster_options(command, *options);
  command.remove_option(command.get_option("--json"));
  command.get_option("--credentials")
      ->description(
          "Directory from `vmesh credentials issue recorder` (default: the administrator's in "
          "--dir, or $VMESH_CREDENTIALS with --address)");
  command.callback([options] { start_recorder(*options); });
}

}  // namespace vmesh::cli
