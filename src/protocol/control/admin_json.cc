#include "control/admin_json.h"

#include <nlohmann/json.hpp>
#include <vector>

#include "control/channel_activity.h"
#include "control/channel_json.h"
#include "control/lifecycle.h"
#include "core/channel.h"
#include "core/error_json.h"
#include "core/session_end.h"
#include "core/topology.h"

namespace vmesh::control {
namespace {

using Json = nlohmann::json;

std::string dump_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

Json convert_node_ids(const google::protobuf::RepeatedPtrField<std::string>& node_ids) {
  return std::vector<std::string>(node_ids.begin(), node_ids.end());
}

// Assignments are several times faster than initializer lists, which a page of 1,000 notices.
Json convert_channel(const pb::ChannelRecord& record) {
  const pb::ChannelConfig& config = record.config();
  Json channel = describe_settings(config);
  for (const pb::RenditionConfig& rendition : config.renditions()) {
    Json& entry = channel["renditions"].emplace_back();
    entry["name"] = rendition.name();
    entry["bitrate_bps"] = rendition.bitrate_bps();
    entry["cpu_us_per_frame"] = rendition.cpu_us_per_frame();
    entry["candidates"] = convert_node_ids(rendition.candidates());
  }
  const pb::Membership& membership = config.membership();
  channel["state"] = kListedStateNames.at(static_cast<std::size_t>(get_listed_state(record)));
  channel["generation"] = config.generation();
  channel["initialized"] = config.initialized();
  channel["membership_number"] = membership.number();
  channel["replicas"] = convert_node_ids(membership.replicas());
  channel["next_replicas"] = convert_node_ids(membership.next_replicas());
  channel["retiring_replicas"] = convert_node_ids(membership.retiring_replicas());
  return channel;
}

Json convert_process(const pb::NodeInfo& info, bool is_up) {
  return {{"id", info.id()},
          {"cabinet", info.cabinet()},
          {"host", info.host()},
          {"peer_port", info.peer_port()},
          {"admin_port", info.admin_port()},
          {"version", info.software_version()},
          {"min_protocol_level", info.min_protocol_level()},
          {"protocol_level", info.max_protocol_level()},
          {"up", is_up}};
}

Json convert_node(const pb::NodeInfo& info, const FleetMonitor& monitor) {
  const pb::NodeSummary& summary = monitor.get_node_state(info.id()).summary;
  Json node = convert_process(info, monitor.is_up(info.id()));
  node.update({{"zone", get_zone(info)},
               {"region", info.region()},
               {"slot", info.slot()},
               {"http_port", info.http_port()},
               {"https_port", info.https_port()},
               {"ingest_port", info.ingest_port()},
               {"rtmp_port", info.rtmp_port()},
               {"srt_port", info.srt_port()},
               {"ingest_tls_port", info.ingest_tls_port()},
               {"rtmps_port", info.rtmps_port()},
               {"public_host", info.public_host()},
               {"cores", info.cores()},
               {"uplink_bps", info.uplink_bps()},
               {"suppressed", info.suppressed()},
               {"lifecycle", get_lifecycle_name(info.lifecycle())},
               {"drained", summary.drained()},
               {"encoder_cores", summary.encoder_cores()},
               {"primary_count", summary.primary_count()},
               {"replica_count", summary.replica_count()},
               {"egress_bps", summary.egress_bps()},
               {"viewer_connection_count", summary.viewer_connection_count()},
               {"disk_unavailable", summary.disk_unavailable()},
               {"cpu_overloaded", summary.cpu_overloaded()}});
  return node;
}

}  // namespace

std::string format_error(const Error& error) {
  return format_error_json(error.get_code(), error.get_message());
}

std::string format_channel_list(const ClusterState& state, const PageRequest& request) {
  const ChannelPage page = select_page(state, request);
  // One channel's tree at a time stays in the CPU's cache.
  std::string json = R"({"channels":[)";
  for (const pb::ChannelRecord* record : page.records) {
    if (record != page.records.front()) json += ',';
    json += dump_json(convert_channel(*record));
  }
  json += R"(],"next_cursor":)" +
          dump_json(page.next_cursor.empty() ? Json() : Json(page.next_cursor)) + '}';
  return json;
}

std::string format_cluster(const ClusterState& state) {
  const FleetMonitor& monitor = state.get_monitor();
  Json nodes = Json::array();
  Json removed_ids = Json::array();
  std::set<std::string_view> zones;
  for (const auto& [id, entry] : state.get_mirror().get_nodes()) {
    if (entry.record.info().lifecycle() == pb::LIFECYCLE_REMOVED) {
      removed_ids.push_back(id);
      continue;
    }
    zones.insert(get_zone(entry.record.info()));
    nodes.push_back(convert_node(entry.record.info(), monitor));
    nodes.back()["marked_down"] = entry.record.down();
  }
  Json controllers = Json::array();
  for (const auto& [id, entry] : state.get_mirror().get_controllers()) {
    if (state.is_controller_removed(entry.record)) continue;
    controllers.push_back(convert_process(entry.record, monitor.is_controller_up(id)));
  }
  return dump_json({{"nodes", std::move(nodes)},
                    {"removed_nodes", std::move(removed_ids)},
                    {"controllers", std::move(controllers)},
                    {"zone_count", zones.size()},
                    {"failure_domain", zones.size() >= kMinZoneCount ? "zone" : "cabinet"},
                    {"protocol_level", state.get_mirror().get_protocol_level()},
                    {"hears_fleet", monitor.hears_majority()},
                    {"store_available", state.get_mirror().is_fresh()},
                    {"store_verified", state.get_mirror().is_verified()},
                    {"store_fenced", state.get_mirror().is_fenced()},
                    {"store_era", state.get_mirror().get_era()},
                    {"store_revision", state.get_mirror().get_revision()}});
}

std::string format_primaries(const ClusterState& state, const PageRequest& request,
                             MonotonicTime now) {
  Json primaries = Json::array();
  Json channels = Json::array();
  for (const pb::ChannelRecord* record : select_page(state, request).records) {
    const pb::ChannelConfig& config = record->config();
    const std::string& name = config.name();
    const ChannelActivity activity = get_channel_activity(config, state.get_reports());
    if (!activity.replica_ids.empty()) {
      channels.push_back(
          {{"channel", name},
           {"generation", config.generation()},
           {"active_replica_count", activity.replica_ids.size()},
           {"active_replicas", activity.replica_ids},
           {"on_air", activity.is_on_air},
           {"viewer_count", activity.viewer_count},
           {"input", activity.input ? describe_input(*activity.input) : Json()},
           {"last_end", activity.last_end ? describe_session_end(*activity.last_end) : Json()}});
    }
    for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
      const auto* primary = state.get_reports().find_primary({config.id(), number});
      if (primary == nullptr) continue;
      const auto age = std::chrono::floor<std::chrono::milliseconds>(now - primary->time);
      primaries.push_back(
          {{"channel", name},
           {"generation", config.generation()},
           {"rendition", get_rendition(config, number).name()},
           {"node", primary->node_id},
           {"epoch", primary->report.epoch()},
           {"cause", primary->report.cause()},
           {"takeover_ms",
            primary->report.has_takeover_ms() ? Json(primary->report.takeover_ms()) : Json()},
           {"next_sequence", primary->report.next_sequence()},
           {"paused", primary->report.paused()},
           {"idle", primary->report.idle()},
           {"on_air", primary->report.on_air()},
           {"stall_ms", (primary->time - primary->progress_time) / 1ms},
           {"age_ms", age.count()}});
    }
  }
  return dump_json({{"primaries", std::move(primaries)}, {"channels", std::move(channels)}});
}

}  // namespace vmesh::control
