#include "sim/cue_audit.h"

#include <algorithm>
#include <boost/algorithm/string/split.hpp>
#include <nlohmann/json.hpp>

namespace vmesh::sim {
namespace {

constexpr Duration kRequestInterval = 500ms;
constexpr Duration kRetryInterval = 1s;
constexpr int kMaxAttemptCount = 20;

std::string get_attribute(const std::string& tag, const std::string& name) {
  const std::size_t begin = tag.find(name + "=\"") + name.size() + 2;
  return tag.substr(begin, tag.find('"', begin) - begin);
}

bool is_end_tag(const std::string& tag) { return tag.find(",DURATION=") != std::string::npos; }

}  // namespace

void CueAudit::start_requests() {
  if (!cluster_.get_scenario().has_cues) return;
  history_.set_playlist_observer(std::bind_front(&CueAudit::check_playlist, this));
  environment_.schedule_periodically(kRequestInterval, [this] {
    if (is_stopped_) return;
    for (const auto& [name, config] : cluster_.get_channels()) {
      if (random_.draw_bool(0.5)) send_random_request(name);
      if (random_.draw_bool(0.3)) request_rewind(name);
    }
  });
}

void CueAudit::send_random_request(const std::string& name) {
  Channel& channel = channels_[name];
  nlohmann::json body = {{"duration_s", random_.draw_element({0.5, 2.0, 5.0, 20.0})}};
  std::string id = fmt::format("cue{}", channel.cues.size());
  if (channel.cues.empty() || random_.draw_bool(0.4)) {
    channel.cues[id].min_sequence =
        channel.markers.empty() ? 0 : channel.markers.rbegin()->first + 1;
  } else if (random_.draw_bool(0.2)) {
    id = fmt::format("cue{}", channel.cues.size() - 1);
    body = {{"end", true}};
  } else if (!may_restart_broadcasts()) {
    id = fmt::format("cue{}", random_.draw_index(channel.cues.size()));
  } else {
    return;
  }
  body["id"] = id;
  send_request(name, id, body.dump(), may_restart_broadcasts() ? 1 : kMaxAttemptCount);
}

void CueAudit::send_request(const std::string& name, const std::string& id, const std::string& body,
                            int attempt_count) {
  const auto is_answered = std::make_shared<bool>(false);
  random_.draw_element(cluster_.get_cabinets())
      .controller->send_request(
          {.kind = control::ControlRequest::Kind::kAddCue, .channel = name, .body = body},
          [=, this](const AdminResponse& response) {
            require(response.status != 400, "P32", "{} got {}", body, response.json);
            *is_answered = response.status != 503;
            if (response.status == 200) confirm_cue(name, channels_.at(name).cues.at(id));
          });
  environment_.schedule(kRetryInterval, [=, this] {
    if (!*is_answered && attempt_count > 1) send_request(name, id, body, attempt_count - 1);
  });
}

void CueAudit::confirm_cue(const std::string& name, Cue& cue) {
  if (cue.frame_counts) return;
  ++cluster_.get_context().event_counts["cue_confirmed"];
  auto& frame_counts = cue.frame_counts.emplace();
  for (const auto& [session_id, session] : history_.get_sessions()) {
    if (session.channel == name && session.acknowledged_count > 0)
      frame_counts[session_id] = session.payloads.size();
  }
}

// History does not check these, since their entries start at no fixed distance from their end.
void CueAudit::request_rewind(const std::string& name) {
  const ViewerRequest request{
      .kind = ViewerRequest::Kind::kPlaylist,
      .channel = name,
      .rendition = random_.draw_element(cluster_.get_scenario().renditions).name,
      .rewind = RewindQuery{.is_delta = random_.draw_bool(0.5)}};
  // A request would start a rendition that is transcoded on demand.
  if (request.rendition != "source" && cluster_.get_scenario().transcode_min_viewers != 0) return;
  random_.draw_element(cluster_.get_nodes())
      ->send_viewer_request(request, [this, request](const ViewerResponse& response) {
        if (response.status == 200) check_playlist(request, *response.body);
      });
}

bool CueAudit::has_lost_suffix(const std::string& name) const {
  return std::ranges::any_of(history_.get_sessions(), [&](const auto& entry) {
    return entry.second.channel == name && entry.second.has_lost_suffix;
  });
}

bool CueAudit::may_restart_broadcasts() const {
  const Profile profile = cluster_.get_scenario().profile;
  return profile == Profile::kChannelLifecycle || profile == Profile::kChannelRecovery;
}

void CueAudit::check_playlist(const ViewerRequest& request, const std::string& text) {
  if (has_lost_suffix(request.channel)) return;
  std::vector<std::string> lines;
  boost::split(lines, text, [](char character) { return character == '\n'; });
  Sequence first = 0;
  Sequence sequence = 0;
  bool is_first = true;
  bool has_part = false;
  ListedSegment segment;
  std::map<std::string, int> start_counts;
  std::map<std::string, int> end_counts;
  const auto finish_segment = [&] {
    check_segment(request, sequence++, std::exchange(segment, {}), std::exchange(is_first, false));
    has_part = false;
  };
  for (const std::string& line : lines) {
    const std::string value = line.substr(line.find_first_of(":=") + 1);
    if (line.starts_with("#EXT-X-MEDIA-SEQUENCE:")) first = sequence = std::stoull(value);
    if (line.starts_with("#EXT-X-SKIP:"))
      sequence = first + std::stoull(value.substr(value.find('=') + 1));
    if (line.starts_with("#EXT-X-PROGRAM-DATE-TIME:")) segment.date = value;
    if (line.starts_with("#EXT-X-CUE-")) segment.markers += line.substr(0, line.find(':'));
    has_part |= line.starts_with("#EXT-X-PART:");
    if (line.starts_with("#EXT-X-DATERANGE:")) {
      segment.ranges.push_back(line);
      ++(is_end_tag(line) ? end_counts : start_counts)[get_attribute(line, "ID")];
    }
    if (!line.empty() && !line.starts_with('#')) finish_segment();
  }
  if (has_part) finish_segment();
  require(start_counts.empty() || text.find("#EXT-X-PROGRAM-DATE-TIME:") != std::string::npos,
          "P32", "a playlist has a date range, but no date: {}", text);
  for (const auto& [id, cue] : channels_[request.channel].cues) {
    const auto is_listed = [&](std::optional<Sequence> number) {
      return number && *number >= first && *number < sequence;
    };
    const bool covers_first = cue.start_sequence && cue.end_sequence && first < sequence &&
                              *cue.start_sequence < first && first <= *cue.end_sequence;
    require(start_counts[id] <= 1 && end_counts[id] <= start_counts[id] &&
                (start_counts[id] == 1 || (!is_listed(cue.start_sequence) && !covers_first)) &&
                (end_counts[id] == 1 || !is_listed(cue.end_sequence)),
            "P32", "channel={}, rendition={} starts id={} {} times, and ends it {} times: {}",
            request.channel, request.rendition, id, start_counts[id], end_counts[id], text);
  }
}

// The first segment of a playlist also has the date ranges of earlier ones.
void CueAudit::check_segment(const ViewerRequest& request, Sequence sequence,
                             const ListedSegment& segment, bool is_first) {
  Channel& channel = channels_[request.channel];
  std::string ranges;
  for (const std::string& tag : segment.ranges) {
    ranges += tag;
    const auto entry = channel.cues.find(get_attribute(tag, "ID"));
    require(entry != channel.cues.end(), "P32", "no request caused {}", tag);
    Cue& cue = entry->second;
    if (is_end_tag(tag)) {
      if (!is_first) cue.end_sequence = sequence;
      continue;
    }
    require(cue.start_tag.empty() || cue.start_tag == tag, "P32",
            "channel={} has a cue twice: {} and {}", request.channel, cue.start_tag, tag);
    cue.start_tag = tag;
    if (!is_first || (!request.rewind && get_attribute(tag, "START-DATE") == segment.date))
      cue.start_sequence = sequence;
  }
  const std::string& markers = channel.markers.try_emplace(sequence, segment.markers).first->second;
  const std::string& expected =
      is_first ? ranges : channel.ranges.try_emplace(sequence, ranges).first->second;
  require(markers == segment.markers && ranges == expected, "P32",
          "channel={}, rendition={}, sequence={} has the tags [{}{}], expected [{}{}]",
          request.channel, request.rendition, sequence, ranges, segment.markers, expected, markers);
}

std::optional<Sequence> CueAudit::find_max_sequence(const std::string& name, const Cue& cue) const {
  std::optional<Sequence> max_sequence;
  for (const auto& [key, rendition] : history_.get_renditions()) {
    if (key.channel != name) continue;
    for (const auto& [sequence, segment] : rendition.segments) {
      const auto count = cue.frame_counts->find(segment.parsed.session_id);
      if (!segment.body.empty() && count != cue.frame_counts->end() &&
          segment.parsed.first_frame_index >= count->second) {
        max_sequence = std::min(max_sequence.value_or(sequence), sequence);
      }
    }
  }
  return max_sequence;
}

void CueAudit::check_confirmed_cues() {
  is_stopped_ = true;
  for (const auto& [name, channel] : channels_) {
    for (const auto& [id, cue] : channel.cues) {
      if (!cue.frame_counts || !cue.start_tag.empty() || has_lost_suffix(name)) continue;
      const std::optional<Sequence> max_sequence = find_max_sequence(name, cue);
      if (!max_sequence) continue;
      // Faults can hide segments from every viewer.
      const auto seen_count =
          static_cast<Sequence>(std::distance(channel.markers.lower_bound(cue.min_sequence),
                                              channel.markers.upper_bound(*max_sequence)));
      require(seen_count <= *max_sequence - cue.min_sequence, "P32",
              "channel={}: id={} was confirmed, but is in no segment from {} to {}", name, id,
              cue.min_sequence, *max_sequence);
    }
  }
}

}  // namespace vmesh::sim
