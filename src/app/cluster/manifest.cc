#include "cluster/manifest.h"

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <nlohmann/json.hpp>
#include <system_error>

#include "core/error.h"
#include "storage/evidence_file.h"

namespace vmesh::cluster {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kManifestVersion = 1;

Json encode_process(const Process& process) {
  Json entry = {{"id", process.id},
                {"role", process.role},
                {"cabinet", process.cabinet},
                {"host", process.host},
                {"pid", process.pid},
                {"argv", process.argv},
                {"data_directory", process.data_directory.string()}};
  if (process.role == kNodeRole) {
    entry["zone"] = process.zone.empty() ? process.cabinet : process.zone;
    entry["region"] = process.region;
    entry["http_port"] = process.http_port;
    entry["https_port"] = process.https_port;
    entry["ingest_port"] = process.ingest_port;
    entry["rtmp_port"] = process.rtmp_port;
    entry["delivery_port"] = process.delivery_port;
    entry["srt_port"] = process.srt_port;
    entry["ingest_tls_port"] = process.ingest_tls_port;
    entry["rtmps_port"] = process.rtmps_port;
    entry["admin_port"] = process.admin_port;
    entry["evidence_file"] = storage::get_evidence_path(process.data_directory).string();
  }
  return entry;
}

Process decode_process(const Json& entry) {
  Process process{.id = entry.at("id"),
                  .role = entry.at("role"),
                  .cabinet = entry.at("cabinet"),
                  .host = entry.at("host"),
                  .pid = entry.at("pid"),
                  .argv = entry.at("argv").get<std::vector<std::string>>(),
                  .data_directory = entry.at("data_directory").get<std::string>()};
  if (process.role == kNodeRole) {
    process.zone = entry.value("zone", process.cabinet);
    if (process.zone == process.cabinet) process.zone.clear();
    process.region = entry.value("region", "");
    process.http_port = entry.at("http_port");
    process.https_port = entry.at("https_port");
    process.ingest_port = entry.at("ingest_port");
    process.rtmp_port = entry.value("rtmp_port", process.rtmp_port);
    process.delivery_port = entry.value("delivery_port", process.delivery_port);
    process.srt_port = entry.value("srt_port", process.srt_port);
    process.ingest_tls_port = entry.value("ingest_tls_port", process.ingest_tls_port);
    process.rtmps_port = entry.value("rtmps_port", process.rtmps_port);
    process.admin_port = entry.at("admin_port");
  }
  return process;
}

}  // namespace

std::filesystem::path get_manifest_path(const std::filesystem::path& directory) {
  return directory / "cluster.json";
}

std::filesystem::path get_authority_directory(const std::filesystem::path& directory) {
  return directory / "authority";
}

std::filesystem::path get_admin_credentials_directory(const std::filesystem::path& directory) {
  return directory / "admin-credentials";
}

security::CredentialPaths get_https_authority_paths(const std::filesystem::path& directory) {
  return {directory / "https-ca.pem", directory / "https-ca.key"};
}

Manifest read_manifest(const std::filesystem::path& directory) {
  const std::string path = get_manifest_path(directory);
  std::ifstream file(path);
  if (!file) {
    throw Error("no_cluster", "cannot read {}: {}; `vmesh cluster up` creates it", path,
                std::generic_category().message(errno));
  }
  try {
    const Json document = Json::parse(file);
    if (document.at("version") != kManifestVersion) {
      throw Error("bad_manifest", "{} has version={}, expected {}", path,
                  document.at("version").dump(), kManifestVersion);
    }
    Manifest manifest;
    document.at("cabinet_sizes").get_to(manifest.spec.cabinet_sizes);
    document.at("subnet").get_to(manifest.spec.subnet);
    manifest.spec.zones = document.value("zones", std::vector<int>());
    manifest.spec.regions = document.value("regions", std::vector<int>());
    document.at("node_options").get_to(manifest.spec.node_options);
    document.at("controller_options").get_to(manifest.spec.controller_options);
    for (const Json& entry : document.at("processes")) {
      manifest.processes.push_back(decode_process(entry));
    }
    return manifest;
  } catch (const Json::exception& error) {
    throw Error("bad_manifest", "cannot parse {}: {}", path, error.what());
  }
}

void write_manifest(const std::filesystem::path& directory, const Manifest& manifest) {
  Json document = {
      {"version", kManifestVersion},
      {"https_ca_file",
       get_https_authority_paths(std::filesystem::canonical(directory)).certificate_file},
      {"cabinet_sizes", manifest.spec.cabinet_sizes},
      {"subnet", manifest.spec.subnet},
      {"zones", manifest.spec.zones},
      {"regions", manifest.spec.regions},
      {"node_options", manifest.spec.node_options},
      {"controller_options", manifest.spec.controller_options}};
  for (const Process& process : manifest.processes) {
    document["processes"].push_back(encode_process(process));
  }
  security::replace_file(get_manifest_path(directory), document.dump(2) + "\n",
                         {.is_synced = false});
}

std::vector<Process> filter_by_role(std::vector<Process> processes, std::string_view role) {
  std::erase_if(processes, [&](const Process& process) { return process.role != role; });
  return processes;
}

std::vector<Process> attach_credentials(std::vector<Process> processes,
                                        const security::MutualTlsPointer& admin_credentials) {
  for (Process& process : processes) process.admin_credentials = admin_credentials;
  return processes;
}

const Process& get_process(const std::vector<Process>& processes, std::string_view process_id) {
  const auto found = std::find_if(processes.begin(), processes.end(),
                                  [&](const Process& process) { return process.id == process_id; });
  if (found == processes.end()) {
    throw Error("unknown_process", "the cluster has no process with id={}", process_id);
  }
  return *found;
}

}  // namespace vmesh::cluster
