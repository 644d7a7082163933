#pragma once

#include "context.h"
#include "playback.h"
#include "popularity.h"
#include "steering.h"

namespace vmesh::bench {

// An HLS player with one connection. It joins through the multivariant playlist, fails over to
// redundant variants, follows content steering, adapts its rendition, and hashes every segment.
// With blocking reloads, it fetches the segment in progress by its parts, if the playlist lists
// them.
class Viewer {
 public:
  Viewer(const Context& context, Popularity& popularity, const AudiencePlan& audience);

  void apply_fault(const ClientFaultPlan& fault);
  // Counts the viewer, and its playback up to the present, in the current interval.
  void record_interval();

 private:
  // What one session knows about one rendition.
  struct RenditionState {
    Stream* stream = nullptr;  // Null while the rendition is not offered.
    std::shared_ptr<const MediaPlaylist> playlist;
  };

  void update_experience();
  void handle_session_timer();
  void plan_session();
  void start_session();
  void end_session();

  void send_next_request();
  void request_join();
  void handle_join(const HttpResponse& response);
  void apply_steering(const SteeringManifest& manifest);
  void request_playlist();
  void handle_playlist(const HttpResponse& response);
  void record_reload_time(std::int64_t sequence, const HttpResponse& response);
  void record_response_time(const std::string& request, int status, Seconds start_time);
  void request_segment();
  void handle_segment(const HttpResponse& response);
  // Returns false if the next media is no listed part, or a whole segment is there instead.
  bool request_part(const MediaPlaylist& playlist);
  void handle_part(Seconds duration, const HttpResponse& response);
  void add_to_playback(Seconds duration);
  void handle_failure(std::string_view request, const HttpResponse& response);
  void continue_at(Seconds time);

  void handle_refusal(std::string_view request);
  void skip_to(std::int64_t sequence);
  void start_segment(std::int64_t sequence);
  // `response` had `duration` of media.
  void adapt_rendition(const HttpResponse& response, Seconds duration);
  // Selects the nearest offered rendition at or below `index`, else above. Without ABR, only
  // `index` itself.
  void select_rendition(std::size_t index);
  [[nodiscard]] const Variant& select_variant();
  // Returns the URL against which the playlist's URIs resolve, which is that after a redirect.
  [[nodiscard]] Url select_base_url();
  // Returns the variant that the last request for rendition `index` used. Requires that it is
  // offered.
  [[nodiscard]] const Variant& get_variant(std::size_t index) const;
  [[nodiscard]] std::string get_pathway() const;
  [[nodiscard]] Seconds get_timeout() const;

  const Context& context_;
  Popularity& popularity_;
  const AudiencePlan& audience_;
  const ViewerGroupPlan& group_;
  HttpClient client_;
  std::unique_ptr<SteeringClient> steering_;  // Null unless the group uses steering.
  Timer session_timer_;
  Timer request_timer_;
  Seconds leave_time_;
  const ClientFaultPlan* delay_fault_ = nullptr;

  // The state of the current or planned session.
  const ChannelPlan* channel_ = nullptr;
  bool is_in_session_ = false;
  bool was_refused_ = false;
  bool needs_join_ = true;
  Seconds session_end_time_ = 0;
  Seconds attempt_time_ = 0;  // First request since the last refusal.
  Seconds join_time_ = 0;
  Seconds reload_time_ = 0;
  Seconds behind_live_ = 0;
  Seconds earliest_play_time_ = 0;
  Playback playback_;
  std::vector<Variant> listed_variants_;  // As the join gave them. Only kept with steering.
  std::vector<Variant> variants_;
  std::vector<RenditionState> renditions_;
  std::string failed_host_;
  std::size_t preferred_index_ = 0;
  std::size_t rendition_index_ = 0;
  std::size_t variant_offset_ = 0;
  int failure_count_ = 0;
  int fast_segment_count_ = 0;
  std::int64_t next_sequence_ = -1;  // Negative until the first listed segment.
  std::int64_t next_part_index_ = 0;
  Seconds fetched_duration_ = 0;  // Of the parts of next_sequence_.
  Seconds preroll_ = 0;           // What remains of the media before the start position.
};

}  // namespace vmesh::bench
