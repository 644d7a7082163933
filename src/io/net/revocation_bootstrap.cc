#include "net/revocation_bootstrap.h"

#include <algorithm>

namespace vmesh::net {
namespace {

constexpr Duration kRequestInterval = 500ms;

}  // namespace

bool RevocationBootstrap::can_check_node(const NodeId& node_id) const {
  return has_list() || std::ranges::any_of(responder_ids_, [&](const NodeId& id) {
           return id != node_id && !list_.contains(id);
         });
}

bool RevocationBootstrap::start_request(const NodeId& node_id) {
  return state_ != RevocationState::kCurrent && !responder_ids_.contains(node_id) &&
         request_throttles_[node_id].try_acquire(MonotonicClock::now(), kRequestInterval);
}

bool RevocationBootstrap::handle_node_list(const NodeId& source,
                                           const pb::Revocations& revocations) {
  if (!request_throttles_.contains(source)) return false;
  if (state_ == RevocationState::kCurrent) return true;
  responder_ids_.insert(source);
  for (const std::string& id : revocations.ids()) list_.add_provisional_id(id);
  return true;
}

bool RevocationBootstrap::handle_controller_message(const pb::Message& message) {
  if (state_ == RevocationState::kCurrent) return false;
  has_controller_list_ |= message.has_revocations();
  // A controller that hears few cabinets may itself be revoked, or have missed a revocation.
  const pb::ControlMessage& control = message.control();
  if (!control.has_report_response() || control.report_response().degraded()) return false;
  const std::uint64_t digest = message.revocation_digest();
  if (!has_controller_list_ && digest != 0 && digest != list_.get_digest()) return false;
  confirm_list();
  return true;
}

void RevocationBootstrap::confirm_list() {
  state_ = RevocationState::kCurrent;
  list_.clear_provisional_ids();
}

}  // namespace vmesh::net
