#include "client/backup_file.h"

#include <fmt/core.h>

#include "core/digest.h"
#include "core/error.h"
#include "security/certificates.h"
#include "storage/file.h"

namespace vmesh::client {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kFormat = "vmesh-backup";
constexpr int kFormatVersion = 1;
constexpr int kMaxDepth = 16;

std::string compute_checksum(const Json& state) { return encode_hex(compute_sha256(state.dump())); }

}  // namespace

void write_backup_file(const std::filesystem::path& path, const Json& state) {
  if (std::filesystem::exists(path) && !std::filesystem::is_regular_file(path)) {
    throw Error("bad_option", "file={} exists, expected a regular file", path.string());
  }
  const Json file = {{"format", kFormat},
                     {"format_version", kFormatVersion},
                     {"sha256", compute_checksum(state)},
                     {"state", state}};
  security::replace_file(path, file.dump() + '\n', {.is_private = true});
}

Json read_backup_file(const std::filesystem::path& path) {
  const auto require = [&](bool condition, std::string_view problem) {
    if (!condition) throw Error("bad_backup", "file={} {}", path.string(), problem);
  };
  require(std::filesystem::exists(path), "does not exist");
  require(std::filesystem::is_regular_file(path), "is not a regular file");
  // Json::dump is recursive, so deeper values are dropped, and then fail the checksum.
  const auto is_shallow = [](int depth, Json::parse_event_t, Json&) { return depth <= kMaxDepth; };
  Json file = Json::parse(storage::read_file(path), is_shallow, false);
  require(!file.is_discarded(), "is truncated or not JSON, expected a file of `cluster backup`");
  require(file.is_object() && file["format"] == kFormat, "is not a file of `cluster backup`");
  require(file["format_version"] == kFormatVersion,
          fmt::format("has format_version={:.20}, expected {}", file["format_version"].dump(),
                      kFormatVersion));
  require(file["sha256"] == compute_checksum(file["state"]),
          "is corrupt: its sha256 does not match");
  return file["state"];
}

}  // namespace vmesh::client
