#include "sim/channel_updater.h"

#include <algorithm>

#include "control/channel_json.h"
#include "control/ladder_changer.h"
#include "control/store_import.h"

namespace vmesh::sim {
namespace {

using Json = nlohmann::json;

constexpr int kMaxAttemptCount = 20;
constexpr Duration kAttemptTimeout = 3s;

}  // namespace

void ChannelUpdater::send_random_update(const std::string& channel) {
  Random& random = environment_.get_plan_random();
  const Json settings = control::describe_settings(cluster_.get_channels().at(channel));
  const std::size_t choice = random.draw_index(3);
  if (choice == 0) return send_update(channel, "suspended", settings.at("suspended") == false);
  if (choice == 1)
    return send_update(channel, "priority", random.draw_element({"low", "normal", "high"}));
  // The checkers know each rendition's bytes, which its cost does not change.
  Json ladder = settings.at("ladder");
  ladder[0]["cpu_us_per_frame"] = ladder[0]["cpu_us_per_frame"].get<int>() + 1;
  send_update(channel, "ladder", ladder);
}

void ChannelUpdater::send_update(const std::string& channel, const std::string& name,
                                 const Json& value) {
  const Json settings = control::describe_settings(cluster_.get_channels().at(channel));
  Field& field = fields_[channel][name];
  if (field.values.empty()) field.values.push_back(settings.at(name));
  const std::size_t index = field.values.size();
  field.values.push_back(value);
  if (name == "suspended") history_.set_suspended(channel, false);
  environment_.trace(TraceLevel::kEvents, "OPERATOR", "updates channel={}: {}={}", channel, name,
                     value.dump());
  const auto handle_response = [=, this, &field, first_indexes = list_confirmed_indexes(channel)](
                                   const AdminResponse& response) {
    environment_.trace(TraceLevel::kEvents, "OPERATOR", "update of {}: status={}", name,
                       response.status);
    require(response.status == 200 || response.status == 412 || response.status == 503, "update",
            "channel={}: {}", channel, response.json);
    if (response.status != 200) return;
    ++cluster_.get_context().event_counts["update_confirmed"];
    check_settings(channel, Json::parse(response.json), first_indexes);
    field.confirmed_index = std::max(field.confirmed_index, index);
    if (name == "suspended" && value == true && index + 1 == field.values.size())
      history_.set_suspended(channel, true);
  };
  environment_.get_plan_random()
      .draw_element(cluster_.get_cabinets())
      .controller->send_request({.kind = control::ControlRequest::Kind::kUpdateChannel,
                                 .channel = channel,
                                 .body = Json{{name, value}}.dump(),
                                 .if_match = settings.at("etag")},
                                handle_response);
}

std::map<std::string, std::size_t> ChannelUpdater::list_confirmed_indexes(
    const std::string& channel) {
  std::map<std::string, std::size_t> indexes;
  for (const auto& [name, field] : fields_[channel]) indexes[name] = field.confirmed_index;
  return indexes;
}

void ChannelUpdater::check_settings(const std::string& channel, const Json& settings,
                                    const std::map<std::string, std::size_t>& first_indexes) {
  for (const auto& [name, first_index] : first_indexes) {
    const std::vector<Json>& values = fields_[channel][name].values;
    require(std::find(values.begin() + static_cast<std::ptrdiff_t>(first_index), values.end(),
                      settings.at(name)) != values.end(),
            "update", "channel={} has {}={}, expected the confirmed {} or a later value", channel,
            name, settings.at(name).dump(), values[first_index].dump());
  }
}

void ChannelUpdater::resume_channels() {
  for (const auto& [channel, config] : cluster_.get_channels()) {
    const Field& field = fields_[channel]["suspended"];
    const std::size_t first_index = std::max<std::size_t>(field.values.size(), 1);
    for (int attempt = 0; field.confirmed_index < first_index; ++attempt) {
      require(attempt < kMaxAttemptCount, "update", "channel={} was not resumed", channel);
      send_update(channel, "suspended", false);
      std::ignore = environment_.run_until([&] { return field.confirmed_index >= first_index; },
                                           kAttemptTimeout);
    }
  }
}

void ChannelUpdater::check_ladders() const {
  for (const auto& [channel, config] : cluster_.get_channels()) {
    require(!control::can_change_ladder(control::create_record(config)), "update",
            "channel={} has a pending ladder after its broadcast ended", channel);
  }
}

}  // namespace vmesh::sim
