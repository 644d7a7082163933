#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "runtime/viewer.h"
#include "sim/environment.h"
#include "sim/playlist_parser.h"

namespace vmesh::sim {

// What viewers have seen of the parts of one rendition name. Each record_* function checks P27
// against all earlier records, and throws Error("P27").
class PartHistory {
 public:
  // True if two cabinets have synced the part, with this body unless it is empty.
  using SavedPredicate = std::function<bool(MediaId, const std::string& body)>;

  void record_playlist(const ViewerRequest& request, MonotonicTime request_time, MonotonicTime now,
                       const MediaPlaylist& playlist, const SavedPredicate& is_saved);
  void record_part(MediaId media_id, const std::string& body, const SavedPredicate& is_saved);
  void record_segment(Sequence sequence, const std::string& body);

  [[nodiscard]] MediaId get_next_part() const { return next_part_; }
  [[nodiscard]] bool was_listed(MediaId media_id, MonotonicTime time) const;

 private:
  struct Part {
    std::string body;  // Empty until it is served.
    std::optional<PartEntry> entry;
    MonotonicTime listing_time;
  };
  struct Segment {
    std::string frames;  // The body without its header and trailer. Empty until it is known.
    std::optional<PartIndex> part_count;
  };

  void record_entry(MediaId media_id, const PartEntry& entry, MonotonicTime now,
                    const SavedPredicate& is_saved);
  void check_segment(Sequence sequence);

  std::map<MediaId, Part> parts_;
  std::map<Sequence, Segment> segments_;
  MediaId next_part_{0, 0};
};

}  // namespace vmesh::sim
