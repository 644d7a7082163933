#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <memory>
#include <sstream>

#include "cli/commands.h"
#include "cli/options.h"
#include "control/playback_request.h"
#include "core/error.h"
#include "storage/file.h"

namespace vmesh::cli {
namespace {

using client::Json;

struct KeyOptions : ClusterOptions {
  std::string id;
  std::string public_key_path;
};

struct RevocationOptions : ClusterOptions {
  std::string channel;
  std::vector<std::string> viewer_ids;
  std::string path;
};

void run_create(const KeyOptions& options) {
  const Json request = {{"id", options.id},
                        {"public_key_pem", storage::read_file(options.public_key_path)}};
  const std::string body = request.dump(-1, ' ', false, Json::error_handler_t::replace);
  std::ignore = control::parse_key_request(body);  // A private key must not leave this host.
  const Json key = options.create_client().create_playback_key(body);
  if (options.prints_json) return print_json(key);
  fmt::print("Nodes accept tokens with kid={}.\n", options.id);
}

void run_list(const KeyOptions& options) {
  const Json list = options.create_client().list_playback_keys();
  if (options.prints_json) return print_json(list);
  for (const Json& key : list.at("keys")) fmt::print("{}\n", format_value(key.at("id")));
}

void run_delete(const KeyOptions& options) {
  control::check_key_id(options.id);
  const Json result = options.create_client().delete_playback_key(options.id);
  if (options.prints_json) return print_json(result);
  fmt::print("Deleted playback key {}, with its tokens and their sessions.\n", options.id);
}

void run_revoke(const RevocationOptions& options) {
  std::vector<std::string> ids = options.viewer_ids;
  std::istringstream lines(options.path.empty() ? "" : storage::read_file(options.path));
  for (std::string line; std::getline(lines, line);) {
    if (line.ends_with('\r')) line.pop_back();
    if (!line.empty()) ids.push_back(line);
  }
  if (ids.empty()) throw Error("bad_option", "expected a viewer id, or --from with at least one");
  const client::AdminClient admin = options.create_client();
  Json result;
  for (auto first = ids.begin(); first != ids.end();) {
    const auto last =
        first + std::min<std::ptrdiff_t>(control::kMaxRequestViewerCount, ids.end() - first);
    result = admin.revoke_viewers(options.channel, {std::exchange(first, last), last});
  }
  if (options.prints_json) return print_json(result);
  fmt::print("Channel {} now has {} revoked viewers.\n", options.channel,
             format_value(result.at("revocation_count")));
}

}  // namespace

void add_playback_key_command(CLI::App& app) {
  CLI::App& parent = *app.add_subcommand("playback-key", "Manage the keys that verify tokens");
  parent.require_subcommand(1);
  const auto options = std::make_shared<KeyOptions>();
  const auto add_action = [&](const char* name, const char* description, auto* run_action) {
    CLI::App* command = parent.add_subcommand(name, description);
    if (run_action != run_list) command->add_option("id", options->id, "A token's kid")->required();
    add_cluster_options(*command, *options);
    return command->callback([options, run_action] { run_action(*options); });
  };
  add_action("create", "Add a public key", run_create)
      ->add_option("--public-key", options->public_key_path, "A PEM file: P-256, or RSA")
      ->check(CLI::ExistingFile)
      ->required();
  add_action("list", "List the keys", run_list);
  add_action("delete", "Delete a key, and end the sessions of its tokens", run_delete);
}

void add_viewer_revocation_command(CLI::App& channel_command) {
  const auto options = std::make_shared<RevocationOptions>();
  CLI::App& command =
      *channel_command.add_subcommand("revoke", "Refuse the tokens and sessions of viewers");
  add_channel_option(command, "name", options->channel)->required();
  command.add_option("viewer_id", options->viewer_ids, "The viewer_id of their tokens");
  command.add_option("--from", options->path, "A file with one viewer_id on each line")
      ->check(CLI::ExistingFile);
  add_cluster_options(command, *options);
  command.callback([options] { run_revoke(*options); });
}

}  // namespace vmesh::cli
