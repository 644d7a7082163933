#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "sim/workload.h"
#include "support/token_signer.h"

namespace vmesh::sim {

// A paid service's backend and its customers, if the scenario has signed channels. Checks P31.
//
// The workload's own viewers share one session for each channel, which must never be refused.
class SignedPlayback {
 public:
  SignedPlayback(Cluster& cluster, History& history, Workload& workload, std::uint64_t seed)
      : cluster_(cluster),
        environment_(cluster.get_environment()),
        history_(history),
        workload_(workload),
        random_(seed) {}

  // Call before the channels are created.
  void create_main_key();
  // Signs channels, revokes viewers, and creates and deletes keys, at random times from now on.
  void start_changes();
  // Stops the changes. Every running node must come to refuse each viewer that has lost access.
  void check_refusals();

 private:
  using Kind = control::ControlRequest::Kind;

  struct Viewer {
    std::string channel;
    std::string id;
    std::string key_id;
    delivery::ViewerCredentials credentials;
    bool may_be_refused = false;  // A request to end its access was sent.
    // When such a request was first confirmed. No segment with a later frame may reach the viewer.
    std::optional<MonotonicTime> end_time;
  };

  // Calls `on_success` if a random controller answers 200.
  void send_change(control::ControlRequest request, const Task& on_success);
  void create_key(const std::string& id, const Task& on_success);
  void make_random_change();
  void sign_channel(const std::string& channel);
  // From `time` on, viewers without a valid session get no new segment.
  void add_signed_channel(const std::string& channel, MonotonicTime time);
  void join_viewer(const std::string& channel);
  void revoke_viewer(Viewer& viewer);
  void delete_key(const std::string& id);
  void request_segment(const Viewer& viewer);
  void check_segment(const Viewer& viewer, const ViewerRequest& request) const;

  Cluster& cluster_;
  Environment& environment_;
  History& history_;
  Workload& workload_;
  Random random_;
  std::optional<TokenSigner> signer_;
  std::vector<std::string> key_ids_;  // Confirmed, and without a request to delete them.
  std::map<std::string, ChannelId> creation_ids_;
  std::set<std::string> signed_channels_;  // Confirmed.
  std::deque<Viewer> viewers_;
  std::size_t name_count_ = 0;
  bool is_changing_ = false;
};

}  // namespace vmesh::sim
