#pragma once

#include <map>
#include <optional>
#include <vector>

#include "delivery/relay/stream_table.h"
#include "delivery/thumbnail/picture_selection.h"
#include "delivery/thumbnail/thumbnail_scheduler.h"

namespace vmesh::delivery {

// Obtains the samples of a channel's current picture with read barriers and fetches. It subscribes
// to nothing and is no audience, so it starts no on-demand encoder.
class PictureReader final : public ThumbnailScheduler::Reader {
 public:
  static constexpr Duration kPollInterval = 500ms;
  // For each of two new segments, if none is known to be recent. A lagging input needs all the time
  // in which the second one could still be selected.
  static constexpr Duration kOffAirTimeout = kMaxSelectedAge - kPollInterval;
  static constexpr std::uint64_t kMaxSegmentsSize = 64 << 20;  // In bytes, of all attempts.

  // `scheduler` may be constructed later.
  PictureReader(Context& context, StreamTable& streams, ThumbnailScheduler& scheduler)
      : context_(context), streams_(streams), scheduler_(scheduler) {}

  void start_read(const pb::ChannelConfig& config) override;
  void release_channel(ChannelId channel_id) override;
  // A live edge or a ticket of `log_id` has changed, or its fetches have `results`.
  void handle_change(LogId log_id, const std::vector<FetchResult>& results);

 private:
  struct Read {
    Read(TimerQueue& timers, std::function<void()> callback) : timer(timers, std::move(callback)) {}

    Epoch first_epoch = 0;     // The streams of another one have other tickets and segments.
    MonotonicTime start_time;  // Of the wait for the first new segment, and then for the second.
    std::optional<ReadBarrier::Ticket> ticket;  // Empty between a confirmation and the next poll.
    MonotonicTime ticket_time;
    std::optional<AgeEvidence> evidence;  // Empty before the first confirmation.
    std::optional<PictureSelection> selection;
    ThumbnailJob job;                          // With the segments so far, newest first.
    std::optional<Sequence> fetched_sequence;  // Set while a fetch is in progress.
    std::uint64_t segments_size = 0;
    Timer timer;  // For the next poll.
  };

  // Each of these may end the attempt, and so destroy its Read.
  // Returns null, and ends the attempt, if the channel was deleted or replaced.
  [[nodiscard]] const pb::ChannelConfig* check_config(ChannelId channel_id);
  void poll_channel(ChannelId channel_id);
  // Returns false if the read must poll again.
  bool select_segments(const pb::ChannelConfig& config, Read& read);
  void fetch_segment(const pb::ChannelConfig& config, Read& read,
                     const PictureSelection& selection);
  void add_segment(const pb::ChannelConfig& config, Read& read, const PictureSelection& selection,
                   const SegmentPointer& segment);

  // Has a default instance for each live edge that this node lacks.
  [[nodiscard]] std::vector<const pb::LiveEdge*> list_live_edges(const pb::ChannelConfig& config);
  [[nodiscard]] bool is_confirmed(const pb::ChannelConfig& config, const Read& read);

  Context& context_;
  StreamTable& streams_;
  ThumbnailScheduler& scheduler_;
  std::map<ChannelId, Read> reads_;
  std::uint64_t segments_size_ = 0;
};

}  // namespace vmesh::delivery
