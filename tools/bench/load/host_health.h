#pragma once

#include <string>
#include <unordered_map>

namespace vmesh::bench {

// Stands in for the health checks of the DNS name that clients use to find a node. Without them,
// clients would keep drawing the nodes of cabinets that were lost minutes ago.
class HostHealth {
 public:
  // Covers the fault window, so that a failover is measured without help from health checks.
  static constexpr double kWithdrawalDelayS = 10;

  void record_attempt(const std::string& host, double time_s) {
    silence_start_times_s_.try_emplace(host, time_s);
  }
  void record_answer(const std::string& host) { silence_start_times_s_.erase(host); }

  [[nodiscard]] bool is_withdrawn(const std::string& host, double time_s) const {
    const auto entry = silence_start_times_s_.find(host);
    return entry != silence_start_times_s_.end() && time_s - entry->second >= kWithdrawalDelayS;
  }

 private:
  std::unordered_map<std::string, double> silence_start_times_s_;
};

}  // namespace vmesh::bench
