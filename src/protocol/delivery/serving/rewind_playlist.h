#pragma once

// Media playlists that list LiveEdge.history before the window.

#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "proto/directory.pb.h"
#include "proto/segment.pb.h"
#include "runtime/viewer.h"

namespace vmesh::delivery {

// Returns the first listed number from `sequence` on, or 0 for the whole history.
[[nodiscard]] Sequence clamp_start(const pb::LiveEdge& live_edge, Sequence sequence);

// Requires that `live_edge` has query.first_sequence, unless that is lower than all. A clip has an
// end tag, and the others none.
[[nodiscard]] std::string format_rewind_playlist(const pb::LiveEdge& live_edge,
                                                 const RewindQuery& query,
                                                 const pb::ChannelConfig& config);

struct SegmentTime {
  Sequence sequence = 0;
  std::int64_t start_ms = 0;  // Unix time.
  std::int64_t end_ms = 0;
  bool may_continue_gop = false;  // Its first pictures may need the segment before it.
};

// Of the history and the window. Omits synthetic segments of release 0.4.0, which have no time.
[[nodiscard]] std::vector<SegmentTime> list_segment_times(const pb::LiveEdge& live_edge);

// Formats and compresses each version of one rendition's rewind playlists once.
class RewindPlaylists {
 public:
  // Requires request.rewind.
  [[nodiscard]] ViewerResponse create_response(const ViewerRequest& request,
                                               const pb::ChannelConfig& config,
                                               const pb::LiveEdge& live_edge, bool is_ended);
  void clear() { responses_.clear(); }

 private:
  // By generation, RewindQuery.first_sequence and is_delta. Two entries for each generation.
  std::map<std::tuple<std::uint32_t, Sequence, bool>, ViewerResponse> responses_;
};

}  // namespace vmesh::delivery
