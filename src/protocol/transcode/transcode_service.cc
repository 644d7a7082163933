#include "transcode/transcode_service.h"

#include <algorithm>

#include "core/cause.h"
#include "core/channel.h"

namespace vmesh::transcode {
namespace {

constexpr Duration kRemovalInterval = 100ms;

}  // namespace

void TranscodeService::run_primary_input(Transcoder& transcoder, const auto& handle_input) {
  const bool was_idle =
      transcoder.find_primary() != nullptr && transcoder.find_primary()->is_idle();
  handle_input();
  const Primary* primary = transcoder.find_primary();
  if (was_idle && primary != nullptr && primary->needs_cores()) scheduler_.handle_demand();
}

void TranscodeService::handle_channel_change(ChannelId channel_id) {
  const pb::ChannelConfig* config = context_.get_directory().find_channel(channel_id);
  auto entry = transcoders_.lower_bound({channel_id, kSourceLog});
  while (entry != transcoders_.end() && entry->first.channel_id == channel_id) {
    // The archive of a recovered channel has no replicas, so no lease of it would ever expire.
    if (config == nullptr || config->membership().replicas().empty()) {
      entry->second.release(pb::CAUSE_CHANNEL_DELETED);
      unlisted_log_ids_.erase(entry->first);
      entry = transcoders_.erase(entry);
    } else {
      entry->second.handle_channel_change();
      unlisted_log_ids_.insert(entry++->first);
    }
  }
  for (LogNumber number = kSourceLog; config != nullptr && number < get_log_count(*config);
       ++number) {
    if (!contains_node(get_rendition(*config, number).candidates(), context_.get_node_id()))
      continue;
    const LogId log_id{channel_id, number};
    transcoders_.try_emplace(log_id, context_, log_id);
    unlisted_log_ids_.erase(log_id);
  }
  remove_unlisted_standbys();
}

void TranscodeService::remove_unlisted_standbys() {
  std::erase_if(unlisted_log_ids_, [&](LogId log_id) {
    return !transcoders_.at(log_id).is_busy() && transcoders_.erase(log_id) != 0;
  });
  if (unlisted_log_ids_.empty()) return;
  removal_timer_.schedule(context_.get_time() + kRemovalInterval, kRemovalInterval);
}

void TranscodeService::handle_message(const NodeId& source, pb::Message message) {
  for (const LogNumber number : message.log().read_reply().other_log_numbers()) {
    route_message(source, {message.channel_id(), number}, message);
  }
  const LogId log_id = get_log_id(message);
  route_message(source, log_id, std::move(message));
}

void TranscodeService::route_message(const NodeId& source, LogId log_id, pb::Message message) {
  const auto transcoder = transcoders_.find(log_id);
  if (transcoder == transcoders_.end()) return;
  const pb::LogMessage& body = message.log();
  if (body.has_reservation_request()) {
    return reservations_.handle_request(source, log_id, body.reservation_request());
  }
  if (body.has_lease_reply()) {
    const bool was_primary = transcoder->second.find_primary() != nullptr;
    transcoder->second.handle_lease_reply(source, message, find_frame_source(log_id.channel_id));
    if (!was_primary && transcoder->second.find_primary() != nullptr) scheduler_.handle_takeover();
    if (body.lease_reply().result() == pb::LeaseReply::RESULT_EXPIRING) {
      reservations_.handle_expiry_notice(log_id);
    }
    return;
  }
  const pb::CoreOffer offer = body.has_standby_checkpoint() || body.has_core_request()
                                  ? scheduler_.create_offer(log_id)
                                  : pb::CoreOffer();
  run_primary_input(transcoder->second,
                    [&] { transcoder->second.handle_message(source, std::move(message), offer); });
}

NodeId TranscodeService::find_frame_source(ChannelId channel_id) const {
  for (const Primary* primary : list_ladder(channel_id)) {
    if (const NodeId* source = primary->find_frame_source()) return *source;
  }
  return {};
}

TranscodeService::Ladder TranscodeService::list_ladder(ChannelId channel_id) const {
  Ladder ladder;
  for (auto entry = transcoders_.lower_bound({channel_id, kSourceLog});
       entry != transcoders_.end() && entry->first.channel_id == channel_id; ++entry) {
    if (Primary* primary = entry->second.find_primary()) ladder.push_back(primary);
  }
  return ladder;
}

void TranscodeService::handle_sync_notice(const NodeId& source, const pb::Message& message) {
  for (auto entry = transcoders_.lower_bound({message.channel_id(), kSourceLog});
       entry != transcoders_.end() && entry->first.channel_id == message.channel_id(); ++entry) {
    run_primary_input(entry->second, [&] { entry->second.handle_sync_notice(source, message); });
  }
}

void TranscodeService::handle_heartbeat_reply(const NodeId& source, MonotonicTime renewal_time,
                                              const pb::Heartbeat::Lease& lease) {
  const auto transcoder = transcoders_.find({lease.channel_id(), lease.log_number()});
  if (transcoder == transcoders_.end()) return;
  run_primary_input(transcoder->second, [&] {
    transcoder->second.handle_heartbeat_reply(source, renewal_time, lease);
  });
}

void TranscodeService::handle_encoder_result(EncoderFinished result) {
  for (auto& [log_id, transcoder] : transcoders_) {
    Primary* primary = transcoder.find_primary();
    if (primary == nullptr || primary->get_encoder_id() != result.encoder_id) continue;
    transcoder.handle_encoder_result(std::move(result));
    return send_chunks(list_ladder(log_id.channel_id));
  }
}

// Each replica then gets the chunks of one batch in one burst, and syncs and answers them together.
// A rendition that is paused, or a chunk behind, is not waited for.
void TranscodeService::send_chunks(const Ladder& ladder) {
  for (Primary* primary : ladder) {
    const auto is_awaited = [&](const Primary* other) {
      return other->is_encoding_chunk_of(*primary);
    };
    if (std::ranges::none_of(ladder, is_awaited)) primary->send_chunks();
  }
}

bool TranscodeService::is_busy() const {
  return std::ranges::any_of(transcoders_,
                             [](const auto& entry) { return entry.second.is_busy(); });
}

void TranscodeService::fill_report(pb::NodeReport& report) const {
  for (const auto& [log_id, transcoder] : transcoders_) {
    const Primary* primary = transcoder.find_primary();
    if (primary == nullptr) continue;
    pb::PrimaryReport& entry = *report.add_primaries();
    entry.set_channel_id(log_id.channel_id);
    entry.set_log_number(log_id.number);
    entry.set_epoch(primary->get_writer().get_epoch());
    if (const pb::LogState* state = primary->get_writer().find_committed_state()) {
      entry.set_next_sequence(state->checkpoint().next_sequence());
    }
    entry.set_on_air(primary->is_on_air());
    entry.set_cause(get_cause_name(transcoder.get_acquisition_cause()));
    if (const auto duration = transcoder.get_takeover_duration())
      entry.set_takeover_ms(*duration / 1ms);
    entry.set_idle(primary->is_idle());
    entry.set_paused(!primary->is_running() && !entry.idle());
    entry.set_cores(primary->is_running() ? primary->get_required_cores() : 0);
  }
  report.set_cpu_overloaded(scheduler_.is_overloaded());
}

}  // namespace vmesh::transcode
