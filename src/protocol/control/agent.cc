#include "control/agent.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "control/upgrade.h"
#include "core/channel.h"
#include "core/write_stamp.h"
#include "runtime/policy_store.h"

namespace vmesh::control {
namespace {

constexpr std::uint32_t kSnapshotFormatVersion = 1;
// Release 0.4.0 would serve a signed or suspended channel to anybody. It refuses to start with
// this.
constexpr std::uint32_t kRestrictedFormatVersion = 2;
constexpr Revision kNoChangesNeeded = std::numeric_limits<Revision>::max();
constexpr Duration kReportInterval = 1s;
constexpr Duration kRegistrationInterval = 200ms;
constexpr Duration kMinResponseTimeout = 500ms;
constexpr Duration kProbeInterval = 5s;
// After this many silent controllers, several are probed at once: a walk through many lost ones
// would outlast node_timeout. Their number doubles, because each costs two handshakes.
constexpr std::size_t kSearchFailoverCount = 2;
constexpr std::size_t kFirstSearchSize = 4;
constexpr std::size_t kSearchRoundCount = 6;
// Controllers that accept connections and do not answer are overloaded, and more connections would
// keep them so. One alone may be paused. See journal/congestion-collapse.md.
constexpr std::size_t kCongestedControllerCount = 2;
constexpr std::size_t kMaxTimeoutExponent = 4;
// While the store is down every controller is degraded, and a walk would connect to them all.
constexpr std::size_t kMaxPromptDegradedCount = 3;
constexpr Duration kDegradedWalkInterval = 10s;
constexpr std::size_t kMaxPendingSyncCount = 4096;
// Bounds the uploads of a node whose change the store does not accept. Grows with each.
constexpr Duration kConflictUploadInterval = 5s;

// True if `directory` has every change in `entries`.
bool has_changes(const Directory& directory, const pb::DirectoryEntries& entries) {
  const auto has_entry = [](const auto& table, const std::string& key, const auto& entry) {
    const auto known = table.find(key);
    return known != table.end() && !has_later_change(entry, known->second.get_message());
  };
  const PolicyStore& store = directory.get_policy_store();
  const auto has_page = [&](const pb::RevocationPage& page) {
    return store.find_page(page.id()) != nullptr;
  };
  return std::ranges::all_of(entries.policy().revocation_pages(), has_page) &&
         std::ranges::all_of(entries.nodes(),
                             [&](const pb::NodeInfo& node) {
                               return has_entry(directory.get_nodes(), node.id(), node);
                             }) &&
         std::ranges::all_of(entries.channels(), [&](const pb::ChannelConfig& config) {
           return has_entry(directory.get_channels(), config.name(), config);
         });
}

}  // namespace

Agent::Agent(Context& context, const std::string& directory_snapshot,
             std::function<pb::NodeReport()> create_report)
    : context_(context),
      create_report_(std::move(create_report)),
      controllers_(context),
      lookup_(context, controllers_),
      uploader_(context, controllers_),
      saver_(context, [this] { return create_snapshot_header(); }) {
  saver_.mark_saved();
  if (!directory_snapshot.empty()) load_snapshot(directory_snapshot);
}

void Agent::resolve_channel(const std::string& name, std::function<void(Resolution)> callback) {
  lookup_.resolve_channel(name, std::move(callback));
}

void Agent::confirm_channel(const std::string& name, std::function<void(Resolution)> callback) {
  lookup_.confirm_channel(name, std::move(callback));
}

bool Agent::has_controller() const {
  return context_.get_time() - response_time_ < 3 * kReportInterval;
}

void Agent::handle_message(const NodeId& source, const pb::Message& message) {
  const pb::ControlMessage& control = message.control();
  if (control.has_report_response()) {
    handle_report_response(source, control.report_response());
  } else if (control.has_lookup_response()) {
    apply_entries(control.lookup_response().entries());
    lookup_.handle_response(control.lookup_response());
  } else if (control.has_push()) {
    apply_entries(control.push());
    for (const pb::ChannelConfig& config : control.push().channels()) {
      if (Creation* creation = find_creation(config.id())) {
        creation->controller_id = source;
        announce_activation(config.id(), *creation);
      }
    }
  } else if (control.has_sync_request()) {
    handle_sync_request(source, control.sync_request());
  } else if (control.has_replica_query()) {
    context_.send(source, create_report_message(kNoChangesNeeded));
  } else if (control.has_upload_response() &&
             uploader_.handle_response(control.upload_response())) {
    era_ = control.upload_response().store_era();
    revision_ = 0;
    request_report();
  }
}

void Agent::handle_sync_request(const NodeId& source, const pb::DirectorySync& request) {
  // The pages of a running upload would lack the entries, and may be for another store.
  if (request.store_era() != era_ || uploader_.is_running() ||
      saver_.get_waiter_count() >= kMaxPendingSyncCount) {
    return;
  }
  apply_entries(request.entries());
  if (!has_changes(context_.get_directory(), request.entries())) return;
  saver_.sync_directory([this, source, token = request.token()] {
    pb::Message message;
    message.mutable_control()->mutable_sync_response()->set_token(token);
    context_.send(source, std::move(message));
  });
}

void Agent::handle_directory_saved(const DirectorySaved& saved) { saver_.handle_saved(saved); }

bool Agent::is_being_created(ChannelId channel_id) const {
  const pb::ChannelConfig* config = context_.get_directory().find_channel(channel_id);
  return config != nullptr && !config->initialized() &&
         is_member(config->membership(), context_.get_node_id());
}

Agent::Creation* Agent::find_creation(ChannelId channel_id) {
  return is_being_created(channel_id) ? &creations_[channel_id] : nullptr;
}

void Agent::handle_replica_active(ChannelId channel_id) {
  Creation* creation = find_creation(channel_id);
  if (creation == nullptr) return request_report();
  creation->is_active = true;
  announce_activation(channel_id, *creation);
}

// Another replica may bring the channel before the controller's push does.
void Agent::announce_activation(ChannelId channel_id, const Creation& creation) {
  if (!creation.is_active || creation.controller_id.empty()) return;
  pb::Message message;
  message.mutable_control()->set_activated_channel_id(channel_id);
  context_.send(creation.controller_id, std::move(message));
  creations_.erase(channel_id);
}

void Agent::handle_handshake(const NodeId& peer) {
  if (unanswered_since_ && controllers_.contains(peer)) slow_controllers_.insert(peer);
}

Duration Agent::get_response_timeout() const {
  // A controller that accepts no connection is lost, and is left promptly.
  const bool is_slow = std::ranges::any_of(
      slow_controllers_, [&](const NodeId& id) { return controllers_.is_selected(id); });
  return std::max<Duration>(
      2 * controllers_.get_link().get_reply_timeout(),
      kMinResponseTimeout *
          (is_slow ? 1 << std::min(slow_controllers_.size(), kMaxTimeoutExponent) : 1));
}

void Agent::handle_tick() {
  const MonotonicTime now = context_.get_time();
  if (unanswered_since_ && now - *unanswered_since_ >= get_response_timeout()) {
    unanswered_since_.reset();
    controllers_.select_next();
    // Once every controller has failed, reports continue at the normal interval.
    if (++failover_count_ < controllers_.get_count()) request_report();
    if (slow_controllers_.size() < kCongestedControllerCount &&
        failover_count_ >= kSearchFailoverCount &&
        failover_count_ < kSearchFailoverCount + kSearchRoundCount) {
      controllers_.send_to_next(create_probe(),
                                kFirstSearchSize << (failover_count_ - kSearchFailoverCount));
    }
  }
  if (now >= next_report_time_) send_report();
  if (failover_count_ == 0 && probe_throttle_.try_acquire(now, kProbeInterval)) {
    controllers_.send_to_preferred(create_probe());
  }
  lookup_.handle_tick();
  saver_.handle_tick();
  std::erase_if(creations_, [&](const auto& entry) { return !is_being_created(entry.first); });
}

void Agent::request_report() { next_report_time_ = kDistantPast; }

bool Agent::is_registered() const {
  return context_.get_directory().find_node(context_.get_node_id()) != nullptr;
}

StoreIds Agent::get_replaced_store_ids() const {
  return store_ids_.empty() ? StoreIds() : StoreIds(store_ids_.begin(), store_ids_.end() - 1);
}

pb::Message Agent::create_probe() const {
  pb::Message probe;
  *probe.mutable_control()->mutable_probe()->mutable_replaced_store_ids() =
      get_replaced_store_ids();
  return probe;
}

pb::Message Agent::create_report_message(Revision revision) const {
  pb::Message message;
  pb::ReportRequest* request = message.mutable_control()->mutable_report_request();
  *request->mutable_node() = context_.get_settings().self;
  *request->mutable_report() = create_report_();
  request->mutable_report()->set_store_era(era_);
  request->mutable_report()->set_highest_version(
      std::max(context_.get_directory().get_highest_version(), create_version(era_, revision_)));
  *request->mutable_report()->mutable_replaced_store_ids() = get_replaced_store_ids();
  request->mutable_report()->set_registered(is_registered());
  request->mutable_report()->set_protocol_level(context_.get_directory().get_protocol_level());
  request->mutable_report()->set_host_delay_ms(context_.get_host_delay() / 1ms);
  request->set_revision(revision);
  if (!is_registered()) {
    for (const pb::NodeInfo& controller : context_.get_settings().controllers) {
      request->add_controller_ids(controller.id());
    }
  }
  return message;
}

void Agent::send_report() {
  // While an earlier report is unanswered its page may still arrive. A second copy would only add
  // to the load of a slow node, so this report claims to need nothing.
  const bool awaits_response = unanswered_since_.has_value() || failover_count_ != 0;
  controllers_.send(create_report_message(awaits_response ? kNoChangesNeeded : revision_));

  const MonotonicTime now = context_.get_time();
  const bool is_registering = !is_registered() && failover_count_ == 0;
  next_report_time_ = now + (is_registering ? kRegistrationInterval : kReportInterval);
  if (!unanswered_since_) unanswered_since_ = now;
}

void Agent::handle_report_response(const NodeId& source, const pb::ReportResponse& response) {
  slow_controllers_.erase(source);
  response_time_ = context_.get_time();
  apply_entries(response.entries());
  const bool advances = response.store_era() == era_ && response.from_revision() <= revision_ &&
                        response.to_revision() > revision_;
  if (advances) revision_ = response.to_revision();
  if (response.store_era() == era_ && response.store_id() != 0 &&
      std::ranges::find(store_ids_, response.store_id()) == store_ids_.end()) {
    store_ids_.push_back(response.store_id());
  }

  if (!response.degraded()) {
    if (failover_count_ >= kSearchFailoverCount) controllers_.select(source);
    controllers_.select_if_preferred(source);
  }
  if (!controllers_.is_selected(source)) return;
  if (needs_upload(response)) uploader_.continue_upload(response.store_era());
  unanswered_since_.reset();
  slow_controllers_.clear();
  if (std::exchange(failover_count_, 0) != 0) request_report();  // For the omitted changes.
  if (!response.degraded()) degraded_count_ = 0;
  if (advances && response.has_more()) {
    send_report();
  } else if (response.degraded()) {
    leave_degraded_controller();
  }
}

bool Agent::needs_upload(const pb::ReportResponse& response) {
  if (response.store_era() != era_ || response.store_id() == 0) return response.store_era() > era_;
  if (uploader_.is_running()) return true;
  const MonotonicTime now = context_.get_time();
  Directory& directory = context_.get_directory();
  // A restored store may have repeated the revisions of its lost changes while this node was
  // absent.
  const bool is_comparable = response.has_checksum() && response.to_revision() == revision_ &&
                             directory.get_highest_version() <= create_version(era_, revision_);
  const bool differs = is_comparable && response.checksum() != directory.get_checksum();
  if (is_comparable && !differs) conflict_upload_count_ = 0;
  if (now < next_conflict_upload_time_ || !(directory.take_conflict() || differs)) return false;
  next_conflict_upload_time_ = now + kConflictUploadInterval * ++conflict_upload_count_;
  return true;
}

void Agent::leave_degraded_controller() {
  const MonotonicTime now = context_.get_time();
  if (degraded_count_ >= kMaxPromptDegradedCount && now - degraded_time_ < kDegradedWalkInterval) {
    return;
  }
  ++degraded_count_;
  degraded_time_ = now;
  controllers_.select_next();
}

void Agent::apply_protocol_level(std::uint32_t level) {
  check_protocol_level(context_.get_settings().self, level);
  context_.get_directory().raise_protocol_level(level);
}

void Agent::apply_entries(const pb::DirectoryEntries& entries) {
  Directory& directory = context_.get_directory();
  apply_protocol_level(entries.protocol_level());
  for (const pb::NodeInfo& node : entries.nodes()) directory.update_node(node);
  for (const pb::ChannelConfig& config : entries.channels()) directory.update_channel(config);
  if (entries.has_policy()) directory.update_policy(entries.policy());
  for (const pb::NodeInfo& node : entries.controllers()) controllers_.update_controller(node);
}

void Agent::load_snapshot(const std::string& directory_snapshot) {
  pb::DirectorySnapshot snapshot;
  if (!snapshot.ParseFromString(directory_snapshot) ||
      snapshot.format_version() < kSnapshotFormatVersion ||
      snapshot.format_version() > kRestrictedFormatVersion || !load_entries(snapshot.entries())) {
    context_.report(
        {.severity = Severity::kWarning,
         .name = "directory_snapshot_discarded",
         .detail = fmt::format("format_version={}, expected a well-formed version up to {}",
                               snapshot.format_version(), kRestrictedFormatVersion)});
    return;
  }
  era_ = snapshot.store_era();
  store_ids_.assign(snapshot.store_ids().begin(), snapshot.store_ids().end());
  revision_ = snapshot.revision();
  apply_protocol_level(snapshot.protocol_level());
  saver_.mark_saved();
}

bool Agent::load_entries(const pb::DirectorySnapshot::Entries& entries) {
  Directory& directory = context_.get_directory();
  pb::NodeInfo node;
  for (const std::string& bytes : entries.nodes()) {
    if (!node.ParseFromString(bytes)) return false;
    directory.update_node(node);
  }
  pb::ChannelConfig config;
  for (const std::string& bytes : entries.channels()) {
    if (!config.ParseFromString(bytes)) return false;
    directory.update_channel(config);
  }
  pb::PolicyEntries policy;
  for (const std::string& bytes : entries.policy()) {
    if (!policy.ParseFromString(bytes)) return false;
    directory.update_policy(policy);
  }
  for (const pb::NodeInfo& info : entries.controllers()) controllers_.update_controller(info);
  return true;
}

pb::DirectorySnapshot Agent::create_snapshot_header() const {
  pb::DirectorySnapshot header;
  header.set_format_version(context_.get_directory().get_policy_store().has_restricted_channel()
                                ? kRestrictedFormatVersion
                                : kSnapshotFormatVersion);
  header.set_store_era(era_);
  header.mutable_store_ids()->Add(store_ids_.begin(), store_ids_.end());
  header.set_revision(revision_);
  header.set_protocol_level(context_.get_directory().get_protocol_level());
  for (const auto& [id, node] : controllers_.get_learned()) {
    *header.mutable_entries()->add_controllers() = node;
  }
  return header;
}

}  // namespace vmesh::control
