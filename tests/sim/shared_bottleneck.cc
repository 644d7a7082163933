#include "sim/shared_bottleneck.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "net/message_kind.h"

namespace vmesh::sim {
namespace {

constexpr std::size_t kPlayersPerNode = 25;  // At capacity.
constexpr std::size_t kOverloadFactor = 3;
constexpr double kUtilization = 0.8;  // Of each host, by those players.
constexpr Duration kRampDuration = 6s;
constexpr Duration kSampleInterval = 10s;
constexpr int kOverloadSampleCount = 7;
constexpr int kLossSampleIndex = 3;
constexpr Duration kCabinetLossDuration = 12s;
constexpr Duration kRecoveryTimeout = 15s;
constexpr double kUnlimitedRate = 1e8;
constexpr double kMinAudienceRatio = 0.9;
constexpr double kMinPlayingRatio = 0.99;

link::LinkStatistics sum_link_statistics(const Cluster& cluster, Thread thread) {
  link::LinkStatistics sum;
  for (const auto& [id, process] : cluster.get_context().processes) {
    sum += process->get_link_statistics(thread);
  }
  return sum;
}

}  // namespace

Scenario draw_shared_bottleneck_scenario(Random& random, Topology topology) {
  Scenario scenario;
  scenario.profile = Profile::kSharedBottleneck;
  scenario.topology = {topology.cabinet_count == 0 ? 6 : topology.cabinet_count,
                       topology.nodes_per_cabinet == 0 ? 2 : topology.nodes_per_cabinet,
                       topology.channel_count == 0 ? 6 : topology.channel_count};
  scenario.renditions = {{"source"}, {"high", 3000, 8000}, {"low", 1000, 2500}};
  scenario.fps = random.draw_element({10, 30});
  scenario.network_delay = 12ms;
  scenario.disk_latency = 2ms;
  scenario.reorders_packets = false;
  scenario.uplink_loss = {0.01};
  scenario.max_clock_rate = 1.0002;
  scenario.region_count = random.draw_element<std::size_t>({0, scenario.topology.cabinet_count});
  scenario.segment_packet_count = 32;
  scenario.max_creation_delay = 2s;
  return scenario;
}

void SharedBottleneck::run_overload() {
  for (const Cabinet& cabinet : cluster_.get_cabinets()) {
    Host& host = hosts_.emplace_back(environment_);
    cluster_.get_network().attach_queue(cabinet.controller->get_address(), host.packets);
    for (NodeHost* node : cabinet.nodes) {
      cluster_.get_network().attach_queue(node->get_address(), host.packets);
      node->attach_cpu_pool(host.cpu);
    }
  }
  const std::size_t base_count = kPlayersPerNode * cluster_.get_nodes().size();
  add_players(base_count, kRampDuration);
  environment_.run_for(2 * kRampDuration);
  const Sample capacity = limit_hosts();
  workload_.set_limits({});
  take_sample();
  played_s_ = stalled_s_ = 0;

  add_players((kOverloadFactor - 1) * base_count, kRampDuration);
  Sample worst{.playing_count = players_.max_size()};
  for (int index = 0; index < kOverloadSampleCount; ++index) {
    if (index == kLossSampleIndex) {
      const Target target = faults_.create_cabinet_target(
          *environment_.get_plan_random().draw_element(cluster_.get_nodes()));
      for (const auto& [log_id, holder] : holders_) {
        if (std::ranges::count(target.processes, holder) != 0) lost_logs_.insert(log_id);
      }
      faults_.cut_power(target, kCabinetLossDuration);
    }
    const Sample sample = take_sample();
    // The first sample includes the joins, and the hosts are not full at its start.
    if (index == 0) continue;
    worst = {std::max(worst.packets_per_second, sample.packets_per_second),
             std::min(worst.playing_count, sample.playing_count)};
  }

  for (std::size_t index = base_count; index < players_.size(); ++index) {
    players_[index].stop_playing();
  }
  const MonotonicTime end_time = environment_.get_time();
  const bool has_recovered =
      environment_.run_until([&] { return find_missing_service().empty(); }, kRecoveryTimeout);
  const double packet_ratio = worst.packets_per_second / capacity.packets_per_second;
  environment_.trace(TraceLevel::kEvents, "RESULT",
                     "mean_ratio={:.2f} stalled_pct={:.1f} packet_ratio={:.2f} "
                     "playing_ratio={:.2f} recovery_s={:.1f} moves={}",
                     played_s_ / to_seconds(kOverloadSampleCount * kSampleInterval) /
                         static_cast<double>(base_count),
                     100 * stalled_s_ / (played_s_ + stalled_s_), packet_ratio,
                     static_cast<double>(worst.playing_count) / static_cast<double>(base_count),
                     to_seconds(environment_.get_time() - end_time), move_counts_);
  cluster_.get_context().observe_event = nullptr;

  std::vector<std::string> problems;
  if (!move_counts_.empty()) {
    problems.push_back(fmt::format("leases moved off running nodes: {}", move_counts_));
  }
  if (packet_ratio > 1) {
    problems.push_back(fmt::format("peers sent {:.0f} packets/s, expected at most {:.0f}",
                                   worst.packets_per_second, capacity.packets_per_second));
  }
  if (!has_recovered) {
    problems.push_back(fmt::format("{} s after the overload: {}", to_seconds(kRecoveryTimeout),
                                   find_missing_service()));
  }
  if (static_cast<double>(worst.playing_count) <
      kMinAudienceRatio * static_cast<double>(base_count)) {
    problems.push_back(fmt::format("only {} viewers played, and {} before the overload",
                                   worst.playing_count, base_count));
  }
  admission_audit_.check_order();
  require(problems.empty(), "P15", "{}", fmt::join(problems, "; "));
  for (Player& player : players_) player.stop_playing();
  // The final checks fetch every retained segment at once.
  for (Host& host : hosts_) {
    host.packets.set_limit(kUnlimitedRate, kSampleInterval);
    host.cpu.set_limit(kUnlimitedRate);
  }
}

// The channels' popularity is close to Zipf's law with an exponent of 1.
void SharedBottleneck::add_players(std::size_t count, Duration ramp_duration) {
  Random& random = environment_.get_random();
  const auto& channels = workload_.get_channels();
  for (; count > 0; --count) {
    const double rank = std::pow(channels.size() + 1, random.draw_real(0, 1));
    environment_.schedule(random.draw_duration(0s, ramp_duration),
                          [this, name = channels.at(static_cast<std::size_t>(rank) - 1).name] {
                            players_.emplace_back(cluster_, name);
                          });
  }
}

SharedBottleneck::Sample SharedBottleneck::limit_hosts() {
  Random& random = environment_.get_plan_random();
  const std::size_t resource_index = random.draw_index(3);
  const bool limits_packets = resource_index != 1;
  const bool limits_cpu = resource_index != 0;
  const Duration max_delay = random.draw_element({500ms, 2000ms});
  environment_.trace(TraceLevel::kEvents, "FAULT", "limits: packets={}, cpu={}, max_delay={} s",
                     limits_packets, limits_cpu, to_seconds(max_delay));
  std::vector<std::pair<std::uint64_t, std::uint64_t>> initial_counts;
  initial_counts.reserve(hosts_.size());
  for (const Host& host : hosts_) {
    initial_counts.emplace_back(host.packets.get_packet_count(), host.cpu.get_operation_count());
  }
  const Sample sample = take_sample();
  const auto to_limit = [](std::uint64_t count) {
    return static_cast<double>(count) / to_seconds(kSampleInterval) / kUtilization;
  };
  for (std::size_t index = 0; index < hosts_.size(); ++index) {
    auto& [packets, cpu] = hosts_[index];
    const auto [packet_count, operation_count] = initial_counts[index];
    if (limits_packets) {
      packets.set_limit(to_limit(packets.get_packet_count() - packet_count), max_delay);
    }
    if (limits_cpu) cpu.set_limit(to_limit(cpu.get_operation_count() - operation_count));
  }
  return sample;
}

SharedBottleneck::Sample SharedBottleneck::take_sample() {
  std::map<std::string, std::size_t> message_counts;
  cluster_.get_context().observe_message = [&](const Process& source, const Process& destination,
                                               const pb::Message& message, std::size_t) {
    ++message_counts[net::format_message_kind(net::get_message_kind(message))];
    if (!message.delivery().has_admit_request() && !message.delivery().has_admit_reply()) return;
    admission_audit_.record_message(source.get_id(), destination.get_id(), message.delivery(),
                                    ranks_.at(message.channel_id()), environment_.get_time());
  };
  const std::array initial_statistics = {sum_link_statistics(cluster_, Thread::kMain),
                                         sum_link_statistics(cluster_, Thread::kDelivery)};
  for (Duration elapsed{}; elapsed < kSampleInterval; elapsed += 1s) {
    environment_.run_for(1s);
    const auto stalled_count = std::ranges::count_if(players_, &Player::is_stalled);
    played_s_ += static_cast<double>(count_playing());
    stalled_s_ += static_cast<double>(stalled_count);
    environment_.trace(TraceLevel::kEvents, "AUDIENCE", "playing={} stalled={}", count_playing(),
                       stalled_count);
  }
  cluster_.get_context().observe_message = nullptr;
  Sample sample{.playing_count = count_playing()};
  for (const Thread thread : {Thread::kMain, Thread::kDelivery}) {
    const link::LinkStatistics statistics = sum_link_statistics(cluster_, thread);
    std::string text;
    for (std::size_t cause = 0; cause < link::kPacketCauseNames.size(); ++cause) {
      const std::uint64_t count =
          statistics.sent_packet_counts.at(cause) -
          initial_statistics.at(static_cast<std::size_t>(thread)).sent_packet_counts.at(cause);
      const double rate = static_cast<double>(count) / to_seconds(kSampleInterval);
      sample.packets_per_second += rate;
      text += fmt::format(" {}={:.0f}", link::kPacketCauseNames.at(cause), rate);
    }
    environment_.trace(TraceLevel::kEvents, "PACKETS", "{} cores, per second:{}",
                       thread == Thread::kMain ? "log" : "delivery", text);
  }
  std::vector<std::int64_t> delays_ms;
  delays_ms.reserve(hosts_.size());
  for (const Host& host : hosts_) {
    delays_ms.push_back(host.packets.get_delay(environment_.get_time()) / 1ms);
  }
  environment_.trace(TraceLevel::kEvents, "MESSAGES", "{}", message_counts);
  environment_.trace(TraceLevel::kEvents, "SAMPLE",
                     "playing={} packets/s={:.0f} queues_ms={} moves={}", sample.playing_count,
                     sample.packets_per_second, delays_ms, move_counts_);
  return sample;
}

std::size_t SharedBottleneck::count_playing() const {
  return std::ranges::count_if(players_, &Player::is_playing);
}

std::string SharedBottleneck::find_missing_service() const {
  const std::size_t base_count = players_.size() / kOverloadFactor;
  const auto count =
      std::count_if(players_.begin(), players_.begin() + static_cast<std::ptrdiff_t>(base_count),
                    std::mem_fn(&Player::is_playing));
  if (static_cast<double>(count) < kMinPlayingRatio * static_cast<double>(base_count)) {
    return fmt::format("{} of {} viewers play", count, base_count);
  }
  return workload_.find_lagging_client();
}

void SharedBottleneck::observe_leases() {
  cluster_.get_context().observe_event = [this](const Process& process, const Event& event) {
    const std::string prefix = event.log_id.number == kFrameLog ? "ingest " : "";
    if (event.name == "lease_lost" && event.detail == "expired")
      ++move_counts_[prefix + "abandoned"];
    if (event.name != "lease_acquired") return;
    ranks_[event.log_id.channel_id] = select_priority_rank(event.channel, cluster_.get_scenario());
    const Process* previous_holder = std::exchange(holders_[event.log_id], &process);
    if (lost_logs_.erase(event.log_id) != 0 || players_.empty() || previous_holder == &process) {
      return;
    }
    ++move_counts_[prefix + event.detail];
  };
}

}  // namespace vmesh::sim
