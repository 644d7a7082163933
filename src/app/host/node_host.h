#pragma once

#include <boost/asio/steady_timer.hpp>
#include <map>
#include <vector>

#include "encoding/encoder_pool.h"
#include "host/ingest_listeners.h"
#include "host/node_config.h"
#include "host/process.h"
#include "host/srt_launcher.h"
#include "http/viewer_server.h"
#include "net/admin_server.h"
#include "net/peer_transport.h"
#include "node/node_core.h"
#include "storage/directory_store.h"
#include "storage/evidence_file.h"
#include "storage/segment_store.h"
#include "storage/write_ahead_log.h"

namespace vmesh::node {

// Runs a NodeCore against real sockets, disks, encoders and time: it executes every Effect and
// produces every Input. Not thread-safe.
class NodeHost {
 public:
  // Recovers the data directory, then binds every port. Throws Error.
  explicit NodeHost(const NodeConfig& config);

  // Makes the caller the core thread, until SIGINT, or until the drain after SIGTERM ends.
  void run();

 private:
  [[nodiscard]] storage::Handlers create_storage_handlers();
  [[nodiscard]] NodeCore create_core(const Settings& settings);
  void add_admin_routes(const ProcessConfig& config);
  void add_metrics();
  void report_certificate_reload(const std::string& error);
  void set_faults(const net::EmulatedFaults& faults);
  void sample_resources();
  void schedule_sample(Duration interval);  // Counted from the last sample.
  void charge_peer_traffic();

  void post_input(Input input);  // Thread-safe.
  void handle_input(Input input);
  void execute_effect(Effect effect);
  void send_admin_response(AdminResponse response);

  const security::MutualTlsPointer credentials_;
  Process process_;
  storage::Disk disk_;
  storage::EvidenceFile evidence_file_;
  storage::WriteAheadLog wal_;
  storage::SegmentStore segment_store_;
  storage::DirectoryStore directory_store_;
  NodeCore core_;
  net::PeerTransport transport_;
  codec::EncoderPool encoder_pool_;
  http::ViewerServer viewer_server_;
  IngestListeners ingest_;
  SrtLauncher srt_launcher_;
  MonotonicTime input_time_ = MonotonicClock::now();
  std::uint64_t charged_peer_bytes_ = 0;
  net::AdminServer admin_server_;
  boost::asio::steady_timer sample_timer_;
  MonotonicTime sample_time_;

  std::vector<storage::WalCommand> wal_commands_;  // Of the current input.
  RequestId next_admin_request_id_ = 1;
  std::map<RequestId, net::AdminResponder> admin_responders_;
};

}  // namespace vmesh::node
