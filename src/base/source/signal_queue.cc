#include "source/signal_queue.h"

#include "source/frame_builder.h"

namespace vmesh::source {
namespace {

// No flood of signals can make a frame or a GOP exceed its size limit.
constexpr std::size_t kMaxEntryCount = 128;
constexpr std::size_t kMaxByteCount = 32 << 10;
constexpr std::uint64_t kMinAudioRunCount = 64;  // Over a second of AAC frames.

std::size_t get_size(const pb::InputSignal& signal) {
  return signal.scte35_section().size() + signal.id3_tag().size();
}

}  // namespace

Ticks subtract_timestamps(std::uint64_t timestamp, std::uint64_t reference) {
  const auto distance = static_cast<Ticks>((timestamp - reference) % kMpegTsWrapPeriod);
  return distance >= kMpegTsWrapPeriod / 2 ? distance - kMpegTsWrapPeriod : distance;
}

void SignalQueue::add_section(std::string section, Ticks clock_offset) {
  Entry entry{.clock_offset = clock_offset};
  entry.signal.set_scte35_section(std::move(section));
  add_entry(std::move(entry));
}

void SignalQueue::add_tag(std::string tag, std::optional<Ticks> timestamp) {
  Entry entry{.timestamp = timestamp};
  entry.signal.set_id3_tag(std::move(tag));
  add_entry(std::move(entry));
}

void SignalQueue::add_entry(Entry entry) {
  if (entries_.size() == kMaxEntryCount || byte_count_ + get_size(entry.signal) > kMaxByteCount) {
    ++dropped_count_;
    return;
  }
  byte_count_ += get_size(entry.signal);
  entries_.push_back(std::move(entry));
}

void SignalQueue::observe_packet(const Timeline::Packet& packet) {
  const std::uint64_t index = entered_count_++;
  audio_run_count_ = packet.is_video ? 0 : audio_run_count_ + 1;
  if (!packet.timestamp || (!packet.is_video && audio_run_count_ < kMinAudioRunCount)) return;
  for (Entry& entry : entries_) {
    if (entry.packet_index) continue;
    entry.packet_index = index;
    if (entry.timestamp)
      entry.signal.set_offset(subtract_timestamps(*entry.timestamp, *packet.timestamp));
    if (entry.signal.has_scte35_section()) {
      entry.signal.set_timestamp(
          static_cast<std::uint64_t>(*packet.timestamp - entry.clock_offset) % kMpegTsWrapPeriod);
    }
  }
}

void SignalQueue::observe_timing(const Timeline::Timing& timing) {
  if (!timing.is_dropped) last_time_ = timing.time;
  for (Entry& entry : entries_) {
    if (entry.packet_index == timed_count_) entry.packet_time = last_time_;
  }
  ++timed_count_;
}

void SignalQueue::fill_frame(pb::MediaFrame& frame, Ticks origin) {
  for (; !entries_.empty() && entries_.front().packet_time; entries_.pop_front()) {
    Entry& entry = entries_.front();
    byte_count_ -= get_size(entry.signal);
    entry.signal.set_offset(entry.signal.offset() + entry.packet_time.value() - origin -
                            get_frame_time(frame));
    *frame.add_signals() = std::move(entry.signal);
  }
  // The node counts each empty signal as skipped.
  for (std::size_t count = 0; dropped_count_ > 0 && count < kMaxEntryCount; ++count) {
    frame.add_signals();
    --dropped_count_;
  }
}

}  // namespace vmesh::source
