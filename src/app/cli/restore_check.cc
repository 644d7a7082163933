#include "cli/restore_check.h"

#include <google/protobuf/util/json_util.h>

#include <algorithm>

#include "control/backup.h"
#include "core/channel.h"
#include "core/error.h"

namespace vmesh::cli {
namespace {

using client::Json;

std::vector<std::string> read_strings(const Json& backup, const char* key) {
  const Json values = backup.value(key, Json::array());
  if (!values.is_array() || !std::ranges::all_of(values, &Json::is_string)) {
    throw Error("bad_backup", "{} is not an array of strings", key);
  }
  return values;
}

}  // namespace

RestoreCheck::RestoreCheck(const Json& backup) {
  if (!backup.is_object()) throw Error("bad_backup", "state is not an object");
  const Json records = {{"nodes", backup.value("nodes", Json::array())},
                        {"channels", backup.value("channels", Json::array())},
                        {"policy", backup.value("policy", Json::object())},
                        {"protocol_level", backup.value("protocol_level", Json(0))}};
  records_ = control::parse_backup(records.dump());
  authorities_ = read_strings(backup, "authorities");
  for (const std::string& id : read_strings(backup, "revoked_ids")) {
    if (!is_valid_name(id)) throw Error("bad_backup", "revoked_ids has the invalid id={:?}", id);
  }
}

void RestoreCheck::check_cluster(const client::AdminClient& admin, bool allows_foreign) const {
  pb::Backup target;
  const auto status =
      google::protobuf::util::JsonStringToMessage(admin.get_restore_target().dump(), &target);
  if (!status.ok()) throw Error("bad_response", "GET /v1/backup: {:.200}", status.ToString());
  control::StoredRecords stored;
  for (const pb::NodeInfo& node : target.nodes()) {
    stored.node_ids.insert(node.id());
    stored.node_hosts.emplace(node.id(), node.host());
  }
  for (const pb::ChannelConfig& config : target.channels())
    stored.channels[config.name()] = &config;
  const Json overview = admin.get_overview();
  for (const Json& node : overview.at("nodes")) stored.node_ids.insert(node.value("id", ""));
  for (const Json& controller : overview.at("controllers")) {
    stored.controller_ids.insert(controller.value("id", ""));
  }
  control::check_backup(records_, stored);

  // A cluster that was rebuilt after the loss of every disk has nothing in common with its backup.
  if (allows_foreign || stored.channels.empty() || control::has_common_channel(records_, stored) ||
      (has_common_authority(admin) && control::has_common_node(records_, stored))) {
    return;
  }
  throw Error("foreign_backup",
              "the backup has none of this cluster's channels, and another authority or other "
              "nodes; if this cluster replaces the backup's, add --allow-foreign");
}

bool RestoreCheck::has_common_authority(const client::AdminClient& admin) const {
  return authorities_.empty() ||
         std::ranges::find_first_of(authorities_, admin.list_authorities()) != authorities_.end();
}

}  // namespace vmesh::cli
