// vmesh-fleet-sim: simulates one large cluster. See tests/sim/README.md.

#include <fmt/core.h>
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <new>
#include <thread>

#include "sim/fleet/simulation.h"

namespace {

thread_local std::size_t freed_bytes = 0;

int run_command(int argument_count, char** argument_values) {
  constexpr std::size_t kChannelsPerCabinet = 50;
  constexpr std::uint64_t kViewersPerCabinet = 133'334;
  vmesh::sim::fleet::Options options{
      .topology = {.cabinet_count = 60, .nodes_per_cabinet = 40},
      .thread_count = std::max(1U, std::thread::hardware_concurrency()),
      .get_freed_bytes = [] { return freed_bytes; }};
  vmesh::sim::Topology& topology = options.topology;
  CLI::App app("Simulates a fleet through a loss, and prints its load per process.");
  app.option_defaults()->always_capture_default();
  app.add_option("--cabinets", topology.cabinet_count)->check(CLI::Range(4, 250));
  app.add_option("--nodes-per-cabinet", topology.nodes_per_cabinet)->check(CLI::Range(1, 250));
  app.add_option("--channels", topology.channel_count, "0 selects 50 per cabinet")
      ->check(CLI::Range(0, 100'000));
  app.add_option("--viewers", options.viewer_count, "0 selects 133,334 per cabinet")
      ->check(CLI::Range(0, 1'000'000'000));
  app.add_option("--regions", options.region_count)->check(CLI::Range(1, 250));
  app.add_option("--raid-viewers", options.raid_viewer_count, "They join a cold channel in 4 s");
  app.add_option("--ramp-s", options.ramp_s)->check(CLI::Range(1, 3600));
  app.add_option("--uplink-gbps", options.uplink_gbps)->check(CLI::Range(0.1, 1000.0));
  app.add_option("--zones", options.zone_count)->check(CLI::Range(3, 250));
  app.add_option("--on-demand-channels", options.on_demand_channel_count);
  app.add_flag("--late-starts", options.has_late_starts, "A tenth of the channels start in 10 s");
  using vmesh::sim::fleet::Loss;
  const std::map<std::string, Loss> losses = {{"none", Loss::kNone},
                                              {"cabinet", Loss::kCabinet},
                                              {"zone", Loss::kZone},
                                              {"scattered", Loss::kScattered}};
  std::string loss_name = "cabinet";
  app.add_option("--loss", loss_name)->check(CLI::IsMember(losses));
  app.add_flag("--repair", options.waits_for_repair, "Continue until the loss is repaired");
  app.add_flag("--stand-ins", options.uses_stand_ins, "Model the nodes, and run no media");
  app.add_option("--seed", options.seed);
  app.add_option("--jobs", options.thread_count, "Threads")->check(CLI::Range(1, 1024));
  CLI11_PARSE(app, argument_count, argument_values);
  options.loss = losses.at(loss_name);
  if (topology.channel_count == 0) {
    topology.channel_count = kChannelsPerCabinet * topology.cabinet_count;
  }
  if (options.viewer_count == 0) options.viewer_count = kViewersPerCabinet * topology.cabinet_count;

  options.report_progress = [start_time = vmesh::MonotonicClock::now()](std::string_view phase,
                                                                        vmesh::Duration time) {
    fmt::print(stderr, "{:.1f} s simulated in {:.0f} s: {}\n", vmesh::to_seconds(time),
               vmesh::to_seconds(vmesh::MonotonicClock::now() - start_time), phase);
  };
  const nlohmann::ordered_json report = vmesh::sim::fleet::run_simulation(options);
  fmt::print("{}\n", report.dump(1));
  return report["violations"].empty() ? 0 : 1;
}

}  // namespace

// Replaced to count freed_bytes.
void* operator new(std::size_t size) {
  if (void* pointer = std::malloc(size)) return pointer;
  throw std::bad_alloc();
}

void operator delete(void* pointer) noexcept {
  freed_bytes += malloc_usable_size(pointer);
  std::free(pointer);
}

void operator delete(void* pointer, std::size_t /*size*/) noexcept { operator delete(pointer); }

int main(int argument_count, char** argument_values) {
  try {
    return run_command(argument_count, argument_values);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
