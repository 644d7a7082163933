#include "dashboard/model.h"

#include <algorithm>
#include <array>

namespace vmesh::dashboard {
namespace {

constexpr Duration kReportTimeout = 3s;  // Nodes report every second.
constexpr Duration kStallTimeout = 6s;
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
  if (!on_air) return "off_air";
  return report_time - progress_time >= kStallTimeout ? "stalled" : "live";
}

void Model::set_overview(const Json& overview) {
  overview_ = {{"nodes", select_process_fields(overview.at("nodes"))},
               {"controllers", select_process_fields(overview.at("controllers"))},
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
      continue;
    }
    for (const Json& rendition : entry.at("renditions")) {
      channel.renditions.push_back({.name = rendition.at("name")});
    }
  }
  channels_ = std::move(channels);
}

void Model::add_primaries(const Json& body, MonotonicTime now, std::int64_t unix_time_ms) {
  for (const Json& report : body.at("primaries")) {
    Rendition* rendition = find_rendition(report);
    const Epoch epoch = report.at("epoch").get<std::uint64_t>();
    const std::int64_t age_ms = report.at("age_ms");
    const MonotonicTime time = now - std::chrono::milliseconds(age_ms);
    if (rendition == nullptr ||
        std::tie(epoch, time) < std::tie(rendition->epoch, rendition->report_time)) {
      continue;
    }
    if (rendition->epoch != 0 && epoch > rendition->epoch) {
      add_failover(report, *rendition, unix_time_ms - age_ms);
    }
    const Sequence next_sequence = report.at("next_sequence").get<std::uint64_t>();
    if (next_sequence > rendition->next_sequence || !rendition->on_air || rendition->paused) {
      rendition->progress_time = time;
    }
    rendition->primary = report.at("node");
    rendition->epoch = epoch;
    rendition->next_sequence = std::max(rendition->next_sequence, next_sequence);
    rendition->paused = report.at("paused");
    rendition->on_air = report.at("on_air");
    rendition->report_time = time;
  }
}

Json Model::create_snapshot(MonotonicTime now) const {
  Json snapshot = overview_;
  Json& channels = snapshot["channels"] = Json::array();
  for (const auto& [name, channel] : channels_) {
    Json renditions = Json::array();
    for (const Rendition& rendition : channel.renditions) {
      renditions.push_back({{"name", rendition.name},
                            {"primary", rendition.primary},
                            {"epoch", rendition.epoch},
                            {"next_sequence", rendition.next_sequence},
                            {"state", rendition.get_state(now)}});
    }
    channels.push_back({{"name", name}, {"renditions", std::move(renditions)}});
  }
  snapshot["failovers"] = failovers_;
  snapshot["failover_count"] = failover_count_;
  return snapshot;
}

Model::Rendition* Model::find_rendition(const Json& report) {
  const auto channel = channels_.find(report.at("channel"));
  if (channel == channels_.end() || report.at("generation") != channel->second.generation) {
    return nullptr;
  }
  for (Rendition& rendition : channel->second.renditions) {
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
                         {"cause", report.at("cause")}});
  if (failovers_.size() > kMaxFailoverCount) failovers_.pop_back();
  ++failover_count_;
}

}  // namespace vmesh::dashboard
