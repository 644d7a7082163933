#include "sim/fleet/fleet.h"

#include <algorithm>
#include <atomic>
#include <barrier>
#include <exception>
#include <thread>

#include "sim/fleet/stand_in.h"

namespace vmesh::sim::fleet {
namespace {

constexpr Duration kCabinetDelay = 100us;

void schedule_start(Shard& shard, Process& process) {
  Environment& environment = shard.get_environment();
  environment.schedule(environment.get_random().draw_duration(0s, 1s), [&] { process.start(); });
}

}  // namespace

Shard::Shard(Fleet& fleet, const Scenario& scenario, std::unique_ptr<Environment> environment)
    : Network(*environment, scenario),
      fleet_(fleet),
      index_(fleet.shards_.size()),
      environment_(std::move(environment)),
      context_{*environment_, scenario, *this} {}

void Shard::send_packet(Address source, Address destination, Task deliver) {
  if (source == kClientAddress || destination == kClientAddress) {
    return Network::send_packet(source, destination, std::move(deliver));
  }
  // The store answers through the network of the controller, but runs in its own shard.
  fleet_.get_shard(source).post_task(fleet_.get_shard(destination), std::move(deliver));
}

void Shard::post_task(const Shard& destination, Task task) {
  if (&destination == this) return environment_->schedule(kCabinetDelay, std::move(task));
  if (is_lost_ || destination.is_lost_) return;
  outboxes_.at(fleet_.window_index_ % 2)[destination.index_].emplace_back(
      environment_->get_time() + kUplinkDelay, std::move(task));
}

Fleet::Fleet(const Scenario& scenario, std::uint64_t uplink_bps, std::uint64_t seed,
             unsigned thread_count, bool uses_stand_ins)
    : cabinet_count_(scenario.topology.cabinet_count),
      thread_count_(thread_count),
      start_times_(scenario.topology.channel_count, MonotonicTime::max()) {
  Random random(seed);
  Settings settings = scenario.node_settings;
  for (std::size_t index = 0; index < cabinet_count_; ++index) {
    settings.controllers.push_back(create_controller_info(index));
  }
  for (std::size_t index = 0; index < cabinet_count_; ++index) {
    Shard& shard = add_shard(scenario, random.draw_bits());
    const auto directory = std::make_shared<CabinetDirectory>();
    for (std::uint32_t slot = 0; slot < scenario.topology.nodes_per_cabinet; ++slot) {
      settings.self = create_node_info(index, slot);
      settings.self.set_uplink_bps(uplink_bps);
      if (scenario.region_count > 1) {
        settings.self.set_region(fmt::format("r{}", index % scenario.region_count));
      }
      if (scenario.zone_count != 0) {
        settings.self.set_zone(fmt::format("z{}", index % scenario.zone_count));
      }
      if (uses_stand_ins) {
        add_process(shard,
                    std::make_unique<StandIn>(shard.context_, settings.self, *this, directory));
        continue;
      }
      auto node = std::make_unique<NodeHost>(shard.context_, settings, shard);
      shard.nodes_.push_back(nodes_by_host_[settings.self.host()] = node.get());
      add_process(shard, std::move(node));
    }
  }
  for (const pb::NodeInfo& info : settings.controllers) {
    Shard& shard = add_shard(scenario, random.draw_bits());
    auto controller = std::make_unique<ControllerHost>(
        shard.context_, control::ControllerSettings{.self = info}, store_);
    controllers_.push_back(controller.get());
    add_process(shard, std::move(controller));
  }
  const auto& processes = add_shard(scenario, random.draw_bits()).context_.processes;
  for (const auto& shard : shards_) {
    shard->context_.processes = processes;
    for (auto& outboxes : shard->outboxes_) outboxes.resize(shards_.size());
  }
}

Shard& Fleet::add_shard(const Scenario& scenario, std::uint64_t seed) {
  auto shard = std::make_unique<Shard>(*this, scenario,
                                       std::make_unique<Environment>(seed, TraceLevel::kOff));
  // A new process takes the number of known processes as its address.
  if (!shards_.empty()) shard->context_.processes = shards_.back()->context_.processes;
  return *shards_.emplace_back(std::move(shard));
}

void Fleet::add_process(Shard& shard, std::unique_ptr<Process> process) {
  schedule_start(shard, *process);
  shards_by_id_[process->get_id()] = &shard;
  processes_.push_back(std::move(process));
  process_shards_.push_back(&shard);
}

Shard& Fleet::get_shard(Address address) const {
  return address == kStoreAddress ? *shards_.back() : *process_shards_[address];
}

void Fleet::lose_cabinet(std::size_t cabinet_index) {
  ++lost_count_;
  set_cabinet_lost(cabinet_index, true);
}

void Fleet::restore_cabinet(std::size_t cabinet_index) {
  --lost_count_;
  set_cabinet_lost(cabinet_index, false);
}

void Fleet::set_cabinet_lost(std::size_t cabinet_index, bool is_lost) {
  for (const auto& process : processes_) {
    Shard& shard = get_shard(process->get_address());
    if (shard.index_ % cabinet_count_ != cabinet_index) continue;
    shard.is_lost_ = is_lost;
    is_lost ? process->stop() : schedule_start(shard, *process);
  }
}

void Fleet::run_for(Duration duration) {
  const MonotonicTime end_time = get_time() + duration;
  std::vector<std::exception_ptr> errors(shards_.size());
  std::atomic<std::size_t> started_count = 0;
  bool is_finished = false;
  std::barrier barrier(thread_count_, [&]() noexcept {
    ++window_index_;
    started_count = 0;
    is_finished = get_time() >= end_time ||
                  std::ranges::any_of(errors, [](const auto& error) { return error != nullptr; });
  });
  const auto run_thread = [&] {
    while (!is_finished) {
      for (std::size_t count = started_count++; count < shards_.size(); count = started_count++) {
        const std::size_t index = shards_.size() - 1 - count;  // Controllers can take longest.
        try {
          run_window(*shards_[index]);
        } catch (const std::exception&) {
          errors[index] = std::current_exception();
        }
      }
      barrier.arrive_and_wait();
    }
  };
  std::vector<std::thread> threads;
  threads.reserve(thread_count_);
  for (unsigned index = 0; index < thread_count_; ++index) threads.emplace_back(run_thread);
  for (std::thread& thread : threads) thread.join();
  for (const std::exception_ptr& error : errors) {
    if (error) std::rethrow_exception(error);
  }
}

void Fleet::run_window(Shard& shard) {
  Environment& environment = shard.get_environment();
  for (const auto& source : shards_) {
    Shard::Outbox& outbox = source->outboxes_.at((window_index_ + 1) % 2)[shard.index_];
    for (auto& [due_time, task] : outbox) {
      if (!shard.is_lost_) environment.schedule(due_time - environment.get_time(), std::move(task));
    }
    outbox.clear();
  }
  environment.run_for(kUplinkDelay);
}

}  // namespace vmesh::sim::fleet
