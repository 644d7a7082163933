#pragma once

#include <map>

#include "control/controller_core.h"
#include "etcd/etcd_client.h"
#include "host/controller_config.h"
#include "host/etcd_crl_writer.h"
#include "host/etcd_member_manager.h"
#include "host/process.h"
#include "host/tombstone_file.h"
#include "net/admin_server.h"
#include "net/peer_transport.h"
#include "webhook/webhook_sender.h"

namespace vmesh::control {

// The controller process: it connects a ControllerCore to etcd, the peer transport and the admin
// port, all on one thread.
class ControllerServer {
 public:
  // Locks the data directory and binds the ports. Throws Error if that fails.
  explicit ControllerServer(ControllerConfig config);

  // Returns after SIGINT, SIGTERM or stop().
  void run();
  void stop() { process_.stop(); }  // Thread-safe.

 private:
  void add_routes();
  void add_control_route(std::string method, std::string path, ControlRequest::Kind kind,
                         net::Access access = net::Access::kAdmin);
  void add_metrics();
  void add_input_metrics();
  void add_webhook_metrics();
  void handle_input(ControllerInput input);
  void execute_effect(ControllerEffect& effect);
  void report_store_result(const std::string& error);
  void update_etcd_crl();

  const ControllerConfig config_;
  const std::shared_ptr<security::MutualTlsContext> credentials_;
  const std::shared_ptr<security::MutualTlsContext> etcd_credentials_ =
      std::make_shared<security::MutualTlsContext>(config_.process.credentials_directory,
                                                   security::TrustDomain::kEtcd);
  node::Process process_;
  ControllerCore core_;
  TombstoneFile tombstone_file_;
  EtcdCrlWriter crl_writer_{config_.etcd.crl_file, process_.get_revocations().get_list()};
  net::PeerTransport transport_;
  net::AdminServer admin_server_;
  EtcdClient etcd_;
  EtcdMemberManager etcd_members_;
  webhook::WebhookSender webhooks_{
      process_.get_io_context(), config_.allows_private_webhooks,
      [this](events::WebhookResult result) { handle_input(std::move(result)); }};
  RequestId last_request_id_ = 0;
  std::map<RequestId, net::AdminResponder> responders_;
  bool is_store_available_ = true;
  Throttle store_warning_throttle_;
};

}  // namespace vmesh::control
