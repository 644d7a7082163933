#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "control/etcd_member_policy.h"
#include "host/controller_config.h"
#include "system/child_process.h"

namespace vmesh::control {

// The etcd member that a controller runs as its child, after replacing a lost one. Its data is in
// data_directory/etcd-member-ID. Methods throw if the file system or fork fails.
class LocalEtcdMember {
 public:
  // Finds the member of an earlier process. `config` must outlive this object.
  LocalEtcdMember(const ControllerConfig& config, std::function<void(const Event&)> report_event);

  [[nodiscard]] std::string get_peer_url() const;

  // Starts the member if it has data and is not running. That needs no quorum, so a whole cluster
  // can restart.
  void restart_if_exited();
  // Starts the member once `members` lists it as a new learner, and deletes it after its removal.
  void handle_members(const std::vector<EtcdMember>& members);

 private:
  [[nodiscard]] std::filesystem::path get_directory() const;
  [[nodiscard]] std::string get_name() const;
  // Empty `members` restarts the member from its data.
  void start_process(const std::vector<EtcdMember>& members);

  const ControllerConfig& config_;
  std::function<void(const Event&)> report_event_;
  std::uint64_t member_id_ = 0;  // 0 if there is no member.
  int absence_count_ = 0;        // Consecutive member lists without member_id_.
  std::optional<ChildProcess> process_;
};

}  // namespace vmesh::control
