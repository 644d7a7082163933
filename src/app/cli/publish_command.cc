#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <boost/asio/ip/address.hpp>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <memory>

#include "cli/commands.h"
#include "cli/options.h"
#include "client/broadcaster.h"
#include "client/media_input.h"
#include "cluster/interrupt.h"
#include "core/error.h"
#include "core/ingest_protocol.h"

namespace vmesh::cli {
namespace {

struct PublishOptions : ClusterOptions {
  client::BroadcastConfig config;
  std::vector<std::string> node_addresses;
  std::optional<Duration> duration;
  std::string input_path;
  bool loops = false;
  std::string key_path;
  std::string https_ca_path;
  std::optional<bool> uses_tls;
};

std::vector<cluster::Process> list_nodes(const PublishOptions& options) {
  if (options.node_addresses.empty()) return options.create_client().list_shuffled_nodes();
  std::vector<cluster::Process> nodes;
  for (const std::string& text : options.node_addresses) {
    const net::HttpAddress address = net::parse_http_address(text);
    nodes.push_back({.id = text,
                     .cabinet = text,
                     .host = address.host,
                     .ingest_port = address.port,
                     .ingest_tls_port = address.port});
  }
  return nodes;
}

bool uses_tls(const PublishOptions& options, const std::vector<cluster::Process>& nodes) {
  if (options.uses_tls) return *options.uses_tls;
  if (!options.https_ca_path.empty()) return true;
  const auto has_tls = [](const cluster::Process& node) { return node.ingest_tls_port != 0; };
  return options.node_addresses.empty() && std::ranges::any_of(nodes, has_tls);
}

void remove_nodes_without_port(client::BroadcastConfig& config) {
  std::erase_if(config.nodes, [&](const cluster::Process& node) {
    return (config.tls_context ? node.ingest_tls_port : node.ingest_port) == 0;
  });
  if (!config.nodes.empty()) return;
  throw Error("unavailable", "no node accepts native ingest {}",
              config.tls_context ? "over TLS, which needs https_certificate_file" : "without TLS");
}

bool is_loopback(const cluster::Process& node) {
  boost::system::error_code error;
  return boost::asio::ip::make_address(node.get_public_host(), error).is_loopback();
}

// An error never quotes the content of the file.
std::string read_stream_key(const std::string& path) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  constexpr std::streamsize kMaxKeySize = 256;
  std::ifstream file(path);
  std::string key;
  file.width(kMaxKeySize);
  file >> key;
  if (key.starts_with(kByteOrderMark)) key.erase(0, kByteOrderMark.size());
  if (key.empty() || !std::ranges::all_of(key, [](char c) { return c > ' ' && c <= '~'; })) {
    throw Error("bad_option", "cannot read a stream key from --key-file={}", path);
  }
  return key;
}

// /dev/fd is a link to the descriptors of the process that follows it, and the demultiplexer
// inherits none of this one's.
std::string resolve_directory(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path directory = std::filesystem::canonical(path.parent_path(), error);
  return path.is_relative() || error ? path : directory / path.filename();
}

// An unusable input must not displace the channel's current session.
void wait_for_first_frame(client::MediaInput& input) {
  for (input.read_frames(); input.get_frame_count() == 0; input.read_frames()) {
    if (const std::optional<Error>& error = input.get_error()) throw Error(*error);
    cluster::throw_if_interrupted();
    cluster::sleep_unless_interrupted(5ms);
  }
}

void run_publish(const PublishOptions& options) {
  client::BroadcastConfig config = options.config;
  if (config.get_frame_size() == 0 || config.get_frame_size() > ingest::kMaxFramePayloadSize) {
    throw Error("bad_option", "bitrate={} at fps={} gives frames of {} bytes, expected 1 to {}",
                config.bitrate_bps, config.fps, config.get_frame_size(),
                ingest::kMaxFramePayloadSize);
  }
  if (options.duration && options.input_path.empty()) {
    config.frame_count = std::max(1LL, std::llround(to_seconds(*options.duration) * config.fps));
  }
  if (!options.key_path.empty()) config.stream_key = read_stream_key(options.key_path);
  if (config.stream_key.empty()) {
    throw Error("bad_option", "no stream key, expected --key-file, VMESH_STREAM_KEY or --key");
  }
  config.nodes = list_nodes(options);
  if (uses_tls(options, config.nodes)) {
    config.tls_context = create_tls_context(options, options.https_ca_path);
  } else if (!options.uses_tls && !std::ranges::all_of(config.nodes, is_loopback)) {
    fmt::print(stderr, "vmesh: warning: the stream key is sent unencrypted; --tls requires TLS\n");
  }
  remove_nodes_without_port(config);
  config.start_time = MonotonicClock::now();
  config.should_stop = cluster::is_interrupted;
  config.on_event = [&](const std::string& event, const std::string& detail) {
    if (options.prints_json) return print_json({{"event", event}, {"detail", detail}});
    fmt::print("{}: {}\n", event, detail);
  };
  cluster::catch_interrupts();
  client::MediaInput input(
      {options.loops ? "--loop=1" : "--loop=0", "--", resolve_directory(options.input_path)},
      STDIN_FILENO);
  if (!options.input_path.empty()) {
    wait_for_first_frame(input);
    config.input = &input;
    if (options.duration) {
      config.should_stop = [deadline = MonotonicClock::now() + *options.duration] {
        return cluster::is_interrupted() || MonotonicClock::now() >= deadline;
      };
    }
  }
  const client::BroadcastResult result = client::publish_session(config);
  if (!options.prints_json) return;
  print_json({{"event", "summary"},
              {"session_id", result.session_id},
              {"acknowledged_count", result.acknowledged_count},
              {"attempt_count", result.attempt_count}});
}

}  // namespace

void add_publish_command(CLI::App& app) {
  const auto options = std::make_shared<PublishOptions>();
  client::BroadcastConfig& config = options->config;
  CLI::App& command =
      *app.add_subcommand("publish", "Broadcast a video or synthetic frames in real time");
  add_channel_option(command, "channel", config.channel)->required();
  command
      .add_option("--key", config.stream_key,
                  "Stream key; other users can read it in the process list")
      ->envname("VMESH_STREAM_KEY");
  command.add_option("--key-file", options->key_path, "File with the stream key; overrides --key")
      ->check(CLI::ExistingFile);
  // add_flag would treat the optional as a counter, and initialize it to false.
  command.add_flag_function(
      "--tls,!--no-tls", [options](std::int64_t count) { options->uses_tls = count > 0; },
      "Use TLS (default: if the cluster offers it, and not with --node)");
  add_https_ca_option(command, options->https_ca_path);
  command.add_option("--bitrate", config.bitrate_bps, "Bits per second")->capture_default_str();
  command.add_option("--fps", config.fps, "Frames per second")
      ->check(CLI::Range(1U, ingest::kMaxFps))
      ->capture_default_str();
  CLI::Option* frames =
      command.add_option("--frames", config.frame_count, "End after this many frames")
          ->check(CLI::PositiveNumber);
  add_duration_option(command, "--duration", options->duration, "End after this time")
      ->excludes(frames);
  CLI::Option* input = command
                           .add_option("--input", options->input_path,
                                       "H.264 and AAC file, or - for an FLV or MPEG-TS pipe")
                           ->type_name("FILE")
                           ->excludes("--bitrate", "--fps");
  command.add_flag("--loop", options->loops, "Repeat the input file")->needs(input);
  add_addresses_option(*add_cluster_options(command, *options), "--node", options->node_addresses,
                       "Ingest addresses in different cabinets");
  command.callback([options] { run_publish(*options); });
}

}  // namespace vmesh::cli
