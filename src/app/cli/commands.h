#pragma once

// Each function adds one subcommand of `vmesh` to `app`. A subcommand's callback reports a failure
// by throwing vmesh::Error, which main prints to stderr before it exits with status 1.

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}  // namespace CLI

namespace vmesh::cli {

void add_node_command(CLI::App& app);
void add_lifecycle_commands(CLI::App& node_command);  // Adds drain, undrain and remove.
void add_controller_command(CLI::App& app);
void add_cluster_command(CLI::App& app);
void add_backup_commands(CLI::App& cluster_command);  // Adds backup, restore and accept-store.
void add_channel_command(CLI::App& app);
void add_cue_commands(CLI::App& channel_command);  // Adds cue and metadata.
void add_viewer_revocation_command(CLI::App& channel_command);
void add_playback_key_command(CLI::App& app);
void add_events_command(CLI::App& app);
void add_webhook_command(CLI::App& app);
void add_publish_command(CLI::App& app);
void add_watch_command(CLI::App& app);
void add_recorder_command(CLI::App& app);
void add_fault_command(CLI::App& app);
void add_credentials_command(CLI::App& app);
void add_dashboard_command(CLI::App& app);
void add_demo_command(CLI::App& app);

}  // namespace vmesh::cli
