#include "recording/channel_recorder.h"

#include <fmt/core.h>
#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>

#include "core/channel.h"
#include "core/error.h"
#include "delivery/serving/responses.h"

namespace vmesh::recording {
namespace {

constexpr std::size_t kMaxRunningCopyCount = 4;
constexpr Duration kPollInterval = 2s;
constexpr Duration kIdleTimeout = 60s;
constexpr Duration kIdlePollInterval = 5s;
// Fits a node's limit on the header. A name that is left out only enlarges the response.
constexpr std::size_t kMaxQuerySize = 12'000;

}  // namespace

void ChannelRecorder::set_access(ChannelAccess access) {
  mesh_.set_access(std::move(access));
  is_stopping_ = false;
}

void ChannelRecorder::advance_recordings() {
  if (index_.is_loaded() && !std::exchange(has_resumed_, true)) {
    for (const auto& [id, entry] : index_.get_entries()) {
      if (entry.state < pb::RECORDING_STATE_STOPPED) ensure_broadcast(id);
    }
  }
  // The catalog of a running request omits the segments that its recorders knew.
  if (!is_polling_) replace_obsolete_broadcasts();
  std::size_t running_count = 0;
  for (const auto& [key, broadcast] : broadcasts_) {
    running_count += broadcast.get_copier().count_running();
  }
  for (auto& [key, broadcast] : broadcasts_) {
    running_count -= broadcast.get_copier().count_running();
    broadcast.advance_recording(kMaxRunningCopyCount - running_count, is_stopping_);
    running_count += broadcast.get_copier().count_running();
  }
  index_.advance_storage();
  // Until the index has its final state, the next catalog would start it again.
  if (index_.is_idle()) {
    std::erase_if(broadcasts_, [](const auto& entry) { return entry.second.is_finished(); });
  }
  if (has_resumed_ && !is_stopping_ && !is_polling_ && context_.get_time() >= poll_time_) {
    poll_catalog();
  }
}

bool ChannelRecorder::is_finished() const {
  return is_stopping_ && has_resumed_ && !is_polling_ && index_.is_idle() && broadcasts_.empty();
}

std::size_t ChannelRecorder::count_pending_segments() const {
  std::size_t count = 0;
  for (const auto& [key, broadcast] : broadcasts_) count += broadcast.get_copier().count_segments();
  return count;
}

BroadcastRecorder& ChannelRecorder::ensure_broadcast(const std::string& id) {
  return broadcasts_.try_emplace({id.size(), id}, context_, mesh_, index_, id, on_change_)
      .first->second;
}

void ChannelRecorder::replace_obsolete_broadcasts() {
  for (auto entry = broadcasts_.begin(); entry != broadcasts_.end(); ++entry) {
    if (!entry->second.is_obsolete()) continue;
    const auto key = entry->first;
    entry = broadcasts_.try_emplace(broadcasts_.erase(entry), key, context_, mesh_, index_,
                                    key.second, on_change_);
  }
}

std::string ChannelRecorder::format_known_sequences() const {
  std::string query;
  for (const pb::Catalog::Broadcast& broadcast : boost::adaptors::reverse(catalog_.broadcasts())) {
    const auto recorder = broadcasts_.find({broadcast.id().size(), broadcast.id()});
    for (const pb::Catalog::Playlist& playlist : broadcast.playlists()) {
      if (query.size() > kMaxQuerySize) return query;
      query += fmt::format("{}:{},", playlist.name(),
                           recorder != broadcasts_.end()
                               ? recorder->second.get_known_sequence(playlist.name())
                               : Sequence{playlist.range().end()});
    }
  }
  return query;
}

void ChannelRecorder::poll_catalog() {
  is_polling_ = true;
  const bool is_first = poll_time_ == kDistantPast;
  const bool is_idle = context_.get_time() - growth_time_ >= kIdleTimeout;
  poll_time_ = context_.get_time() + (is_idle ? kIdlePollInterval : kPollInterval);
  // The channels of one list would otherwise poll, and copy, at the same moments.
  if (is_first) poll_time_ -= Duration(context_.draw_bits() % kPollInterval.count());
  mesh_.send_request({.kind = ViewerRequest::Kind::kCatalog, .query = format_known_sequences()},
                     [this](const ViewerResponse& response) {
                       is_polling_ = false;
                       if (response.status != delivery::kStatusOk) {
                         poll_time_ = context_.draw_retry_time();
                         return;
                       }
                       try {
                         handle_catalog(*response.body);
                       } catch (const Error& error) {
                         context_.report_failure("node_failed", mesh_.get_channel(), error.what());
                       }
                       on_change_();
                     });
}

void ChannelRecorder::handle_catalog(const std::string& json) {
  pb::Catalog catalog;
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  if (!google::protobuf::util::JsonStringToMessage(json, &catalog, options).ok()) {
    throw Error("bad_catalog", "body={:?}, expected a catalog", json.substr(0, 200));
  }
  for (auto& [key, recorder] : broadcasts_) {
    if (std::ranges::count(catalog.broadcasts(), key.second, &pb::Catalog::Broadcast::id) == 0) {
      recorder.handle_catalog({});
    }
  }
  for (pb::Catalog::Broadcast& broadcast : *catalog.mutable_broadcasts()) {
    check_name("broadcast", broadcast.id());
    const BroadcastIndex::Entry* entry = index_.find_entry(broadcast.id());
    if (entry == nullptr || entry->state != pb::RECORDING_STATE_ENDED ||
        broadcasts_.contains({broadcast.id().size(), broadcast.id()})) {
      ensure_broadcast(broadcast.id()).handle_catalog(broadcast);
    }
    for (pb::Catalog::Playlist& playlist : *broadcast.mutable_playlists()) {
      if (!playlist.text().empty()) growth_time_ = context_.get_time();
      std::string().swap(*playlist.mutable_text());
    }
  }
  catalog_ = std::move(catalog);
  catalog_time_ = context_.get_time();
}

}  // namespace vmesh::recording
