#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <cstdint>
#include <functional>

namespace vmesh::net {

// In descending order. Finishing handshakes before starting others bounds the number in progress,
// so that an overloaded process completes some in time instead of all too late.
enum class HandshakePriority : std::uint8_t { kUrgent, kStarted, kNew };

// Runs `compute` on the one handshake thread of the executor's io_context, so that public-key
// operations do not delay heartbeats, and then `finish` on the executor. Steps start in the order
// of their priorities, and then of these calls.
void queue_handshake_step(const boost::asio::any_io_executor& executor, HandshakePriority priority,
                          std::function<void()> compute, std::function<void()> finish);

}  // namespace vmesh::net
