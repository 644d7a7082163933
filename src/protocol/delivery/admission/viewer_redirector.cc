#include "delivery/admission/viewer_redirector.h"

#include <algorithm>

#include "core/channel.h"
#include "core/digest.h"
#include "core/rendition_names.h"
#include "delivery/admission/join_playlist.h"
#include "delivery/serving/responses.h"

namespace vmesh::delivery {
namespace {

using Attempt = AdmissionClient::Attempt;

// A draining node spreads a channel's viewers over this many nodes.
constexpr std::uint64_t kTargetCount = 4;
// By then the other nodes know of an operator's drain, and so redirect no viewer back.
constexpr Duration kRedirectDelay = 1500ms;
constexpr Duration kSearchTimeout = 900ms;

}  // namespace

bool ViewerRedirector::redirect_viewer(const ViewerRequest& request,
                                       const pb::ChannelConfig& config) {
  const MonotonicTime now = context_.get_time();
  if (request.is_relative) return false;  // A redirect would bypass the proxy.
  if (!context_.is_stopping() && now - active_time_ < kRedirectDelay) return false;
  // The name goes into a header, so only names that can exist are passed on.
  if (client_.is_full() ||
      parse_rendition_name(config, request.rendition).generation == kUnknownGeneration) {
    return false;
  }
  const std::uint64_t seed = compute_hash(
      context_.get_node_id(), config.id() + (context_.generate_token() >> 1U) % kTargetCount);
  const auto select_attempt = [this, seed, is_secure = request.secure](
                                  const pb::ChannelConfig& current_config,
                                  const std::vector<Attempt>& attempts,
                                  AdmissionClient::Allowance allowance) -> std::optional<Attempt> {
    if (allowance == AdmissionClient::Allowance::kLocal) return std::nullopt;
    // A whole cabinet often stops together.
    const auto is_eligible = [&](const pb::NodeInfo& node) {
      return accepts_scheme(node, is_secure) && !peers_.is_silent(node.id()) &&
             std::ranges::none_of(attempts, [&](const Attempt& attempt) {
               const pb::NodeInfo* asked = context_.get_directory().find_node(attempt.node_id);
               return asked != nullptr && asked->cabinet() == node.cabinet();
             });
    };
    DeliverySet& set = sets_.get_set(current_config);
    const pb::NodeInfo* node = set.select_backup(
        context_.get_settings().self, set.estimate_size(member_.count_viewers(current_config)),
        seed, is_eligible);
    if (node == nullptr) return std::nullopt;
    Attempt attempt{node->id()};
    attempt.request.set_role(pb::AdmitRequest::ROLE_MEMBER);
    attempt.request.set_bound(pb::AdmitRequest::BOUND_NONE);
    attempt.request.set_is_rejoin(true);
    return attempt;
  };
  const auto finish = [this, request, channel_id = config.id(), now](
                          const pb::AdmitReply* admission, bool /*has_timed_out*/) {
    const Directory& directory = context_.get_directory();
    const pb::NodeInfo* node =
        admission != nullptr ? directory.find_node(admission->node_id()) : nullptr;
    if (node != nullptr) return context_.emit(create_redirect_response(request, *node));
    if (const pb::ChannelConfig* current_config = directory.find_channel(channel_id)) {
      return serve_locally_(request, *current_config, now);
    }
    context_.emit(create_error_response(request, kStatusUnavailable, "unavailable",
                                        "the channel was deleted during the request"));
  };
  client_.start_search({.channel_id = config.id(),
                        .timeout = kSearchTimeout,
                        .needs_variants = false,
                        .select_attempt = select_attempt,
                        .finish = finish});
  return true;
}

void ViewerRedirector::update_drain_state() {
  if (!context_.is_draining()) active_time_ = context_.get_time();
}

}  // namespace vmesh::delivery
