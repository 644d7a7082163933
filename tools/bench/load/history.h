#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <tuple>

#include "file_writer.h"
#include "http_client.h"
#include "plan.h"
#include "playlist.h"

namespace vmesh::bench {

// Returns the `code` of a JSON error body, "closed_in_handshake", or an empty string.
[[nodiscard]] std::string get_error_code(const HttpResponse& response);

// Its requests only complete the verification, so their failures declare no overload.
inline constexpr const char* kVerificationClient = "verification";

// What one viewer group experienced in one second.
struct Experience {
  std::uint64_t viewer_count = 0;  // At the end of the second.
  std::uint64_t session_count = 0;
  std::uint64_t refused_session_count = 0;
  Seconds requested_s = 0;
  Seconds played_s = 0;
  Seconds stalled_s = 0;
  double played_bits = 0;
  double preferred_bits = 0;
  std::uint64_t served_join_count = 0;
  std::uint64_t late_join_count = 0;  // Of those, the ones that took over 2 s.
  std::uint64_t fetch_count = 0;      // Of segments and parts.
  // The sum of each fetch's bitrate over the preferred one, in percent.
  std::uint64_t fetched_bitrate_pct = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Experience, viewer_count, session_count, refused_session_count,
                                   requested_s, played_s, stalled_s, played_bits, preferred_bits,
                                   served_join_count, late_join_count, fetch_count,
                                   fetched_bitrate_pct)

// A rendition under one of its names, and the distinct observations already written for it.
struct Stream {
  std::string channel;
  std::string rendition;
  std::set<std::pair<std::int64_t, std::uint64_t>> bodies;   // (sequence, hash)
  std::set<std::pair<std::int64_t, std::uint64_t>> entries;  // (sequence, hash of the entry)
  std::set<std::pair<PartId, std::uint64_t>> part_bodies;
  std::set<std::tuple<PartId, std::string, Seconds, bool, bool>> part_entries;
  std::uint64_t playlist_hash = 0;
  std::shared_ptr<const MediaPlaylist> playlist;  // The parsed form of playlist_hash.
};

// Writes the client history as JSON lines (tools/bench/CHECKER.md). Identical observations are
// written once. Only write_record is thread-safe.
class History {
 public:
  History(EventLoop& loop, const Plan& plan);

  void write_record(std::string_view type, nlohmann::json fields);

  // The reference stays valid for the life of the history.
  Stream& get_stream(const std::string& channel, std::string_view rendition);
  // Returns the stream that answered a request for the playlist of `requested`. A shed rendition
  // that has returned under a new name redirects there.
  Stream& get_answering_stream(Stream& requested, const HttpResponse& response);
  // Returns the playlist of a 200 response, or null after recording that it is malformed.
  // `previous` is the last playlist that the same client received for `stream`, or for the name
  // that redirects to it, if any.
  std::shared_ptr<const MediaPlaylist> record_playlist(Stream& stream, const HttpResponse& response,
                                                       const MediaPlaylist* previous);
  // Returns true if this process has not seen this body for `sequence` before.
  bool record_segment(Stream& stream, std::int64_t sequence, const HttpResponse& response);
  void record_part(Stream& stream, PartId part, const HttpResponse& response);
  // `request` is "join", "playlist", "segment" or "part". `client` is a viewer group or "probe".
  void record_failure(const std::string& client, std::string_view request, const Stream& stream,
                      std::int64_t sequence, const HttpResponse& response);
  // `is_admitted` is false if the viewer left before its first segment.
  void record_startup(const std::string& group, bool is_admitted, Seconds duration);
  void record_response_time(const std::string& request, Seconds duration) {
    if (is_measuring()) response_times_[request].add_sample(std::max(duration, 0.0));
  }
  Experience& get_experience(const std::string& group) { return experiences_[group]; }

  // Later observations count only for the safety checks, and for no measure.
  void end_measurement();
  [[nodiscard]] bool is_measuring() const { return !final_lateness_; }
  // Writes the summary record, whose presence marks the history as complete.
  void finish();

 private:
  using FailureKey = std::tuple<std::string, std::string_view, std::string, std::string,
                                std::int64_t, std::string, int, std::string, bool>;
  struct FailureSummary {
    std::uint64_t count = 0;
    Seconds time = 0;
    Seconds max_duration = 0;
    Seconds connect_duration = 0;  // Of the request that took max_duration.
  };

  void record_entries(Stream& stream, const MediaPlaylist& playlist, const std::string& host);
  void record_part_entries(Stream& stream, const MediaPlaylist& playlist, const std::string& host);
  void count_bytes(const Stream& stream, const HttpResponse& response);
  void write_failures();
  void write_interval();
  void write_histograms();

  EventLoop& loop_;
  const Plan& plan_;
  FileWriter writer_;
  Timer interval_timer_;
  Timer overload_timer_;
  std::map<std::pair<std::string, std::string>, Stream> streams_;
  std::map<FailureKey, FailureSummary> failures_;
  std::map<std::string, Experience> experiences_;
  std::map<std::string, std::map<std::string, std::uint64_t>> traffic_;  // Channel, host, bytes.
  std::map<std::pair<std::int64_t, std::int64_t>, nlohmann::json> playlist_steps_;
  std::map<std::pair<std::string, bool>, Histogram> startups_;
  std::map<std::string, Histogram> response_times_;
  std::optional<Histogram> final_lateness_;
  std::uint64_t playlist_count_ = 0;
  std::uint64_t segment_count_ = 0;
  std::uint64_t segment_bytes_ = 0;
};

}  // namespace vmesh::bench
