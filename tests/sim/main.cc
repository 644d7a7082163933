// vmesh-sim: runs a range of seeds. See tests/sim/README.md.

#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <mutex>
#include <regex>
#include <thread>
#include <vector>

#include "sim/simulation.h"

namespace vmesh::sim {
namespace {

struct Arguments {
  std::string seeds = "1..100";
  unsigned job_count = 1;
  int trace_level = 0;
  bool prints_events = false;
  RunOptions options;
};

struct Totals {
  std::uint64_t run_count = 0;
  std::uint64_t failure_count = 0;
  Duration simulated_time{};
  std::map<std::string_view, std::uint64_t> event_counts;
};

thread_local std::string crash_message;

void print_crash_message(int signal_number) {
  std::ignore = write(STDERR_FILENO, crash_message.data(), crash_message.size());
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

std::pair<std::uint64_t, std::uint64_t> parse_seed_range(const std::string& text) {
  std::smatch match;
  if (std::regex_match(text, match, std::regex(R"((\d{1,18})(?:\.\.(\d{1,18}))?)"))) {
    const std::uint64_t first = std::stoull(match[1]);
    const std::uint64_t last = match[2].matched ? std::stoull(match[2]) : first;
    if (first <= last) return {first, last};
  }
  throw Error("bad_argument", "--seeds={}, expected N or FIRST..LAST in ascending order", text);
}

std::string format_replay_command(std::uint64_t seed, const Topology& topology) {
  std::string command = fmt::format("vmesh-sim --seeds {} --trace 1", seed);
  for (const auto& [flag, value] : {std::pair("cabinets", topology.cabinet_count),
                                    std::pair("nodes-per-cabinet", topology.nodes_per_cabinet),
                                    std::pair("channels", topology.channel_count)}) {
    if (value != 0) command += fmt::format(" --{} {}", flag, value);
  }
  return command;
}

Totals run_seeds(const Arguments& arguments) {
  const auto range = parse_seed_range(arguments.seeds);
  std::atomic<std::uint64_t> next_seed = range.first;
  std::mutex mutex;
  Totals totals;
  const auto run_job = [&] {
    for (std::uint64_t seed = next_seed++; seed <= range.second; seed = next_seed++) {
      const std::string command =
          format_replay_command(seed, arguments.options.topology) +
          (arguments.options.runs_maintenance ? " --maintenance" : "") +
          (arguments.options.runs_second_failure ? " --second-failure" : "") +
          (arguments.options.loses_survivor ? " --survivor-loss" : "") +
          (arguments.options.runs_cpu_quota ? " --cpu-quota" : "") +
          (arguments.options.runs_degraded_link ? " --degraded-link" : "") +
          (arguments.options.runs_channel_lifecycle ? " --channel-lifecycle" : "") +
          (arguments.options.runs_channel_recovery ? " --channel-recovery" : "") +
          (arguments.options.runs_shared_bottleneck ? " --shared-bottleneck" : "") +
          (arguments.options.runs_encoder_overload ? " --encoder-overload" : "") +
          (arguments.options.runs_on_demand ? " --on-demand" : "") +
          (arguments.options.low_latency ? " --low-latency" : "");
      crash_message = fmt::format("seed={} crashed\n  replay: {}\n", seed, command);
      const RunResult result = run_simulation(seed, arguments.options);
      const std::scoped_lock lock(mutex);
      ++totals.run_count;
      totals.simulated_time += result.simulated_time;
      for (const auto& [name, count] : result.event_counts) totals.event_counts[name] += count;
      if (result.violated_promise.empty()) continue;
      ++totals.failure_count;
      fmt::print("{}\n  replay: {}\n", format_failure(seed, result), command);
      std::fflush(stdout);
    }
  };
  std::vector<std::thread> threads;
  threads.reserve(arguments.job_count);
  for (unsigned index = 0; index < arguments.job_count; ++index) threads.emplace_back(run_job);
  for (std::thread& thread : threads) thread.join();
  return totals;
}

int run_command(int argument_count, char** argument_values) {
  Arguments arguments;
  Topology& topology = arguments.options.topology;
  CLI::App app("Runs the production state machines under seeded faults, and checks the promises.");
  app.add_option("--seeds", arguments.seeds, "N or FIRST..LAST")->capture_default_str();
  app.add_option("--jobs", arguments.job_count, "Threads")->check(CLI::Range(1, 1024));
  app.add_option("--trace", arguments.trace_level,
                 "1: faults and events; 2: also client traffic; 3: also peer messages")
      ->check(CLI::Range(0, 3));
  app.add_flag("--maintenance", arguments.options.runs_maintenance,
               "Restart, drain and remove nodes, instead of the seed's profile");
  app.add_flag("--degraded-link", arguments.options.runs_degraded_link,
               "Drop or delay the packets of one node or cabinet")
      ->excludes("--maintenance");
  app.add_flag("--second-failure", arguments.options.runs_second_failure,
               "Restart or roll back a replica while the cabinet of another is lost")
      ->excludes("--maintenance", "--degraded-link");
  app.add_flag("--cpu-quota", arguments.options.runs_cpu_quota,
               "Give every node less CPU time than it needs, and then little more")
      ->excludes("--maintenance", "--degraded-link", "--second-failure");
  app.add_flag("--survivor-loss", arguments.options.loses_survivor,
               "Lose a survivor of the merge when the third replica returns")
      ->needs("--second-failure");
  app.add_flag("--channel-lifecycle", arguments.options.runs_channel_lifecycle,
               "End broadcasts and delete channels during faults")
      ->excludes("--maintenance", "--degraded-link", "--second-failure", "--cpu-quota");
  app.add_flag("--channel-recovery", arguments.options.runs_channel_recovery,
               "Recover a channel from one disk during faults")
      ->excludes("--maintenance", "--degraded-link", "--second-failure", "--cpu-quota",
                 "--channel-lifecycle");
  app.add_flag("--shared-bottleneck", arguments.options.runs_shared_bottleneck,
               "Bring three times the viewers that the hosts' packet queues or CPUs can carry")
      ->excludes("--maintenance", "--degraded-link", "--second-failure", "--cpu-quota",
                 "--channel-lifecycle", "--channel-recovery");
  CLI::Option* encoder_overload =
      app.add_flag("--encoder-overload", arguments.options.runs_encoder_overload,
                   "Start ladders that need three times the nodes' cores, and lose a cabinet");
  CLI::Option* on_demand = app.add_flag("--on-demand", arguments.options.runs_on_demand,
                                        "Raid an on-demand channel repeatedly, during faults");
  for (CLI::Option* option : {encoder_overload, on_demand->excludes(encoder_overload)}) {
    option->excludes("--maintenance", "--degraded-link", "--second-failure", "--cpu-quota",
                     "--channel-lifecycle", "--channel-recovery", "--shared-bottleneck");
  }
  app.add_flag("--low-latency", arguments.options.low_latency, "Create channels that have parts");
  app.add_flag("--events", arguments.prints_events, "Print how often each event occurred");
  app.add_option("--cabinets", topology.cabinet_count, "Default: chosen by the seed")
      ->check(CLI::Range(5, 250));
  app.add_option("--nodes-per-cabinet", topology.nodes_per_cabinet, "Default: chosen by the seed")
      ->check(CLI::Range(1, 250));
  app.add_option("--channels", topology.channel_count, "Default: chosen by the seed")
      ->check(CLI::Range(1, 100'000));
  CLI11_PARSE(app, argument_count, argument_values);
  arguments.options.trace_level = static_cast<TraceLevel>(arguments.trace_level);

  std::signal(SIGSEGV, print_crash_message);
  std::signal(SIGABRT, print_crash_message);
  const MonotonicTime start_time = MonotonicClock::now();
  const Totals totals = run_seeds(arguments);
  if (arguments.prints_events) {
    for (const auto& [name, count] : totals.event_counts) fmt::print("{:>10} {}\n", count, name);
  }
  fmt::print("{} seeds, {} failed; {:.0f} s simulated in {:.1f} s\n", totals.run_count,
             totals.failure_count, to_seconds(totals.simulated_time),
             to_seconds(MonotonicClock::now() - start_time));
  return totals.failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace vmesh::sim

int main(int argument_count, char** argument_values) {
  try {
    return vmesh::sim::run_command(argument_count, argument_values);
  } catch (const vmesh::Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 2;
  }
}
