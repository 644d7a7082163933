#include "delivery/admission/set_router.h"

#include <algorithm>
#include <cmath>

#include "core/channel.h"
#include "delivery/relay/messages.h"

namespace vmesh::delivery {
namespace {

constexpr std::size_t kMaxSearchCount = 16384;
constexpr std::size_t kMaxAttemptCount = 6;
constexpr std::size_t kDrawCount = 8;
// Leaves the entry node time for its other candidates.
constexpr Duration kSearchTimeout = 350ms;
constexpr Duration kVariantsTimeout = 1s;
constexpr Duration kSilenceLifetime = 3s;
constexpr Duration kSetLifetime = 300s;
constexpr double kGrowthFactor = 1.25;
constexpr double kMinShrinkFactor = 0.75;
// Until then, members that have few viewers are new ones.
constexpr Duration kShrinkDelay = 10s;
// A busy member may be more loaded than the entry node by this much for each attempt. A channel
// with a small set gains most from staying in it, so large sets give way first.
constexpr double kAttemptLoadMargin = 0.02;
constexpr double kSmallSetLoadMargin = 0.2;

}  // namespace

void SetRouter::route_join(const NodeId& source, const pb::ChannelConfig& config,
                           const pb::AdmitRequest& request) {
  Search search{source, config.id(), request, context_.get_time()};
  if (searches_.size() >= kMaxSearchCount) return send_reply(search, {});
  pb::AdmitReply pending;
  pending.set_is_pending(true);
  send_reply(search, pending);
  const std::uint64_t token = context_.generate_token();
  search.timer =
      std::make_unique<Timer>(context_.get_timers(), [this, token] { handle_timeout(token); });
  searches_.emplace(token, std::move(search));
  advance_search(token);
}

void SetRouter::handle_reply(const NodeId& source, const pb::AdmitReply& reply) {
  const auto entry = searches_.find(reply.token());
  if (entry == searches_.end()) return;
  Search& search = entry->second;
  if (search.is_admitted || search.asked_ids.back() != source) return;
  update_size(search, reply);
  if (!reply.admitted()) return advance_search(reply.token());
  pb::AdmitReply admission = reply;
  admission.set_node_id(source);
  admission.set_backup_id(search.backup_id);
  send_reply(search, std::move(admission));
  search.is_admitted = true;
  search.timer->schedule(search.start_time + kVariantsTimeout, kVariantsTimeout);
  if (search.has_variants) searches_.erase(entry);
}

void SetRouter::handle_variants(const pb::VariantList& variants) {
  const auto entry = searches_.find(variants.token());
  if (entry == searches_.end()) return;
  Search& search = entry->second;
  pb::DeliveryMessage message;
  *message.mutable_variant_list() = variants;
  message.mutable_variant_list()->set_token(search.request.token());
  send_message(context_, search.entry_id, {search.channel_id, kSourceLog}, std::move(message));
  search.has_variants = true;
  if (search.is_admitted) searches_.erase(entry);
}

void SetRouter::remove_expired() {
  const MonotonicTime now = context_.get_time();
  std::erase_if(sets_,
                [&](const auto& entry) { return now - entry.second.use_time >= kSetLifetime; });
  std::erase_if(silence_times_,
                [&](const auto& entry) { return now - entry.second >= kSilenceLifetime; });
}

void SetRouter::advance_search(std::uint64_t token) {
  const MonotonicTime now = context_.get_time();
  Search& search = searches_.at(token);
  const pb::ChannelConfig* config = context_.get_directory().find_channel(search.channel_id);
  const pb::NodeInfo* member = nullptr;
  if (config != nullptr && search.asked_ids.size() < kMaxAttemptCount &&
      now - search.start_time < kSearchTimeout) {
    member =
        select_member({context_.get_directory(), *config, context_.get_settings().self}, search);
  }
  if (member == nullptr) {
    send_reply(search, {});
    searches_.erase(token);
    return;
  }
  pb::DeliveryMessage message;
  pb::AdmitRequest& request = *message.mutable_admit_request() = search.request;
  request.set_token(token);
  request.set_role(pb::AdmitRequest::ROLE_MEMBER);
  request.set_min_spare_utilization(
      search.request.min_spare_utilization() -
      kAttemptLoadMargin * static_cast<double>(search.asked_ids.size()) -
      kSmallSetLoadMargin / std::sqrt(static_cast<double>(search.set_size)));
  const auto elapsed_ms = static_cast<std::uint32_t>((now - search.start_time) / 1ms);
  request.set_variants_timeout_ms(request.variants_timeout_ms() -
                                  std::min(request.variants_timeout_ms(), elapsed_ms));
  search.asked_ids.push_back(member->id());
  search.timer->schedule(now + get_reply_timeout(context_, member->id()));
  send_message(context_, member->id(), {search.channel_id, kSourceLog}, std::move(message));
}

const pb::NodeInfo* SetRouter::select_member(const DeliverySet& set, Search& search) {
  if (set.get_min_size() == 0) return nullptr;
  SetState& state = sets_[search.channel_id];
  state.use_time = context_.get_time();
  state.size = std::clamp(state.size, static_cast<double>(set.get_min_size()),
                          static_cast<double>(set.get_max_size()));
  const auto size = static_cast<std::size_t>(state.size);
  // After a full member, the newest ones have the most room. After busy ones, each further attempt
  // also includes nodes that follow the set.
  const std::size_t newest_count = std::max<std::size_t>(1, size / 5);
  const std::size_t busy_count =
      search.asked_ids.size() - static_cast<std::size_t>(search.full_count);
  const std::size_t end = size + (std::max<std::size_t>(busy_count, 1) - 1) * newest_count;
  search.set_size = size;
  for (std::size_t draw = 0; draw < 2 * kDrawCount; ++draw) {
    const std::size_t begin =
        search.full_count > 0 && draw < kDrawCount / 2 ? size - newest_count : 0;
    const std::size_t index = draw < kDrawCount
                                  ? begin + (context_.generate_token() >> 1U) % (end - begin)
                                  : size + draw - kDrawCount;
    const pb::NodeInfo* node = set.find_member(index, size);
    if (node == nullptr || (search.request.is_secure() && node->https_port() == 0) ||
        contains_node(search.asked_ids, node->id()) || silence_times_.contains(node->id())) {
      continue;
    }
    const pb::NodeInfo* backup = set.find_backup(index, size, context_.generate_token() >> 1U);
    search.backup_id =
        backup == nullptr || silence_times_.contains(backup->id()) ? "" : backup->id();
    return node;
  }
  return nullptr;
}

void SetRouter::handle_timeout(std::uint64_t token) {
  const Search& search = searches_.at(token);
  if (search.is_admitted) {
    searches_.erase(token);
    return;
  }
  silence_times_[search.asked_ids.back()] = context_.get_time();
  advance_search(token);
}

void SetRouter::update_size(Search& search, const pb::AdmitReply& reply) {
  SetState& state = sets_[search.channel_id];
  const double fill_ratio = static_cast<double>(reply.viewer_count()) / kMemberViewerCount;
  if (fill_ratio >= 1) {
    // While the audience grows, the older members are always full.
    if (++search.full_count < 2) return;
    // Concurrent refusals at one size count once.
    state.size = std::max(state.size, static_cast<double>(search.set_size) * kGrowthFactor + 1);
    state.growth_time = context_.get_time();
  } else if (reply.admitted() && context_.get_time() - state.growth_time >= kShrinkDelay) {
    state.size *= std::min(1.0, kMinShrinkFactor + 2 * fill_ratio * (1 - kMinShrinkFactor));
  }
}

void SetRouter::send_reply(const Search& search, pb::AdmitReply reply) {
  pb::DeliveryMessage message;
  reply.set_token(search.request.token());
  *message.mutable_admit_reply() = std::move(reply);
  send_message(context_, search.entry_id, {search.channel_id, kSourceLog}, std::move(message));
}

}  // namespace vmesh::delivery
