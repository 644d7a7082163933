#pragma once

#include <string>
#include <vector>

#include "client/admin_client.h"
#include "proto/control.pb.h"

namespace vmesh::cli {

// A restore takes several requests, and its revocations are permanent. This checks the whole backup
// before the first of them.
class RestoreCheck {
 public:
  // `backup` is the state of a backup file. Throws Error("bad_backup").
  explicit RestoreCheck(const client::Json& backup);

  // Throws Error "bad_backup", "foreign_backup", or as AdminClient does.
  void check_cluster(const client::AdminClient& admin, bool allows_foreign) const;

 private:
  [[nodiscard]] bool has_common_authority(const client::AdminClient& admin) const;

  pb::Backup records_;
  std::vector<std::string> authorities_;  // Empty in a backup of release 0.3.0.
};

}  // namespace vmesh::cli
