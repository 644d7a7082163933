#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <string>
#include <vector>

#include "codec/synthetic_segment.h"
#include "core/time.h"
#include "net/http_client.h"

namespace vmesh::client {

struct VerifiedSegment {
  std::string rendition;
  const codec::SyntheticSegment& segment;
  std::size_t size = 0;
  MonotonicTime arrival_time;
  net::HttpAddress address;  // The node that served it.
};

struct WatchConfig {
  std::string channel;
  std::string token;                    // For a signed channel.
  std::vector<net::HttpAddress> nodes;  // Viewer addresses, neighbors in different cabinets.
  // If set, every request uses HTTPS, whatever the scheme of a playlist's URL.
  std::shared_ptr<boost::asio::ssl::context> tls_context;
  std::vector<std::string> renditions;  // Empty selects all that the join offers.
  std::uint64_t segment_count = std::numeric_limits<std::uint64_t>::max();  // Per rendition.
  // Called from several threads.
  std::function<bool()> should_stop = [] { return false; };
  // Calls do not overlap. An exception ends the watch.
  std::function<void(const VerifiedSegment&)> on_segment;
};

// Joins the channel, and follows each rendition from the oldest listed segment on its own thread.
// Also asks other nodes when a segment is 300 ms overdue or a fetch stalls for 300 ms. Encodes each
// segment again from the source rendition's frames, and checks its link to the previous one.
// A rendition that ends or is shed continues under the next name that a join offers.
//
// Blocks until should_stop() or until each rendition has delivered segment_count segments. Throws
// Error if the join fails, and at the first violation: "wrong_bytes", "broken_chain",
// "bad_segment", "bad_playlist", "playlist_regressed", "segment_lost" or "source_unavailable".
void watch_channel(const WatchConfig& config);

}  // namespace vmesh::client
