#include "control/backup.h"

#include <google/protobuf/util/json_util.h>

#include <nlohmann/json.hpp>

#include "control/store_import.h"

namespace vmesh::control {

std::string format_backup(const StoreMirror& mirror) {
  pb::Backup backup;
  for (const auto& [node_id, node] : mirror.get_nodes()) *backup.add_nodes() = node.record.info();
  for (const auto& [name, channel] : mirror.get_channels()) {
    *backup.add_channels() = channel.record.config();
  }
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string json;
  std::ignore = google::protobuf::util::MessageToJsonString(backup, &json, options);
  return json;
}

Restoration::Restoration(const std::string& body) {
  const auto status = google::protobuf::util::JsonStringToMessage(body, &backup_);
  if (!status.ok()) throw Error("bad_backup", "{:.200}", status.ToString());
  std::set<std::string> names;
  for (const pb::ChannelConfig& config : backup_.channels()) {
    if (!names.insert(config.name()).second) {
      throw Error("bad_backup", "channel={:?} appears twice", config.name());
    }
  }
  for (const pb::NodeInfo& node : backup_.nodes()) {
    if (const auto error = find_entry_error(node))
      throw Error("bad_backup", "{}", error->get_message());
  }
}

std::optional<std::string> Restoration::advance_writes(ClusterState& state) {
  if (!restore_nodes(state) || !restore_channels(state)) return std::nullopt;
  return nlohmann::json{{"restored_nodes", restored_nodes_},
                        {"restored_channels", restored_channels_}}
      .dump();
}

bool Restoration::restore_nodes(ClusterState& state) {
  const StoreMirror& mirror = state.get_mirror();
  bool is_complete = true;
  for (pb::NodeInfo& node : *backup_.mutable_nodes()) {
    if (mirror.find_node(node.id()) != nullptr) continue;
    if (mirror.get_nodes().size() >= kMaxNodeCount) {
      throw Error("bad_backup", "the limit is {} nodes", kMaxNodeCount);
    }
    is_complete = false;
    if (!mirror.can_write_node(node.id())) continue;
    node.set_suppressed(true);  // It would have registered if it were up.
    restored_nodes_.insert(node.id());
    state.write_node(create_record(node), {"node_restored", "node=" + node.id()});
  }
  return is_complete;
}

bool Restoration::restore_channels(ClusterState& state) {
  const StoreMirror& mirror = state.get_mirror();
  for (const pb::ChannelConfig& config : backup_.channels()) {
    const auto error = find_entry_error(config, mirror);
    if (error) throw Error("bad_backup", "{}", error->get_message());
  }
  bool is_complete = true;
  for (const pb::ChannelConfig& config : backup_.channels()) {
    if (mirror.find_channel(config.name()) != nullptr) continue;
    if (mirror.get_channels().size() >= kMaxChannelNameCount) {
      throw Error("bad_backup", "the limit is {} channel names", kMaxChannelNameCount);
    }
    is_complete = false;
    if (!mirror.can_write_channel(config.name())) continue;
    restored_channels_.insert(config.name());
    state.write_channel(create_record(config), {"channel_restored"});
  }
  return is_complete;
}

}  // namespace vmesh::control
