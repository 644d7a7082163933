#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "control/controller_core.h"
#include "core/settings.h"
#include "sim/environment.h"

namespace vmesh::sim {

// tests/sim/README.md lists the faults and the checks of each profile.
enum class Profile : std::uint8_t {
  kShortOutages,
  kSingleFault,
  kFlappingLink,
  kPermanentLoss,
  kDoubleDiskLoss,
  kChaos,
  kSmallDisks,
  kMaintenance,       // Only on request: no seed draws it.
  kDegradedLink,      // The same.
  kSecondFailure,     // The same.
  kCpuQuota,          // The same.
  kChannelLifecycle,  // The same.
  kChannelRecovery,   // The same.
  kSharedBottleneck,  // The same.
  kEncoderOverload,   // The same.
  kOnDemand,          // The same.
};

[[nodiscard]] std::string_view get_profile_name(Profile profile);

struct Rendition {
  std::string name;
  std::uint64_t bitrate_bps = 0;  // 0 for the source rendition.
  std::uint32_t cpu_us_per_frame = 0;
};

struct Topology {
  std::size_t cabinet_count = 0;
  std::size_t nodes_per_cabinet = 0;
  std::size_t channel_count = 0;
};

// Of the packets between any two peers, throughout the run.
struct UplinkLoss {
  double probability = 0;
  bool comes_in_bursts = false;
};

// The constant parameters of one run.
struct Scenario {
  Profile profile = Profile::kChaos;
  Topology topology;
  std::vector<Rendition> renditions;  // The source rendition, then the ladder.
  std::size_t zone_count = 0;         // 0 makes each cabinet a zone.
  std::uint32_t fps = 0;
  bool loses_survivor = false;
  bool low_latency = false;
  bool has_cues = false;
  bool has_signed_channels = false;
  bool has_recorders = false;
  bool mixes_levels = false;          // See UpgradeOperator.
  bool has_slow_host = false;         // Before and during the faults of Profile::kChaos.
  bool signs_channels_later = false;  // They are public at first.
  double node_cores = 4;
  // If not 0, the last channel is transcoded on demand, from this many viewers.
  std::uint32_t transcode_min_viewers = 0;
  std::size_t frame_padding_bytes = 0;
  std::size_t segment_packet_count = 1;  // What a response with a segment adds to a PacketQueue.
  Duration max_creation_delay{};         // Gives the segments of the channels different phases.
  std::uint64_t priority_seed = 0;  // With a channel's name, it selects the channel's priority.
  Duration retention = 600s;        // The setting of every node but one.
  Settings node_settings;           // Without `self` and `controllers`.
  control::ControllerSettings controller_settings;
  Duration network_delay{};      // One way. Jitter adds up to half as much.
  bool reorders_packets = true;  // Otherwise jitter keeps the order of the packets of a link.
  Duration disk_latency{};
  UplinkLoss uplink_loss;
  std::size_t region_count = 0;  // 0 leaves every node in the default region.
  double max_clock_rate = 1;  // Clocks run at between its inverse and this multiple of real time.
};

// Draws each field that is 0 in `topology`.
[[nodiscard]] Scenario draw_scenario(Random& random, Topology topology);
// The same, but some scenarios have six cabinets in three zones.
[[nodiscard]] Scenario draw_zoned_scenario(Random& random, Topology topology);
[[nodiscard]] Scenario draw_degraded_link_scenario(Random& random, Topology topology);
[[nodiscard]] Scenario draw_second_failure_scenario(Random& random, Topology topology);
[[nodiscard]] Scenario draw_cpu_quota_scenario(Random& random, Topology topology);
[[nodiscard]] Scenario draw_on_demand_scenario(Random& random, Topology topology);
[[nodiscard]] std::string format_scenario(const Scenario& scenario);

}  // namespace vmesh::sim
