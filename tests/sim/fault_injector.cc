#include "sim/fault_injector.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/channel.h"
#include "core/topology.h"

namespace vmesh::sim {
namespace {

std::set<Address> get_addresses(const Target& target) {
  std::set<Address> addresses;
  for (const Process* process : target.processes) addresses.insert(process->get_address());
  return addresses;
}

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster, Auditor& auditor, Workload& workload)
    : cluster_(cluster),
      environment_(cluster.get_environment()),
      random_(environment_.get_plan_random()),
      auditor_(auditor),
      workload_(workload) {}

const pb::ChannelConfig& FaultInjector::draw_channel() {
  auto& channels = workload_.get_channels();
  return cluster_.get_channels().at(channels[random_.draw_index(channels.size())].name);
}

Target FaultInjector::draw_target() {
  const pb::ChannelConfig& config = draw_channel();
  NodeHost* node = nullptr;
  const std::size_t percentile = random_.draw_index(100);
  if (percentile < 40) {
    node = auditor_.find_holder(
        {config.id(), static_cast<LogNumber>(random_.draw_index(get_log_count(config)))});
  } else if (percentile < 85) {
    node = &cluster_.get_node(random_.draw_element(get_members(config.membership())));
  }
  if (node == nullptr) node = random_.draw_element(cluster_.get_nodes());
  return random_.draw_bool(0.4) ? create_cabinet_target(*node) : create_node_target(*node);
}

Target FaultInjector::create_node_target(NodeHost& node) const {
  return {node.get_id(), {&node}, {&node}};
}

Target FaultInjector::create_cabinet_target(const NodeHost& node) const {
  Target target{get_zone(node.get_info())};
  for (const Cabinet& cabinet : cluster_.get_cabinets()) {
    if (get_zone(cabinet.nodes.front()->get_info()) != target.name) continue;
    target.nodes.insert(target.nodes.end(), cabinet.nodes.begin(), cabinet.nodes.end());
    target.processes.push_back(cabinet.controller);
  }
  target.processes.insert(target.processes.end(), target.nodes.begin(), target.nodes.end());
  return target;
}

void FaultInjector::add_fault(const std::string& description, Duration duration, Task undo) {
  environment_.trace(TraceLevel::kEvents, "FAULT", "{} for {:.3f} s", description,
                     to_seconds(duration));
  active_faults_[++fault_count_] = {description, std::move(undo)};
  environment_.schedule(duration, [this, fault_id = fault_count_] { end_fault(fault_id); });
}

void FaultInjector::end_fault(std::uint64_t fault_id) {
  const auto fault = active_faults_.extract(fault_id);
  if (fault.empty()) return;
  environment_.trace(TraceLevel::kEvents, "HEAL", "{}", fault.mapped().first);
  fault.mapped().second();
}

void FaultInjector::heal_all() {
  ++heal_count_;
  if (std::exchange(reacts_to_events_, false)) cluster_.get_context().observe_event = nullptr;
  while (!active_faults_.empty()) end_fault(active_faults_.begin()->first);
}

void FaultInjector::schedule_fault(Duration delay, Task inject) {
  environment_.schedule(delay, [this, heal_count = heal_count_, inject = std::move(inject)] {
    if (heal_count == heal_count_) inject();
  });
}

void FaultInjector::add_partition(const std::string& description, Partition partition,
                                  Duration duration) {
  Network& network = cluster_.get_network();
  add_fault(description, duration, [&network, id = network.add_partition(std::move(partition))] {
    network.remove_partition(id);
  });
}

void FaultInjector::raise_counter(const std::string& description, int& counter, Duration duration) {
  ++counter;
  add_fault(description, duration, [&counter] { --counter; });
}

void FaultInjector::stop_processes(const std::string& description, const Target& target,
                                   Duration duration) {
  add_fault(description + " of " + target.name, duration, [target] {
    for (Process* process : target.processes) process->start();
  });
  for (Process* process : target.processes) process->stop();
}

void FaultInjector::cut_power(const Target& target, Duration duration) {
  stop_processes("power loss", target, duration);
  for (NodeHost* node : target.nodes) node->get_disk().get_evidence() = {};
}

void FaultInjector::crash(const Target& target, Duration duration) {
  stop_processes("crash", target, duration);
}

void FaultInjector::crash_or_cut_power(const Target& target, Duration duration) {
  environment_.get_random().draw_bool(0.5) ? crash(target, duration) : cut_power(target, duration);
}

void FaultInjector::pause(const Target& target, Duration duration) {
  add_fault("pause of " + target.name, duration, [target] {
    for (Process* process : target.processes) process->resume();
  });
  for (Process* process : target.processes) process->pause();
}

void FaultInjector::pause_thread(NodeHost& node, Thread thread, Duration duration) {
  add_fault(fmt::format("pause of the {} core of {}", thread == Thread::kMain ? "log" : "delivery",
                        node.get_id()),
            duration, [&node, thread] { node.resume(thread); });
  node.pause(thread);
}

void FaultInjector::isolate(const Target& target, Duration duration) {
  add_partition("isolation of " + target.name, {.inside = get_addresses(target)}, duration);
}

void FaultInjector::flap_link(const Target& target, Duration duration, Duration max_outage) {
  for (Duration offset{}; offset < duration;) {
    const Duration outage = random_.draw_duration(max_outage / 5, max_outage);
    schedule_fault(offset, [=, this] { isolate(target, outage); });
    offset += outage + random_.draw_duration(500ms, 3s);
  }
}

void FaultInjector::degrade_link(const Target& target, Duration duration, bool spares_store) {
  const std::size_t direction = random_.draw_index(3);
  Partition partition{.inside = get_addresses(target),
                      .blocks_inbound = direction != 0,
                      .blocks_outbound = direction != 1,
                      .blocks_clients = false,
                      .loss_probability = random_.draw_real(0.05, 0.99)};
  if (random_.draw_bool(0.3)) {
    partition.loss_probability = 0;
    partition.bytes_per_second = random_.draw_real(1000, 30'000);
  }
  if (spares_store) {
    for (const auto& [id, process] : cluster_.get_context().processes) {
      if (!partition.inside.contains(process->get_address()))
        partition.outside.insert(process->get_address());
    }
  }
  const std::string description = fmt::format(
      "degraded link of {} (loss_probability={:.2f}, bytes_per_second={:.0f}, inbound={}, "
      "outbound={})",
      target.name, partition.loss_probability, partition.bytes_per_second, partition.blocks_inbound,
      partition.blocks_outbound);
  add_partition(description, std::move(partition), duration);
}

void FaultInjector::slow_down_host(NodeHost& node, Duration queue_delay, Duration duration) {
  add_partition(fmt::format("queue of {} ms at {}", queue_delay / 1ms, node.get_id()),
                {.inside = {node.get_address()},
                 .blocks_clients = false,
                 .loss_probability = 0,
                 .queue_delay = queue_delay},
                duration);
}

void FaultInjector::stop_controller(Duration duration) {
  ControllerHost* controller = random_.draw_element(cluster_.get_cabinets()).controller;
  cut_power({controller->get_id(), {}, {controller}}, duration);
}

void FaultInjector::disturb_watches() {
  Random& random = environment_.get_random();
  ConfigurationStore& store = cluster_.get_store();
  const std::size_t kind = random.draw_index(3);
  environment_.trace(TraceLevel::kEvents, "FAULT", "the store {}",
                     std::array{"ends its watches", "stalls its watches", "compacts"}.at(kind));
  if (kind == 0) store.end_watches();
  if (kind == 1) store.stall_watches();
  if (kind == 2) store.compact_history();
}

void FaultInjector::schedule_store_restore(Duration delay) {
  Random& random = environment_.get_random();
  ConfigurationStore& store = cluster_.get_store();
  const control::MemoryStore content =
      random.draw_bool(0.7) ? store.get_content() : control::MemoryStore();
  environment_.schedule(delay, [this, &random, &store, content] {
    const Duration duration = random.draw_duration(0s, random.draw_element({500ms, 5000ms}));
    add_partition(fmt::format("store outage and restore of revision={}", content.get_revision()),
                  {{kStoreAddress}}, duration);
    store.set_content(content, environment_.get_time());
    if (random.draw_bool(0.5)) return;
    for (const Cabinet& cabinet : cluster_.get_cabinets()) {
      ControllerHost* controller = cabinet.controller;
      if (controller->is_running()) cut_power({controller->get_id(), {}, {controller}}, duration);
    }
  });
}

void FaultInjector::inject_local_fault(const Target& target, Duration duration) {
  const std::size_t percentile = random_.draw_index(100);
  if (percentile < 25) return crash_or_cut_power(target, duration);
  if (percentile < 35) return pause(target, duration);
  if (percentile < 50) return isolate(target, duration);
  if (percentile < 70) {
    const std::size_t direction = random_.draw_index(3);
    Partition partition{.inside = get_addresses(target),
                        .blocks_inbound = direction != 0,
                        .blocks_outbound = direction != 1,
                        .blocks_clients = direction != 2 && random_.draw_bool(0.5)};
    const std::string description =
        fmt::format("partition of {} (inbound={}, outbound={}, clients={})", target.name,
                    partition.blocks_inbound, partition.blocks_outbound, partition.blocks_clients);
    return add_partition(description, std::move(partition), duration);
  }
  inject_node_fault(*random_.draw_element(target.nodes), duration);
}

void FaultInjector::inject_node_fault(NodeHost& node, Duration duration) {
  const std::string& id = node.get_id();
  DiskFaults& disk = node.get_disk().get_faults();
  EncoderFaults& encoder = node.get_encoder_faults();
  const std::size_t percentile = random_.draw_index(100);
  if (percentile < 15) return raise_counter("slow disk of " + id, disk.slow_count, duration);
  if (percentile < 27) return raise_counter("full disk of " + id, disk.full_count, duration);
  if (percentile < 35) {
    return raise_counter("sync error of " + id, disk.failing_sync_count, duration);
  }
  if (percentile < 38) {
    raise_counter("sync error at the startup of " + id, disk.failing_sync_count, duration);
    return cut_power(create_node_target(node), duration / 2);
  }
  if (percentile < 42) {
    return raise_counter("read errors of " + id, disk.failing_read_count, duration);
  }
  if (percentile < 57) return raise_counter("hung encoders of " + id, encoder.hung_count, duration);
  if (percentile < 62) {
    return raise_counter("encoder errors of " + id, encoder.failing_count, duration);
  }
  if (percentile < 72) return corrupt_segment(node);
  lose_synced_data(node, random_.draw_duration(0s, duration));
}

void FaultInjector::inject_network_fault(const Target& target, Duration duration) {
  const std::size_t percentile = random_.draw_index(100);
  if (percentile < 15) return flap_link(target, duration, 1500ms);
  if (percentile < 50) {
    const Target other = draw_target();
    const bool is_symmetric = random_.draw_bool(0.5);
    return add_partition(
        fmt::format("link {} {} {}", target.name, is_symmetric ? "<->" : "->", other.name),
        {get_addresses(target), get_addresses(other), is_symmetric}, duration);
  }
  if (percentile < 60) return add_partition("store outage", {{kStoreAddress}}, duration);
  const NetworkNoise noise{
      random_.draw_element({0.0, 0.02, 0.2, 0.4}), random_.draw_element({0.0, 0.05, 0.3}),
      random_.draw_element({0.0, 0.05, 0.5}), random_.draw_element({20ms, 300ms, 2000ms, 8000ms})};
  cluster_.get_network().set_noise(noise);
  add_fault(fmt::format("noise (loss={}, duplication={}, delay={}, max_delay={} s)",
                        noise.loss_probability, noise.duplication_probability,
                        noise.delay_probability, to_seconds(noise.max_delay)),
            duration, [this] { cluster_.get_network().set_noise({}); });
}

void FaultInjector::drop_message_kind(Duration duration) {
  const google::protobuf::Descriptor& log_message = *pb::LogMessage::descriptor();
  const int kind = random_.draw_bool(0.25)
                       ? -random_.draw_element<int>(
                             {pb::Message::kConfig, pb::Message::kDelivery, pb::Message::kControl})
                       : log_message.field(random_.draw_index(log_message.field_count()))->number();
  std::multiset<int>& kinds = cluster_.get_context().dropped_message_kinds;
  add_fault(fmt::format("loss of each message of kind={}", kind), duration,
            [&kinds, entry = kinds.insert(kind)] { kinds.erase(entry); });
}

// Commits on two replicas, then leaves one of them as the only link to the next quorum, and
// restarts it. Independent faults rarely line up like this.
void FaultInjector::shift_quorum(Duration duration) {
  const std::vector<NodeId> members = get_members(draw_channel().membership());
  const std::size_t offset = random_.draw_index(members.size());
  const std::size_t step = random_.draw_bool(0.5) ? 1 : members.size() - 1;
  const auto get_member = [&](std::size_t index) {
    return create_node_target(cluster_.get_node(members[(offset + index * step) % members.size()]));
  };
  isolate(get_member(0), duration);
  schedule_fault(duration, [this, leaving = get_member(1), shared = get_member(2)] {
    isolate(leaving, draw_fault_duration());
    const Duration downtime = random_.draw_duration(0s, 200ms);
    const std::size_t percentile = random_.draw_index(100);
    if (percentile < 60) lose_synced_data(*shared.nodes.front(), downtime);
    if (percentile >= 80) crash_or_cut_power(shared, downtime);
  });
}

void FaultInjector::cut_all_power(Duration duration) {
  // After failing writes, only the write-ahead logs hold the newest segments.
  const Duration delay = random_.draw_bool(0.5) ? random_.draw_duration(2s, 8s) : 0s;
  for (NodeHost* node : cluster_.get_nodes()) {
    raise_counter("file write errors of " + node->get_id(),
                  node->get_disk().get_faults().failing_file_count, delay);
  }
  schedule_fault(delay, [this, duration] {
    for (const Cabinet& cabinet : cluster_.get_cabinets()) {
      cut_power(create_cabinet_target(*cabinet.nodes.front()), random_.draw_duration(0s, duration));
    }
  });
}

void FaultInjector::react_to_events(double probability) {
  static const std::set<std::string_view> kTransitions = {
      "lease_acquired",   "replica_active",     "replica_replacement_started",
      "replica_replaced", "replica_backfilled", "disk_recovered",
      "rendition_paused", "rendition_resumed",  "rendition_idle",
      "rendition_started"};
  reacts_to_events_ = true;
  cluster_.get_context().observe_event = [=, this](Process& process, const Event& event) {
    if (!kTransitions.contains(event.name) || !random_.draw_bool(probability)) return;
    const Scenario& scenario = cluster_.get_scenario();
    const Duration round_trip = 3 * scenario.network_delay + scenario.disk_latency;
    auto* node = dynamic_cast<NodeHost*>(&process);
    schedule_fault(random_.draw_duration(0s, 2 * round_trip), [this, node] {
      if (random_.draw_bool(0.2)) return inject_any_fault();
      inject_local_fault(
          node != nullptr && random_.draw_bool(0.5) ? create_node_target(*node) : draw_target(),
          draw_fault_duration());
    });
  };
}

void FaultInjector::inject_publisher_fault(Duration duration) {
  auto& channels = workload_.get_channels();
  ChannelClients& channel = channels[random_.draw_index(channels.size())];
  Broadcaster& broadcaster = channel.broadcaster;
  const std::size_t percentile = random_.draw_index(100);
  if (percentile < 25) return broadcaster.reconnect();
  if (percentile < 50) return broadcaster.reconnect(random_.draw_duration(500ms, 5s));
  if (percentile < 70) {
    channel.competitor.start_session();
    return add_fault("second publisher of " + channel.name, std::min<Duration>(duration, 2s),
                     [&channel] { channel.competitor.vanish(); });
  }
  percentile < 85 ? broadcaster.end_session() : broadcaster.vanish();
  add_fault("end of the session of " + channel.name, duration,
            [&broadcaster] { broadcaster.start_session(); });
}

void FaultInjector::cut_from_controllers(const NodeHost& node, Duration duration) {
  Partition partition{.inside = {node.get_address()}, .blocks_clients = false};
  for (const Cabinet& cabinet : cluster_.get_cabinets()) {
    partition.outside.insert(cabinet.controller->get_address());
  }
  add_partition(node.get_id() + " is cut from the controllers", std::move(partition), duration);
}

void FaultInjector::inject_any_fault() {
  const Target target = draw_target();
  const Duration duration = draw_fault_duration();
  const std::size_t percentile = random_.draw_index(100);
  if (Random& random = environment_.get_random(); random.draw_bool(0.25)) {
    pause_thread(*random.draw_element(cluster_.get_nodes()),
                 random.draw_element({Thread::kMain, Thread::kDelivery}),
                 random.draw_duration(0s, duration));
  }
  if (environment_.get_random().draw_bool(0.3)) disturb_watches();
  if (cluster_.get_scenario().has_signed_channels && environment_.get_random().draw_bool(0.3)) {
    cut_from_controllers(cluster_.select_random_node(), 3 * duration);
  }
  if (percentile < 38) return inject_local_fault(target, duration);
  if (percentile < 48) return shift_quorum(duration);
  if (percentile < 54) return drop_message_kind(duration);
  if (percentile < 72) return inject_network_fault(target, duration);
  if (percentile < 84) return inject_publisher_fault(duration);
  if (percentile < 88) return stop_controller(duration);
  if (percentile < 91) return cut_all_power(duration);
  if (percentile < 94) {
    const Duration long_duration = 3 * duration;
    for (NodeHost* node : random_.draw_bool(0.5) ? cluster_.get_nodes() : target.nodes) {
      raise_counter("slow encoders of " + node->get_id(), node->get_encoder_faults().slow_count,
                    long_duration);
    }
  } else {
    Process* process = random_.draw_element(target.processes);
    const double max_rate = cluster_.get_scenario().max_clock_rate;
    const double rate = random_.draw_bool(0.5) ? max_rate : 1 / max_rate;
    process->set_clock_rate(rate);
    add_fault(fmt::format("clock_rate={:.4f} of {}", rate, process->get_id()), kPermanent,
              [process] { process->set_clock_rate(1); });
  }
}

Duration FaultInjector::draw_fault_duration() {
  return random_.draw_duration(0s, random_.draw_element({100ms, 1000ms, 1500ms, 4000ms, 12000ms}));
}

bool FaultInjector::is_data_loss_repaired() {
  if (damaged_node_ == nullptr) return true;
  return std::ranges::all_of(cluster_.get_channels(), [&](const auto& entry) {
    const pb::Membership& membership = entry.second.membership();
    // Until a new ladder has taken effect, the previous generation's replicas still vote.
    for (const pb::ArchivedGeneration& archive : entry.second.archives()) {
      pb::ChannelConfig previous;
      previous.set_id(archive.id());
      if (is_member(archive.voters(), damaged_node_->get_id()) &&
          !Cluster::is_complete_replica(*damaged_node_, previous)) {
        return false;
      }
    }
    if (is_member(membership, damaged_node_->get_id())) {
      return Cluster::is_complete_replica(*damaged_node_, entry.second);
    }
    return membership.retiring_replicas().empty();
  });
}

void FaultInjector::lose_synced_data(NodeHost& node, Duration downtime) {
  if (!is_data_loss_repaired()) return;
  const std::size_t percentile = random_.draw_index(100);
  if (percentile < 35) return erase_disk(node, downtime);
  DiskImage image = node.get_disk().get_image();
  if (percentile < 50) {
    environment_.trace(TraceLevel::kEvents, "FAULT", "corrupt write-ahead log of {}",
                       node.get_id());
    image.wal_entries.clear();
    return replace_image(node, std::move(image), downtime);
  }
  const Duration age = draw_fault_duration();
  // The node runs on another host for a while, and then returns to its earlier disk and evidence.
  std::optional<DiskEvidence> evidence;
  if (percentile >= 90 && node.is_running()) {
    crash(create_node_target(node), 0s);
    image = node.get_disk().get_image();
    evidence = std::exchange(node.get_disk().get_evidence(), {});
  }
  schedule_fault(age, [=, this, &node] {
    if (!is_data_loss_repaired()) return;
    environment_.trace(TraceLevel::kEvents, "FAULT", "disk of {} rolled back by {:.3f} s",
                       node.get_id(), to_seconds(age));
    replace_image(node, image, downtime);
    if (evidence) node.get_disk().get_evidence() = *evidence;
  });
}

void FaultInjector::erase_disk(NodeHost& node, Duration downtime) {
  environment_.trace(TraceLevel::kEvents, "FAULT", "empty disk of {}", node.get_id());
  replace_image(node, {}, downtime);
}

void FaultInjector::replace_image(NodeHost& node, DiskImage image, Duration downtime) {
  crash_or_cut_power(create_node_target(node), downtime);
  node.get_disk().get_image() = std::move(image);
  auditor_.record_data_loss(node);
  damaged_node_ = &node;
}

void FaultInjector::corrupt_segment(NodeHost& node) {
  auto& segments = node.get_disk().get_image().segments;
  if (segments.empty()) return;
  const SegmentKey key = random_.draw_element(segments).first;
  // The corruption may stay undetected, so the other copies must survive the loss of one disk.
  const auto has_copy = [&](const NodeId& node_id) {
    return cluster_.get_node(node_id).get_disk().has_valid_segment(key);
  };
  const bool has_three_copies =
      std::ranges::any_of(cluster_.get_channels(), [&](const auto& entry) {
        return entry.second.id() == key.log_id.channel_id &&
               std::ranges::all_of(get_members(entry.second.membership()), has_copy);
      });
  if (!has_three_copies || !corrupted_keys_.insert(key).second) return;
  environment_.trace(TraceLevel::kEvents, "FAULT", "corrupt log_number={}, sequence={} of {}",
                     key.log_id.number, key.sequence, node.get_id());
  segments[key] = nullptr;
}

}  // namespace vmesh::sim
