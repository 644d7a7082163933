#include "delivery/serving/broadcast_reader.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/channel.h"
#include "core/digest.h"
#include "core/merge_archive.h"
#include "core/merges.h"
#include "core/rendition_names.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kReadTimeout = 1500ms;
constexpr std::size_t kMaxReadCount = 4096;

// Returns the playlists of a log that have had a segment, each with its source generation.
std::vector<std::pair<std::uint32_t, const pb::LiveEdge*>> list_playlists(
    const pb::ChannelConfig& config, LogNumber number, const pb::LiveEdge& live_edge) {
  std::vector<std::pair<std::uint32_t, const pb::LiveEdge*>> playlists;
  for (const pb::LiveEdge& ended : live_edge.ended()) {
    // Release 0.4.0 did not store it.
    if (number != kSourceLog && !ended.has_source_generation()) continue;
    playlists.emplace_back(number == kSourceLog ? ended.generation() : ended.source_generation(),
                           &ended);
  }
  playlists.emplace_back(get_source_generation(config, live_edge), &live_edge);
  std::erase_if(playlists, [](const auto& entry) { return entry.second->window().empty(); });
  return playlists;
}

// The archive of a merge has the names of its channel, and may have more of their segments.
void add_playlist(RetainedBroadcast& broadcast, const RetainedPlaylist& playlist) {
  const auto get_key = [](const RetainedPlaylist& entry) {
    return std::pair(entry.number, entry.live_edge->generation());
  };
  const auto next = std::ranges::lower_bound(broadcast.playlists, get_key(playlist), {}, get_key);
  if (next == broadcast.playlists.end() || get_key(*next) != get_key(playlist)) {
    broadcast.playlists.insert(next, playlist);
  } else if (next->live_edge->next_sequence() < playlist.live_edge->next_sequence()) {
    *next = playlist;
  }
}

}  // namespace

void BroadcastReader::read_broadcasts(const pb::ChannelConfig& config, Callback callback) {
  if (read_count_ >= kMaxReadCount) return callback(nullptr);
  ++read_count_;
  Reads& reads = reads_[config.name()];
  const auto read = reads.insert(reads.end(), {.callback = std::move(callback)});
  for (const pb::ChannelConfig* owner : list_configs(config)) {
    for (LogNumber number = kSourceLog; number < get_log_count(*owner); ++number) {
      Stream& stream = streams_.get_stream(*owner, number);
      stream.demand_live_edge();
      read->tickets.push_back(
          {stream.get_log_id(), get_first_epoch(*owner), stream.issue_ticket()});
    }
  }
  read->timer = std::make_unique<Timer>(
      context_.get_timers(), [this, channel = config.name(), read] { finish_read(channel, read); });
  read->timer->schedule(context_.get_time() + kReadTimeout);
}

void BroadcastReader::handle_change(ChannelId channel_id) {
  const pb::ChannelConfig* config =
      reads_.empty() ? nullptr : context_.get_directory().find_channel(channel_id);
  if (config == nullptr) return;
  const std::string channel = config->name().substr(0, config->name().find('@'));
  for (auto entry = reads_.find(channel); entry != reads_.end(); entry = reads_.find(channel)) {
    const auto read = entry->second.begin();
    if (!std::ranges::all_of(read->tickets,
                             std::bind_front(&BroadcastReader::is_confirmed, this))) {
      return;
    }
    finish_read(channel, read);
  }
}

std::vector<const pb::ChannelConfig*> BroadcastReader::list_configs(
    const pb::ChannelConfig& config) const {
  std::vector<const pb::ChannelConfig*> configs = {&config};
  for (const ChannelId archive_id : list_archive_ids(config)) {
    const pb::ChannelConfig* archive = context_.get_directory().find_channel(archive_id);
    if (archive != nullptr && is_merge_archive(*archive)) {
      configs.push_back(archive);
    }
  }
  return configs;
}

bool BroadcastReader::is_confirmed(const Ticket& ticket) {
  const Stream* stream = streams_.find_stream(ticket.log_id);
  const pb::ChannelConfig* config = context_.get_directory().find_channel(ticket.log_id.channel_id);
  // Only the configuration tells what a merge has renamed.
  return stream != nullptr && get_first_epoch(*config) == ticket.first_epoch &&
         stream->is_confirmed(ticket.number) && stream->find_live_edge() != nullptr &&
         stream->find_live_edge()->merge_number() <= get_last_merge(*config).number();
}

bool BroadcastReader::has_ended(const pb::ChannelConfig& config, std::uint32_t source_generation) {
  for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
    const pb::LiveEdge* live_edge = streams_.get_stream(config, number).find_live_edge();
    if (live_edge == nullptr || live_edge->merge_number() > get_last_merge(config).number()) {
      return false;
    }
    const std::uint32_t end_generation =
        get_source_generation(config, *live_edge) + (live_edge->broadcast().ended() ? 1 : 0);
    if (end_generation <= source_generation) return false;
    for (const auto& [generation, playlist] : list_playlists(config, number, *live_edge)) {
      if (generation == source_generation && !is_end_proven(config, number, *playlist)) {
        return false;
      }
    }
  }
  return true;
}

std::vector<RetainedBroadcast> BroadcastReader::list_broadcasts(const pb::ChannelConfig& config,
                                                                const Read& read) {
  // By the channel's generation, and the source's.
  std::map<std::pair<std::uint32_t, std::uint32_t>, RetainedBroadcast> broadcasts;
  for (const pb::ChannelConfig* owner : list_configs(config)) {
    const auto retired = std::ranges::find(config.archives(), owner->generation(),
                                           &pb::ArchivedGeneration::generation);
    const ChannelId channel_id = retired != config.archives().end() ? retired->id() : config.id();
    for (LogNumber number = kSourceLog; number < get_log_count(*owner); ++number) {
      const Stream& stream = streams_.get_stream(*owner, number);
      const pb::LiveEdge* live_edge = stream.find_live_edge();
      if (live_edge == nullptr || live_edge->merge_number() > get_last_merge(*owner).number()) {
        continue;
      }
      const auto ticket = std::ranges::find(read.tickets, stream.get_log_id(), &Ticket::log_id);
      for (const auto& [generation, playlist] : list_playlists(*owner, number, *live_edge)) {
        const auto [entry, is_new] = broadcasts.try_emplace({owner->generation(), generation});
        if (is_new) {
          entry->second.id = fmt::format("{}-{:08x}", get_name_offset(*owner) + generation + 1,
                                         compute_hash(std::to_string(channel_id)) >> 32);
          entry->second.is_ended = owner->id() == channel_id && has_ended(*owner, generation);
        }
        add_playlist(entry->second, {owner, number, playlist, stream.get_retention_floor(),
                                     ticket != read.tickets.end() && is_confirmed(*ticket)});
      }
    }
  }
  std::vector<RetainedBroadcast> result;
  result.reserve(broadcasts.size());
  for (auto& [key, broadcast] : broadcasts) result.push_back(std::move(broadcast));
  return result;
}

void BroadcastReader::finish_read(const std::string& channel, Reads::iterator read) {
  const pb::ChannelConfig* config = context_.get_directory().find_channel(channel);
  const Ticket& source = read->tickets.front();
  std::optional<std::vector<RetainedBroadcast>> broadcasts;
  if (config != nullptr && config->id() == source.log_id.channel_id && is_confirmed(source)) {
    broadcasts = list_broadcasts(*config, *read);
  }
  const Callback callback = std::move(read->callback);
  const auto entry = reads_.find(channel);
  entry->second.erase(read);
  if (entry->second.empty()) reads_.erase(entry);
  --read_count_;
  callback(broadcasts ? &*broadcasts : nullptr);
}

}  // namespace vmesh::delivery
