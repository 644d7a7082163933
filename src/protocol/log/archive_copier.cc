#include "log/archive_copier.h"

#include <algorithm>
#include <map>
#include <utility>

#include "core/channel.h"
#include "core/merge_archive.h"
#include "core/merges.h"

namespace vmesh::log {

// A former holder may have the only copy, so `source` need not be assigned. Nothing reads the frame
// log of an archive.
void ArchiveCopier::handle_message(const NodeId& source, const pb::Message& message) {
  const pb::LogMessage& body = message.log();
  if (body.has_copy_request()) {
    logs_[message.log_number()]->handle_copy_request(source, body.copy_request());
  } else if (body.has_copy_reply()) {
    logs_[message.log_number()]->handle_copy_reply(source, body.copy_reply());
  } else if (std::cmp_equal(body.peer_status().logs_size(), logs_.size())) {
    backfill_.handle_peer_status(source, body.peer_status());
    for (LogNumber number = kSourceLog; number < logs_.size(); ++number) {
      const pb::LogStatus& status = body.peer_status().logs(static_cast<int>(number));
      logs_[number]->handle_peer_status(status);
      if (get_position(status.tail()) > logs_[number]->get_records().get_tail() &&
          environment_.disk_share.allows_backfill) {
        logs_[number]->request_copy(source);
      }
    }
  }
}

bool ArchiveCopier::is_archive_holder() const {
  return is_recovery_archive() ||
         (is_merge_archive(config_) &&
          !is_member(config_.membership(), environment_.context.get_node_id()));
}

const RenditionStore* ArchiveCopier::find_ended_archive_store(LogNumber number) const {
  if (!is_merge_archive(config_) || lifecycle_.is_stopped() || number == kFrameLog ||
      number >= logs_.size()) {
    return nullptr;
  }
  const RenditionStore& store = logs_[number]->get_store();
  // A retired generation may have had earlier broadcasts, whose ends are not final.
  const pb::LogState& state =
      logs_[number]->get_records().get_state(logs_[number]->get_applied_index());
  const bool is_last = !is_retired_generation(config_) ||
                       state.checkpoint().broadcast().end_count() >= config_.end_count();
  return store.get_live_edge().broadcast().ended() && is_last ? &store : nullptr;
}

bool ArchiveCopier::is_incomplete_copy() const {
  if (is_recovery_archive()) return backfill_.is_archive_incomplete(config_.membership());
  // A member with a new disk copies nothing until it has reconciled with both of the others.
  if (!is_archive_holder()) return !lifecycle_.is_intact();
  // A merge's archive starts at a renamed segment, so a gap proves nothing.
  const auto has_copied = [&](const NodeId& peer) { return backfill_.has_copied_peer(peer); };
  const auto has_ended = [&](const auto& log) {
    return find_ended_archive_store(log->get_id().number) != nullptr;
  };
  return !has_copied(config_.membership().replicas(0)) &&
         (std::ranges::none_of(list_assigned_nodes(config_.membership()), has_copied) ||
          std::ranges::none_of(logs_, has_ended));
}

bool ArchiveCopier::is_backfilling_archive(bool waits_for_space) const {
  return std::ranges::any_of(list_archive_ids(config_), [&](ChannelId archive_id) {
    const ArchiveCopier* archive = find_archive_(archive_id);
    if (archive == nullptr || archive->lifecycle_.is_stopped()) return false;
    const pb::Membership& holders = archive->config_.membership();
    if (!archive->is_archive_holder()) {
      return archive->environment_.active && archive->backfill_.is_in_progress(holders);
    }
    return (waits_for_space || archive->backfill_.has_archive_space()) &&
           archive->backfill_.is_archive_in_progress(holders);
  });
}

std::vector<NodeId> ArchiveCopier::list_copied_archive_holders() const {
  // A holder may also have the only copy of a merge's archive.
  const auto is_incomplete_merge_archive = [&](ChannelId archive_id) {
    const ArchiveCopier* archive = find_archive_(archive_id);
    return archive != nullptr && !archive->is_recovery_archive() && archive->is_incomplete_copy();
  };
  if (std::ranges::any_of(list_archive_ids(config_), is_incomplete_merge_archive)) return {};
  std::map<NodeId, bool> is_copied_by_holder;
  for (const pb::ArchivedGeneration& generation : config_.archives()) {
    const ArchiveCopier* archive = find_archive_(generation.id());
    if (archive == nullptr || archive->lifecycle_.is_stopped()) return {};
    for (const NodeId& holder : archive->config_.membership().retiring_replicas()) {
      is_copied_by_holder.try_emplace(holder, true).first->second &=
          archive->backfill_.has_copied_peer(holder);
    }
  }
  std::vector<NodeId> holders;
  for (const auto& [holder, is_copied] : is_copied_by_holder) {
    if (is_copied) holders.push_back(holder);
  }
  return holders;
}

bool ArchiveCopier::has_incomplete_archive() const {
  const auto is_incomplete = [&](ChannelId archive_id) {
    const ArchiveCopier* archive = find_archive_(archive_id);
    return archive != nullptr && archive->is_incomplete_copy();
  };
  return std::ranges::any_of(list_archive_ids(config_), is_incomplete);
}

}  // namespace vmesh::log
