#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/time.h"

namespace vmesh::control {

struct EtcdMember {
  std::uint64_t id = 0;
  std::string name;  // Empty until the member first starts.
  std::string peer_url;
  std::string client_url;  // Empty until the member first starts.
  bool is_learner = false;
  bool is_healthy = false;  // It answered this controller, and has a leader.
  bool is_leader = false;
  std::vector<std::string> alarms;  // Of the whole etcd cluster. A new member would not clear them.
};

// Returns CABINET for a name that starts with "CABINET-etcd", and an empty string otherwise.
[[nodiscard]] std::string get_etcd_cabinet(const std::string& member_name);

struct EtcdAction {
  enum class Kind : std::uint8_t { kRemove, kAddSelf, kPromote };
  Kind kind = Kind::kAddSelf;
  std::uint64_t member_id = 0;  // kRemove and kPromote.
};

struct EtcdZones {
  std::map<std::string, std::string> zones_by_cabinet;  // Any other cabinet is a zone of its own.
  std::set<std::string> live_cabinets;                  // Those whose controller is up.
};

// Decides when a controller replaces an etcd member with one of its own. Performs no I/O.
// Controllers need no agreement: removal is idempotent, and etcd admits one learner at a time.
class EtcdMemberPolicy {
 public:
  struct Options {
    std::string cabinet;
    std::size_t member_count = 3;
    Duration member_timeout = 45s;  // Should differ between controllers.
  };

  explicit EtcdMemberPolicy(Options options) : options_(std::move(options)) {}

  // Call about once a second, but only while etcd has a quorum and this controller can declare
  // failures. The time between calls counts toward timeouts only up to a few seconds.
  [[nodiscard]] std::optional<EtcdAction> choose_action(const std::vector<EtcdMember>& members,
                                                        MonotonicTime now,
                                                        const EtcdZones& zones = {});

 private:
  // True if a healthy member is in this controller's zone, and a live controller in a zone without.
  [[nodiscard]] bool has_better_host(const std::vector<EtcdMember>& members,
                                     const EtcdZones& zones) const;
  // Returns a replacement that shares its zone, if this controller's zone could take it over.
  [[nodiscard]] const EtcdMember* find_misplaced_member(const std::vector<EtcdMember>& members,
                                                        const EtcdZones& zones) const;
  void update_durations(const std::vector<EtcdMember>& members, MonotonicTime now);

  Options options_;
  MonotonicTime update_time_ = kDistantPast;
  std::map<std::uint64_t, Duration> failure_durations_;  // Unhealthy members and learners.
  Duration vacancy_duration_{};
  Duration misplacement_duration_{};
  bool has_moved_member_ =
      false;  // Until its zone has a voter. A failing host thus tries only once.
  bool has_removed_member_ = false;  // This controller then fills the vacancy at once.
  bool has_added_self_ = false;
  int attempt_count_ = 0;  // Its learners for this vacancy. Each lets other controllers go first.
};

}  // namespace vmesh::control
