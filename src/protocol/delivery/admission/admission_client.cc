#include "delivery/admission/admission_client.h"

#include <algorithm>

#include "core/channel.h"
#include "delivery/relay/messages.h"

namespace vmesh::delivery {
namespace {

constexpr std::size_t kMaxSearchCount = 16384;
constexpr std::uint64_t kMaxAttemptCount =
    8;  // A power of two. The low bits of a token count them.
constexpr std::size_t kMaxLimitedAttemptCount = 4;
constexpr Duration kLimitedSearchTimeout = 450ms;
// A node that has answered is alive, so only a barrier or a search that is far too slow is
// repeated elsewhere.
constexpr Duration kMinMemberTimeout = 300ms;
constexpr Duration kMinRouterTimeout = 600ms;
constexpr Duration kReturnMargin = 10ms;
constexpr double kRetryReserve = 256;
constexpr double kRetriesPerSecond = 10;
constexpr double kRetriesPerAdmission = 0.5;

bool has_load_limit(const pb::AdmitRequest& request) {
  return request.has_max_load() || request.has_max_full_load();
}

}  // namespace

AdmissionClient::AdmissionClient(Context& context, OverloadManager& overload, PeerTable& peers)
    : context_(context),
      overload_(overload),
      peers_(peers),
      retries_(kRetryReserve, kRetriesPerSecond) {}

bool AdmissionClient::is_full() const { return searches_.size() >= kMaxSearchCount; }

void AdmissionClient::start_search(Search search) {
  const std::uint64_t search_id = context_.generate_token() & ~(kMaxAttemptCount - 1);
  State& state = searches_[search_id];
  state.search = std::move(search);
  state.start_time = context_.get_time();
  state.timer = std::make_unique<Timer>(context_.get_timers(),
                                        [this, search_id] { handle_timeout(search_id); });
  advance_search(search_id);
}

void AdmissionClient::handle_reply(const NodeId& source, pb::AdmitReply reply) {
  peers_.record_reply(source, reply);
  const std::uint64_t index = reply.token() % kMaxAttemptCount;
  const std::uint64_t search_id = reply.token() - index;
  const auto entry = searches_.find(search_id);
  if (entry == searches_.end()) return;
  State& state = entry->second;
  if (index >= state.attempts.size()) return;
  Attempt& attempt = state.attempts[index];
  if (attempt.node_id != source || attempt.has_refused) return;
  if (!std::exchange(attempt.has_replied, true) && state.search.observe_reply) {
    state.search.observe_reply(attempt, reply);
  }
  const bool is_last = index + 1 == state.attempts.size();
  if (reply.is_pending()) {
    if (is_last) schedule_timeout(state);
    return;
  }
  if (!reply.admitted()) {
    attempt.has_refused = true;
    if (reply.refusal() == pb::AdmitReply::REFUSAL_CAPACITY &&
        attempt.request.role() != pb::AdmitRequest::ROLE_ROUTER) {
      peers_.record_refusal(source);
    }
    const bool has_open_attempt = !std::ranges::all_of(state.attempts, &Attempt::has_refused);
    if (is_last || !has_open_attempt) advance_search(search_id);
    return;
  }
  // A member that admits but lacks a path to the replicas has just been overtaken.
  for (std::size_t earlier = 0; earlier < index; ++earlier) {
    const Attempt& other = state.attempts[earlier];
    if (other.request.role() == pb::AdmitRequest::ROLE_MEMBER && !other.has_refused &&
        (other.has_replied || other.node_id == context_.get_node_id())) {
      peers_.record_stall(other.node_id);
    }
  }
  retries_.add_tokens(kRetriesPerAdmission);
  if (source != context_.get_node_id()) overload_.record_remote_admission();
  if (reply.node_id().empty()) reply.set_node_id(source);
  finish_search(search_id, &reply);
}

void AdmissionClient::send_probe(const NodeId& node_id, ChannelId channel_id) {
  if (!overload_.admit_remote_request()) return;
  pb::DeliveryMessage message;
  message.mutable_admit_request()->set_role(pb::AdmitRequest::ROLE_PROBE);
  message.mutable_admit_request()->set_load(peers_.get_own_load());
  send_message(context_, node_id, {channel_id, kSourceLog}, std::move(message));
}

void AdmissionClient::advance_search(std::uint64_t search_id) {
  State& state = searches_.at(search_id);
  const pb::ChannelConfig* config = context_.get_directory().find_channel(state.search.channel_id);
  if (config == nullptr) return finish_search(search_id, nullptr);
  std::optional<Attempt> attempt;
  if (state.attempts.size() < kMaxAttemptCount) {
    attempt = state.search.select_attempt(*config, state.attempts, get_allowance(state));
  }
  if (attempt && attempt->node_id != context_.get_node_id() && !overload_.admit_remote_request()) {
    attempt = state.search.select_attempt(*config, state.attempts, Allowance::kLocal);
  }
  if (attempt) return send_attempt(search_id, state, *std::move(attempt));
  if (std::ranges::all_of(state.attempts, &Attempt::has_refused)) {
    return finish_search(search_id, nullptr);
  }
  state.timer->schedule(state.start_time + state.search.timeout);
}

AdmissionClient::Allowance AdmissionClient::get_allowance(const State& state) const {
  const MonotonicTime now = context_.get_time();
  if (now >= retries_.get_refill_time()) {
    const bool is_early = state.attempts.size() < kMaxLimitedAttemptCount &&
                          now - state.start_time < kLimitedSearchTimeout;
    return is_early ? Allowance::kAny : Allowance::kLast;
  }
  // A load limit is only a preference, so its refusal must not end the search.
  const bool is_owed = state.attempts.empty() || (state.attempts.back().has_refused &&
                                                  has_load_limit(state.attempts.back().request));
  return is_owed ? Allowance::kLast : Allowance::kLocal;
}

void AdmissionClient::send_attempt(std::uint64_t search_id, State& state, Attempt attempt) {
  const MonotonicTime now = context_.get_time();
  const bool is_remote = attempt.node_id != context_.get_node_id();
  const auto is_earlier_remote = [&](const Attempt& earlier) {
    return earlier.node_id != context_.get_node_id();
  };
  if (is_remote && std::ranges::any_of(state.attempts, is_earlier_remote)) {
    retries_.remove_tokens(1, now);
  }
  pb::AdmitRequest& request = attempt.request;
  request.set_token(search_id + state.attempts.size());
  request.set_load(peers_.get_own_load());
  if (state.search.needs_variants) {
    const Duration transit_time =
        is_remote ? context_.get_link(attempt.node_id).get_reply_timeout() : Duration();
    const Duration remaining_time = state.start_time + state.search.timeout - now;
    const Duration timeout =
        std::max(remaining_time - transit_time - kReturnMargin, remaining_time / 2);
    request.set_variants_timeout_ms(static_cast<std::uint32_t>(std::max(timeout / 1ms, 1L)));
  }
  pb::DeliveryMessage message;
  *message.mutable_admit_request() = request;
  send_message(context_, attempt.node_id, {state.search.channel_id, kSourceLog},
               std::move(message));
  state.attempt_time = now;
  state.attempts.push_back(std::move(attempt));
  schedule_timeout(state);
}

void AdmissionClient::schedule_timeout(State& state) {
  const Attempt& attempt = state.attempts.back();
  Duration timeout = get_reply_timeout(context_, attempt.node_id);
  if (attempt.has_replied || attempt.node_id == context_.get_node_id()) {
    const bool is_member = attempt.request.role() == pb::AdmitRequest::ROLE_MEMBER;
    timeout = std::max(2 * timeout, is_member ? kMinMemberTimeout : kMinRouterTimeout);
  }
  state.timer->schedule(
      std::min(state.attempt_time + timeout, state.start_time + state.search.timeout));
}

void AdmissionClient::handle_timeout(std::uint64_t search_id) {
  const State& state = searches_.at(search_id);
  if (context_.get_time() >= state.start_time + state.search.timeout) {
    return finish_search(search_id, nullptr);
  }
  const Attempt& attempt = state.attempts.back();
  if (!attempt.has_replied && attempt.node_id != context_.get_node_id()) {
    peers_.record_silence(attempt.node_id);
  }
  advance_search(search_id);
}

void AdmissionClient::finish_search(std::uint64_t search_id, pb::AdmitReply* admission) {
  const State state = std::move(searches_.extract(search_id).mapped());
  state.search.finish(admission, !std::ranges::all_of(state.attempts, &Attempt::has_refused));
}

bool has_asked(const std::vector<AdmissionClient::Attempt>& attempts, const NodeId& node_id) {
  return std::ranges::count(attempts, node_id, &AdmissionClient::Attempt::node_id) > 0;
}

void send_admit_reply(Context& context, const NodeId& destination, ChannelId channel_id,
                      pb::AdmitReply reply) {
  pb::DeliveryMessage message;
  *message.mutable_admit_reply() = std::move(reply);
  send_message(context, destination, {channel_id, kSourceLog}, std::move(message));
}

}  // namespace vmesh::delivery
