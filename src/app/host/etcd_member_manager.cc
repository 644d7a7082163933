#include "host/etcd_member_manager.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <sstream>
#include <utility>

#include "storage/disk.h"
#include "storage/file_format.h"

namespace vmesh::control {
namespace {

using Json = nlohmann::json;

constexpr Duration kPollInterval = 1s;
// While every member is healthy, all controllers together poll at most once in this interval.
constexpr Duration kFleetPollInterval = 100ms;
constexpr Duration kMaxPollInterval = 5s;
constexpr Duration kFirstPollInterval = 100ms;
constexpr Duration kRestartInterval = 2s;
constexpr Duration kAlarmInterval = 60s;
constexpr Duration kRequestTimeout = 1s;
constexpr Duration kReconfigurationTimeout = 5s;
constexpr std::string_view kEndpointsFileName = "etcd-endpoints";
constexpr std::string_view kEndpointsMagic = "VMESHETC";

// Adds up to a fifth, so that controllers rarely act at the same time.
Duration add_jitter(Duration timeout, std::uint64_t seed) {
  return timeout + timeout / 5000 * static_cast<int>(seed % 1000);
}

std::string get_first_url(const Json& member, const char* key) {
  const auto urls = member.value(key, std::vector<std::string>());
  return urls.empty() ? std::string() : urls.front();
}

std::vector<EtcdMember> parse_members(const Json& body) {
  std::vector<EtcdMember> members;
  for (const Json& member : body.at("members")) {
    members.push_back({.id = get_etcd_integer(member, "ID"),
                       .name = member.value("name", ""),
                       .peer_url = get_first_url(member, "peerURLs"),
                       .client_url = get_first_url(member, "clientURLs"),
                       .is_learner = member.value("isLearner", false)});
  }
  std::ranges::sort(members, {}, &EtcdMember::name);
  return members;
}

// `status` is a response of maintenance/status, whose errors also include a missing leader.
std::vector<std::string> parse_alarms(const Json& status) {
  std::vector<std::string> alarms;
  if (!status.contains("errors")) return alarms;
  for (const Json& error : status["errors"]) {
    const auto* text = error.get_ptr<const std::string*>();
    if (text != nullptr && text->find("alarm:") != std::string::npos) alarms.push_back(*text);
  }
  return alarms;
}

}  // namespace

EtcdMemberManager::EtcdMemberManager(const ControllerConfig& config, EtcdClient& client,
                                     std::uint64_t seed,
                                     std::function<void(const Event&)> report_event,
                                     std::function<EtcdZones()> list_zones)
    : config_(config),
      client_(client),
      report_event_(std::move(report_event)),
      list_zones_(std::move(list_zones)),
      policy_({config.process.self.cabinet(), config.etcd.member_count,
               add_jitter(config.etcd.member_timeout, seed)}) {
  run_guarded([&] { load_endpoints(); });
  if (!config.etcd.command.empty()) local_member_.emplace(config, report_event_);
}

Duration EtcdMemberManager::get_poll_interval(std::size_t controller_count) const {
  if (!has_members()) return kFirstPollInterval;
  const auto voter_count = static_cast<std::size_t>(count_healthy_voters());
  if (voter_count != members_.size() || voter_count < config_.etcd.member_count) {
    return kPollInterval;
  }
  return std::clamp<Duration>(kFleetPollInterval * controller_count, kPollInterval,
                              kMaxPollInterval);
}

void EtcdMemberManager::handle_tick(bool can_declare_failures, std::size_t controller_count) {
  can_declare_failures_ = can_declare_failures;
  const MonotonicTime now = MonotonicClock::now();
  run_guarded([&] {
    if (local_member_ && restart_throttle_.try_acquire(now, kRestartInterval)) {
      local_member_->restart_if_exited();
    }
  });
  if (is_polling_ || !poll_throttle_.try_acquire(now, get_poll_interval(controller_count))) {
    return;
  }
  is_polling_ = true;
  // In etcd 3.4 the member list is a local read, so a linearizable read must precede it.
  client_.read_revision([this](const EtcdClient::Response& response) {
    if (response.error.empty()) return list_members(response.endpoint);
    is_polling_ = has_members();
    if (is_polling_) probe_members(members_, std::nullopt);
  });
}

void EtcdMemberManager::list_members(const net::HttpAddress& endpoint) {
  client_.call_method(endpoint, "cluster/member/list", Json::object(), kRequestTimeout,
                      [this](const EtcdClient::Response& response) {
                        std::vector<EtcdMember> members;
                        if (response.error.empty()) {
                          run_guarded([&] { members = parse_members(response.body); });
                        }
                        is_polling_ = !members.empty();
                        if (is_polling_) probe_members(std::move(members), response.endpoint);
                      });
}

void EtcdMemberManager::probe_members(std::vector<EtcdMember> members,
                                      const std::optional<net::HttpAddress>& endpoint) {
  struct Poll {
    std::vector<EtcdMember> members;
    std::size_t pending_count = 0;
  };
  const std::size_t member_count = members.size();
  const auto poll = std::make_shared<Poll>(Poll{std::move(members), member_count});
  const auto finish_probe = [this, poll, endpoint] {
    if (--poll->pending_count != 0) return;
    members_ = poll->members;
    is_polling_ = false;
    if (endpoint) finish_poll(*endpoint);
  };
  for (EtcdMember& member : poll->members) {
    const std::optional<net::HttpAddress> address = parse_etcd_url(member.client_url);
    if (!address) {
      finish_probe();
      continue;
    }
    client_.call_method(*address, "maintenance/status", Json::object(), kRequestTimeout,
                        [&member, finish_probe,
                         has_quorum = endpoint.has_value()](const EtcdClient::Response& response) {
                          const std::uint64_t leader_id = get_etcd_integer(response.body, "leader");
                          member.is_healthy =
                              response.error.empty() && (leader_id != 0 || !has_quorum);
                          member.is_leader = has_quorum && leader_id == member.id;
                          member.alarms = parse_alarms(response.body);
                          finish_probe();
                        });
  }
}

void EtcdMemberManager::finish_poll(const net::HttpAddress& endpoint) {
  run_guarded([&] { save_endpoints(); });
  if (const std::set<std::string> alarms = list_alarms();
      !alarms.empty() && alarm_throttle_.try_acquire(MonotonicClock::now(), kAlarmInterval)) {
    report_event_({.severity = Severity::kWarning,
                   .name = "etcd_alarm",
                   .detail = fmt::format("etcd refuses writes: {}", fmt::join(alarms, ", "))});
  }
  if (!local_member_) return;
  run_guarded([&] {
    if (local_member_) local_member_->handle_members(members_);
  });
  if (!can_declare_failures_) return;
  if (const auto action = policy_.choose_action(members_, MonotonicClock::now(), list_zones_())) {
    execute_action(*action, endpoint);
  }
}

void EtcdMemberManager::execute_action(const EtcdAction& action, const net::HttpAddress& endpoint) {
  Json body = {{"ID", std::to_string(action.member_id)}};
  std::string_view method = "cluster/member/remove";
  std::string_view event_name = "etcd_member_removed";
  if (action.kind == EtcdAction::Kind::kPromote) {
    method = "cluster/member/promote";
    event_name = "etcd_member_promoted";
  } else if (action.kind == EtcdAction::Kind::kAddSelf && local_member_) {
    body = {{"peerURLs", Json::array({local_member_->get_peer_url()})}, {"isLearner", true}};
    method = "cluster/member/add";
    event_name = "etcd_member_added";
  }
  is_polling_ = true;
  client_.call_method(
      endpoint, method, body, kReconfigurationTimeout,
      [this, method, event_name, body](const EtcdClient::Response& response) {
        is_polling_ = false;
        if (response.error.empty())
          return report_event_({.name = event_name, .detail = body.dump()});
        report_event_({.name = "etcd_reconfiguration_failed",
                       .detail = fmt::format("{} {}: {}", method, body.dump(), response.error)});
      });
}

void EtcdMemberManager::load_endpoints() {
  const std::filesystem::path path = config_.process.data_directory / kEndpointsFileName;
  if (!std::filesystem::exists(path)) return;
  saved_urls_ = storage::decode_file_header(kEndpointsMagic, storage::read_file(path)).payload;
  apply_endpoints(saved_urls_);
}

void EtcdMemberManager::save_endpoints() {
  std::string urls;
  for (const EtcdMember& member : members_) {
    if (!member.client_url.empty()) urls += member.client_url + "\n";
  }
  if (urls == saved_urls_) return;
  apply_endpoints(urls);
  storage::Disk(config_.process.data_directory, 0)
      .replace_file(config_.process.data_directory / kEndpointsFileName,
                    {storage::encode_file_header(kEndpointsMagic, urls)});
  saved_urls_ = urls;
}

void EtcdMemberManager::apply_endpoints(const std::string& urls) {
  std::vector<net::HttpAddress> endpoints = config_.etcd.endpoints;
  std::istringstream lines(urls);
  for (std::string url; std::getline(lines, url);) {
    const std::optional<net::HttpAddress> address = parse_etcd_url(url);
    if (address && std::ranges::count(endpoints, *address) == 0) endpoints.push_back(*address);
  }
  client_.set_endpoints(std::move(endpoints));
}

void EtcdMemberManager::run_guarded(const std::function<void()>& action) {
  try {
    action();
  } catch (const std::exception& error) {
    report_event_(
        {.severity = Severity::kWarning, .name = "etcd_management_failed", .detail = error.what()});
  }
}

std::ptrdiff_t EtcdMemberManager::count_healthy_voters() const {
  return std::ranges::count_if(
      members_, [](const EtcdMember& member) { return member.is_healthy && !member.is_learner; });
}

std::set<std::string> EtcdMemberManager::list_alarms() const {
  std::set<std::string> alarms;
  for (const EtcdMember& member : members_)
    alarms.insert(member.alarms.begin(), member.alarms.end());
  return alarms;
}

Json EtcdMemberManager::format_members() const {
  Json members = Json::array();
  for (const EtcdMember& member : members_) {
    members.push_back({{"id", member.name.empty() ? fmt::format("{:x}", member.id) : member.name},
                       {"cabinet", get_etcd_cabinet(member.name)},
                       {"host", parse_etcd_url(member.peer_url).value_or(net::HttpAddress()).host},
                       {"up", member.is_healthy},
                       {"leader", member.is_leader},
                       {"learner", member.is_learner}});
  }
  return members;
}

}  // namespace vmesh::control
