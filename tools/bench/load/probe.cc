#include "probe.h"

namespace vmesh::bench {
namespace {

constexpr Seconds kHedgeDelay = 0.3;
// While neither node delivers, the older one is replaced this often.
constexpr Seconds kRotationInterval = 0.7;
constexpr Seconds kRequestTimeout = 8;
constexpr Seconds kListingInterval = 0.5;
constexpr Seconds kListingTimeout = 2;
// A recovery skips a thousand suffixes that were never used.
constexpr std::size_t kMaxGapNameCount = 8;

// Returns "720p.2" for "720p", and "720p.3" for "720p.2".
std::string get_next_name(const std::string& name) {
  const std::string base_name(get_base_name(name));
  const int suffix = name == base_name ? 1 : std::stoi(name.substr(base_name.size() + 1));
  return base_name + "." + std::to_string(suffix + 1);
}

// A later name is longer or greater.
bool is_later_name(std::string_view name, std::string_view other) {
  return std::pair(name.size(), name) > std::pair(other.size(), other);
}

}  // namespace

Probe::Requester::Requester(Probe& probe, const Context& context)
    : client(context.loop, context.plan.source_address),
      retry_timer(context.loop, [&probe, this] { probe.request_playlist(*this); }) {}

Probe::Probe(const Context& context, Verifier& verifier, const ChannelPlan& channel,
             std::size_t rendition_index, const std::deque<Session>& sessions)
    : context_(context),
      verifier_(verifier),
      channel_(channel),
      sessions_(sessions),
      is_source_(rendition_index == 0),
      config_{is_source_ ? 0 : channel.bitrates_bps[rendition_index], channel.fps},
      stream_(&context.history.get_stream(channel.name, channel.rendition_names[rendition_index])),
      requesters_{{{*this, context}, {*this, context}}},
      newest_requester_(requesters_.data()),
      hedge_timer_(context.loop, [this] { handle_hedge_timer(); }),
      listing_client_(context.loop, context.plan.source_address),
      listing_timer_(context.loop, [this] { poll_listing(); }),
      gap_fetcher_(context, query_, std::bind_front(&Probe::record_arrival, this)) {
  if (is_source_ || !channel.is_on_demand) start_fetching();
}

void Probe::start_fetching() {
  has_started_ = true;
  listing_timer_.schedule_after(kListingInterval);
  start_requester(requesters_[0], {});
  return_to_probe_node(requesters_[0]);
  requesters_[0].retry_timer.schedule_at(channel_.broadcasts.front().start_s + 1);
  hedge_timer_.schedule_at(get_due_time() + kHedgeDelay);
}

void Probe::handle_offer(std::string_view name, const std::string& query) {
  query_ = query;
  if (!has_started_) start_fetching();
  // A lagging node may offer an earlier name.
  if (!is_later_name(name, stream_->rendition)) return;
  if (next_sequence_ >= 0) {
    gap_name_ = stream_->rendition;
    gap_sequence_ = next_sequence_;
  }
  stream_ = &context_.history.get_stream(channel_.name, name);
  playlist_ = nullptr;
  next_sequence_ = -1;
  for (Requester& requester : requesters_) {
    if (requester.is_active) request_playlist(requester);
  }
}

const std::deque<Probe::FetchedSegment>& Probe::get_retained_segments() {
  while (!fetched_segments_.empty() &&
         fetched_segments_.front().time + channel_.retention_s < context_.loop.get_time()) {
    fetched_segments_.pop_front();
  }
  return fetched_segments_;
}

std::optional<SegmentMetadata> Probe::verify_segment(Stream& stream, std::int64_t sequence,
                                                     HttpResponse& response) {
  if (!context_.history.record_segment(stream, sequence, response)) return std::nullopt;
  return verifier_.submit_segment(stream, sequence, config_, sessions_, response);
}

void Probe::start_requester(Requester& requester, const std::string& avoided_host) {
  const NodePlan& node = context_.select_random_node(avoided_host);
  requester.client.cancel();
  requester.endpoint = {node.host, node.http_port};
  requester.is_active = true;
  requester.retry_timer.schedule_after(std::min(0.02 * requester.failure_count, 0.25));
}

void Probe::return_to_probe_node(Requester& requester) const {
  const std::vector<NodePlan>& nodes = context_.plan.probe_nodes;
  if (!nodes.empty()) requester.endpoint = {nodes.front().host, nodes.front().http_port};
}

Url Probe::get_playlist_url(const Requester& requester) const {
  return {requester.endpoint,
          "/live/" + channel_.name + "/" + stream_->rendition + "/playlist.m3u8", query_};
}

void Probe::request_playlist(Requester& requester) {
  requester.retry_timer.cancel();
  if (std::exchange(requester.skips_playlist, false) || has_listed_segment()) {
    return request_segment(requester);
  }
  Url url = get_playlist_url(requester);
  if (next_sequence_ >= 0) url = url.add_blocking_sequence(next_sequence_);
  requester.client.fetch({.url = std::move(url), .timeout = kRequestTimeout},
                         [this, &requester, previous = playlist_](HttpResponse& response) {
                           handle_playlist(requester, response, previous == playlist_);
                         });
}

// `is_successor` is false if the other requester received playlist_ during this request.
void Probe::handle_playlist(Requester& requester, const HttpResponse& response, bool is_successor) {
  if (response.status != 200) {
    requester.skips_playlist = get_error_code(response) == "overloaded" && is_behind();
    if (get_error_code(response) == "rendition_shed") shed_endpoint_ = response.url.endpoint;
    handle_failure(requester, "playlist", response);
    // A redirect leads to a name that existed, even if that one is shed by now.
    if (response.status == 503) handle_offer(response.url.get_directory_name(), query_);
    return;
  }
  Stream& stream = context_.history.get_answering_stream(*stream_, response);
  const auto playlist =
      context_.history.record_playlist(stream, response, is_successor ? playlist_.get() : nullptr);
  if (&stream != stream_) {
    requester.retry_timer.schedule_after(0.02);
    return handle_offer(stream.rendition, query_);
  }
  if (playlist && (!playlist_ || playlist->get_end_sequence() > playlist_->get_end_sequence())) {
    playlist_ = playlist;
  }
  requester.endpoint = response.url.endpoint;
  if (next_sequence_ < 0 && playlist_) {
    next_sequence_ = playlist_->first_sequence;
    fetch_gap();
  }
  if (!has_listed_segment()) return requester.retry_timer.schedule_after(0.02);
  request_segment(requester);
}

void Probe::request_segment(Requester& requester) {
  const MediaPlaylist no_playlist;
  const MediaPlaylist& playlist = playlist_ ? *playlist_ : no_playlist;
  requester.client.fetch(
      {.url = playlist.get_segment_url(get_playlist_url(requester), next_sequence_),
       .timeout = kRequestTimeout},
      [this, &requester](HttpResponse& response) { handle_segment(requester, response); });
}

void Probe::handle_segment(Requester& requester, HttpResponse& response) {
  if (response.status != 200) return handle_failure(requester, "segment", response);
  const Seconds now = context_.loop.get_time();
  const auto metadata = record_arrival(*stream_, next_sequence_++, response);
  for (const Session& session : sessions_) {
    if (metadata && session.schedule.session_id == metadata->session_id) {
      media_time_ = session.get_send_time(metadata->first_frame_index + metadata->salts.size() - 1);
    }
  }
  Requester& other = get_other(requester);
  other.client.cancel();
  other.retry_timer.cancel();
  other.is_active = false;
  requester.failure_count = other.failure_count = 0;
  newest_requester_ = &requester;
  return_to_probe_node(requester);
  request_playlist(requester);
  hedge_timer_.schedule_at(std::max(get_due_time(), now) + kHedgeDelay);
}

std::optional<SegmentMetadata> Probe::record_arrival(Stream& stream, std::int64_t sequence,
                                                     HttpResponse& response) {
  const Seconds now = context_.loop.get_time();
  if (context_.history.is_measuring()) {
    context_.history.write_record("arrival", {{"time_s", now},
                                              {"channel", channel_.name},
                                              {"rendition", stream.rendition},
                                              {"sequence", sequence},
                                              {"host", response.url.endpoint.host}});
  }
  fetched_segments_.push_back({&stream, sequence, now});
  std::optional<SegmentMetadata> metadata = verify_segment(stream, sequence, response);
  if (metadata) fetched_frame_counts_[metadata->session_id] += metadata->salts.size();
  arrival_time_ = now;
  return metadata;
}

bool Probe::has_finished() const {
  const auto is_fetched = [&](const Session& session) {
    const auto count = fetched_frame_counts_.find(session.schedule.session_id);
    return (count == fetched_frame_counts_.end() ? 0 : count->second) >= session.acknowledged_count;
  };
  return !has_listed_segment() && gap_fetcher_.is_idle() &&
         (!is_source_ || std::ranges::all_of(sessions_, is_fetched));
}

// Numbers continue across names, so each skipped number may exist under any name of that time.
void Probe::fetch_gap() {
  std::vector<std::string> names{stream_->rendition};
  for (std::string name = gap_name_;
       is_later_name(stream_->rendition, name) && names.size() < kMaxGapNameCount;
       name = get_next_name(name)) {
    names.push_back(name);
  }
  for (const std::string& name : names) {
    for (std::int64_t sequence = gap_sequence_; sequence < next_sequence_; ++sequence) {
      gap_fetcher_.add_candidate(context_.history.get_stream(channel_.name, name), sequence);
    }
  }
}

void Probe::handle_failure(Requester& requester, std::string_view request,
                           const HttpResponse& response) {
  context_.history.record_failure("probe", request, *stream_, next_sequence_, response);
  start_requester(requester, response.url.endpoint.host);
  ++requester.failure_count;
}

void Probe::handle_hedge_timer() {
  const Seconds now = context_.loop.get_time();
  Requester& other = get_other(*newest_requester_);
  Seconds time = std::max(get_due_time(), newest_requester_->client.get_progress_time());
  time += kHedgeDelay;
  if (other.is_active) {
    const Seconds progress_time = other.client.get_progress_time();
    time = std::max({time, progress_time + kHedgeDelay, hedge_time_ + kRotationInterval});
  }
  // The due time changes when a broadcaster starts an unplanned session.
  if (now < time) return hedge_timer_.schedule_at(std::min(time, now + kSegmentDuration));
  start_requester(other, newest_requester_->endpoint.host);
  newest_requester_ = &other;
  hedge_time_ = now;
  hedge_timer_.schedule_after(kRotationInterval);
}

void Probe::poll_listing() {
  if (const auto endpoint = std::exchange(shed_endpoint_, {})) return poll_next_name(*endpoint);
  if (!is_source_ || !has_listed_segment() || !is_behind())
    return listing_timer_.schedule_after(kListingInterval);
  listing_client_.fetch(
      {.url = get_playlist_url(*newest_requester_), .timeout = kListingTimeout},
      [this](HttpResponse& response) {
        if (response.status == 200) {
          context_.history.record_playlist(
              context_.history.get_answering_stream(*stream_, response), response, nullptr);
        } else {
          context_.history.record_failure("probe", "playlist", *stream_, -1, response);
        }
        listing_timer_.schedule_after(kListingInterval);
      });
}

// A rendition may return for so short a time that viewers are offered its new name, but the
// channel's periodic join is not.
void Probe::poll_next_name(const Endpoint& endpoint) {
  const std::string next_name = get_next_name(stream_->rendition);
  Url url{endpoint, "/live/" + channel_.name + "/" + next_name + "/playlist.m3u8", query_};
  listing_client_.fetch({.url = std::move(url), .timeout = kListingTimeout},
                        [this, next_name](HttpResponse& response) {
                          // A refusal proves nothing: a paused rendition may yet resume under its
                          // present name.
                          if (response.status == 200) handle_offer(next_name, query_);
                          listing_timer_.schedule_after(kListingInterval);
                        });
}

// True if playlist_ proves that segment next_sequence_ exists.
bool Probe::has_listed_segment() const {
  return playlist_ && next_sequence_ >= 0 && next_sequence_ < playlist_->get_end_sequence();
}

bool Probe::is_behind() const {
  return next_sequence_ >= 0 && context_.loop.get_time() > get_due_time() + kSegmentDuration;
}

Probe::Requester& Probe::get_other(const Requester& requester) {
  return requesters_[&requester == requesters_.data() ? 1 : 0];
}

// Returns the earliest scheduled end of a segment that has not been fetched.
Seconds Probe::get_due_time() const {
  Seconds due_time = kNever;
  for (const Session& session : sessions_) {
    const std::uint64_t count = session.is_over ? session.sent_count : session.schedule.frame_count;
    if (count == 0 || session.get_send_time(count - 1) <= media_time_) continue;
    const Seconds gop_end = std::max(session.get_send_time(session.get_gop_frames() - 1),
                                     media_time_ + kSegmentDuration);
    due_time = std::min({due_time, gop_end, session.get_send_time(count - 1)});
  }
  return due_time;
}

}  // namespace vmesh::bench
