#include "delivery/admission/join_playlist.h"

#include <fmt/format.h>

#include "delivery/admission/admission_token.h"
#include "delivery/overload/overload_manager.h"
#include "delivery/serving/playlist.h"
#include "delivery/serving/responses.h"
#include "delivery/serving/steering.h"

namespace vmesh::delivery {
namespace {

std::string format_rewind_query(std::uint64_t merge_number) {
  return merge_number == 0
             ? std::string(kRewindParameter)
             : fmt::format("{}&{}={}", kRewindParameter, kMergeParameterName, merge_number);
}

// The viewers behind a proxy share its requests, and so their URLs.
ViewerOrder select_order(const ViewerRequest& request, const pb::ChannelConfig& config,
                         std::int64_t unix_time_ms) {
  if (request.is_relative) return kUnorderedViewer;
  return create_viewer_order(get_priority_rank(config.priority()),
                             has_admission_token(request.query, config)
                                 ? parse_viewer_order(request.query)
                                 : static_cast<std::uint64_t>(unix_time_ms));
}

}  // namespace

ViewerResponse create_join_response(const ViewerRequest& request, const pb::ChannelConfig& config,
                                    const pb::AdmitReply& admission, const pb::NodeInfo& node,
                                    const pb::NodeInfo* backup, std::int64_t unix_time_ms) {
  if (admission.variants().is_off_air()) {
    return create_error_response(request, kStatusUnavailable, "off_air",
                                 "the broadcast has yet to save its first two segments");
  }
  std::vector<Variant> variants;
  for (const pb::VariantList::Entry& entry : admission.variants().entries()) {
    if (is_withdrawn(config, entry.log_number(), admission.withdrawn_count())) continue;
    variants.push_back({entry.name(), entry.bandwidth_bps(), entry.attributes()});
  }
  if (variants.empty()) {
    return create_error_response(request, kStatusUnavailable, "overloaded",
                                 "every rendition is shed, or about to start");
  }
  if (request.rewind && admission.refuses_rewind()) {
    return create_error_response(request, kStatusUnavailable, "overloaded",
                                 "the node has no capacity for rewind; join without rewind=1");
  }
  std::string query = format_admission_token(config, select_order(request, config, unix_time_ms));
  if (config.low_latency() && (request.omits_parts || admission.withholds_parts()))
    query += fmt::format("&{}", kNoPartsParameter);
  if (request.rewind) query += '&' + format_rewind_query(admission.variants().merge_number());
  std::vector<Pathway> pathways = {{node.id(), format_channel_url(node, request),
                                    fmt::format("&{}={}", kAdmittingNodeParameterName, node.id())}};
  std::string steering_url;
  if (request.is_relative) {
    pathways.front() = {node.id()};
    query += fmt::format("&{}", kRelativeParameter);
  } else if (backup != nullptr) {
    pathways.push_back({backup->id(), format_channel_url(*backup, request)});
    steering_url = format_steering_url(*backup, request, {node.id(), backup->id()});
  }
  return create_text_response(
      request, format_multivariant_playlist(variants, pathways, steering_url, query));
}

ViewerResponse create_redirect_response(const ViewerRequest& request, const pb::NodeInfo& node) {
  ViewerResponse response =
      create_error_response(request, kStatusTemporaryRedirect, "draining", "the node is draining");
  response.location = format_channel_url(node, request) + request.rendition + "/playlist.m3u8";
  std::vector<std::string> parameters;
  if (request.omits_parts) parameters.emplace_back(kNoPartsParameter);
  if (request.rewind) parameters.push_back(format_rewind_query(request.rewind->merge_number));
  if (request.sequence) parameters.push_back(fmt::format("_HLS_msn={}", *request.sequence));
  if (request.part_index) parameters.push_back(fmt::format("_HLS_part={}", *request.part_index));
  if (!parameters.empty()) response.location += fmt::format("?{}", fmt::join(parameters, "&"));
  return response;
}

}  // namespace vmesh::delivery
