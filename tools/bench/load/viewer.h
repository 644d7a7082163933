#pragma once

#include "context.h"
#include "playback.h"
#include "popularity.h"

namespace vmesh::bench {

// An HLS player with one connection. It joins through the multivariant playlist, fails over to
// redundant variants, adapts its rendition, and hashes every segment.
class Viewer {
 public:
  Viewer(const Context& context, Popularity& popularity, const AudiencePlan& audience);

  void apply_fault(const ClientFaultPlan& fault);
  // Counts the viewer, and its playback up to the present, in the current interval.
  void record_interval();

 private:
  struct Variant {
    Url url;
    std::size_t rendition_index;
  };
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
  void request_playlist();
  void handle_playlist(const HttpResponse& response);
  void record_reload_time(std::int64_t sequence, const HttpResponse& response);
  void record_response_time(const std::string& request, int status, Seconds start_time);
  void request_segment();
  void handle_segment(const HttpResponse& response);
  void handle_failure(std::string_view request, const HttpResponse& response);
  void continue_at(Seconds time);

  void handle_refusal(std::string_view request);
  void skip_to(std::int64_t sequence);
  void adapt_rendition(const HttpResponse& response);
  // Selects the nearest offered rendition at or below `index`, else above. Without ABR, only
  // `index` itself.
  void select_rendition(std::size_t index);
  [[nodiscard]] Variant& select_variant();
  [[nodiscard]] Seconds get_timeout() const;

  const Context& context_;
  Popularity& popularity_;
  const AudiencePlan& audience_;
  const ViewerGroupPlan& group_;
  HttpClient client_;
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
  std::vector<Variant> variants_;
  std::vector<RenditionState> renditions_;
  std::string failed_host_;
  std::size_t preferred_index_ = 0;
  std::size_t rendition_index_ = 0;
  std::size_t variant_offset_ = 0;
  int failure_count_ = 0;
  int fast_segment_count_ = 0;
  std::int64_t next_sequence_ = -1;  // Negative until the first listed segment.
};

}  // namespace vmesh::bench
