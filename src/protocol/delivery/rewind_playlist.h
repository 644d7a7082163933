#pragma once

// Media playlists that list LiveEdge.history before the window.

#include <map>
#include <string>
#include <tuple>

#include "proto/directory.pb.h"
#include "proto/segment.pb.h"
#include "runtime/viewer.h"

namespace vmesh::delivery {

// Returns the query of a rewind playlist for a viewer that joins at `unix_time_ms`. Off air,
// segments expire while the log and its history stand still. The query then omits them, so that
// the playlist of one URL still depends on no node's clock.
[[nodiscard]] RewindQuery create_rewind_query(const pb::ChannelConfig& config,
                                              const pb::LiveEdge& live_edge,
                                              std::int64_t unix_time_ms);

// Returns the parameters of `query` in a URL, without _HLS_skip.
[[nodiscard]] std::string format_rewind_query(const RewindQuery& query);

// Formats and compresses each version of one rendition's rewind playlists once.
class RewindPlaylists {
 public:
  // Requires request.rewind.
  [[nodiscard]] ViewerResponse create_response(const ViewerRequest& request,
                                               const pb::ChannelConfig& config,
                                               const pb::LiveEdge& live_edge, bool is_ended);
  void clear() { responses_.clear(); }

 private:
  // By generation, RewindQuery.first_sequence and is_delta. About 64 entries for each generation.
  std::map<std::tuple<std::uint32_t, Sequence, bool>, ViewerResponse> responses_;
};

}  // namespace vmesh::delivery
