#include "dashboard/model.h"

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

namespace vmesh::dashboard {
namespace {

constexpr Duration kReportTimeout = 3s;  // Nodes report every second.
constexpr Duration kStallTimeout = 6s;
// A channel's state is the first of these that a rendition has.
constexpr std::array<std::string_view, 7> kStatesByUrgency = {
    "no_primary", "stalled", "no_input", "paused", "live", "idle", "off_air"};
// Any other cause is a handover, or the start of a broadcast.
constexpr std::array<std::string_view, 4> kFailoverCauses = {"lease_expired", "no_progress",
                                                             "degraded_link", "preempted"};
constexpr std::array kProcessKeys = {"id",
                                     "cabinet",
                                     "up",
                                     "suppressed",
                                     "lifecycle",
                                     "cores",
                                     "encoder_cores",
                                     "primary_count",
                                     "uplink_bps",
                                     "egress_bps",
                                     "viewer_connection_count",
                                     "disk_unavailable",
                                     "cpu_overloaded"};

Json select_process_fields(const Json& processes) {
  Json selection = Json::array();
  for (const Json& process : processes) {
    Json& fields = selection.emplace_back();
    for (const char* key : kProcessKeys) {
      if (process.contains(key)) fields[key] = process[key];
    }
  }
  return selection;
}

}  // namespace

const char* Model::Rendition::get_state(MonotonicTime now) const {
  if (now - report_time >= kReportTimeout) return "no_primary";
  if (paused) return "paused";
  if (idle && on_air) return "idle";
  if (!on_air) return "no_input";
  return report_time - progress_time >= kStallTimeout ? "stalled" : "live";
}

Json Model::Channel::describe(const std::string& name, MonotonicTime now) const {
  const Json current = now - activity_time < kReportTimeout ? activity : Json::object();
  const bool is_off_air = !current.value("on_air", true);
  const auto* worst_state = &kStatesByUrgency.back();
  Json descriptions = Json::array();
  for (const Rendition& rendition : renditions) {
    const std::string_view state = is_off_air ? "off_air" : rendition.get_state(now);
    worst_state = std::min(worst_state, std::ranges::find(kStatesByUrgency, state));
    descriptions.push_back({{"name", rendition.name},
                            {"primary", rendition.primary},
                            {"epoch", rendition.epoch},
                            {"next_sequence", rendition.next_sequence},
                            {"state", state}});
  }
  return {{"name", name},
          {"state", is_suspended ? "suspended" : *worst_state},
          {"priority", priority},
          {"input", current.value("input", Json())},
          {"viewer_count", current.value("viewer_count", Json())},
          {"active_replica_count", current.empty() ? Json() : Json(active_replicas.size())},
          {"last_end", current.value("last_end", Json())},
          {"renditions", std::move(descriptions)}};
}

void Model::set_overview(const Json& overview) {
  overview_ = {{"nodes", select_process_fields(overview.at("nodes"))},
               {"controllers", select_process_fields(overview.at("controllers"))},
               {"etcd", select_process_fields(overview.at("etcd"))},
               {"store_available", overview.at("store_available")}};
}

void Model::set_channels(const Json& list) {
  std::map<std::string, Channel> channels;
  for (const Json& entry : list.at("channels")) {
    const std::string name = entry.at("channel");
    Channel& channel = channels[name];
    channel.generation = entry.at("generation");
    const auto known = channels_.find(name);
    if (known != channels_.end() && known->second.generation == channel.generation) {
      channel = known->second;
    }
    channel.priority = entry.value("priority", "normal");
    channel.is_suspended = entry.value("suspended", false);
    if (!channel.renditions.empty()) continue;
    for (const Json& rendition : entry.at("renditions")) {
      channel.renditions.push_back({.name = rendition.at("name")});
    }
  }
  channels_ = std::move(channels);
}

void Model::add_primaries(const Json& body, MonotonicTime now, std::int64_t unix_time_ms) {
  for (const Json& activity : body.at("channels")) add_activity(activity, now);
  for (const Json& report : body.at("primaries")) {
    Rendition* rendition = find_rendition(report);
    const Epoch epoch = report.at("epoch").get<std::uint64_t>();
    const std::int64_t age_ms = report.at("age_ms");
    const MonotonicTime time = now - std::chrono::milliseconds(age_ms);
    if (rendition == nullptr ||
        std::tie(epoch, time) < std::tie(rendition->epoch, rendition->report_time)) {
      continue;
    }
    if (rendition->on_air && epoch > rendition->epoch &&
        std::ranges::count(kFailoverCauses, report.at("cause").get<std::string>()) > 0) {
      add_failover(report, *rendition, unix_time_ms - age_ms);
    }
    const Sequence next_sequence = report.at("next_sequence").get<std::uint64_t>();
    if (next_sequence > rendition->next_sequence || !rendition->on_air || rendition->paused ||
        rendition->idle) {
      rendition->progress_time = time - 1ms * report.value<std::int64_t>("stall_ms", 0);
    }
    rendition->primary = report.at("node");
    rendition->epoch = epoch;
    rendition->next_sequence = std::max(rendition->next_sequence, next_sequence);
    rendition->paused = report.at("paused");
    rendition->idle = report.value("idle", false);
    rendition->on_air = report.at("on_air");
    rendition->report_time = time;
  }
}

Json Model::create_snapshot(MonotonicTime now) const {
  Json snapshot = overview_;
  Json& channels = snapshot["channels"] = Json::array();
  for (const auto& [name, channel] : channels_) channels.push_back(channel.describe(name, now));
  snapshot["failovers"] = failovers_;
  snapshot["failover_count"] = failover_count_;
  return snapshot;
}

void Model::add_activity(const Json& activity, MonotonicTime now) {
  Channel* channel = find_channel(activity);
  if (channel == nullptr) return;
  const bool is_new_poll = std::exchange(channel->activity_time, now) != now;
  const Json& replicas = activity.at("active_replicas");
  if (is_new_poll) channel->active_replicas.clear();
  for (const Json& id : replicas) channel->active_replicas.insert(id.get<NodeId>());
  if (is_new_poll || replicas.size() > channel->activity.at("active_replicas").size()) {
    channel->activity = activity;
  }
}

Model::Channel* Model::find_channel(const Json& report) {
  const auto channel = channels_.find(report.at("channel"));
  const bool is_listed =
      channel != channels_.end() && report.at("generation") == channel->second.generation;
  return is_listed ? &channel->second : nullptr;
}

Model::Rendition* Model::find_rendition(const Json& report) {
  Channel* channel = find_channel(report);
  if (channel == nullptr) return nullptr;
  for (Rendition& rendition : channel->renditions) {
    if (report.at("rendition") == rendition.name) return &rendition;
  }
  return nullptr;
}

void Model::add_failover(const Json& report, const Rendition& previous, std::int64_t unix_time_ms) {
  failovers_.push_front({{"unix_time_ms", unix_time_ms},
                         {"channel", report.at("channel")},
                         {"rendition", previous.name},
                         {"previous_primary", previous.primary},
                         {"primary", report.at("node")},
                         {"epoch", report.at("epoch")},
                         {"cause", report.at("cause")},
                         {"duration_ms", report.at("takeover_ms")}});
  if (failovers_.size() > kMaxFailoverCount) failovers_.pop_back();
  ++failover_count_;
}

}  // namespace vmesh::dashboard
