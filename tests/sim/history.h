#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "codec/synthetic_segment.h"
#include "runtime/viewer.h"
#include "sim/environment.h"
#include "sim/part_history.h"
#include "sim/scenario.h"

namespace vmesh::sim {

// What one broadcaster session sent and was told.
struct SessionHistory {
  std::string channel;
  MonotonicTime start_time;           // The scheduled send time of frame 0.
  std::vector<std::string> payloads;  // The last content sent for each frame index.
  std::vector<std::vector<std::string>> earlier_payloads;  // `payloads` before each truncation.
  std::uint64_t acknowledged_count = 0;
  std::optional<std::uint64_t> final_count;  // Known after END or session_closed.
  std::uint64_t saved_count = 0;             // The highest in any segment.
  std::uint64_t listed_count = 0;            // The highest in a listed source segment.
  bool has_lost_suffix = false;
  bool has_lost_last_attempt = false;  // A merged segment differs from `payloads`.
};

struct SegmentHistory {
  std::string body;  // Empty until a node stores or serves it.
  codec::SyntheticSegment parsed;
  // Known once the segment is listed.
  std::optional<MonotonicTime> listing_time;
  std::string duration;
  std::uint64_t discontinuity_sequence = 0;
  MonotonicTime retention_deadline = kDistantPast;
};

struct RenditionHistory {
  std::map<Sequence, SegmentHistory> segments;
  Sequence next_listed_sequence = 0;
  std::map<Sequence, Sequence> first_sequences;        // Of each playlist, by its next sequence.
  std::optional<Sequence> end_sequence;                // Known after EXT-X-ENDLIST.
  MonotonicTime redirect_time = MonotonicTime::max();  // When it first led to a later name.
  Sequence min_sequence = 0;  // The end of the playlists that redirect to it.
  PartHistory parts;
  bool has_lost_suffix = false;
};

struct RenditionKey {
  std::string channel;
  std::string rendition;                                  // As in URLs.
  auto operator<=>(const RenditionKey&) const = default;  // NOLINT(modernize-use-nullptr)
};

// Returns "720p" for "720p" and "720p.2".
[[nodiscard]] std::string strip_generation(const std::string& rendition);
// Returns the name to which a shed rendition's playlist redirects.
[[nodiscard]] std::optional<std::string> find_redirected_name(const ViewerResponse& response);

// What the replicas have made durable.
class DurabilityOracle {
 public:
  virtual ~DurabilityOracle() = default;
  // True if two cabinets have synced the last chunk of `body`, or of any version if it is empty.
  [[nodiscard]] virtual bool is_segment_saved(const RenditionKey& key, Sequence sequence,
                                              std::string_view body) const = 0;
  // Likewise for a part that is not the last of its segment.
  [[nodiscard]] virtual bool is_part_saved(const RenditionKey& key, MediaId part,
                                           std::string_view body) const = 0;
  [[nodiscard]] virtual bool is_frame_saved(std::uint64_t session_id, std::uint64_t frame_index,
                                            const std::string& payload) const = 0;
};

// Everything that clients have sent and received. Each record_* function checks the safety promises
// against all earlier records, and throws Error with the promise's name as its code.
class History {
 public:
  using PlaylistObserver = std::function<void(const ViewerRequest&, const std::string&)>;

  History(Environment& environment, const Scenario& scenario, const DurabilityOracle& oracle)
      : environment_(environment), scenario_(scenario), oracle_(oracle) {}

  [[nodiscard]] SessionHistory& get_session(std::uint64_t session_id) {
    return sessions_[session_id];
  }
  [[nodiscard]] const std::map<std::uint64_t, SessionHistory>& get_sessions() const {
    return sessions_;
  }
  [[nodiscard]] const std::map<RenditionKey, RenditionHistory>& get_renditions() const {
    return renditions_;
  }
  [[nodiscard]] const SegmentHistory* find_segment(const RenditionKey& key,
                                                   Sequence sequence) const;
  // Returns the time since the scheduled send time of the last frame of `segment`.
  [[nodiscard]] Duration compute_delay(const codec::SyntheticSegment& segment) const;

  [[nodiscard]] std::uint64_t count_acknowledged_frames(const std::string& channel) const;

  // Faults have destroyed two copies of the newest records. The sessions and playlists so far may
  // therefore end early, but no URL may get a second body.
  void record_lost_suffix(const std::string& channel);
  // The operator is about to delete `channel`, whose responses are no longer checked.
  void record_deletion(const std::string& channel);
  // From its confirmation, a suspension lasts until the next request that may end it.
  void set_suspended(const std::string& channel, bool is_suspended);
  // Returns when the current suspension of `channel` was confirmed, or MonotonicTime::max().
  [[nodiscard]] MonotonicTime get_suspension_time(const std::string& channel) const;
  [[nodiscard]] bool may_be_suspended(const std::string& channel) const {
    return suspension_times_.contains(channel);
  }
  // Faults can hide a short broadcast until its playlist expires. Its saved frames count as listed.
  void record_expired_playlist(const RenditionKey& key);
  void record_acknowledgement(std::uint64_t session_id, std::uint64_t frame_count);
  // Also discards the frames from `frame_count` on.
  void record_ready(std::uint64_t session_id, std::uint64_t frame_count);
  void record_session_end(std::uint64_t session_id, std::uint64_t frame_count);

  // Returns the value of `listed_sequence` for record_response. Call it when sending the request.
  [[nodiscard]] Sequence get_next_listed_sequence(const RenditionKey& key) const;
  [[nodiscard]] MediaId get_next_listed_part(const RenditionKey& key) const;
  void record_response(const ViewerRequest& request, MonotonicTime request_time,
                       Sequence listed_sequence, const ViewerResponse& response);
  void record_segment(const RenditionKey& key, Sequence sequence, const std::string& body);
  // `observer` sees the text of each media playlist that passes the checks.
  void set_playlist_observer(PlaylistObserver observer) { observer_ = std::move(observer); }

 private:
  void record_playlist(const ViewerRequest& request, MonotonicTime request_time,
                       Sequence listed_sequence, const std::string& text);
  void record_redirect(const RenditionKey& key, const std::string& name);
  void record_part_response(const ViewerRequest& request, MonotonicTime request_time,
                            const ViewerResponse& response);
  [[nodiscard]] PartHistory::SavedPredicate create_saved_predicate(const RenditionKey& key) const;
  void check_segment_error(const ViewerRequest& request, MonotonicTime request_time,
                           int status) const;
  void check_frames(const RenditionKey& key, const codec::SyntheticSegment& segment);
  void check_neighbors(const RenditionKey& key, Sequence sequence);
  void count_listed_frames(const RenditionKey& key, Sequence sequence);

  Environment& environment_;
  const Scenario& scenario_;
  const DurabilityOracle& oracle_;
  PlaylistObserver observer_;
  std::map<std::uint64_t, SessionHistory> sessions_;
  std::map<RenditionKey, RenditionHistory> renditions_;
  std::map<std::string, MonotonicTime> suspension_times_;
  std::set<std::string> deleted_channels_;
  // The sequence and the frame count of each GOP, by session and first frame index.
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::pair<Sequence, std::size_t>> gops_;
  // The inverse: the GOP of each channel and sequence.
  std::map<std::pair<std::string, Sequence>, std::pair<std::uint64_t, std::uint64_t>> gop_keys_;
};

}  // namespace vmesh::sim
