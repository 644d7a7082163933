#pragma once

#include <boost/asio/steady_timer.hpp>
#include <map>
#include <vector>

#include "encoding/cpu_probe.h"
#include "encoding/encoder_pool.h"
#include "host/delivery_host.h"
#include "host/ingest_listeners.h"
#include "host/node_config.h"
#include "host/process.h"
#include "host/srt_launcher.h"
#include "net/admin_server.h"
#include "net/peer_transport.h"
#include "node/log_core.h"
#include "storage/directory_store.h"
#include "storage/evidence_file.h"
#include "storage/segment_store.h"
#include "storage/write_ahead_log.h"

namespace vmesh::node {

// Runs a LogCore against real sockets, disks, encoders and time: it executes every Effect and
// produces every Input. A DeliveryHost runs the node's other core. Not thread-safe.
class NodeHost {
 public:
  // Recovers the data directory, then binds every port. Throws Error.
  explicit NodeHost(const NodeConfig& config);

  // Makes the caller the log core's thread, until SIGINT, or until the drain after SIGTERM ends.
  void run();

 private:
  [[nodiscard]] storage::Handlers create_storage_handlers();
  [[nodiscard]] LogCore create_core(const Settings& settings);
  [[nodiscard]] net::RevocationState get_revocation_state() const;
  void add_admin_routes(const ProcessConfig& config);
  void add_metrics();
  void set_faults(const net::EmulatedFaults& faults);
  void sample_resources();

  void post_input(Input input);  // Thread-safe.
  void handle_input(Input input);
  void handle_requests();
  void execute_effects(std::vector<Effect> effects);
  void publish_updates();
  void queue_wal_command(storage::WalCommand command);
  void execute_effect(Effect effect);
  void send_admin_response(AdminResponse response);

  const std::shared_ptr<security::MutualTlsContext> credentials_;
  Process process_;
  storage::Disk disk_;
  storage::EvidenceFile evidence_file_;
  storage::WriteAheadLog wal_;
  storage::SegmentStore segment_store_;
  storage::DirectoryStore directory_store_;
  LogCore core_;
  net::PeerTransport transport_;
  codec::EncoderPool encoder_pool_;
  std::optional<codec::CpuProbe> cpu_probe_;  // Unless encoders only model their cost.
  Mailbox<DeliveryRequest> mailbox_;
  DeliveryHost delivery_;
  IngestListeners ingest_;
  SrtLauncher srt_launcher_;
  MonotonicTime input_time_ = MonotonicClock::now();
  net::AdminServer admin_server_;
  boost::asio::steady_timer sample_timer_;

  std::vector<storage::WalCommand> wal_commands_;  // Of the event loop's current turn.
  RequestId next_admin_request_id_ = 1;
  std::map<RequestId, net::AdminResponder> admin_responders_;
};

}  // namespace vmesh::node
