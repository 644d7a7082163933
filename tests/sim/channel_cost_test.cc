// Counts what a steady channel costs, and what an outage does to it at each phase of a segment.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <future>
#include <nlohmann/json.hpp>

#include "core/channel.h"
#include "sim/auditor.h"
#include "sim/workload.h"

namespace vmesh::sim {
namespace {

using Rates = std::map<std::string, double>;                       // Per second.
using StageDelays = std::map<std::string, std::vector<Duration>>;  // By event name.

struct Parameters {
  std::uint32_t fps = 30;
  double load = 0.48;  // Cores of the top rendition.
  bool low_latency = false;
  bool is_on_demand = false;
  bool has_reference_network = false;
  bool reorders_packets = true;
  std::uint64_t source_bitrate_bps = 0;  // 0 for frames of a few bytes.
  std::size_t cabinet_count = 12;
  std::size_t nodes_per_cabinet = 2;
  // They are off air. Without them, the primaries always share a node with a replica.
  std::size_t other_channel_count = 0;
};

Scenario create_scenario(const Parameters& parameters) {
  const auto cost_us = static_cast<std::uint32_t>(parameters.load * 1e6 / parameters.fps);
  const bool is_remote = parameters.has_reference_network;
  const std::uint64_t bitrate_bps = std::max<std::uint64_t>(parameters.source_bitrate_bps, 8000);
  return {.topology = {parameters.cabinet_count, parameters.nodes_per_cabinet, 1},
          .renditions = {{"source"},
                         {"high", bitrate_bps / 2, cost_us},
                         {"medium", bitrate_bps / 4, cost_us / 2},
                         {"low", bitrate_bps / 8, cost_us * 5 / 16}},
          .fps = parameters.fps,
          .low_latency = parameters.low_latency,
          .frame_padding_bytes = parameters.source_bitrate_bps / 8 / parameters.fps,
          .network_delay = is_remote ? 13ms : 40us,
          .reorders_packets = parameters.reorders_packets,
          .disk_latency = 1ms,
          .uplink_loss = {is_remote ? 0.01 : 0}};
}

std::string get_body_name(const google::protobuf::Message& message) {
  const auto* field = message.GetReflection()->GetOneofFieldDescriptor(
      message, message.GetDescriptor()->FindOneofByName("body"));
  return field == nullptr ? "empty" : field->name();
}

// One channel on an otherwise idle cluster.
class SteadyChannel {
 public:
  SteadyChannel(std::uint64_t seed, const Parameters& parameters)
      : environment_(seed, TraceLevel::kOff),
        scenario_(create_scenario(parameters)),
        is_on_demand_(parameters.is_on_demand) {
    auditor_.attach(cluster_, history_);
    for (const auto& [id, process] : cluster_.get_context().processes) {
      environment_.schedule(environment_.get_random().draw_duration(0s, 200ms),
                            [&host = *process] { host.start(); });
    }
    environment_.run_for(3s);
    for (std::size_t index = 0; index < parameters.other_channel_count; ++index) {
      create_channel(fmt::format("other{}", index), /*is_on_demand=*/false);
    }
    create_channel("live", parameters.is_on_demand);
    environment_.run_for(1s);
  }

  // Returns the rates of the nodes' messages, packets and wakeups that the broadcast adds.
  Rates measure_cost() {
    environment_.run_for(3s);
    const Rates idle_rates = measure_rates();
    broadcaster_.start_session();
    environment_.run_for(8s);
    Rates rates = measure_rates();
    for (const auto& [name, rate] : idle_rates) rates[name] -= rate;
    return rates;
  }

  // Returns the delays of all renditions' segments in `duration`.
  std::vector<Duration> measure_segment_delays(Duration duration) {
    start_probes();
    std::vector<Duration> delays;
    environment_.run_for(7s);
    for (Duration elapsed{}; elapsed < duration; elapsed += 2s) {
      environment_.run_for(2s);
      for (const Probe& probe : probes_) delays.push_back(probe.get_segment_delay());
    }
    return delays;
  }

  // Returns the times from the append of each segment's last frame to the events of its renditions.
  // A quorum's sync counts, and the first relay that caches the segment.
  StageDelays measure_stage_delays(Duration duration) {
    StageDelays delays;
    std::map<Sequence, MonotonicTime> frame_times;
    std::map<std::tuple<std::string_view, LogNumber, Sequence>, int> event_counts;
    ProcessContext& context = cluster_.get_context();
    context.observe_message = [&](const Process&, const Process&, const pb::Message& message,
                                  std::size_t) {
      for (const pb::Record& record : message.log().append_request().records()) {
        const pb::FrameState& state = record.state().frames();
        if (!record.has_frame() || state.segment_frame_count() != 0) continue;
        frame_times.try_emplace(state.next_sequence() - 1, environment_.get_time());
      }
    };
    context.observe_event = [&](const Process&, const Event& event) {
      if (!event.sequence || !event.name.starts_with("segment_")) return;
      const int count = ++event_counts[{event.name, event.log_id.number, *event.sequence}];
      if (count != (event.name == "segment_synced" ? 2 : 1)) return;
      delays[std::string(event.name)].push_back(environment_.get_time() -
                                                frame_times.at(*event.sequence));
    };
    start_probes();
    environment_.run_for(duration);
    context.observe_message = {};
    context.observe_event = {};
    return delays;
  }

  // Ends the session `phase` after the start of a segment. Returns the time from the append of its
  // last record to that of the last rendition's last chunk.
  Duration measure_end_delay(Duration phase) {
    broadcaster_.start_session();
    environment_.run_for(2s + phase);
    broadcaster_.end_session();
    std::optional<MonotonicTime> end_time;
    MonotonicTime chunk_time;
    ProcessContext& context = cluster_.get_context();
    context.observe_message = [&](const Process&, const Process&, const pb::Message& message,
                                  std::size_t) {
      for (const pb::Record& record : message.log().append_request().records()) {
        if (record.chunk().ends_segment()) chunk_time = environment_.get_time();
        if (!end_time && record.state().has_frames() && !record.state().frames().open()) {
          end_time = environment_.get_time();
        }
      }
    };
    environment_.run_for(500ms);
    context.observe_message = {};
    return chunk_time - end_time.value();
  }

  // Isolates the cabinet of the holder of log `number`, `phase` after the start of a segment.
  // Returns the highest segment delay that follows, and the number of renditions that moved.
  std::pair<Duration, std::size_t> run_outage(LogNumber number, Duration phase, Duration duration) {
    start_probes();
    environment_.run_for(4s + phase);
    const ChannelId channel_id = cluster_.get_channels().at("live").id();
    const Cabinet& cabinet = cluster_.get_cabinets().at(
        cluster_.get_cabinet_index(*auditor_.find_holder({channel_id, number})));
    Partition partition{.inside = {cabinet.controller->get_address()}};
    for (const NodeHost* node : cabinet.nodes) partition.inside.insert(node->get_address());
    const std::uint64_t partition_id = cluster_.get_network().add_partition(partition);
    environment_.schedule(duration, [&] { cluster_.get_network().remove_partition(partition_id); });
    Duration delay{};
    for (Duration elapsed{}; elapsed < 4s; elapsed += 20ms) {
      environment_.run_for(20ms);
      for (const Probe& probe : probes_) delay = std::max(delay, probe.get_segment_delay());
    }
    std::size_t move_count = 0;
    for (LogNumber rendition = kSourceLog; rendition <= scenario_.renditions.size(); ++rendition) {
      move_count += auditor_.get_move_count({channel_id, rendition});
    }
    return {delay, move_count};
  }

 private:
  void create_channel(const std::string& name, bool is_on_demand) {
    nlohmann::json body = nlohmann::json::parse(format_channel_request(name, scenario_));
    if (is_on_demand) body["transcoding"] = "on_demand";
    bool exists = false;
    cluster_.get_cabinets().front().controller->send_request(
        {.kind = control::ControlRequest::Kind::kCreateChannel,
         .body = body.dump(),
         .stream_key = "key"},
        [&](const AdminResponse& response) {
          require(response.status == 200, "startup", "{}", response.json);
          exists = true;
        });
    require(environment_.run_until([&] { return exists; }, 20s), "startup", "no channel");
  }

  void start_probes() {
    broadcaster_.start_session();
    for (const Rendition& rendition : scenario_.renditions) {
      probes_.emplace_back(client_, RenditionKey{"live", rendition.name});
      if (is_on_demand_) break;  // Its ladder stays idle.
    }
  }

  Rates measure_rates() {
    constexpr Duration kDuration = 20s;
    constexpr Duration kWakeupDuration = 100us;  // Events within it share a wakeup.
    const double unit = 1 / to_seconds(kDuration);
    const auto is_node = [](const Process& process) { return process.get_info().http_port() != 0; };
    Rates rates;
    std::map<Address, MonotonicTime> wakeup_times;
    ProcessContext& context = cluster_.get_context();
    context.observe_message = [&](const Process& source, const Process&, const pb::Message& message,
                                  std::size_t) {
      if (!is_node(source)) return;
      rates["messages"] += unit;
      rates["messages." +
            (message.has_log() ? get_body_name(message.log()) : get_body_name(message))] += unit;
    };
    context.observe_activity = [&](const Process& process, std::string_view cause) {
      if (!is_node(process)) return;
      if (cause == "packet") rates["packets"] += unit;
      MonotonicTime& time = wakeup_times[process.get_address()];
      if (environment_.get_time() - time < kWakeupDuration) return;
      time = environment_.get_time();
      rates["wakeups"] += unit;
      rates[fmt::format("wakeups.{}", cause)] += unit;
    };
    const auto add_packet_causes = [&](double weight) {
      for (const auto& [id, process] : context.processes) {
        if (!is_node(*process)) continue;
        const link::PacketCounts counts =
            process->get_link_statistics(Thread::kMain).sent_packet_counts;
        for (std::size_t cause = 0; cause < counts.size(); ++cause) {
          rates[fmt::format("sent_packets.{}", link::kPacketCauseNames.at(cause))] +=
              weight * static_cast<double>(counts.at(cause));
        }
      }
    };
    add_packet_causes(-unit);
    environment_.run_for(kDuration);
    add_packet_causes(unit);
    context.observe_message = {};
    context.observe_activity = {};
    return rates;
  }

  Environment environment_;
  Scenario scenario_;
  bool is_on_demand_;
  Auditor auditor_;
  History history_{environment_, scenario_, auditor_};
  Cluster cluster_{environment_, scenario_, auditor_};
  ViewerClient client_{cluster_, history_};
  Broadcaster broadcaster_{cluster_, history_, "live", "key"};
  std::deque<Probe> probes_;
};

// Returns the results of run_outage at `phase_count` evenly spaced phases.
std::vector<std::pair<Duration, std::size_t>> sweep_phases(Parameters parameters, LogNumber number,
                                                           int phase_count, Duration duration) {
  parameters.cabinet_count = 5;
  parameters.nodes_per_cabinet = 1;
  std::vector<std::pair<Duration, std::size_t>> results;
  results.reserve(phase_count);
  for (int index = 0; index < phase_count; ++index) {
    results.push_back(SteadyChannel(index + 1, parameters)
                          .run_outage(number, index * Duration(2s) / phase_count, duration));
  }
  return results;
}

std::string format_percentiles(std::vector<Duration> delays) {
  std::ranges::sort(delays);
  const auto get_percentile = [&](std::size_t permille) {
    return delays[delays.size() * permille / 1000] / 1ms;
  };
  return fmt::format("p50={} p90={} p97={} p99={} p99.9={} ms", get_percentile(500),
                     get_percentile(900), get_percentile(970), get_percentile(990),
                     get_percentile(999));
}

constexpr LogNumber kTopLog = kSourceLog + 1;

TEST(ChannelCostTest, OutageOf500MillisecondsMovesNoLeaseAtAnyPhase) {
  for (const Parameters& parameters :
       {Parameters{.fps = 10, .has_reference_network = true},
        Parameters{.fps = 2, .load = 0.032, .has_reference_network = true},
        Parameters{.has_reference_network = true},
        Parameters{.is_on_demand = true, .has_reference_network = true},
        Parameters{.fps = 10, .low_latency = true}}) {
    for (const auto& [delay, move_count] : sweep_phases(parameters, kTopLog, 12, 500ms)) {
      EXPECT_EQ(move_count, 0) << "fps=" << parameters.fps;
    }
  }
}

TEST(ChannelCostTest, FailureAtAnyPhaseDelaysSegmentsNoMoreThanOneAtTheLastFrame) {
  for (const double load : {0.032, 0.48}) {
    for (const auto& [delay, move_count] : sweep_phases({.load = load}, kTopLog, 10, 1h)) {
      EXPECT_EQ(move_count, 4);
      EXPECT_LT(delay, Settings().lease_duration + 100ms) << "load=" << load;
    }
  }
}

TEST(ChannelCostTest, SteadyChannelHasFewHeartbeatsStatusesAndTimeouts) {
  Rates rates = SteadyChannel(1, {.fps = 2, .load = 0.032, .cabinet_count = 6}).measure_cost();
  EXPECT_LT(rates["messages.heartbeat"], 25);
  EXPECT_LT(rates["messages.peer_status"], 3.5);  // Six per segment.
  EXPECT_LT(rates["wakeups.timer"], 15);
  EXPECT_LT(rates["packets"], 150);
}

TEST(ChannelCostTest, ChunksShareTheSyncsOfFrames) {
  Rates rates = SteadyChannel(1, {.cabinet_count = 6}).measure_cost();
  // Per segment, three replicas sync 14 batches of frames, and up to four last chunks and four
  // commit records. A sync for each round of chunks would add ten.
  EXPECT_LT(rates["wakeups.sync"], 3 * 20 / 2);
  EXPECT_LT(rates["packets"], 145);
}

TEST(ChannelCostTest, IdleLadderHasFiveBatchesPerSegment) {
  Rates rates = SteadyChannel(1, {.is_on_demand = true, .cabinet_count = 6}).measure_cost();
  EXPECT_LT(rates["wakeups.sync"], 3 * 8 / 2);
  EXPECT_LT(rates["packets"], 65);
}

TEST(ChannelMeasurement, DISABLED_PrintsCostByKind) {
  constexpr int kSeedCount = 3;
  // With this many nodes, the roles of a channel rarely share one.
  const auto add_fleet = [](Parameters parameters) {
    parameters.has_reference_network = true;
    parameters.reorders_packets = false;
    parameters.cabinet_count = 20;
    parameters.nodes_per_cabinet = 1;
    parameters.other_channel_count = 30;
    return parameters;
  };
  const std::vector<std::pair<std::string, Parameters>> columns = {
      {"clean", {}},
      {"default", add_fleet({})},
      {"light", add_fleet({.load = 0.032})},
      {"2 fps", add_fleet({.fps = 2, .load = 0.032})},
      {"on demand", add_fleet({.is_on_demand = true})},
      {"low latency", add_fleet({.low_latency = true})}};
  std::vector<std::future<Rates>> runs;
  runs.reserve(columns.size() * kSeedCount);
  for (std::size_t index = 0; index < columns.size() * kSeedCount; ++index) {
    runs.push_back(std::async(std::launch::async, [&, index] {
      return SteadyChannel(index % kSeedCount + 1, columns[index / kSeedCount].second)
          .measure_cost();
    }));
  }
  std::map<std::string, std::map<std::size_t, double>> rows;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    for (const auto& [name, rate] : runs[index].get()) {
      if (std::abs(rate) >= 0.5) rows[name][index / kSeedCount] += rate / kSeedCount;
    }
  }
  fmt::print("{:30}", "");
  for (const auto& [name, parameters] : columns) fmt::print("{:>12}", name);
  for (auto& [name, row] : rows) {
    fmt::print("\n{:30}", name);
    for (std::size_t index = 0; index < columns.size(); ++index) fmt::print("{:12.1f}", row[index]);
  }
  fmt::print("\n");
}

TEST(ChannelMeasurement, DISABLED_PrintsPacketsAndSegmentDelaysAtOnePercentLoss) {
  constexpr int kSeedCount = 10;
  const Parameters parameters{.has_reference_network = true,
                              .reorders_packets = false,
                              .cabinet_count = 8,
                              .nodes_per_cabinet = 1,
                              .other_channel_count = 0};
  double packets_per_second = 0;
  std::vector<Duration> delays;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    packets_per_second += SteadyChannel(seed, parameters).measure_cost()["packets"] / kSeedCount;
    std::ranges::copy(SteadyChannel(seed, parameters).measure_segment_delays(200s),
                      std::back_inserter(delays));
  }
  fmt::print("packets/s={:.0f}, delays: {}\n", packets_per_second, format_percentiles(delays));
}

// The cluster and the channels of scenarios/reference_network.json. `seed` varies the placement.
Parameters create_reference_parameters(int seed) {
  return {.has_reference_network = true,
          .reorders_packets = false,
          .source_bitrate_bps = 6'000'000,
          .cabinet_count = 4,
          .nodes_per_cabinet = 3,
          .other_channel_count = static_cast<std::size_t>(seed % 4)};
}

TEST(ReferenceMeasurement, DISABLED_PrintsCost) {
  constexpr int kSeedCount = 4;
  for (const std::uint64_t bitrate_bps : {0, 6'000'000}) {
    Rates sums;
    for (int seed = 1; seed <= kSeedCount; ++seed) {
      Parameters parameters = create_reference_parameters(seed);
      parameters.source_bitrate_bps = bitrate_bps;
      for (const auto& [name, rate] : SteadyChannel(seed, parameters).measure_cost()) {
        sums[name] += rate;
      }
    }
    fmt::print("bitrate_bps={}, per second: packets={:.0f} messages={:.0f} syncs={:.0f}\n",
               bitrate_bps, sums["packets"] / kSeedCount, sums["messages"] / kSeedCount,
               sums["wakeups.sync"] / kSeedCount);
  }
}

TEST(ReferenceMeasurement, DISABLED_PrintsStageDelays) {
  StageDelays delays;
  for (int seed = 1; seed <= 15; ++seed) {
    for (const auto& [name, samples] :
         SteadyChannel(seed, create_reference_parameters(seed)).measure_stage_delays(41s)) {
      std::ranges::copy(samples, std::back_inserter(delays[name]));
    }
  }
  for (const auto& [name, samples] : delays) {
    fmt::print("{}: {}\n", name, format_percentiles(samples));
  }
}

TEST(ReferenceMeasurement, DISABLED_PrintsDelayOfSessionEnd) {
  std::vector<Duration> delays;
  for (int seed = 1; seed <= 48; ++seed) {
    delays.push_back(SteadyChannel(seed, create_reference_parameters(seed))
                         .measure_end_delay(seed * Duration(1s) / 30));
  }
  fmt::print("{}\n", format_percentiles(delays));
}

TEST(ReferenceMeasurement, DISABLED_PrintsFailoverDelay) {
  std::vector<Duration> delays;
  for (int seed = 1; seed <= 100; ++seed) {
    delays.push_back(SteadyChannel(seed, create_reference_parameters(seed))
                         .run_outage(kTopLog, seed * 20ms, 1h)
                         .first);
    if (delays.back() > 900ms) fmt::print("seed={}: {} ms\n", seed, delays.back() / 1ms);
  }
  fmt::print("{}\n", format_percentiles(delays));
}

TEST(ChannelMeasurement, DISABLED_PrintsFailoverDelayByPhase) {
  constexpr int kPhaseCount = 300;
  constexpr int kBinCount = 10;
  const auto measure = [&](const char* name, Parameters parameters, LogNumber number) {
    parameters.has_reference_network = true;
    std::vector<std::int64_t> delays_ms;
    for (const auto& [delay, move_count] : sweep_phases(parameters, number, kPhaseCount, 1h)) {
      delays_ms.push_back(delay / 1ms);
    }
    std::string line = fmt::format("{:16} median by phase:", name);
    for (auto bin = delays_ms.begin(); bin != delays_ms.end(); bin += kPhaseCount / kBinCount) {
      std::sort(bin, bin + kPhaseCount / kBinCount);
      line += fmt::format(" {:4}", bin[kPhaseCount / kBinCount / 2]);
    }
    std::ranges::sort(delays_ms);
    fmt::print("{}; p90={} p99={} max={}\n", line, delays_ms[kPhaseCount * 90 / 100],
               delays_ms[kPhaseCount * 99 / 100 - 1], delays_ms.back());
  };
  std::array runs = {
      std::async(std::launch::async, measure, "primary", Parameters{}, kTopLog),
      std::async(std::launch::async, measure, "primary, light", Parameters{.load = 0.032}, kTopLog),
      std::async(std::launch::async, measure, "idle ladder", Parameters{.is_on_demand = true},
                 kSourceLog),
      std::async(std::launch::async, measure, "ingest", Parameters{}, kFrameLog)};
  for (std::future<void>& run : runs) run.get();
}

}  // namespace
}  // namespace vmesh::sim
