#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <memory>

#include "cli/commands.h"
#include "cli/options.h"
#include "core/channel.h"
#include "core/error.h"
#include "security/cluster_credentials.h"
#include "security/etcd_crl.h"
#include "security/mutual_tls_context.h"

namespace vmesh::cli {
namespace {

void add_create_authority_command(CLI::App& parent) {
  const auto directory = std::make_shared<std::string>();
  CLI::App& command =
      *parent.add_subcommand("create-authority", "Create the certificate authority of a cluster");
  command.add_option("--authority", *directory, "Directory for its keys")->required();
  command.callback([directory] {
    security::create_cluster_authority(*directory);
    fmt::print("Created the authority in {}. Keep it off the cluster's hosts.\n", *directory);
  });
}

void add_create_crl_command(CLI::App& parent) {
  const auto path = std::make_shared<std::string>();
  CLI::App& command = *parent.add_subcommand(
      "create-crl", "Create an empty revocation list for etcd, unless the file exists");
  command.add_option("--out", *path, "The controller's etcd_crl_file")->required();
  command.callback([path] { security::ensure_etcd_crl(*path); });
}

void add_issue_command(CLI::App& parent) {
  struct Options {
    std::string role;
    std::string authority_directory;
    std::string output_directory;
    security::CredentialRequest request;
    int day_count = static_cast<int>(request.validity.count());
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *parent.add_subcommand(
      "issue", "Issue the credentials of a process, an administrator, a backend or a recorder");
  command
      .add_option("role", options->role,
                  "What the holder may do. A backend manages only channels and playback, and a "
                  "recorder only reads recorded channels")
      ->check(CLI::IsMember({"node", "controller", "etcd", "admin", "backend", "recorder"}))
      ->required();
  command.add_option("id", options->request.identity.id, "The process's id, or a person's name")
      ->required();
  command.add_option("--authority", options->authority_directory, "Directory of the authority")
      ->required();
  command.add_option("--out", options->output_directory, "Directory for the credentials")
      ->required();
  command
      .add_option("--host", options->request.hosts,
                  "IP addresses or DNS names of the holder; required for controller and etcd")
      ->allow_extra_args(false)
      ->delimiter(',');
  command.add_option("--days", options->day_count, "Validity")
      ->check(CLI::Range(1, 3650))
      ->capture_default_str();
  command.callback([options] {
    security::CredentialRequest& request = options->request;
    request.identity.role = security::parse_role(options->role).value_or(security::Role::kNode);
    request.validity = std::chrono::days(options->day_count);
    security::issue_cluster_credentials(options->authority_directory, request,
                                        options->output_directory);
    const security::MutualTlsContext issued(options->output_directory,
                                            request.identity.role == security::Role::kEtcd
                                                ? security::TrustDomain::kEtcd
                                                : security::TrustDomain::kMesh);
    const auto validity = std::chrono::round<std::chrono::days>(issued.get_expiry_time() -
                                                                std::chrono::system_clock::now());
    fmt::print("Issued credentials for {} in {}, valid for {} days.\n",
               security::format_identity(request.identity), options->output_directory,
               validity.count());
    if (validity < request.validity) {
      fmt::print("The authority expires then. Replace it, as docs/security.md describes.\n");
    }
  });
}

struct RevokeOptions : ClusterOptions {
  std::string id;
  bool is_unregistered = false;
};

void check_revocable_process(const std::vector<cluster::Process>& processes,
                             const std::string& id) {
  const auto process = std::ranges::find(processes, id, &cluster::Process::id);
  if (process == processes.end() && filter_by_role(processes, cluster::kNodeRole).empty()) {
    return fmt::print(stderr, "No controller knows the nodes, so id={} is not checked.\n", id);
  }
  if (process == processes.end()) {
    throw Error(
        "unknown_process",
        "the cluster has no process with id={}; for an administrator, a backend, a recorder or "
        "a removed process, add --unregistered",
        id);
  }
  if (process->role == cluster::kEtcdRole) {
    throw Error(
        "bad_option",
        "id={} is an etcd member; stop it, wait for its replacement, and add --unregistered", id);
  }
}

void run_revoke(const RevokeOptions& options) {
  const client::AdminClient admin = options.create_client();
  check_name("id", options.id);
  if (options.id == admin.get_identity().id) {
    throw Error("bad_option", "id={} is that of the credentials in use; issue others and use those",
                options.id);
  }
  if (!options.is_unregistered) check_revocable_process(admin.list_processes(), options.id);
  const std::size_t controller_count = admin.revoke_credentials(options.id).size();
  if (options.prints_json) {
    return print_json({{"id", options.id}, {"controller_count", controller_count}});
  }
  fmt::print("Revoked {}. {} controllers have stored that, and pass it on.\n", options.id,
             controller_count);
}

void add_revoke_command(CLI::App& parent) {
  const auto options = std::make_shared<RevokeOptions>();
  CLI::App& command =
      *parent.add_subcommand("revoke", "Permanently refuse every certificate with an id");
  command
      .add_option("id", options->id,
                  "The id of a node, controller, etcd member, administrator, backend or recorder")
      ->required();
  command.add_flag("--unregistered", options->is_unregistered,
                   "Accept an id that is no process of the cluster, such as an administrator's");
  add_cluster_options(command, *options);
  command.callback([options] { run_revoke(*options); });
}

}  // namespace

void add_credentials_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("credentials", "Issue and revoke credentials");
  command.require_subcommand(1);
  add_create_authority_command(command);
  add_create_crl_command(command);
  add_issue_command(command);
  add_revoke_command(command);
}

}  // namespace vmesh::cli
