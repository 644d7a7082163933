#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "link/link.h"

namespace vmesh::link {

inline constexpr double kMegabit = 1e6 / 8;  // In bytes.

// The same in both directions.
struct PathOptions {
  Duration delay = 15ms;
  Duration jitter{};
  bool reorders = false;  // Jitter lets packets overtake each other.
  double loss_ratio = 0;
  Duration burst_duration{};  // If set, the loss comes in bursts of this mean duration.
  double rate = 1000 * kMegabit;
  Duration max_queue_delay = 50ms;
  bool polices = false;   // Excess packets are dropped instead of queued.
  double cross_rate = 0;  // Of other traffic, which takes no notice of loss.
  std::size_t mtu = 1280;
};

struct Delivery {
  std::string bytes;
  MonotonicTime time;
};

// Two links and the network between them, in virtual time.
class TestPath {
 public:
  struct End {
    LinkGroup group;
    std::unique_ptr<Link> link;
    std::vector<Delivery> deliveries;
    std::size_t sent_bytes =
        0;  // With the prefix, the cipher's overhead, and the headers of UDP and IPv4.
    std::size_t sent_count = 0;
    std::size_t overflow_count = 0;  // Dropped at the bottleneck.
    MonotonicTime drain_time = kDistantPast;
    MonotonicTime cross_time;
    MonotonicTime last_arrival_time;
    MonotonicTime burst_start_time;
    MonotonicTime burst_end_time;
  };

  explicit TestPath(const PathOptions& path_options = {}, std::uint64_t seed = 1)
      : options(path_options), random_(seed) {
    restart_end(0);
    restart_end(1);
  }

  // The packets in flight are lost, because their keys are.
  void restart_end(std::size_t index) {
    ends[index].link = std::make_unique<Link>(static_cast<LinkId>(random_()), ends[index].group);
    packets_.clear();
  }

  void send_message(Lane lane, std::string bytes, LogNumber log = 0, std::size_t source = 0,
                    Urgency urgency = Urgency::kAwaited) {
    ends[source].link->queue_message({lane, {1, log}, std::move(bytes), {}, urgency}, now);
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end_time = now + duration; now < end_time;) {
      flush_end(0);
      flush_end(1);
      now = std::min({end_time, ends[0].link->get_deadline(), ends[1].link->get_deadline(),
                      packets_.empty() ? end_time : packets_.begin()->first});
      while (!packets_.empty() && packets_.begin()->first <= now) {
        const auto [index, bytes] = std::move(packets_.extract(packets_.begin()).mapped());
        std::vector<IncomingMessage> messages;
        ends[index].link->handle_packet(bytes, now, messages);
        for (IncomingMessage& message : messages)
          ends[index].deliveries.push_back({std::move(message.bytes), now});
      }
    }
  }

  PathOptions options;
  std::function<bool(const Packet&)> is_dropped;  // May be empty.
  MonotonicTime now{1h};
  std::array<End, 2> ends;

 private:
  void flush_end(std::size_t index) {
    End& end = ends[index];
    for (std::string bytes; end.link->write_packet(bytes, now);) {
      const std::size_t size = bytes.size() + 58;
      if (size > options.mtu) continue;
      end.sent_bytes += size;
      ++end.sent_count;
      add_cross_traffic(end);
      if (!try_enqueue(end, size, now)) {
        ++end.overflow_count;
        continue;
      }
      const MonotonicTime departure_time = options.polices ? now : end.drain_time;
      Packet packet;
      parse_packet(bytes, packet);
      if (draw_loss(end, departure_time) || (is_dropped && is_dropped(packet))) continue;
      const MonotonicTime time =
          departure_time + options.delay + from_seconds(draw_ratio() * to_seconds(options.jitter));
      end.last_arrival_time = options.reorders ? time : std::max(time, end.last_arrival_time);
      packets_.emplace(end.last_arrival_time, std::pair(1 - index, bytes));
    }
  }

  void add_cross_traffic(End& end) {
    if (options.cross_rate == 0) end.cross_time = now;
    std::exponential_distribution<double> seconds(std::max(options.cross_rate, 1.0) / 1500);
    for (end.cross_time = std::max(end.cross_time, now - 1s); end.cross_time < now;
         end.cross_time += from_seconds(seconds(random_))) {
      try_enqueue(end, 1500, end.cross_time);
    }
  }

  bool try_enqueue(End& end, std::size_t size, MonotonicTime time) const {
    if (end.drain_time - time > options.max_queue_delay) return false;
    end.drain_time =
        std::max(end.drain_time, time) + from_seconds(static_cast<double>(size) / options.rate);
    return true;
  }

  bool draw_loss(End& end, MonotonicTime time) {
    if (options.burst_duration == Duration::zero()) return draw_ratio() < options.loss_ratio;
    std::exponential_distribution<double> seconds(1 / to_seconds(options.burst_duration));
    while (end.burst_end_time < time) {
      end.burst_start_time =
          end.burst_end_time + from_seconds(seconds(random_) / options.loss_ratio);
      end.burst_end_time = end.burst_start_time + from_seconds(seconds(random_));
    }
    return time >= end.burst_start_time;
  }

  double draw_ratio() { return std::uniform_real_distribution<double>()(random_); }

  std::mt19937_64 random_;
  std::multimap<MonotonicTime, std::pair<std::size_t, std::string>> packets_;
};

struct LiveResult {
  std::vector<Duration> frame_delays;  // Sorted, like heartbeat_delays.
  std::vector<Duration> heartbeat_delays;
  std::vector<double> send_rates;  // At each frame, sorted.
  std::size_t frame_count = 0;     // Sent.
  double overhead_ratio = 0;       // Of the bytes in both directions.
};

inline Duration get_percentile(const std::vector<Duration>& sorted, double percent) {
  return sorted.at(
      static_cast<std::size_t>(static_cast<double>(sorted.size() - 1) * percent / 100));
}

// Sends 6 Mbit/s: 30 frames/s of 23 KB with a keyframe of 138 KB every 2 s, and as many heartbeats.
inline LiveResult run_live_stream(TestPath& path, Duration duration) {
  constexpr Duration kInterval = 33'333us;
  const MonotonicTime start_time = path.now;
  const std::size_t start_bytes = path.ends[0].sent_bytes + path.ends[1].sent_bytes;
  path.ends[1].deliveries.clear();
  LiveResult result{.frame_count = static_cast<std::size_t>(duration / kInterval)};
  std::size_t payload_bytes = 0;
  for (std::size_t index = 0; index < result.frame_count; ++index) {
    std::string frame = std::to_string(index);
    frame.resize(index % 60 == 0 ? 138'000 : 23'000);
    payload_bytes += frame.size();
    path.send_message(Lane::kStream, std::move(frame));
    path.send_message(Lane::kDatagram, std::to_string(index));
    path.send_message(Lane::kDatagram, "0", 0, 1);
    path.run_for(kInterval);
    result.send_rates.push_back(path.ends[0].link->get_send_rate());
  }
  path.run_for(1s);
  for (const auto& [bytes, time] : std::exchange(path.ends[1].deliveries, {})) {
    (bytes.size() < 100 ? result.heartbeat_delays : result.frame_delays)
        .push_back(time - start_time - std::stoi(bytes) * kInterval);
  }
  std::ranges::sort(result.send_rates);
  std::ranges::sort(result.frame_delays);
  std::ranges::sort(result.heartbeat_delays);
  const std::size_t bytes = path.ends[0].sent_bytes + path.ends[1].sent_bytes - start_bytes;
  result.overhead_ratio = static_cast<double>(bytes) / static_cast<double>(payload_bytes) - 1;
  return result;
}

// Keeps kBulk backlogged. Returns the delivered bytes per second.
inline double run_bulk_transfer(TestPath& path, Duration duration) {
  constexpr std::size_t kSize = 500'000;
  double bytes = 0;
  for (const MonotonicTime end_time = path.now + duration; path.now < end_time;) {
    while (path.ends[0].link->get_queued_bytes() < 8 * kSize) {
      path.send_message(Lane::kBulk, std::string(kSize, 'x'));
    }
    path.run_for(10ms);
    bytes += static_cast<double>(std::exchange(path.ends[1].deliveries, {}).size() * kSize);
  }
  return bytes / to_seconds(duration);
}

}  // namespace vmesh::link
