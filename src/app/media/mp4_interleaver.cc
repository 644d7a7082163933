#include "media/mp4_interleaver.h"

#include <span>

#include "media/stream_selection.h"

namespace vmesh::media {
namespace {

constexpr std::size_t kMaxByteCount = std::size_t{64} << 20;
constexpr std::size_t kPacketOverhead = 512;
// For a track whose samples are in a separate fragment, and so not yet in the index.
constexpr Duration kFragmentTimeout = 500ms;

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
  for (const auto& [index, track] : tracks_) {
    if (!is_finished && byte_count_ < kMaxByteCount && track.entries.empty() &&
        awaits_packet(*context_.streams[index], track, earliest->front().arrival_time)) {
      return nullptr;
    }
  }
  Packet packet = std::move(earliest->front().packet);
  earliest->pop_front();
  byte_count_ -= kPacketOverhead + packet->size;
  return packet;
}

bool Mp4Interleaver::awaits_packet(AVStream& stream, const Track& track,
                                   MonotonicTime wait_start_time) {
  const AVIndexEntry* last =
      avformat_index_get_entry(&stream, avformat_index_get_entries_count(&stream) - 1);
  if (last != nullptr && last->pos > track.position && (last->flags & AVINDEX_DISCARD_FRAME) == 0)
    return true;
  if (input_ == nullptr || is_idle_ || MonotonicClock::now() > wait_start_time + kFragmentTimeout)
    return false;
  is_idle_ = !input_->wait_for_data();
  return !is_idle_;
}

}  // namespace vmesh::media
