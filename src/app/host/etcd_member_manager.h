#pragma once

#include <cstdint>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/etcd_member_policy.h"
#include "etcd/etcd_client.h"
#include "host/controller_config.h"
#include "host/local_etcd_member.h"

namespace vmesh::control {

// Polls etcd's member list, persists the members' endpoints and gives them to the client. If
// etcd_command is set, it also replaces a lost member. Not thread-safe.
class EtcdMemberManager {
 public:
  // `config` and `client` must outlive this object, and no callback of `client` may run after it.
  EtcdMemberManager(const ControllerConfig& config, EtcdClient& client, std::uint64_t seed,
                    std::function<void(const Event&)> report_event,
                    std::function<EtcdZones()> list_zones);

  // `controller_count` is 0 while reads of etcd fail.
  void handle_tick(bool can_declare_failures, std::size_t controller_count);

  // True once a poll has succeeded.
  [[nodiscard]] bool has_members() const { return !members_.empty(); }
  [[nodiscard]] std::ptrdiff_t count_healthy_voters() const;
  [[nodiscard]] std::set<std::string> list_alarms() const;
  // Returns the "etcd" array of GET /v1/cluster, as of the last poll.
  [[nodiscard]] nlohmann::json format_members() const;

 private:
  [[nodiscard]] Duration get_poll_interval(std::size_t controller_count) const;
  void list_members(const net::HttpAddress& endpoint);
  // `endpoint` is empty if etcd has no quorum. The result is then only reported, never acted on.
  void probe_members(std::vector<EtcdMember> members,
                     const std::optional<net::HttpAddress>& endpoint);
  void finish_poll(const net::HttpAddress& endpoint);
  void execute_action(const EtcdAction& action, const net::HttpAddress& endpoint);
  void load_endpoints();
  void save_endpoints();
  void apply_endpoints(const std::string& urls);
  // Logs what `action` throws. A controller with a failing disk still serves.
  void run_guarded(const std::function<void()>& action);

  const ControllerConfig& config_;
  EtcdClient& client_;
  std::function<void(const Event&)> report_event_;
  std::function<EtcdZones()> list_zones_;
  EtcdMemberPolicy policy_;
  std::optional<LocalEtcdMember> local_member_;
  std::vector<EtcdMember> members_;
  std::string saved_urls_;  // One client URL on each line.
  bool is_polling_ = false;
  bool can_declare_failures_ = false;
  Throttle poll_throttle_;
  Throttle alarm_throttle_;
  Throttle restart_throttle_;
};

}  // namespace vmesh::control
