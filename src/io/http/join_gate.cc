#include "http/join_gate.h"

#include <algorithm>
#include <utility>

namespace vmesh::http {
namespace {

// Longer than the core takes to refuse the next probe.
constexpr Duration kRefusalLifetime = 2s;
constexpr Duration kProbeInterval = 500ms;
constexpr int kInitialCreditCount = 8;
constexpr int kCreditsPerAdmission = 3;
constexpr int kMaxCreditCount = 256;
constexpr Duration kJoinLifetime = 10s;

bool is_admitted(std::string_view query) {
  return query.starts_with("admitted=") || query.find("&admitted=") != std::string_view::npos;
}

std::array<ResponsePointer, 3> render_refusals(const ViewerResponse& response) {
  int retry_after_s = response.retry_after_s;
  std::array<ResponsePointer, 3> responses;
  for (ResponsePointer& rendered : responses) {
    rendered = render_response(
        {}, {.status = 503, .body = response.body, .retry_after_s = retry_after_s++},
        ContentKind::kJoin);
  }
  return responses;
}

}  // namespace

ResponsePointer JoinGate::find_refusal(const Resource& resource, MonotonicTime now) {
  if (channels_.empty() || resource.is_relative || is_admitted(resource.query)) return nullptr;
  const auto entry = channels_.find({std::string(resource.channel), resource.secure});
  if (entry == channels_.end() || now - entry->second.refusal_time >= kRefusalLifetime)
    return nullptr;
  Channel& channel = entry->second;
  if (channel.credit_count > 0) {
    --channel.credit_count;
    return nullptr;
  }
  if (now - channel.probe_time >= kProbeInterval) {
    channel.probe_time = now;
    return nullptr;
  }
  ++channel.unreported_count;
  return channel.responses.at(++refusal_count_ % channel.responses.size());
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
    channel.responses = render_refusals(response);
  }
}

void JoinGate::remove_expired(MonotonicTime now) {
  std::erase_if(channels_, [&](const auto& entry) {
    return now - entry.second.refusal_time >= kRefusalLifetime;
  });
  std::erase_if(joins_,
                [&](const auto& entry) { return now - entry.second.time >= kJoinLifetime; });
}

}  // namespace vmesh::http
