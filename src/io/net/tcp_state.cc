#include "net/tcp_state.h"

// The C library's tcp_info lacks the newer fields, and its header conflicts with this one.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

namespace vmesh::net {

TcpState get_tcp_state(int descriptor) {
  constexpr Duration kAcknowledgementMargin = 10ms;
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
  const Duration round_trip_time = std::chrono::microseconds(info.tcpi_rtt);
  // A packet that the local firewall or routing table refuses is not retransmitted; it backs off on
  // the window probe timer instead.
  const bool is_backing_off =
      info.tcpi_retransmits > 0 ||
      (info.tcpi_backoff > 0 && info.tcpi_unacked == 0 && info.tcpi_snd_wnd >= info.tcpi_snd_mss);
  const bool has_unacknowledged_data = info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0;
  const Duration silence =
      std::chrono::milliseconds(std::min(info.tcpi_last_data_sent, info.tcpi_last_ack_recv));
  return {.has_unacknowledged_data = has_unacknowledged_data,
          .is_stalled = has_unacknowledged_data && is_backing_off &&
                        silence > 2 * round_trip_time + kAcknowledgementMargin,
          .round_trip_time = round_trip_time};
}

}  // namespace vmesh::net
