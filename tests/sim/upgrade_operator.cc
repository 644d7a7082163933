#include "sim/upgrade_operator.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "core/protocol_level.h"

namespace vmesh::sim {
namespace {

constexpr std::uint32_t kEarlierLevel = kCueProtocolLevel - 1;
constexpr Duration kMaxOperationInterval = 2s;
constexpr Duration kMaxDowntime = 1s;
constexpr Duration kRequestInterval = 1s;
constexpr Duration kTimeout = 60s;

bool is_earlier(const Process& process) {
  return process.get_info().max_protocol_level() == kEarlierLevel;
}

std::uint32_t read_saved_level(NodeHost& node) {
  pb::DirectorySnapshot snapshot;
  snapshot.ParseFromString(node.get_disk().get_image().directory);
  return snapshot.protocol_level();
}

bool has_cue_record(NodeHost& node) {
  return std::ranges::any_of(node.get_disk().get_image().wal_entries, [](const std::string& bytes) {
    pb::WalEntry entry;
    return entry.ParseFromString(bytes) && entry.record().state().frames().has_cues();
  });
}

}  // namespace

void UpgradeOperator::install_first_programs() {
  if (!cluster_.get_scenario().mixes_levels) return;
  const auto& processes = cluster_.get_context().processes;
  const NodeId earlier_id = random_.draw_element(processes).first;
  const double earlier_share = random_.draw_element({0.0, 0.5, 1.0});
  for (const auto& [id, process] : processes) {
    if (id != earlier_id && !random_.draw_bool(earlier_share)) continue;
    process->set_max_protocol_level(kEarlierLevel);
    never_upgraded_ids_.insert(id);
  }
  rollback_probability_ = random_.draw_element({0.1, 0.3});
  cluster_.get_context().observe_exit = std::bind_front(&UpgradeOperator::handle_exit, this);
}

void UpgradeOperator::start_operations() {
  if (cluster_.get_scenario().mixes_levels) schedule_operation();
}

void UpgradeOperator::schedule_operation() {
  faults_.schedule_fault(random_.draw_duration(0s, kMaxOperationInterval), [this] {
    run_random_operation();
    schedule_operation();
  });
}

void UpgradeOperator::run_random_operation() {
  check_rollback_is_possible();
  if (random_.draw_bool(0.5)) request_finalization();
  const std::vector<Process*> earlier_processes = list_earlier_processes();
  const bool rolls_back = random_.draw_bool(rollback_probability_);
  if (!rolls_back && earlier_processes.empty()) return;
  Process* process = rolls_back ? random_.draw_element(cluster_.get_context().processes).second
                                : random_.draw_element(earlier_processes);
  Target target{process->get_id(), {}, {process}};
  for (const Cabinet& cabinet : cluster_.get_cabinets()) {
    const bool is_own = cabinet.controller->get_info().cabinet() == process->get_info().cabinet();
    if (is_own && random_.draw_bool(0.7))
      target = faults_.create_cabinet_target(*cabinet.nodes.front());
  }
  if (rolls_back) ++cluster_.get_context().event_counts["program_rolled_back"];
  install_program(target, rolls_back ? kEarlierLevel : kMaxProtocolLevel);
}

void UpgradeOperator::install_program(const Target& target, std::uint32_t level) {
  environment_.trace(TraceLevel::kEvents, "OPERATOR", "max_protocol_level={} for {}", level,
                     target.name);
  faults_.crash(target, random_.draw_duration(0s, kMaxDowntime));
  for (Process* process : target.processes) {
    process->set_max_protocol_level(level);
    if (level != kEarlierLevel) never_upgraded_ids_.erase(process->get_id());
  }
}

void UpgradeOperator::request_finalization() {
  has_requested_finalization_ = true;
  random_.draw_element(cluster_.get_cabinets())
      .controller->send_request({.kind = control::ControlRequest::Kind::kFinalizeUpgrade},
                                [this](const AdminResponse& response) {
                                  environment_.trace(TraceLevel::kEvents, "OPERATOR",
                                                     "finalize-upgrade: {}", response.json);
                                  if (response.status == 409)
                                    ++cluster_.get_context().event_counts["finalization_refused"];
                                  is_finalization_confirmed_ |=
                                      response.status == 200 &&
                                      nlohmann::json::parse(response.json).at("protocol_level") ==
                                          kMaxProtocolLevel;
                                });
}

void UpgradeOperator::handle_exit(Process& process) {
  ++cluster_.get_context().event_counts["process_refused"];
  require(is_earlier(process) && may_be_finalized(), "P34",
          "{} refused the cluster's level with max_protocol_level={}, and [{}] were never upgraded",
          process.get_id(), process.get_info().max_protocol_level(),
          fmt::join(never_upgraded_ids_, ","));
  install_program({process.get_id(), {}, {&process}}, kMaxProtocolLevel);
  process.start();  // Ends the exit's stop. The installation's stop ends later.
}

bool UpgradeOperator::may_be_finalized() const {
  // A restored store lacks the records of the controllers that have been down since.
  const bool may_lack_controllers = cluster_.get_store().get_restore_time().has_value();
  return has_requested_finalization_ &&
         std::ranges::all_of(never_upgraded_ids_, [&](const NodeId& id) {
           return may_lack_controllers &&
                  dynamic_cast<ControllerHost*>(cluster_.get_context().processes.at(id)) != nullptr;
         });
}

bool UpgradeOperator::is_store_finalized() const {
  return cluster_.get_store().get_content().get_entries().contains(
      std::string(control::kProtocolLevelKey));
}

void UpgradeOperator::check_rollback_is_possible() const {
  if (!cluster_.get_scenario().mixes_levels || may_be_finalized()) return;
  const std::string cause =
      fmt::format("although [{}] were never upgraded", fmt::join(never_upgraded_ids_, ","));
  require(!is_finalization_confirmed_ && !is_store_finalized(), "P34",
          "the cluster has protocol_level={}, {}", kMaxProtocolLevel, cause);
  for (NodeHost* node : cluster_.get_nodes()) {
    require(read_saved_level(*node) <= kEarlierLevel && !has_cue_record(*node), "P34",
            "node={} has data of protocol_level={}, {}", node->get_id(), kMaxProtocolLevel, cause);
  }
}

std::vector<Process*> UpgradeOperator::list_earlier_processes() const {
  std::vector<Process*> processes;
  for (const auto& [id, process] : cluster_.get_context().processes) {
    if (is_earlier(*process)) processes.push_back(process);
  }
  return processes;
}

void UpgradeOperator::wait_until(const char* description, const std::function<bool()>& condition) {
  require(environment_.run_until(condition, kTimeout), "P34", "{} after {} s", description,
          to_seconds(kTimeout));
}

void UpgradeOperator::finish_upgrade() {
  if (!cluster_.get_scenario().mixes_levels) return;
  check_rollback_is_possible();
  for (NodeHost* node : cluster_.get_nodes()) {
    if (is_earlier(*node)) install_program(faults_.create_node_target(*node), kMaxProtocolLevel);
  }
  if (is_finalization_confirmed_) {
    wait_until("the store lacks a confirmed level, or a controller runs below it",
               [&] { return is_store_finalized() && list_earlier_processes().empty(); });
  }
  for (Process* process : list_earlier_processes()) {
    install_program({process->get_id(), {}, {process}}, kMaxProtocolLevel);
  }
  for (const MonotonicTime deadline = environment_.get_time() + kTimeout;
       !is_finalization_confirmed_;) {
    require(environment_.get_time() < deadline, "P34", "no finalization succeeded within {} s",
            to_seconds(kTimeout));
    request_finalization();
    environment_.run_for(kRequestInterval);
  }
  wait_until("a node has not saved the confirmed level", [&] {
    return std::ranges::all_of(cluster_.get_nodes(), [](NodeHost* node) {
      return read_saved_level(*node) == kMaxProtocolLevel;
    });
  });
}

}  // namespace vmesh::sim
