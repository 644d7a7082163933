#include <fmt/chrono.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <memory>
#include <optional>

#include "cli/commands.h"
#include "cli/options.h"
#include "client/ladder.h"
#include "control/setting_names.h"
#include "core/error.h"
#include "core/host.h"
#include "dashboard/model.h"

namespace vmesh::cli {
namespace {

using client::Json;

struct ChannelOptions : ClusterOptions {
  std::string name;
  std::optional<std::string> ladder;
  std::string codec = "synthetic";
  bool divergent = false;
  bool low_latency = false;
  std::string idempotency_key;
  std::optional<Duration> retention;
  Json settings = Json::object();  // Those that the command line names.
  std::string etag;
  std::string prefix;
  std::string state;
  std::string cursor;
  std::optional<std::size_t> limit;
};

void print_urls(const ChannelOptions& options, const Json& credentials) {
  const std::string key = credentials.at("stream_key");
  const client::AdminClient admin = options.create_client();
  // A backend's users connect to a name that its operator has set up.
  const cluster::Process node =
      admin.is_backend() ? cluster::Process{.host = "HOST"} : admin.select_serving_node();
  const std::string host = format_url_host(node.get_public_host());
  const auto print_rtmp_urls = [&](const char* label, const char* scheme, std::uint16_t port) {
    fmt::print(
        "  {0:5} {1}://{2}:{3}/live/{4}?key={5}\n"
        "  OBS   server {1}://{2}:{3}/live, stream key {4}?key={5}\n",
        label, scheme, host, port, options.name, key);
  };
  // A URL parser would end the query at the "#", and a shell would expand the "!".
  const std::string stream_id =
      format_value(credentials.at("srt_stream_id")).replace(0, 2, "%23%21");
  fmt::print(
      "Any node accepts these URLs. Encrypted:\n  SRT   srt://{}:{}?passphrase={}&streamid={}\n",
      host, node.srt_port, format_value(credentials.at("srt_passphrase")), stream_id);
  if (node.rtmps_port != 0) print_rtmp_urls("RTMPS", "rtmps", node.rtmps_port);
  if (node.rtmp_port != 0) {
    fmt::print("With the key unencrypted, for a trusted network:\n");
    print_rtmp_urls("RTMP", "rtmp", node.rtmp_port);
  }
  fmt::print("For viewers:\n  HLS   http://{}:{}/live/{}/index.m3u8\n", host, node.http_port,
             options.name);
}

void run_create(const ChannelOptions& options) {
  const Json ladder = options.ladder ? client::parse_ladder(*options.ladder) : Json();
  const Json retention_s = options.retention ? Json(to_seconds(*options.retention)) : Json();
  Json request = {{"channel", options.name},
                  {"ladder", ladder},
                  {"codec", options.codec},
                  {"retention_s", retention_s},
                  {"low_latency", options.low_latency},
                  {"divergent", options.divergent}};
  request.update(options.settings);
  const Json result = options.create_client().create_channel(request, options.idempotency_key);
  if (options.prints_json) return print_json(result);
  fmt::print("Created channel {}. Its stream key is shown only once: {}\n", options.name,
             format_value(result.at("stream_key")));
  if (options.codec == "h264") return print_urls(options, result);
  fmt::print(
      "It takes the synthetic frames of `vmesh publish`. For real video, use --codec h264.\n");
}

void print_settings(const Json& channel) {
  for (const char* key : {"priority", "transcoding", "transcode_min_viewers", "playback",
                          "suspended", "low_latency"}) {
    fmt::print("{} {}  ", key, format_value(channel.at(key)));
  }
  fmt::print("etag {}\n", format_value(channel.at("etag")));
  if (!channel.at("pending").empty())
    fmt::print("from the next broadcast: {}\n", format_value(channel["pending"]));
}

void print_input(const Json& input) {
  if (input.is_null()) return;
  fmt::print("input");
  for (const char* key :
       {"bitrate_bps", "fps", "width", "height", "gop_s", "lag_s", "started_at"}) {
    if (!input.at(key).is_null()) fmt::print("  {} {}", key, format_value(input[key]));
  }
  fmt::print("\n");
}

void run_update(const ChannelOptions& options) {
  Json request = options.settings;
  if (options.ladder) request["ladder"] = client::parse_ladder(*options.ladder);
  if (request.empty())
    throw Error("bad_option", "no setting is given; see `vmesh channel update --help`");
  const Json result = options.create_client().update_channel(options.name, request, options.etag);
  if (options.prints_json) return print_json(result);
  fmt::print("Updated channel {}.\n", options.name);
  print_settings(result);
}

void print_owners(const Json& channel) {
  const auto get_field = [](const Json& object, const char* key) {
    return format_value(object.value(key, Json()));
  };
  fmt::print("channel {}  {}  viewers {}  ingest {}  replicas {}\n", get_field(channel, "channel"),
             get_field(channel, "state"), get_field(channel, "viewer_count"),
             get_field(channel, "ingest"), get_field(channel, "replicas"));
  std::vector<std::vector<std::string>> rows = {{"RENDITION", "STATE", "VIEWERS", "PRIMARY",
                                                 "STANDBYS", "EPOCH", "NEXT_SEQUENCE",
                                                 "EPOCH_CAUSE"}};
  for (const auto& [name, rendition] : channel.at("renditions").items()) {
    rows.push_back({rendition.value("name", name)});
    for (const char* key : {"state", "viewer_count", "primary", "standbys", "epoch",
                            "next_sequence", "epoch_cause"}) {
      rows.back().push_back(get_field(rendition, key));
    }
  }
  print_table(rows);
  for (const auto& [name, rendition] : channel.at("renditions").items()) {
    for (const char* key : {"unlisted_reason", "last_error"}) {
      if (rendition.contains(key)) fmt::print("{} {}: {}\n", name, key, get_field(rendition, key));
    }
  }
}

std::string format_time(const Json& unix_time_ms) {
  return fmt::format("{:%F %T}", fmt::gmtime(unix_time_ms.get<std::time_t>() / 1000));
}

std::string format_end(const Json& end) {
  if (end.is_null()) return "-";
  const std::string cause = end.contains("refusal_code")
                                ? fmt::format("refused ({})", format_value(end["refusal_code"]))
                                : format_value(end.at("cause"));
  return fmt::format("{} at {} UTC", cause, format_time(end.at("unix_time_ms")));
}

void print_publishers(const Json& channel) {
  if (const Json waiting = channel.value("waiting_ingest", Json());
      !waiting.empty() || channel.value("ingest_role", Json()) == "backup") {
    fmt::print("on air: {} publisher at {}  waiting: {}\n", format_value(channel.at("ingest_role")),
               format_value(channel.at("ingest")), format_value(waiting));
  }
  if (!channel.at("last_end").is_null())
    fmt::print("last broadcast: {}\n", format_end(channel["last_end"]));
  if (const Json refusal = channel.value("last_refusal", Json()); !refusal.is_null()) {
    fmt::print("last refusal, at {} UTC by {}: {}: {}\n", format_time(refusal.at("unix_time_ms")),
               format_value(refusal.at("node")), format_value(refusal.at("code")),
               format_value(refusal.at("message")));
  }
}

void print_epoch_changes(const Json& changes) {
  std::vector<std::vector<std::string>> rows = {
      {"TIME (UTC)", "LOG", "EPOCH", "FROM", "TO", "SEQUENCE", "CAUSE", "DURATION_MS"}};
  for (const Json& change : changes) {
    const Json& rendition = change.at("rendition");
    rows.push_back({format_time(change.at("unix_time_ms")),
                    rendition.is_null() ? "(frames)" : format_value(rendition)});
    for (const char* key :
         {"epoch", "previous_holder", "holder", "sequence", "cause", "duration_ms"}) {
      rows.back().push_back(format_value(change.at(key)));
    }
  }
  fmt::print("\n");
  print_table(rows);
}

void run_show(const ChannelOptions& options) {
  const Json channel = options.create_client().get_channel(options.name);
  if (options.prints_json) return print_json(channel);
  print_owners(channel);
  print_settings(channel);
  print_input(channel.at("input"));
  print_publishers(channel);
  for (const Json& problem : channel.at("problems")) {
    fmt::print("{} ({}): {}\n", format_value(problem.at("impact")),
               format_value(problem.at("code")), format_value(problem.at("message")));
  }
  if (channel.at("controller_answers") != true) {
    fmt::print("no controller answers: the channel continues, but is not repaired\n");
  }
  print_epoch_changes(channel.at("epoch_changes"));
}

// Adds what the controllers' reports say to each channel of GET /v1/channels.
Json list_channels(const ChannelOptions& options) {
  const client::AdminClient admin = options.create_client();
  std::string query = "prefix=" + options.prefix;
  if (!options.state.empty()) query += "&state=" + options.state;
  if (options.limit) query += fmt::format("&limit={}&cursor={}", *options.limit, options.cursor);
  Json list = options.limit ? admin.get_channel_page(query) : admin.list_channels('&' + query);
  if (admin.is_backend()) return list;
  dashboard::Model model;
  model.set_channels(list);
  for (const Json& body : admin.list_primaries(admin.get_overview(), query))
    model.add_primaries(body, {}, 0);
  const Json states = model.create_snapshot({}).at("channels");  // Also in order of name.
  for (std::size_t index = 0; index < states.size(); ++index) {
    for (const char* key : {"state", "viewer_count", "last_end"})
      list["channels"][index][key] = states[index].at(key);
  }
  return list;
}

void run_list(const ChannelOptions& options) {
  const Json result = list_channels(options);
  if (options.prints_json) return print_json(result);
  std::vector<std::vector<std::string>> rows = {
      {"CHANNEL", "STATE", "VIEWERS", "REPLICAS", "LAST BROADCAST"}};
  for (const Json& channel : result.at("channels")) {
    rows.emplace_back();
    for (const char* key : {"channel", "state", "viewer_count", "replicas"})
      rows.back().push_back(format_value(channel.value(key, Json())));
    rows.back().push_back(format_end(channel.value("last_end", Json())));
  }
  print_table(rows);
  if (const Json cursor = result.value("next_cursor", Json()); !cursor.is_null())
    fmt::print("More follow: --cursor {}\n", format_value(cursor));
}

void run_delete(const ChannelOptions& options) {
  options.create_client().delete_channel(options.name);
  if (options.prints_json) return print_json({{"channel", options.name}, {"deleted", true}});
  fmt::print("Deleted channel {}.\n", options.name);
}

void run_end(const ChannelOptions& options) {
  options.create_client().end_broadcast(options.name);
  if (options.prints_json) return print_json({{"channel", options.name}, {"ended", true}});
  fmt::print("Ended the broadcast of channel {}. The next one gets new playlists.\n", options.name);
}

void run_rotate_key(const ChannelOptions& options) {
  const Json result =
      options.create_client().rotate_stream_key(options.name, options.idempotency_key);
  if (options.prints_json) return print_json(result);
  fmt::print("The new stream key of channel {} is shown only once: {}\n", options.name,
             format_value(result.at("stream_key")));
  if (result.contains("srt_stream_id")) print_urls(options, result);
}

void run_recover(const ChannelOptions& options) {
  options.create_client().recover_channel(options.name);
  if (options.prints_json) return print_json({{"channel", options.name}, {"recovered", true}});
  fmt::print("Channel {} continues with new playlists and the same stream key.\n", options.name);
}

void add_boolean_option(CLI::App& command, const char* name, Json& settings, const char* key,
                        const char* description) {
  command
      .add_option_function<bool>(
          name, [&settings, key](bool value) { settings[key] = value; }, description)
      ->expected(0, 1)
      ->default_str("true")  // The value of an option without one. The help must not show it.
      ->option_text("[true|false]");
}

void add_list_options(CLI::App& command, ChannelOptions& options) {
  add_channel_option(command, "--prefix", options.prefix)
      ->description("Only names that start with this");
  command.add_option("--state", options.state, "Only channels in this state")
      ->check(CLI::IsMember({"live", "off_air", "suspended"}));
  CLI::Option* limit = command.add_option("--limit", options.limit, "Only one page of this size")
                           ->check(CLI::PositiveNumber);
  add_channel_option(command, "--cursor", options.cursor)
      ->description("The next_cursor of the previous page")
      ->needs(limit);
}

void add_setting_options(CLI::App& command, Json& settings) {
  add_boolean_option(command, "--suspended", settings, "suspended",
                     "Refuse publishers and viewers");
  add_boolean_option(command, "--record", settings, "record",
                     "Let `vmesh recorder` copy its broadcasts");
  const auto add_choice = [&](const char* key, const auto& names, const char* description) {
    command
        .add_option_function<std::string>(
            fmt::format("--{}", key),
            [&settings, key](const std::string& value) { settings[key] = value; }, description)
        ->check(CLI::IsMember(std::vector<std::string>(names.begin(), names.end())));
  };
  add_choice("priority", control::kPriorityNames, "A lower one is shed first (default: normal)");
  add_choice("transcoding", control::kTranscodingNames,
             "on_demand transcodes only while the channel has viewers (default: always)");
  add_choice("playback", control::kPlaybackNames, "signed needs a token to join (default: public)");
  command.add_option_function<std::int64_t>(
      "--transcode-min-viewers",
      [&settings](std::int64_t count) { settings["transcode_min_viewers"] = count; },
      "The audience from which on_demand transcodes (default: 1)");
}

}  // namespace

void add_channel_command(CLI::App& app) {
  CLI::App& parent = *app.add_subcommand("channel", "Create, inspect, change or delete channels");
  parent.require_subcommand(1);
  const auto options = std::make_shared<ChannelOptions>();
  const auto add_action = [&](const char* name, const char* description, auto* run_action) {
    CLI::App* command = parent.add_subcommand(name, description);
    if (run_action != run_list) add_channel_option(*command, "name", options->name)->required();
    add_cluster_options(*command, *options);
    return command->callback([options, run_action] { run_action(*options); });
  };
  CLI::App* create = add_action("create", "Create a channel, and print its stream key", run_create);
  create
      ->add_option("--ladder", options->ladder,
                   "Renditions besides source (default: 720p, 480p and 360p)")
      ->type_name("NAME:BITRATE_BPS[:CPU_US_PER_FRAME],...");
  create->add_option("--codec", options->codec, "h264 for real video, as from OBS or ffmpeg")
      ->check(CLI::IsMember({"synthetic", "h264"}))
      ->capture_default_str();
  add_duration_option(*create, "--retention", options->retention,
                      "How long a segment stays after it leaves the playlist (default: the "
                      "median of the nodes' `retention`, normally 600s)");
  create->add_flag("--low-latency", options->low_latency,
                   "Also list each segment's parts as they are saved (low-latency HLS)");
  create->add_flag("--divergent", options->divergent,
                   "Make each owner of a rendition produce different valid bytes");
  add_setting_options(*create, options->settings);
  add_action("show", "Print a channel's owners and live edge; --address may name a node", run_show);
  add_list_options(*add_action("list", "List the channels", run_list), *options);
  CLI::App* update =
      add_action("update", "Change settings, and keep the key and the segments", run_update);
  add_setting_options(*update, options->settings);
  update
      ->add_option("--ladder", options->ladder,
                   "Renditions besides source, from the next broadcast")
      ->type_name("NAME:BITRATE_BPS[:CPU_US_PER_FRAME],...");
  add_boolean_option(*update, "--low-latency", options->settings, "low_latency",
                     "Low-latency HLS, from the next broadcast");
  update->add_option("--if-match", options->etag, "Fail unless the channel still has this etag");
  add_action("end", "End the broadcast: disconnect its publishers, and end its playlists", run_end);
  add_action("delete", "Delete a channel and its segments", run_delete);
  CLI::App* rotate = add_action(
      "rotate-key", "Replace the stream key, and disconnect the current publisher", run_rotate_key);
  for (CLI::App* command : {create, rotate}) {
    command->add_option(
        "--idempotency-key", options->idempotency_key,
        "16 to 128 random characters. Repeating the command with them prints the same key");
  }
  add_action("recover", "Continue a channel that has no quorum, on the disks that remain",
             run_recover);
  add_cue_commands(parent);
  add_viewer_revocation_command(parent);
}

}  // namespace vmesh::cli
