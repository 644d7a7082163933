#include "recording/broadcast_recorder.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "core/channel.h"

namespace vmesh::recording {
namespace {

// Longer than an encoder takes to reconnect, or a backup to take over.
constexpr Duration kOffAirTimeout = 60s;
constexpr Duration kMaxCommitDelay = 1s;
// Playlists are rewritten once they have grown by this share, so all their uploads together are
// about this many times their final size.
constexpr std::size_t kPublicationGrowthDivisor = 64;

std::string get_rendition_name(const pb::Catalog::Playlist& playlist) {
  return playlist.name().substr(0, playlist.name().find('.'));
}

std::uint64_t count_pixels(const pb::RecordedVariant& variant) {
  constexpr std::string_view kName = "RESOLUTION=";
  const std::string_view text = variant.attributes();
  const std::size_t offset = text.find(kName);
  if (offset == std::string_view::npos) return 0;
  std::uint32_t width = 0;
  std::uint32_t height = 0;
  const char* separator =
      std::from_chars(text.begin() + offset + kName.size(), text.end(), width).ptr;
  if (separator != text.end()) std::from_chars(separator + 1, text.end(), height);
  return std::uint64_t{width} * height;
}

// A variant describes the whole recording, so a smaller picture does not replace a larger one.
void merge_variant(pb::RecordedVariant& variant, const pb::RecordedVariant& next) {
  const std::uint64_t bandwidth_bps = std::max(variant.bandwidth_bps(), next.bandwidth_bps());
  if (count_pixels(next) >= count_pixels(variant)) variant = next;
  variant.set_bandwidth_bps(bandwidth_bps);
}

}  // namespace

BroadcastRecorder::BroadcastRecorder(RecorderContext& context, MeshClient& mesh,
                                     BroadcastIndex& index, std::string id,
                                     const std::function<void()>& on_change)
    : context_(context),
      index_(index),
      channel_(mesh.get_channel()),
      id_(std::move(id)),
      on_change_(on_change),
      progress_(context, channel_ + '/' + id_ + '/'),
      publisher_(context, channel_ + '/' + id_ + '/'),
      copier_(context, mesh, channel_ + '/' + id_ + '/',
              [this] {
                may_differ_ = true;
                on_change_();
              }),
      growth_time_(context.get_time()) {}

void BroadcastRecorder::handle_catalog(const pb::Catalog::Broadcast& broadcast) {
  bool is_complete = true;
  for (const pb::Catalog::Playlist& playlist : broadcast.playlists()) {
    const Sequence known_sequence = get_known_sequence(playlist.name());
    if (playlist.range().end() <= known_sequence) continue;
    growth_time_ = context_.get_time();
    // The request stated what was known of this name in a channel that has since been replaced.
    if (playlist.text().empty()) {
      is_complete = false;
      continue;
    }
    check_name("rendition", get_rendition_name(playlist));
    for (ListedSegment& listed : parse_media_playlist(playlist.text())) {
      listed.segment.set_rendition(get_rendition_name(playlist));
      if (listed.segment.sequence() >= known_sequence &&
          !progress_.get_recording().has_segment(listed.segment)) {
        copier_.add_segment(playlist.name(), std::move(listed));
      }
    }
    pb::Catalog::Playlist& known = playlists_[playlist.name()];
    pb::RecordedVariant variant = known.variant();
    merge_variant(variant, playlist.variant());
    known = playlist;
    *known.mutable_variant() = std::move(variant);
    std::string().swap(*known.mutable_text());
  }
  copier_.remove_unavailable(broadcast);
  is_listed_ = !broadcast.playlists().empty();
  has_ended_ |= broadcast.is_ended() && is_complete;
  is_off_air_ = context_.get_time() - growth_time_ >= kOffAirTimeout;
  may_differ_ = true;
}

Sequence BroadcastRecorder::get_known_sequence(const std::string& name) const {
  const auto playlist = playlists_.find(name);
  return playlist != playlists_.end() ? playlist->second.range().end() : 0;
}

void BroadcastRecorder::advance_recording(std::size_t copy_limit, bool is_stopping) {
  is_finished_ = false;
  if (progress_.is_removed()) return;
  if (is_stopping) {
    copier_.remove_waiting();
    may_differ_ = true;
  }
  const pb::RecordingHead& head = progress_.get_recording().get_head();
  // Before the first load, most of the segments may be recorded already.
  if (progress_.is_loaded() || head.revision() != 0) copier_.start_copies(copy_limit);
  if (is_busy_ || context_.get_time() < retry_time_) return;
  if (!progress_.is_loaded()) return progress_.load_progress(begin_operation());
  if (is_publication_due()) return publish_files();
  if (may_differ_ && is_commit_due()) {
    copier_.remove_recorded(progress_.get_recording());
    has_unpublished_loss_ |= copier_.take_loss();
    pb::RecordingHead next_head = create_next_head(is_stopping);
    commit_time_ = MonotonicTime::max();
    if (next_head.SerializeAsString() != head.SerializeAsString()) {
      // Without an entry, no recorder would close the recording after its broadcast has expired.
      if (const BroadcastIndex::Entry* entry = index_.find_entry(id_)) {
        // The entry may be that of a removed directory, and only a higher revision replaces it.
        if (head.revision() == 0) next_head.set_revision(entry->revision);
        return progress_.commit_head(std::move(next_head), begin_operation());
      }
      next_head.set_state(pb::RECORDING_STATE_RECORDING);
      next_head.set_revision(0);
      return update_index(next_head);
    }
    may_differ_ = false;
  }
  is_finished_ = !may_differ_ && copier_.count_segments() == 0 &&
                 (head.state() == pb::RECORDING_STATE_ENDED ||
                  (head.state() == pb::RECORDING_STATE_STOPPED && (is_stopping || !is_listed_)));
}

// The segments of one catalog share a commit, unless some are slow.
bool BroadcastRecorder::is_commit_due() {
  if (copier_.count_running() == 0 || copier_.count_copied() >= kPageSegmentCount) return true;
  commit_time_ = std::min(commit_time_, context_.get_time() + kMaxCommitDelay);
  return context_.get_time() >= commit_time_;
}

pb::RecordingState BroadcastRecorder::select_state(bool is_stopping,
                                                   std::size_t added_count) const {
  const pb::RecordingHead& head = progress_.get_recording().get_head();
  const pb::RecordingState state = head.state();
  if (state == pb::RECORDING_STATE_ENDED) return state;
  if (added_count == copier_.count_segments()) {
    if (has_ended_) return pb::RECORDING_STATE_ENDED;
    if (is_stopping || (is_off_air_ && !is_listed_)) return pb::RECORDING_STATE_STOPPED;
    // Another recorder may have seen a later catalog.
    const bool knows_end = std::ranges::any_of(playlists_, [&](const auto& entry) {
      return entry.second.range().end() >= get_range(head).end();
    });
    if (is_off_air_ && knows_end) return pb::RECORDING_STATE_OFF_AIR;
  }
  return added_count > 0 ? pb::RECORDING_STATE_RECORDING : state;
}

pb::RecordingHead BroadcastRecorder::create_next_head(bool is_stopping) const {
  pb::RecordingHead head = progress_.get_recording().get_head();
  const std::vector<pb::RecordedSegment> added = copier_.list_copied(kPageSegmentCount);
  head.mutable_segments()->Add(added.begin(), added.end());
  for (const auto& [name, playlist] : playlists_) {
    pb::RecordedRendition& rendition =
        ensure_rendition(head, get_rendition_name(playlist), playlist.log_number());
    const Sequence end = playlist.range().end();
    if (rendition.ranges().empty() || rendition.ranges().rbegin()->end() < end) {
      merge_variant(*rendition.mutable_variant(), playlist.variant());
    }
    add_range(rendition, playlist.range());
    const Sequence resolved_sequence =
        std::min(end, copier_.find_first_unresolved(rendition.name(), added).value_or(end));
    rendition.set_resolved_sequence(
        std::max<std::uint64_t>(rendition.resolved_sequence(), resolved_sequence));
  }
  const pb::RecordingState state = select_state(is_stopping, added.size());
  if (state != head.state() && state != pb::RECORDING_STATE_RECORDING) {
    const Sequence end = get_range(head).end();
    for (pb::RecordedRendition& rendition : *head.mutable_renditions()) {
      rendition.set_resolved_sequence(end);
    }
  }
  head.set_state(state);
  return head;
}

bool BroadcastRecorder::is_publication_due() const {
  const Recording& recording = progress_.get_recording();
  const pb::RecordingHead& head = recording.get_head();
  return head.revision() != published_revision_ &&
         (head.state() != pb::RECORDING_STATE_RECORDING || head.state() != published_state_ ||
          has_unpublished_loss_ ||
          recording.count_segments() - published_segment_count_ >=
              published_segment_count_ / kPublicationGrowthDivisor);
}

std::function<void(bool)> BroadcastRecorder::begin_operation() {
  is_busy_ = true;
  return [this](bool has_succeeded) {
    is_busy_ = false;
    may_differ_ = true;
    if (!has_succeeded) retry_time_ = context_.draw_retry_time();
    copier_.remove_recorded(progress_.get_recording());
    on_change_();
  };
}

void BroadcastRecorder::publish_files() {
  publisher_.publish_files(format_files(progress_.get_recording()),
                           [this, finish = begin_operation()](bool has_succeeded) {
                             if (has_succeeded) finish_publication();
                             finish(has_succeeded);
                           });
}

void BroadcastRecorder::finish_publication() {
  const Recording& recording = progress_.get_recording();
  const pb::RecordingHead& head = recording.get_head();
  for (const Gap& gap : list_gaps(recording)) {
    if (!gap.is_lost || !reported_gaps_.emplace(gap.rendition, gap.begin, gap.end).second) continue;
    context_.report(
        {.severity = Severity::kWarning,
         .name = "recording_gap",
         .channel = channel_,
         .rendition = gap.rendition,
         .sequence = gap.begin,
         .detail = fmt::format("broadcast={}, segment_count={}", id_, gap.end - gap.begin)});
  }
  if (std::exchange(published_state_, head.state()) != head.state()) {
    context_.report(
        {.name = "recording_state",
         .channel = channel_,
         .detail = fmt::format("broadcast={}, state={}", id_, kStateNames.at(head.state()))});
  }
  const BroadcastIndex::Entry* entry = index_.find_entry(id_);
  if (entry == nullptr || entry->state != head.state() ||
      head.state() != pb::RECORDING_STATE_RECORDING) {
    update_index(head);
  }
  published_revision_ = head.revision();
  published_segment_count_ = recording.count_segments();
  has_unpublished_loss_ = false;
}

void BroadcastRecorder::update_index(const pb::RecordingHead& head) {
  const pb::SequenceRange range = get_range(head);
  index_.update_entry(id_, {head.revision(), head.state(), range.begin(), range.end()});
}

}  // namespace vmesh::recording
