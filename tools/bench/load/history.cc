#include "history.h"

#include <fmt/core.h>

#include <cmath>
#include <utility>

namespace vmesh::bench {

using nlohmann::json;

std::string get_error_code(const HttpResponse& response) {
  if (response.is_closed_in_handshake) return "closed_in_handshake";
  const json body = json::parse(response.body, nullptr, false);
  return body.contains("code") && body["code"].is_string() ? body["code"].get<std::string>() : "";
}

History::History(EventLoop& loop, const Plan& plan)
    : loop_(loop),
      plan_(plan),
      writer_(plan.history_path, plan.traffic_path),
      interval_timer_(loop, [this] { write_interval(); }),
      overload_timer_(loop, [this] {
        write_histograms();
        write_record("early_summary", {{"lateness_us", loop_.get_lateness().get_buckets()},
                                       {"has_viewers", !plan_.audiences.empty()}});
      }) {
  interval_timer_.schedule_at(1);
  if (plan.overload_start_s > 0) overload_timer_.schedule_at(plan.overload_start_s);
}

void History::write_record(std::string_view type, json fields) {
  fields["type"] = type;
  if (!fields.contains("time_s")) fields["time_s"] = loop_.get_time();
  writer_.append_history(fields.dump(-1, ' ', false, json::error_handler_t::replace));
}

Stream& History::get_stream(const std::string& channel, std::string_view rendition) {
  Stream& stream = streams_[{channel, std::string(rendition)}];
  if (stream.channel.empty()) stream = {.channel = channel, .rendition = std::string(rendition)};
  return stream;
}

Stream& History::get_answering_stream(Stream& requested, const HttpResponse& response) {
  const std::string_view name = response.url.get_directory_name();
  if (name == requested.rendition) return requested;
  if (get_base_name(name) == get_base_name(requested.rendition)) {
    return get_stream(requested.channel, name);
  }
  record_failure(
      "any", "playlist", requested, -1,
      {.status = kStatusMalformed, .url = response.url, .start_time = response.start_time});
  return requested;
}

std::shared_ptr<const MediaPlaylist> History::record_playlist(Stream& stream,
                                                              const HttpResponse& response,
                                                              const MediaPlaylist* previous) {
  const std::string& host = response.url.endpoint.host;
  ++playlist_count_;
  if (!stream.playlist || stream.playlist_hash != response.body_hash) {
    std::optional<MediaPlaylist> playlist = parse_media_playlist(response.body);
    if (!playlist) {
      record_failure(
          "any", "playlist", stream, -1,
          {.status = kStatusMalformed, .url = response.url, .start_time = response.start_time});
      return nullptr;
    }
    record_entries(stream, *playlist, host);
    record_part_entries(stream, *playlist, host);
    if (playlist->has_ended) {
      write_record("playlist_end", {{"channel", stream.channel},
                                    {"rendition", stream.rendition},
                                    {"sequence", playlist->get_end_sequence() - 1}});
    }
    stream.playlist = std::make_shared<const MediaPlaylist>(std::move(*playlist));
    stream.playlist_hash = response.body_hash;
  }
  if (previous != nullptr) {
    const MediaPlaylist& current = *stream.playlist;
    json& example = playlist_steps_[{current.first_sequence - previous->first_sequence,
                                     current.get_end_sequence() - previous->get_end_sequence()}];
    if (example.is_null()) {
      example = {{"channel", stream.channel},
                 {"rendition", stream.rendition},
                 {"host", host},
                 {"from", {previous->first_sequence, previous->get_end_sequence()}},
                 {"to", {current.first_sequence, current.get_end_sequence()}}};
      write_record("playlist_step", example);
    }
    // A second join can lead to playlists without parts.
    if (current.part_target > 0 && current.get_end_part() < previous->get_end_part()) {
      write_record("part_retreat", {{"channel", stream.channel},
                                    {"rendition", stream.rendition},
                                    {"host", host},
                                    {"from", previous->get_end_part()},
                                    {"to", current.get_end_part()}});
    }
  }
  return stream.playlist;
}

void History::record_entries(Stream& stream, const MediaPlaylist& playlist,
                             const std::string& host) {
  std::int64_t sequence = playlist.first_sequence;
  for (const PlaylistEntry& entry : playlist.entries) {
    const std::string path = entry.uri.substr(0, entry.uri.find('?'));
    const std::string text = fmt::format("{} {} {} {}", path, entry.duration,
                                         entry.discontinuity_sequence, playlist.target_duration);
    if (stream.entries.emplace(sequence, XXH3_64bits(text.data(), text.size())).second) {
      write_record("entry", {{"channel", stream.channel},
                             {"rendition", stream.rendition},
                             {"sequence", sequence},
                             {"uri", path},
                             {"duration_s", entry.duration},
                             {"discontinuity", entry.discontinuity_sequence},
                             {"target_duration_s", playlist.target_duration},
                             {"host", host}});
    }
    ++sequence;
  }
}

void History::record_part_entries(Stream& stream, const MediaPlaylist& playlist,
                                  const std::string& host) {
  for (const auto& [part, entry] : playlist.parts) {
    const bool is_final = playlist.is_final_part(part);
    if (!stream.part_entries
             .emplace(part, entry.uri, entry.duration, entry.is_independent, is_final)
             .second) {
      continue;
    }
    write_record("part_entry", {{"channel", stream.channel},
                                {"rendition", stream.rendition},
                                {"sequence", part.first},
                                {"index", part.second},
                                {"uri", entry.uri},
                                {"duration_s", entry.duration},
                                {"is_independent", entry.is_independent},
                                {"is_final", is_final},
                                {"target_s", playlist.part_target},
                                {"host", host}});
  }
}

void History::count_bytes(const Stream& stream, const HttpResponse& response) {
  segment_bytes_ += response.body_size;
  traffic_[stream.channel][response.url.endpoint.host] += response.body_size;
}

void History::record_part(Stream& stream, PartId part, const HttpResponse& response) {
  if (part.second == 0) ++segment_count_;
  count_bytes(stream, response);
  if (!stream.part_bodies.emplace(part, response.body_hash).second) return;
  write_record("part_body", {{"channel", stream.channel},
                             {"rendition", stream.rendition},
                             {"sequence", part.first},
                             {"index", part.second},
                             {"hash", response.body_hash},
                             {"host", response.url.endpoint.host}});
}

bool History::record_segment(Stream& stream, std::int64_t sequence, const HttpResponse& response) {
  ++segment_count_;
  count_bytes(stream, response);
  if (!stream.bodies.emplace(sequence, response.body_hash).second) return false;
  write_record("body", {{"channel", stream.channel},
                        {"rendition", stream.rendition},
                        {"sequence", sequence},
                        {"hash", response.body_hash},
                        {"host", response.url.endpoint.host}});
  return true;
}

void History::record_failure(const std::string& client, std::string_view request,
                             const Stream& stream, std::int64_t sequence,
                             const HttpResponse& response) {
  FailureSummary& summary =
      failures_[{is_measuring() ? client : kVerificationClient, request, stream.channel,
                 stream.rendition, sequence, response.url.endpoint.host, response.status,
                 get_error_code(response), response.retry_after >= 0}];
  ++summary.count;
  summary.time = std::max(summary.time, response.start_time);
  if (const Seconds duration = loop_.get_time() - response.start_time;
      duration > summary.max_duration) {
    summary.max_duration = duration;
    summary.connect_duration = response.connect_duration;
  }
}

void History::record_startup(const std::string& group, bool is_admitted, Seconds duration) {
  startups_[{group, is_admitted}].add_sample(duration);
}

void History::write_failures() {
  for (const auto& [key, summary] : std::exchange(failures_, {})) {
    const auto& [client, request, channel, rendition, sequence, host, status, code, retry] = key;
    write_record(client == kVerificationClient ? "verification_failure" : "failure",
                 {{"time_s", summary.time},
                  {"client", client},
                  {"request", request},
                  {"channel", channel},
                  {"rendition", rendition},
                  {"sequence", sequence},
                  {"host", host},
                  {"status", status},
                  {"code", code},
                  {"has_retry_after", retry},
                  {"count", summary.count},
                  {"duration_s", summary.max_duration},
                  {"connect_s", summary.connect_duration}});
  }
}

void History::write_interval() {
  write_failures();
  write_record("interval", {{"groups", std::exchange(experiences_, {})},
                            {"playlist_count", std::exchange(playlist_count_, 0)},
                            {"segment_count", std::exchange(segment_count_, 0)},
                            {"segment_bytes", std::exchange(segment_bytes_, 0)}});
  const Seconds second = std::floor(loop_.get_time());
  // The runner reads the traffic to resolve the delivery role.
  if (std::fmod(second, kSegmentDuration) == 0) {
    writer_.replace_traffic(json(std::exchange(traffic_, {})).dump());
  }
  interval_timer_.schedule_at(second + 1);
}

void History::end_measurement() {
  write_interval();
  interval_timer_.cancel();
  final_lateness_ = loop_.get_lateness();
}

void History::write_histograms() {
  for (const auto& [key, histogram] : std::exchange(startups_, {})) {
    write_record("startup", {{"group", key.first},
                             {"is_admitted", key.second},
                             {"histogram_us", histogram.get_buckets()}});
  }
  for (const auto& [request, histogram] : std::exchange(response_times_, {})) {
    write_record("response_times",
                 {{"request", request}, {"histogram_us", histogram.get_buckets()}});
  }
}

void History::finish() {
  write_failures();
  write_histograms();
  write_record("summary", {{"lateness_us", final_lateness_.value().get_buckets()},
                           {"has_viewers", !plan_.audiences.empty()}});
  writer_.close();
}

}  // namespace vmesh::bench
