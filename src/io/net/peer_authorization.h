#pragma once

// What the holder of each role may send to the peer port.

#include "proto/message.pb.h"
#include "security/cluster_credentials.h"

namespace vmesh::net {

[[nodiscard]] inline bool is_peer_role(security::Role role) {
  return role == security::Role::kNode || role == security::Role::kController;
}

// A kind of control message is reserved for controllers unless it is listed here.
[[nodiscard]] inline bool is_authorized(security::Role source_role, const pb::Message& message) {
  if (source_role == security::Role::kController) return true;
  if (!message.has_control()) return !message.has_revocations();
  const pb::ControlMessage& control = message.control();
  return control.has_report_request() || control.has_probe() || control.has_lookup_request() ||
         control.has_upload_request() || control.has_sync_response() ||
         control.has_activated_channel_id() || control.has_event_report();
}

}  // namespace vmesh::net
