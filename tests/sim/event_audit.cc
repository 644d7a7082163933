#include "sim/event_audit.h"

#include <algorithm>

#include "events/event_format.h"

namespace vmesh::sim {
namespace {

using Json = nlohmann::json;
using Kind = control::ControlRequest::Kind;

constexpr Duration kCreationTimeout = 20s;
constexpr std::uint32_t kMaxInputLagMs = 3000;
constexpr Duration kPollInterval = 500ms;
constexpr Duration kDeliveryTimeout = 60s;  // A request's timeout, and the longest retry delay.

std::size_t count_sent_frames(const SessionHistory& session) {
  std::size_t count = session.payloads.size();
  for (const auto& payloads : session.earlier_payloads) count = std::max(count, payloads.size());
  return count;
}

// An ingest node whose clock ran fast measures a lag that lasts until the session ends.
bool is_input_lagging(const Cluster& cluster, const std::string& channel) {
  const pb::ChannelConfig& config = cluster.get_channels().at(channel);
  const pb::NodeReport report = cluster.get_node(config.membership().replicas(0)).create_report();
  return std::ranges::any_of(report.replicas(), [&](const pb::ReplicaReport& replica) {
    return replica.channel_id() == config.id() && replica.input().lag_ms() >= kMaxInputLagMs;
  });
}

}  // namespace

void EventAudit::start_consumers() {
  for (const Cabinet& cabinet : cluster_.get_cabinets()) {
    cabinet.controller->set_webhook_receiver(std::bind_front(&EventAudit::receive_webhook, this));
  }
  const auto created_count = std::make_shared<std::size_t>();
  for (const Consumer& webhook : webhooks_) {
    random_.draw_element(cluster_.get_cabinets())
        .controller->send_request({.kind = Kind::kCreateWebhook,
                                   .body = Json{{"url", webhook.name}}.dump(),
                                   .stream_key = webhook.name},
                                  [created_count](const AdminResponse& response) {
                                    require(response.status == 200, "startup", "{}", response.json);
                                    ++*created_count;
                                  });
  }
  require(
      environment_.run_until([&] { return *created_count == webhooks_.size(); }, kCreationTimeout),
      "startup", "the webhooks were not created");
  environment_.schedule_periodically(kPollInterval, [this] { poll_events(); });
}

int EventAudit::receive_webhook(const events::WebhookRequest& request) {
  Consumer& webhook = webhooks_.at(request.url == webhooks_[0].name ? 0 : 1);
  const std::size_t percentile =
      !have_sessions_ended_ && &webhook == &webhooks_[1] ? random_.draw_index(100) : 100;
  if (percentile < 50) return percentile < 5 ? 0 : 500;
  const Json event = Json::parse(request.body);
  require(event.at("id") == request.event_id, "P32", "webhook-id={} differs from that of {}",
          request.event_id, request.body);
  record_event(webhook, event);
  return percentile < 55 ? 0 : 204;  // A lost answer.
}

void EventAudit::poll_events() {
  random_.draw_element(cluster_.get_cabinets())
      .controller->send_request(
          {.kind = Kind::kListEvents, .query = "after=" + cursor_},
          [this, cursor = cursor_](const AdminResponse& response) {
            if (cursor != cursor_ || response.status == 503) return;
            if (response.status == 410 && cluster_.get_store().get_restore_time()) {
              ++cluster_.get_context().event_counts["cursor_expired"];
              poller_.knows_of_restore = true;
              return cursor_.clear();
            }
            require(response.status == 200, "P32", "GET /v1/events: {}", response.json);
            const Json page = Json::parse(response.json);
            for (const Json& event : page.at("events")) record_event(poller_, event);
            cursor_ = page.at("next_cursor");
          });
}

void EventAudit::poll_webhooks() {
  random_.draw_element(cluster_.get_cabinets())
      .controller->send_request({.kind = Kind::kListWebhooks}, [this](const AdminResponse& reply) {
        if (reply.status != 200) return;
        const Json list = Json::parse(reply.json).at("webhooks");
        for (const Json& entry : list) {
          webhooks_.at(entry.at("url") == webhooks_[0].name ? 0 : 1).knows_of_restore |=
              entry.at("store_restored").get<bool>();
        }
      });
}

bool EventAudit::has_lost_records(const std::string& channel) const {
  return cluster_.get_store().get_restore_time() ||
         std::ranges::any_of(history_.get_sessions(), [&](const auto& entry) {
           return entry.second.channel == channel && entry.second.has_lost_suffix;
         });
}

void EventAudit::record_event(Consumer& consumer, const Json& event) {
  const Json& data = event.at("data");
  const std::string name = data.at("channel");
  const auto [known, is_new] = consumer.events.emplace(event.at("id"), event);
  if (!is_new) {
    require(known->second == event || has_lost_records(name), "P32", "{} got {}, and earlier {}",
            consumer.name, event.dump(), known->second.dump());
    return;
  }
  environment_.trace(TraceLevel::kEvents, "BACKEND", "{} gets {}", consumer.name, event.dump());
  const std::string type = event.at("type");
  const auto* type_name = std::ranges::find(events::kTypeNames, type);
  if (&consumer == &poller_) ++cluster_.get_context().event_counts[*type_name];
  if (type == "publisher.refused") return;
  const auto session = history_.get_sessions().find(data.at("session_id"));
  require(session != history_.get_sessions().end() && session->second.channel == name, "P32",
          "{} got {}, which names no session of that channel", consumer.name, event.dump());
  ChannelState& channel = consumer.channels[name];
  channel.has_gap |= data.contains("follows_gap");
  if (!cluster_.get_store().get_restore_time()) check_order(consumer, event, channel);
  channel.is_degraded = type == "channel.degraded";
  SessionEvents& seen = consumer.sessions[session->first];
  // After a rollback, a publisher may start its session again.
  const bool is_repeated = (type == "session.started" && (seen.has_start || seen.sent_count)) ||
                           (type == "session.ended" && seen.sent_count);
  require(!is_repeated || session->second.has_lost_suffix, "P32",
          "{} got {} after that session's start or end", consumer.name, event.dump());
  seen.has_start |= type == "session.started";
  if (type == "session.ended") seen.sent_count = count_sent_frames(session->second);
}

void EventAudit::check_order(const Consumer& consumer, const Json& event,
                             ChannelState& channel) const {
  const std::string type = event.at("type");
  const std::uint64_t session_id = event.at("data").at("session_id");
  const bool needs_session = type != "session.started" && type != "broadcast.ended";
  require(channel.open_session_id == (needs_session ? std::optional(session_id) : std::nullopt) &&
              channel.is_degraded == (type == "channel.recovered"),
          "P32", "{} got {} with open_session_id={} and is_degraded={}", consumer.name,
          event.dump(), channel.open_session_id.value_or(0), channel.is_degraded);
  if (type == "session.started") channel.open_session_id = session_id;
  if (type == "session.ended") channel.open_session_id.reset();
}

void EventAudit::check_prompt_starts() const {
  const std::string problem = find_missing_event(webhooks_[0]);
  require(problem.empty(), "P32", "without a fault: {}", problem);
}

void EventAudit::check_no_degradation() const {
  for (const auto& [id, event] : poller_.events) {
    require(event.at("type") != "channel.degraded", "P32", "without a problem: {}", event.dump());
  }
}

void EventAudit::check_recovery() {
  const auto is_stuck = [&](const auto& entry) {
    return entry.second.is_degraded && !is_input_lagging(cluster_, entry.first);
  };
  const auto has_recovered = [&] {
    return std::ranges::none_of(poller_.channels, is_stuck) &&
           std::ranges::none_of(webhooks_[0].channels, is_stuck);
  };
  require(environment_.run_until(has_recovered, kDeliveryTimeout), "P32 delay",
          "a channel in full service stays degraded");
}

std::string EventAudit::find_missing_event(const Consumer& consumer) const {
  for (const auto& [session_id, session] : history_.get_sessions()) {
    const auto entry = consumer.sessions.find(session_id);
    const SessionEvents seen = entry == consumer.sessions.end() ? SessionEvents() : entry->second;
    require(
        session.acknowledged_count <= seen.sent_count.value_or(SIZE_MAX) || session.has_lost_suffix,
        "P32", "{} got an end of session_id={}, whose later frames were acknowledged",
        consumer.name, session_id);
    const bool must_start = session.acknowledged_count > 0 && !session.has_lost_suffix;
    const bool must_end = have_sessions_ended_ && (must_start || seen.has_start);
    // Replicas repeat only their last events to a restored store, and deleted ones repeat none.
    const auto channel = consumer.channels.find(session.channel);
    const bool may_be_lost = (channel != consumer.channels.end() && channel->second.has_gap) ||
                             cluster_.get_channels().at(session.channel).generation() != 0;
    if (consumer.knows_of_restore && may_be_lost &&
        session.start_time <= cluster_.get_store().get_restore_time().value_or(kDistantPast)) {
      continue;
    }
    if ((must_start && !seen.has_start) || (must_end && !seen.sent_count)) {
      return fmt::format("{} lacks the {} of session_id={}", consumer.name,
                         seen.has_start ? "end" : "start", session_id);
    }
  }
  return {};
}

void EventAudit::check_completeness() {
  have_sessions_ended_ = true;
  environment_.schedule_periodically(kPollInterval, [this] { poll_webhooks(); });
  std::string problem;
  const auto is_complete = [&] {
    problem = find_missing_event(poller_);
    for (const Consumer& webhook : webhooks_) problem += find_missing_event(webhook);
    return problem.empty();
  };
  require(environment_.run_until(is_complete, kDeliveryTimeout), "P32", "{}", problem);
}

}  // namespace vmesh::sim
