#include "control/tail_merge.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "core/channel.h"
#include "core/defects.h"
#include "core/merge_archive.h"
#include "core/merges.h"
#include "core/parts.h"
#include "log/record_log.h"

namespace vmesh::control {
namespace {

// Exceeds the number of epochs that began without either survivor learning of them.
constexpr std::uint64_t kEpochGap = 1'000'000;
constexpr int kMaxMergeCount = 8;
constexpr std::size_t kSurvivorCount = 2;

// Returns the intact replicas that have reported their logs under the current, sealed membership.
std::vector<NodeId> get_sealed_replicas(const pb::ChannelConfig& config,
                                        const ChannelReports& reports) {
  std::vector<NodeId> node_ids;
  for (const NodeId& node_id : config.membership().replicas()) {
    const pb::ReplicaReport& report = reports.get_replica(config.id(), node_id);
    if (report.intact() && report.sealed_membership_number() == config.membership().number() &&
        static_cast<LogNumber>(report.sealed_logs_size()) == get_log_count(config)) {
      node_ids.push_back(node_id);
    }
  }
  return node_ids;
}

const pb::SealedLog& select_recent_log(const pb::SealedLog& left, const pb::SealedLog& right) {
  return log::get_position(left.tail()) < log::get_position(right.tail()) ? right : left;
}

MediaId get_tail_part(const pb::SealedLog& log) {
  return {log.next_sequence(), log.next_part_index()};
}

// Returns the end of the segments and parts that are certainly committed. A later one may have been
// listed too, but the lost replica and a rolled-back one may also have committed another version.
MediaId get_saved_end(const pb::SealedLog& left, const pb::SealedLog& right) {
  if (has_defect("merge_keeps_names")) return get_tail_part(select_recent_log(left, right));
  const Epoch epoch = left.tail().epoch();
  const bool have_accepted_same_epoch = right.tail().epoch() == epoch &&
                                        left.promised_epoch() == epoch &&
                                        right.promised_epoch() == epoch;
  return std::max({MediaId(left.saved_end(), left.saved_part_count()),
                   MediaId(right.saved_end(), right.saved_part_count()),
                   have_accepted_same_epoch ? std::min(get_tail_part(left), get_tail_part(right))
                                            : MediaId(0, 0)});
}

// True if the replica that the last merge excluded is sealed with the logs that it held before.
// It copies no record until its readmission, which would have taken another membership number.
bool has_retained_logs(const pb::ChannelConfig& config, const ChannelReports& reports,
                       const std::vector<NodeId>& survivors) {
  const pb::Merge& merge = get_last_merge(config);
  return contains_node(survivors, merge.excluded_replica()) && !is_unverified(merge) &&
         config.membership().number() == merge.membership_number() + 1 &&
         reports.get_replica(config.id(), merge.excluded_replica())
                 .sealed_logs(kFrameLog)
                 .tail()
                 .index() != 0;
}

// Returns nothing if the tails are inconsistent. Sets only the fields that the logs determine.
std::optional<pb::Merge> merge_tails(const pb::ChannelConfig& config, const ChannelReports& reports,
                                     const std::vector<NodeId>& survivors) {
  const pb::ReplicaReport& left = reports.get_replica(config.id(), survivors.at(0));
  const pb::ReplicaReport& right = reports.get_replica(config.id(), survivors.at(1));
  // Two disks that precede the last merge hold every commit. Its tails may have further records,
  // which only the lost survivor held.
  const bool allows_lower_tails = has_retained_logs(config, reports, survivors);
  const pb::Merge& previous = get_last_merge(config);
  const pb::SealedLog& frames =
      select_recent_log(left.sealed_logs(kFrameLog), right.sealed_logs(kFrameLog));
  pb::Merge merge;
  *merge.mutable_session() =
      (&frames == &left.sealed_logs(kFrameLog) ? left : right).last_session();
  std::uint64_t highest_epoch = previous.epoch();
  for (int number = 0; number < left.sealed_logs_size(); ++number) {
    const pb::SealedLog& left_log = left.sealed_logs(number);
    const pb::SealedLog& right_log = right.sealed_logs(number);
    const pb::SealedLog& recent = select_recent_log(left_log, right_log);
    const pb::MergedLog& earlier =
        previous.logs().empty() ? pb::MergedLog::default_instance() : previous.logs(number);
    pb::MergedLog& merged = *merge.add_logs();
    *merged.mutable_tail() = recent.tail();
    merged.set_next_sequence(recent.next_sequence());
    const MediaId saved_end =
        std::max(get_saved_end(left_log, right_log),
                 MediaId(earlier.first_renamed_sequence(), earlier.saved_part_count()));
    merged.set_first_renamed_sequence(saved_end.sequence);
    merged.set_saved_part_count(saved_end.part_index);
    highest_epoch =
        std::max({highest_epoch, left_log.promised_epoch(), right_log.promised_epoch()});
    if (merged.first_renamed_sequence() > merged.next_sequence() ||
        (!allows_lower_tails &&
         log::get_position(recent.tail()) < log::get_position(earlier.tail())) ||
        recent.input().index() > frames.tail().index() ||
        recent.input().epoch() > frames.tail().epoch() ||
        (number == kSourceLog && recent.input().index() < frames.base_index())) {
      return std::nullopt;
    }
  }
  merge.set_epoch(highest_epoch + kEpochGap);
  return merge;
}

// True if a tail of `merge` is below that of the last merge, which no reconciliation would accept.
bool has_lower_tail(const pb::ChannelConfig& config, const pb::Merge& merge) {
  const auto is_at_least = [](const pb::MergedLog& recent, const pb::MergedLog& earlier) {
    return log::get_position(recent.tail()) >= log::get_position(earlier.tail());
  };
  return !config.merges().empty() &&
         !std::ranges::equal(merge.logs(), get_last_merge(config).logs(), is_at_least);
}

RepairStep begin_membership(pb::Membership& membership, std::string_view name) {
  increment_membership_number(membership);
  return {name, fmt::format("replicas=[{}], membership_number={}",
                            fmt::join(membership.replicas(), ","), membership.number())};
}

std::optional<RepairStep> leave_sealed_phase(pb::ChannelConfig& config,
                                             const ChannelReports& reports) {
  pb::Membership& membership = *config.mutable_membership();
  const std::vector<NodeId> survivors = get_sealed_replicas(config, reports);
  if (survivors.size() < kSurvivorCount) return std::nullopt;
  std::optional<pb::Merge> merge = merge_tails(config, reports, survivors);
  const bool needs_merge =
      merge && survivors.size() == kSurvivorCount && has_lower_tail(config, *merge);
  // The third replica has returned in time, so the usual reconciliation succeeds.
  if (!needs_merge && std::ranges::all_of(membership.replicas(), [&](const NodeId& node_id) {
        return reports.get_replica(config.id(), node_id).sealed_membership_number() != 0;
      })) {
    return begin_membership(membership, "membership_unsealed");
  }
  if (!merge) return std::nullopt;
  RepairStep step = begin_membership(membership, "tails_merged");
  membership.mutable_survivors()->Add(survivors.begin(), survivors.end());
  merge->set_number(get_last_merge(config).number() + 1);
  merge->set_generation_offset(get_last_merge(config).generation_offset() + config.end_count());
  merge->set_membership_number(membership.number());
  *merge->mutable_survivors() = membership.survivors();
  for (const NodeId& node_id : membership.replicas()) {
    if (!contains_node(survivors, node_id)) merge->set_excluded_replica(node_id);
  }
  step.detail += ", excluded_replica=" + merge->excluded_replica();
  if (config.merges_size() == kMaxMergeCount) config.mutable_merges()->DeleteSubrange(0, 1);
  *config.add_merges() = *std::move(merge);
  return step;
}

// Records what the excluded replica of a merge has found on its return.
std::optional<RepairStep> record_merge_outcome(pb::ChannelConfig& config,
                                               const ChannelReports& reports) {
  for (pb::Merge& merge : *config.mutable_merges()) {
    const pb::ReplicaReport& report = reports.get_replica(config.id(), merge.excluded_replica());
    if (!is_unverified(merge)) continue;
    const std::string detail = fmt::format("merge_number={}, excluded_replica={}", merge.number(),
                                           merge.excluded_replica());
    if (report.excluding_merge_number() != merge.number()) {
      if (merge.outcome() != pb::MERGE_OUTCOME_UNKNOWN || !is_voting(config, report)) continue;
      // The survivors are then trusted as in a reconciliation with an empty disk.
      merge.set_outcome(pb::MERGE_OUTCOME_LOGS_LOST);
      return RepairStep{"excluded_logs_lost", detail};
    }
    const bool needs_archive = report.has_unmerged_commits();
    merge.set_outcome(needs_archive ? pb::MERGE_OUTCOME_ARCHIVED : pb::MERGE_OUTCOME_COMPLETE);
    LogNumber number = 0;
    for (pb::MergedLog& log : *merge.mutable_logs()) {
      // A lower tail may lack a record that the survivors have listed.
      log.set_is_archived(needs_archive &&
                          std::ranges::count(report.current_log_numbers(), number) > 0);
      log.set_has_renamed_commit(std::ranges::count(report.renamed_commit_log_numbers(), number) >
                                 0);
      ++number;
    }
    // A replica that has not been active since holds nothing that a later merge without it lacks.
    for (pb::Merge& later : *config.mutable_merges()) {
      if (!report.intact() && later.number() > merge.number() && is_unverified(later) &&
          later.excluded_replica() == merge.excluded_replica()) {
        later.set_outcome(pb::MERGE_OUTCOME_COMPLETE);
      }
    }
    return RepairStep{needs_archive ? "unmerged_data_archived" : "merge_verified", detail};
  }
  return std::nullopt;
}

// Requires that the node of the excluded replica has started a new one.
std::optional<RepairStep> readmit_replica(pb::ChannelConfig& config,
                                          const ChannelReports& reports) {
  pb::Membership& membership = *config.mutable_membership();
  const NodeId& node_id = get_last_merge(config).excluded_replica();
  const pb::ReplicaReport& report = reports.get_replica(config.id(), node_id);
  const auto get_report = [&](const NodeId& id) -> const pb::ReplicaReport& {
    return reports.get_replica(config.id(), id);
  };
  const auto is_merged = [&](const NodeId& id) { return is_voting(config, get_report(id)); };
  const auto is_empty = [&](const NodeId& id) {
    return get_report(id).reconciling() && !get_report(id).intact();
  };
  // A process can become intact only while its node is excluded, so the readmission waits for that.
  if (report.intact()) {
    if (!std::ranges::all_of(membership.survivors(), is_merged) &&
        std::ranges::none_of(membership.survivors(), is_empty)) {
      return std::nullopt;
    }
    // Only the lost disk may have held the merged tails. The sealed reports show whether it did.
    if (std::ranges::none_of(membership.survivors(), is_merged) &&
        membership.number() == get_last_merge(config).membership_number() &&
        !std::ranges::all_of(membership.survivors(), is_empty)) {
      return seal_membership(membership);
    }
    return begin_membership(membership, "replica_readmitted");
  }
  if (membership.joining_process_token() == report.process_token()) return std::nullopt;
  membership.set_joining_process_token(report.process_token());
  return RepairStep{"excluded_replica_returned", "excluded_replica=" + node_id};
}

}  // namespace

RepairStep seal_membership(pb::Membership& membership) {
  RepairStep step = begin_membership(membership, "membership_sealed");
  membership.set_sealed(true);
  return step;
}

bool has_inconsistent_tails(const pb::ChannelConfig& config, const ChannelReports& reports) {
  const std::vector<NodeId> survivors = get_sealed_replicas(config, reports);
  return survivors.size() == kSurvivorCount && !merge_tails(config, reports, survivors);
}

bool is_excluded_replica_returning(const pb::ChannelConfig& config, const ChannelReports& reports) {
  const auto& survivors = config.membership().survivors();
  const auto is_intact = [&](const NodeId& id) {
    return reports.get_replica(config.id(), id).intact();
  };
  const pb::ReplicaReport& report =
      reports.get_replica(config.id(), get_last_merge(config).excluded_replica());
  // Without a token, `intact` may describe logs that the node is about to drop.
  return std::ranges::any_of(survivors, is_intact) && report.channel_id() != 0 &&
         (!report.intact() || report.process_token() == 0);
}

Duration get_silence_duration(const pb::ChannelConfig& config, const ChannelReports& reports,
                              const NodeId& node_id) {
  std::uint64_t duration_ms = 0;
  for (const NodeId& peer : config.membership().replicas()) {
    const auto& durations = reports.get_replica(config.id(), peer).peer_silence_ms();
    if (const auto entry = durations.find(node_id); entry != durations.end()) {
      duration_ms = std::max(duration_ms, entry->second);
    }
  }
  return std::chrono::milliseconds(duration_ms);
}

std::optional<RepairStep> update_merge(pb::ChannelConfig& config, const ChannelReports& reports,
                                       const std::function<bool(const NodeId&)>& is_lost) {
  pb::Membership& membership = *config.mutable_membership();
  if (membership.sealed()) return leave_sealed_phase(config, reports);
  if (std::optional<RepairStep> step = record_merge_outcome(config, reports)) return step;
  const auto get_report = [&](const NodeId& node_id) -> const pb::ReplicaReport& {
    return reports.get_replica(config.id(), node_id);
  };
  if (!membership.survivors().empty()) {
    // The joint phase ends first. Until then, joining_process_token names the new member.
    if (!membership.next_replicas().empty()) return std::nullopt;
    const NodeId& excluded = get_last_merge(config).excluded_replica();
    // Without a token, the report may describe logs that the node is about to drop.
    if (get_report(excluded).process_token() == 0 || is_lost(excluded)) return std::nullopt;
    if (std::optional<RepairStep> step = readmit_replica(config, reports)) return step;
  }
  std::vector<NodeId> survivors(membership.replicas().begin(), membership.replicas().end());
  std::erase_if(survivors,
                [&](const NodeId& id) { return is_lost(id) || get_report(id).stopped(); });
  if (survivors.size() != kSurvivorCount ||
      !std::ranges::all_of(survivors, &pb::ReplicaReport::intact, get_report) ||
      std::ranges::none_of(survivors, &pb::ReplicaReport::reconciling, get_report)) {
    return std::nullopt;
  }
  return seal_membership(membership);
}

std::optional<RepairStep> expire_merge_archive(pb::ChannelConfig& config) {
  for (pb::Merge& merge : *config.mutable_merges()) {
    if (merge.outcome() != pb::MERGE_OUTCOME_ARCHIVED) continue;
    merge.set_outcome(pb::MERGE_OUTCOME_EXPIRED);
    return RepairStep{"archives_expired", fmt::format("merge_number={}", merge.number())};
  }
  return std::nullopt;
}

}  // namespace vmesh::control
