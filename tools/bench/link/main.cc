// Delays and drops the frames of a tap device. vmesh-bench starts it as
// `vmesh-link TAP_DESCRIPTOR SEED`. Each line of standard input replaces the settings, and is
// answered with an empty line. At the end of the input, it prints its counters as JSON and exits.

#include <arpa/inet.h>
#include <net/ethernet.h>
#include <netinet/ip.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <cmath>
#include <cstring>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>
#include <system_error>

#include "link_model.h"

namespace vmesh::bench {
namespace {

// Each frame follows a virtio_net_hdr, which spares the kernel the checksum in both directions.
constexpr std::size_t kEthernetOffset = 10;
constexpr std::size_t kIpOffset = kEthernetOffset + sizeof(ether_header);
// The address that link_emulator.py gives the tap device.
constexpr std::array<char, ETH_ALEN> kTapAddress = {2, 0, 0, 0, 0, 1};
// While frames are in flight, the tap is polled at this interval instead of waking the process.
constexpr timespec kPollInterval{0, 200'000};
// Reading comes first, because a frame's delay starts only then.
constexpr int kMaxReadsPerBatch = 1024;
constexpr int kMaxWritesPerBatch = 64;
constexpr std::size_t kMaxQueuedBytes = std::size_t{1} << 30;

Seconds get_time() {
  return std::chrono::duration<Seconds>(std::chrono::steady_clock::now().time_since_epoch())
      .count();
}

LinkSettings parse_settings(const nlohmann::json& json) {
  LinkSettings settings{.hosts = {},
                        .delay = json.at("delay_s"),
                        .jitter = json.at("jitter_s"),
                        .loss_fraction = json.at("loss_fraction"),
                        .mean_burst = json.at("mean_burst_s")};
  for (const auto& [address, host] : json.at("hosts").items()) {
    settings.hosts[inet_addr(address.c_str())] = {host.at("cabinet"), host.at("extra_delay_s")};
  }
  return settings;
}

class Emulator {
 public:
  Emulator(int tap_descriptor, std::uint64_t seed) : tap_(tap_descriptor), model_(seed) {}

  void run() {
    std::array<pollfd, 2> inputs{{{STDIN_FILENO, POLLIN, 0}, {tap_, POLLIN, 0}}};
    for (bool is_idle = true;;) {
      if (is_idle && frames_.empty()) {
        ppoll(inputs.data(), 2, nullptr, nullptr);
        drain_time_ = get_time();
      } else {
        const timespec timeout = is_idle ? kPollInterval : timespec{};
        ppoll(inputs.data(), 1, &timeout, nullptr);
      }
      if (inputs[0].revents != 0 && !read_settings()) return;
      const bool has_read_all = read_frames();
      is_idle = write_due_frames() && has_read_all;
    }
  }

  [[nodiscard]] nlohmann::json get_counters() const {
    return {{"packet_count", packet_count_},
            {"byte_count", byte_count_},
            {"lost_count", lost_count_},
            {"overflow_count", overflow_count_},
            {"max_packet_bytes", max_packet_bytes_},
            {"lateness_us", lateness_.get_buckets()}};
  }

 private:
  struct Frame {
    std::string bytes;
    Seconds max_read_delay = 0;  // An upper bound of its wait in the tap's queue.
  };

  // Returns false at the end of the input.
  bool read_settings() {
    std::string line;
    if (!std::getline(std::cin, line)) return false;
    model_.set_settings(parse_settings(nlohmann::json::parse(line)));
    std::cout << '\n' << std::flush;
    return true;
  }

  // Returns true if the tap has no more frames.
  bool read_frames() {
    for (int index = 0; index < kMaxReadsPerBatch; ++index) {
      const ssize_t size = read(tap_, buffer_.data(), buffer_.size());
      if (size < 0) {
        if (errno != EAGAIN) throw std::system_error(errno, std::system_category(), "read");
        drain_time_ = get_time();
        return true;
      }
      add_frame(size);
    }
    return false;
  }

  void add_frame(std::size_t size) {
    ether_header ethernet{};
    iphdr ip{};
    std::memcpy(&ethernet, &buffer_[kEthernetOffset], sizeof(ethernet));
    std::memcpy(&ip, &buffer_[kIpOffset], sizeof(ip));
    // The kernel sends IPv6 neighbor discovery on any new interface.
    if (ethernet.ether_type != htons(ETHERTYPE_IP)) return;
    ++packet_count_;
    byte_count_ += size - kIpOffset;
    max_packet_bytes_ = std::max(max_packet_bytes_, size - kIpOffset);
    const Seconds now = get_time();
    const std::optional<Seconds> arrival = model_.send_packet(ip.saddr, ip.daddr, now);
    if (!arrival) {
      ++lost_count_;
    } else if (queued_bytes_ + size > kMaxQueuedBytes) {
      ++overflow_count_;
    } else {
      std::ranges::copy(kTapAddress, &buffer_[kEthernetOffset]);
      queued_bytes_ += size;
      frames_.emplace(*arrival, Frame{{buffer_.data(), size}, now - drain_time_});
    }
  }

  // Returns true if no more frames are due.
  bool write_due_frames() {
    for (int index = 0; index < kMaxWritesPerBatch; ++index) {
      const Seconds now = get_time();
      if (frames_.empty() || frames_.begin()->first > now) return true;
      const auto& [arrival, frame] = *frames_.begin();
      lateness_.add_sample(now - arrival + frame.max_read_delay,
                           std::llround((now - std::exchange(write_time_, now)) * 1e6));
      if (write(tap_, frame.bytes.data(), frame.bytes.size()) < 0) ++overflow_count_;
      queued_bytes_ -= frame.bytes.size();
      frames_.erase(frames_.begin());
    }
    return false;
  }

  int tap_;
  LinkModel model_;
  std::array<char, kIpOffset + IP_MAXPACKET> buffer_{};
  std::multimap<Seconds, Frame> frames_;  // By arrival time, and then in the order of reading.
  std::size_t queued_bytes_ = 0;
  Seconds drain_time_ = 0;  // When the tap's queue was last empty.
  std::uint64_t packet_count_ = 0;
  std::uint64_t byte_count_ = 0;
  std::uint64_t lost_count_ = 0;      // By the model.
  std::uint64_t overflow_count_ = 0;  // Dropped against the model.
  std::size_t max_packet_bytes_ = 0;
  Seconds write_time_ = get_time();
  // Weighted by the microseconds since the previous frame, so it is what a packet sent at a random
  // time gets. By packets, a few bulk transfers at memory speed would outweigh the whole run.
  Histogram lateness_;
};

}  // namespace
}  // namespace vmesh::bench

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    std::cerr << "Usage: vmesh-link TAP_DESCRIPTOR SEED (started by vmesh-bench)\n";
    return 2;
  }
  try {
    vmesh::bench::Emulator emulator(std::stoi(arguments[1]), std::stoull(arguments[2]));
    emulator.run();
    std::cout << emulator.get_counters() << '\n';
  } catch (const std::exception& error) {
    std::cerr << "vmesh-link: " << error.what() << '\n';
    return 1;
  }
  return 0;
}
