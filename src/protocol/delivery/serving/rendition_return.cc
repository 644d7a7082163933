#include "delivery/serving/rendition_return.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/channel_settings.h"
#include "core/rendition_names.h"
#include "delivery/serving/responses.h"

namespace vmesh::delivery {

std::optional<ViewerResponse> find_name_redirect(const ViewerRequest& request,
                                                 const pb::ChannelConfig& config, LogNumber number,
                                                 const pb::LiveEdge& live_edge,
                                                 std::uint32_t generation) {
  // A rewind playlist must keep its entries, which the new name lacks.
  if (request.rewind || generation >= live_edge.generation()) return std::nullopt;
  const auto replaces_name = [&](const pb::LiveEdge& playlist) {
    return generation < playlist.generation() &&
           playlist.generation() - generation <= playlist.redirected_name_count();
  };
  const auto ended = std::ranges::find_if(live_edge.ended(), replaces_name);
  const pb::LiveEdge& successor = ended != live_edge.ended().end() ? *ended : live_edge;
  if (!replaces_name(successor)) return std::nullopt;
  std::string file_name = "playlist.m3u8";
  if (request.kind == ViewerRequest::Kind::kSegment) {
    // Shaka resolves a playlist's URIs against the URL that it requested.
    const Sequence sequence = request.sequence.value_or(0);
    if (!request.fragmented_mp4 || sequence < successor.first_sequence()) return std::nullopt;
    file_name = request.part_index ? fmt::format("{}.{}.m4s", sequence, *request.part_index)
                                   : fmt::format("{}.m4s", sequence);
  }
  const std::string name = format_rendition_name(config, number, successor.generation());
  ViewerResponse response =
      create_error_response(request, kStatusTemporaryRedirect, "rendition_renamed",
                            fmt::format("the rendition has returned as {}", name));
  response.location = fmt::format("{}{}/{}", kSiblingLocationPrefix, name, file_name);
  return response;
}

bool is_next_name(const pb::ChannelConfig& config, const pb::LiveEdge& live_edge,
                  std::uint32_t generation) {
  const bool may_be_listed =
      live_edge.idleness() != pb::IDLENESS_NONE ||
      (live_edge.paused() && config.transcoding() == pb::TRANSCODING_ON_DEMAND);
  return may_be_listed && generation == live_edge.generation() + 1;
}

bool is_name_starting(const pb::ChannelConfig& config, const pb::LiveEdge& live_edge,
                      std::uint32_t generation) {
  if (live_edge.idleness() == pb::IDLENESS_ON_AIR) {
    return is_next_name(config, live_edge, generation) ||
           (generation == live_edge.generation() && get_start_audience(config) == 1);
  }
  return generation == live_edge.generation() && live_edge.redirected_name_count() > 0 &&
         !live_edge.paused() && !live_edge.broadcast().ended() && live_edge.window().empty() &&
         !live_edge.has_open_segment();
}

}  // namespace vmesh::delivery
