#include "delivery/serving/variant_reader.h"

#include <algorithm>

#include "core/channel.h"
#include "core/channel_settings.h"
#include "core/merge_archive.h"
#include "core/merges.h"
#include "core/rendition_names.h"
#include "delivery/serving/playlist.h"
#include "delivery/serving/rendition_return.h"
#include "delivery/serving/variants.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kMaxConfirmationAge = 250ms;
constexpr Duration kMaxSegmentAge = kTargetDuration + 100ms;

// True if the rendition is idle, or will be unless its first session finds an audience.
bool is_awaiting_viewers(const pb::ChannelConfig& config, LogNumber number,
                         const pb::LiveEdge& live_edge) {
  return live_edge.idleness() != pb::IDLENESS_NONE ||
         (number != kSourceLog && get_start_audience(config) > 1 && live_edge.window().empty() &&
          live_edge.redirected_name_count() == 0);
}

}  // namespace

void VariantReader::read_variants(const pb::ChannelConfig& config, bool is_rewind,
                                  MonotonicTime deadline, Callback callback) {
  Reads& reads = reads_[config.id()];
  const auto read = reads.insert(reads.end(), {start_barrier(config), get_first_epoch(config),
                                               is_rewind, std::move(callback)});
  ++read_count_;
  read->timer = std::make_unique<Timer>(
      context_.get_timers(),
      [this, channel_id = config.id(), read] { finish_read(channel_id, read); });
  read->timer->schedule(deadline);
}

bool VariantReader::has_current_variants(const pb::ChannelConfig& config) {
  const MonotonicTime now = context_.get_time();
  const std::uint32_t broadcast_number = get_broadcast_number(config);
  for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
    const Stream* stream = streams_.find_stream({config.id(), number});
    if (stream == nullptr || !stream->needs_notices() ||
        now - stream->get_confirmation_time() > kMaxConfirmationAge ||
        now - stream->get_advance_time() > kMaxSegmentAge) {
      return false;
    }
    const pb::LiveEdge& live_edge = get_live_edge(config, number);
    if (live_edge.broadcast().ended() || live_edge.paused() ||
        live_edge.broadcast().number() != broadcast_number) {
      return false;
    }
  }
  return true;
}

void VariantReader::handle_change(ChannelId channel_id) {
  for (auto entry = reads_.find(channel_id); entry != reads_.end();
       entry = reads_.find(channel_id)) {
    const pb::ChannelConfig* config = context_.get_directory().find_channel(channel_id);
    const auto read = entry->second.begin();
    if (config != nullptr && (!is_confirmed(*config, *read) || request_new_names(*config))) return;
    finish_read(channel_id, read);
  }
}

pb::VariantList VariantReader::list_variants(const pb::ChannelConfig& config, bool is_rewind) {
  pb::VariantList variants;
  variants.set_merge_number(get_last_merge(config).number());
  int source_count = 0;
  const std::uint32_t broadcast_number = get_broadcast_number(config);
  const pb::LiveEdge& source = select_playlist(config, kSourceLog, is_rewind);
  variants.set_is_off_air(!are_variants_known(config, source, is_rewind));
  for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
    const pb::LiveEdge& live_edge = get_live_edge(config, number);
    // A player would stop at the ended playlist of a rendition that has yet to get its new name.
    if (live_edge.broadcast().number() < broadcast_number) continue;
    const pb::LiveEdge& playlist = select_playlist(config, number, is_rewind);
    const bool is_lowest = number + 1 == get_log_count(config);
    // A name that began after a pause has nothing to play before its first segment.
    const bool is_returning =
        playlist.generation() > 0 && playlist.window().empty() && !source.window().empty() &&
        !is_lowest &&
        (live_edge.broadcast().ended() || playlist.first_sequence() > source.first_sequence());
    std::optional<Variant> variant;
    if (is_awaiting_viewers(config, number, live_edge)) {
      // A rewind playlist would lack the past.
      const bool is_offered =
          (get_start_audience(config) == 1 && !is_rewind) || (is_lowest && source_count == 0);
      if (is_offered && live_edge.idleness() == pb::IDLENESS_ON_AIR) {
        variant = create_variant(
            config, number, predict_playlist(config, number, live_edge.generation() + 1, source));
      }
    } else if (config.transcoding() == pb::TRANSCODING_ON_DEMAND &&
               is_name_starting(config, live_edge, live_edge.generation())) {
      variant = create_variant(config, number,
                               predict_playlist(config, number, live_edge.generation(), source));
    } else if (live_edge.paused() || is_returning) {
      // Primaries pause independently, but the ladder is only ever withdrawn from the top.
      variants.mutable_entries()->DeleteSubrange(source_count,
                                                 variants.entries_size() - source_count);
    } else {
      variant = create_variant(config, number, playlist);
    }
    if (variant) {
      pb::VariantList::Entry& entry = *variants.add_entries();
      entry.set_log_number(number);
      entry.set_name(std::move(variant->name));
      entry.set_bandwidth_bps(variant->bandwidth_bps);
      entry.set_attributes(std::move(variant->attributes));
    }
    if (number == kSourceLog) source_count = variants.entries_size();
  }
  if (variants.entries().empty() &&
      get_live_edge(config, get_log_count(config) - 1).idleness() == pb::IDLENESS_OFF_AIR) {
    variants.set_is_off_air(true);
  }
  return variants;
}

const pb::LiveEdge& VariantReader::get_live_edge(const pb::ChannelConfig& config,
                                                 LogNumber number) {
  const Stream* stream = streams_.find_stream({config.id(), number});
  const pb::LiveEdge* live_edge = stream != nullptr ? stream->find_live_edge() : nullptr;
  return live_edge != nullptr ? *live_edge : pb::LiveEdge::default_instance();
}

// A merge off air gives a rendition a name without segments. After the end of the broadcast, or for
// rewind, a join then offers the playlist with the last segments. Unless its end is proven, that is
// served only under a rewind URL that names the merge.
const pb::LiveEdge& VariantReader::select_playlist(const pb::ChannelConfig& config,
                                                   LogNumber number, bool is_rewind) {
  const pb::LiveEdge& live_edge = get_live_edge(config, number);
  if (!live_edge.window().empty()) return live_edge;
  const auto ended = std::ranges::find_if(live_edge.ended(), [&](const pb::LiveEdge& entry) {
    const bool is_same_broadcast = !entry.broadcast().ended() && !entry.paused();
    return (live_edge.broadcast().ended() || (is_rewind && is_same_broadcast)) &&
           !entry.window().empty() && entry.next_sequence() == live_edge.next_sequence() &&
           streams_.get_stream(config, number).get_retention_floor() < entry.next_sequence() &&
           (is_rewind || is_end_proven(config, number, entry));
  });
  return ended != live_edge.ended().end() ? *ended : live_edge;
}

std::uint32_t VariantReader::get_broadcast_number(const pb::ChannelConfig& config) {
  std::uint32_t broadcast_number = 0;
  for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
    broadcast_number =
        std::max(broadcast_number, get_live_edge(config, number).broadcast().number());
  }
  return broadcast_number;
}

bool VariantReader::is_confirmed(const pb::ChannelConfig& config, Read& read) {
  // The ticket belongs to streams that no longer exist.
  if (std::exchange(read.first_epoch, get_first_epoch(config)) != get_first_epoch(config)) {
    read.ticket = start_barrier(config);
  }
  for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
    if (streams_.get_stream(config, number).find_live_edge() == nullptr) return false;
  }
  return streams_.get_stream(config, kSourceLog).is_confirmed(read.ticket);
}

bool VariantReader::request_new_names(const pb::ChannelConfig& config) {
  bool is_pending = false;
  const std::uint32_t broadcast_number = get_broadcast_number(config);
  for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
    const pb::LiveEdge& live_edge = get_live_edge(config, number);
    const bool is_shed = live_edge.paused() && live_edge.idleness() == pb::IDLENESS_NONE;
    if (is_shed || live_edge.broadcast().number() == broadcast_number) continue;
    is_pending = true;
    Stream& stream = streams_.get_stream(config, number);
    if (!stream.awaits_barrier()) std::ignore = stream.issue_ticket();
  }
  return is_pending;
}

ReadBarrier::Ticket VariantReader::start_barrier(const pb::ChannelConfig& config) {
  ReadBarrier::Ticket ticket = 0;  // The same for every rendition.
  for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
    Stream& stream = streams_.get_stream(config, number);
    stream.demand_live_edge();
    if (number == kSourceLog || !stream.needs_notices() || stream.find_live_edge() == nullptr) {
      ticket = stream.issue_ticket();
    }
  }
  return ticket;
}

void VariantReader::finish_read(ChannelId channel_id, Reads::iterator read) {
  const pb::ChannelConfig* config = context_.get_directory().find_channel(channel_id);
  std::optional<pb::VariantList> variants;
  if (config != nullptr && is_confirmed(*config, *read)) {
    variants = list_variants(*config, read->is_rewind);
  }
  const Callback callback = std::move(read->callback);
  const auto entry = reads_.find(channel_id);
  entry->second.erase(read);
  if (entry->second.empty()) reads_.erase(entry);
  --read_count_;
  callback(variants ? &*variants : nullptr);
}

}  // namespace vmesh::delivery
