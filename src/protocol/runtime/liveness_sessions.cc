#include "runtime/liveness_sessions.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "runtime/congestion.h"
#include "runtime/context.h"

namespace vmesh {
namespace {

// Encoded, for values below 2^49: with the reply's fields, or with a release and its successor.
constexpr std::size_t kMaxRenewalSize = 71;
constexpr std::size_t kMaxReleaseSize = 134;
constexpr int kOverloadIntervalFactor = 3;
// A lost heartbeat is then repeated before the replica considers its leases overdue.
constexpr Duration kMaxNoticeDelay = 230ms;

}  // namespace

LivenessSessions::Session::Session(LivenessSessions& sessions, const NodeId& replica)
    : replica(replica),
      timer(sessions.context_.get_timers(), [&sessions, this] { sessions.handle_timeout(*this); }) {
}

LivenessSessions::Session& LivenessSessions::use_session(const NodeId& replica) {
  used_replicas_.push_back(replica);
  return sessions_.try_emplace(replica, *this, replica).first->second;
}

void LivenessSessions::attach_lease(const NodeId& replica, LeaseHolder& holder) {
  Session& session = use_session(replica);
  session.holders.push_back(&holder);
  session.next_time = std::min(session.next_time, context_.get_time());
}

void LivenessSessions::detach_lease(const NodeId& replica, const LeaseHolder& holder) {
  std::erase(use_session(replica).holders, &holder);
}

void LivenessSessions::release_lease(const NodeId& replica, const pb::Heartbeat::Lease& lease) {
  Session& session = use_session(replica);
  session.releases.push_back({lease, context_.get_time()});
  session.next_time = std::min(session.next_time, context_.get_time());
}

void LivenessSessions::handle_append(const NodeId& replica, Duration notice_delay) {
  std::optional<Duration>& delay = use_session(replica).notice_delay;
  delay = std::min(delay.value_or(notice_delay), notice_delay);
}

void LivenessSessions::handle_reply(const NodeId& replica, const pb::Heartbeat& reply) {
  if (!sessions_.contains(replica)) return;
  Session& session = use_session(replica);
  session.reply_time_ns = reply.reply_time_ns();
  for (const pb::Heartbeat::Lease& lease : reply.leases()) {
    if (!lease.has_release()) continue;
    std::erase_if(session.releases, [&](const Release& release) {
      return release.lease.release().token() == lease.release().token();
    });
  }
}

void LivenessSessions::handle_channel_change(ChannelId channel_id) {
  std::vector<LeaseHolder*> holders;
  for (const auto& [replica, session] : sessions_) {
    std::ranges::copy_if(session.holders, std::back_inserter(holders), [&](const auto* holder) {
      return holder->get_channel_id() == channel_id;
    });
  }
  for (LeaseHolder* holder : holders) holder->update_membership();
}

void LivenessSessions::flush_sessions() {
  const MonotonicTime now = context_.get_time();
  for (const NodeId& replica : std::exchange(used_replicas_, {})) {
    const auto entry = sessions_.find(replica);
    if (entry == sessions_.end()) continue;
    Session& session = entry->second;
    if (session.holders.empty() && session.releases.empty()) {
      sessions_.erase(entry);
      continue;
    }
    if (session.notice_delay || session.next_time <= now) {
      const Duration interval = compute_interval(session);
      if (should_join_append(session, interval)) send_heartbeat(session, interval);
      session.notice_delay.reset();
    }
    schedule_heartbeat(session);
  }
}

void LivenessSessions::handle_timeout(Session& session) {
  session.next_time = context_.get_time();
  std::erase_if(session.releases, [&](const Release& release) {
    return context_.get_time() - release.time >= context_.get_settings().lease_duration;
  });
  used_replicas_.push_back(session.replica);
}

Duration LivenessSessions::compute_interval(const Session& session) const {
  const Settings& settings = context_.get_settings();
  Duration interval = Duration::max();
  for (const LeaseHolder* holder : session.holders) {
    interval = std::min(interval, holder->get_heartbeat_interval());
  }
  // Heartbeats overtake waiting messages, so frequent ones would keep a node short of CPU time.
  // In a congested network they would lengthen the queue. If only this node is congested, a long
  // interval would also delay its replacement.
  const LinkEstimate link = context_.get_link(session.replica);
  const Duration congestion_delay =
      std::max(get_holder_congestion(link),
               std::min(link.congestion_delay, 2 * settings.heartbeat_interval));
  const Duration excess_delay =
      link.processing_delay + congestion_delay - settings.heartbeat_interval;
  return std::chrono::floor<std::chrono::milliseconds>(
      std::min(std::max(interval, kOverloadIntervalFactor * excess_delay),
               get_max_heartbeat_interval(settings)));
}

MonotonicTime LivenessSessions::get_confirmed_time(const Session& session) const {
  MonotonicTime time = context_.get_time() + get_max_heartbeat_interval(context_.get_settings());
  for (const LeaseHolder* holder : session.holders) {
    time = std::min(time, holder->get_renewal_time(session.replica) +
                              context_.get_settings().heartbeat_interval);
  }
  return time;
}

// Many appends in quick succession carry few heartbeats, and nodes that lack CPU time get fewer.
bool LivenessSessions::should_join_append(const Session& session, Duration interval) const {
  const MonotonicTime now = context_.get_time();
  if (session.next_time <= now) return true;
  const Duration elapsed = now - session.send_time;
  const Duration min_gain = context_.get_settings().heartbeat_interval / 2;
  if (elapsed + min_gain < context_.get_link(session.replica).processing_delay) return false;
  return now + interval - session.next_time >= min_gain + interval / 4 ||
         elapsed >= std::max(min_gain, (session.next_time - session.send_time) / 4);
}

void LivenessSessions::send_heartbeat(Session& session, Duration interval) {
  const MonotonicTime now = context_.get_time();
  const Settings& settings = context_.get_settings();
  pb::Heartbeat header;
  header.set_interval_ms(interval / 1ms);
  header.set_renewal_time_ns(
      (now + get_lease_extension(settings, header)).time_since_epoch().count());
  if (session.reply_time_ns) header.set_reply_time_ns(*session.reply_time_ns);
  const MonotonicTime confirmed_time = get_confirmed_time(session);
  // Covers a late timer, and the sync before the reply to an append.
  const Duration tolerance = settings.heartbeat_interval / 5;
  session.reply_due_time = kDistantPast;
  if (session.releases.empty()) {
    header.set_omits_reply(now + interval <=
                           confirmed_time + settings.heartbeat_interval + tolerance);
    if (session.notice_delay > Duration::zero() && session.notice_delay <= kMaxNoticeDelay &&
        now <= confirmed_time + 2 * settings.heartbeat_interval) {
      // The next heartbeat needs the reply for its echo.
      session.reply_due_time =
          now + std::min(kMaxNoticeDelay,
                         std::max(interval - context_.get_link(session.replica).round_trip,
                                  settings.heartbeat_interval));
    }
    if (session.notice_delay) {
      header.set_reply_delay_ms(
          std::max({confirmed_time - now, session.reply_due_time - now, tolerance}) / 1ms);
    }
  }
  std::vector<pb::Heartbeat::Lease> leases;
  leases.reserve(session.holders.size() + session.releases.size());
  for (const LeaseHolder* holder : session.holders) leases.push_back(holder->create_lease());
  for (const Release& release : session.releases) leases.push_back(release.lease);
  for (auto lease = leases.begin(); lease != leases.end();) {
    pb::Message message;
    pb::Heartbeat& heartbeat = *message.mutable_log()->mutable_heartbeat() = header;
    // The envelope is smaller than one renewal.
    for (std::size_t size = kMaxRenewalSize;
         lease != leases.end() && size + kMaxReleaseSize <= kMaxDatagramMessageSize; ++lease) {
      size += lease->has_release() ? kMaxReleaseSize : kMaxRenewalSize;
      *heartbeat.add_leases() = std::move(*lease);
    }
    context_.send(session.replica, std::move(message), Lane::kDatagram);
  }
  session.send_time = now;
  session.next_time = now + interval;
}

void LivenessSessions::schedule_heartbeat(Session& session) {
  const Settings& settings = context_.get_settings();
  MonotonicTime time = session.next_time;
  if (!session.releases.empty()) {
    const Duration delay = context_.get_link(session.replica).get_load_delay() / 8;
    time = std::min(time, session.send_time + kUrgentHeartbeatInterval + delay);
  }
  // An unanswered heartbeat is repeated until the lease has expired at that replica. If a quorum is
  // silent, the holders shorten their intervals instead.
  const MonotonicTime confirmed_time = get_confirmed_time(session);
  const LinkEstimate link = context_.get_link(session.replica);
  if (session.send_time < confirmed_time + get_lease_grace(settings) +
                              get_congestion_allowance(link, get_holder_congestion(link))) {
    const Duration delay = std::min(link.get_load_delay(), settings.lease_duration / 3);
    time = std::min(time, std::max({session.send_time, confirmed_time, session.reply_due_time}) +
                              settings.heartbeat_interval + delay);
  }
  session.timer.schedule(time);
}

Duration LivenessSessions::get_silence(const NodeId& replica) const {
  const Settings& settings = context_.get_settings();
  const LinkEstimate link = context_.get_link(replica);
  // At the shortest interval, every second heartbeat is answered.
  MonotonicTime due_time =
      link.last_ack_time + std::max(settings.heartbeat_interval, settings.lease_duration / 6);
  if (const auto entry = sessions_.find(replica); entry != sessions_.end()) {
    due_time = std::max(due_time, entry->second.reply_due_time + settings.heartbeat_interval);
    for (const LeaseHolder* holder : entry->second.holders) {
      due_time =
          std::max(due_time, holder->get_renewal_time(replica) + 2 * settings.heartbeat_interval);
    }
  }
  return context_.get_time() - due_time - link.processing_delay;
}

MonotonicTime LivenessSessions::get_reply_due_time(const NodeId& replica) const {
  const auto entry = sessions_.find(replica);
  return entry == sessions_.end() ? kDistantPast : entry->second.reply_due_time;
}

MonotonicTime answer_heartbeat(const Context& context, const NodeId& holder,
                               pb::Heartbeat& heartbeat) {
  const MonotonicTime now = context.get_time();
  const Settings& settings = context.get_settings();
  const Duration extension = get_lease_extension(settings, heartbeat);
  // A third of the lease covers two short intervals, a round trip and a lost reply.
  const LinkEstimate link = context.get_link(holder);
  const MonotonicTime min_fresh_time = now - settings.lease_duration / 3 -
                                       get_congestion_allowance(link, get_replica_congestion(link));
  const MonotonicTime echo_time =
      heartbeat.has_reply_time_ns() ? MonotonicTime(Duration(heartbeat.reply_time_ns())) : now;
  const Duration staleness =
      min_fresh_time -
      std::clamp(echo_time, min_fresh_time - settings.lease_duration, min_fresh_time);
  const Duration processing_delay = link.processing_delay;
  const Duration granted_extension =
      extension - std::clamp(staleness - processing_delay, {}, extension);
  heartbeat.set_renewal_time_ns(heartbeat.renewal_time_ns() -
                                (extension - granted_extension).count());
  heartbeat.set_reply_time_ns((now + granted_extension).time_since_epoch().count());
  return now + extension - staleness + processing_delay;
}

void send_heartbeat_reply(Context& context, const NodeId& holder, pb::Heartbeat reply) {
  // A holder learns at once that a lease is over, or that the replica exits.
  const bool is_routine =
      !context.is_stopping() && std::ranges::all_of(reply.leases(), &pb::Heartbeat::Lease::renewed);
  if (is_routine && reply.omits_reply()) return;
  const Duration delay = std::min<Duration>(std::chrono::milliseconds(reply.reply_delay_ms()),
                                            get_max_heartbeat_interval(context.get_settings()));
  pb::Message message;
  *message.mutable_log()->mutable_heartbeat_reply() = std::move(reply);
  if (!is_routine || delay == Duration::zero()) {
    return context.send(holder, std::move(message), Lane::kDatagram);
  }
  context.send_lazily(holder, std::move(message), Lane::kDatagram, context.get_time() + delay);
}

}  // namespace vmesh
