// One process of the load generator. vmesh-bench starts it as `vmesh-load PLAN.json`.

#include <sys/prctl.h>
#include <sys/resource.h>

#include <csignal>
#include <deque>
#include <fstream>
#include <iostream>

#include "channel_driver.h"
#include "viewer.h"

namespace vmesh::bench {
namespace {

// After the run, probes fetch what they still lack, so that a late frame is not taken for a lost
// one.
constexpr Seconds kMaxVerificationDuration = 100;  // The runner waits for 120 s.
constexpr Seconds kVerificationIdleTimeout = 30;   // Twice the longest listing delay of P7.
constexpr Seconds kVerificationPollInterval = 0.1;

class Workload {
 public:
  Workload(const Context& context, Verifier& verifier)
      : context_(context),
        popularity_(context),
        experience_timer_(context.loop, [this] { update_experiences(); }) {
    for (const ChannelPlan& channel : context.plan.channels) {
      if (!channel.stream_key.empty()) channels_.emplace_back(context, verifier, channel);
    }
    for (const AudiencePlan& audience : context.plan.audiences) {
      for (std::size_t index = 0; index < audience.count; ++index) {
        viewers_.emplace_back(context, popularity_, audience);
      }
    }
    for (const ClientFaultPlan& fault : context.plan.faults) {
      fault_timers_.emplace_back(context.loop, [this, &fault] { apply_fault(fault); })
          .schedule_at(fault.at_s);
    }
    experience_timer_.schedule_at(kExperienceOffset);
  }

  void finish() {
    for (ChannelDriver& channel : channels_) channel.finish();
  }

  void wait_for_probes() {
    const Seconds end_time = context_.plan.end_s;
    while (context_.loop.get_time() < end_time + kMaxVerificationDuration) {
      bool have_finished = true;
      Seconds progress_time = end_time;
      for (const ChannelDriver& channel : channels_) {
        for (const Probe& probe : channel.get_probes()) {
          have_finished &= probe.has_finished();
          progress_time = std::max(progress_time, probe.get_arrival_time());
        }
      }
      const Seconds now = context_.loop.get_time();
      if (have_finished || now >= progress_time + kVerificationIdleTimeout) return;
      context_.loop.run_until(now + kVerificationPollInterval);
    }
  }

 private:
  // Precedes each interval record, so that a stall is recorded in the second when it happens.
  static constexpr Seconds kExperienceOffset = 0.99;

  void update_experiences() {
    for (Viewer& viewer : viewers_) viewer.record_interval();
    experience_timer_.schedule_at(std::round(context_.loop.get_time()) + kExperienceOffset);
  }

  void apply_fault(const ClientFaultPlan& fault) {
    if (fault.role == "viewers") {
      for (Viewer& viewer : viewers_) viewer.apply_fault(fault);
      return;
    }
    for (ChannelDriver& channel : channels_) {
      if (fault.channel_index < 0 ||
          &channel.get_plan() == &context_.plan.channels[fault.channel_index]) {
        channel.apply_fault(fault);
      }
    }
  }

  const Context& context_;
  Popularity popularity_;
  std::deque<ChannelDriver> channels_;
  std::deque<Viewer> viewers_;
  std::deque<Timer> fault_timers_;
  Timer experience_timer_;
};

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void run_plan(const Plan& plan) {
  EventLoop loop(plan.start_monotonic_s, plan.seed);
  // All viewers leave at that instant, and no measure depends on how soon their sockets close.
  if (!plan.audiences.empty()) loop.end_lateness_at(plan.duration_s);
  History history(loop, plan);
  {
    const Context context{plan, loop, history};
    Verifier verifier(history);
    Workload workload(context, verifier);
    if (loop.get_time() > 0) throw std::runtime_error("setup ended after plan.start_monotonic_s");
    loop.run_until(plan.end_s);
    workload.finish();
    history.end_measurement();
    workload.wait_for_probes();
  }
  history.finish();
}

}  // namespace
}  // namespace vmesh::bench

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    std::cerr << "Usage: vmesh-load PLAN.json (started by vmesh-bench)\n";
    return 2;
  }
  try {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    vmesh::bench::raise_descriptor_limit();
    vmesh::bench::run_plan(nlohmann::json::parse(std::ifstream(arguments[1])));
  } catch (const std::exception& error) {
    std::cerr << "vmesh-load " << arguments[1] << ": " << error.what() << '\n';
    return 1;
  }
  return 0;
}
