#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sim/cluster.h"
#include "sim/history.h"

namespace vmesh::sim {

// Acts as a backend that adds, repeats and ends cues, and checks P32 for them in every playlist.
class CueAudit {
 public:
  CueAudit(Cluster& cluster, History& history, std::uint64_t seed)
      : cluster_(cluster),
        environment_(cluster.get_environment()),
        history_(history),
        random_(seed) {}

  // Does nothing unless the scenario has cues.
  void start_requests();
  // Each confirmed cue must be listed, at the latest with the next keyframe of its session.
  void check_confirmed_cues();

 private:
  struct Cue {
    Sequence min_sequence = 0;  // Earlier segments were listed before its first request.
    // Set at its first confirmation: the frames that each session had sent.
    std::optional<std::map<std::uint64_t, std::uint64_t>> frame_counts;
    std::string start_tag;  // Empty until a playlist has it.
    std::optional<Sequence> start_sequence;
    std::optional<Sequence> end_sequence;
  };
  struct Channel {
    std::map<std::string, Cue> cues;
    std::map<Sequence, std::string> ranges;  // The EXT-X-DATERANGE tags of each segment.
    std::map<Sequence, std::string>
        markers;  // Its EXT-X-CUE tags. Every listed segment has an entry.
  };
  struct ListedSegment {
    std::string date;
    std::vector<std::string> ranges;
    std::string markers;
  };

  void send_random_request(const std::string& name);
  // Repeats `body` at random controllers until one gives a definite answer.
  void send_request(const std::string& name, const std::string& id, const std::string& body,
                    int attempt_count);
  void confirm_cue(const std::string& name, Cue& cue);
  void request_rewind(const std::string& name);
  void check_playlist(const ViewerRequest& request, const std::string& text);
  void check_segment(const ViewerRequest& request, Sequence sequence, const ListedSegment& segment,
                     bool is_first);
  // True if the channel may have forgotten its ids, or have two versions of a segment.
  [[nodiscard]] bool has_lost_suffix(const std::string& name) const;
  // True if ids are scoped by broadcasts or generations that this class does not follow.
  [[nodiscard]] bool may_restart_broadcasts() const;
  [[nodiscard]] std::optional<Sequence> find_max_sequence(const std::string& name,
                                                          const Cue& cue) const;

  Cluster& cluster_;
  Environment& environment_;
  History& history_;
  Random random_;
  std::map<std::string, Channel> channels_;
  bool is_stopped_ = false;
};

}  // namespace vmesh::sim
