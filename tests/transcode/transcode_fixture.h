#pragma once

#include <gtest/gtest.h>

#include "support/scripted_cluster.h"

namespace vmesh::test {

inline constexpr LogNumber kHighLog = 2;
inline constexpr LogNumber kMiddleLog = 3;
inline constexpr LogNumber kLowLog = 4;

// Three transcoded renditions of one core each, with candidates x, y and z.
class TranscodeTest : public testing::Test, public ScriptedCluster {
 protected:
  void start_stream(double primary_cores = 4, double standby_cores = 4) {
    nodes["x"].settings.self.set_cores(primary_cores);
    for (const char* node_id : {"y", "z"}) nodes[node_id].settings.self.set_cores(standby_cores);
    config.mutable_renditions(0)->add_candidates("d");
    for (const char* name : {"high", "middle", "low"}) {
      pb::RenditionConfig& rendition = *config.add_renditions();
      rendition.set_name(name);
      rendition.set_width(width);
      rendition.set_cpu_us_per_frame(frame_cost_us);
      for (const char* node_id : {"x", "y", "z"}) rendition.add_candidates(node_id);
    }
    start_cluster();
    send_hello("d");
    send_frames(10);
  }

  NodeId get_holder(LogNumber number) { return get_log_status("a", number).fence().holder(); }
  std::string get_cause() { return get_log_status("a", kHighLog).tail().epoch_start().cause(); }
  pb::LiveEdge get_live_edge(LogNumber number) { return get_log_status("a", number).live_edge(); }

  bool has_logged_checkpoint(const NodeId& node_id, Sequence next_sequence) {
    return std::ranges::any_of(nodes[node_id].events, [&](const Event& event) {
      return event.name == "checkpoint_received" && event.log_id.number == kHighLog &&
             event.sequence == next_sequence;
    });
  }

  void expect_complete_first_segment() {
    EXPECT_EQ(nodes["a"].segments.at({{kChannelId, kHighLog}, 0})->body(),
              "0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,");
  }

  std::uint32_t width = 0;  // Above 0, the renditions have a decoder.
  std::uint32_t frame_cost_us = 1'000'000 / kFps;
};

}  // namespace vmesh::test
