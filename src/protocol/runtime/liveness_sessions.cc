#include "runtime/liveness_sessions.h"

#include <algorithm>
#include <utility>

#include "runtime/busy_tick.h"

namespace vmesh {
namespace {

// Encoded, for values below 2^49: with the reply's fields, or with a release and its successor.
constexpr std::size_t kMaxRenewalSize = 71;
constexpr std::size_t kMaxReleaseSize = 134;

}  // namespace

void LivenessSessions::renew_lease(const NodeId& replica, const pb::Heartbeat::Lease& lease,
                                   bool is_overdue) {
  Session& session = sessions_[replica];
  session.leases.push_back(lease);
  session.is_overdue |= is_overdue;
}

void LivenessSessions::release_lease(const NodeId& replica, const pb::Heartbeat::Lease& lease) {
  Session& session = sessions_[replica];
  session.releases.push_back({lease, context_.get_time()});
  send_leases(replica, session, {lease});
  request_busy_tick(context_);
}

void LivenessSessions::handle_reply(const NodeId& replica, const pb::Heartbeat& reply) {
  const auto entry = sessions_.find(replica);
  if (entry == sessions_.end()) return;
  Session& session = entry->second;
  session.reply_time_ns = reply.reply_time_ns();
  session.answered_time = MonotonicTime(Duration(reply.send_time_ns()));
  for (const pb::Heartbeat::Lease& lease : reply.leases()) {
    if (!lease.has_release()) continue;
    std::erase_if(session.releases, [&](const Release& release) {
      return release.lease.release().token() == lease.release().token();
    });
  }
}

void LivenessSessions::send_heartbeats(bool is_periodic) {
  const MonotonicTime now = context_.get_time();
  const Settings& settings = context_.get_settings();
  for (auto entry = sessions_.begin(); entry != sessions_.end();) {
    auto& [replica, session] = *entry;
    std::erase_if(session.releases, [&](const Release& release) {
      return now - release.time >= settings.lease_duration;
    });
    if (session.leases.empty() && session.releases.empty()) {
      entry = sessions_.erase(entry);
      continue;
    }
    const bool is_overdue = std::exchange(session.is_overdue, false);
    if (!is_overdue && !is_periodic) session.leases.clear();
    const bool omits_reply =
        !is_overdue && session.releases.empty() &&
        now + settings.heartbeat_interval <= session.answered_time + get_reply_interval(settings);
    for (const Release& release : session.releases) session.leases.push_back(release.lease);
    if (!session.releases.empty()) request_busy_tick(context_);
    send_leases(replica, session, session.leases, omits_reply);
    session.leases.clear();
    ++entry;
  }
}

void LivenessSessions::send_leases(const NodeId& replica, const Session& session,
                                   const std::vector<pb::Heartbeat::Lease>& leases,
                                   bool omits_reply) {
  for (auto lease = leases.begin(); lease != leases.end();) {
    pb::Message message;
    pb::Heartbeat& heartbeat = *message.mutable_log()->mutable_heartbeat();
    heartbeat.set_send_time_ns(context_.get_time().time_since_epoch().count());
    heartbeat.set_omits_reply(omits_reply);
    if (session.reply_time_ns) heartbeat.set_reply_time_ns(*session.reply_time_ns);
    // The envelope is smaller than one renewal.
    for (std::size_t size = kMaxRenewalSize;
         lease != leases.end() && size + kMaxReleaseSize <= kMaxDatagramMessageSize; ++lease) {
      size += lease->has_release() ? kMaxReleaseSize : kMaxRenewalSize;
      *heartbeat.add_leases() = *lease;
    }
    context_.send(replica, std::move(message), Lane::kDatagram);
  }
}

MonotonicTime answer_heartbeat(const Context& context, const NodeId& holder,
                               pb::Heartbeat& heartbeat) {
  const MonotonicTime now = context.get_time();
  const Duration lease_duration = context.get_settings().lease_duration;
  // A third of the lease covers a reply interval, a round trip and a lost reply.
  const MonotonicTime min_fresh_time = now - lease_duration / 3;
  const MonotonicTime echo_time =
      heartbeat.has_reply_time_ns() ? MonotonicTime(Duration(heartbeat.reply_time_ns())) : now;
  heartbeat.set_reply_time_ns(now.time_since_epoch().count());
  return now + context.get_link(holder).processing_delay -
         (min_fresh_time - std::clamp(echo_time, min_fresh_time - lease_duration, min_fresh_time));
}

}  // namespace vmesh
