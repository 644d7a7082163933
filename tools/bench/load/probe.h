#pragma once

#include <array>
#include <deque>
#include <map>

#include "context.h"
#include "gap_fetcher.h"
#include "verifier.h"

namespace vmesh::bench {

// Fetches every segment of one rendition in order, with blocking reloads. When a segment is
// 300 ms overdue or a fetch stalls that long, also asks a node in another zone, and stays with
// the node that delivers first.
//
// Every segment must be verified, so while a full uplink withdraws the playlist, the probe requests
// segments by number. A source probe that is behind polls the playlist beside its fetches, because
// the time of each listing is checked.
class Probe {
 public:
  Probe(const Context& context, Verifier& verifier, const ChannelPlan& channel,
        std::size_t rendition_index, const std::deque<Session>& sessions);

  // Follows `name` from now on if it is a new name of the rendition. `query` admits the probe.
  void handle_offer(std::string_view name, const std::string& query);

  // Records and verifies the 200 response for segment `sequence` of `stream`.
  std::optional<SegmentMetadata> verify_segment(Stream& stream, std::int64_t sequence,
                                                HttpResponse& response);

  struct FetchedSegment {
    Stream* stream;
    std::int64_t sequence;
    Seconds time;
  };
  // Returns the fetched segments that the cluster must still retain, oldest first.
  [[nodiscard]] const std::deque<FetchedSegment>& get_retained_segments();
  // True once every segment that it saw listed is fetched, and for the source every acknowledged
  // frame. Requires that all sessions are over.
  [[nodiscard]] bool has_finished() const;
  [[nodiscard]] Seconds get_arrival_time() const { return arrival_time_; }
  [[nodiscard]] Stream& get_stream() const { return *stream_; }
  [[nodiscard]] const std::string& get_query() const { return query_; }

 private:
  // One of the two concurrent request sequences.
  struct Requester {
    Requester(Probe& probe, const Context& context);
    HttpClient client;
    Timer retry_timer;
    Endpoint endpoint;
    bool is_active = false;
    bool skips_playlist = false;  // The next request is for the segment, by number.
    int failure_count = 0;
  };

  // A transcoded rendition of an on-demand channel is fetched only once a join has listed it.
  void start_fetching();
  void start_requester(Requester& requester, const std::string& avoided_host);
  void return_to_probe_node(Requester& requester) const;
  void request_playlist(Requester& requester);
  void handle_playlist(Requester& requester, const HttpResponse& response, bool is_successor);
  void request_segment(Requester& requester);
  void handle_segment(Requester& requester, HttpResponse& response);
  std::optional<SegmentMetadata> record_arrival(Stream& stream, std::int64_t sequence,
                                                HttpResponse& response);
  void fetch_gap();
  void handle_failure(Requester& requester, std::string_view request, const HttpResponse& response);
  void handle_hedge_timer();
  void poll_listing();
  void poll_next_name(const Endpoint& endpoint);
  [[nodiscard]] bool has_listed_segment() const;
  [[nodiscard]] bool is_behind() const;
  [[nodiscard]] Url get_playlist_url(const Requester& requester) const;
  [[nodiscard]] Requester& get_other(const Requester& requester);
  [[nodiscard]] Seconds get_due_time() const;

  const Context& context_;
  Verifier& verifier_;
  const ChannelPlan& channel_;
  const std::deque<Session>& sessions_;
  bool is_source_;
  EncoderConfig config_;
  Stream* stream_;
  std::string query_;
  std::array<Requester, 2> requesters_;
  Requester* newest_requester_;
  Timer hedge_timer_;
  bool has_started_ = false;
  HttpClient listing_client_;
  Timer listing_timer_;
  GapFetcher gap_fetcher_;
  std::optional<Endpoint> shed_endpoint_;  // Answered `rendition_shed` since the last poll.
  std::shared_ptr<const MediaPlaylist> playlist_;
  std::int64_t next_sequence_ = 0;  // Negative until the first playlist of a new name.
  // The first name and number that may be unfetched, while next_sequence_ is negative.
  std::string gap_name_;
  std::int64_t gap_sequence_ = 0;
  Seconds media_time_ = -kNever;  // Scheduled send time of the last fetched frame.
  Seconds hedge_time_ = -kNever;
  Seconds arrival_time_ = -kNever;
  std::deque<FetchedSegment> fetched_segments_;
  std::map<std::uint64_t, std::uint64_t> fetched_frame_counts_;  // By session id.
};

}  // namespace vmesh::bench
