#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <memory>
#include <thread>

#include "cli/commands.h"
#include "cli/options.h"
#include "core/error.h"

namespace vmesh::cli {
namespace {

using client::Json;

constexpr Duration kPollInterval = 500ms;

struct EventOptions : ClusterOptions {
  std::string cursor;
  bool follows = false;
};

struct WebhookOptions : ClusterOptions {
  std::string argument;  // The URL or the id.
};

// Accepts only what needs no escape in a request's target.
CLI::Validator create_token_validator() {
  const auto check_token = [](const std::string& text) {
    const bool is_valid =
        text.find_first_not_of("0123456789abcdefghijklmnopqrstuvwxyz_") == std::string::npos;
    return is_valid ? "" : "expected only lowercase letters, digits and '_'";
  };
  return {check_token, ""};
}

void print_event(const Json& event) {
  std::string details;
  for (const auto& item : event.at("data").items()) {
    if (item.key() != "channel")
      details += fmt::format(" {}={}", item.key(), format_value(item.value()));
  }
  fmt::print("{} {} {} {}{}\n", format_value(event.at("timestamp")), format_value(event.at("id")),
             format_value(event.at("data").at("channel")), format_value(event.at("type")), details);
}

[[noreturn]] void follow_events(const EventOptions& options) {
  const client::AdminClient admin = options.create_client();
  Json page = admin.get_event_page(options.cursor);
  while (true) {
    for (const Json& event : page.at("events"))
      (options.prints_json ? print_json : print_event)(event);
    if (page.at("events").empty()) std::this_thread::sleep_for(kPollInterval);
    try {
      page = admin.get_event_page(page.at("next_cursor"));
    } catch (const Error& error) {
      if (error.get_code() != "unavailable") throw;
      page["events"] = Json::array();
    }
  }
}

void run_events(const EventOptions& options) {
  if (options.follows) follow_events(options);
  const client::AdminClient admin = options.create_client();
  Json result = {{"events", Json::array()}, {"next_cursor", options.cursor}};
  for (bool has_more = true; has_more;) {
    Json page = admin.get_event_page(result["next_cursor"]);
    has_more = !page.at("events").empty();
    result["next_cursor"] = page.at("next_cursor");
    for (Json& event : page["events"]) {
      options.prints_json ? result["events"].push_back(std::move(event)) : print_event(event);
    }
  }
  if (options.prints_json) return print_json(result);
  fmt::print("To continue: --after {}\n", format_value(result["next_cursor"]));
}

void run_create(const WebhookOptions& options) {
  const Json webhook = options.create_client().create_webhook(options.argument);
  if (options.prints_json) return print_json(webhook);
  fmt::print("Created webhook {}. Its secret is shown only now: {}\n",
             format_value(webhook.at("id")), format_value(webhook.at("secret")));
}

void run_list(const WebhookOptions& options) {
  const Json list = options.create_client().list_webhooks();
  if (options.prints_json) return print_json(list);
  std::vector<std::vector<std::string>> rows{
      {"ID", "STATE", "PENDING", "EXPIRED", "URL", "LAST ERROR"}};
  for (const Json& webhook : list.at("webhooks")) {
    rows.emplace_back();
    for (const char* key :
         {"id", "state", "pending_event_count", "expired_event_count", "url", "last_error"}) {
      rows.back().push_back(format_value(webhook.at(key)));
    }
  }
  print_table(rows);
}

void run_delete(const WebhookOptions& options) {
  const Json result = options.create_client().delete_webhook(options.argument);
  if (options.prints_json) return print_json(result);
  fmt::print("Deleted webhook {}.\n", options.argument);
}

}  // namespace

void add_events_command(CLI::App& app) {
  const auto options = std::make_shared<EventOptions>();
  CLI::App& command = *app.add_subcommand("events", "List the events of all channels");
  command
      .add_option("--after", options->cursor,
                  "A cursor, or `latest` (default: from the oldest event)")
      ->check(create_token_validator());
  command.add_flag("--follow", options->follows, "Print each event on a line until interrupted");
  add_cluster_options(command, *options);
  command.callback([options] { run_events(*options); });
}

void add_webhook_command(CLI::App& app) {
  CLI::App& parent = *app.add_subcommand("webhook", "Manage the URLs that receive events");
  parent.require_subcommand(1);
  const auto options = std::make_shared<WebhookOptions>();
  const auto add_action = [&](const char* name, const char* description, auto* run_action) {
    CLI::App* command = parent.add_subcommand(name, description);
    add_cluster_options(*command, *options);
    return command->callback([options, run_action] { run_action(*options); });
  };
  add_action("create", "Send every later event to a URL", run_create)
      ->add_option("url", options->argument, "An https or http URL")
      ->required();
  add_action("list", "List the webhooks, and the state of their deliveries", run_list);
  add_action("delete", "Delete a webhook", run_delete)
      ->add_option("id", options->argument, "From `vmesh webhook list`")
      ->check(create_token_validator())
      ->required();
}

}  // namespace vmesh::cli
