#pragma once

#include <map>
#include <optional>
#include <vector>

#include "delivery/overload/overload_manager.h"
#include "delivery/relay/stream_table.h"
#include "runtime/context.h"

namespace vmesh::delivery {

// Answers requests for media playlists, segments and parts, and holds those that must wait for a
// live edge, a read barrier or a fetch.
class MediaResponder {
 public:
  MediaResponder(Context& context, StreamTable& streams, OverloadManager& overload)
      : context_(context), streams_(streams), overload_(overload) {}

  // Answers or holds `request`.
  void handle_request(const ViewerRequest& request, const pb::ChannelConfig& config,
                      MonotonicTime arrival_time);
  // Answers the held requests that a change of `stream` or `results` decides.
  void answer_held_requests(Stream& stream, const std::vector<FetchResult>& results);
  // The same, after a change of the channel's configuration.
  void handle_channel_change(ChannelId channel_id);
  // The same for every channel, after a change of this node's state.
  void review_held_requests();
  // Returns the held playlist requests, which the caller must answer or submit again. The process
  // exits soon, so later blocking requests get 503 before it does.
  [[nodiscard]] std::vector<ViewerRequest> begin_stop();
  [[nodiscard]] bool is_stopping() const { return blocking_deadline_ != MonotonicTime::max(); }

 private:
  struct HeldRequest {
    ViewerRequest request;
    MonotonicTime arrival_time;
    Epoch first_epoch = 0;         // Of the channel.
    std::uint32_t generation = 0;  // Of the rendition's name.
    std::optional<ReadBarrier::Ticket> ticket;
    bool is_renamed = false;  // `generation` is not the requested one, but has the same part.
    bool is_rewind_admitted = false;
    bool has_blocked = false;  // The reload's target was not listed at its arrival.
    bool fetching = false;
    bool was_known_saved = false;             // When the fetch started.
    std::optional<Sequence> retention_floor;  // When `ticket` was confirmed. Only for rewind.
    MonotonicTime wakeup_time;                // When the last decision changes without an input.
  };
  struct HeldRequests {
    HeldRequests(TimerQueue& timers, std::function<void()> callback)
        : timer(timers, std::move(callback)) {}

    std::vector<HeldRequest> requests;
    Timer timer;  // For the first wakeup_time.
  };
  using Decision = std::optional<ViewerResponse>;  // Empty while the request must wait.

  void hold_request(LogId log_id, HeldRequest held);
  // Decides the requests whose wakeup_time is at most `time` again. Answers 503 if the channel was
  // deleted, or has a new generation.
  void review_requests(LogId log_id, const std::vector<FetchResult>& results, MonotonicTime time);
  // Returns true from `time` on. Before, it has `held` decided again at `time`.
  [[nodiscard]] bool is_due(HeldRequest& held, MonotonicTime time) const;
  [[nodiscard]] Decision decide_response(HeldRequest& held, Stream& stream,
                                         const std::vector<FetchResult>& results);
  [[nodiscard]] Decision decide_playlist(HeldRequest& held, Stream& stream,
                                         const pb::ChannelConfig& config);
  // Requires that held.ticket is confirmed.
  [[nodiscard]] Decision decide_rewind(HeldRequest& held, Stream& stream,
                                       const pb::ChannelConfig& config,
                                       const pb::LiveEdge& playlist, bool is_ended);
  [[nodiscard]] Decision decide_segment(HeldRequest& held, Stream& stream,
                                        const pb::ChannelConfig& config,
                                        const std::vector<FetchResult>& results);
  // For a part of a segment that the live edge does not list as saved.
  [[nodiscard]] Decision decide_open_part(HeldRequest& held, Stream& stream, MediaId part,
                                          const std::vector<FetchResult>& results);
  [[nodiscard]] std::string format_rendition_reports(const pb::ChannelConfig& config,
                                                     LogNumber excluded_number);
  [[nodiscard]] Decision fetch_segment(HeldRequest& held, Stream& stream,
                                       const pb::ChannelConfig& config);
  // Starts a barrier for `held` on the first call.
  [[nodiscard]] static bool confirm_live_edge(HeldRequest& held, Stream& stream);
  // For a playlist request that lacks only a barrier. Returns 503 at the request's timeout.
  [[nodiscard]] Decision await_confirmation(HeldRequest& held) const;
  // Returns 503 if `held` arrived `timeout` or longer ago.
  [[nodiscard]] Decision check_timeout(HeldRequest& held, Duration timeout,
                                       std::string_view reason) const;
  // The same, for a request that waits for a future segment or part.
  [[nodiscard]] Decision check_blocking_timeout(HeldRequest& held, std::string_view reason) const;

  Context& context_;
  StreamTable& streams_;
  OverloadManager& overload_;
  std::map<LogId, HeldRequests> held_requests_;
  std::size_t held_count_ = 0;
  MonotonicTime blocking_deadline_ = MonotonicTime::max();
};

}  // namespace vmesh::delivery
