#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "sim/cluster.h"
#include "sim/history.h"

namespace vmesh::sim {

// Acts as a backend that updates channels, and checks that no confirmed update is undone. Each
// request has the stored ETag, so it takes effect before every later one that succeeds, or never.
class ChannelUpdater {
 public:
  ChannelUpdater(Cluster& cluster, History& history)
      : cluster_(cluster), environment_(cluster.get_environment()), history_(history) {}

  // Changes the priority, the ladder's cost or the suspension, without waiting.
  void send_random_update(const std::string& channel);
  // Checks every channel's settings, and then ends its suspension. Requires a healed cluster.
  void resume_channels();
  // After `channel end`, no ladder may be pending.
  void check_ladders() const;

 private:
  struct Field {
    std::vector<nlohmann::json> values;  // Of the requests since the creation, which is the first.
    std::size_t confirmed_index = 0;
  };

  void send_update(const std::string& channel, const std::string& name,
                   const nlohmann::json& value);
  // Each field must have the value of request `first_indexes[name]` or of a later one.
  void check_settings(const std::string& channel, const nlohmann::json& settings,
                      const std::map<std::string, std::size_t>& first_indexes);
  [[nodiscard]] std::map<std::string, std::size_t> list_confirmed_indexes(
      const std::string& channel);

  Cluster& cluster_;
  Environment& environment_;
  History& history_;
  std::map<std::string, std::map<std::string, Field>> fields_;  // By channel and name.
};

}  // namespace vmesh::sim
