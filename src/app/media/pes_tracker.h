#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string_view>

namespace vmesh::media {

// Follows the packets of an MPEG transport stream, to tell when its last picture is complete. A
// video PES packet has no length, but its last transport packet is padded.
class PesTracker {
 public:
  static constexpr std::size_t kPacketSize = 188;
  static constexpr char kSyncByte = 0x47;

  // Each `packet` has kPacketSize bytes.
  void add_packet(std::string_view packet);
  // True if video has arrived since the last flush, and no PES packet is incomplete. False before
  // the program tables, without which libavformat would guess the codecs.
  [[nodiscard]] bool can_flush() const {
    return has_program_map_ && has_video_ && !has_incomplete_packet();
  }
  // True if `packet` shows that the audio continues without the video.
  [[nodiscard]] bool shows_video_pause(std::string_view packet) const;
  [[nodiscard]] bool has_incomplete_packet() const { return !incomplete_pids_.empty(); }
  [[nodiscard]] bool has_incomplete_picture() const;
  // True if `packet` is a table that changes a PID's stream type, or removes video or a program.
  [[nodiscard]] bool replaces_stream(std::string_view packet) const;
  // True if the last packet starts the first picture after a discontinuity indicator, a gap in a
  // continuity counter, or a new version of a program map table.
  [[nodiscard]] bool starts_splice() const { return starts_splice_; }
  void flush() { has_video_ = false; }

 private:
  std::map<unsigned, std::map<unsigned, unsigned>> stream_types_;  // By table PID, then by PID.
  std::map<unsigned, unsigned> continuity_counters_;               // By PID.
  std::map<unsigned, unsigned> table_versions_;                    // By PID.
  bool has_discontinuity_ = false;                                 // Since the last picture began.
  bool starts_splice_ = false;
  std::set<unsigned> media_pids_;
  std::set<unsigned> video_pids_;
  std::set<unsigned> incomplete_pids_;
  bool has_association_table_ = false;
  bool has_program_map_ = false;  // After that table, which names its PID.
  bool has_video_ = false;
  std::optional<std::int64_t> audio_time_;  // Of the first audio after the last video.
};

}  // namespace vmesh::media
