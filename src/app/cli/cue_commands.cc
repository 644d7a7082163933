#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "cli/commands.h"
#include "cli/options.h"
#include "core/error.h"

namespace vmesh::cli {
namespace {

using client::Json;

struct CueOptions : ClusterOptions {
  std::string channel;
  std::string id;
  double duration_s = 0;
  bool ends_break = false;
  std::string text;
};

// `resource` is the last component of the request's path.
void submit_request(const CueOptions& options, const std::string& resource, Json body) {
  body["id"] = options.id;
  std::string text;
  try {
    text = body.dump();
  } catch (const Json::type_error&) {
    throw Error("bad_option", "the id or the text is not UTF-8");
  }
  const Json result = options.create_client().submit_cue(options.channel, resource, text);
  if (options.prints_json) return print_json(result);
  fmt::print("Channel {} has committed the request for {}.\n", options.channel, body["id"].dump());
}

}  // namespace

void add_cue_commands(CLI::App& channel_command) {
  const auto options = std::make_shared<CueOptions>();
  const auto add_action = [&](const char* name, const char* description) -> CLI::App& {
    CLI::App& command = *channel_command.add_subcommand(name, description);
    add_channel_option(command, "name", options->channel)->required();
    command.add_option("id,--id", options->id, "Repeating an id adds nothing")->required();
    add_cluster_options(command, *options);
    return command;
  };
  CLI::App& cue = add_action("cue", "Begin an ad break at the next keyframe, or end it early");
  CLI::App& action = *cue.add_option_group("Action");
  action.add_option("--duration", options->duration_s, "Of the break, in seconds");
  action.add_flag("--end", options->ends_break, "End the break with this id");
  action.require_option(1);
  cue.callback([options] {
    submit_request(
        *options, "cues",
        options->ends_break ? Json{{"end", true}} : Json{{"duration_s", options->duration_s}});
  });
  CLI::App& metadata = add_action("metadata", "Add timed metadata to the next frame");
  metadata.add_option("--text", options->text, "What players report")->required();
  metadata.callback([options] { submit_request(*options, "metadata", {{"text", options->text}}); });
}

}  // namespace vmesh::cli
