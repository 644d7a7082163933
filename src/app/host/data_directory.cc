#include "host/data_directory.h"

#include <algorithm>
#include <optional>
#include <string>

#include "control/upgrade.h"
#include "core/error.h"
#include "proto/control.pb.h"
#include "security/certificates.h"
#include "security/key_digests.h"
#include "storage/file.h"
#include "storage/file_format.h"

namespace vmesh::node {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kAuthoritiesFileName = "authorities";
constexpr std::string_view kAuthoritiesMagic = "VMESHAUT";

// Returns an empty string if the file is missing or corrupt.
std::string read_payload(const fs::path& path, std::string_view magic,
                         std::uint32_t max_version = storage::kFormatVersion) {
  const std::optional<std::string> file = storage::read_optional_file(path);
  try {
    return file ? std::string(storage::decode_file_header(magic, *file, max_version).payload) : "";
  } catch (const Error& error) {
    if (error.get_code() == "corrupt_file") return "";
    throw Error(error.get_code(), "{}: {}", path.string(), error.get_message());
  }
}

// Returns one line for each trusted authority: the SHA-256 of its public key.
std::vector<std::string> list_authorities(const ProcessConfig& config) {
  std::vector<std::string> lines = security::list_key_digests(
      security::get_credential_files(config.credentials_directory, security::TrustDomain::kMesh)
          .authority_file);
  for (std::string& line : lines) line += '\n';
  return lines;
}

// Covers a directory of an earlier release, and two clusters with one authority.
bool is_foreign_snapshot(const pb::DirectorySnapshot& snapshot, const pb::NodeInfo& self,
                         bool has_same_authority, const std::vector<pb::NodeInfo>& controllers) {
  if (snapshot.entries().controllers().empty()) return false;
  const auto is_self = [&](const std::string& entry) {
    pb::NodeInfo node;
    return node.ParseFromString(entry) && node.id() == self.id() &&
           (has_same_authority || node.host() == self.host());
  };
  const auto is_configured = [&](const pb::NodeInfo& known) {
    return std::ranges::count(controllers, known.host(), &pb::NodeInfo::host) != 0;
  };
  return std::ranges::none_of(snapshot.entries().nodes(), is_self) &&
         std::ranges::none_of(snapshot.entries().controllers(), is_configured);
}

}  // namespace

const ProcessConfig& check_data_directory(const ProcessConfig& config,
                                          const std::vector<pb::NodeInfo>& controllers) {
  const fs::path path = config.data_directory / kAuthoritiesFileName;
  const std::string saved = read_payload(path, kAuthoritiesMagic);
  const auto is_saved = [&](const std::string& line) {
    return saved.find(line) != std::string::npos;
  };
  if (!saved.empty() && std::ranges::none_of(list_authorities(config), is_saved)) {
    throw Error("foreign_data_directory",
                "data_directory={} belongs to a cluster with another certificate authority; empty "
                "it, or delete {} if this cluster has replaced its authority",
                config.data_directory.string(), path.string());
  }
  pb::DirectorySnapshot snapshot;
  if (!snapshot.ParseFromString(read_payload(config.data_directory / "directory",
                                             storage::kDirectoryMagic,
                                             storage::kMaxDirectoryFormatVersion))) {
    snapshot.Clear();  // The node discards it.
  }
  if (!controllers.empty() &&
      is_foreign_snapshot(snapshot, config.self, !saved.empty(), controllers)) {
    throw Error("foreign_data_directory",
                "data_directory={} belongs to a cluster that has neither node={} at this host nor "
                "any of the "
                "configured controllers; empty it",
                config.data_directory.string(), config.self.id());
  }
  control::check_protocol_level(config.self, snapshot.protocol_level());
  return config;
}

void save_authorities(const ProcessConfig& config,
                      const std::function<void(const Event&)>& report_event) {
  const fs::path path = config.data_directory / kAuthoritiesFileName;
  try {
    std::string lines;
    for (const std::string& line : list_authorities(config)) lines += line;
    if (lines == read_payload(path, kAuthoritiesMagic)) return;
    security::replace_file(path, storage::encode_file_header(kAuthoritiesMagic, lines), {});
  } catch (const Error& error) {
    report_event(
        {.severity = Severity::kWarning, .name = "authorities_not_saved", .detail = error.what()});
  }
}

}  // namespace vmesh::node
