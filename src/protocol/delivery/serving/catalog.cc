#include "delivery/serving/catalog.h"

#include <google/protobuf/util/json_util.h>

#include <charconv>
#include <tuple>

#include "core/rendition_names.h"
#include "delivery/serving/responses.h"
#include "delivery/serving/retained_variant.h"
#include "delivery/serving/rewind_playlist.h"
#include "proto/recording.pb.h"

namespace vmesh::delivery {
namespace {

// `known` is the query after a comma.
Sequence find_known_sequence(std::string_view known, const std::string& name) {
  const std::string prefix = ',' + name + ':';
  std::uint64_t sequence = 0;
  if (const std::size_t offset = known.find(prefix); offset != std::string_view::npos) {
    std::from_chars(known.begin() + offset + prefix.size(), known.end(), sequence);
  }
  return sequence;
}

void describe_playlist(const RetainedBroadcast& broadcast, const RetainedPlaylist& playlist,
                       std::string_view known, pb::Catalog::Playlist& entry) {
  const pb::ChannelConfig& config = *playlist.config;
  const pb::LiveEdge& live_edge = *playlist.live_edge;
  entry.set_name(format_rendition_name(config, playlist.number, live_edge.generation()));
  entry.set_log_number(playlist.number);
  entry.mutable_range()->set_begin(live_edge.first_sequence());
  entry.mutable_range()->set_end(live_edge.next_sequence());
  entry.set_retention_floor(playlist.retention_floor);
  const Sequence known_sequence = find_known_sequence(known, entry.name());
  if (known_sequence >= live_edge.next_sequence()) return;
  const RewindQuery query{std::min<Sequence>(std::max(known_sequence, playlist.retention_floor),
                                             live_edge.next_sequence() - 1)};
  entry.set_text(format_rewind_playlist(live_edge, query, config));
  const auto [variant, is_offered] = describe_retained_variant(
      broadcast, playlist, query.first_sequence, live_edge.next_sequence());
  entry.mutable_variant()->set_bandwidth_bps(variant.bandwidth_bps);
  entry.mutable_variant()->set_attributes(variant.attributes);
  entry.mutable_variant()->set_is_offered(is_offered);
}

}  // namespace

ViewerResponse create_catalog_response(const ViewerRequest& request,
                                       const std::vector<RetainedBroadcast>& broadcasts) {
  const std::string known = ',' + request.query;
  pb::Catalog catalog;
  for (const RetainedBroadcast& broadcast : broadcasts) {
    pb::Catalog::Broadcast& entry = *catalog.add_broadcasts();
    entry.set_id(broadcast.id);
    entry.set_is_ended(broadcast.is_ended);
    for (const RetainedPlaylist& playlist : broadcast.playlists) {
      describe_playlist(broadcast, playlist, known, *entry.add_playlists());
    }
  }
  std::string json;
  std::ignore = google::protobuf::util::MessageToJsonString(catalog, &json);
  return create_text_response(request, std::move(json));
}

}  // namespace vmesh::delivery
