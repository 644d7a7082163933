#pragma once

#include <deque>

#include "broadcaster.h"
#include "part_probe.h"
#include "probe.h"

namespace vmesh::bench {

// Runs the clients that every channel has: its broadcasters, a probe per rendition, a periodic
// join that records which renditions are offered, and a sampler of retained segments.
class ChannelDriver {
 public:
  ChannelDriver(const Context& context, Verifier& verifier, const ChannelPlan& channel);

  void apply_fault(const ClientFaultPlan& fault);
  // Stops the broadcasters and the sampler. The probes continue.
  void finish();
  [[nodiscard]] const std::deque<Probe>& get_probes() const { return probes_; }
  [[nodiscard]] const ChannelPlan& get_plan() const { return channel_; }

 private:
  void request_offer();
  void handle_offer(const HttpResponse& response);
  void start_sample();
  void request_sample(const std::string& avoided_host);
  void handle_sample(HttpResponse& response);

  const Context& context_;
  const ChannelPlan& channel_;
  std::deque<Session> sessions_;
  std::deque<Broadcaster> broadcasters_;
  std::deque<Probe> probes_;
  std::deque<PartProbe> part_probes_;

  HttpClient offer_client_;
  Timer offer_timer_;
  std::set<std::string> offered_names_;

  HttpClient sample_client_;
  Timer sample_timer_;
  Probe* sample_probe_ = nullptr;   // Null between samples.
  Probe::FetchedSegment sample_{};  // Its time is the start of the first attempt.
  std::string failed_host_;
};

}  // namespace vmesh::bench
