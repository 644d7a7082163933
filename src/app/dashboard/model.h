#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

#include "core/ids.h"
#include "core/time.h"

namespace vmesh::dashboard {

using Json = nlohmann::json;

// Merges the controllers' answers into what the dashboard shows, and derives failovers from rising
// epochs. Performs no I/O. Not thread-safe.
class Model {
 public:
  static constexpr std::size_t kMaxFailoverCount = 500;

  // `overview` is the body of GET /v1/cluster.
  void set_overview(const Json& overview);
  // `list` is the body of GET /v1/channels. Forgets the channels that it omits.
  void set_channels(const Json& list);
  // `body` is one controller's answer to GET /v1/primaries. The answers of one poll share `now`.
  void add_primaries(const Json& body, MonotonicTime now, std::int64_t unix_time_ms);

  // Returns {"nodes", "controllers", "etcd", "store_available", "channels", "failovers",
  // "failover_count"}.
  [[nodiscard]] Json create_snapshot(MonotonicTime now) const;

 private:
  struct Rendition {
    std::string name;
    NodeId primary;
    Epoch epoch = 0;  // 0 before the first report.
    Sequence next_sequence = 0;
    bool paused = false;
    bool idle = false;
    bool on_air = false;
    MonotonicTime report_time = kDistantPast;
    MonotonicTime progress_time = kDistantPast;  // Of the last report that showed no stall.

    [[nodiscard]] const char* get_state(MonotonicTime now) const;
  };
  struct Channel {
    std::uint32_t generation = 0;
    std::string priority;
    bool is_suspended = false;
    std::vector<Rendition> renditions;
    // From the controller that hears the most replicas.
    Json activity;
    MonotonicTime activity_time = kDistantPast;
    // Those that any controller heard at activity_time. Without etcd, none hears them all.
    std::set<NodeId> active_replicas;

    [[nodiscard]] Json describe(const std::string& name, MonotonicTime now) const;
  };

  void add_activity(const Json& activity, MonotonicTime now);
  [[nodiscard]] Channel* find_channel(const Json& report);
  [[nodiscard]] Rendition* find_rendition(const Json& report);
  void add_failover(const Json& report, const Rendition& previous, std::int64_t unix_time_ms);

  Json overview_ = {{"nodes", Json::array()}, {"controllers", Json::array()}};
  std::map<std::string, Channel> channels_;
  std::deque<Json> failovers_;  // Newest first.
  std::uint64_t failover_count_ = 0;
};

}  // namespace vmesh::dashboard
