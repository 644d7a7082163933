#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <vector>

#include "sim/fleet/fleet.h"
#include "support/fan_in_audit.h"

namespace vmesh::sim::fleet {

// Returns {"mean", "max"} of `values`, which must not be empty.
[[nodiscard]] nlohmann::ordered_json summarize_values(const std::vector<double>& values);

// Returns {"count", "p50", "p90", "p99", "max"}, or only the count if that is 0.
[[nodiscard]] nlohmann::ordered_json summarize_percentiles(std::vector<double> values);

// Counts the peer messages of every process. Use it only while the fleet is not running.
class TrafficMeter {
 public:
  // Charges each pushed segment to its sender's egress. `bitrates_bps` has one element per
  // rendition.
  TrafficMeter(const Fleet& fleet, std::vector<std::uint64_t> bitrates_bps);
  TrafficMeter(const TrafficMeter&) = delete;
  TrafficMeter& operator=(const TrafficMeter&) = delete;

  void reset();
  // Returns the rates since the last reset, per node and per controller outside lost cabinets.
  [[nodiscard]] nlohmann::ordered_json create_report() const;

  // Returns the bits per second of the renditions that the node has pushed since the last reset.
  [[nodiscard]] double get_pushed_bps(Address address) const;
  // Returns the bytes of all answers to reports since the last reset, which have the directory.
  [[nodiscard]] std::uint64_t count_directory_bytes() const;
  // Each is since the start, per node: its peers in joins, and the most it has served for a
  // channel.
  [[nodiscard]] std::vector<double> count_join_peers() const;
  [[nodiscard]] std::size_t get_max_fan_in() const;

 private:
  struct Sender {
    std::vector<std::uint32_t> message_counts;  // By the destination's address.
    std::uint64_t byte_count = 0;
    std::uint64_t directory_byte_count = 0;           // Of its answers to reports.
    std::uint64_t remote_segment_count = 0;           // Sent to another cabinet for viewers.
    std::set<std::pair<Address, LogId>> pushed_logs;  // With their receivers.
    std::map<const google::protobuf::FieldDescriptor*, std::uint64_t> kind_counts;
  };

  struct History {
    std::set<Address> join_peers;
    FanInAudit fan_in;
    std::size_t max_fan_in = 0;
  };

  void record_message(const Process& source, const Process& destination, const pb::Message& message,
                      std::size_t size);
  [[nodiscard]] nlohmann::ordered_json summarize_processes(std::size_t begin,
                                                           std::size_t end) const;

  const Fleet& fleet_;
  std::vector<std::uint64_t> bitrates_bps_;
  std::vector<History> histories_;  // By address.
  MonotonicTime start_time_;
  std::vector<Sender> senders_;  // By address.
};

}  // namespace vmesh::sim::fleet
