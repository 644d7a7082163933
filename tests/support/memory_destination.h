#pragma once

#include <map>
#include <optional>
#include <set>
#include <sstream>
#include <string>
#include <vector>

#include "core/digest.h"
#include "core/error.h"
#include "recording/recorder_context.h"

namespace vmesh::test {

// A recording's media playlist, as a player reads it.
struct RecordedPlaylist {
  struct Entry {
    std::string uri;
    std::string duration;  // The text of EXTINF.
    std::string cue_tags;  // Those that begin or end a break.
    bool is_discontinuous = false;
    bool is_gap = false;
  };
  std::map<std::uint64_t, Entry> entries;  // By the number in the URI.
  bool has_ended = false;
};

// Throws Error "P33" unless the numbers rise, and no EXT-X-DATERANGE repeats.
inline RecordedPlaylist parse_recorded_playlist(const std::string& text) {
  RecordedPlaylist playlist;
  RecordedPlaylist::Entry entry;
  std::set<std::string> date_ranges;
  std::istringstream stream(text);
  for (std::string line; std::getline(stream, line);) {
    playlist.has_ended |= line == "#EXT-X-ENDLIST";
    entry.is_discontinuous |= line == "#EXT-X-DISCONTINUITY";
    entry.is_gap |= line == "#EXT-X-GAP";
    if (line.starts_with("#EXTINF:")) entry.duration = line.substr(line.find(':') + 1);
    if (line.starts_with("#EXT-X-DATERANGE:") && !date_ranges.insert(line).second) {
      throw Error("P33", "line={} is repeated in {}", line, text);
    }
    if (line.starts_with("#EXT-X-DATERANGE:") ||
        (line.starts_with("#EXT-X-CUE-") && !line.starts_with("#EXT-X-CUE-OUT-CONT"))) {
      entry.cue_tags += line;
    }
    if (line.starts_with('#')) continue;
    entry.uri = line;
    if (!playlist.entries.empty() && playlist.entries.rbegin()->first >= std::stoull(line)) {
      throw Error("P33", "uri={} is repeated or out of order in {}", line, text);
    }
    playlist.entries[std::stoull(line)] = std::exchange(entry, {});
  }
  return playlist;
}

// A recorder's destination. Each write throws Error "P33" if a playlist loses a segment, or lists
// one that is not stored.
class MemoryDestination {
 public:
  recording::StorageResponse execute_request(const recording::StorageRequest& request) {
    using Kind = recording::StorageRequest::Kind;
    using Status = recording::StorageResponse::Status;
    recording::StorageResponse response{request.request_id};
    const auto object = objects_.find(request.key);
    const std::string version = object != objects_.end() ? compute_digest(object->second) : "";
    if (request.kind == Kind::kList) {
      std::set<std::string> names;
      for (const auto& [key, body] : objects_) names.insert(key.substr(0, key.find('/')));
      response.names.assign(names.begin(), names.end());
    } else if (request.kind == Kind::kRead) {
      if (object == objects_.end()) return {request.request_id, Status::kNotFound};
      response = {request.request_id, Status::kOk, object->second, version};
    } else if (request.version != version) {
      response.status = Status::kConflict;
    } else {
      if (request.key.ends_with("/playlist.m3u8")) check_playlist(request.key, *request.body);
      response.version = compute_digest(objects_[request.key] = *request.body);
    }
    return response;
  }

  [[nodiscard]] std::map<std::string, std::string>& get_objects() { return objects_; }

 private:
  void check_playlist(const std::string& key, const std::string& text) {
    const RecordedPlaylist next = parse_recorded_playlist(text);
    for (const auto& [sequence, entry] : parse_recorded_playlist(objects_[key]).entries) {
      const auto kept = next.entries.find(sequence);
      if (kept == next.entries.end() || (kept->second.is_gap && !entry.is_gap)) {
        throw Error("P33", "key={} loses sequence={}", key, sequence);
      }
    }
    for (const auto& [sequence, entry] : next.entries) {
      if (!entry.is_gap && !objects_.contains(key.substr(0, key.rfind('/') + 1) + entry.uri)) {
        throw Error("P33", "key={} lists uri={}, which is not stored", key, entry.uri);
      }
    }
  }

  std::map<std::string, std::string> objects_;
};

}  // namespace vmesh::test
