#include "http/join_gate.h"

#include <algorithm>
#include <utility>

namespace vmesh::http {
namespace {

// Longer than the core takes to refuse the next probe.
constexpr Duration kRefusalLifetime = 2s;
constexpr Duration kProbeInterval = 500ms;
constexpr int kInitialCreditCount = 8;
constexpr int kCreditsPerAdmission = 2;
constexpr int kMaxCreditCount = 256;
// Slows clients that ignore Retry-After. Refusals of one interval share a wakeup.
constexpr Duration kRefusalDelay = 400ms;
constexpr Duration kSendInterval = 100ms;
constexpr int kMaxAdmittedRetryAfterS = 11;  // Such a viewer must not wait behind new ones.
constexpr Duration kReturnBurstDuration = 250ms;
constexpr Duration kJoinLifetime = 10s;

bool is_admitted(std::string_view query) {
  return query.starts_with("admitted=") || query.find("&admitted=") != std::string_view::npos;
}

std::array<ResponsePointer, 3> render_refusals(const ViewerResponse& response, int retry_after_s) {
  std::array<ResponsePointer, 3> responses;
  for (ResponsePointer& rendered : responses) {
    rendered = render_response(
        {}, {.status = 503, .body = response.body, .retry_after_s = retry_after_s++},
        ContentKind::kJoin);
  }
  return responses;
}

}  // namespace

bool JoinGate::refuse_request(const Resource& resource, WaiterId waiter_id, Limits limits,
                              MonotonicTime now) {
  if (channels_.empty() || resource.is_relative) return false;
  const auto entry = channels_.find({std::string(resource.channel), resource.secure});
  if (entry == channels_.end() || now - entry->second.refusal_time >= kRefusalLifetime)
    return false;
  Channel& channel = entry->second;
  const bool is_admitted_viewer =
      resource.kind != ViewerRequest::Kind::kJoin || is_admitted(resource.query);
  if (is_admitted_viewer) {
    if (limits.return_interval == 0s || next_return_time_ <= now) {
      if (resource.kind == ViewerRequest::Kind::kPlaylist) {
        next_return_time_ =
            std::max(next_return_time_, now - kReturnBurstDuration) + limits.return_interval;
      }
      return false;
    }
  } else if (channel.credit_count > 0) {
    --channel.credit_count;
    return false;
  } else if (now - channel.probe_time >= kProbeInterval) {
    channel.probe_time = now;
    return false;
  }
  ++channel.unreported_count;
  const auto& responses = is_admitted_viewer ? channel.admitted_responses : channel.responses;
  Refusal refusal{waiter_id, responses.at(++refusal_count_ % responses.size()), now};
  if (limits.delays_refusals) {
    const MonotonicTime time = now + kRefusalDelay + kSendInterval;
    refusal.send_time = time - time.time_since_epoch() % kSendInterval;
    refusals_.push_back(std::move(refusal));
  } else {
    refusals_.push_front(std::move(refusal));
  }
  return true;
}

void JoinGate::record_request(ViewerRequest& request, MonotonicTime now) {
  // Others may be refused for reasons that do not apply to every join.
  if (request.kind != ViewerRequest::Kind::kJoin || request.rewind || request.is_relative ||
      is_admitted(request.query)) {
    return;
  }
  Key key(request.channel, request.secure);
  if (const auto entry = channels_.find(key); entry != channels_.end()) {
    request.request_count += std::exchange(entry->second.unreported_count, 0);
  }
  joins_[request.request_id] = {std::move(key), now};
}

void JoinGate::record_response(const ViewerResponse& response, MonotonicTime now) {
  const auto join = joins_.extract(response.request_id);
  if (!join) return;
  const Key& key = join.mapped().key;
  if (response.status == 200) {
    if (const auto entry = channels_.find(key); entry != channels_.end()) {
      int& count = entry->second.credit_count;
      count = std::min(count + kCreditsPerAdmission, kMaxCreditCount);
    }
  } else if (response.status == 503 && response.body &&
             (response.body->starts_with(R"({"code":"overloaded")") ||
              response.body->starts_with(R"({"code":"unavailable")"))) {
    Channel& channel =
        channels_.try_emplace(key, Channel{now, now, kInitialCreditCount}).first->second;
    channel.refusal_time = now;
    if (std::exchange(channel.retry_after_s, response.retry_after_s) == response.retry_after_s &&
        channel.responses.front()) {
      return;
    }
    channel.responses = render_refusals(response, response.retry_after_s);
    channel.admitted_responses =
        render_refusals(response, std::min(response.retry_after_s, kMaxAdmittedRetryAfterS));
  }
}

void JoinGate::remove_expired(MonotonicTime now) {
  std::erase_if(channels_, [&](const auto& entry) {
    return now - entry.second.refusal_time >= kRefusalLifetime;
  });
  std::erase_if(joins_,
                [&](const auto& entry) { return now - entry.second.time >= kJoinLifetime; });
}

std::optional<JoinGate::Refusal> JoinGate::take_due_refusal(MonotonicTime now) {
  if (get_next_send_time() > now) return std::nullopt;
  Refusal refusal = std::move(refusals_.front());
  refusals_.pop_front();
  return refusal;
}

MonotonicTime JoinGate::get_next_send_time() const {
  return refusals_.empty() ? MonotonicTime::max() : refusals_.front().send_time;
}

}  // namespace vmesh::http
