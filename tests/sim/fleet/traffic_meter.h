#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <vector>

#include "sim/fleet/fleet.h"

namespace vmesh::sim::fleet {

// Returns {"mean", "max"} of `values`, which must not be empty.
[[nodiscard]] nlohmann::ordered_json summarize_values(const std::vector<double>& values);

// Counts the peer messages of every process. Use it only while the fleet is not running.
class TrafficMeter {
 public:
  explicit TrafficMeter(const Fleet& fleet);
  TrafficMeter(const TrafficMeter&) = delete;
  TrafficMeter& operator=(const TrafficMeter&) = delete;

  void reset();
  // Returns the rates since the last reset, per node and per controller outside lost cabinets.
  [[nodiscard]] nlohmann::ordered_json create_report() const;

  // Returns the bits per second of the renditions that the node has pushed since the last reset.
  // `bitrates_bps` has one element per rendition.
  [[nodiscard]] double get_pushed_bps(Address address,
                                      const std::vector<std::uint64_t>& bitrates_bps) const;

 private:
  struct Sender {
    std::vector<std::uint32_t> message_counts;  // By the destination's address.
    std::uint64_t byte_count = 0;
    std::uint64_t remote_segment_count = 0;           // Sent to another cabinet for viewers.
    std::set<std::pair<Address, LogId>> pushed_logs;  // With their receivers.
    std::map<const google::protobuf::FieldDescriptor*, std::uint64_t> kind_counts;
  };

  [[nodiscard]] nlohmann::ordered_json summarize_processes(std::size_t begin,
                                                           std::size_t end) const;

  const Fleet& fleet_;
  MonotonicTime start_time_;
  std::vector<Sender> senders_;  // By address.
};

}  // namespace vmesh::sim::fleet
