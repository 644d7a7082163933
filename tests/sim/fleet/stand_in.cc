#include "sim/fleet/stand_in.h"

#include <algorithm>
#include <limits>

#include "control/cluster_state.h"
#include "control/ownership.h"
#include "core/channel.h"
#include "sim/fleet/publisher.h"

namespace vmesh::sim::fleet {
namespace {

constexpr Duration kReportInterval = 1s;
constexpr std::int64_t kDiskBytes = 1L << 40;

bool is_idle(const pb::ChannelConfig& config, LogNumber number) {
  return number != kSourceLog && config.transcoding() == pb::TRANSCODING_ON_DEMAND;
}

}  // namespace

std::uint64_t compute_retained_bytes(const pb::ChannelConfig& config) {
  std::uint64_t bps = kSourceBps;
  for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
    if (!is_idle(config, number)) bps += get_rendition(config, number).bitrate_bps();
  }
  return bps * kBitrateDivisor / 8 * (get_retention(config) / 1s);
}

double compute_encoder_cores(const pb::RenditionConfig& rendition) {
  constexpr double kProductionFps = 30;
  return rendition.cpu_us_per_frame() * kProductionFps / 1e6;
}

void CabinetDirectory::update_channel(const pb::ChannelConfig& config) {
  const auto known = channels.find(config.id());
  if (known != channels.end() && known->second.version() >= config.version()) return;
  bool is_needed = known != channels.end();
  for (const NodeId& node_id : control::get_role_nodes(config)) {
    if (const auto entry = channel_ids.find(node_id); entry != channel_ids.end()) {
      entry->second.insert(config.id());
      is_needed = true;
    }
  }
  if (is_needed) channels[config.id()] = config;
}

StandIn::StandIn(ProcessContext& context, const pb::NodeInfo& info, const Fleet& fleet,
                 std::shared_ptr<CabinetDirectory> directory)
    : Process(context, info), fleet_(fleet), directory_(std::move(directory)) {
  directory_->channel_ids[info.id()];
  for (std::size_t index = 0; index < fleet.get_cabinet_count(); ++index) {
    controller_ids_.push_back(create_controller_info(index).id());
  }
  std::ranges::sort(controller_ids_, std::greater(), [&](const NodeId& id) {
    return control::get_owner_weight(id, info.cabinet());
  });
}

void StandIn::handle_start() {
  process_token_ = get_environment().get_random().draw_bits();
  report_periodically();
}

bool StandIn::is_up(const NodeId& node_id) const { return !fleet_.is_lost(node_id); }

bool StandIn::is_live(const pb::ChannelConfig& config) const {
  return config.initialized() &&
         get_environment().get_time() >= fleet_.get_start_time(parse_channel_index(config.name()));
}

void StandIn::report_periodically() {
  copy_segments(kReportInterval);
  send_report(*std::ranges::find_if(controller_ids_, std::bind_front(&StandIn::is_up, this)),
              /*needs_changes=*/get_info().slot() == 0);
  get_environment().schedule(kReportInterval, bind_to_run([this] { report_periodically(); }));
}

void StandIn::copy_segments(Duration duration) {
  std::vector<double*> transfers;
  transfers.reserve(missing_bytes_.size());
  for (auto& [channel_id, byte_count] : missing_bytes_) transfers.push_back(&byte_count);
  std::ranges::sort(transfers, {}, [](const double* byte_count) { return *byte_count; });
  double budget = to_seconds(duration) *
                  static_cast<double>(get_context().scenario.node_settings.repair_bytes_per_second);
  for (std::size_t index = 0; index < transfers.size(); ++index) {
    const double share =
        std::min(*transfers[index], budget / static_cast<double>(transfers.size() - index));
    *transfers[index] -= share;
    budget -= share;
  }
}

void StandIn::add_replica(const pb::ChannelConfig& config, pb::NodeReport& report) {
  const pb::Membership& membership = config.membership();
  if (!is_member(membership, get_id())) {
    missing_bytes_.erase(config.id());
    return;
  }
  const std::uint64_t byte_count = is_live(config) ? compute_retained_bytes(config) : 0;
  if (!contains_node(membership.replicas(), get_id())) {
    missing_bytes_.try_emplace(config.id(), byte_count);
  }
  const auto missing = missing_bytes_.find(config.id());
  pb::ReplicaReport& replica = *report.add_replicas();
  replica.set_channel_id(config.id());
  replica.set_reconciled_membership_number(membership.number());
  replica.set_active(true);
  replica.set_intact(true);
  replica.set_backfilled(missing == missing_bytes_.end() || missing->second == 0);
  replica.set_on_air(is_live(config));
  replica.set_stored_bytes(byte_count);
  replica.set_demand_bytes(byte_count);
}

void StandIn::add_primaries(const pb::ChannelConfig& config, pb::NodeReport& report) {
  const auto is_running = std::bind_front(&StandIn::is_up, this);
  for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
    const pb::RenditionConfig& rendition = get_rendition(config, number);
    const auto first = std::ranges::find_if(rendition.candidates(), is_running);
    const bool is_holder = rendition.has_handover() && is_up(rendition.handover().successor())
                               ? rendition.handover().successor() == get_id()
                               : first != rendition.candidates().end() && *first == get_id();
    if (!is_holder || !is_live(config) || !has_quorum(config.membership(), is_running)) {
      epochs_.erase({config.id(), number});
      continue;
    }
    const Duration time = get_environment().get_time().time_since_epoch();
    pb::PrimaryReport& primary = *report.add_primaries();
    primary.set_channel_id(config.id());
    primary.set_log_number(number);
    primary.set_epoch(epochs_.try_emplace({config.id(), number}, time / 1ms).first->second);
    primary.set_on_air(true);
    primary.set_next_sequence(time / 2s);
    primary.set_idle(is_idle(config, number));
    if (!primary.idle()) {
      primary.set_cores(compute_encoder_cores(rendition));
    }
  }
}

void StandIn::send_report(const NodeId& destination, bool needs_changes) {
  pb::ControlMessage message;
  pb::ReportRequest& request = *message.mutable_report_request();
  *request.mutable_node() = get_info();
  request.set_revision(needs_changes ? directory_->revision
                                     : std::numeric_limits<control::Revision>::max());
  pb::NodeReport& report = *request.mutable_report();
  report.set_process_token(process_token_);
  report.mutable_disk_offer()->set_spare_bytes(kDiskBytes);
  report.mutable_disk_offer()->set_unreserved_bytes(kDiskBytes);
  for (const ChannelId channel_id : directory_->channel_ids.at(get_id())) {
    const pb::ChannelConfig& config = directory_->channels.at(channel_id);
    add_replica(config, report);
    add_primaries(config, report);
  }
  send_control(destination, std::move(message));
}

void StandIn::send_control(const NodeId& destination, pb::ControlMessage message) {
  SendMessage effect{.destination = destination};
  *effect.message.mutable_control() = std::move(message);
  execute(effect);
}

void StandIn::handle_peer_message(PeerMessage message, Thread /*thread*/) {
  const pb::ControlMessage& control = message.message.control();
  pb::ControlMessage reply;
  for (const pb::ChannelConfig& config : control.push().channels()) {
    directory_->update_channel(config);
    if (!config.initialized() && is_member(config.membership(), get_id())) {
      reply.set_activated_channel_id(config.id());
    }
  }
  if (control.has_sync_request()) {
    reply.mutable_sync_response()->set_token(control.sync_request().token());
  }
  if (reply.body_case() != pb::ControlMessage::BODY_NOT_SET) {
    send_control(message.source, std::move(reply));
  }
  if (control.has_replica_query()) send_report(message.source, /*needs_changes=*/false);
  const pb::ReportResponse& response = control.report_response();
  for (const pb::ChannelConfig& config : response.entries().channels()) {
    directory_->update_channel(config);
  }
  if (response.from_revision() <= directory_->revision &&
      response.to_revision() > directory_->revision) {
    directory_->revision = response.to_revision();
    if (response.has_more()) send_report(message.source, /*needs_changes=*/true);
  }
}

}  // namespace vmesh::sim::fleet
