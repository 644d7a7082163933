#pragma once

#include "core/time.h"

namespace vmesh::net {

struct TcpState {
  bool has_unacknowledged_data = false;
  // The retransmission timer is backing off, and its last attempt has had time to be answered. A
  // receiver that is merely slow, with a closed window, is not stalled.
  bool is_stalled = false;
  Duration round_trip_time{};
};

// Reads TCP_INFO. Returns the default value if that fails.
[[nodiscard]] TcpState get_tcp_state(int descriptor);

}  // namespace vmesh::net
