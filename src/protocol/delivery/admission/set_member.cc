#include "delivery/admission/set_member.h"

#include <algorithm>

#include "core/channel.h"
#include "delivery/admission/admission_client.h"
#include "delivery/admission/delivery_set.h"

namespace vmesh::delivery {
namespace {

constexpr std::size_t kMaxReadCount = 16384;
constexpr Duration kMaxVariantsTimeout = 1s;
constexpr Duration kJoinTimeConstant = 6s;
constexpr double kMinJoinCount = 0.1;
// A member's viewers must fit on their backup, which may be a single node.
constexpr double kMaxUplinkShare = 0.15;
constexpr double kMaxFillRatio = 4;
constexpr double kSubstitutionReserve = 8;
constexpr double kSubstitutionsPerSecond = 0.2;

}  // namespace

SetMember::SetMember(Context& context, StreamTable& streams, OverloadManager& overload,
                     VariantReader& variant_reader, PeerTable& peers)
    : context_(context),
      streams_(streams),
      overload_(overload),
      variant_reader_(variant_reader),
      peers_(peers),
      substitutions_(kSubstitutionReserve, kSubstitutionsPerSecond) {}

void SetMember::handle_request(const NodeId& source, const pb::ChannelConfig& config,
                               pb::AdmitRequest request) {
  pb::AdmitReply reply = admit_viewer(config, request);
  if (!reply.admitted() || request.variants_timeout_ms() == 0) {
    return send_admit_reply(context_, source, config.id(), std::move(reply));
  }
  if (variant_reader_.has_current_variants(config)) {
    *reply.mutable_variants() = variant_reader_.list_variants(config, request.is_rewind());
    return send_admit_reply(context_, source, config.id(), std::move(reply));
  }
  if (source != context_.get_node_id()) {
    pb::AdmitReply pending = reply;
    pending.set_admitted(false);
    pending.set_is_pending(true);
    send_admit_reply(context_, source, config.id(), std::move(pending));
  }
  const Duration timeout = std::min<Duration>(
      std::chrono::milliseconds(request.variants_timeout_ms()), kMaxVariantsTimeout);
  variant_reader_.read_variants(config, request.is_rewind(), context_.get_time() + timeout,
                                [this, source, channel_id = config.id(), reply = std::move(reply)](
                                    const pb::VariantList* variants) mutable {
                                  if (variants == nullptr) return;
                                  *reply.mutable_variants() = *variants;
                                  send_admit_reply(context_, source, channel_id, std::move(reply));
                                });
}

void SetMember::remove_expired() {
  std::erase_if(join_counts_, [&](const auto& entry) {
    return entry.second.get_count(context_.get_time()) < kMinJoinCount;
  });
}

double SetMember::count_viewers(const pb::ChannelConfig& config) {
  const auto joins = join_counts_.find(config.id());
  double count = joins == join_counts_.end() ? 0 : joins->second.get_count(context_.get_time());
  for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
    const Stream* stream = streams_.find_stream({config.id(), number});
    if (stream != nullptr) count += stream->count_viewers();
  }
  return count;
}

bool SetMember::is_full(const pb::AdmitReply& reply, double max_full_load) {
  return reply.fill_ratio() >= (reply.load() < max_full_load ? kMaxFillRatio : 1);
}

double SetMember::compute_fill_ratio(const pb::ChannelConfig& config,
                                     const pb::VariantList& variants) {
  double bitrate_sum_bps = 1;
  for (const auto& entry : variants.entries()) {
    bitrate_sum_bps += static_cast<double>(entry.bandwidth_bps());
  }
  const double uplink_viewer_count =
      static_cast<double>(context_.get_settings().self.uplink_bps()) *
      std::max(1, variants.entries_size()) / bitrate_sum_bps;
  return count_viewers(config) /
         std::clamp<double>(kMaxUplinkShare * uplink_viewer_count, 1, kMaxShare);
}

pb::AdmitReply SetMember::admit_viewer(const pb::ChannelConfig& config, pb::AdmitRequest& request) {
  const MonotonicTime now = context_.get_time();
  const pb::VariantList variants = variant_reader_.list_variants(config, /*is_rewind=*/false);
  request.clear_bitrates_bps();
  for (const auto& entry : variants.entries()) request.add_bitrates_bps(entry.bandwidth_bps());
  pb::AdmitReply reply = peers_.create_reply(request);
  reply.set_fill_ratio(compute_fill_ratio(config, variants));
  if (!accepts_scheme(context_.get_settings().self, request.is_secure()) ||
      context_.is_draining() || variant_reader_.get_read_count() >= kMaxReadCount)
    return reply;
  if (request.has_max_full_load() && is_full(reply, request.max_full_load())) {
    reply.set_refusal(pb::AdmitReply::REFUSAL_FULL);
    return reply;
  }
  const bool is_carried = streams_.is_carried(config.id());
  const bool is_substitution =
      request.is_substitute() && !is_carried && !join_counts_.contains(config.id());
  if ((request.has_max_load() && reply.load() >= request.max_load()) ||
      (is_substitution && now < substitutions_.get_refill_time())) {
    reply.set_refusal(pb::AdmitReply::REFUSAL_LOAD);
    return reply;
  }
  // Below BOUND_SPILL no node refuses (P15), whatever BOUND_CAPACITY reserves for a cabinet's loss.
  const pb::AdmitRequest::Bound bound = request.bound();
  for (const auto next_bound : {pb::AdmitRequest::BOUND_SPILL, bound}) {
    request.set_bound(next_bound);
    reply.MergeFrom(overload_.admit_viewer(config, request, is_carried));
    if (reply.admitted()) break;
  }
  if (!reply.admitted()) return reply;
  if (is_substitution) substitutions_.remove_tokens(1, now);
  DecayingCount& joins = join_counts_.try_emplace(config.id(), kJoinTimeConstant).first->second;
  // Viewers that fail and join again are no larger audience. One of them still marks the channel.
  if (!request.is_rejoin() || joins.get_count(now) < 1) {
    joins.add_event(now, request.is_relocation() ? kRelocatedViewerCount : 1);
  }
  return reply;
}

}  // namespace vmesh::delivery
