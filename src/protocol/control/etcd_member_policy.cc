#include "control/etcd_member_policy.h"

#include <algorithm>
#include <utility>

namespace vmesh::control {
namespace {

constexpr Duration kMaxCountedInterval = 3s;
constexpr std::size_t kMinVoterCountForRemoval = 3;
// A better host may lack etcd_command, so the others only wait this many times longer.
constexpr int kDeferralFactor = 3;

std::string get_zone(const EtcdZones& zones, const std::string& cabinet) {
  const auto zone = zones.zones_by_cabinet.find(cabinet);
  return zone == zones.zones_by_cabinet.end() ? cabinet : zone->second;
}

// Counts the healthy voters in the zone of `cabinet`.
std::ptrdiff_t count_zone_voters(const std::vector<EtcdMember>& members, const EtcdZones& zones,
                                 const std::string& cabinet) {
  return std::ranges::count_if(members, [&](const EtcdMember& member) {
    return member.is_healthy && !member.is_learner &&
           get_zone(zones, get_etcd_cabinet(member.name)) == get_zone(zones, cabinet);
  });
}

}  // namespace

std::string get_etcd_cabinet(const std::string& member_name) {
  const std::size_t suffix = member_name.rfind("-etcd");
  return suffix == std::string::npos ? std::string() : member_name.substr(0, suffix);
}

void EtcdMemberPolicy::update_durations(const std::vector<EtcdMember>& members, MonotonicTime now) {
  Duration interval = now - std::exchange(update_time_, now);
  if (interval > kMaxCountedInterval) interval = {};
  std::map<std::uint64_t, Duration> durations;
  for (const EtcdMember& member : members) {
    if (member.is_healthy && !member.is_learner) continue;
    const auto previous = failure_durations_.find(member.id);
    durations[member.id] =
        previous == failure_durations_.end() ? Duration() : previous->second + interval;
  }
  failure_durations_ = std::move(durations);
  const bool has_vacancy = members.size() < options_.member_count;
  vacancy_duration_ = has_vacancy ? vacancy_duration_ + interval : Duration();
  if (has_vacancy) return;
  has_removed_member_ = false;
  if (std::exchange(has_added_self_, false)) ++attempt_count_;
  if (std::ranges::none_of(members, &EtcdMember::is_learner)) attempt_count_ = 0;
}

bool EtcdMemberPolicy::has_better_host(const std::vector<EtcdMember>& members,
                                       const EtcdZones& zones) const {
  return count_zone_voters(members, zones, options_.cabinet) > 0 &&
         std::ranges::any_of(zones.live_cabinets, [&](const std::string& cabinet) {
           return count_zone_voters(members, zones, cabinet) == 0;
         });
}

const EtcdMember* EtcdMemberPolicy::find_misplaced_member(const std::vector<EtcdMember>& members,
                                                          const EtcdZones& zones) const {
  if (members.size() < std::max(options_.member_count, kMinVoterCountForRemoval) ||
      !failure_durations_.empty() || count_zone_voters(members, zones, options_.cabinet) > 0) {
    return nullptr;
  }
  // Every controller chooses the same one. Only a replacement is stopped by its controller.
  const EtcdMember* misplaced = nullptr;
  for (const EtcdMember& member : members) {
    if (member.name.ends_with("-etcd-replacement") &&
        (misplaced == nullptr || member.id > misplaced->id) &&
        count_zone_voters(members, zones, get_etcd_cabinet(member.name)) > 1) {
      misplaced = &member;
    }
  }
  return misplaced;
}

std::optional<EtcdAction> EtcdMemberPolicy::choose_action(const std::vector<EtcdMember>& members,
                                                          MonotonicTime now,
                                                          const EtcdZones& zones) {
  const Duration interval = std::min(now - update_time_, kMaxCountedInterval);
  update_durations(members, now);
  has_moved_member_ &= count_zone_voters(members, zones, options_.cabinet) == 0;
  const EtcdMember* misplaced = has_moved_member_ ? nullptr : find_misplaced_member(members, zones);
  misplacement_duration_ = misplaced == nullptr ? Duration() : misplacement_duration_ + interval;
  if (misplaced != nullptr && misplacement_duration_ >= options_.member_timeout) {
    has_moved_member_ = has_removed_member_ = true;
    return EtcdAction{EtcdAction::Kind::kRemove, misplaced->id};
  }
  const Duration timeout =
      options_.member_timeout * (has_better_host(members, zones) ? kDeferralFactor : 1);
  const auto is_in_cabinet = [&](const EtcdMember& member) {
    return get_etcd_cabinet(member.name) == options_.cabinet;
  };
  const auto learner = std::ranges::find_if(members, &EtcdMember::is_learner);
  if (learner != members.end()) {
    if (failure_durations_[learner->id] < options_.member_timeout / 2) {
      // Raft drops concurrent configuration changes, so only the learner's cabinet promotes it.
      if (!learner->is_healthy || !is_in_cabinet(*learner)) return std::nullopt;
      return EtcdAction{EtcdAction::Kind::kPromote, learner->id};
    }
    return EtcdAction{EtcdAction::Kind::kRemove, learner->id};
  }
  if (members.size() < options_.member_count && std::ranges::none_of(members, is_in_cabinet) &&
      (has_removed_member_ || vacancy_duration_ >= (1 + attempt_count_) * timeout / 3)) {
    has_added_self_ = true;
    return EtcdAction{EtcdAction::Kind::kAddSelf};
  }
  if (members.size() < kMinVoterCountForRemoval) return std::nullopt;
  for (const EtcdMember& lost : members) {
    if (lost.is_healthy || failure_durations_[lost.id] < timeout) continue;
    // A member that nobody replaces is better kept: it may return.
    if (std::ranges::any_of(members, [&](const EtcdMember& member) {
          return member.id != lost.id && is_in_cabinet(member);
        })) {
      continue;
    }
    has_removed_member_ = true;
    return EtcdAction{EtcdAction::Kind::kRemove, lost.id};
  }
  return std::nullopt;
}

}  // namespace vmesh::control
