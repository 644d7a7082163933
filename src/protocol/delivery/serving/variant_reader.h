#pragma once

#include <functional>
#include <list>
#include <map>

#include "delivery/relay/stream_table.h"
#include "runtime/context.h"

namespace vmesh::delivery {

// Finds the variants that a join offers, with one read barrier and no subscription. A stale live
// edge would name the playlists of an ended broadcast.
class VariantReader {
 public:
  // `variants` is null if no quorum confirmed the source rendition in time.
  using Callback = std::function<void(const pb::VariantList* variants)>;

  VariantReader(Context& context, StreamTable& streams) : context_(context), streams_(streams) {}

  // Calls `callback` once, after this call has returned. It waits for every rendition to have the
  // names of the same broadcast, and at `deadline` omits those that trail.
  void read_variants(const pb::ChannelConfig& config, bool is_rewind, MonotonicTime deadline,
                     Callback callback);
  // True if a join needs no barrier: this node follows every rendition of a running broadcast, and
  // has just reached the replicas. list_variants is then as current as a response in transit.
  [[nodiscard]] bool has_current_variants(const pb::ChannelConfig& config);
  // A live edge or a ticket of the channel has changed.
  void handle_change(ChannelId channel_id);

  // Uses the live edges that this node has, and the configuration for the others.
  [[nodiscard]] pb::VariantList list_variants(const pb::ChannelConfig& config, bool is_rewind);
  [[nodiscard]] std::size_t get_read_count() const { return read_count_; }

 private:
  struct Read {
    ReadBarrier::Ticket ticket = 0;
    Epoch first_epoch = 0;  // Of the channel.
    bool is_rewind = false;
    Callback callback;
    std::unique_ptr<Timer> timer;
  };
  using Reads = std::list<Read>;  // Oldest first.

  // Returns default values if this node has none.
  [[nodiscard]] const pb::LiveEdge& get_live_edge(const pb::ChannelConfig& config,
                                                  LogNumber number);
  [[nodiscard]] const pb::LiveEdge& select_playlist(const pb::ChannelConfig& config,
                                                    LogNumber number, bool is_rewind);
  [[nodiscard]] std::uint32_t get_broadcast_number(const pb::ChannelConfig& config);
  [[nodiscard]] bool is_confirmed(const pb::ChannelConfig& config, Read& read);
  // Starts a barrier for each rendition that is not paused, and lacks the name of the newest
  // broadcast. Returns false if there is none.
  [[nodiscard]] bool request_new_names(const pb::ChannelConfig& config);
  // Returns the ticket of the source rendition.
  ReadBarrier::Ticket start_barrier(const pb::ChannelConfig& config);
  void finish_read(ChannelId channel_id, Reads::iterator read);

  Context& context_;
  StreamTable& streams_;
  std::map<ChannelId, Reads> reads_;
  std::size_t read_count_ = 0;
};

}  // namespace vmesh::delivery
