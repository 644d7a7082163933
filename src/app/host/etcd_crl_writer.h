#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <utility>

#include "core/ids.h"
#include "core/time.h"
#include "proto/message.pb.h"
#include "security/revocation_list.h"

namespace vmesh::control {

// Keeps etcd_crl_file current. The file outlives a controller's data directory, so an entry that
// the controller's list lacks is dropped only if the fleet lacks it too, as in a rebuilt cluster.
class EtcdCrlWriter {
 public:
  EtcdCrlWriter(std::filesystem::path path, const security::RevocationList& list)
      : path_(std::move(path)), list_(list) {}

  void handle_message(const NodeId& source, const pb::Message& message);
  // Writes at most once a second. Throws as storage::File does.
  void update_file(bool hears_fleet, MonotonicTime now);

 private:
  // True if a node has reported, and every peer's last message had the digest of this list.
  [[nodiscard]] bool has_peer_agreement() const;

  const std::filesystem::path path_;
  const security::RevocationList& list_;
  std::map<NodeId, std::uint64_t> peer_digests_;
  bool has_node_report_ = false;
  bool has_replaced_file_ = false;  // The file has no entry from before this process.
  std::optional<std::uint64_t> written_digest_;
  Throttle write_throttle_;
};

}  // namespace vmesh::control
