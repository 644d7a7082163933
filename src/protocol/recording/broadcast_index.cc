#include "recording/broadcast_index.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "core/channel.h"
#include "core/error.h"
#include "recording/recording_files.h"

namespace vmesh::recording {
namespace {

using Json = nlohmann::ordered_json;
using Entries = BroadcastIndex::Entries;

constexpr std::string_view kFileName = "/broadcasts.json";

std::vector<const Entries::value_type*> sort_entries(const Entries& entries) {
  std::vector<const Entries::value_type*> sorted;
  for (const auto& entry : entries) sorted.push_back(&entry);
  std::ranges::stable_sort(sorted, {},
                           [](const auto* entry) { return entry->second.first_sequence; });
  return sorted;
}

// Numbers continue from one broadcast to the next, within a generation of the channel. Returns the
// first number and the count of each run that no recording covers.
std::set<std::pair<std::uint64_t, std::uint64_t>> list_gaps(const Entries& entries) {
  std::set<std::pair<std::uint64_t, std::uint64_t>> gaps;
  std::uint64_t next_sequence = 0;
  bool is_end_known = true;
  for (const auto* pointer : sort_entries(entries)) {
    const BroadcastIndex::Entry& entry = pointer->second;
    pb::ChannelConfig config;
    config.set_generation(get_generation(entry.first_sequence));
    next_sequence = std::max<std::uint64_t>(next_sequence, get_first_sequence(config));
    if (is_end_known && next_sequence < entry.first_sequence) {
      gaps.emplace(next_sequence, entry.first_sequence - next_sequence);
    }
    next_sequence = std::max(next_sequence, entry.next_sequence);
    is_end_known = entry.state >= pb::RECORDING_STATE_STOPPED;
  }
  return gaps;
}

std::string format_entries(const Entries& entries) {
  Json document = {{"broadcasts", Json::array()}, {"gaps", Json::array()}};
  for (const auto* pointer : sort_entries(entries)) {
    const auto& [id, entry] = *pointer;
    document["broadcasts"].push_back({{"broadcast", id},
                                      {"state", kStateNames.at(entry.state)},
                                      {"first_sequence", entry.first_sequence},
                                      {"next_sequence", entry.next_sequence},
                                      {"revision", entry.revision}});
  }
  for (const auto& [sequence, count] : list_gaps(entries)) {
    document["gaps"].push_back({{"first_sequence", sequence}, {"segment_count", count}});
  }
  return document.dump(2) + '\n';
}

Entries parse_entries(const std::string& text) {
  Entries entries;
  const Json document = Json::parse(text);
  for (const Json& entry : document.at("broadcasts")) {
    const auto* state = std::ranges::find(kStateNames, entry.at("state").get<std::string>());
    const auto id = entry.at("broadcast").get<std::string>();
    check_name("broadcast", id);
    if (state == kStateNames.end())
      throw Error("bad_state", "broadcast={} has an unknown state", id);
    entries[id] = {entry.at("revision"),
                   static_cast<pb::RecordingState>(state - kStateNames.begin()),
                   entry.at("first_sequence"), entry.at("next_sequence")};
  }
  return entries;
}

}  // namespace

void BroadcastIndex::advance_storage() {
  if (is_busy_ || context_.get_time() < retry_time_) return;
  std::erase_if(updates_, [&](const auto& update) {
    const Entry* entry = find_entry(update.first);
    return entry != nullptr && entry->revision >= update.second.revision;
  });
  if (!is_current_) {
    read_entries();
  } else if (!updates_.empty()) {
    write_entries();
  }
}

const BroadcastIndex::Entry* BroadcastIndex::find_entry(const std::string& id) const {
  const auto entry = entries_.find(id);
  return entry != entries_.end() ? &entry->second : nullptr;
}

void BroadcastIndex::read_entries() {
  is_busy_ = true;
  context_.read_object(channel_ + kFileName.data(), [this](const StorageResponse& response) {
    is_busy_ = false;
    retry_time_ = context_.draw_retry_time();
    if (response.has_failed()) return;
    try {
      const bool exists = response.status == StorageResponse::Status::kOk;
      set_entries(exists ? parse_entries(response.body) : Entries(), response.version);
    } catch (const std::exception& error) {
      // It repeats what the recordings have, so the next write may replace it.
      context_.report_failure("progress_damaged", channel_,
                              fmt::format("key={}{}: {}", channel_, kFileName, error.what()));
      set_entries(entries_, response.version);
    }
  });
}

void BroadcastIndex::write_entries() {
  is_busy_ = true;
  Entries entries = updates_;
  entries.insert(entries_.begin(), entries_.end());
  const auto handle_response = [this, entries](const StorageResponse& response) {
    is_busy_ = is_current_ = false;
    if (response.has_failed()) retry_time_ = context_.draw_retry_time();
    if (response.status != StorageResponse::Status::kOk) return;
    const auto known_gaps = list_gaps(entries_);
    for (const auto& [sequence, count] : list_gaps(entries)) {
      if (known_gaps.contains({sequence, count})) continue;
      context_.report({.severity = Severity::kWarning,
                       .name = "recording_gap",
                       .channel = channel_,
                       .sequence = sequence,
                       .detail = fmt::format("segment_count={}, in no recording", count)});
    }
    set_entries(entries, response.version);
  };
  context_.write_object(channel_ + kFileName.data(), format_entries(entries), version_,
                        handle_response);
}

void BroadcastIndex::set_entries(Entries entries, const std::string& version) {
  entries_ = std::move(entries);
  version_ = version;
  is_loaded_ = is_current_ = true;
  retry_time_ = kDistantPast;
}

}  // namespace vmesh::recording
