#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "sim/cluster.h"
#include "sim/history.h"

namespace vmesh::sim {

inline constexpr Duration kHedgeInterval = 300ms;

[[nodiscard]] ViewerRequest create_part_request(ViewerRequest::Kind kind, const RenditionKey& key,
                                                MediaId part);
[[nodiscard]] bool is_shed(const ViewerResponse& response);

// Sends viewers' requests, and records every response in the history.
class ViewerClient {
 public:
  // Returns true if the response ends the retries.
  using Acceptor = std::function<bool(NodeHost&, const ViewerResponse&)>;

  ViewerClient(Cluster& cluster, History& history) : cluster_(cluster), history_(history) {}

  void send_request(NodeHost& node, const ViewerRequest& request,
                    const NodeHost::ResponseCallback& callback);
  // Asks `node` now, a node of the next cabinet after `first_timeout`, and another every 300 ms.
  void send_hedged_request(NodeHost& node, const ViewerRequest& request, Duration first_timeout,
                           Acceptor accept);

  // Asks `node` every 300 ms.
  void send_repeated_request(NodeHost& node, const ViewerRequest& request, Acceptor accept);

  [[nodiscard]] Cluster& get_cluster() const { return cluster_; }
  [[nodiscard]] History& get_history() const { return history_; }

 private:
  // Follows at most `redirect_count` redirects.
  void follow_redirects(NodeHost& node, const ViewerRequest& request, int redirect_count,
                        const std::shared_ptr<Acceptor>& accept);
  void send_attempt(NodeHost& node, const ViewerRequest& request, Duration timeout,
                    bool changes_node, const std::shared_ptr<Acceptor>& accept);

  Cluster& cluster_;
  History& history_;
};

// Follows the live edge of one rendition with blocking reloads, and fetches each new segment.
class Probe {
 public:
  Probe(ViewerClient& client, RenditionKey key);
  Probe(const Probe&) = delete;
  Probe& operator=(const Probe&) = delete;

  [[nodiscard]] const RenditionKey& get_key() const { return key_; }
  [[nodiscard]] NodeHost& get_node() const { return *node_; }
  [[nodiscard]] Sequence get_next_sequence() const { return next_sequence_; }
  // Each describes the last segment fetched.
  [[nodiscard]] MonotonicTime get_advance_time() const { return advance_time_; }
  [[nodiscard]] Duration get_segment_delay() const { return segment_delay_; }
  [[nodiscard]] std::size_t get_shed_count() const { return shed_count_; }

 private:
  void reload_playlist(std::optional<Sequence> sequence);
  void fetch_segment(Sequence sequence);
  void rejoin_channel();

  ViewerClient& client_;
  Environment& environment_;
  RenditionKey key_;
  NodeHost* node_;
  Sequence next_sequence_ = 0;
  MonotonicTime advance_time_;
  Duration segment_delay_{};
  std::size_t shed_count_ = 0;
};

// Fetches each part of the rendition that `probe` follows, as a low-latency player does.
class PartProbe {
 public:
  PartProbe(ViewerClient& client, const Probe& probe);
  PartProbe(const PartProbe&) = delete;
  PartProbe& operator=(const PartProbe&) = delete;

  [[nodiscard]] MonotonicTime get_advance_time() const { return advance_time_; }

 private:
  // Starts at the live edge.
  void restart();
  void reload_playlist(std::optional<MediaId> awaited);
  void fetch_part(MediaId part);

  ViewerClient& client_;
  Environment& environment_;
  const Probe& probe_;
  RenditionKey key_;
  NodeHost* node_;
  MonotonicTime advance_time_;
};

// Sends one request at a random node: a join, a playlist, a guessed segment URL or a rewind.
void send_random_request(ViewerClient& client, const Probe& probe);

}  // namespace vmesh::sim
