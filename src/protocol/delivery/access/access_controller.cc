#include "delivery/access/access_controller.h"

#include <utility>

#include "core/defects.h"
#include "delivery/access/access_error.h"
#include "delivery/access/access_policy.h"
#include "delivery/serving/responses.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kWithholdTimeout = 900ms;
constexpr Duration kReviewInterval = 10ms;
// Viewer threads refuse bad credentials by themselves while a policy is current. So an unused one
// ends, and the next request asks a peer for the keys that this node may have missed.
constexpr Duration kPolicyLifetime = 10s;
constexpr Duration kIndexLifetime = 300s;

ViewerResponse create_unavailable(RequestId request_id, const std::string& channel,
                                  std::string_view reason) {
  return create_error_response({.request_id = request_id, .channel = channel}, kStatusUnavailable,
                               "unavailable", reason);
}

}  // namespace

void AccessController::Channel::withdraw_policy() {
  if (policy) std::exchange(policy, nullptr)->mark_outdated();
}

// Each withheld response asks again, so a failure must be cheap until the page has arrived.
bool AccessController::Channel::update_index(const pb::ChannelConfig& config,
                                             const PolicyStore& store) {
  if (missing_page_id != 0 && store.find_page(missing_page_id) == nullptr) return false;
  if (revoked_viewers.update_index(config, store)) return true;
  missing_page_id = store.find_missing_page(config).value_or(PolicyStore::MissingPage()).id;
  return false;
}

AccessController::AccessController(Context& context, StreamTable& streams)
    : context_(context),
      fetcher_(context, streams),
      key_ring_(std::make_shared<const KeyRing>()),
      review_timer_(context.get_timers(), [this] { review_withheld_responses(); }) {}

bool AccessController::admit_request(const ViewerRequest& request,
                                     const pb::ChannelConfig& config) {
  open_requests_.try_emplace(request.request_id, OpenRequest{config.name(), config.creation_id()});
  if (is_public(config)) return true;
  const MonotonicTime now = context_.get_time();
  if (std::exchange(channels_[config.id()].use_time, now) + kPolicyLifetime <= now) {
    fetcher_.request_policy(config);
  }
  if (request.is_authorized && !config.suspended()) return true;
  context_.emit(create_challenge(request));
  return false;
}

void AccessController::filter_responses(std::vector<Effect>& effects) {
  follow_key_set();
  std::erase_if(effects, [&](Effect& effect) {
    auto* response = std::get_if<ViewerResponse>(&effect);
    if (response == nullptr || release_response(*response)) return false;
    withheld_responses_.push_back(std::move(*response));
    review_timer_.schedule_by(context_.get_time());
    return true;
  });
}

const pb::ChannelConfig* AccessController::find_config(const OpenRequest& request) const {
  const pb::ChannelConfig* config = context_.get_directory().find_channel(request.channel);
  return config != nullptr && config->creation_id() == request.creation_id ? config : nullptr;
}

bool AccessController::release_response(ViewerResponse& response) {
  const auto entry = open_requests_.find(response.request_id);
  if (entry == open_requests_.end()) return true;  // The channel is unknown.
  OpenRequest& request = entry->second;
  const pb::ChannelConfig* config = find_config(request);
  if (config == nullptr) {
    if (response.status == kStatusOk || response.status == kStatusUnauthorized) {
      response = create_unavailable(response.request_id, request.channel,
                                    "the channel was deleted or replaced during the request");
    }
  } else if (!attach_policy(*config, response)) {
    request.deadline = std::min(request.deadline, context_.get_time() + kWithholdTimeout);
    if (context_.get_time() < request.deadline) return false;
    response = create_unavailable(response.request_id, request.channel,
                                  "this node has not learned of a change of who may watch");
  } else if (response.status == kStatusUnauthorized && !response.policy) {
    response = create_unavailable(response.request_id, request.channel,
                                  "the channel became public during the request");
  }
  open_requests_.erase(entry);
  return true;
}

bool AccessController::attach_policy(const pb::ChannelConfig& config, ViewerResponse& response) {
  const PolicyStore& store = context_.get_directory().get_policy_store();
  const PolicyVersion required =
      has_defect("stale_policy") ? PolicyVersion() : response.required_policy;
  if (config.policy_version() < required.channel) return false;
  if (is_public(config)) return true;
  if (!config.suspended() &&
      store.get_keys().version() < std::max(required.keys, config.key_set_version())) {
    return false;
  }
  Channel& channel = channels_[config.id()];
  channel.use_time = context_.get_time();
  if (!channel.policy || !channel.policy->matches_config(config)) {
    channel.withdraw_policy();
    if (!config.suspended() && !channel.update_index(config, store)) return false;
    channel.policy =
        std::make_shared<AccessPolicy>(++policy_count_, config, key_ring_, channel.revoked_viewers);
  }
  response.policy = channel.policy;
  return true;
}

void AccessController::review_withheld_responses() {
  follow_key_set();
  std::erase_if(withheld_responses_, [&](ViewerResponse& response) {
    const OpenRequest& request = open_requests_.at(response.request_id);
    const pb::ChannelConfig* config = find_config(request);
    if (config != nullptr && context_.get_time() < request.deadline &&
        !attach_policy(*config, response)) {
      fetcher_.request_policy(*config);
      return false;
    }
    context_.emit(std::move(response));
    return true;
  });
  if (!withheld_responses_.empty()) review_timer_.schedule(context_.get_time() + kReviewInterval);
}

void AccessController::follow_key_set() {
  const PolicyStore& store = context_.get_directory().get_policy_store();
  if (std::exchange(key_checksum_, store.get_key_checksum()) == store.get_key_checksum()) return;
  key_ring_ = std::make_shared<const KeyRing>(store.get_keys(), *key_ring_);
  for (auto& [channel_id, channel] : channels_) channel.withdraw_policy();
}

void AccessController::handle_channel_change(ChannelId channel_id) {
  const auto entry = channels_.find(channel_id);
  if (entry == channels_.end() || !entry->second.policy) return;
  const pb::ChannelConfig* config = context_.get_directory().find_channel(channel_id);
  if (config == nullptr || !entry->second.policy->matches_config(*config)) {
    entry->second.withdraw_policy();
  }
}

void AccessController::remove_expired() {
  fetcher_.remove_expired();
  for (auto entry = channels_.begin(); entry != channels_.end();) {
    const Duration idle_duration = context_.get_time() - entry->second.use_time;
    if (idle_duration >= kPolicyLifetime) entry->second.withdraw_policy();
    entry = idle_duration >= kIndexLifetime ? channels_.erase(entry) : std::next(entry);
  }
}

}  // namespace vmesh::delivery
