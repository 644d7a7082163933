#include "media/srt_gateway.h"

#include <fcntl.h>
#include <poll.h>
#include <srt/access_control.h>
#include <srt/srt.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <bit>
#include <csignal>
#include <memory>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "client/broadcaster.h"
#include "client/media_input.h"
#include "core/channel.h"
#include "encoding/confinement.h"
#include "encoding/media_launcher.h"
#include "media/node_link.h"
#include "media/stream_input.h"
#include "source/publish_address.h"
#include "system/file_descriptor.h"

namespace vmesh::media {
namespace {

// Outlasts a 4 s outage. libsrt raises any value to 16 of its 300 ms expiry intervals.
constexpr int kPeerIdleTimeoutMs = 6000;
// libsrt breaks a connection whose sequence numbers jump beyond its receive buffer. This many
// packets of 1,316 bytes cover kPeerIdleTimeoutMs at 100 Mbit/s.
constexpr int kReceivePacketCount = 60'000;
constexpr int kReceiveBufferSize = kReceivePacketCount * (1500 - 28);  // SRTO_MSS, less IP and UDP.
constexpr int kPollTimeoutMs = 100;
constexpr int kMaxPublisherCount = 64;
constexpr Duration kIdleTimeout = 30s;
constexpr Duration kAcceptTimeout = 2s;
// After its latency buffer is empty, a closed connection has this long to end its session.
constexpr Duration kSessionEndTimeout = 2s;
// A connection that breaks after this long without data has timed out, and was not closed.
constexpr Duration kMinInterruptionDuration = std::chrono::milliseconds(kPeerIdleTimeoutMs) - 1s;
// The listen callback blocks the thread that receives for all publishers, and a node may need a
// round trip to a controller before it answers.
constexpr Duration kShortAdmissionTimeout = 10ms;
constexpr Duration kLongAdmissionTimeout = 100ms;
constexpr Duration kLongWaitInterval = 1s;
constexpr Duration kIdleLookupTimeout = 1500ms;  // With no publisher to delay.

// libsrt's receiving thread runs its timers between blocking reads, and spins on a non-blocking
// socket. Without a publisher it has no timer to run.
void set_receive_timeout(bool has_publisher) {
  const timeval timeout = has_publisher ? timeval{.tv_usec = 10'000} : timeval{.tv_sec = 5};
  ::setsockopt(STDIN_FILENO, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
}

int get_reject_reason(std::string_view code) {
  if (code == "unauthorized") return SRT_REJX_UNAUTHORIZED;
  if (code == "unencrypted" || code == "channel_suspended") return SRT_REJX_FORBIDDEN;
  if (code == "unknown_channel") return SRT_REJX_NOTFOUND;
  if (code == "codec_mismatch") return SRT_REJX_NOTSUP_MEDIA;
  if (code == "overloaded") return SRT_REJX_OVERLOAD;
  return code == "bad_url" ? SRT_REJX_BAD_REQUEST : SRT_REJX_DOWN;
}

void set_passphrase(SRTSOCKET socket, const std::string& passphrase) {
  if (srt_setsockflag(socket, SRTO_PASSPHRASE, passphrase.data(),
                      static_cast<int>(passphrase.size())) != 0) {
    throw Error("unavailable", "cannot set SRTO_PASSPHRASE: {}", srt_getlasterror_str());
  }
}

// Writes in the framing of LossyInput. Returns false if the demultiplexer has exited.
bool write_payload(int output, std::string_view payload) {
  const auto size = std::bit_cast<std::array<char, sizeof(PayloadSize)>>(
      static_cast<PayloadSize>(payload.size()));
  const std::string bytes = std::string(size.begin(), size.end()).append(payload);
  return ::write(output, bytes.data(), bytes.size()) == std::ssize(bytes);
}

// Measures how long a connection had received no packet when it broke. The times at which packets
// are delivered cannot show that, since the latency buffer delays them.
class SilenceMeter {
 public:
  void sample_socket(SRTSOCKET socket) {
    const MonotonicTime now = MonotonicClock::now();
    SRT_TRACEBSTATS statistics{};
    if (!throttle_.try_acquire(now, std::chrono::milliseconds(kPollTimeoutMs)) ||
        srt_getsockstate(socket) != SRTS_CONNECTED ||
        srt_bstats(socket, &statistics, /*clear=*/0) != 0) {
      return;
    }
    if (std::exchange(packet_count_, statistics.pktRecvTotal) != statistics.pktRecvTotal)
      arrival_time_ = now;
    silence_ = now - arrival_time_;
  }

  [[nodiscard]] Duration get_silence() const { return silence_; }

 private:
  Throttle throttle_;
  std::int64_t packet_count_ = -1;
  MonotonicTime arrival_time_;
  Duration silence_{};
};

class Publisher;
using PublisherList = std::vector<std::weak_ptr<const Publisher>>;

// One publisher, from its handshake to the end of its session.
class Publisher {
 public:
  Publisher(const NodeLink& node, SRTSOCKET socket, client::BroadcastConfig config)
      : node_(node), socket_(socket), config_(std::move(config)) {}

  // libsrt checks the encryption settings after the listen callback. A caller that it then refuses
  // must not replace the channel's session. `earlier_publishers` are those of every channel.
  void run_after_handshake(const PublisherList& earlier_publishers) {
    if (wait_for_handshake()) {
      run(earlier_publishers);
    } else {
      report_handshake_failure();
    }
    is_finished_ = true;
  }

 private:
  void report_handshake_failure() const {
    node_.report_failure(
        config_.srt_attestation
            ? Error("unauthorized", "the SRT passphrase is missing, or is not that of channel {}",
                    config_.channel)
            : Error("unauthorized",
                    "the SRT handshake failed; a stream id with s=KEY takes no passphrase"),
        config_.channel);
  }

  void run(const PublisherList& earlier_publishers) {
    std::array<int, 2> ends{};
    if (::pipe2(ends.data(), O_CLOEXEC) != 0) {
      srt_close(socket_);
      return node_.report_failure(Error("overloaded", "the SRT gateway cannot create a pipe"),
                                  config_.channel);
    }
    const std::jthread receiver([this, output = http::FileDescriptor(ends[1])]() mutable {
      copy_packets(http::FileDescriptor(std::move(output)).get_value());
    });
    const http::FileDescriptor read_end(ends[0]);
    try {
      client::MediaInput input({"--srt", "-"}, read_end.get_value());
      config_.input = &input;
      config_.is_input_interrupted = [this] { return is_interrupted_.load(); };
      config_.is_sender_gone = [this] { return is_caller_gone(); };
      config_.is_buffer_filling = [this] { return is_buffer_filling(); };
      for (const auto& publisher : earlier_publishers) wait_for_closed_publisher(publisher);
      client::publish_session(config_);
    } catch (const Error& error) {
      // The node has recorded the refusal of a session itself.
      node_.report_failure(Error(error.get_code(), "{} (channel {})", error.get_message(),
                                 describe_client_name(config_.channel)));
    }
    is_finished_ = true;
  }

  [[nodiscard]] bool is_caller_gone() const { return srt_getsockstate(socket_) >= SRTS_BROKEN; }

  // This publisher's HELLO would replace a session whose last packets are in its latency buffer.
  void wait_for_closed_publisher(const std::weak_ptr<const Publisher>& publisher) const {
    const std::shared_ptr<const Publisher> other = publisher.lock();
    if (!other || other->config_.channel != config_.channel || !other->is_caller_gone()) return;
    while (MonotonicClock::now() < other->end_deadline_.load() && !other->is_finished_)
      std::this_thread::sleep_for(2ms);
  }

  // Returns false if the handshake failed.
  [[nodiscard]] bool wait_for_handshake() const {
    const MonotonicTime deadline = MonotonicClock::now() + kAcceptTimeout;
    while (srt_getsockstate(socket_) < SRTS_CONNECTED && MonotonicClock::now() < deadline) {
      std::this_thread::sleep_for(2ms);
    }
    return srt_getsockstate(socket_) == SRTS_CONNECTED;
  }

  // Copies from the socket to `output` until either closes, or the session ends.
  void copy_packets(int output) {
    // A blocking srt_recv that the peer's shutdown interrupts consumes a packet, and then fails.
    const bool blocks = false;
    srt_setsockflag(socket_, SRTO_RCVSYN, &blocks, sizeof(blocks));
    const int poll_id = srt_epoll_create();
    const int events = SRT_EPOLL_IN | SRT_EPOLL_ERR;
    srt_epoll_add_usock(poll_id, socket_, &events);
    std::array<char, SRT_LIVE_MAX_PLSIZE> packet{};
    std::optional<std::int32_t> next_sequence;
    SilenceMeter silence_meter;
    while (!is_finished_) {
      silence_meter.sample_socket(socket_);
      SRT_MSGCTRL control = srt_msgctrl_default;
      const int size = srt_recvmsg2(socket_, packet.data(), packet.size(), &control);
      if (size == SRT_ERROR && srt_getlasterror(nullptr) == SRT_EASYNCRCV) {
        SRT_EPOLL_EVENT event;
        srt_epoll_uwait(poll_id, &event, 1, kPollTimeoutMs);
        continue;
      }
      if (size <= 0 && wait_for_buffered_packet()) continue;
      if (size <= 0) {
        is_interrupted_ = silence_meter.get_silence() >= kMinInterruptionDuration;
        break;
      }
      const bool follows_loss = next_sequence && control.pktseq != *next_sequence;
      next_sequence = control.pktseq == INT32_MAX ? 0 : control.pktseq + 1;
      if (follows_loss && !write_payload(output, {})) break;
      if (!write_payload(output, {packet.data(), static_cast<std::size_t>(size)})) break;
    }
    end_deadline_ = MonotonicClock::now() + kSessionEndTimeout;
    srt_epoll_release(poll_id);
    srt_close(socket_);
  }

  // After the peer closes, srt_recv fails whenever the next packet of the latency buffer is not yet
  // due. Returns false if the buffer is empty.
  [[nodiscard]] bool wait_for_buffered_packet() const {
    if (get_buffered_packet_count() == 0) return false;
    std::this_thread::sleep_for(2ms);
    return true;
  }

  // True if the packets that are due take half of the space that the latency leaves. The buffer of
  // a closed connection has no statistics, and no longer grows.
  [[nodiscard]] bool is_buffer_filling() const {
    SRT_TRACEBSTATS statistics{};
    if (srt_bistats(socket_, &statistics, /*clear=*/0, /*instantaneous=*/1) != 0) return false;
    const std::int64_t due_ms = statistics.msRcvBuf - statistics.msRcvTsbPdDelay;
    return due_ms > 0 && statistics.pktRcvBuf * due_ms / statistics.msRcvBuf >
                             kReceivePacketCount - statistics.pktRcvBuf;
  }

  [[nodiscard]] int get_buffered_packet_count() const {
    int packet_count = 0;
    int size = sizeof(packet_count);
    return srt_getsockflag(socket_, SRTO_RCVDATA, &packet_count, &size) == 0 ? packet_count : 0;
  }

  const NodeLink& node_;
  SRTSOCKET socket_;
  client::BroadcastConfig config_;
  std::atomic<bool> is_finished_ = false;
  std::atomic<bool> is_interrupted_ = false;
  std::atomic<MonotonicTime> end_deadline_ = MonotonicTime::max();
};

class Gateway {
 public:
  explicit Gateway(GatewayOptions options) : options_(std::move(options)) {}

  [[noreturn]] void run() {
    const SRTSOCKET listener = open_listener();
    std::thread([listener] {
      while (true) srt_accept(listener, nullptr, nullptr);  // Publisher already has the socket.
    }).detach();
    // These report POLLHUP once the node has exited, or once no demultiplexer runs or can start.
    std::array peers{pollfd{.fd = STDOUT_FILENO}, pollfd{.fd = codec::get_launcher_descriptor()}};
    while (::poll(peers.data(), peers.size(), 1000) <= 0) {
      // No caller is admitted between this check and the exit.
      const std::lock_guard lock(count_mutex_);
      if (publisher_count_ == 0 && MonotonicClock::now() - count_time_ >= kIdleTimeout)
        std::_Exit(0);
    }
    std::_Exit(0);
  }

 private:
  SRTSOCKET open_listener() {
    ::fcntl(STDIN_FILENO, F_SETFL, 0);  // See set_receive_timeout.
    srt_startup();
    srt_setloglevel(LOG_CRIT);  // Lower levels can quote a stream id.
    const SRTSOCKET listener = srt_create_socket();
    srt_setsockflag(listener, SRTO_PEERIDLETIMEO, &kPeerIdleTimeoutMs, sizeof(int));
    srt_setsockflag(listener, SRTO_FC, &kReceivePacketCount, sizeof(int));  // Limits SRTO_RCVBUF.
    srt_setsockflag(listener, SRTO_RCVBUF, &kReceiveBufferSize, sizeof(int));
    const auto callback = [](void* self, SRTSOCKET socket, int, const sockaddr*, const char* id) {
      const int reject_reason = static_cast<Gateway*>(self)->admit_publisher(socket, id);
      if (reject_reason != 0) srt_setrejectreason(socket, reject_reason);
      return reject_reason == 0 ? 0 : -1;
    };
    if (srt_listen_callback(listener, callback, this) != 0 ||
        srt_bind_acquire(listener, STDIN_FILENO) != 0 ||
        srt_listen(listener, kMaxPublisherCount) != 0) {
      node_.report_failure(Error("listen_failed", "{}", srt_getlasterror_str()));
      std::_Exit(1);
    }
    add_publisher_count(0);
    return listener;
  }

  // Returns a reject reason, or 0.
  int admit_publisher(SRTSOCKET socket, const char* stream_id) {
    source::PublishAddress address;
    try {
      address = source::parse_srt_stream_id(stream_id);
      if (publisher_count_ >= kMaxPublisherCount) {
        throw Error("overloaded", "the node has its limit of {} SRT publishers",
                    kMaxPublisherCount);
      }
      const bool may_wait =
          long_wait_throttle_.try_acquire(MonotonicClock::now(), kLongWaitInterval);
      const Duration timeout = may_wait ? kLongAdmissionTimeout : kShortAdmissionTimeout;
      if (address.stream_key.empty()) {
        const NodeLink::Admission admission = node_.fetch_admission(
            address, publisher_count_ == 0 && may_wait ? kIdleLookupTimeout : timeout);
        set_passphrase(socket, admission.passphrase);
        start_publisher(socket, address, {{address.srt_token, admission.gateway_secret}});
        return 0;
      }
      if (options_.requires_passphrase) {
        throw Error("unencrypted",
                    "require_encrypted_ingest=true, but the stream id has s=KEY; rotate the key of "
                    "channel {}",
                    describe_client_name(address.channel));
      }
      node_.check_stream_key(address, timeout);
      start_publisher(socket, address, std::nullopt);
      return 0;
    } catch (const Error& error) {
      node_.report_failure(error, address.channel);
      return get_reject_reason(error.get_code());
    }
  }

  void start_publisher(SRTSOCKET socket, const source::PublishAddress& address,
                       const std::optional<SrtAttestation>& attestation) {
    const cluster::Process node{
        .id = options_.host, .host = options_.host, .ingest_port = options_.ingest_port};
    auto publisher =
        std::make_shared<Publisher>(node_, socket,
                                    client::BroadcastConfig{.channel = address.channel,
                                                            .stream_key = address.stream_key,
                                                            .srt_attestation = attestation,
                                                            .role = address.role,
                                                            .nodes = {node},
                                                            .progress_timeout = 10s});
    add_publisher_count(1);
    std::erase_if(publishers_, [](const auto& entry) { return entry.expired(); });
    std::thread([this, publisher, earlier_publishers = publishers_] {
      publisher->run_after_handshake(earlier_publishers);
      add_publisher_count(-1);
    }).detach();
    publishers_.push_back(publisher);
  }

  void add_publisher_count(int change) {
    const std::lock_guard lock(count_mutex_);
    count_time_ = MonotonicClock::now();
    set_receive_timeout((publisher_count_ += change) > 0);
  }

  GatewayOptions options_;
  NodeLink node_{STDOUT_FILENO};
  std::mutex count_mutex_;
  std::atomic<int> publisher_count_ = 0;
  MonotonicTime count_time_;  // Of the last change of publisher_count_.
  Throttle long_wait_throttle_;
  PublisherList publishers_;  // Only the listen callback uses it.
};

}  // namespace

void run_srt_gateway(const GatewayOptions& options) {
  std::signal(SIGPIPE, SIG_IGN);
  if (codec::confine_gateway(options.ingest_port) == 0) {
    codec::start_media_launcher({"demux", "--srt", "-"});
    codec::confine_network_process();
  }
  Gateway(options).run();
}

}  // namespace vmesh::media
