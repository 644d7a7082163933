#pragma once

#include <cstdint>
#include <vector>

#include "core/time.h"
#include "proto/directory.pb.h"

namespace vmesh {

// What a node's state machines need from its configuration.
struct Settings {
  pb::NodeInfo self;
  std::vector<pb::NodeInfo> controllers;  // Only id, host and peer_port are set.
  // Random for each process, and never stored. With it, the SRT gateway attests in a HELLO that its
  // caller has the passphrase.
  std::string srt_gateway_secret;

  Duration lease_duration = 660ms;
  Duration heartbeat_interval = 50ms;
  // A primary that renews but appends nothing for this long, with frames available, is deposed.
  Duration progress_timeout = 1500ms;
  // Most media in one chunk. See log::BatchSchedule.
  Duration chunk_duration = 500ms;
  // The ingest node replicates frames in batches of up to this duration. 0 sends each at once.
  Duration frame_batch_duration = 500ms;
  // A session ends this long after its last frame.
  Duration session_timeout = 10s;
  // A rendition that lags by more than this cannot backfill, and returns under a new name.
  Duration max_backfill_lag = 20s;

  std::uint64_t repair_bytes_per_second = 32 << 20;
  std::uint64_t cache_bytes = 256 << 20;
  // Committed chunks are pushed ahead of their segment once this many bytes have accumulated. Fewer
  // fit into TCP's initial congestion window, and would gain nothing.
  std::uint64_t min_chunk_push_bytes = 16 << 10;
  // A segment up to this size travels in its notice, together with the others of its ladder.
  std::uint64_t max_inline_segment_bytes = 16 << 10;
  // The shape of the relay tree, which all nodes must share. Only the simulator changes it, to get
  // every position and `busy` replies with few nodes.
  std::size_t root_cabinet_count = 60;
  std::size_t max_channel_peer_count = 128;  // P28.
  std::uint64_t wal_file_bytes = 32 << 20;
  // The replicas' shares of the disk leave this much free. See log::DiskBudget.
  std::uint64_t disk_reserve_bytes = 64 << 20;
};

}  // namespace vmesh
