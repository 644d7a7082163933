#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <cstdlib>
#include <future>
#include <map>
#include <memory>
#include <set>
#include <system_error>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/video_demo.h"
#include "client/broadcaster.h"
#include "client/ladder.h"
#include "client/viewer.h"
#include "cluster/faults.h"
#include "cluster/interrupt.h"
#include "cluster/launcher.h"
#include "core/channel.h"
#include "core/error.h"

namespace vmesh::cli {
namespace {

using client::Json;

constexpr std::string_view kChannel = "demo";
constexpr std::string_view kCutRendition = "720p";
constexpr std::uint64_t kSegmentCount = 11;
// Shortly before the end of a segment, so that the takeover delays that segment.
constexpr Duration kCutOffset = 7800ms;
constexpr Duration kHealOffset = 15s;
constexpr Duration kDeliveryTimeout = 60s;
constexpr Duration kPollInterval = 100ms;
constexpr std::string_view kCpuAdvice = "stop other busy processes, and run the demo again";

// A cluster in a temporary directory. The destructor stops and deletes it.
class TemporaryCluster {
 public:
  TemporaryCluster() : directory_(std::filesystem::temp_directory_path() / "vmesh-demo-XXXXXX") {
    if (::mkdtemp(directory_.data()) == nullptr) {
      throw Error("io_error", "cannot create {}: {}", directory_,
                  std::generic_category().message(errno));
    }
  }
  ~TemporaryCluster() {
    try {
      if (exists(cluster::get_manifest_path(directory_))) cluster::stop_cluster(directory_);
      std::filesystem::remove_all(directory_);
    } catch (const std::exception& error) {
      fmt::print(stderr, "vmesh: cannot remove the cluster in {}: {}\n", directory_, error.what());
    }
  }
  TemporaryCluster(const TemporaryCluster&) = delete;
  TemporaryCluster& operator=(const TemporaryCluster&) = delete;

  [[nodiscard]] std::filesystem::path get_directory() const { return directory_; }

 private:
  std::string directory_;
};

class Demo {
 public:
  explicit Demo(const std::filesystem::path& directory) : admin_(directory) {}
  ~Demo() { is_stopping_ = true; }
  Demo(const Demo&) = delete;
  Demo& operator=(const Demo&) = delete;

  void run() {
    start_clients();
    follow_owners_until(broadcast_.start_time + kCutOffset);
    if (!owners_.contains(kCutRendition)) throw Error("demo_failed", "720p has no primary");
    const auto processes = admin_.list_processes();
    const std::string old_primary = owners_[kCutRendition]["primary"];
    const std::string cabinet = get_process(processes, old_primary).cabinet;
    const auto targets = get_cabinet(processes, cabinet);
    print_line(fmt::format(">>> Cutting off cabinet {}, which holds the 720p primary {}", cabinet,
                           old_primary));
    cluster::partition_processes(targets);
    follow_owners_until(broadcast_.start_time + kHealOffset);
    const std::string new_primary = owners_[kCutRendition]["primary"];
    print_line(fmt::format(">>> Reconnecting cabinet {}", cabinet));
    cluster::heal_processes(targets);
    follow_owners_until(broadcast_.get_send_time(broadcast_.frame_count) + kDeliveryTimeout);
    check_result(old_primary, new_primary);
    fmt::print("720p moved from {} to {} when cabinet {} was cut off.\n", old_primary, new_primary,
               cabinet);
    fmt::print("Worst segment delay: {:.0f} ms before the cut, {:.0f} ms after it.\n",
               1000 * max_delays_s_[false], 1000 * max_delays_s_[true]);
    fmt::print("PASS: {} frames acknowledged, {} segments verified, no gap, no wrong byte.\n",
               broadcast_.frame_count, verified_count_);
  }

 private:
  void print_line(const std::string& text) const {
    fmt::print("{:5.1f}s  {}\n", to_seconds(MonotonicClock::now() - broadcast_.start_time), text);
  }

  void start_clients() {
    const Json ladder = client::parse_ladder(client::kDefaultLadder);
    rendition_count_ = ladder.size() + 1;
    broadcast_.channel = watch_.channel = kChannel;
    broadcast_.stream_key =
        admin_.create_channel({{"channel", kChannel}, {"ladder", ladder}, {"divergent", true}})
            .at("stream_key");
    fmt::print(
        "Publishing 6 Mbit/s. The channel is divergent: two owners of a rendition would produce\n"
        "different bytes. The viewer encodes every segment again, and compares it.\n\n");
    broadcast_.nodes = admin_.list_shuffled_nodes();
    broadcast_.frame_count = kSegmentCount * 2 * broadcast_.fps;
    broadcast_.start_time = MonotonicClock::now();
    broadcast_.should_stop = watch_.should_stop = [this] { return is_stopping_.load(); };
    broadcast_.on_event = [this](const std::string& event, const std::string& detail) {
      print_line(fmt::format("broadcaster {}: {}", event, detail));
    };
    watch_.nodes = admin_.list_viewer_addresses();
    watch_.segment_count = kSegmentCount;
    watch_.on_segment = [this](const client::VerifiedSegment& segment) { record_segment(segment); };
    clients_.push_back(std::async(std::launch::async, [this] { publish_session(broadcast_); }));
    clients_.push_back(std::async(std::launch::async, [this] { watch_channel(watch_); }));
  }

  void record_segment(const client::VerifiedSegment& verified) {
    const codec::SyntheticSegment& segment = verified.segment;
    if (verified.rendition == kSourceRenditionName) {
      codec::verify_segment(segment, 0, broadcast_.fps, [&](std::uint64_t frame_index) {
        return codec::generate_payload(segment.session_id, frame_index,
                                       broadcast_.get_frame_size());
      });
    }
    ++verified_count_;
    verified_frame_count_ += segment.frames.size();
    const MonotonicTime send_time =
        broadcast_.get_send_time(segment.first_frame_index + segment.frames.size() - 1);
    const double delay_s = to_seconds(verified.arrival_time - send_time);
    double& max_delay_s = max_delays_s_[send_time >= broadcast_.start_time + kCutOffset];
    max_delay_s = std::max(max_delay_s, delay_s);
    auto& delays = delay_texts_[segment.sequence];
    delays.insert(fmt::format("{} {:4.0f} ms", verified.rendition, 1000 * delay_s));
    if (delays.size() < rendition_count_) return;
    print_line(fmt::format("segment {:2} verified  {}", segment.sequence, fmt::join(delays, "  ")));
  }

  // Returns early if both clients have finished. Rethrows a client's failure.
  void follow_owners_until(MonotonicTime deadline) {
    while (MonotonicClock::now() < deadline && !clients_.empty()) {
      poll_channel();
      cluster::sleep_unless_interrupted(std::min(kPollInterval, deadline - MonotonicClock::now()));
      cluster::throw_if_interrupted();
      for (std::future<void>& client : clients_) {
        if (client.wait_for(0s) == std::future_status::ready) client.get();
      }
      std::erase_if(clients_, [](const std::future<void>& client) { return !client.valid(); });
    }
  }

  void poll_channel() {
    Json channel;
    try {
      channel = admin_.get_channel(broadcast_.channel);
    } catch (const Error& error) {
      return print_line(fmt::format("channel state is unavailable: {}", error.what()));
    }
    for (const auto& [name, rendition] : channel.at("renditions").items()) {
      print_owner_change(name, rendition);
      if (rendition.at("name") == name) continue;
      // The viewer follows the old name, which gets no further segment.
      throw Error("cpu_overload", "{} lacked CPU, skipped segments, and continues as {}; {}", name,
                  format_value(rendition.at("name")), kCpuAdvice);
    }
    print_cpu_problems(channel.at("problems"));
  }

  void print_owner_change(const std::string& name, const Json& rendition) {
    const bool is_known = owners_.contains(name);
    // At epoch 0, the placed primary has no lease yet.
    if (rendition.at("epoch") <= (is_known ? owners_[name]["epoch"] : Json(0))) return;
    const bool has_moved = is_known && rendition.at("primary") != owners_[name]["primary"];
    print_line(fmt::format("{:6} {} {} (epoch {}), standbys {}", name,
                           has_moved ? "TAKEN OVER by" : "owned by",
                           format_value(rendition["primary"]), format_value(rendition["epoch"]),
                           format_value(rendition.at("standbys"))));
    owners_[name] = rendition;
  }

  void print_cpu_problems(const Json& problems) {
    for (const Json& problem : problems) {
      if (problem.at("code") != "cpu_overload" && problem.at("code") != "rendition_lagging")
        continue;
      const std::string message = problem.at("message");
      if (cpu_problems_.insert(message).second) print_line("WARNING: " + message);
    }
  }

  void check_result(const std::string& old_primary, const std::string& new_primary) const {
    if (!clients_.empty()) {
      throw Error("demo_failed", "segments are missing {} s after the last frame; {}",
                  to_seconds(kDeliveryTimeout),
                  cpu_problems_.empty() ? "no encoder lacked CPU" : kCpuAdvice);
    }
    if (verified_frame_count_ != broadcast_.frame_count * rendition_count_) {
      throw Error("demo_failed",
                  "the segments hold {} frames, expected {} in each of {} renditions",
                  verified_frame_count_, broadcast_.frame_count, rendition_count_);
    }
    if (new_primary == old_primary) {
      throw Error("demo_failed", "720p stayed on {}, which was cut off", old_primary);
    }
    fmt::print("\n");
  }

  client::AdminClient admin_;
  client::BroadcastConfig broadcast_;
  client::WatchConfig watch_;
  std::size_t rendition_count_ = 0;
  Json owners_ = Json::object();        // The last printed state of each rendition.
  std::set<std::string> cpu_problems_;  // The printed messages.
  std::atomic<bool> is_stopping_ = false;

  // The viewer writes these, and run reads them after it has finished.
  std::uint64_t verified_count_ = 0;
  std::uint64_t verified_frame_count_ = 0;
  std::map<bool, double> max_delays_s_;  // By whether the segment ended after the cut.
  std::map<Sequence, std::set<std::string>> delay_texts_;

  std::vector<std::future<void>> clients_;  // Last, so that its threads end first.
};

struct DemoOptions {
  std::string subnet = "127.78";
  bool has_video = false;
};

void run_demo(const DemoOptions& options) {
  cluster::catch_interrupts();
  const TemporaryCluster temporary;
  fmt::print("Starting 12 nodes in 6 cabinets, with controllers and etcd, in {}\n",
             temporary.get_directory().string());
  cluster::start_cluster(temporary.get_directory(),
                         [&](cluster::ClusterSpec& spec) { spec.subnet = options.subnet; });
  if (options.has_video) return run_video_demo(temporary.get_directory());
  Demo(temporary.get_directory()).run();
}

}  // namespace

void add_demo_command(CLI::App& app) {
  const auto options = std::make_shared<DemoOptions>();
  CLI::App& command = *app.add_subcommand(
      "demo", "Publish and verify a channel on a temporary cluster, through a cabinet loss");
  command.add_option("--subnet", options->subnet, "First two octets of the loopback addresses")
      ->capture_default_str();
  command.add_flag(
      "--video", options->has_video,
      "Publish real video until Ctrl-C, and print the URLs of the player and the dashboard");
  command.callback([options] { run_demo(*options); });
}

}  // namespace vmesh::cli
