#include "host/etcd_crl_writer.h"

#include <algorithm>

#include "security/etcd_crl.h"

namespace vmesh::control {
namespace {

constexpr Duration kWriteInterval = 1s;

}  // namespace

void EtcdCrlWriter::handle_message(const NodeId& source, const pb::Message& message) {
  if (has_replaced_file_ || !message.has_control()) return;
  peer_digests_[source] = message.revocation_digest();
  has_node_report_ |= message.control().has_report_request();
}

bool EtcdCrlWriter::has_peer_agreement() const {
  return has_node_report_ && std::ranges::all_of(peer_digests_, [&](const auto& entry) {
           return entry.second == list_.get_digest();
         });
}

void EtcdCrlWriter::update_file(bool hears_fleet, MonotonicTime now) {
  const bool replaces_file = !has_replaced_file_ && hears_fleet && has_peer_agreement();
  if ((written_digest_ == list_.get_digest() && !replaces_file) ||
      !write_throttle_.try_acquire(now, kWriteInterval)) {
    return;
  }
  if (replaces_file) {
    security::write_etcd_crl(path_, list_.get_ids());
    has_replaced_file_ = true;
    peer_digests_.clear();
  } else {
    security::extend_etcd_crl(path_, list_.get_ids());
  }
  written_digest_ = list_.get_digest();
}

}  // namespace vmesh::control
