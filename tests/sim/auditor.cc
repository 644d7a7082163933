#include "sim/auditor.h"

#include <algorithm>

#include "control/record_merge.h"
#include "core/channel.h"
#include "core/digest.h"
#include "core/merge_archive.h"
#include "core/overloaded.h"
#include "core/rendition_names.h"
#include "runtime/context.h"

namespace vmesh::sim {
namespace {

constexpr std::size_t kSavedCabinetCount = 2;

// True if two cabinets hold one record whose payload satisfies `matches`.
template <typename Map, typename Predicate>
bool has_two_copies(const Map& map, const typename Map::key_type& key, const Predicate& matches) {
  const auto copies = map.find(key);
  return copies != map.end() && std::ranges::any_of(copies->second, [&](const auto& entry) {
           return entry.second.size() >= kSavedCabinetCount && matches(std::get<2>(entry.first));
         });
}

// A recovery or a new ladder changes the channel's id, but repeats no sequence number.
using control::get_first_id;

// Returns the rendition's name in the URL of the segment `key`, which may precede a recovery.
std::string format_name(pb::ChannelConfig config, SegmentKey key, const pb::SegmentInfo& info) {
  config.set_generation(get_generation(key.sequence));
  return format_rendition_name(config, key.log_id.number, info.generation());
}

}  // namespace

void Auditor::attach(const Cluster& cluster, History& history) {
  cluster_ = &cluster;
  history_ = &history;
}

void Auditor::observe_effect(NodeHost& node, const Effect& effect) {
  std::visit(
      Overloaded{
          [](const auto&) {}, [&](const SendMessage& send) { observe_message(node, send); },
          [&](const StoreSegment& store) { observe_stored_segment(store); },
          [&](const DeleteSegment& deletion) { observe_deletion(node, deletion.key); },
          [&](const Event& event) {
            require(event.name != "invariant_violated", "P11", "node={}: {}", node.get_id(),
                    event.detail);
            // No simulated link corrupts bytes, so a mismatch is a wrong assembly from chunks.
            require(event.name != "digest_mismatch", "P5", "node={}: {}", node.get_id(),
                    event.detail);
            if (event.name == "lease_acquired") observe_lease(node, event);
          },
          [&](const StartEncoder& start) {
            const std::string name(get_base_name(start.parameters.channel));
            const LogNumber number = get_log_id({name, start.parameters.rendition}).number;
            encoder_logs_[{node.get_address(), start.encoder_id}] = {
                channel_ids_[{node.get_address(), name, number}], number};
          },
          [&](const RunEncoder& run) {
            const LogAudit& log = logs_[encoder_logs_.at({node.get_address(), run.encoder_id})];
            require(std::ranges::any_of(log.holders,
                                        [&](const auto& entry) { return entry.second == &node; }),
                    "P12", "node={} encodes a rendition whose lease it never held", node.get_id());
          }},
      effect);
}

void Auditor::observe_lease(NodeHost& node, const Event& event) {
  channel_ids_[{node.get_address(), std::string(get_base_name(event.channel)),
                event.log_id.number}] = event.log_id.channel_id;
  const NodeHost* previous_holder = find_holder(event.log_id);
  LogAudit& log = logs_[event.log_id];
  require(log.holders.try_emplace(event.epoch, &node).second, "P11",
          "channel={}, log_number={}: node={} acquired epoch={}, which already had a holder",
          event.channel, event.log_id.number, node.get_id(), event.epoch);
  if (previous_holder != nullptr && previous_holder != find_holder(event.log_id)) ++log.move_count;
}

void Auditor::observe_message(const NodeHost& node, const SendMessage& send) {
  const std::size_t peer_count =
      fan_in_.record_message(node.get_id(), send, cluster_->get_environment().get_time());
  require(peer_count <= FanInAudit::kMaxPeerCount, "P28",
          "node={} serves peer_count={} for one channel", node.get_id(), peer_count);
  if (!send.message.has_log()) return;
  const pb::LogMessage& message = send.message.log();
  const LogId log_id = vmesh::get_log_id(send.message);
  if (message.has_lease_reply() &&
      message.lease_reply().result() == pb::LeaseReply::RESULT_GRANTED) {
    Epoch& granted_epoch = logs_[log_id].granted_epochs[node.get_address()];
    granted_epoch = std::max<Epoch>(granted_epoch, message.lease_reply().promised_epoch());
  } else if (message.has_append_reply() &&
             message.append_reply().result() == pb::AppendReply::RESULT_ACCEPTED) {
    const Epoch granted_epoch = logs_[log_id].granted_epochs[node.get_address()];
    require(message.append_reply().epoch() >= granted_epoch, "P11",
            "log_number={}: node={} acknowledged epoch={} after it granted epoch={}", log_id.number,
            node.get_id(), message.append_reply().epoch(), granted_epoch);
  } else if (message.has_standby_checkpoint()) {
    const std::string& cabinet = cluster_->get_node(send.destination).get_info().cabinet();
    if (cabinet == node.get_info().cabinet()) return;
    standby_cabinets_[{log_id, message.standby_checkpoint().next_sequence()}].insert(cabinet);
  }
}

void Auditor::observe_stored_segment(const StoreSegment& store) {
  const pb::ChannelConfig* owner = find_channel(store.key.log_id.channel_id);
  if (owner == nullptr) return;  // The replica has not heard of the channel's deletion yet.
  const pb::ChannelConfig& config = *owner;
  const pb::SegmentInfo& info = store.segment->info();
  const std::string name = format_name(config, store.key, info);
  history_->record_segment({config.name(), name}, store.key.sequence, store.segment->body());

  auto& epochs = logs_[store.key.log_id].segment_epochs;
  const auto entry = epochs.try_emplace(store.key.sequence, info.epoch()).first;
  require(entry->second == info.epoch() &&
              (entry == epochs.begin() || std::prev(entry)->second <= info.epoch()),
          "P11", "rendition={}, sequence={}: epoch={} is out of order", name, store.key.sequence,
          info.epoch());
}

void Auditor::observe_deletion(NodeHost& node, SegmentKey key) const {
  const pb::ChannelConfig* config = find_channel(key.log_id.channel_id);
  if (config == nullptr || !node.get_disk().has_valid_segment(key)) return;
  const pb::SegmentInfo& info = node.get_disk().get_image().segments.at(key)->info();
  const std::string name = format_name(*config, key, info);
  // A replaced replica hands its segments over. A merge after a rollback moves some to its archive.
  const auto has_copy = [&](NodeHost* other) {
    return other != &node && other->get_disk().get_image().segments.contains(key);
  };
  if (config->membership().number() > 1 &&
      (std::ranges::any_of(cluster_->get_nodes(), has_copy) ||
       history_->get_renditions().at({config->name(), name}).has_lost_suffix)) {
    return;
  }
  const Duration remaining =
      history_->find_segment({config->name(), name}, key.sequence)->retention_deadline -
      cluster_->get_environment().get_time();
  require(remaining <= 0s, "P3", "node={} deleted rendition={}, sequence={} {:.3f} s early",
          node.get_id(), name, key.sequence, to_seconds(remaining));
}

void Auditor::observe_durable_entry(NodeHost& node, const std::string& entry) {
  pb::WalEntry parsed;
  require(parsed.ParseFromString(entry), "interface", "node={} wrote a malformed entry",
          node.get_id());
  if (!parsed.has_record()) return;
  const pb::Record& record = parsed.record();
  const LogId log_id{parsed.channel_id(), parsed.log_number()};
  const std::uint64_t hash = compute_hash(record.SerializeAsString());
  require(logs_[log_id]
                  .record_hashes.try_emplace({record.epoch(), record.index()}, hash)
                  .first->second == hash,
          "P11", "log_number={}, epoch={}, index={} has two contents", log_id.number,
          record.epoch(), record.index());

  const auto add_copy = [&](Copies& copies, const std::string& payload) {
    copies[{record.epoch(), record.index(), payload}].insert(node.get_info().cabinet());
  };
  const pb::ChannelConfig* config = find_channel(log_id.channel_id);
  const LogId viewer_log_id{config == nullptr ? log_id.channel_id : get_first_id(*config),
                            log_id.number};
  if (record.has_frame()) {
    const pb::FrameState& state = record.state().frames();
    add_copy(frames_[{state.session_id(), state.next_frame_index() - 1}], record.frame().payload());
  } else if (record.chunk().ends_segment()) {
    add_copy(last_chunks_[{viewer_log_id, record.state().checkpoint().next_sequence() - 1}],
             record.chunk().payload() + record.chunk().part_end().segment_suffix());
  } else if (record.chunk().has_part_end()) {
    const pb::Checkpoint& checkpoint = record.state().checkpoint();
    add_copy(last_part_chunks_[{viewer_log_id,
                                {checkpoint.next_sequence(), checkpoint.parts().count() - 1}}],
             record.chunk().payload());
  }
}

bool Auditor::is_segment_saved(const RenditionKey& key, Sequence sequence,
                               std::string_view body) const {
  // The last chunk ends with the encoder's final state, which identifies the version.
  return has_two_copies(
      last_chunks_, {get_first_log_id(key), sequence},
      [&](const std::string& payload) { return body.empty() || body.ends_with(payload); });
}

bool Auditor::is_part_saved(const RenditionKey& key, MediaId part, std::string_view body) const {
  return has_two_copies(
      last_part_chunks_, {get_first_log_id(key), part},
      [&](const std::string& payload) { return body.empty() || body.ends_with(payload); });
}

bool Auditor::is_frame_saved(std::uint64_t session_id, std::uint64_t frame_index,
                             const std::string& payload) const {
  return has_two_copies(frames_, {session_id, frame_index},
                        [&](const std::string& stored) { return stored == payload; });
}

void Auditor::record_data_loss(const NodeHost& node) {
  for (auto& [log_id, log] : logs_) log.granted_epochs.erase(node.get_address());
}

void Auditor::record_lost_suffix(ChannelId channel_id) {
  for (auto& [log_id, log] : logs_) {
    if (log_id.channel_id == channel_id) log.segment_epochs.clear();
  }
}

NodeHost* Auditor::find_holder(LogId log_id) const {
  const auto log = logs_.find(log_id);
  if (log == logs_.end() || log->second.holders.empty()) return nullptr;
  return log->second.holders.rbegin()->second;
}

std::size_t Auditor::get_move_count(LogId log_id) const {
  const auto log = logs_.find(log_id);
  return log == logs_.end() ? 0 : log->second.move_count;
}

std::size_t Auditor::get_standby_count(SegmentKey key) const {
  const auto cabinets = standby_cabinets_.find(key);
  return cabinets == standby_cabinets_.end() ? 0 : cabinets->second.size();
}

LogId Auditor::get_log_id(const RenditionKey& key) const {
  const pb::ChannelConfig& config = cluster_->get_channels().at(key.channel);
  const std::string name = strip_generation(key.rendition);
  LogNumber number = kSourceLog;
  while (get_rendition(config, number).name() != name) ++number;
  return {config.id(), number};
}

LogId Auditor::get_first_log_id(const RenditionKey& key) const {
  return {get_first_id(cluster_->get_channels().at(key.channel)), get_log_id(key).number};
}

const pb::ChannelConfig* Auditor::find_channel(ChannelId channel_id) const {
  for (const auto& [name, config] : cluster_->get_channels()) {
    if (config.deleted()) continue;
    if (config.id() == channel_id) return &config;
    for (const pb::ArchivedGeneration& archive : config.archives()) {
      if (archive.id() == channel_id) return &config;
    }
    for (const pb::Merge& merge : config.merges()) {
      if (get_merge_archive_id(config, merge) == channel_id) return &config;
    }
  }
  return nullptr;
}

}  // namespace vmesh::sim
