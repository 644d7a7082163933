#include "control/test_cluster.h"

#include <fmt/core.h>

#include <utility>

#include "core/channel.h"
#include "core/merge_archive.h"
#include "core/overloaded.h"
#include "net/peer_authorization.h"

namespace vmesh::control {
namespace {

// Stand-ins give their status only for a generation that a new ladder has ended.
void answer_retirement_query(Context& context, const PeerMessage& peer) {
  const pb::ChannelConfig* config = context.get_directory().find_channel(peer.message.channel_id());
  if (!peer.message.log().has_status_request() || config == nullptr ||
      !is_retired_generation(*config)) {
    return;
  }
  pb::Message reply;
  pb::ReplicaStatus& status = *reply.mutable_log()->mutable_status_reply();
  status.set_request_token(peer.message.log().status_request().token());
  status.add_logs();
  context.send(peer.source, std::move(reply));
}

void fill_merge_fields(const pb::ChannelConfig& config, const Context& context,
                       pb::ReplicaReport& report) {
  const pb::Membership& membership = config.membership();
  if (membership.sealed()) {
    report.set_active(false);
    report.set_sealed_membership_number(membership.number());
    for (LogNumber number = 0; number < get_log_count(config); ++number) report.add_sealed_logs();
  } else if (!membership.survivors().empty() &&
             contains_node(membership.replicas(), context.get_node_id()) &&
             !contains_node(membership.survivors(), context.get_node_id())) {
    report.set_active(false);
    report.set_process_token(context.get_process_token());
  }
}

}  // namespace

pb::NodeInfo create_node_info(int cabinet, int number) {
  pb::NodeInfo info;
  info.set_id(fmt::format("c{}-n{}", cabinet, number));
  info.set_cabinet(fmt::format("c{}", cabinet));
  info.set_slot(static_cast<std::uint32_t>(number - 1));
  info.set_cores(4);
  return info;
}

TestCluster::TestCluster(int cabinet_count, int cabinet_size, int controller_count) {
  std::vector<pb::NodeInfo> controllers;
  for (int cabinet = 1; cabinet <= controller_count; ++cabinet) {
    controllers.emplace_back().set_id(fmt::format("c{}-controller", cabinet));
    start_controller(controllers.back().id());
  }
  for (int cabinet = 1; cabinet <= cabinet_count; ++cabinet) {
    for (int number = 1; number <= cabinet_size; ++number) {
      const pb::NodeInfo info = create_node_info(cabinet, number);
      nodes_[info.id()].settings = {.self = info, .controllers = controllers};
      start_node(info.id());
      run_for(150ms);  // Nodes report at different phases.
    }
  }
  run_for(9s);
}

void TestCluster::start_node(const NodeId& node_id) {
  Node& node = nodes_.at(node_id);
  node.agent.reset();
  node.context = std::make_unique<Context>(node.settings, next_seed_++, now_);
  node.agent = std::make_unique<Agent>(*node.context, node.snapshot,
                                       [this, &node] { return create_report(node); });
}

void TestCluster::start_controller(const NodeId& controller_id) {
  ControllerSettings settings = controller_settings_;
  settings.self.set_id(controller_id);
  settings.self.set_cabinet(get_cabinet(controller_id));
  watches_.erase(controller_id);
  std::erase_if(inputs_, [&](const auto& input) {
    return input.first == controller_id && std::holds_alternative<StoreWatchResult>(input.second);
  });
  controllers_[controller_id] = std::make_unique<ControllerCore>(settings, next_seed_++, now_);
}

void TestCluster::restart_controllers() {
  for (const auto& [id, controller] : controllers_) start_controller(id);
}

void TestCluster::start_second_store(StoreId id, std::set<NodeId> controller_ids) {
  end_watches();
  second_store_ = MemoryStore(id);
  second_store_user_ids_ = std::move(controller_ids);
}

void TestCluster::set_store(MemoryStore store) {
  end_watches();
  store_ = std::move(store);
}

void TestCluster::set_store_available(bool available) {
  if (!available) end_watches();
  is_store_available_ = available;
}

MemoryStore& TestCluster::select_store(const NodeId& controller_id) {
  return second_store_user_ids_.contains(controller_id) ? second_store_ : store_;
}

void TestCluster::advance_watch(const NodeId& controller_id) {
  StoreWatchResult result = select_store(controller_id).advance_watch(watches_.at(controller_id));
  inputs_.emplace_back(controller_id, std::move(result));
}

void TestCluster::end_watches() {
  for (const auto& [controller_id, watch] : std::exchange(watches_, {})) {
    inputs_.emplace_back(controller_id, StoreWatchResult{watch.request_id, "connection reset"});
  }
}

void TestCluster::set_isolated(const NodeId& id, bool isolated) {
  isolated_ids_.erase(id);
  if (isolated) isolated_ids_.insert(id);
}

void TestCluster::set_cabinet_isolated(const std::string& cabinet, bool isolated) {
  set_isolated(cabinet + "-controller", isolated);
  for (const auto& [node_id, node] : nodes_) {
    if (get_cabinet(node_id) == cabinet) set_isolated(node_id, isolated);
  }
}

void TestCluster::set_paused(const NodeId& id, bool paused) {
  paused_ids_.erase(id);
  if (paused) paused_ids_.insert(id);
}

void TestCluster::run_for(Duration duration) {
  for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) run_step();
}

bool TestCluster::wait_until(const std::function<bool()>& condition, Duration timeout) {
  for (const MonotonicTime deadline = now_ + timeout; !condition(); run_step()) {
    if (now_ >= deadline) return false;
  }
  return true;
}

void TestCluster::run_step() {
  now_ += kControllerTickInterval;
  for (const auto& [id, controller] : controllers_)
    inputs_.emplace_back(id, ControllerTick{get_unix_time_ms()});
  for (auto& [id, node] : nodes_) {
    if (paused_ids_.contains(id)) continue;
    node.context->set_time(now_);
    node.agent->handle_tick();
    execute_node_effects(node);
  }
  while (!inputs_.empty()) {
    auto [destination, input] = std::move(inputs_.front());
    inputs_.pop_front();
    deliver_input(destination, std::move(input));
  }
}

void TestCluster::deliver_input(const NodeId& destination, ControllerInput input) {
  if (paused_ids_.contains(destination)) return;
  if (const auto node = nodes_.find(destination); node != nodes_.end()) {
    const PeerMessage& peer = std::get<PeerMessage>(input);
    node->second.agent->handle_message(peer.source, peer.message);
    answer_retirement_query(*node->second.context, peer);
    return execute_node_effects(node->second);
  }
  if (!controllers_.contains(destination)) return;  // A node that only a backup lists.
  for (ControllerEffect& effect : controllers_.at(destination)->handle(std::move(input), now_)) {
    execute_effect(destination, std::move(effect));
  }
}

void TestCluster::execute_effect(const NodeId& source, ControllerEffect effect) {
  MemoryStore& store = select_store(source);
  std::visit(
      Overloaded{
          [&](SendMessage& send) { send_message(source, std::move(send)); },
          [&](UpdatePeer&) {},
          [&](events::WebhookRequest&) {},
          [&](StoreRead& read) {
            inputs_.emplace_back(source, is_store_available_
                                             ? store.execute(read)
                                             : StoreReadResult{read.request_id, "unavailable"});
          },
          [&](StoreWatch& watch) {
            watches_[source] = watch;
            is_store_available_ ? advance_watch(source) : end_watches();
          },
          [&](StoreWrite& write) {
            StoreWriteResult result{write.request_id};
            if (is_store_available_ && !read_only_ids_.contains(source))
              result = store.execute(write);
            if (are_write_results_lost_) result.revision = 0;
            inputs_.emplace_back(source, result);
            for (const auto& [controller_id, watch] : watches_) advance_watch(controller_id);
          },
          [&](AdminResponse& response) {
            replies_[response.request_id] = {response.status, nlohmann::json::parse(response.json)};
          },
          [&](Event& event) {
            ++event_counts_[std::string(event.name)];
            event_sources_[std::string(event.name)] = source;
          },
      },
      effect);
}

void TestCluster::execute_node_effects(Node& node) {
  const NodeId& node_id = node.settings.self.id();
  Directory& directory = node.context->get_directory();
  for (const ChannelId channel_id : directory.take_changed_channels()) {
    const pb::ChannelConfig* config = directory.find_channel(channel_id);
    if (config == nullptr || !is_member(config->membership(), node_id)) continue;
    if (node.activates && !node.lost_channels.contains(channel_id)) {
      node.agent->handle_replica_active(channel_id);
    } else {
      node.agent->request_report();
    }
  }
  std::optional<DirectorySaved> saved;
  for (Effect& effect : node.context->take_effects()) {
    if (auto* send = std::get_if<SendMessage>(&effect)) send_message(node_id, std::move(*send));
    if (auto* save = std::get_if<SaveDirectory>(&effect); save != nullptr && node.syncs_directory) {
      save->append_channels();
      save->append_channels();
      node.snapshot = save->is_increment ? node.snapshot + save->snapshot : save->snapshot;
      node.saved_byte_count += save->snapshot.size();
      ++node.save_count;
      saved = DirectorySaved{save->save_number};
    }
  }
  if (!saved) return;
  node.agent->handle_directory_saved(*saved);
  execute_node_effects(node);
}

void TestCluster::send_message(const NodeId& source, SendMessage send) {
  if (isolated_ids_.contains(source) || isolated_ids_.contains(send.destination)) return;
  if (nodes_.contains(source) && !net::is_authorized(security::Role::kNode, send.message)) return;
  if (cut_links_.contains({get_cabinet(source), get_cabinet(send.destination)})) return;
  if (send.message.control().has_upload_request() && !nodes_.at(source).uploads) return;
  if (send.message.control().has_upload_request()) ++nodes_.at(source).upload_count;
  if (muted_ids_.contains(source) && send.message.control().has_fleet_summary()) return;
  if (send.message.control().has_fleet_summary() &&
      std::bernoulli_distribution(summary_losses_[source])(random_)) {
    return;
  }
  if (nodes_.contains(source)) nodes_.at(source).contacted_ids.insert(send.destination);
  if (send.message.control().has_report_request()) ++report_counts_[send.destination];
  inputs_.emplace_back(send.destination, PeerMessage{source, std::move(send.message)});
}

pb::NodeReport TestCluster::create_report(const Node& node) {
  const NodeId& node_id = node.settings.self.id();
  pb::NodeReport report;
  report.set_process_token(node.context->get_process_token());
  report.set_disk_unavailable(node.disk_unavailable);
  report.mutable_disk_offer()->set_spare_bytes(node.disk_offer_bytes);
  report.mutable_disk_offer()->set_unreserved_bytes(node.disk_offer_bytes);
  for (const auto& [name, entry] : node.context->get_directory().get_channels()) {
    const pb::ChannelConfig& config = entry.get_message();
    if (is_member(config.membership(), node_id)) {
      pb::ReplicaReport* replica = report.add_replicas();
      replica->set_channel_id(config.id());
      replica->set_intact(!node.lost_channels.contains(config.id()));
      replica->set_active(node.activates && replica->intact());
      if (node.supports_merges) fill_merge_fields(config, *node.context, *replica);
      replica->set_reconciling(!replica->active());
      replica->set_reconciled_membership_number(config.membership().number());
      replica->set_backfilled(node.backfills);
      replica->mutable_copied_archive_holders()->Add(node.copied_archive_holders.begin(),
                                                     node.copied_archive_holders.end());
      replica->set_stored_bytes(node.replica_bytes);
      replica->set_demand_bytes(node.replica_bytes);
      replica->set_on_air(node.is_on_air);
      replica->set_retired(is_retired_generation(config));
      if (replica->retired() && replica->active()) replica->set_end_count(config.end_count());
      replica->set_lacks_space(node.lacks_space);
    }
    if (!config.initialized() || !node.holds_leases) continue;
    if (node.on_air_names && !node.on_air_names->contains(name)) continue;
    for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
      Lease& lease = leases_[{config.id(), number}];
      const auto& candidates = get_rendition(config, number).candidates();
      const auto is_reachable = [&](const NodeId& id) { return !isolated_ids_.contains(id); };
      const auto successor = std::ranges::find_if(candidates, is_reachable);
      if ((lease.holder.empty() || !is_reachable(lease.holder)) && successor != candidates.end()) {
        lease = {*successor, lease.epoch + 1};
      }
      const pb::Handover& handover = get_rendition(config, number).handover();
      if (handover.epoch() == lease.epoch) lease = {handover.successor(), lease.epoch + 1};
      if (lease.holder != node_id) continue;
      pb::PrimaryReport* primary = report.add_primaries();
      primary->set_channel_id(config.id());
      primary->set_log_number(number);
      primary->set_on_air(node.is_on_air);
      primary->set_epoch(lease.epoch);
    }
  }
  return report;
}

std::int64_t TestCluster::get_unix_time_ms() const {
  return 1'800'000'000'000 + (now_.time_since_epoch() + clock_offset_) / 1ms;
}

RequestId TestCluster::start_request(const NodeId& controller_id, ControlRequest request) {
  const RequestId request_id = replies_.size() + 1;
  replies_[request_id] = {};
  request.request_id = request_id;
  request.unix_time_ms = get_unix_time_ms();
  if (request.stream_key.empty()) request.stream_key = fmt::format("secret-{}", request_id);
  inputs_.emplace_back(controller_id, std::move(request));
  return request_id;
}

RequestId TestCluster::start_creation(const std::string& name, const NodeId& controller_id) {
  return start_request(controller_id, {.kind = ControlRequest::Kind::kCreateChannel,
                                       .body = nlohmann::json{{"channel", name}}.dump()});
}

TestCluster::Reply TestCluster::wait_for_reply(RequestId request_id) {
  std::ignore = wait_until([&] { return replies_[request_id].status != 0; }, 20s);
  return replies_[request_id];
}

pb::ChannelConfig TestCluster::get_stored_config(const std::string& name) const {
  pb::ChannelRecord record;
  const auto entry = store_.get_entries().find("channels/" + name);
  if (entry == store_.get_entries().end()) return {};
  record.ParseFromString(entry->second.value);
  const Version version = record.config().version();
  if (get_version_revision(version) == 0) {
    record.mutable_config()->set_version(version | entry->second.revision);
  }
  return record.config();
}

pb::NodeRecord TestCluster::get_stored_node(const NodeId& node_id) const {
  pb::NodeRecord record;
  record.ParseFromString(store_.get_entries().at("nodes/" + node_id).value);
  return record;
}

std::map<NodeId, int> TestCluster::take_report_counts() {
  return std::exchange(report_counts_, {});
}

}  // namespace vmesh::control
