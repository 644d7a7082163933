#include "media/mp4_interleaver.h"

#include <span>

#include "codec/media_config.h"
#include "media/stream_selection.h"

namespace vmesh::media {
namespace {

constexpr std::size_t kMaxByteCount = std::size_t{64} << 20;
constexpr std::size_t kPacketOverhead = 512;
// For a track whose samples are in a separate fragment, and so not yet in the index.
constexpr Duration kFragmentTimeout = 500ms;
// Past this lead of one track, the packager may fill the other with silence or repeated pictures.
constexpr std::int64_t kMaxLead = codec::kTicksPerSecond / 2;
// For a track that trails by more. Half the timeout of a session.
constexpr Duration kLateTrackTimeout = 5s;

}  // namespace

Mp4Interleaver::Mp4Interleaver(const AVFormatContext& context, const StreamInput* input)
    : context_(context), input_(input) {
  for (const AVStream* stream : std::span(context.streams, context.nb_streams)) {
    if (is_selected(context, *stream)) tracks_.try_emplace(stream->index);
  }
}

void Mp4Interleaver::add_packet(Packet packet) {
  Track& track = tracks_[packet->stream_index];
  track.position = packet->pos;
  track.dts = packet->dts;
  track.is_paused = false;
  is_idle_ = false;
  byte_count_ += kPacketOverhead + packet->size;
  track.entries.push_back({std::move(packet), MonotonicClock::now()});
}

Packet Mp4Interleaver::pop_packet(bool is_finished) {
  std::deque<Entry>* earliest = nullptr;
  for (auto& [index, track] : tracks_) {
    if (track.entries.empty()) continue;
    if (earliest == nullptr || track.entries.front().packet->dts < earliest->front().packet->dts) {
      earliest = &track.entries;
    }
  }
  if (earliest == nullptr) return nullptr;
  for (auto& [index, track] : tracks_) {
    if (!is_finished && byte_count_ < kMaxByteCount && track.entries.empty() &&
        awaits_packet(*context_.streams[index], track, earliest->front())) {
      return nullptr;
    }
  }
  Packet packet = std::move(earliest->front().packet);
  earliest->pop_front();
  byte_count_ -= kPacketOverhead + packet->size;
  return packet;
}

bool Mp4Interleaver::awaits_packet(AVStream& stream, Track& track, const Entry& next) {
  const AVIndexEntry* last =
      avformat_index_get_entry(&stream, avformat_index_get_entries_count(&stream) - 1);
  if (last != nullptr && last->pos > track.position && (last->flags & AVINDEX_DISCARD_FRAME) == 0)
    return true;
  if (input_ == nullptr) return false;
  if (!track.is_paused && next.packet->dts > track.dts + kMaxLead) {
    while (MonotonicClock::now() < next.arrival_time + kLateTrackTimeout) {
      if (input_->wait_for_data()) return true;
    }
    track.is_paused = true;
  }
  if (is_idle_ || MonotonicClock::now() > next.arrival_time + kFragmentTimeout) return false;
  is_idle_ = !input_->wait_for_data();
  return !is_idle_;
}

}  // namespace vmesh::media
