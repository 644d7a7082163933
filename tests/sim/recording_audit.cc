#include "sim/recording_audit.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "core/channel.h"
#include "support/memory_destination.h"

namespace vmesh::sim {
namespace {

using Json = nlohmann::json;
using Objects = std::map<std::string, std::string>;

struct Recording {
  std::string directory;
  std::map<std::string, test::RecordedPlaylist> playlists;  // By rendition.
};

struct ChannelRecordings {
  std::vector<Recording> recordings;
  Json gaps = Json::array();  // One without "rendition" applies to all.
  std::string problem;
};

// A player that changes rendition must find the same time at the same position.
void check_alignment(const Recording& recording) {
  for (const auto& [rendition, playlist] : recording.playlists) {
    const auto is_aligned = [](const auto& left, const auto& right) {
      return left.first == right.first && left.second.duration == right.second.duration &&
             left.second.is_discontinuous == right.second.is_discontinuous &&
             left.second.cue_tags == right.second.cue_tags;
    };
    require(std::ranges::equal(playlist.entries, recording.playlists.begin()->second.entries,
                               is_aligned),
            "P33", "{}{} is not aligned with the other renditions", recording.directory, rendition);
  }
}

ChannelRecordings read_recordings(const Objects& objects, const pb::ChannelConfig& config) {
  const auto index = objects.find(config.name() + "/broadcasts.json");
  if (index == objects.end()) return {.problem = config.name() + " has no recording"};
  const Json document = Json::parse(index->second);
  ChannelRecordings result{.gaps = document.at("gaps")};
  for (const Json& entry : document.at("broadcasts")) {
    Recording recording{config.name() + '/' + entry.at("broadcast").get<std::string>() + '/'};
    if (entry.at("state") == "recording") return {.problem = recording.directory + " is open"};
    const Json summary = Json::parse(objects.at(recording.directory + "recording.json"));
    result.gaps.insert(result.gaps.end(), summary.at("gaps").begin(), summary.at("gaps").end());
    // Only a merge hides whether a broadcast that is still retained has ended.
    if (summary.at("state") == "off_air" && config.merges().empty() && config.archives().empty()) {
      return {.problem = recording.directory + " has not ended"};
    }
    for (const pb::RenditionConfig& rendition : config.renditions()) {
      const std::string path = rendition.name() + "/playlist.m3u8";
      const auto object = objects.find(recording.directory + path);
      if (object == objects.end()) continue;
      const auto& playlist = recording.playlists[rendition.name()] =
          test::parse_recorded_playlist(object->second);
      if (!playlist.has_ended ||
          object->second.find(fmt::format("revision {}\n", summary.at("revision").get<int>())) ==
              std::string::npos) {
        return {.problem = object->first + " is not final"};
      }
      require(objects.at(recording.directory + "index.m3u8").find(path) != std::string::npos, "P33",
              "{}index.m3u8 lacks {}", recording.directory, path);
    }
    check_alignment(recording);
    result.recordings.push_back(std::move(recording));
  }
  return result;
}

bool is_reported(const Json& gaps, const std::string& rendition, std::uint64_t sequence) {
  return std::ranges::any_of(gaps, [&](const Json& gap) {
    const std::uint64_t first = gap.at("first_sequence");
    return gap.value("rendition", rendition) == rendition && first <= sequence &&
           sequence < first + gap.at("segment_count").get<std::uint64_t>();
  });
}

// After a merge, another recording may have other frames under the same number.
std::size_t count_copies(const Objects& objects, const std::vector<Recording>& recordings,
                         const std::string& rendition, Sequence sequence,
                         const SegmentHistory& segment, bool may_differ) {
  std::size_t count = 0;
  for (const Recording& recording : recordings) {
    const auto playlist = recording.playlists.find(rendition);
    if (playlist == recording.playlists.end()) continue;
    const auto entry = playlist->second.entries.find(sequence);
    if (entry == playlist->second.entries.end() || entry->second.is_gap) continue;
    const std::string key = recording.directory + rendition + '/' + entry->second.uri;
    const bool is_equal = (segment.body.empty() || objects.at(key) == segment.body) &&
                          entry->second.duration == segment.duration;
    require(is_equal || may_differ, "P33", "key={} differs from what viewers got", key);
    count += is_equal ? 1 : 0;
  }
  return count;
}

void check_discontinuity(const std::vector<Recording>& recordings, const std::string& rendition,
                         Sequence sequence, bool is_expected) {
  for (const Recording& recording : recordings) {
    if (!recording.playlists.contains(rendition)) continue;
    const auto& entries = recording.playlists.at(rendition).entries;
    require(!entries.contains(sequence - 1) || !entries.contains(sequence) ||
                entries.at(sequence).is_discontinuous == is_expected,
            "P33", "{}{}: sequence={} has the wrong discontinuity", recording.directory, rendition,
            sequence);
  }
}

}  // namespace

std::string find_recording_problem(
    const Objects& objects, const History& history,
    const std::map<std::string, pb::ChannelConfig>& channels,
    const std::set<std::pair<RenditionKey, Sequence>>& required_segments) {
  std::map<std::string, ChannelRecordings> recordings_by_channel;
  for (const auto& [name, config] : channels) {
    const ChannelRecordings& result = recordings_by_channel[name] =
        read_recordings(objects, config);
    if (!result.problem.empty()) return result.problem;
  }
  for (const auto& [key, rendition] : history.get_renditions()) {
    const pb::ChannelConfig& config = channels.at(key.channel);
    const ChannelRecordings& channel = recordings_by_channel.at(key.channel);
    const std::string name = strip_generation(key.rendition);
    const bool has_merge = !config.merges().empty() || rendition.has_lost_suffix;
    for (const auto& [sequence, segment] : rendition.segments) {
      if (!segment.listing_time) continue;
      const std::size_t count =
          count_copies(objects, channel.recordings, name, sequence, segment, has_merge);
      const std::string description = fmt::format("channel={}, rendition={}, sequence={}",
                                                  key.channel, key.rendition, sequence);
      require(count <= 1 || has_merge, "P33", "{} is in {} recordings", description, count);
      if (count == 0 && required_segments.contains({key, sequence}) && !rendition.has_lost_suffix) {
        return description + " is not recorded";
      }
      if (has_merge) continue;
      // Nothing shows how many segments an expired generation had.
      if (count == 0 && get_generation(sequence) == config.generation() &&
          !is_reported(channel.gaps, name, sequence)) {
        return description + " is neither recorded nor reported";
      }
      const SegmentHistory* previous = history.find_segment(key, sequence - 1);
      if (previous == nullptr || !previous->listing_time) continue;
      check_discontinuity(channel.recordings, name, sequence,
                          previous->discontinuity_sequence != segment.discontinuity_sequence);
    }
  }
  return "";
}

}  // namespace vmesh::sim
