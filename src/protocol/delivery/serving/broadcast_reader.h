#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "delivery/relay/stream_table.h"
#include "runtime/context.h"

namespace vmesh::delivery {

// One name of a rendition that has had a segment. The pointers last until the callback returns.
struct RetainedPlaylist {
  const pb::ChannelConfig* config = nullptr;  // The channel's, or that of one of its archives.
  LogNumber number = kSourceLog;
  const pb::LiveEdge* live_edge = nullptr;
  Sequence retention_floor = 0;
  bool is_confirmed = true;  // By the read barrier.
};

// The playlists that belong to one name of the source rendition. So a merge, a recovery and a
// change of the ladder also begin another.
struct RetainedBroadcast {
  std::string id;  // The name's suffix, and a hash that distinguishes clusters.
  bool is_ended = false;
  std::vector<RetainedPlaylist> playlists;  // By log number, and then oldest first.
};

// Finds every playlist that a channel and its archives retain, with one read barrier for each and
// no subscription.
class BroadcastReader {
 public:
  // `broadcasts` is oldest first, or null if no quorum confirmed the source rendition in time.
  using Callback = std::function<void(const std::vector<RetainedBroadcast>* broadcasts)>;

  BroadcastReader(Context& context, StreamTable& streams) : context_(context), streams_(streams) {}

  // Calls `callback` once, within 1.5 s. Past a limit on waiting reads, it does so at once.
  void read_broadcasts(const pb::ChannelConfig& config, Callback callback);
  // A live edge or a ticket of the channel or archive has changed.
  void handle_change(ChannelId channel_id);

 private:
  struct Ticket {
    LogId log_id;
    Epoch first_epoch = 0;  // A stream of another one has other tickets.
    ReadBarrier::Ticket number = 0;
  };
  struct Read {
    std::vector<Ticket> tickets;  // The first is of the channel's source rendition.
    Callback callback;
    std::unique_ptr<Timer> timer;
  };
  using Reads = std::list<Read>;  // Oldest first.

  // Returns the channel, and then its archives that have live edges.
  [[nodiscard]] std::vector<const pb::ChannelConfig*> list_configs(
      const pb::ChannelConfig& config) const;
  [[nodiscard]] bool is_confirmed(const Ticket& ticket);
  [[nodiscard]] bool has_ended(const pb::ChannelConfig& config, std::uint32_t source_generation);
  [[nodiscard]] std::vector<RetainedBroadcast> list_broadcasts(const pb::ChannelConfig& config,
                                                               const Read& read);
  void finish_read(const std::string& channel, Reads::iterator read);

  Context& context_;
  StreamTable& streams_;
  std::map<std::string, Reads> reads_;
  std::size_t read_count_ = 0;
};

}  // namespace vmesh::delivery
