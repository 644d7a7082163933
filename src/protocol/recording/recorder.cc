#include "recording/recorder.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "core/channel.h"
#include "core/error.h"
#include "core/overloaded.h"

namespace vmesh::recording {
namespace {

constexpr Duration kListInterval = 2s;

}  // namespace

std::vector<RecorderEffect> Recorder::handle(const RecorderInput& input, MonotonicTime now) {
  context_.set_time(now);
  std::visit(Overloaded{[&](const Tick&) { handle_tick(); },
                        [&](const AdminResponse& response) { handle_channel_list(response); },
                        [&](const auto& response) { context_.handle_response(response); }},
             input);
  for (const std::string& name : std::exchange(changed_channels_, {})) {
    channels_.at(name).advance_recordings();
  }
  return context_.take_effects();
}

ChannelRecorder& Recorder::ensure_channel(const std::string& name) {
  return channels_
      .try_emplace(name, context_, name, [this, name] { changed_channels_.insert(name); })
      .first->second;
}

void Recorder::handle_tick() {
  if (context_.get_time() >= list_time_) {
    list_time_ = MonotonicTime::max();
    context_.request_channel_list();
  }
  check_.advance_check();
  const auto& directories = check_.get_directories();
  if (!directories) return;
  // A channel may have been deleted while no recorder ran. One a tick bounds the requests.
  while (has_complete_list_ && resumed_directory_count_ < directories->size()) {
    const std::string& name = directories->at(resumed_directory_count_++);
    if (!is_valid_name(name) || !name.starts_with(channel_prefix_) || channels_.contains(name)) {
      continue;
    }
    ensure_channel(name);
    break;
  }
  for (auto& [name, channel] : channels_) channel.advance_recordings();
  std::erase_if(channels_, [](const auto& entry) { return entry.second.is_finished(); });
}

void Recorder::handle_channel_list(const AdminResponse& response) {
  list_time_ = context_.get_time() + kListInterval;
  std::string problem = fmt::format("status={}: {:.300}", response.status, response.json);
  if (response.status == 200) {
    try {
      return apply_channel_list(response.json);
    } catch (const std::exception& error) {
      problem = error.what();
    }
  } else if (!has_list_ && response.status / 100 == 4) {
    throw Error("refused", "a controller refused GET /v1/recorded-channels with {}", problem);
  }
  context_.report_failure("controller_failed", {}, problem);
}

void Recorder::apply_channel_list(const std::string& json) {
  const auto list = nlohmann::json::parse(json);
  std::set<std::string> names;
  for (const nlohmann::json& entry : list.at("channels")) {
    const auto name = entry.at("channel").get<std::string>();
    check_name("channel", name);
    names.insert(name);
    ChannelAccess access{entry.at("token")};
    for (const nlohmann::json& node : entry.at("nodes")) {
      access.nodes.push_back({node.at("host"), node.at("http_port"), node.at("https_port")});
    }
    if (!access.nodes.empty()) ensure_channel(name).set_access(std::move(access));
  }
  if (!std::exchange(has_list_, true)) {
    context_.report(
        {.name = "recorder_connected", .detail = fmt::format("channel_count={}", names.size())});
  }
  if (!list.at("is_complete")) return;
  has_complete_list_ = true;
  for (auto& [name, channel] : channels_) {
    if (!names.contains(name)) channel.stop_recording();
  }
}

}  // namespace vmesh::recording
