#pragma once

#include <cstdint>

namespace vmesh::http {

// Makes the kernel answer only `share` of the SYN packets for the socket `listener`, at random.
// 1 removes the filter. Returns false if the kernel refuses, as some do without CAP_NET_ADMIN. It
// then answers all.
bool set_answered_syn_share(int listener, double share);

// Includes those for which the listener's backlog had no room. Wraps around at 2^32.
[[nodiscard]] std::uint32_t count_dropped_syns(int listener);

}  // namespace vmesh::http
